//! Writes one subscription's part of a frame, and keeps track of which rows the client holds meanwhile.
//!
//! A stream stores no results. Within a frame the client holds the rows whose present values match the binding of the
//! frame's start, in the shards of that start. Only the *exceptions* to that rule are noted, and there are none until the
//! binding changes. So a row enters only when one of its changes must be sent, and the rest waits for the frame's end.

use super::binding::{Binding, Candidate};
use super::reader::Time;
use crate::mirror::{Event, Kind, Mark, Packed, Spot};
use crate::plan::Selection;
use std::collections::BTreeMap;
use zonedb_model::{Cells, ColumnSet, RowId, ShardId};
use zonedb_protocol::{Op, prepare_update};

/// A section's ops so far.
#[derive(Default)]
pub struct Output {
    pub bytes: Vec<u8>,
    /// The transactions that have ops, each with where those begin.
    pub runs: Vec<(Time, usize)>,
    /// How many changes and events it has.
    pub changes: usize,
}

impl Output {
    /// Writes an update of a row that is in the result before and after it, and that the client holds.
    /// It needs its `time` only if it may be sorted, logged or taken back.
    #[inline(always)]
    pub fn copy(&mut self, time: Option<Time>, update: &Packed) {
        if let Some(time) = time {
            self.runs.push((time, self.bytes.len()));
        }
        self.changes += 1;
        self.bytes.extend_from_slice(update);
    }

    #[inline]
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.runs.clear();
        self.changes = 0;
    }

    /// Takes back the copies of one transaction, which are the last ops, and are not among the first `kept` runs.
    pub fn take_back_copies(&mut self, time: Time, kept: usize) {
        while self.runs.len() > kept
            && let Some((_, start)) = self.runs.pop_if(|(last, _)| *last == time)
        {
            self.bytes.truncate(start);
            self.changes -= 1;
        }
    }

    /// Puts the runs in the order of their times. Each selection has written its own in that order.
    pub fn sort(&mut self) {
        if self.runs.is_sorted_by_key(|(time, _)| *time) {
            return;
        }
        let ends = self.runs.iter().skip(1).map(|(_, start)| *start).chain([self.bytes.len()]);
        let mut runs: Vec<_> =
            self.runs.iter().zip(ends).map(|(&(time, start), end)| (time, start..end)).collect();
        runs.sort_by_key(|(time, _)| *time);
        let first = self.runs[0].1;
        let unsorted = self.bytes.split_off(first);
        self.runs.clear();
        for (time, range) in runs {
            self.runs.push((time, self.bytes.len()));
            self.bytes.extend_from_slice(&unsorted[range.start - first..range.end - first]);
        }
    }
}

/// What the client has of a row.
#[derive(Clone, Copy, PartialEq)]
enum Held {
    Nothing,
    Current,
    /// The row may have changed while it was outside the result. Saying so at once would reveal that it has.
    Outdated,
}

struct Exception {
    held: Held,
    /// If the client lacks the row's value: that value, if the binding of the frame's start matches it. No scan for entering
    /// rows will find it then. Otherwise: the value that the client has.
    value: Option<Cells>,
}

impl Exception {
    /// What the client has of a row that has these cells now. A view that moves on does not see the changes of the rows
    /// that it has left behind.
    #[inline]
    fn held_of(&self, cells: Option<&Cells>, shown: ColumnSet) -> Held {
        let differs = |(had, has): (&Cells, &Cells)| {
            let (had, has) = (had.view(), has.view());
            !std::ptr::eq(had.bytes(), has.bytes()) && !(had.differences(has) & shown).is_empty()
        };
        match self.held {
            Held::Current if self.value.as_ref().zip(cells).is_some_and(differs) => Held::Outdated,
            held => held,
        }
    }
}

/// The rows of one selection for which the rule above does not hold.
#[derive(Default)]
pub struct Exceptions {
    rows: BTreeMap<RowId, Exception>,
    /// Whether a change that was not sent has left a row in the result that the client lacks. It may be anywhere in the view,
    /// as after an arrival from a shard that has joined, or a move that the query does not show. So may a row that the
    /// client holds from such a shard.
    pub may_be_anywhere: bool,
}

impl Exceptions {
    #[inline]
    pub fn contains(&self, id: RowId) -> bool {
        !self.rows.is_empty() && self.rows.contains_key(&id)
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }
}

/// One side of a change: a value that is in the selection's state, and has passed its filters.
pub struct Side<'a> {
    pub value: Candidate<'a>,
    /// Whether the shards of the frame's start have it by themselves.
    pub is_in_start: bool,
}

impl<'a> Side<'a> {
    #[inline(always)]
    fn new(
        selection: &Selection,
        id: RowId,
        spot: Spot,
        cells: Option<&'a Cells>,
        in_state: impl FnOnce() -> Option<bool>,
    ) -> Option<Self> {
        let (cells, is_in_start) = (cells?, in_state()?);
        Some(Self { value: Candidate::new(selection, id, spot, cells)?, is_in_start })
    }
}

