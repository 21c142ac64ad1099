//! The transactions of one frame in the order of their timestamps, and a row's way through them.

use super::{Cut, Held, History, Timeline};
use zonedb_model::{Frontier, Position, RowId, ShardId, Stamp};
use zonedb_protocol::At;

/// The place of a transaction in a frame's order, or the instant just after it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time {
    pub stamp: Stamp,
    pub shard: ShardId,
    pub is_after: bool,
}

impl Timeline {
    pub fn time_of(&self, position: Position) -> Time {
        Time { stamp: self.stamp(position), shard: self.shard, is_after: false }
    }

    /// Its last position before an instant.
    fn position_before(&self, now: Time) -> Position {
        let position = self.position_by_stamp(now.stamp);
        if position > self.base && self.time_of(position) >= now { position.previous() } else { position }
    }
}

/// An edit, by its shard's log and its index there.
pub type EditAt<'a> = (&'a Timeline, u32);

/// How far a row has got in its life.
#[derive(Clone, Copy)]
pub enum Stage<'a> {
    Held(Held<'a>),
    /// There is no such row. It has the row's deletion, if that is known.
    Absent(Option<At>),
}

impl<'a> Stage<'a> {
    pub fn after((timeline, index): EditAt<'a>) -> Self {
        let edit = timeline.edit(index);
        let held = edit.after().map(|version| Held { timeline, version: timeline.version(version) });
        held.map_or(Self::Absent(Some(timeline.at(edit.position))), Self::Held)
    }

    pub fn held(self) -> Option<Held<'a>> {
        if let Self::Held(held) = self { Some(held) } else { None }
    }
}

/// All that lies between a frontier and a frame's end.
#[derive(Clone, Copy)]
pub struct Span<'a, 'b> {
    pub from: &'b Cut<'a>,
    pub end: &'b Frontier,
}

impl<'a> Span<'a, '_> {
    pub fn history(&self) -> &'a History {
        self.from.history
    }

    /// A shard's log and its position at an instant, if the frame reads that shard.
    pub fn at(&self, shard: ShardId, now: Time) -> Option<(&'a Timeline, Position)> {
        let (timeline, first) = (self.history().timeline(shard)?, self.from.frontier.get(shard));
        let last = self.end.get(shard).or(first)?;
        Some((timeline, timeline.position_before(now).min(last).max(first.unwrap_or_default())))
    }

    pub fn includes(&self, At { shard, position }: At) -> bool {
        self.from.frontier.get(shard) < Some(position) && Some(position) <= self.end.get(shard)
    }

    /// The shard that holds a row or its key's home, and the shard in which its next edit will be.
    pub fn shards_of(&self, id: RowId, stage: Stage) -> [ShardId; 2] {
        match stage {
            Stage::Held(Held { timeline, version }) => {
                [timeline.shard, version.bound().map_or(timeline.shard, |(to, _)| to)]
            }
            Stage::Absent(_) => [self.history().setting.home(id); 2],
        }
    }

    /// The edit that comes next in a row's life, if the frame includes it.
    pub fn next(&self, id: RowId, stage: Stage<'a>) -> Option<EditAt<'a>> {
        let made = |held: Held<'a>| Some((held.timeline, held.version.made_by()?));
        let (timeline, index) = match stage {
            Stage::Held(held) if held.version.bound().is_some() => made(self.history().landing(held)?)?,
            Stage::Held(held) => (held.timeline, held.version.ended_by()?),
            Stage::Absent(deletion) => {
                let since = deletion.map_or(Stamp(0), |at| self.history().stamp(at));
                let timelines = self.end.shards().filter_map(|shard| self.history().timeline(shard));
                let versions = timelines.flat_map(|timeline| {
                    timeline.versions_of(id).map(move |version| Held { timeline, version })
                });
                let is_read =
                    |held: &Held| deletion.is_some() || held.timeline.shard == self.shards_of(id, stage)[0];
                let later =
                    versions.filter(|held| held.stamp() > since && self.includes(held.at()) && is_read(held));
                let is_birth = |(timeline, index): &EditAt| {
                    timeline.edit(*index).before().is_none() && !timeline.edit(*index).is_arrival()
                };
                later
                    .filter_map(made)
                    .filter(is_birth)
                    .min_by_key(|(it, index)| it.stamp(it.edit(*index).position))?
            }
        };
        self.includes(timeline.at(timeline.edit(index).position)).then_some((timeline, index))
    }

    /// Where a row is at an instant. It is no earlier in its life than the first frontier has it.
    pub fn locate(&self, id: RowId, now: Time) -> Stage<'a> {
        let has_happened = |timeline: &Timeline, position| match self.at(timeline.shard, now) {
            Some((_, reached)) => position <= reached,
            None => timeline.time_of(position) < now,
        };
        let life = self.history().life(id);
        let is_known = |held: &Held| Some(held.version.from) <= self.from.frontier.get(held.timeline.shard);
        let mut stage = Stage::Absent(None);
        for &held in &life[life.iter().rposition(is_known).unwrap_or(0)..] {
            if !has_happened(held.timeline, held.version.from) {
                break;
            }
            stage = match held.version.ended_by() {
                Some(edit) if has_happened(held.timeline, held.version.until) => {
                    Stage::after((held.timeline, edit))
                }
                Some(_) => return Stage::Held(held),
                None => Stage::Held(held),
            };
        }
        stage
    }
}
