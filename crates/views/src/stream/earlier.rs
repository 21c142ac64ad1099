//! Finds where a row was at a cut that is earlier than the search which found it.
//!
//! A search tells where a row is now. But a frame that ends at a column's change needs the rows that the column has come
//! to name as they were then, which for a client that is catching up may be a minute ago.

use super::Lack;
use super::cut::{Cut, counted_marks};
use super::follow::{Anchor, Whereabouts, point_of};
use crate::Want;
use crate::mirror::{Clue, Kind};
use zonedb_model::{Cells, Grid, Position, RowId, ShardId, Sieve, rare};

/// `found` is where a search found the row, or found that it does not exist. The result is `None` if more shards must
/// be read, which are added to `missing`.
pub fn anchor_before(
    row: RowId,
    found: (ShardId, Position),
    end: &Cut,
    grid: &Grid,
    missing: &mut Vec<Want>,
) -> Result<Option<Anchor>, Lack> {
    rare!("gateway: a row that a column names is traced back");
    let home = grid.home(row.key());
    let anchor = |whereabouts, cells: Option<&Cells>| Anchor { row, whereabouts, point: point_of(cells) };
    // The shards in which it may have been, each with a position by which it had left.
    let (mut leads, mut next, mut is_complete) = (vec![found], 0, true);
    let mut deleted_in = home;
    while let Some(&(shard, known)) = leads.get(next) {
        next += 1;
        let Some((mirror, reached)) = end.get(shard).filter(|(mirror, _)| mirror.sieve.passes(row)) else {
            missing.push(Want { shard, since: None, sieve: Sieve::of_row(row) });
            is_complete = false;
            continue;
        };
        if let Some(cells) = mirror.row_at(reached, row, end.work) {
            return Ok(Some(anchor(Whereabouts::Held(shard), Some(cells))));
        }
        if let Some(transit) = end.transit_of(shard, row) {
            let moving = Whereabouts::Moving { from: shard, to: transit.to, seq: transit.seq };
            return Ok(Some(anchor(moving, Some(&transit.row.cells))));
        }
        if mirror.head() < known {
            return Err(Lack::Progress(shard));
        }
        let mut lead = |other: ShardId, position| {
            if leads.iter().all(|(shard, _)| *shard != other) {
                leads.push((other, mirror.need_at(position, other)));
            }
        };
        // A row that left before the cut is on its way, or in the shard that it left for.
        mirror.transits_of(reached, row).for_each(|it| lead(it.to, reached));
        let mut later = counted_marks(&mirror.history, reached, mirror.head(), Clue::Row(row), end.work);
        let first = later.find(|(mark, _)| mark.id == row).map(|(_, event)| event);
        let is_first = |(heard, _): &(Position, _)| first.is_none_or(|event| *heard < event.at.position);
        let obituary = mirror.obituary_after(reached, row).filter(is_first);
        match (obituary, first.map(|event| (event.kind, event.at.position))) {
            (Some((heard, from)), _) => {
                lead(from, heard);
                deleted_in = from;
            }
            (_, Some((Kind::Arrive { from }, arrival))) => lead(from, arrival),
            _ => lead(home, reached),
        }
    }
    let gone = || Whereabouts::Gone(last_to_delete(row, &leads, end).unwrap_or(deleted_in));
    Ok(is_complete.then(|| anchor(gone(), None)))
}

/// The shard that must stay in the frontier for a row that does not exist, since its home may not have heard yet.
fn last_to_delete(row: RowId, leads: &[(ShardId, Position)], end: &Cut) -> Option<ShardId> {
    let marks = leads
        .iter()
        .flat_map(|&(shard, _)| end.marks(shard, end.at(shard).0.history.oldest(), Clue::Row(row)));
    let deletions = marks.filter(|(mark, event)| mark.id == row && event.new.is_none());
    deletions.max_by_key(|(_, event)| event.stamp).map(|(_, event)| event.at.shard)
}
