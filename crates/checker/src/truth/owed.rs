//! The changes that a frame must hold, by "What a frame holds" in `docs/guarantees.md`.

use super::timeline::Edit;
use super::{Aim, Cut, Held, Kind, Lens, Shape, Timeline, Version};
use zonedb_model::{ColumnSet, Frontier, Key, Place, Point, Position, RowId, ShardId, Stamp, Value};
use zonedb_protocol::At;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Insert,
    Update,
    Remove,
    Event,
}

/// A change that a subscription is owed.
#[derive(Clone, Copy)]
pub struct Due<'a> {
    pub timeline: &'a Timeline,
    /// Its index among the shard's edits.
    pub edit: u32,
    pub verb: Verb,
    /// Those that must be sent.
    pub columns: ColumnSet,
}

impl<'a> Due<'a> {
    pub fn id(&self) -> RowId {
        self.timeline.edit(self.edit).id
    }

    pub fn at(&self) -> At {
        self.timeline.at(self.timeline.edit(self.edit).position)
    }

    pub fn new_version(&self) -> Option<&'a Version> {
        self.timeline.edit(self.edit).after().map(|index| self.timeline.version(index))
    }
}

/// What a subscription is owed from one frontier to a frame's end.
#[derive(Default)]
pub struct Debt<'a> {
    pub dues: Vec<Due<'a>>,
    /// Where each row that is followed, by key or owner, had got to by the end.
    pub followed: Vec<Held<'a>>,
    /// Shards that a followed row went to, and that the end lacks.
    pub unread: Vec<(RowId, ShardId)>,
}

impl<'a> Debt<'a> {
    /// `next` is the aim at the frame's frontier, if there is a frame, and what its client had seen. What a column no
    /// longer names there is owed nothing. Nor is what it stopped naming at a change that the frame may be forced past.
    pub fn add(
        &mut self,
        lens: &Lens,
        aim: &Aim,
        next: Option<(&Aim, &Frontier)>,
        from: &Cut<'a>,
        end: &Frontier,
    ) {
        let (next, seen) = next.unzip();
        let is_named = |id: &RowId| match lens.shape(next.filter(|_| lens.reads_a_column()).unwrap_or(aim)) {
            Shape::Rows(ids) => ids.binary_search(id).is_ok(),
            shape => matches!(shape, Shape::OwnedBy(owner) if owner == id),
        };
        let mut reckoning = Reckoning { debt: self, lens, aim, from, end, passed: Vec::new() };
        let passing = seen.map_or(Vec::new(), |seen| reckoning.passing_values(seen));
        let is_kept = |id: &RowId| {
            is_named(id) && passing.iter().all(|(needed, value)| names(value, needed.unwrap_or(id.key())))
        };
        match lens.shape(aim) {
            _ if lens.is_shared => reckoning.shared(),
            Shape::Around { nearest: Some(0), .. } => {}
            Shape::Around { .. } | Shape::Rect(_) => reckoning.area(),
            Shape::Rows(ids) => ids.iter().filter(|id| is_kept(id)).for_each(|id| reckoning.key(*id)),
            Shape::OwnedBy(owner) if is_kept(owner) => reckoning.owner(*owner),
            Shape::OwnedBy(_) | Shape::All => {}
        }
    }
}

fn names(value: &Value, key: Key) -> bool {
    match value {
        Value::List(values) => values.iter().any(|value| names(value, key)),
        value => value.as_int() == Some(key.0 as i64),
    }
}

struct Reckoning<'a, 'b> {
    debt: &'b mut Debt<'a>,
    lens: &'b Lens,
    aim: &'b Aim,
    from: &'b Cut<'a>,
    end: &'b Frontier,
    /// The versions that a followed row has been seen to pass through.
    passed: Vec<(RowId, At)>,
}

/// The positions of a shard after the first, up to and including the second.
type Span<'a> = (&'a Timeline, Position, Position);