pub struct Change<'a> {
    pub event: &'a Event,
    pub update: Option<&'a Packed>,
    pub old: Option<Side<'a>>,
    pub new: Option<Side<'a>>,
}

/// The shards that have a change's old value between them, and those that have its new one.
#[inline]
pub fn shards_of(event: &Event) -> [[ShardId; 2]; 2] {
    let here = event.at.shard;
    match event.kind {
        Kind::Arrive { from } => [[from, here], [here; 2]],
        Kind::Depart { to, .. } => [[here; 2], [here, to]],
        Kind::Local | Kind::Emit => [[here; 2]; 2],
    }
}

impl<'a> Change<'a> {
    /// The change as a selection sees it, if at all. `in_state` is given the shards that have a value, and whether it is the
    /// old one. If that value is in the selection's state, it says whether it `is_in_start`.
    #[inline(always)]
    pub fn new(
        selection: &Selection,
        mark: &'a Mark,
        event: &'a Event,
        in_state: impl Fn([ShardId; 2], bool) -> Option<bool>,
    ) -> Option<Self> {
        let [from, to] = shards_of(event);
        let (spot, cells) =
            if event.is_arrival() { (mark.to, event.new.as_ref()) } else { (mark.from, event.old()) };
        let old = Side::new(selection, mark.id, spot, cells, || in_state(from, true));
        let new = Side::new(selection, mark.id, mark.to, event.new.as_ref(), || in_state(to, false));
        (old.is_some() || new.is_some()).then(|| Self { event, update: mark.update(), old, new })
    }

    /// A row that was in the state while in transit is the same after its arrival.
    #[inline(always)]
    fn is_same(&self) -> bool {
        self.event.is_arrival() && self.old.is_some()
    }

    /// Whether it alters a column that a selection shows.
    #[inline(always)]
    pub fn is_altered(&self, selection: &Selection) -> bool {
        !self.is_same() && !(selection.columns(self.event.id) & self.event.changed).is_empty()
    }
}

/// The bindings by which a change is judged.
#[derive(Clone, Copy)]
pub struct Bindings<'b> {
    /// That of the frame's start, less what the selection has stopped naming since.
    pub base: &'b Binding,
    /// Those of just before the change's transaction, and just after it.
    pub before: &'b Binding,
    pub after: &'b Binding,
}

/// Writes the ops of one selection.
pub struct Section<'s> {
    pub selection: &'s Selection,
    pub out: &'s mut Output,
    /// Nothing more is written once the output is longer than this.
    pub room: usize,
    pub exceptions: &'s mut Exceptions,
    /// Whether all changes have been written. Until then a row that leaves is only noted as outdated.
    pub is_closing: bool,
}

impl<'s> Section<'s> {
    #[inline(always)]
    pub fn new(
        selection: &'s Selection,
        out: &'s mut Output,
        room: usize,
        exceptions: &'s mut Exceptions,
    ) -> Self {
        Self { selection, out, room, exceptions, is_closing: false }
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.out.bytes.len() > self.room
    }

    /// Sends those of one transaction's changes whose rows are in the result just before it or just after it.
    #[inline]
    pub fn transaction(&mut self, time: Time, changes: &[Change], bindings: Bindings) {
        let start = self.out.bytes.len();
        self.changes(changes, bindings);
        if self.out.bytes.len() > start {
            self.out.runs.push((time, start));
        }
    }

    /// The same, for an output that is never sorted.
    #[inline]
    pub fn changes(&mut self, changes: &[Change], bindings: Bindings) {
        changes.iter().for_each(|change| self.change(change, bindings));
    }

