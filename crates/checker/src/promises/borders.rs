//! What transactions saw over their zones' borders, held against the neighbours' logs.

use super::logs::Transaction;
use crate::truth::{Held, Timeline};
use crate::{Promise, Verdict};
use zonedb_model::borders::{Search, checksum};
use zonedb_model::{Position, Rect, Row};

/// T3. A search over a border finds the rows of the neighbours that it read, as they were at the committed positions that
/// it logged, with the rows in transit from those zones and from its own. It finds each row once, at its newest.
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
    let area = square.within(grid.area(own.shard).grown(search.reach_mm));
    let mut found = standing(own, before, area, search);
    for shard in grid.shards_in(square) {
        let Some(position) = story.reads.get(shard) else { continue };
        let timeline = history.timeline(shard).filter(|it| (it.base..=it.last()).contains(&position))?;
        found.extend(standing(timeline, position, area, search));
    }
    found.retain(|Held { timeline, version }| {
        let has_arrived = |(to, seq)| to == own.shard && seq <= own.reached(timeline.shard, before);
        own.resident(version.id, before).is_none() && !version.bound().is_some_and(has_arrived)
    });
    found.sort_by_key(|held| (held.version.id, std::cmp::Reverse(held.stamp())));
    let is_tied =
        |pair: &[Held]| (pair[0].version.id, pair[0].stamp()) == (pair[1].version.id, pair[1].stamp());
    if found.windows(2).any(is_tied) {
        // Both are from starting snapshots, which do not say which is the newer.
        return None;
    }
    found.dedup_by_key(|held| held.version.id);
    Some(found.iter().map(|held| Row { id: held.version.id, cells: held.version.cells.clone() }).collect())
}

/// The versions in a search's circle and in `area` that a shard held, or had in transit, at a position.
fn standing<'a>(timeline: &'a Timeline, position: Position, area: Rect, search: &Search) -> Vec<Held<'a>> {
    let mut versions: Vec<_> = timeline.in_transit(position).collect();
    timeline.plots.within(search.table, position, area, |index, _| versions.push(timeline.version(index)));
    versions.retain(|version| {
        let is_in_circle = |point| search.centre.distance_squared(point) <= (search.radius_mm as u64).pow(2);
        version.id.table() == search.table
            && version.point().is_some_and(|point| area.contains(point) && is_in_circle(point))
    });
    versions.into_iter().map(|version| Held { timeline, version }).collect()
}
