//! Takes one select through a frame, and finds for each change whether its row is in the result just before its
//! transaction or just after it.
//!
//! It visits only the transactions that could concern the select. It keeps no result but an owner's rows: whenever a
//! transaction may have moved the aim, that is worked out again from the true state.

use super::span::{EditAt, Span, Stage, Time};
use super::timeline::Edit;
use super::{Cut, Debt, Due, Held, Kind, Lens, Middle, QueryBinding, Shape, Verb};
use smallvec::SmallVec;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use zonedb_model::{FastMap, Frontier, Location, Place, Point, Rect, RowId, ShardId};

pub struct Walk<'a, 'b> {
    lens: &'b Lens,
    span: Span<'a, 'b>,
    now: Time,
    /// The transactions yet to be visited, each with the index of one of its edits.
    agenda: BinaryHeap<Reverse<(Time, u32)>>,
    query_binding: QueryBinding,
    /// For an area: rectangles that have it throughout the frame, one for the open world or for each room.
    sweep: BTreeMap<Option<RowId>, Rect>,
    /// The shards outside the first frontier that it has reached.
    reached: BTreeSet<ShardId>,
    /// Whether it has reached a shard since it last looked for its owner's rows.
    has_reached_more: bool,
    /// The rows that it names, is centred on or reads a column of.
    followed: BTreeMap<RowId, Stage<'a>>,
    owner: Option<RowId>,
    owned: FastMap<RowId, Held<'a>>,
    debt: Debt<'a>,
}

impl<'a, 'b> Walk<'a, 'b> {
    pub fn new(lens: &'b Lens, query_binding: &QueryBinding, from: &'b Cut<'a>, end: &'b Frontier) -> Self {
        let (now, agenda, sweep, reached, has_reached_more, followed, owner, owned, debt) =
            Default::default();
        let (span, query_binding) = (Span { from, end }, query_binding.clone());
        Self {
            lens,
            span,
            now,
            agenda,
            query_binding,
            sweep,
            reached,
            has_reached_more,
            followed,
            owner,
            owned,
            debt,
        }
    }

