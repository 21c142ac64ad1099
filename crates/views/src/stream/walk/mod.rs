//! Takes one selection through a frame's transactions, in the order of their times.
//!
//! A change is sent exactly if its row is in the result just before its transaction or just after it. Most transactions
//! leave the binding as it is, or only move the last row within its band, and are taken as they come. Any other is a
//! *step*: `rebind` binds the selection anew, `ranking` finds its last row, and then the changes are judged by both
//! bindings. A walk holds no reference to a mirror, so it can stop after any transaction and within any step.

mod ranking;
mod rebind;
mod state;

use super::band::Band;
use super::binding::{Binding, Keys, Target};
use super::follow::{Anchor, Whereabouts};
use super::merge::{Merge, silent_beside};
use super::reader::{Reader, Time};
use super::request::Stop;
use super::rooms::clue_across;
use super::scan::{Cuts, Scan};
use super::section::{Bindings, Change, Exceptions, Output, Section};
use crate::mirror::{Clue, Event, Mark, Spot};
use crate::plan::Selection;
use crate::ring::{Ring, Sieve};
use crate::work::Step as Price;
use ranking::Loader;
use rebind::BindingRow;
use smallvec::SmallVec;
use state::Followed;
use std::collections::BTreeSet;
use std::ops::Range;
use zonedb_model::{FastSet, Rect, RowId, ShardId};
use zonedb_protocol::SubscriptionId;

/// The changes of up to this many keys are found by the index of a history. For more, a pass over their tables is quicker.
const KEYS_BY_INDEX: usize = 64;
/// A walk looks at its budget and its room after at most this many copies.
const COPIES_AT_ONCE: usize = 512;

/// The events of one transaction that may concern a selection.
type Events<'a> = SmallVec<[(&'a Mark, &'a Event); 4]>;

type Changes<'a> = SmallVec<[Change<'a>; 1]>;

pub struct Walk {
    /// The binding of the frame's start, less what the selection has stopped naming since.
    pub base: Binding,
    pub binding: Binding,
    pub exceptions: Exceptions,
    /// Whether a transaction has changed the binding, or the shards that the selection reads.
    pub has_stepped: bool,
    /// Whether any of its anchors has changed.
    pub has_moved: bool,
    /// Whether a row of its owner may have come to be apart from that owner.
    pub is_stirred: bool,
    /// Everywhere that its owner has a row at the frame's end. It is empty if all are known to be with that owner.
    pub owned: Vec<Whereabouts>,
    /// The keys or owners that its columns have named during the frame, if it may require a migration.
    pub once_named: BTreeSet<RowId>,
    /// Every transaction up to this time has been taken.
    cursor: Time,
    step: Option<Box<Step>>,
    /// Its centre, its owner, and the rows whose columns it reads.
    binding_row: SmallVec<[BindingRow; 1]>,
    /// The rows that it names by key, in order.
    keys: SmallVec<[Followed; 1]>,
    /// The named rows for which the draft lacks a search or a mirror.
    unlocated: FastSet<RowId>,
    /// The shards that it reads beyond the frame's start, in order, each with the time at which it reached that.
    joined: Vec<(ShardId, Time)>,
    /// For an area: all that the base, the band and every binding so far have covered.
    watched: Rect,
    /// The band and the present binding have their edges in this ring. Each row inside it is in the result, and the client
    /// holds it by the rule unless `exceptions.may_be_anywhere`.
    ring: Ring,
    /// The base's edge, if the ring has left that behind.
    base_edge: Option<Sieve>,
    pub band: Option<Box<Band>>,
    /// How many times the band has been loaded.
    loads: u32,
}

/// A transaction that needs more than a look at its changes.
struct Step {
    time: Time,
    before: Binding,
    phase: Phase,
    /// How many of the transaction's changes the phase has taken, and of how many.
    taken: (usize, usize),
}

enum Phase {
    Binding,
    Following,
    Ranking(Option<Box<Loader>>),
    Sending,
    /// Noting the rows of a former owner that the client holds.
    Dropping(Box<Scan>),
}

