//! Finds the rows in a circle that a shard does not hold itself.

use crate::state::State;
use crate::writer::borders::copies::Copies;
use crate::writer::borders::{Borders, reach_of};
use std::cmp::Reverse;
use zonedb_format::shard::borders::RowCopy;
use zonedb_model::borders::{Search, checksum};
use zonedb_model::planted::Bug;
use zonedb_model::{Frontier, Point, Rect, Row, RowId, ShardId, TableId};

impl Borders {
    /// How far this table is visible across borders, in millimetres.
    pub fn reach(&self, table: TableId) -> Option<i32> {
        reach_of(&self.reaches, table)
    }

    /// Returns each row whose newest copy is in the circle, but for the rows that this shard holds.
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
        let is_in_circle = |copy: &RowCopy| {
            copy.point().is_some_and(|point| point.distance_squared(centre) <= (radius_mm as u64).pow(2))
        };
        let near = sources.iter().flat_map(|(_, copies)| copies.around(table, area, reach_mm));
        let mut ids: Vec<_> = near.filter(|(_, copy)| is_in_circle(copy)).map(|(slot, _)| slot.id).collect();
        ids.sort_unstable();
        if !Bug::SeeCrossingRowTwice.is_planted() {
            ids.dedup();
        }
        let found = ids.into_iter().filter_map(|id| Some((id, newest(state, &sources, id)?)));
        let found = found.filter(|(_, copy)| is_in_circle(copy));
        let rows: Vec<_> = found.map(|(id, copy)| Row { id, cells: copy.cells.clone() }).collect();
        if sources.len() > 1 {
            searches.push(Search { table, centre, radius_mm, reach_mm, found: checksum(&rows) });
        }
        rows
    }
}

/// A row's newest copy, unless it is known to be out of date: the row is here, or has arrived since it was copied in transit.
fn newest<'a>(state: &State, sources: &[(ShardId, &'a Copies)], id: RowId) -> Option<&'a RowCopy> {
    let all = sources.iter().flat_map(|&(source, copies)| copies.of(id).map(move |copy| (source, copy)));
    let (source, (slot, copy)) = all.min_by_key(|(_, (slot, copy))| (Reverse(copy.hops), slot.transit))?;
    let has_arrived = |(to, seq)| {
        let read = sources.iter().find(|it| it.0 == to && !Bug::SeeRowInTransitAfterArrival.is_planted());
        let received = read.and_then(|(_, copies)| copies.received.get(&source).copied());
        Some(seq) <= if to == state.id { Some(state.received(source)) } else { received }
    };
    (!state.rows.contains_key(&id) && !slot.transit.is_some_and(has_arrived)).then_some(copy)
}