    #[inline]
    fn change(&mut self, change: &Change, Bindings { base, before, after }: Bindings) {
        let Change { event, old, new, .. } = change;
        let (selection, id) = (self.selection, event.id);
        let matches = |binding: &Binding, side: &Side| binding.matches(selection, &side.value);
        let was = old.as_ref().filter(|side| matches(before, side));
        let is = new.as_ref().is_some_and(|side| matches(after, side));
        if event.kind == Kind::Emit {
            return if is {
                self.send(change, false, true)
            };
        }
        let by_rule = |side: &Option<Side>| match side {
            Some(side) if side.is_in_start && matches(base, side) => Held::Current,
            _ => Held::Nothing,
        };
        let noted =
            |it: &Exception| it.held_of(old.as_ref().map(|side| side.value.cells), selection.columns(id));
        let mut held = self.exceptions.rows.get(&id).map_or_else(|| by_rule(old), noted);
        let (is_same, is_altered) = (change.is_same(), || change.is_altered(selection));
        if !is_same && was.is_some() != is || is && is_altered() {
            if held == Held::Outdated || held == Held::Current && was.is_none() {
                self.write_leave(id);
            }
            if let Some(side) = was.filter(|_| held != Held::Current) {
                self.write_enter(id, side.value.cells);
            }
            self.send(change, was.is_some(), is);
            held = if is { Held::Current } else { Held::Nothing };
        } else if held == Held::Current && !is {
            let spots = [old, new].map(|side| side.as_ref().map(|side| side.value.spot));
            if is_altered() || spots[0] != spots[1] {
                held = Held::Outdated;
            }
        }
        let expected = by_rule(new);
        if held != expected {
            self.exceptions.may_be_anywhere |= match held {
                Held::Current => new.as_ref().is_some_and(|side| matches(base, side)),
                _ => is,
            };
            let value = new
                .as_ref()
                .filter(|_| expected == Held::Current || held == Held::Current)
                .map(|side| side.value.cells.clone());
            self.exceptions.rows.insert(id, Exception { held, value });
        } else if !self.exceptions.rows.is_empty() {
            self.exceptions.rows.remove(&id);
        }
    }

    /// Writes the op of a change whose row `was` in the result or `is`, for a client that has followed it so far.
    #[inline]
    pub fn send(&mut self, &Change { event, update, .. }: &Change, was: bool, is: bool) {
        self.out.changes += 1;
        if self.is_full() {
            return;
        }
        let (at, id, columns) = (event.at, event.id, self.selection.columns(event.id));
        let (out, changed) = (&mut self.out.bytes, columns & event.changed);
        let cells = || event.new.as_ref().expect("a row that matches exists").view();
        match (was, is, update) {
            (true, true, Some(update)) if changed == event.changed => out.extend_from_slice(update),
            (true, true, _) => match event.old() {
                Some(old) => _ = prepare_update(at, id, old.view(), cells().only(changed).view(), out),
                None => Op::Update { at, id, cells: cells() }.pack(changed, out),
            },
            (true, false, _) => Op::Remove { at, id }.pack(columns, out),
            _ if event.kind == Kind::Emit => Op::Event { at, id, cells: cells() }.pack(columns, out),
            _ => Op::Insert { at, id, cells: cells() }.pack(columns, out),
        }
    }

    /// For a row of the final result that the client would not hold by the rule.
    #[inline]
    pub fn enter(&mut self, id: RowId, cells: &Cells) {
        let held = self
            .exceptions
            .rows
            .remove(&id)
            .map_or(Held::Nothing, |it| it.held_of(Some(cells), self.selection.columns(id)));
        self.correct(id, held, Some(cells));
    }

    /// For a row that the client would hold by the rule, and that is not in the final result or is no longer named.
    #[inline]
    pub fn leave(&mut self, id: RowId) {
        if self.is_closing {
            let held = self.exceptions.rows.remove(&id).map_or(Held::Current, |it| it.held);
            self.correct(id, held, None);
        } else {
            self.exceptions.rows.entry(id).or_insert(Exception { held: Held::Outdated, value: None });
        }
    }

    /// The selection has stopped naming these rows, and will not see their changes. Call it after `leave` for them.
    pub fn lose_sight_of(&mut self, is_lost: impl Fn(RowId) -> bool) {
        self.exceptions.rows.retain(|id, exception| {
            if !is_lost(*id) {
                return true;
            }
            let is_held = exception.held != Held::Nothing;
            *exception = Exception { held: Held::Outdated, value: None };
            is_held
        });
    }

    /// Settles up to `count` of the exceptions that no scan has met. Returns whether none is left.
    pub fn settle(&mut self, binding: &Binding, count: usize) -> bool {
        for _ in 0..count {
            let Some((id, Exception { held, value })) = self.exceptions.rows.pop_first() else { break };
            let is_shown = |cells: &&Cells| held != Held::Current && binding.shows(self.selection, id, cells);
            self.correct(id, held, value.as_ref().filter(is_shown));
        }
        self.exceptions.rows.is_empty()
    }

    /// Makes the client hold this value of a row, or none.
    #[inline]
    fn correct(&mut self, id: RowId, held: Held, value: Option<&Cells>) {
        if held == Held::Outdated || held == Held::Current && value.is_none() {
            self.write_leave(id);
        }
        if let Some(cells) = value.filter(|_| held != Held::Current) {
            self.write_enter(id, cells);
        }
    }

    #[inline]
    fn write_enter(&mut self, id: RowId, cells: &Cells) {
        if !self.is_full() {
            Op::Enter { id, cells: cells.view() }.pack(self.selection.columns(id), &mut self.out.bytes);
        }
    }

    fn write_leave(&mut self, id: RowId) {
        Op::Leave { id }.pack(ColumnSet::NONE, &mut self.out.bytes);
    }
}
