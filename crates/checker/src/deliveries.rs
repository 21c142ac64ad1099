//! For measuring latency: which calls' changes a client was owed, and when each came.

use crate::stream::{Sight, Stream, Watch};
use crate::truth::{Debt, Kind, Timeline, transactions};
use crate::{History, Transcript};
use rayon::prelude::*;
use smallvec::SmallVec;
use zonedb_model::log::Cause;
use zonedb_model::{CallId, FastMap, Frontier, Moment, Place, ShardId, Timestamp};

/// A call that is in the logs, and what came of it.
#[derive(Clone, Debug)]
pub struct Deed {
    pub call: CallId,
    /// It made a row change zones.
    pub crossing: bool,
    /// The shards in which it, its letters and its moves made transactions.
    pub shards: SmallVec<[ShardId; 4]>,
}

/// The change that a call is about: the target's for `attack`, `pick_up` and `give`, the item's for
/// `drop`, the chat's for `say`, and otherwise the player's.
#[derive(Clone, Copy, Debug)]
pub struct Owed {
    /// An index into [`History::deeds`].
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
    /// For each edit of each shard: the deed whose change it is.
    of_edits: FastMap<ShardId, Vec<Option<u32>>>,
}

impl History {
    /// Sorted by call. A part of a run knows only the calls that ran in its shards, or led to something there.
    pub fn deeds(&self) -> &[Deed] {
        &self.deeds.get_or_init(|| Deeds::new(self)).all
    }

    /// Goes through a transcript of `Detail::Frontiers` or more. It may be called from many threads,
    /// once `deeds` has been.
    pub fn deliveries(&self, client: &Transcript, mut each: impl FnMut(Delivery)) {
        let deeds = self.deeds.get_or_init(|| Deeds::new(self));
        let mut owed = Vec::new();
        let stream = Stream::walk(self, client, |sight| {
            if let Sight::Step(step) = sight {
                let debts = step.parts.iter().filter_map(|part| Some((&*part.watch, part.debt.as_ref()?)));
                deeds.list(debts, &mut owed);
                each(Delivery { applied: Some(step.now), frontier: &step.stream.frontier, owed: &owed });
            }
        });
        if !stream.away {
            let end = self.frontier_at(Timestamp(u64::MAX));
            let debts: Vec<_> = stream.debts(&end).collect();
            deeds.list(debts.iter().map(|(watch, debt)| (*watch, debt)), &mut owed);
            each(Delivery { applied: None, frontier: &stream.frontier, owed: &owed });
        }
    }
}

impl Deeds {
    fn new(history: &History) -> Self {
        let timelines: Vec<_> = history.timelines().collect();
        let ran_elsewhere = |timeline: &&Timeline| {
            let origins = transactions(&timeline.log).filter_map(|(_, _, story)| origin(&story.cause));
            let is_unknown = |call: &CallId| history.runs.binary_search_by_key(call, |run| run.call).is_err();
            origins.filter(is_unknown).collect::<Vec<_>>()
        };
        let others: Vec<_> = timelines.par_iter().flat_map_iter(ran_elsewhere).collect();
        let calls = history.runs.iter().map(|run| run.call).chain(others);
        let mut all: Vec<_> =
            calls.map(|call| Deed { call, crossing: false, shards: SmallVec::new() }).collect();
        all.par_sort_unstable_by_key(|deed| deed.call);
        all.dedup_by_key(|deed| deed.call);

        let traces: Vec<_> = timelines.par_iter().map(|timeline| Traces::new(timeline, &all)).collect();
        let mut of_edits = FastMap::default();
        for (timeline, traces) in timelines.into_iter().zip(traces) {
            for (index, crossing) in traces.of_transactions {
                let deed = &mut all[index as usize];
                deed.crossing |= crossing;
                if !deed.shards.contains(&timeline.shard) {
                    deed.shards.push(timeline.shard);
                }
            }
            of_edits.insert(timeline.shard, traces.of_edits);
        }
        Self { all, of_edits }
    }

    fn list<'a>(&self, debts: impl Iterator<Item = (&'a Watch, &'a Debt<'a>)>, owed: &mut Vec<Owed>) {
        owed.clear();
        let mut subscriptions = 0;
        for (watch, debt) in debts.filter(|(_, debt)| !debt.dues.is_empty()) {
            for dues in debt.dues.chunk_by(|one, other| one.timeline.shard == other.timeline.shard) {
                let of_edits = &self.of_edits[&dues[0].timeline.shard];
                let deeds = dues.iter().filter_map(|due| of_edits[due.edit as usize]);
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

/// What the deeds did in one shard.
struct Traces {
    /// Each with whether it took a row in or out.
    of_transactions: Vec<(u32, bool)>,
    of_edits: Vec<Option<u32>>,
}

impl Traces {
    fn new(timeline: &Timeline, deeds: &[Deed]) -> Self {
        let mut traces = Self { of_transactions: Vec::new(), of_edits: vec![None; timeline.edits.len()] };
        for (position, _, story) in transactions(&timeline.log) {
            let Some(call) = origin(&story.cause) else { continue };
            let deed = deeds.partition_point(|deed| deed.call < call) as u32;
            let indexes = timeline.edits_between(position.previous(), position);
            let edits = || indexes.clone().map(|index| timeline.edit(index));
            for (index, edit) in indexes.clone().zip(edits()) {
                let place = edit.after().map(|version| timeline.version(version).place());
                let is_carried = edits().any(|other| place == Some(Place::With(other.id)));
                let is_payer = match &story.cause {
                    Cause::Call { row, name, .. } => name == "give" && edit.id == *row,
                    Cause::Message { letter, .. } => letter.returning,
                    _ => false,
                };
                traces.of_edits[index as usize] = (!is_carried && !is_payer).then_some(deed);
            }
            traces.of_transactions.push((deed, edits().any(|edit| edit.kind != Kind::Local)));
        }
        traces
    }
}

/// The call that led to a transaction.
fn origin(cause: &Cause) -> Option<CallId> {
    match cause {
        Cause::Call { id, .. } => Some(*id),
        Cause::Message { letter, .. } => letter.origin,
        Cause::Arrival { origin } => *origin,
        _ => None,
    }
}
