//! For measuring latency: which calls' changes a client was owed, and when each came.

use crate::stream::{Sight, Stream, Watch};
use crate::truth::{Debt, Kind, Timeline, transactions};
use crate::{History, Transcript};
use rayon::prelude::*;
use smallvec::SmallVec;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use zonedb_format::log::Cause;
use zonedb_model::{CallId, FastMap, Frontier, Key, Moment, Place, ShardId, Timestamp};

const NONE: u32 = u32::MAX;

/// For each edit of each shard, whether some observer was owed it.
type Seen = FastMap<ShardId, Vec<AtomicBool>>;
type Debts<'a, 'b> = &'b mut dyn Iterator<Item = (&'a Watch, &'a Debt<'a>)>;

/// A call that is in the logs, and what came of it.
#[derive(Clone, Debug)]
pub struct Deed {
    pub call: CallId,
    /// It made a row change zones.
    pub crossing: bool,
    /// The shards in which it, its row messages and its moves made transactions.
    pub shards: SmallVec<[ShardId; 4]>,
}

/// The change that a call is about: the target's for `attack`, `pick_up` and `give`, the item's for
/// `drop`, the chat's for `say`, and otherwise the player's.
#[derive(Clone, Copy, Debug)]
pub struct Owed {
    /// An index into [`Deeds::all`], or beyond its end if the caller was not wanted.
    pub deed: u32,
    /// When the client asked for the oldest subscription that covers it.
    pub subscribed: Moment,
}

/// The changes that one frame had to bring, or that a snapshot stood in for. Each is there once,
/// however many subscriptions cover it. The client's own calls are among them.
#[derive(Clone, Copy, Debug)]
pub struct Delivery<'a> {
    /// `None`, at the end, for those that never came to a client that was neither away nor unsubscribed.
    pub applied: Option<Moment>,
    /// The frontier that the frame led from.
    pub frontier: &'a Frontier,
    pub owed: &'a [Owed],
}

pub struct Deeds {
    all: Vec<Deed>,
    /// For each edit of each shard: the deed whose change it is, or `NONE`.
    of_edits: FastMap<ShardId, Vec<u32>>,
}

impl History {
    /// Those of the wanted callers. The calls of others are most of a part's logs.
    pub fn deeds(&self, is_wanted: impl Fn(Key) -> bool + Sync) -> Deeds {
        self.deeds_seen_by(&[], is_wanted)
    }

    /// Those of the wanted callers, and any other whose change one of the `observers` was owed. Such another lists
    /// only the shards in which it was seen.
    pub fn deeds_seen_by(&self, observers: &[&Transcript], is_wanted: impl Fn(Key) -> bool + Sync) -> Deeds {
        let unseen = |timeline: &Timeline| timeline.edits.iter().map(|_| AtomicBool::new(false)).collect();
        let seen: Seen = self.timelines().map(|timeline| (timeline.shard, unseen(timeline))).collect();
        observers.par_iter().for_each(|observer| {
            self.debts(observer, |_, _, debts| {
                let dues = debts.flat_map(|(_, debt)| &debt.dues);
                dues.for_each(|due| seen[&due.timeline.shard][due.edit as usize].store(true, Relaxed));
            });
        });
        Deeds::new(self, &is_wanted, &seen)
    }

    /// Goes through a transcript of `Detail::Frontiers` or more.
    pub fn deliveries(&self, deeds: &Deeds, client: &Transcript, mut each: impl FnMut(Delivery)) {
        let mut owed = Vec::new();
        self.debts(client, |applied, frontier, debts| {
            deeds.list(debts, &mut owed);
            each(Delivery { applied, frontier, owed: &owed });
        });
    }

    /// What each subscription was owed in each frame, and then at the end. The first two arguments are a [`Delivery`]'s.
    fn debts(
        &self,
        client: &Transcript,
        mut each: impl for<'a> FnMut(Option<Moment>, &Frontier, Debts<'a, '_>),
    ) {
        let stream = Stream::walk(self, client, |sight| {
            if let Sight::Step(step) = sight {
                let mut debts =
                    step.parts.iter().filter_map(|part| Some((&*part.watch, part.debt.as_ref()?)));
                each(Some(step.now), &step.stream.frontier, &mut debts);
            }
        });
        if !stream.away {
            let end = self.frontier_at(Timestamp(u64::MAX));
            let debts: Vec<_> = stream.debts(&end).collect();
            each(None, &stream.frontier, &mut debts.iter().map(|(watch, debt)| (*watch, debt)));
        }
    }
}

