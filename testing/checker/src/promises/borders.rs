//! What transactions saw over their zones' borders, held against the neighbours' logs.

use super::logs::Transaction;
use crate::truth::{Held, Timeline};
use crate::{Promise, Verdict};
use std::collections::BTreeSet;
use zonedb_model::borders::{Search, checksum};
use zonedb_model::{Place, Position, Rect, Row, RowId};

/// T3. A search over a border finds the rows of the neighbours that it read, as they were at the committed positions that
/// it logged, with the rows in transit from those zones and from its own. It finds each row once, at its newest,
/// and only if that version is in its circle. A row is not in transit if its arrival is in a position that was read.
pub fn t3_borders(transaction: &Transaction, verdict: &mut Verdict) {
    for search in &transaction.story.searches {
        match rows_in_view(transaction, search) {
            Some(rows) if checksum(&rows) == search.found => verdict.counts.searches += 1,
            Some(rows) => {
                let ids: Vec<_> = rows.iter().map(|row| row.id).collect();
                let what = format!("{search:?} did not find just these rows of its neighbours: {ids:?}");
                verdict.add(transaction.breaks(Promise::T3, what).frontier(&transaction.story.reads));
            }
            None => verdict.counts.skipped += 1,
        }
    }
}

/// `None` if the record lacks a part of the logs that the search rests on.
fn rows_in_view(transaction: &Transaction, search: &Search) -> Option<Vec<Row>> {
    let Transaction { history, timeline: own, story, .. } = transaction;
    let (grid, before) = (history.setting.grid, transaction.position.previous());
    let square = Rect::around(search.centre, search.radius_mm);
    let in_reach = grid.area(own.shard).grown(search.reach_mm);
    let mut read = vec![(*own, before)];
    for shard in grid.shards_in(square) {
        let Some(position) = story.reads.get(shard) else { continue };
        read.push((
            history.timeline(shard).filter(|it| (it.base..=it.last()).contains(&position))?,
            position,
        ));
    }
    let (mut ids, area) = (BTreeSet::new(), square.within(in_reach));
    for &(timeline, position) in &read {
        let in_transit = timeline.in_transit(position).filter(|version| version.id.table() == search.table);
        ids.extend(in_transit.map(|version| version.id));
        timeline.plots.within(search.table, position, area.into(), |index, _| {
            _ = ids.insert(timeline.version(index).id)
        });
    }
    let is_in_circle = |point| search.centre.distance_squared(point) <= (search.radius_mm as u64).pow(2);
    let is_found = |Held { timeline, version }: &Held| {
        let has_arrived = |(to, seq)| {
            read.iter()
                .any(|(there, position)| there.shard == to && seq <= there.reached(timeline.shard, *position))
        };
        matches!(version.place(), Place::At(point) if in_reach.contains(point) && is_in_circle(point))
            && !version.bound().is_some_and(has_arrived)
    };
    let mut rows = Vec::new();
    for id in ids.into_iter().filter(|id| own.resident(*id, before).is_none()) {
        let versions = versions_read(&read, id);
        match versions.chunk_by(|one, other| one.stamp() == other.stamp()).next() {
            Some([newest]) if is_found(newest) => rows.push(Row { id, cells: newest.version.cells.clone() }),
            // They are from starting snapshots, which do not say which is the newer.
            Some(tied) if tied.iter().any(is_found) => return None,
            _ => {}
        }
    }
    Some(rows)
}

/// A row's versions that some shards held, or had in transit, at some positions. The newest is first.
fn versions_read<'a>(read: &[(&'a Timeline, Position)], id: RowId) -> Vec<Held<'a>> {
    let mut versions = Vec::new();
    for &(timeline, position) in read {
        let in_transit = timeline.in_transit(position).filter(|version| version.id == id);
        let held = in_transit.chain(timeline.resident(id, position));
        versions.extend(held.map(|version| Held { timeline, version }));
    }
    versions.sort_by_key(|held| std::cmp::Reverse(held.stamp()));
    versions
}
