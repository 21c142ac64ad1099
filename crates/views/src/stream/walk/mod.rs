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
use super::binding::{Binding, Target};
use super::follow::{Anchor, Whereabouts};
use super::reader::{Reader, Stop, Time};
use super::scan::{Cuts, Scan};
use super::section::{Bindings, Change, Exceptions, Output, Section};
use crate::mirror::{Clue, Event, Mark, Spot};
use crate::plan::Selection;
use crate::work::Step as Price;
use ranking::Loader;
use rebind::BindingRow;
use smallvec::SmallVec;
use state::{Carried, Followed};
use zonedb_model::{FastMap, FastSet, Rect, RowId, ShardId, Stamp};
use zonedb_protocol::SubscriptionId;

/// The changes of up to this many keys are found by the index of a history. For more, a pass over their tables is quicker.
const KEYS_BY_INDEX: usize = 64;

/// The events of one transaction that may concern a selection.
type Events<'a> = SmallVec<[(&'a Mark, &'a Event); 4]>;

pub struct Walk {
    /// The binding of the frame's start, less what the selection has stopped naming since.
    pub base: Binding,
    pub binding: Binding,
    pub exceptions: Exceptions,
    /// The timestamp of the first transaction that changed the binding, or the shards that the selection reads.
    pub first_step: Option<Stamp>,
    /// Whether any of its anchors has changed.
    pub has_moved: bool,
    /// Whether a row of its owner may have come to be apart from that owner.
    pub is_stirred: bool,
    /// Everywhere that its owner has a row at the frame's end. It is empty if all are known to be with that owner.
    pub owned: Vec<Whereabouts>,
    /// Every transaction up to this time has been taken.
    cursor: Time,
    step: Option<Box<Step>>,
    /// Its centre, its owner, and the rows whose columns it reads.
    binding_row: SmallVec<[BindingRow; 1]>,
    /// The rows that it names by key, in order.
    keys: Vec<Followed>,
    /// The named rows that it cannot follow yet, each with the time at which to look for it again.
    deferred: FastMap<RowId, Time>,
    /// The first of those times, among the rows that are still named.
    retry: Time,
    /// The shards that it reads beyond the frame's start, in order, each with the time from which it counts.
    joined: Vec<(ShardId, Time)>,
    /// Its owner's rows that are, or were, in shards which do not count yet.
    carried: FastMap<RowId, Carried>,
    /// For an area: all that the base, the band and every binding so far have covered.
    watched: Rect,
    band: Option<Box<Band>>,
    /// How many times the band has been loaded.
    loads: u32,
}

/// A transaction, or the moment at which a shard begins to count, that needs more than a look at its changes.
struct Step {
    time: Time,
    before: Binding,
    phase: Phase,
}

enum Phase {
    Binding,
    Ranking(Option<Loader>),
    /// Noting the rows of a former owner that the client holds.
    Dropping(Scan),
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
    pub fn new(binding: Binding, cursor: Time) -> Self {
        Self {
            base: binding.clone(),
            watched: binding.target.region().bounds,
            binding,
            exceptions: Exceptions::default(),
            first_step: None,
            has_moved: false,
            is_stirred: false,
            owned: Vec::new(),
            cursor,
            step: None,
            binding_row: SmallVec::new(),
            keys: Vec::new(),
            deferred: FastMap::default(),
            retry: Time::END,
            joined: Vec::new(),
            carried: FastMap::default(),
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
            if let Some(mut step) = self.step.take() {
                if let Err(stop) = self.take_step(&mut step, cx) {
                    self.step = Some(step);
                    return Err(stop);
                }
                self.cursor = step.time;
                cx.reader.request.check_budget()?;
            }
            let joins = self.joined.iter().map(|(_, time)| *time).filter(|time| *time > self.cursor);
            let next =
                self.binding_row.iter().map(BindingRow::next_time).chain(joins).fold(self.retry, Time::min);
            let time = self.read_before(next, cx)?.unwrap_or(next);
            if time == Time::END && !self.has_planted_binding() {
                self.find_owned_rows(cx);
                return Ok(());
            }
            self.first_step.get_or_insert(time.stamp);
            self.step = Some(Box::new(Step { time, before: self.binding.clone(), phase: Phase::Binding }));
        }
    }

