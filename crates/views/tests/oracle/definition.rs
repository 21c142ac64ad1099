//! The definition of a frame, as plainly as it can be written: the whole result before each transaction, and after it.

use crate::play::Received;
use crate::queries::{Centre, Keys, PAL, Scope, Select};
use crate::truth::{Rows, Step, Time, Truth};
use crate::world::GRID;
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::log::Change;
use zonedb_model::*;

#[derive(Clone, Debug, PartialEq)]
pub enum Owed {
    /// A row as the result has it before a transaction, and after.
    Change(Option<Cells>, Option<Cells>),
    Event(Cells),
}

pub type Changes = BTreeMap<(ShardId, Position, RowId), Owed>;

/// The transactions of the shards that a frame reads, in order, from the first that its start lacks.
pub fn transactions(truth: &Truth, received: &Received) -> Vec<(Time, Position)> {
    let (start, end) = (&received.before.token.frontier, received.end());
    let mut transactions = Vec::new();
    for (shard, last) in end.iter() {
        let first = start.get(shard).unwrap_or_default().0 + 1;
        transactions.extend((first..=last.0).map(|at| (truth.time(shard, Position(at)), Position(at))));
    }
    transactions.sort();
    let begins = transactions.iter().position(|((_, shard), _)| start.contains(*shard));
    transactions.split_off(begins.unwrap_or(transactions.len()))
}

/// The changes that a select is owed in a frame, and the shards that it reaches.
pub fn changes(truth: &Truth, select: &Select, received: &Received) -> (Changes, BTreeSet<ShardId>) {
    let (start, end) = (&received.before.token.frontier, received.end());
    let (known, owner, owned) = Default::default();
    let mut view =
        View { truth, select, cut: start.clone(), reached: start.shards().collect(), known, owner, owned };
    view.known = view.anchors(&truth.state(start)).into_iter().collect();
    view.look();
    let mut changes = Changes::new();
    for (time @ (_, shard), position) in transactions(truth, received) {
        let joined = end.iter().filter(|(shard, _)| !start.contains(*shard));
        joined.for_each(|(other, last)| view.cut.set(other, truth.position_at(other, time).min(last)));
        view.cut.set(shard, position.previous());
        let (state_before, before) = view.look();
        view.cut.set(shard, position);
        view.take(shard, &truth.entry(shard, position).changes);
        let (state_after, after) = view.look();
        for change in &truth.entry(shard, position).changes {
            let (id, is_keyed) = (change.row(), matches!(select.scope, Scope::Keys(_)));
            let [old, new] = [&before, &after].map(|result| result.get(&id).cloned());
            let owed = match change {
                Change::Emit(event) if view.hears(shard, event, &state_after) => {
                    Owed::Event(truth.shown(view.select, id, &event.cells))
                }
                Change::Arrive(_) if is_keyed || state_before.contains_key(&id) => continue,
                Change::Insert(_)
                | Change::Update { .. }
                | Change::Delete(_)
                | Change::Condemn(_)
                | Change::Depart { .. }
                | Change::Arrive(_)
                    if old != new && view.is_current(shard, id) =>
                {
                    Owed::Change(old, new)
                }
                _ => continue,
            };
            changes.insert((shard, position, id), owed);
        }
    }
    (changes, view.reached)
}

/// One select on its way through a frame.
struct View<'v> {
    truth: &'v Truth<'v>,
    select: &'v Select,
    /// Over all the shards that the frame reads.
    cut: Frontier,
    /// The shards of the frame's start, and those that it has reached since.
    reached: BTreeSet<ShardId>,
    /// The rows that it follows.
    known: BTreeSet<RowId>,
    owner: Option<RowId>,
    owned: BTreeSet<RowId>,
}

