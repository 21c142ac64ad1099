//! The true state at a frontier: each shard's rows at its position, and every row in transit from one
//! of its shards to another whose arrival is not in it.

use super::{History, Timeline, Version};
use zonedb_format::log::Receipt;
use zonedb_model::{Area, Frontier, Place, Point, Position, RowId, Stamp, TableId};
use zonedb_protocol::At;

/// A version, and the shard whose log has it.
#[derive(Clone, Copy)]
pub struct Held<'a> {
    pub timeline: &'a Timeline,
    pub version: &'a Version,
}

impl Held<'_> {
    /// The transaction that made it.
    pub fn at(&self) -> At {
        self.timeline.at(self.version.from)
    }

    pub fn stamp(&self) -> Stamp {
        self.timeline.stamp(self.version.from)
    }
}

pub struct Cut<'a> {
    pub history: &'a History,
    pub frontier: Frontier,
    shards: Vec<(&'a Timeline, Position)>,
    transits: Vec<Held<'a>>,
}

impl History {
    /// `None` if the record does not cover the frontier.
    pub(crate) fn cut(&self, frontier: &Frontier) -> Option<Cut<'_>> {
        if !self.covers(frontier) {
            return None;
        }
        let shards = frontier.iter().map(|(shard, position)| Some((self.timeline(shard)?, position)));
        let shards: Vec<_> = shards.collect::<Option<_>>()?;
        let mut transits = Vec::new();
        for &(timeline, position) in &shards {
            for (destination, there) in shards.iter().filter(|(other, _)| other.shard != timeline.shard) {
                let landed = destination.reached(timeline.shard, *there);
                let under_way = timeline.departed(destination.shard, landed, position);
                transits.extend(under_way.map(|version| Held { timeline, version }));
            }
        }
        Some(Cut { history: self, frontier: frontier.clone(), shards, transits })
    }

    /// The version with which a row in transit arrived, if that is in the record.
    pub(crate) fn landing(&self, transit: Held) -> Option<Held<'_>> {
        let (to, seq) = transit.version.bound()?;
        let timeline = self.timeline(to)?;
        let arrival = timeline.arrival(Receipt { from: transit.timeline.shard, seq }, transit.version.id)?;
        Some(Held { timeline, version: timeline.version(timeline.edit(arrival).after()?) })
    }
}

impl<'a> Cut<'a> {
    pub fn shards(&self) -> &[(&'a Timeline, Position)] {
        &self.shards
    }

    pub fn transits(&self) -> &[Held<'a>] {
        &self.transits
    }

    pub fn row(&self, id: RowId) -> Option<Held<'a>> {
        let mut resident = self.shards.iter().filter_map(|&(timeline, position)| {
            timeline.resident(id, position).map(|version| Held { timeline, version })
        });
        resident.next().or_else(|| self.transits.iter().copied().find(|held| held.version.id == id))
    }

    pub fn owned_by(&self, owner: RowId) -> impl Iterator<Item = Held<'a>> + '_ {
        let resident = self.shards.iter().flat_map(move |&(timeline, position)| {
            let standing = timeline.owned_by(owner).filter(move |version| version.is_resident_at(position));
            standing.map(move |version| Held { timeline, version })
        });
        resident.chain(
            self.transits.iter().copied().filter(move |held| held.version.place() == Place::With(owner)),
        )
    }

    /// The rows of all the shared tables.
    pub fn shared_rows(&self) -> impl Iterator<Item = Held<'a>> + '_ {
        let shared = self.history.setting.grid.shared_shard();
        self.shards.iter().filter(move |(it, _)| it.shard == shared).flat_map(|&(timeline, position)| {
            let standing = timeline.versions.iter().filter(move |version| version.is_resident_at(position));
            standing.map(move |version| Held { timeline, version })
        })
    }

    pub fn within(&self, table: TableId, area: Area, mut each: impl FnMut(Held<'a>, Point)) {
        for &(timeline, position) in &self.shards {
            timeline.plots.within(table, position, area, |index, point| {
                each(Held { timeline, version: timeline.version(index) }, point);
            });
        }
        for held in self.transits.iter().filter(|held| held.version.id.table() == table) {
            if let Some(it) =
                held.version.location().filter(|it| it.room == area.room && area.bounds.contains(it.point))
            {
                each(*held, it.point);
            }
        }
    }
}