    /// Returns what the select is owed.
    pub fn finish(mut self) -> Debt<'a> {
        for id in Vec::from_iter(self.lens.anchors(&self.query_binding)) {
            self.follow(id, self.span.from.row(id).map_or(Stage::Absent(None), Stage::Held));
        }
        if let Shape::Rows(ids) = self.lens.shape(&self.query_binding) {
            self.debt.always_named.extend(ids.iter().copied());
        }
        self.sweep = self.sweep();
        self.span.from.frontier.shards().for_each(|shard| self.plan_visits(shard));
        self.take_owner();
        while let Some(Reverse((time, index))) = self.agenda.pop() {
            if time > self.now {
                self.visit(time, index);
            }
        }
        let followed = self.followed.values().filter_map(|stage| stage.held());
        self.debt.followed = followed.chain(self.owned.into_values()).collect();
        self.debt
    }

    fn sweep(&self) -> BTreeMap<Option<RowId>, Rect> {
        let (centre, radius_mm) = match self.lens.shape {
            Shape::Rect(rect) => return [(None, rect)].into(),
            Shape::Around { nearest: Some(0), .. } => return BTreeMap::new(),
            Shape::Around { centre: Middle::Point(point), radius_mm, .. } => {
                return [(None, Rect::around(point, radius_mm))].into();
            }
            Shape::Around { centre: Middle::Row(id), radius_mm, .. } => (id, radius_mm),
            _ => return BTreeMap::new(),
        };
        let next = |stage: &Stage<'a>| self.span.next(centre, *stage).map(Stage::after);
        let path = std::iter::successors(Some(self.followed[&centre]), next);
        let mut sweep = BTreeMap::<_, Rect>::new();
        for Location { room, point } in path.filter_map(|stage| stage.held()?.version.location()) {
            let square = Rect::around(point, radius_mm);
            sweep.entry(room).and_modify(|all| *all = all.joined(square)).or_insert(square);
        }
        sweep
    }

    fn plan_visit(&mut self, (timeline, index): EditAt<'a>) {
        self.agenda.push(Reverse((timeline.time_of(timeline.edit(index).position), index)));
    }

    /// Puts on the agenda a shard's later transactions that may bring a row or an event into the select's scope, or
    /// change a row in its area.
    fn plan_visits(&mut self, shard: ShardId) {
        let Some((timeline, after)) = self.span.at(shard, self.now) else { return };
        let last = self.span.end.get(shard).unwrap_or(after);
        let edits = || timeline.edits_between(after, last);
        let indexes: Vec<_> = if self.lens.is_shared {
            edits().filter(|_| shard == self.span.history().setting.grid.shared_shard()).collect()
        } else if let Shape::Around { centre: Middle::Named, .. } = self.lens.shape {
            // Any row may come to be its centre.
            edits().collect()
        } else if !self.sweep.is_empty() {
            let is_near = |(point, version): (Option<Point>, Option<u32>)| {
                let Some((point, version)) = point.zip(version) else { return false };
                let its_room = || timeline.version(version).place().room();
                self.sweep.iter().any(|(room, bounds)| bounds.contains(point) && *room == its_room())
            };
            let is_swept =
                |edit: &Edit| edit.points().into_iter().zip([edit.before(), edit.after()]).any(is_near);
            edits().filter(|index| is_swept(timeline.edit(*index))).collect()
        } else if let Some(owner) = self.owner {
            let made =
                timeline.owned_by(owner).filter(|version| after < version.from && version.from <= last);
            let events = self.lens.has_events.then(edits).into_iter().flatten();
            let events = events.filter(|index| timeline.edit(*index).kind == Kind::Emit);
            made.filter_map(|version| version.made_by()).chain(events).collect()
        } else {
            return;
        };
        let lens = self.lens;
        let is_shown = |index: &u32| lens.columns(timeline.edit(*index).id.table()).is_some();
        indexes.into_iter().filter(is_shown).for_each(|index| self.plan_visit((timeline, index)));
    }

    fn visit(&mut self, time: Time, index: u32) {
        let timeline = self.span.history().timeline(time.shard).expect("its edit is on the agenda");
        let indexes = timeline.edits_beside(index);
        self.now = time;
        let before: SmallVec<[_; 2]> = indexes.clone().map(|index| self.before((timeline, index))).collect();

        self.now.is_after = true;
        let (mut moves_binding, mut leads, owner) = (false, Vec::new(), self.owner);
        for index in indexes.clone() {
            moves_binding |= self.advance((timeline, index), &mut leads);
        }
        if moves_binding {
            self.bind_again();
        }
        // The rows of an owner that this transaction has stopped naming lead nowhere.
        leads.retain(|shard| self.owner == owner && self.reach(*shard));
        if !leads.is_empty() {
            self.bind_again();
        }
        indexes.clone().for_each(|index| self.gain((timeline, index)));
        let moves_bound = |(index, (_, was)): (u32, &(bool, bool))| {
            *was != self.is_in_result((timeline, index))
                || self.query_binding.is_last(timeline.edit(index).id)
        };
        if self.lens.is_bounded() && indexes.clone().zip(&before).any(moves_bound) {
            self.bound();
        }
        indexes.zip(before).for_each(|(index, before)| self.owe((timeline, index), before));
    }

    /// Whether an edit's row is in the select's state just before it, and whether it is in the result.
    fn before(&self, at @ (timeline, index): EditAt<'a>) -> (bool, bool) {
        let edit = timeline.edit(index);
        let is_in_state = match (self.lens.shape(&self.query_binding), edit.kind) {
            (_, Kind::Emit) => false,
            (Shape::OwnedBy(_), _) => {
                self.owned.get(&edit.id).is_some_and(|it| self.leads_to(Stage::Held(*it), at))
            }
            (Shape::Rows(_), _) if !self.lens.is_shared => {
                self.followed.get(&edit.id).is_some_and(|stage| self.leads_to(*stage, at))
            }
            (_, Kind::Arrive(source)) => self.reads(source) && self.reads(timeline.shard),
            _ => self.reads(timeline.shard),
        };
        let side = usize::from(edit.is_arrival());
        let old = [edit.before(), edit.after()][side].map(|version| timeline.version(version));
        (
            is_in_state,
            is_in_state
                && old.is_some_and(|old| self.lens.matches(&self.query_binding, old, edit.points()[side])),
        )
    }

    /// Whether an edit's new value is in the result, or its event matches, as the select is aimed now.
    fn is_in_result(&self, at @ (timeline, index): EditAt<'a>) -> bool {
        let (edit, Some(new)) = (timeline.edit(index), Stage::after(at).held()) else { return false };
        let is_new = |held: &Held| std::ptr::eq(held.version, new.version);
        let is_in_state = match self.lens.shape(&self.query_binding) {
            Shape::OwnedBy(_) if edit.kind == Kind::Emit => self.reads(timeline.shard),
            Shape::OwnedBy(_) => self.owned.get(&edit.id).is_some_and(is_new),
            Shape::Rows(_) if !self.lens.is_shared => self.row(edit.id).as_ref().is_some_and(is_new),
            _ => self.span.shards_of(edit.id, Stage::Held(new)).into_iter().all(|shard| self.reads(shard)),
        };
        is_in_state && self.lens.matches(&self.query_binding, new.version, edit.points()[1])
    }

    fn owe(&mut self, at @ (timeline, index): EditAt<'a>, (was_in_state, was): (bool, bool)) {
        let edit = timeline.edit(index);
        let Some(shown) = self.lens.columns(edit.id.table()) else { return };
        let is_keyed = matches!(self.lens.shape(&self.query_binding), Shape::Rows(_));
        let is_in_scope =
            |old| self.lens.has_in_scope(&self.query_binding, timeline.version(old), edit.points()[0]);
        self.debt.is_unreadable |=
            self.lens.cannot_read(timeline, edit) && edit.before().is_some_and(is_in_scope);
        let verb = match (was, self.is_in_result(at)) {
            _ if edit.is_arrival() && (was_in_state || is_keyed) => return,
            (false, true) if edit.kind == Kind::Emit => Verb::Event,
            (false, true) => Verb::Insert,
            (true, false) => Verb::Remove,
            (true, true) if !(edit.altered & shown).is_empty() => Verb::Update,
            _ => return,
        };
        self.debt.dues.push(Due { timeline, edit: index, verb, shown });
    }

    fn leads_to(&self, stage: Stage<'a>, (timeline, index): EditAt) -> bool {
        let next = self.span.next(timeline.edit(index).id, stage);
        next.is_some_and(|(other, edit)| (other.shard, edit) == (timeline.shard, index))
    }

    /// Moves a followed or owned row on over an edit. Returns whether the select must be aimed anew.
    /// If an owned row keeps its owner, the shard of its next edit is added to `leads`.
    fn advance(&mut self, at @ (timeline, index): EditAt<'a>, leads: &mut Vec<ShardId>) -> bool {
        let (id, stage) = (timeline.edit(index).id, Stage::after(at));
        let mut moves_binding = false;
        if self.owned.get(&id).is_some_and(|held| self.leads_to(Stage::Held(*held), at)) {
            self.owned.remove(&id);
            if let Some(kept) = stage.held().filter(|held| self.is_owned(held)) {
                self.own(kept);
                leads.push(self.span.shards_of(id, stage)[1]);
            }
        }
        if self.followed.get(&id).is_some_and(|last| self.leads_to(*last, at)) {
            let is_only_shown = matches!(self.lens.shape(&self.query_binding), Shape::Rows(_))
                && self.lens.columns_read(&self.query_binding).all(|(row, _)| row != id);
            moves_binding |= !is_only_shown;
            self.follow(id, stage);
        }
        moves_binding
    }

    /// Takes in a row that an edit shows with the owner for the first time.
    fn gain(&mut self, at: EditAt<'a>) {
        if let Some(held) = Stage::after(at).held().filter(|held| self.is_owned(held))
            && at.0.edit(at.1).kind != Kind::Emit
            && !self.owned.contains_key(&held.version.id)
            && self.span.shards_of(held.version.id, Stage::Held(held)).iter().all(|it| self.reads(*it))
        {
            self.own(held);
        }
    }

    fn is_owned(&self, Held { version, .. }: &Held) -> bool {
        self.owner.is_some_and(|owner| version.place() == Place::With(owner))
            && self.lens.columns(version.id.table()).is_some()
    }

    fn own(&mut self, held: Held<'a>) {
        self.owned.insert(held.version.id, held);
        self.go_on(held.version.id, Stage::Held(held));
    }

    fn follow(&mut self, id: RowId, stage: Stage<'a>) {
        self.followed.insert(id, stage);
        self.go_on(id, stage);
    }

    fn go_on(&mut self, id: RowId, stage: Stage<'a>) {
        let unread = self.span.shards_of(id, stage).into_iter().find(|shard| !self.span.end.contains(*shard));
        self.debt.unread.extend(unread.map(|shard| (Some(id), shard)));
        self.span.next(id, stage).into_iter().for_each(|next| self.plan_visit(next));
    }

    fn row(&self, id: RowId) -> Option<Held<'a>> {
        self.followed.get(&id)?.held()
    }

    fn reads(&self, shard: ShardId) -> bool {
        self.span.from.frontier.contains(shard) || self.reached.contains(&shard)
    }

    /// Reads a shard from this instant on. Returns whether it is new to the select.
    fn reach(&mut self, shard: ShardId) -> bool {
        let is_new = !self.span.from.frontier.contains(shard) && self.reached.insert(shard);
        if is_new {
            self.has_reached_more = true;
            self.debt.unread.extend((!self.span.end.contains(shard)).then_some((None, shard)));
            self.plan_visits(shard);
        }
        is_new
    }

    fn bind_again(&mut self) {
        self.debt.was_rebound = true;
        while self.name_rows() {}
        let anchors = BTreeSet::from_iter(self.lens.anchors(&self.query_binding));
        self.debt.has_dropped_a_name |=
            self.followed.extract_if(.., |id, _| !anchors.contains(id)).count() > 0;
        for zone in self.query_binding.area.zones(&self.span.history().setting.grid) {
            self.reach(zone);
        }
        self.take_owner();
        if self.lens.is_bounded() {
            self.bound();
        }
    }

    /// Aims the select by the rows that it follows, and looks for those that it comes to name. Returns whether there
    /// were any.
    fn name_rows(&mut self) -> bool {
        self.query_binding = self.lens.scope(|id| self.row(id));
        let named = if let Shape::Rows(ids) = self.lens.shape(&self.query_binding) { &ids[..] } else { &[] };
        // A dropped row may still be followed, as the holder of a column.
        let named = BTreeSet::from_iter(named);
        self.debt.has_dropped_a_name |=
            self.debt.always_named.extract_if(.., |id| !named.contains(id)).count() > 0;
        let anchors = self.lens.anchors(&self.query_binding);
        let new = Vec::from_iter(anchors.filter(|id| !self.followed.contains_key(id)));
        new.iter().for_each(|id| self.follow(*id, self.span.locate(*id, self.now)));
        !new.is_empty()
    }

    /// Reaches the owner's shards, and takes in the owner's rows from the shards that are new to the select.
    fn take_owner(&mut self) {
        let owner = if let Shape::OwnedBy(owner) = self.lens.shape(&self.query_binding) {
            Some(*owner)
        } else {
            None
        };
        let is_new = owner != self.owner;
        if is_new {
            self.debt.has_dropped_a_name |= std::mem::replace(&mut self.owner, owner).is_some();
            self.owned.clear();
            Vec::from_iter(self.shards()).into_iter().for_each(|shard| self.plan_visits(shard));
        }
        let Some(owner) = owner else { return };
        for shard in self.span.shards_of(owner, self.followed[&owner]) {
            self.reach(shard);
        }
        if std::mem::take(&mut self.has_reached_more) || is_new {
            let is_new = |held: &Held| self.is_owned(held) && !self.owned.contains_key(&held.version.id);
            Vec::from_iter(self.cut().owned_by(owner).filter(is_new)).into_iter().for_each(|it| self.own(it));
        }
    }

    fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.span.from.frontier.shards().chain(self.reached.iter().copied())
    }

    /// The true state of the shards that the select reads.
    fn cut(&self) -> Cut<'a> {
        let positions = self.shards().filter_map(|it| Some((it, self.span.at(it, self.now)?.1)));
        self.span.history().cut(&positions.collect()).expect("the record covers the frame")
    }

    /// Finds the last row of a nearest K or of a limit again.
    fn bound(&mut self) {
        self.debt.was_rebound = true;
        let scope = self.lens.scope(|id| self.row(id));
        self.query_binding = match self.lens.shape(&scope) {
            Shape::OwnedBy(_) => self.lens.bounded_among(scope, self.owned.values().copied()),
            Shape::Rows(ids) if !self.lens.is_shared => {
                let rows = Vec::from_iter(ids.iter().filter_map(|id| self.row(*id)));
                self.lens.bounded_among(scope, rows)
            }
            _ => self.lens.bounded(scope, &self.cut()),
        };
    }
}
