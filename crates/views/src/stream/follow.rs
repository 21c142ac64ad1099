//! Follows one row through its changes, from shard to shard.

use super::cut::Cut;
use super::site::{Site, site_of};
use crate::mirror::{Event, Kind, Mark, Mirror, Room};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use zonedb_format::feed::Since;
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, FastMap, FastSet, Frontier, Grid, Point, Position, RowId, Seq, ShardId, Stamp};
use zonedb_protocol::At;

/// A row whose whereabouts decide which shards a stream reads.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Anchor {
    pub row: RowId,
    pub whereabouts: Whereabouts,
    /// In a room, this is on the plane of rooms.
    pub point: Option<Point>,
    pub room: Option<Room>,
}

impl Anchor {
    pub fn new(row: RowId, whereabouts: Whereabouts, cells: Option<&Cells>) -> Self {
        let (point, room) = site_of(cells).unzip();
        Self { row, whereabouts, point, room: room.flatten() }
    }

    #[inline]
    pub fn site(&self) -> Option<Site> {
        Some((self.point?, self.room))
    }

    #[inline]
    pub fn after(mark: &Mark, event: &Event) -> Self {
        Self {
            row: mark.id,
            whereabouts: Whereabouts::after(event),
            point: Some(mark.to.point()).filter(|it| it.y >= 0),
            room: Room::at(mark.to, event.new.as_ref()),
        }
    }

    /// Whether a planted bug keeps the stream from following it.
    pub fn is_ignored(&self) -> bool {
        Bug::IgnoreAbsentMintedKeys.is_planted()
            && self.row.key().is_minted()
            && matches!(self.whereabouts, Whereabouts::Gone(_))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Whereabouts {
    Held(ShardId),
    Moving {
        from: ShardId,
        to: ShardId,
        seq: Seq,
    },
    /// There is no such row, as this shard says. It stays in the frontier, since its dependencies are what keep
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
            Kind::Emit => unreachable!("a game's events are not followed"),
        }
    }

    pub fn shard(self) -> ShardId {
        let (Self::Held(shard) | Self::Moving { to: shard, .. } | Self::Gone(shard)) = self;
        shard
    }

    /// The shard in which the row's next change will be.
    ///
    /// For a key that has no row, that is its home. A row of that key can be created only there, and the rows that
    /// are given to it as their owner wait there.
    pub fn next_in(self, row: RowId, grid: &Grid) -> ShardId {
        match self {
            Self::Gone(_) => grid.home(row.key()),
            _ => self.shard(),
        }
    }

    /// The shards that a frontier must have to know this.
    pub fn shards(self, row: RowId, grid: &Grid) -> impl Iterator<Item = ShardId> {
        let (Self::Held(here) | Self::Moving { from: here, .. } | Self::Gone(here)) = self;
        [here, self.next_in(row, grid)].into_iter()
    }

    /// The row's value, or `None` if it is not there at `cut`.
    pub fn find<'a>(self, row: RowId, cut: &Cut<'a>) -> Option<&'a Cells> {
        match self {
            Self::Gone(_) => None,
            Self::Held(shard) => {
                cut.get(shard).and_then(|(mirror, position)| mirror.row_at(position, row, cut.work))
            }
            Self::Moving { from, to, seq } => {
                let transit = cut.transit_of(from, row).filter(|it| (it.to, it.seq) == (to, seq));
                transit.map(|found| &found.row.cells)
            }
        }
    }
}

/// The values of those rows that are at these whereabouts at `cut`. It reads each shard's past about once for them all.
pub fn find_all<'a>(
    rows: impl Iterator<Item = (RowId, Whereabouts)>,
    cut: &Cut<'a>,
) -> FastMap<RowId, &'a Cells> {
    let (mut found, mut changed) = (FastMap::default(), BTreeMap::<ShardId, FastSet<RowId>>::new());
    for (row, whereabouts) in rows {
        if let Whereabouts::Held(shard) = whereabouts
            && let Some((mirror, position)) = cut.get(shard)
            && position < mirror.head()
            && mirror.unchanged_since(position, row).is_none()
        {
            changed.entry(shard).or_default().insert(row);
        } else {
            found.extend(whereabouts.find(row, cut).map(|cells| (row, cells)));
        }
    }
    for (shard, ids) in changed {
        let (mirror, position) = cut.at(shard);
        found.extend(mirror.lost_values(position, &ids, cut.work));
    }
    found
}

/// A row's whereabouts, and where in history to look for its next change.
#[derive(Clone, Copy)]
pub struct Trace {
    pub row: RowId,
    pub whereabouts: Whereabouts,
    after: After,
}

/// The point in history from which a row is followed.
#[derive(Clone, Copy)]
enum After {
    /// A position of the shard in which the row's next change will be.
    Position(Position),
    /// The row's last change, which may have been in another shard.
    Change(At, Stamp),
}

impl Trace {
    /// For a row with these whereabouts at `frontier`, if that has the shard of the row's next change.
    pub fn from(frontier: &Frontier, row: RowId, whereabouts: Whereabouts, grid: &Grid) -> Option<Self> {
        let position = frontier.get(whereabouts.next_in(row, grid))?;
        Some(Self { row, whereabouts, after: After::Position(position) })
    }

    pub fn after(event: &Event) -> Self {
        let after = After::Change(event.at, event.stamp);
        Self { row: event.id, whereabouts: Whereabouts::after(event), after }
    }

    /// The past that a mirror needs for the row's next change.
    pub fn since(&self) -> Since {
        match self.after {
            After::Position(position) => Since::Position(position),
            After::Change(_, stamp) => Since::Stamp(stamp),
        }
    }

    /// The position in `mirror` after which the row's next change is, or `None` if that change may be older than
    /// the mirror's history.
    ///
    /// Each change of a row has a higher logical timestamp than the one before, which normally gives the position.
    /// But a shard whose clock was once ahead keeps high timestamps, so that its whole history can seem to be later
    /// than a change that has just been made. The history is then still long enough if it begins before the shard
    /// heard of that change.
    pub fn start_in(&self, mirror: &Mirror) -> Option<Position> {
        let (history, oldest) = (&mirror.history, mirror.history.oldest());
        let (at, stamp) = match self.after {
            After::Position(position) => return Some(position),
            After::Change(at, stamp) => (at, stamp),
        };
        if history.stamp_at(oldest) <= stamp {
            return Some(history.position_by_stamp(stamp));
        }
        let had_heard = match self.whereabouts {
            Whereabouts::Moving { from, seq, .. } => mirror.has_received_at(oldest, from, seq),
            _ => mirror.depends_at(oldest, at),
        };
        (!had_heard).then_some(oldest)
    }
}
