//! Follows one row through its changes, from shard to shard.

use super::Lack;
use super::cut::Cut;
use crate::feeds::Want;
use crate::mirror::{Clue, Event, Kind};
use serde::{Deserialize, Serialize};
use std::ops::ControlFlow;
use zonedb_model::feed::Since;
use zonedb_model::{Cells, Frontier, Grid, Place, Point, RowId, Seq, ShardId, Sieve, rare};

/// A row whose whereabouts decide which shards a stream reads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Anchor {
    pub row: RowId,
    pub whereabouts: Whereabouts,
    pub point: Option<Point>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Whereabouts {
    Held(ShardId),
    Moving {
        from: ShardId,
        to: ShardId,
        seq: Seq,
    },
    /// There is no such row, as this shard says. It stays in the frontier, since its needs are what keep
    /// an older copy of the row from showing in some shard that lags.
    Gone(ShardId),
}

impl Whereabouts {
    pub fn after(event: &Event) -> Self {
        let shard = event.at.shard;
        match event.kind {
            Kind::Depart { to, seq } => Self::Moving { from: shard, to, seq },
            Kind::Local if event.new.is_none() => Self::Gone(shard),
            Kind::Local | Kind::Arrive { .. } => Self::Held(shard),
        }
    }

    pub fn shard(self) -> ShardId {
        let (Self::Held(shard) | Self::Moving { to: shard, .. } | Self::Gone(shard)) = self;
        shard
    }

    /// The shard in which the row's next change will be. A minted key is never used again.
    pub fn next_in(self, row: RowId, grid: &Grid) -> Option<ShardId> {
        match self {
            Self::Gone(_) => (!row.key().is_minted()).then(|| grid.home(row.key())),
            _ => Some(self.shard()),
        }
    }

    /// The shards that a frontier must have to know this.
    pub fn shards(self, row: RowId, grid: &Grid) -> impl Iterator<Item = ShardId> {
        let (Self::Held(here) | Self::Moving { from: here, .. } | Self::Gone(here)) = self;
        std::iter::once(here).chain(self.next_in(row, grid))
    }

    /// The row's value, if these are its whereabouts at `cut`.
    pub fn cells<'a>(self, row: RowId, cut: &Cut<'a>) -> Option<&'a Cells> {
        let cells = match self {
            Self::Gone(_) => return None,
            Self::Held(shard) => cut.get(shard).and_then(|(mirror, position)| mirror.row_at(position, row)),
            Self::Moving { from, to, seq } => {
                let mut transits = cut.transits_from(from);
                transits
                    .find(|transit| (transit.row.id, transit.to, transit.seq) == (row, to, seq))
                    .map(|found| &found.row.cells)
            }
        };
        Some(cells.expect("a row is where its changes have led"))
    }
}

pub fn point_of(cells: Option<&Cells>) -> Option<Point> {
    if let Place::At(point) = cells?.place() { Some(point) } else { None }
}

/// A row's whereabouts, and where in history to look for its next change.
#[derive(Clone, Copy)]
pub struct Trace {
    pub row: RowId,
    pub whereabouts: Whereabouts,
    since: Since,
}

impl Trace {
    /// For a row with these whereabouts at `frontier`.
    pub fn from(frontier: &Frontier, row: RowId, whereabouts: Whereabouts, grid: &Grid) -> Self {
        let shard = whereabouts.next_in(row, grid).unwrap_or(whereabouts.shard());
        Self {
            row,
            whereabouts,
            since: Since::Position(frontier.get(shard).expect("a frontier has its anchors")),
        }
    }

    pub fn after(event: &Event) -> Self {
        Self { row: event.id, whereabouts: Whereabouts::after(event), since: Since::Stamp(event.stamp) }
    }

    /// Visits the row's changes up to `end`, or until told to stop, and returns its whereabouts then.
    /// Each change is stamped later than the one before, so a stamp says where to go on in the next shard.
    pub fn follow<'a>(
        mut self,
        end: &Cut<'a>,
        grid: &Grid,
        mut visit: impl FnMut(&'a Event) -> ControlFlow<()>,
    ) -> Result<Whereabouts, Lack> {
        let row = self.row;
        'hops: while let Some(shard) = self.whereabouts.next_in(row, grid) {
            let Some((mirror, upto)) = end.get(shard).filter(|(mirror, _)| mirror.sieve.passes(row)) else {
                return Err(Lack::Shards(vec![Want {
                    shard,
                    since: Some(self.since),
                    sieve: Sieve::of_row(row),
                }]));
            };
            let history = &mirror.history;
            let after = match (self.since, self.whereabouts) {
                (Since::Position(position), _) => position,
                (Since::Stamp(stamp), _) if history.stamp_at(history.oldest()) <= stamp => {
                    history.position_by_stamp(stamp)
                }
                (_, Whereabouts::Moving { from, seq, .. })
                    if !mirror.has_received_at(history.oldest(), from, seq) =>
                {
                    history.oldest()
                }
                _ => {
                    rare!("gateway: a followed row went where history is short");
                    return Err(Lack::Past(shard, self.since));
                }
            };
            for event in history.events(after, upto, Clue::Row(row), |mark| mark.id == row) {
                self = Self::after(event);
                if visit(event).is_break() {
                    break 'hops;
                }
                if self.whereabouts.next_in(row, grid) != Some(shard) {
                    continue 'hops;
                }
            }
            break;
        }
        Ok(self.whereabouts)
    }
}
