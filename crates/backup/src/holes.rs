//! Replaying the logs of a partial point across their holes.
//!
//! No base can be completed while a shard has no writer, so a partial point rests on that of the last whole moment. If the nodes
//! have trimmed a shard's log since, it begins again at a snapshot. That shard alone goes on from there.

use crate::replay::{Attempt, Replay};
use crate::store::in_parallel;
use crate::{Backup, Result, Store};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use zonedb_format::backup::objects::{self, Base, Defect, Point, number_in};
use zonedb_model::{Grid, Position, ShardId};
use zonedb_shard::Shard;

pub struct Holes<'a> {
    /// The folders of the later bases, which need not be complete.
    folders: Vec<(&'a Backup<'a>, String)>,
    /// The indexes of the shards that have no snapshot beyond their hole.
    ended: BTreeSet<usize>,
    threads: usize,
}

impl<'a> Holes<'a> {
    /// For a replay from a base of the timeline `first` through those of `sequel`.
    pub fn new(first: &'a Backup<'a>, sequel: &[&'a Backup<'a>], base: &Base) -> Result<Self> {
        let mut folders = Vec::new();
        for (backup, from) in
            [(first, base.first_segment + 1)].into_iter().chain(sequel.iter().map(|it| (*it, 0)))
        {
            let later =
                backup.store.list(objects::BASES)?.into_iter().filter(|it| number_in(it) >= Some(from));
            folders.extend(later.map(|folder| (backup, folder)));
        }
        Ok(Self { folders, ended: BTreeSet::new(), threads: first.store.parallelism() })
    }

    /// Takes the shards across the holes in what has been queued. With `is_all`, no more will be.
    pub fn cross(&mut self, replay: &mut Replay, point: &Point, is_all: bool) -> Attempt<()> {
        if is_all {
            replay.add_shards_of(point);
        }
        loop {
            let hole = |(index, end): (usize, &Position)| {
                let wanted = if is_all && !self.ended.contains(&index) { *end } else { Position(0) };
                Some((index, replay.hole(index, wanted)?..=*end))
            };
            let holes =
                Vec::from_iter(point.positions.iter().take(replay.shards.len()).enumerate().filter_map(hole));
            if holes.is_empty() {
                return Ok(());
            }
            let grid = replay.grid;
            let find =
                |(index, positions): &(usize, RangeInclusive<Position>)| match self.ended.contains(index) {
                    true => Ok((None, Vec::new())),
                    false => self.snapshot(grid, ShardId(*index as u16), positions),
                };
            for ((index, positions), found) in holes.iter().zip(in_parallel(self.threads, &holes, find)) {
                let (found, damage) = found?;
                let has_ended = found.is_none() && self.ended.insert(*index);
                replay.damage.extend(damage);
                replay.cross_hole(*index, found)?;
                // The greatest position asks for all that is stored, so nothing is known to follow.
                if has_ended && positions.start().0 < u64::MAX {
                    replay.warnings.push(format!(
                        "the backup has no snapshot of shard {index} beyond a hole in its log, so it ends at position {}",
                        replay.shards[*index].position()
                    ));
                }
            }
        }
    }

    /// The oldest intact snapshot of a shard at one of these positions, and what is wrong with those that were passed over.
    fn snapshot(
        &self,
        grid: Grid,
        shard: ShardId,
        positions: &RangeInclusive<Position>,
    ) -> Result<(Option<Shard>, Vec<String>)> {
        let mut damage = Vec::new();
        for (backup, folder) in &self.folders {
            let name = objects::snapshot_name(folder, shard);
            match backup.snapshot_named(grid, &name, shard)? {
                Ok(found) if positions.contains(&found.position()) => return Ok((Some(found), damage)),
                Ok(_) | Err(Defect::Missing) => {}
                Err(defect) => damage.push(format!("the backup's `{name}` {defect}")),
            }
        }
        Ok((None, damage))
    }
}