/// What a walk works with during one turn.
pub struct Context<'c, 'r, 'a> {
    pub subscription: SubscriptionId,
    pub selection: &'c Selection,
    pub reader: &'c mut Reader<'r, 'a>,
    pub out: &'c mut Output,
    pub room: usize,
}

impl Walk {
    /// A walk that has taken every transaction up to `cursor`, and follows no row.
    #[inline(always)]
    pub fn new(binding: Binding, cursor: Time) -> Self {
        Self {
            base: binding.clone(),
            watched: binding.target.region().bounds,
            ring: binding.target.region().edge(),
            base_edge: None,
            binding,
            exceptions: Exceptions::default(),
            has_stepped: false,
            has_moved: false,
            is_stirred: false,
            owned: Vec::new(),
            once_named: BTreeSet::new(),
            cursor,
            step: None,
            binding_row: SmallVec::new(),
            keys: SmallVec::new(),
            unlocated: FastSet::default(),
            joined: Vec::new(),
            band: None,
            loads: 0,
        }
    }

    /// The rows that it follows, as of its cursor. A row may come twice.
    pub fn anchors(&self) -> impl Iterator<Item = Anchor> {
        self.binding_row.iter().map(|it| it.anchor).chain(self.keys())
    }

    /// Those that it names by key.
    pub fn keys(&self) -> impl Iterator<Item = Anchor> {
        self.keys.iter().map(|it| it.anchor)
    }

    /// The shards that it has reached beyond the frame's start.
    fn joined(&self) -> impl Iterator<Item = ShardId> {
        self.joined.iter().map(|(shard, _)| *shard)
    }

    /// Goes on to the frame's end.
    pub fn run(&mut self, cx: &mut Context) -> Result<(), Stop> {
        loop {
            let mut step = match self.step.take() {
                Some(step) => *step,
                None => {
                    let next = self.binding_row.iter().map(BindingRow::next_time).fold(Time::END, Time::min);
                    let disturbed = self.read_before(next, cx)?;
                    let time = disturbed.unwrap_or(next);
                    if time == Time::END && !self.has_planted_binding() {
                        self.find_owned_rows(cx);
                        return Ok(());
                    }
                    let only_ranks = disturbed.is_some()
                        && matches!(self.binding.target, Target::Area(_) | Target::Shared);
                    let phase = if only_ranks { Phase::Ranking(None) } else { Phase::Binding };
                    Step { time, before: self.binding.clone(), phase, taken: (0, 0) }
                }
            };
            if let Err(stop) = self.take_step(&mut step, cx) {
                self.step = Some(step.into());
                return Err(stop);
            }
            // The step of a row whose columns it reads may change nothing, and its client must not learn of that.
            self.has_stepped |= step.before != self.binding
                || step.before.filters_otherwise_than(&self.binding)
                || !self.joined.is_empty();
            self.cursor = step.time;
            cx.reader.request.check_budget()?;
        }
    }