impl<'a> Reckoning<'a, '_> {
    fn spans(&self) -> Vec<Span<'a>> {
        let span = |&(timeline, after): &(&'a Timeline, Position)| {
            (timeline, after, self.end.get(timeline.shard).unwrap_or(after))
        };
        self.from.shards().iter().map(span).collect()
    }

    /// The latest timestamp of what the client had. Neither a floor nor a need can force a frame beyond it.
    fn forced_through(&self, seen: &Frontier) -> Stamp {
        let had = seen.iter().chain(self.from.frontier.iter());
        let stamps =
            had.filter_map(|(shard, position)| Some(self.from.history.timeline(shard)?.stamp(position)));
        stamps.max().unwrap_or_default()
    }

    /// The values that the aiming columns took within the frame, before their rows' last edits, as far as the frame may
    /// have been forced past them. Each comes with the key of the next row that was read, if any.
    fn passing_values(&self, seen: &Frontier) -> Vec<(Option<Key>, Value)> {
        let read: Vec<_> = self.lens.columns_read(self.aim).collect();
        let mut passing = Vec::new();
        for (level, &(id, column)) in read.iter().enumerate() {
            let (mut values, mut last) = (Vec::new(), self.from.row(id));
            while let Some((timeline, edit)) = last.and_then(|held| self.next(held)) {
                last = timeline.edit(edit).after().map(|it| Held { timeline, version: timeline.version(it) });
                let value = last.map_or(Value::Null, |held| column.read(&held.version.cells));
                values.push((timeline.stamp(timeline.edit(edit).position), value));
            }
            if last.is_some() || self.births(id).is_empty() {
                values.pop();
            }
            let needed = read.get(level + 1).map(|(next, _)| next.key());
            let forced = values.into_iter().filter(|(stamp, _)| *stamp <= self.forced_through(seen));
            passing.extend(forced.map(|(_, value)| (needed, value)));
        }
        passing
    }

    fn area(&mut self) {
        for (timeline, after, last) in self.spans() {
            for index in timeline.edits_between(after, last) {
                let edit = timeline.edit(index);
                let inside =
                    |point: Option<Point>| point.is_some_and(|point| self.aim.area.covers(edit.id, point));
                let was_in_transit =
                    matches!(edit.kind, Kind::Arrive(source) if self.from.frontier.contains(source));
                if edit.points().into_iter().any(inside) && !was_in_transit {
                    self.owe(timeline, index, edit.before());
                }
            }
        }
    }

    fn shared(&mut self) {
        let shared = self.from.history.setting.grid.shared_shard();
        for (timeline, after, last) in self.spans().into_iter().filter(|span| span.0.shard == shared) {
            for index in timeline.edits_between(after, last) {
                self.owe(timeline, index, timeline.edit(index).before());
            }
        }
    }

    fn key(&mut self, id: RowId) {
        if let Some(held) = self.from.row(id) {
            self.follow(held);
        }
        self.births(id).into_iter().for_each(|held| self.begin(held));
    }

    /// The rows of this key that were created after the first frontier. A row that it held may have been
    /// deleted, and the next created in a home that it lacks.
    fn births(&self, id: RowId) -> Vec<Held<'a>> {
        let (history, first) = (self.from.history, self.from.row(id));
        let mut spans = self.spans();
        let home = history.setting.grid.home(id.key());
        if let (Some(first), Some(timeline), Some(last)) = (first, history.timeline(home), self.end.get(home))
            && !self.from.frontier.contains(home)
        {
            let before =
                timeline.versions_of(id).filter(|version| timeline.stamp(version.from) <= first.stamp());
            spans.push((timeline, before.map(|version| version.from).max().unwrap_or(timeline.base), last));
        }
        let is_birth = |edit: &Edit| edit.before().is_none() && !matches!(edit.kind, Kind::Arrive(_));
        let versions = spans.into_iter().flat_map(|(timeline, after, last)| {
            timeline.versions_between(id, after, last).map(move |version| Held { timeline, version })
        });
        versions
            .filter(|held| held.version.made_by().is_some_and(|edit| is_birth(held.timeline.edit(edit))))
            .collect()
    }

    fn owner(&mut self, owner: RowId) {
        let (from, lens) = (self.from, self.lens);
        let is_read = |held: &Held| lens.columns(held.version.id.table()).is_some();
        from.owned_by(owner).filter(is_read).for_each(|held| self.follow(held));
        let mut shown = Vec::new();
        for (timeline, after, last) in self.spans().into_iter().chain(self.stays_elsewhere(owner)) {
            if self.lens.has_events {
                let events = timeline
                    .edits_between(after, last)
                    .filter(|index| timeline.edit(*index).kind == Kind::Emit);
                // The stays of an owner that was created again may be listed twice.
                let is_new = |index: &u32| {
                    !self
                        .debt
                        .dues
                        .iter()
                        .any(|due| due.edit == *index && due.timeline.shard == timeline.shard)
                };
                events
                    .filter(is_new)
                    .collect::<Vec<_>>()
                    .into_iter()
                    .for_each(|index| self.owe(timeline, index, None));
            }
            let made =
                timeline.owned_by(owner).filter(|version| after < version.from && version.from <= last);
            let near =
                made.filter(|version| version.bound().is_none_or(|(to, _)| from.frontier.contains(to)));
            shown.extend(near.map(|version| Held { timeline, version }).filter(is_read));
        }
        shown.sort_by_key(Held::stamp);
        for held in shown {
            if !self.passed.contains(&(held.version.id, held.at())) {
                self.begin(held);
            }
        }
    }

    /// Where the owner was, from its arrival to its departure, outside the first frontier.
    fn stays_elsewhere(&self, owner: RowId) -> Vec<Span<'a>> {
        let mut stays = Vec::new();
        let mut lives = self.from.row(owner).into_iter().chain(self.births(owner));
        let mut next = None;
        while let Some(Held { timeline, version }) = next.or_else(|| lives.next()) {
            if version.bound().is_none() && !self.from.frontier.contains(timeline.shard) {
                let last = self.end.get(timeline.shard).unwrap_or_default().min(version.until);
                stays.push((timeline, version.from.previous(), last));
            }
            next = self.next(Held { timeline, version }).and_then(|(timeline, edit)| {
                Some(Held { timeline, version: timeline.version(timeline.edit(edit).after()?) })
            });
        }
        stays
    }

    fn begin(&mut self, held: Held<'a>) {
        if let Some(edit) = held.version.made_by() {
            self.owe(held.timeline, edit, None);
        }
        self.follow(held);
    }

    /// Goes through a row's life from a version, to the end or until it is no longer the owner's.
    fn follow(&mut self, mut held: Held<'a>) {
        loop {
            self.passed.push((held.version.id, held.at()));
            let Some((timeline, index)) = self.next(held) else { break };
            let edit = timeline.edit(index);
            if !matches!(edit.kind, Kind::Arrive(_)) {
                self.owe(timeline, index, edit.before());
            }
            let Some(version) = edit.after().map(|index| timeline.version(index)) else { return };
            if matches!(self.lens.shape(self.aim), Shape::OwnedBy(owner) if version.place() != Place::With(*owner))
            {
                return;
            }
            held = Held { timeline, version };
        }
        match held.version.bound().filter(|(to, _)| !self.end.contains(*to)) {
            Some((to, _)) => self.debt.unread.push((held.version.id, to)),
            None => self.debt.followed.push(held),
        }
    }

    /// The edit that comes next in a row's life, unless that is beyond the end.
    fn next(&self, held: Held<'a>) -> Option<(&'a Timeline, u32)> {
        let (timeline, edit) = if held.version.bound().is_some() {
            let landed = self.from.history.landing(held)?;
            (landed.timeline, landed.version.made_by()?)
        } else {
            (held.timeline, held.version.ended_by()?)
        };
        (timeline.edit(edit).position <= self.end.get(timeline.shard)?).then_some((timeline, edit))
    }

    #[inline]
    fn owe(&mut self, timeline: &'a Timeline, index: u32, old: Option<u32>) {
        let edit = timeline.edit(index);
        let Some(shown) = self.lens.columns(edit.id.table()) else { return };
        let matches = |version: Option<u32>, point| {
            version.is_some_and(|index| self.lens.matches(self.aim, timeline.version(index), point))
        };
        let [old_point, new_point] = edit.points();
        let (verb, columns) = match (matches(old, old_point), matches(edit.after(), new_point)) {
            (false, true) if edit.kind == Kind::Emit => (Verb::Event, shown),
            (false, true) => (Verb::Insert, shown),
            (true, false) => (Verb::Remove, ColumnSet::NONE),
            (true, true) if !(edit.altered & shown).is_empty() => (Verb::Update, edit.altered & shown),
            _ => return,
        };
        self.debt.dues.push(Due { timeline, edit: index, verb, columns });
    }
}
