//! A frame that is being written, possibly over several of its connection's turns.
//!
//! The end of the frame is fixed when the draft begins. The stream does not move there until the draft is finished,
//! so a draft can be discarded at any time: that costs the work done, and nothing else.

use super::area::{Lens, Reach, Region};
use super::cut::Cut;
use super::follow::Anchor;
use super::nearest::Nearest;
use super::references::{Keyed, NextPlans};
use super::scan::{Scan, Turn};
use super::section::Section;
use super::survey::Survey;
use super::{Query, Request, Workbench};
use crate::Mirrors;
use crate::plan::Scope;
use crate::work::Step;
use bytes::Bytes;
use smallvec::{SmallVec, smallvec};
use std::collections::VecDeque;
use zonedb_model::order::Rank;
use zonedb_model::{Frontier, ShardId, Sieve, rare};
use zonedb_protocol::{Ops, SubscriptionId};

/// A frame takes no further snapshot once it has this many bytes of them. The driver copies a frame in one go.
const SNAPSHOT_BYTES_A_FRAME: usize = 4 << 20;
/// A reset drops every result, so its frame has room for this many snapshots of the largest size.
const SNAPSHOTS_A_RESET: usize = 4;

/// Scans, each with the index of its selection.
pub type Scans = SmallVec<[(usize, Scan); 2]>;

/// Where the stream will be after a frame.
pub struct Target {
    /// Over every shard that the frame reads.
    pub end: Frontier,
    pub frontier: Frontier,
    pub anchors: SmallVec<[Anchor; 1]>,
    pub may_shrink: bool,
    pub held_by: Option<ShardId>,
    pub is_cut_short: bool,
    /// The limit on changes under which the end was chosen.
    pub changes_max: usize,
}

impl Target {
    pub fn of(survey: Survey, is_cut_short: bool, changes_max: usize) -> Self {
        let Survey { end: Cut { frontier: end, held_by, .. }, frontier, anchors, may_shrink, .. } = survey;
        Self { end, frontier, anchors, may_shrink, held_by, is_cut_short, changes_max }
    }
}

/// A draft that waits for its connection's next turn.
pub struct Suspended {
    pub target: Target,
    pub draft: Draft,
    /// What each mirror of the end had when the draft began, and must still have.
    pub sieves: Vec<Sieve>,
    /// The live queries' reaches from before the draft, which it has already overwritten.
    pub old_reaches: Vec<(SubscriptionId, SmallVec<[Option<Reach>; 2]>)>,
}

impl Suspended {
    /// The frame's end, unless some mirror can no longer be read there.
    pub fn end<'a>(&self, feeds: &'a dyn Mirrors) -> Option<Cut<'a>> {
        let cut = Cut::exactly(feeds, &self.target.end)?;
        let is_whole = cut.iter().zip(&self.sieves).all(|((mirror, _), sieve)| mirror.sieve.includes(*sieve));
        is_whole.then_some(cut)
    }
}

/// A section whose scans are not finished.
struct Unfinished {
    id: SubscriptionId,
    ops: Vec<u8>,
    scans: Scans,
}

/// A frame's sections so far, and those still to be written.
#[derive(Default)]
pub struct Draft {
    pub sections: Vec<zonedb_protocol::Section>,
    /// The live queries from this one on have not been begun.
    pub next_live: Option<SubscriptionId>,
    unfinished: VecDeque<Unfinished>,
    /// The subscriptions whose snapshots have not been begun.
    pub snapshots: VecDeque<SubscriptionId>,
    /// The frame replaces every result, so it postpones no snapshot. One that does not fit fails.
    pub is_reset: bool,
    /// The bytes of finished sections. Changes have one allowance, and snapshots another.
    change_bytes: usize,
    snapshot_bytes: usize,
    /// The subscriptions whose results do not fit in a frame.
    pub too_large: Vec<SubscriptionId>,
    /// Some query's aim, or the frontier's set of shards, is not what it was.
    pub has_turned: bool,
    /// The frontier may have a shard that no live query needs, or lack one that an owned row will.
    pub may_shrink: bool,
    /// The plans whose references have changed.
    pub next: NextPlans,
    /// The new cutoffs, each with its subscription and the index of its selection. A later one overrides an earlier.
    pub cutoffs: Vec<(SubscriptionId, usize, Option<Rank>)>,
    /// Some scan reads the frame's start, so the mirrors must keep that too.
    pub reads_start: bool,
}