    /// Takes the transactions before `limit`. Returns the time of the first one that is a step, if there is one.
    #[inline]
    fn read_before(&mut self, limit: Time, cx: &mut Context) -> Result<Option<Time>, Stop> {
        let (selection, tables, end) = (cx.selection, &cx.selection.tables, cx.reader.end);
        if self.joined.is_empty() && !end.has_changed(tables, cx.reader.start) {
            return Ok(None);
        }
        let (keys, sieves);
        let clue = match &self.binding.target {
            Target::Keys(rows) if rows.len() > KEYS_BY_INDEX => Clue::Tables(tables),
            Target::Keys(rows) if !rows.is_empty() => {
                keys = Keys::from_slice(rows);
                Clue::Rows(&keys)
            }
            _ if cx.reader.is_probing() => return Ok(None),
            Target::Area(region) if region.room != self.base.target.room() => {
                clue_across(selection, [&self.base, &self.binding], cx.reader.request.mirrors.grid())
            }
            Target::Area(region) if self.watched.size() > 0 => {
                let ring = self.ring.sieve();
                sieves = [ring, self.base_edge.unwrap_or(ring)];
                region.clue(tables, &sieves[..1 + usize::from(self.base_edge.is_some())])
            }
            Target::Owner(owner) => Clue::Owned(tables, *owner),
            Target::Shared => Clue::Tables(tables),
            _ => return Ok(None),
        };
        let mut merge = Merge::new(selection, clue, limit, end.work);
        merge.open(cx.reader, &self.joined, self.cursor);
        // Finding its place again costs a turn about this many transactions, so no turn takes fewer.
        let mut least = 2 * (cx.reader.start.len() + self.joined.len());
        let (mut events, earlier_runs) = (Events::new(), cx.out.runs.len());
        loop {
            if clue.has_ring() {
                // The client holds each row inside the walk's ring, and its updates need no judging.
                let mut most = COPIES_AT_ONCE;
                merge.take_updates(|time, hits, update| {
                    most = most.checked_sub(1)?;
                    let is_sent = hits.is_inside() & !self.exceptions.may_be_anywhere || {
                        end.work.add(Price::Change, 1);
                        self.take_short_move(Some(hits.mark()).filter(|_| hits.is_lone())?)?
                    };
                    if is_sent {
                        cx.out.copy(Some(time), update);
                    }
                    Some(())
                });
            }
            let time = merge.time();
            if time == Time::END {
                return if cx.out.bytes.len() > cx.room { Err(Stop::TooLarge) } else { Ok(None) };
            }
            events.clear();
            while let Some((mark, event, is_inside)) = merge.next_at(time) {
                let is_watched = |spot: Spot| match &self.binding.target {
                    Target::Area(_) => spot.is_in(self.watched),
                    target => target.covers(selection, mark.id, spot),
                };
                match selection.whole_update(mark) {
                    Some(update)
                        if is_inside && !selection.is_filtered && !self.exceptions.may_be_anywhere =>
                    {
                        cx.out.copy(Some(time), update)
                    }
                    _ if is_watched(mark.to) || is_watched(mark.from) => events.push((mark, event)),
                    _ => {}
                }
                if events.spilled() && events.len() > changes_at_once(cx) {
                    self.band = None;
                    cx.out.take_back_copies(time, earlier_runs);
                    return Ok(Some(time));
                }
            }
            if !events.is_empty() && !self.take_transaction(time, &events, clue, cx)? {
                cx.out.take_back_copies(time, earlier_runs);
                return Ok(Some(time));
            }
            if cx.out.bytes.len() > cx.room {
                return Err(Stop::TooLarge);
            }
            (self.cursor, least) = (time, least.saturating_sub(1));
            if least == 0 {
                cx.reader.request.check_budget()?;
            }
        }
    }

    /// Takes a move that crosses neither the result's edge nor the base's. Returns whether it is within both, if it is such.
    #[inline(never)]
    fn take_short_move(&mut self, mark: &Mark) -> Option<bool> {
        let (id, from, to) = (mark.id, mark.from.point(), mark.to.point());
        let (Target::Area(base), Target::Area(region)) = (&self.base.target, &self.binding.target) else {
            return None;
        };
        let is_within = region.side_of_short_move(base, mark)?;
        if self.exceptions.contains(id) || !self.joined.is_empty() {
            return None;
        }
        if let Some(Band::Nearest(rim)) = self.band.as_deref_mut()
            && rim.shift(id, from, to).is_none()
        {
            self.band = None;
        }
        Some(is_within)
    }