    /// Takes the transactions before `limit`. Returns the time of the first one that is a step, if there is one.
    fn read_before<'a>(&mut self, limit: Time, cx: &mut Context<'_, '_, 'a>) -> Result<Option<Time>, Stop> {
        let (selection, end, target, watched) =
            (cx.selection, cx.reader.end, self.binding.target.clone(), self.watched);
        let tables = &selection.tables;
        let clue = match &target {
            Target::Keys(rows) if rows.is_empty() => return Ok(None),
            Target::Keys(rows) if rows.len() <= KEYS_BY_INDEX => Clue::Rows(rows),
            Target::Keys(_) => Clue::Tables(tables),
            _ if cx.reader.is_probing() => return Ok(None),
            Target::Area(_) if watched.size() > 0 => Clue::Area(tables, watched),
            Target::Owner(owner) => Clue::Owned(tables, *owner),
            Target::Shared => Clue::Tables(tables),
            Target::Area(_) | Target::Nothing => return Ok(None),
        };
        let is_wanted = |(mark, _): &(&Mark, &Event)| {
            let covers = |spot: Spot| match target {
                Target::Area(_) => spot.is_in(watched),
                _ => target.covers(selection, mark.id, spot),
            };
            selection.reads(mark.id) && (covers(mark.to) || covers(mark.from))
        };

        // Each shard's events, and a queue that has the next of them all last.
        let (mut feeds, mut queue) = (SmallVec::<[_; 4]>::new(), SmallVec::<[_; 4]>::new());
        for shard in cx.reader.start.shards().chain(self.joined()) {
            let (mirror, after) = (end.at(shard).0, cx.reader.position(shard, self.cursor));
            if mirror.history.has_changed(tables, after) {
                let upto = cx.reader.position(shard, limit.just_before());
                let mut events = super::cut::counted_marks(&mirror.history, after, upto, clue, end.work)
                    .filter(&is_wanted);
                queue.extend(events.next().map(|first| (Time::of(first.1), feeds.len(), first)));
                feeds.push(events);
            }
        }
        queue.sort_unstable_by_key(|(time, ..)| std::cmp::Reverse(*time));
        // Finding its place again costs a turn about this many transactions, so no turn takes fewer.
        let mut least = 2 * (cx.reader.start.len() + self.joined.len());
        while let Some((time, feed, first)) = queue.pop() {
            let mut events: Events = smallvec::smallvec![first];
            for next in feeds[feed].by_ref() {
                let later = Time::of(next.1);
                if later != time {
                    queue.insert(queue.partition_point(|(other, ..)| *other > later), (later, feed, next));
                    break;
                }
                events.push(next);
            }
            if !self.take_transaction(time, events, cx)? {
                return Ok(Some(time));
            }
            (self.cursor, least) = (time, least.saturating_sub(1));
            if least == 0 {
                cx.reader.request.check_budget()?;
            }
        }
        Ok(None)
    }

    /// Returns false if the transaction is a step. It has then done nothing that the step cannot do again.
    #[inline]
    fn take_transaction<'a>(
        &mut self,
        time: Time,
        events: Events<'a>,
        cx: &mut Context<'_, '_, 'a>,
    ) -> Result<bool, Stop> {
        let (selection, joined) = (cx.selection, self.joined.len());
        self.follow_rows(time, &events, cx)?;
        if self.joined.len() > joined || cx.reader.is_probing() {
            return Ok(self.joined.len() == joined);
        }
        let changes = self.changes(time, &events, cx);
        let mut before = None;
        if let Some(band) = &mut self.band {
            cx.reader.end.work.add(Price::Change, changes.len());
            let Some(last) = band.apply(selection, &self.binding, &changes).and_then(|()| band.last()) else {
                return Ok(false);
            };
            if last != self.binding.last().as_ref() {
                before = Some(self.binding.clone());
                self.binding.set_last(selection, last.cloned(), cx.reader.request.mirrors.grid());
                self.first_step.get_or_insert(time.stamp);
            }
        } else if selection.count().is_some()
            && changes.iter().any(|it| self.binding.is_disturbed_by(selection, it))
        {
            return Ok(false);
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
        if let Phase::Binding = step.phase {
            self.rebind(time, cx)?;
            self.follow_rows(time, &self.events_at(time, cx), cx)?;
            (step.phase, self.band, self.is_stirred) = (Phase::Ranking(None), None, true);
        }
        if let Phase::Ranking(loader) = &mut step.phase {
            if !cx.reader.is_probing() {
                self.rank(loader, time, cx)?;
                let events = self.events_at(time, cx);
                let changes = self.changes(time, &events, cx);
                self.send(time, &changes, Some(&step.before), cx)?;
            }
            self.drop_lost_keys(&step.before, time, cx);
            if step.before.target.owner().is_none_or(|owner| Some(owner) == self.binding.target.owner()) {
                return Ok(());
            }
            step.phase = Phase::Dropping(Scan::of_former_owner(cx.selection, &self.base));
        }
        if let Phase::Dropping(scan) = &mut step.phase {
            self.drop_former_owner(scan, time, cx)?;
        }
        Ok(())
    }

    /// All the events in the selection's tables of the transaction at `time`, if it is in a shard that the walk reads.
    fn events_at<'a>(&self, time: Time, cx: &Context<'_, '_, 'a>) -> Events<'a> {
        let is_read = |shard: &ShardId| self.counts_from(*shard, cx.reader) != Time::END;
        let Some(shard) = time.shard().filter(is_read) else { return Events::new() };
        let [after, upto] = [time.just_before(), time].map(|time| cx.reader.position(shard, time));
        let (history, tables) = (&cx.reader.end.at(shard).0.history, &cx.selection.tables);
        let marks = super::cut::counted_marks(history, after, upto, Clue::Tables(tables), cx.reader.end.work);
        marks.filter(|(mark, _)| cx.selection.reads(mark.id)).collect()
    }

    /// The client keeps a former owner's rows until the frame's end. The walk no longer sees them, so it lists them now.
    fn drop_former_owner(&mut self, scan: &mut Scan, time: Time, cx: &mut Context) -> Result<(), Stop> {
        let (request, mut nothing) = (cx.reader.request, Binding::default());
        if self.base.target.owner().is_some() && !cx.reader.is_probing() {
            let cut = cx.reader.cut_at(time, cx.reader.start.shards());
            let cuts = Cuts { before: &cut, after: &cut, is_reshaped: false, grid: request.mirrors.grid() };
            let rows = Price::Lookup.within(request.longest_budget);
            while !scan.step(&self.base, &mut nothing, cuts, rows, &mut cx.section(&mut self.exceptions)) {
                request.check_budget()?;
            }
        }
        request.mirrors.work().add(Price::Change, self.exceptions.len() + self.carried.len());
        // The step itself may have given rows to the new owner, and the client has had those.
        let owner = self.binding.target.owner().map(Spot::with);
        let events = self.events_at(time, cx).into_iter();
        let gained: FastSet<_> =
            events.filter(|(mark, _)| Some(mark.to) == owner).map(|(mark, _)| mark.id).collect();
        cx.section(&mut self.exceptions).lose_sight_of(|row| !gained.contains(&row));
        self.carried.retain(|_, row| Some(Spot::of(Some(&row.cells))) == owner);
        self.base = nothing;
        Ok(())
    }
}

impl Context<'_, '_, '_> {
    #[inline]
    fn section<'s>(&'s mut self, exceptions: &'s mut Exceptions) -> Section<'s> {
        Section { selection: self.selection, out: self.out, room: self.room, exceptions, is_closing: false }
    }
}