/// What writing a draft needs during one turn.
pub struct Desk<'w, 'a> {
    pub turn: Turn<'w, 'a>,
    /// As of the frame's end.
    pub anchors: &'w [Anchor],
    pub request: &'w Request<'w>,
    pub workbench: &'w mut Workbench,
}

impl Desk<'_, '_> {
    pub fn has_time(&self) -> bool {
        self.request.feeds.work().spent() < self.request.slice
    }
}

impl Draft {
    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.change_bytes + self.snapshot_bytes + self.unfinished.iter().map(|it| it.ops.len()).sum::<usize>()
    }

    pub fn is_finished(&self) -> bool {
        self.next_live.is_none() && self.unfinished.is_empty() && self.snapshots.is_empty()
    }

    /// How many more bytes of snapshots, or of changes, the frame may have.
    pub fn room(&self, fresh: bool, request: &Request) -> usize {
        let taken = if fresh { self.snapshot_bytes } else { self.bytes() - self.snapshot_bytes };
        let limit = request.limits.snapshot_bytes;
        let total = if fresh && self.is_reset { limit.saturating_mul(SNAPSHOTS_A_RESET) } else { limit };
        total.saturating_sub(taken).min(limit)
    }

    /// Whether it has, or is to have, a section for this subscription.
    pub fn has(&self, id: SubscriptionId) -> bool {
        self.snapshots.contains(&id)
            || self.unfinished.iter().any(|section| section.id == id)
            || self.sections.iter().any(|section| section.subscription == id)
    }

    /// Leaves out a subscription that has ended.
    pub fn remove(&mut self, id: SubscriptionId) {
        self.sections.retain(|section| section.subscription != id);
        self.unfinished.retain(|section| section.id != id);
        self.snapshots.retain(|other| *other != id);
        self.too_large.retain(|other| *other != id);
        self.next.0.retain(|(other, _)| *other != id);
        self.cutoffs.retain(|(other, ..)| *other != id);
        self.may_shrink = true;
    }

    /// Adds a finished section. `ops` is `None` if it outgrew the frame.
    pub fn add(&mut self, subscription: SubscriptionId, fresh: bool, ops: Option<Bytes>, request: &Request) {
        match ops.filter(|ops| ops.len() <= self.room(fresh, request)) {
            // It may need a whole frame's room. It is the first of a later frame, with all that follow it.
            None if fresh && self.snapshot_bytes > 0 && !self.is_reset => self.postpone_snapshots(),
            None => self.too_large.push(subscription),
            Some(ops) if ops.is_empty() && !fresh => {}
            Some(ops) => {
                *if fresh { &mut self.snapshot_bytes } else { &mut self.change_bytes } += ops.len();
                self.sections.push(zonedb_protocol::Section { subscription, fresh, ops: Ops(ops) });
            }
        }
        if self.snapshot_bytes >= SNAPSHOT_BYTES_A_FRAME && !self.is_reset && !self.snapshots.is_empty() {
            self.postpone_snapshots();
        }
    }

    fn postpone_snapshots(&mut self) {
        self.snapshots.clear();
        self.may_shrink = true;
    }

    /// Goes on with the section that is in the workbench's buffer, by running `scans` until they or the slice end.
    pub fn scan(&mut self, query: &mut Query, fresh: bool, mut scans: Scans, desk: &mut Desk) {
        let (id, room) = (query.subscription.id, self.room(fresh, desk.request));
        let rows = Step::Lookup.within(desk.request.slice);
        while !scans.is_empty() && desk.workbench.bytes.len() <= room {
            let (index, scan) = &mut scans[0];
            let selections = [&query.plan, self.next.of(query)].map(|plan| &plan.selections[*index]);
            let mut section = Section::resume(&mut desk.workbench.bytes, room);
            let is_finished = scan.step(selections, desk.turn, rows, &mut section);
            drop(section);
            match is_finished.then(|| scans.remove(0)) {
                Some((index, Scan::Top(top))) => self.cutoffs.push((id, index, top.cutoff)),
                Some((index, Scan::Nearest(search, old))) => {
                    query.reaches[index] = search.reach;
                    let next = self.aim_at_reach(query, index, old, desk);
                    scans.insert_many(0, next.into_iter().map(|scan| (index, scan)));
                }
                _ => {}
            }
            if !scans.is_empty() && !desk.has_time() {
                return self.set_aside(id, scans, desk.workbench);
            }
        }
        let ops = (desk.workbench.bytes.len() <= room).then(|| desk.workbench.take_section());
        self.add(id, fresh, ops, desk.request);
    }

    /// The scans for the rows of a nearest K whose reach has just been found. `old` is `None` for a snapshot.
    fn aim_at_reach(
        &mut self,
        query: &Query,
        index: usize,
        old: Option<Region>,
        desk: &Desk,
    ) -> SmallVec<[Scan; 2]> {
        let (selection, reach) = (&query.plan.selections[index], query.reaches[index]);
        let new = Lens::new(selection, desk.anchors, reach, desk.turn.grid).expect("it is by area");
        let Some(old) = old else { return smallvec![Scan::of_region(selection, new.region)] };
        self.has_turned |= new.region != old;
        Scan::of_new_aim(new, old, true, desk.turn)
    }

    /// Like `scan`, but it takes no step once the slice has ended.
    pub fn scan_if_time(&mut self, query: &mut Query, scans: Scans, desk: &mut Desk) {
        if scans.is_empty() || desk.has_time() {
            self.scan(query, false, scans, desk);
        } else {
            self.set_aside(query.subscription.id, scans, desk.workbench);
        }
    }

    fn set_aside(&mut self, id: SubscriptionId, scans: Scans, workbench: &mut Workbench) {
        rare!("gateway: a section is continued in a later turn");
        self.unfinished.push_front(Unfinished { id, ops: std::mem::take(&mut workbench.bytes), scans });
    }

    /// Writes unfinished sections and then snapshots, until they or the slice end. It always makes some progress.
    pub fn proceed(&mut self, live: &mut [Query], starting: &mut [Query], desk: &mut Desk) {
        loop {
            if let Some(Unfinished { id, ops, scans }) = self.unfinished.pop_front() {
                let fresh = live.iter().all(|query| query.subscription.id != id);
                let query = live.iter_mut().chain(&mut *starting).find(|query| query.subscription.id == id);
                desk.workbench.bytes = ops;
                self.scan(query.expect("a draft has no ended subscription"), fresh, scans, desk);
            } else if let Some(id) = self.snapshots.pop_front() {
                let query = starting.iter_mut().find(|query| query.subscription.id == id);
                let query = query.expect("a draft has no ended subscription");
                let scans = self.begin_snapshot(query, desk);
                self.scan(query, true, scans, desk);
            }
            if self.is_finished() || !desk.has_time() {
                return;
            }
        }
    }

    /// Aims a query, writes the rows that it names, and returns the scans for the rest of its result.
    fn begin_snapshot(&mut self, query: &Query, desk: &mut Desk) -> Scans {
        let (Turn { after: cut, grid, .. }, anchors) = (desk.turn, desk.anchors);
        let mut section = Section::new(&mut desk.workbench.bytes, self.room(true, desk.request));
        let mut scans = Scans::new();
        let id = query.subscription.id;
        for (index, selection) in self.next.of(query).selections.iter().enumerate() {
            match &selection.scope {
                Scope::Keys(_) => {
                    let cutoff = Keyed { selection, anchors, cut }.write(None, &mut section);
                    self.cutoffs.extend(cutoff.map(|cutoff| (id, index, Some(cutoff))));
                }
                Scope::Shared(_) => scans.push((index, Scan::of_shared(selection))),
                Scope::OwnedBy(owner) => {
                    self.may_shrink = true;
                    scans.push((index, Scan::of_owner(selection, *owner)));
                }
                Scope::Within { .. } | Scope::Rect(_) => {
                    let whole = Lens::new(selection, anchors, None, grid).expect("it is by area");
                    scans.push(match selection.nearest() {
                        Some(_) => (index, Scan::Nearest(Nearest::new(whole, None, Vec::new()).into(), None)),
                        None => (index, Scan::of_region(selection, whole.region)),
                    });
                }
            }
        }
        scans
    }
}