    /// Returns false if the transaction is a step. It has then done nothing that the step cannot do again.
    fn take_transaction<'a>(
        &mut self,
        time: Time,
        events: &Events<'a>,
        clue: Clue,
        cx: &mut Context<'_, '_, 'a>,
    ) -> Result<bool, Stop> {
        let (selection, joined) = (cx.selection, self.joined.len());
        self.follow_rows(time, events, cx)?;
        if self.joined.len() > joined || cx.reader.is_probing() {
            return Ok(self.joined.len() == joined);
        }
        let (mut changes, mut before) = (Changes::new(), None);
        self.list_changes(time, events, cx, &mut changes);
        if let Some(band) = &mut self.band {
            cx.reader.end.work.add(Price::Change, 2 * changes.len());
            match band
                .apply(selection, &self.binding, &changes)
                .and_then(|()| band.agrees_with(&self.binding))
            {
                Some(true) => {}
                Some(false) => {
                    before = Some(self.binding.clone());
                    band.set_last(
                        &mut self.binding,
                        selection,
                        cx.reader.request.mirrors.grid(),
                        cx.reader.end.work,
                    );
                    self.has_stepped = true;
                }
                None => {
                    self.band = None;
                    return Ok(false);
                }
            }
        } else if selection.count().is_some()
            && changes.iter().any(|it| self.binding.is_disturbed_by(selection, it))
        {
            return Ok(false);
        }
        if let Some(before) = &before {
            let silent = silent_beside(events[0].1, selection, clue, cx.reader.end);
            let mut silent = Events::from_iter(silent.take(changes_at_once(cx) + 1));
            if silent.len() > changes_at_once(cx) {
                (self.binding, self.band) = (before.clone(), None);
                return Ok(false);
            }
            // The merge has let a few of them through.
            for (_, taken) in events.iter().filter(|(_, event)| selection.is_silent(event)) {
                silent.retain(|(_, event)| !std::ptr::eq(*event, *taken));
            }
            self.follow_rows(time, &silent, cx)?;
            self.list_changes(time, &silent, cx, &mut changes);
        }
        self.send(time, &changes, before.as_ref(), cx)?;
        Ok(true)
    }

    /// `before` is the binding before the transaction, if that differs from the present one.
    #[inline]
    fn send(
        &mut self,
        time: Time,
        changes: &[Change],
        before: Option<&Binding>,
        cx: &mut Context,
    ) -> Result<(), Stop> {
        let bindings =
            Bindings { base: &self.base, before: before.unwrap_or(&self.binding), after: &self.binding };
        let mut section = cx.section(&mut self.exceptions);
        section.transaction(time, changes, bindings);
        if section.is_full() { Err(Stop::TooLarge) } else { Ok(()) }
    }

    fn take_step<'a>(&mut self, step: &mut Step, cx: &mut Context<'_, '_, 'a>) -> Result<(), Stop> {
        let time = step.time;
        // The transaction's changes, if this turn has listed them all.
        let mut listed = None;
        if let Phase::Binding = step.phase {
            self.rebind(time, cx)?;
            step.phase = Phase::Following;
        }
        while let Phase::Following = step.phase {
            let is_first = step.taken.0 == 0;
            let (events, is_last) = self.next_events(step, cx)?;
            self.follow_rows(time, &events, cx)?;
            let band = self.band.take();
            if is_first && is_last {
                let changes = listed.insert(Changes::new());
                self.list_changes(time, &events, cx, changes);
                self.band = band.and_then(|band| self.carry_rim(band, &step.before, changes, cx));
            }
            if is_last { step.phase = Phase::Ranking(None) } else { cx.reader.request.check_budget()? }
        }
        if let Phase::Ranking(loader) = &mut step.phase {
            if !cx.reader.is_probing() {
                self.rank(loader, time, cx)?;
            }
            step.phase = Phase::Sending;
        }
        if let Phase::Sending = step.phase {
            match &listed {
                _ if cx.reader.is_probing() => {}
                Some(changes) => self.send(time, changes, Some(&step.before), cx)?,
                None => self.send_in_slices(step, cx)?,
            }
            self.drop_lost_keys(&step.before, time, cx);
            if step.before.target.owner().is_none_or(|owner| Some(owner) == self.binding.target.owner()) {
                return Ok(());
            }
            step.phase = Phase::Dropping(Scan::of_former_owner(cx.selection, &self.base).into());
        }
        if let Phase::Dropping(scan) = &mut step.phase {
            self.drop_former_owner(scan, time, cx)?;
        }
        Ok(())
    }

    fn send_in_slices(&mut self, step: &mut Step, cx: &mut Context) -> Result<(), Stop> {
        loop {
            let ((events, is_last), mut changes) = (self.next_events(step, cx)?, Changes::new());
            self.list_changes(step.time, &events, cx, &mut changes);
            self.send(step.time, &changes, Some(&step.before), cx)?;
            if is_last {
                return Ok(());
            }
            cx.reader.request.check_budget()?;
        }
    }

    /// The next few events of a step's transaction, and whether they are its last. After those it begins again.
    fn next_events<'a>(&self, step: &mut Step, cx: &Context<'_, '_, 'a>) -> Result<(Events<'a>, bool), Stop> {
        let (taken, expected) = step.taken;
        let end = taken + changes_at_once(cx);
        let (events, total) = self.events_at(step.time, taken..end, cx);
        // A mirror with a wider feed filter has replaced the one by which they were counted.
        if taken > 0 && total != expected {
            return Err(Stop::Lacks { mirrors: Vec::new(), rows: Vec::new() });
        }
        step.taken = if end < total { (end, total) } else { (0, 0) };
        Ok((events, end >= total))
    }

    /// The events in the selection's tables among some changes of the transaction at `time`, and how many changes that
    /// has in all. There are none unless the walk reads its shard.
    fn events_at<'a>(
        &self,
        time: Time,
        among: Range<usize>,
        cx: &Context<'_, '_, 'a>,
    ) -> (Events<'a>, usize) {
        let is_read = |shard: &ShardId| self.counts_from(*shard, cx.reader) != Time::END;
        let Some(shard) = time.shard().filter(is_read) else { return (Events::new(), 0) };
        let (after, upto) = (cx.reader.position(shard, time.just_before()), cx.reader.position(shard, time));
        let (history, clue) = (&cx.reader.end.at(shard).0.history, Clue::Tables(&cx.selection.tables));
        let all = history.numbers(after, upto);
        let mut hits = history.hits_among(all.start + among.start..all.start + among.end.min(all.len()));
        let mut events = Events::new();
        while let Some(mark) = hits.next(&clue, cx.reader.end.work) {
            if cx.selection.reads(mark.id) {
                events.push((mark, hits.event()));
            }
        }
        (events, all.len())
    }

    /// The client keeps a former owner's rows until the frame's end. The walk no longer sees them, so it lists them now.
    fn drop_former_owner(&mut self, scan: &mut Scan, time: Time, cx: &mut Context) -> Result<(), Stop> {
        let (request, mut nothing) = (cx.reader.request, Binding::default());
        if self.base.target.owner().is_some() && !cx.reader.is_probing() {
            let cut = cx.reader.cut_at(time, cx.reader.start.shards());
            let cuts = Cuts { before: &cut, after: &cut, is_reshaped: false, grid: request.mirrors.grid() };
            let rows = Price::Lookup.within(request.longest_budget);
            while !scan.step(
                &self.base,
                &mut nothing,
                None,
                cuts,
                rows,
                &mut cx.section(&mut self.exceptions),
            ) {
                request.check_budget()?;
            }
        }
        request.mirrors.work().add(Price::Change, self.exceptions.len());
        // The step itself may have given rows to the new owner, and the client has had those.
        let owner = self.binding.target.owner().map(Spot::with);
        let events = self.events_at(time, 0..usize::MAX, cx).0.into_iter();
        let gained: FastSet<_> =
            events.filter(|(mark, _)| Some(mark.to) == owner).map(|(mark, _)| mark.id).collect();
        cx.section(&mut self.exceptions).lose_sight_of(|row| !gained.contains(&row));
        self.base = nothing;
        Ok(())
    }
}

/// A transaction with more changes than this is taken as a step, so many at a time.
#[inline]
fn changes_at_once(cx: &Context) -> usize {
    Price::Lookup.within(cx.reader.request.longest_budget)
}

impl Context<'_, '_, '_> {
    #[inline]
    fn section<'s>(&'s mut self, exceptions: &'s mut Exceptions) -> Section<'s> {
        Section::new(self.selection, self.out, self.room, exceptions)
    }
}