impl View<'_> {
    fn last_step(&self, id: RowId) -> Option<&Step> {
        self.truth.life(id).iter().rfind(|step| Some(step.position) <= self.cut.get(step.shard))
    }

    /// Whether a row's step in this shard is news, and not from before one that the client has had.
    fn is_current(&self, shard: ShardId, id: RowId) -> bool {
        self.last_step(id).is_some_and(|step| step.shard == shard)
    }

    fn whereabouts(&self, id: RowId) -> [ShardId; 2] {
        match self.last_step(id) {
            Some(Step { shard, next, cells: Some(_), .. }) => [*shard, *next],
            _ => [GRID.home(id.key()); 2],
        }
    }

    fn values<'i>(&self, ids: impl IntoIterator<Item = &'i RowId>) -> Rows {
        ids.into_iter().filter_map(|id| Some((*id, self.last_step(*id)?.cells.clone()?))).collect()
    }

    /// The rows that the select is centred on, reads a column of, or names.
    fn anchors(&self, state: &Rows) -> Vec<RowId> {
        let read = self.select.conditions.iter().flat_map(|it| it.rows_read(self.truth, state).0);
        read.chain(self.anchors_of_scope(state)).collect()
    }

    fn anchors_of_scope(&self, state: &Rows) -> Vec<RowId> {
        let (tables, keys) = match &self.select.scope {
            Scope::Around(Centre::Row(table, key), _) => return vec![self.truth.row(table, *key)],
            Scope::Around(Centre::PalOf(key), _) => (&["player"][..], &Keys(vec![*key], &[PAL])),
            Scope::Keys(keys) if self.select.tables != ["ware"] => (&self.select.tables[..], keys),
            Scope::OwnedBy(table, keys) => (std::slice::from_ref(table), keys),
            _ => return Vec::new(),
        };
        let (keys, mut rows) = self.truth.named(keys, state);
        rows.extend(keys.iter().flat_map(|key| tables.iter().map(|table| self.truth.row(table, *key))));
        rows
    }

    /// Follows the rows that its columns name now.
    fn follow(&mut self) {
        let named = |view: &Self| view.anchors(&view.values(&view.known));
        while let Some(id) = named(self).into_iter().find(|id| !self.known.contains(id)) {
            self.known.insert(id);
        }
        let named = named(self);
        self.known.retain(|id| named.contains(id));
    }

    /// The rows that the select could show now, and its result.
    fn look(&mut self) -> (Rows, Rows) {
        self.follow();
        let binding_row = self.values(&self.known);
        match &self.select.scope {
            Scope::Around(centre, radius_mm) => {
                let is_near = |zone: &ShardId| {
                    let centre = self.truth.centre(*centre, &binding_row);
                    centre.is_some_and(|Location { room, point }| match room {
                        Some(room) => GRID.home(room.key()) == *zone,
                        None => {
                            point.distance_squared(GRID.area(*zone).nearest(point))
                                <= (*radius_mm as u64).pow(2)
                        }
                    })
                };
                self.reached.extend(GRID.shards().filter(is_near));
            }
            Scope::OwnedBy(table, keys) => {
                let owner =
                    self.truth.named(keys, &binding_row).0.first().map(|key| self.truth.row(table, *key));
                if std::mem::replace(&mut self.owner, owner) != owner {
                    self.owned.clear();
                }
                self.reached.extend(owner.map(|id| self.whereabouts(id)).into_iter().flatten());
            }
            _ => {}
        }
        let mut counted = self.cut.clone();
        counted.retain(|shard| self.reached.contains(&shard));
        let mut state = self.truth.state(&counted);
        match self.select.scope {
            Scope::OwnedBy(..) => {
                state.retain(|id, cells| self.is_owned(*id, cells));
                self.owned.extend(state.keys());
                state = self.values(&self.owned);
            }
            Scope::Keys(_) if self.select.tables != ["ware"] => state = binding_row.clone(),
            _ => {}
        }
        let result = self.truth.result(self.select, &binding_row, &state);
        (state, result)
    }

    fn is_owned(&self, id: RowId, cells: &Cells) -> bool {
        self.owner.is_some_and(|owner| cells.place() == Place::With(owner))
            && self.truth.reads(self.select, id)
    }

    /// Follows the owner's rows through a transaction.
    fn take(&mut self, shard: ShardId, changes: &[Change]) {
        let ids = Vec::from_iter(changes.iter().map(Change::row).filter(|id| self.is_current(shard, *id)));
        let is_owned =
            |view: &Self, id: RowId| view.values([&id]).get(&id).is_some_and(|it| view.is_owned(id, it));
        let (owner, mut leads) = (self.owner, Vec::new());
        for &id in &ids {
            if self.owned.remove(&id) && is_owned(self, id) {
                self.owned.insert(id);
                leads.push(self.whereabouts(id)[1]);
            }
        }
        self.look();
        if self.owner == owner && !leads.is_empty() {
            self.reached.extend(leads);
            self.look();
        }
        let is_step =
            |view: &Self, id| view.last_step(id).is_some_and(|it| Some(it.position) == view.cut.get(shard));
        for id in ids {
            if is_step(self, id)
                && is_owned(self, id)
                && self.whereabouts(id).iter().all(|it| self.reached.contains(it))
            {
                self.owned.insert(id);
            }
        }
    }

    /// A nearest K hears the events that would be in its result if they were rows.
    fn hears(&self, shard: ShardId, event: &Row, state: &Rows) -> bool {
        let binding_row = self.values(&self.known);
        let is_near_enough = || {
            let mut state = state.clone();
            state.insert(event.id, event.cells.clone());
            self.truth.result(self.select, &binding_row, &state).contains_key(&event.id)
        };
        self.reached.contains(&shard)
            && self.truth.matches(self.select, &binding_row, event.id, &event.cells)
            && (self.select.order.is_none() || is_near_enough())
    }
}
