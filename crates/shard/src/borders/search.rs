//! Finds the rows in a circle that a shard does not hold itself.

use super::{Borders, reach_of};
use crate::state::State;
use std::cmp::Reverse;
use zonedb_model::borders::{Search, checksum};
use zonedb_model::planted::Bug;
use zonedb_model::{Frontier, Point, Rect, Row, TableId};

impl Borders {
    /// How far this table is visible across borders, in millimetres.
    pub fn reach(&self, table: TableId) -> Option<i32> {
        reach_of(&self.reaches, table)
    }

    /// Returns the newest copy of each row in the circle, but for the rows that this shard holds.
    /// The neighbours that it reads go in `reads`, and the search goes in `searches` if it reads any.
    pub fn search(
        &self,
        state: &State,
        (table, centre, radius_mm): (TableId, Point, i32),
        reads: &mut Frontier,
        searches: &mut Vec<Search>,
    ) -> Vec<Row> {
        let (area, reach_mm) =
            (Rect::around(centre, radius_mm), self.reach(table).expect("the draft checked it"));
        if area.within(state.grid.area(state.id)) == area {
            return Vec::new();
        }
        let mut sources = vec![(state.id, &self.departed)];
        for neighbour in self.neighbours.iter().filter(|it| area.within(it.area).size() > 0) {
            if let Some((position, copies)) = &neighbour.copies {
                reads.set(neighbour.id, *position);
                sources.push((neighbour.id, copies));
            }
        }
        let mut found = Vec::new();
        for &(source, copies) in &sources {
            found.extend(copies.around(table, area, reach_mm).filter(|(slot, copy)| {
                let has_arrived = |(to, seq)| to == state.id && seq <= state.received(source);
                copy.point().is_some_and(|point| point.distance_squared(centre) <= (radius_mm as u64).pow(2))
                    && !slot.transit.is_some_and(has_arrived)
                    && !state.rows.contains_key(&slot.id)
            }));
        }
        found.sort_unstable_by_key(|(slot, copy)| (slot.id, Reverse(copy.hops), slot.transit));
        if !Bug::SeeCrossingRowTwice.is_planted() {
            found.dedup_by_key(|(slot, _)| slot.id);
        }
        let rows: Vec<_> =
            found.into_iter().map(|(slot, copy)| Row { id: slot.id, cells: copy.cells.clone() }).collect();
        if sources.len() > 1 {
            searches.push(Search { table, centre, radius_mm, reach_mm, found: checksum(&rows) });
        }
        rows
    }
}