impl Deeds {
    fn new(history: &History, is_wanted: &(dyn Fn(Key) -> bool + Sync), seen: &Seen) -> Self {
        let timelines: Vec<_> = history.timelines().collect();
        let traces: Vec<_> = timelines
            .par_iter()
            .with_max_len(1)
            .map(|it| Traces::new(it, is_wanted, &seen[&it.shard]))
            .collect();
        let mut calls: Vec<_> = traces.iter().flat_map(|it| &it.wanted).map(|(call, ..)| *call).collect();
        calls.par_sort_unstable();
        calls.dedup();
        let mut all: Vec<_> =
            calls.into_iter().map(|call| Deed { call, crossing: false, shards: SmallVec::new() }).collect();
        let (mut of_edits, mut others) = (FastMap::default(), all.len() as u32..);
        for (timeline, Traces { wanted, shown }) in timelines.into_iter().zip(traces) {
            let mut deeds: Vec<_> = shown
                .iter()
                .zip(&mut others)
                .map(|(shown, other)| if *shown { other } else { NONE })
                .collect();
            let indexes: Vec<_> =
                wanted.par_iter().map(|(call, ..)| all.partition_point(|deed| deed.call < *call)).collect();
            for ((_, edits, crossing), index) in wanted.into_iter().zip(indexes) {
                edits
                    .filter(|edit| shown[*edit as usize])
                    .for_each(|edit| deeds[edit as usize] = index as u32);
                let deed = &mut all[index];
                deed.crossing |= crossing;
                if !deed.shards.contains(&timeline.shard) {
                    deed.shards.push(timeline.shard);
                }
            }
            of_edits.insert(timeline.shard, deeds);
        }
        Self { all, of_edits }
    }

    /// Sorted by call. A part of a run knows only the calls that ran in its shards, or led to something there.
    pub fn all(&self) -> &[Deed] {
        &self.all
    }

    fn list<'a>(&self, debts: impl Iterator<Item = (&'a Watch, &'a Debt<'a>)>, owed: &mut Vec<Owed>) {
        owed.clear();
        let mut subscriptions = 0;
        for (watch, debt) in debts.filter(|(_, debt)| !debt.dues.is_empty()) {
            for dues in debt.dues.chunk_by(|one, other| one.timeline.shard == other.timeline.shard) {
                let of_edits = &self.of_edits[&dues[0].timeline.shard];
                let deeds = dues.iter().map(|due| of_edits[due.edit as usize]).filter(|deed| *deed != NONE);
                owed.extend(deeds.map(|deed| Owed { deed, subscribed: watch.asked }));
            }
            subscriptions += 1;
        }
        if subscriptions > 1 {
            owed.sort_unstable_by_key(|owed| (owed.deed, owed.subscribed));
            owed.dedup_by_key(|owed| owed.deed);
        }
    }
}

/// What calls did in one shard.
struct Traces {
    /// For each transaction that a wanted call led to: its edits, and whether it took a row in or out.
    wanted: Vec<(CallId, Range<u32>, bool)>,
    /// For each edit, whether it is the change that some call is about.
    shown: Vec<bool>,
}

impl Traces {
    fn new(timeline: &Timeline, is_wanted: &dyn Fn(Key) -> bool, seen: &[AtomicBool]) -> Self {
        let mut traces = Self { wanted: Vec::new(), shown: vec![false; timeline.edits.len()] };
        let mut next = 0;
        for (position, _, story) in transactions(&timeline.log) {
            let first = next;
            next += timeline.edits[first as usize..].iter().take_while(|it| it.position == position).count()
                as u32;
            let Some(call) = origin(&story.cause) else { continue };
            let edits = || (first..next).map(|index| timeline.edit(index));
            for (index, edit) in (first..next).zip(edits()) {
                let place = edit.after().map(|version| timeline.version(version).place());
                let is_carried = edits().any(|other| place == Some(Place::With(other.id)));
                let is_payer = match &story.cause {
                    Cause::Call { row, name, .. } => name == "give" && edit.id == *row,
                    Cause::Message { row_message, .. } => row_message.is_returning(),
                    _ => false,
                };
                traces.shown[index as usize] = !is_carried && !is_payer;
            }
            if is_wanted(call.caller) || (first..next).any(|edit| seen[edit as usize].load(Relaxed)) {
                traces.wanted.push((call, first..next, edits().any(|edit| edit.kind != Kind::Local)));
            }
        }
        traces
    }
}

/// The call that led to a transaction.
fn origin(cause: &Cause) -> Option<CallId> {
    match cause {
        Cause::Call { id, .. } => Some(*id),
        Cause::Message { row_message, .. } => row_message.origin,
        Cause::Arrival { origin } => *origin,
        _ => None,
    }
}
