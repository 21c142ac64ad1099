//! For measuring latency: which calls' changes a client was owed, and when each came.

use crate::stream::{Sight, Stream, Watch};
use crate::truth::{Debt, Kind, Timeline, transactions};
use crate::{History, Transcript};
use rayon::prelude::*;
use smallvec::SmallVec;
use zonedb_model::log::Cause;
use zonedb_model::{CallId, FastMap, Frontier, Moment, Position, RowId, ShardId, Timestamp};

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

/// Which of the rows that a call changes it is about.
#[derive(Clone, Copy)]
enum Subject {
    Only(RowId),
    AllBut(RowId),
    All,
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
        let origins: Vec<_> = timelines.par_iter().map(|timeline| origins(timeline)).collect();
        let mut calls = Vec::with_capacity(origins.iter().map(Vec::len).sum());
        calls.extend(origins.iter().flatten().map(|(_, call, subject)| (*call, *subject)));
        calls.par_sort_unstable_by_key(|(call, subject)| (*call, subject.is_none()));
        calls.dedup_by_key(|(call, _)| *call);
        let index_of = |call| calls.partition_point(|(other, _)| *other < call);
        let number = |origins: Vec<(Position, CallId, _)>| -> Vec<_> {
            origins.iter().map(|&(position, call, _)| (position, index_of(call))).collect()
        };
        let numbered: Vec<_> = origins.into_par_iter().map(number).collect();

        let unknown = |&(call, _): &_| Deed { call, crossing: false, shards: SmallVec::new() };
        let mut deeds = Self { all: calls.iter().map(unknown).collect(), of_edits: FastMap::default() };
        for (timeline, numbered) in timelines.into_iter().zip(numbered) {
            deeds.note(timeline, &numbered, |index| calls[index].1.unwrap_or(Subject::All));
        }
        deeds
    }

    fn note(
        &mut self,
        timeline: &Timeline,
        numbered: &[(Position, usize)],
        subject: impl Fn(usize) -> Subject,
    ) {
        let mut of_edits = vec![None; timeline.edits.len()];
        let mut edits = timeline.edits.iter().zip(&mut of_edits).peekable();
        for &(position, index) in numbered {
            let deed = &mut self.all[index];
            if !deed.shards.contains(&timeline.shard) {
                deed.shards.push(timeline.shard);
            }
            while edits.next_if(|(edit, _)| edit.position < position).is_some() {}
            while let Some((edit, slot)) = edits.next_if(|(edit, _)| edit.position == position) {
                deed.crossing |= edit.kind != Kind::Local;
                let is_about = match subject(index) {
                    Subject::Only(id) => edit.id == id,
                    Subject::AllBut(id) => edit.id != id,
                    Subject::All => true,
                };
                *slot = is_about.then_some(index as u32);
            }
        }
        self.of_edits.insert(timeline.shard, of_edits);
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

/// The call that led to each transaction. Only the call's own transaction tells its subject.
fn origins(timeline: &Timeline) -> Vec<(Position, CallId, Option<Subject>)> {
    let origin = |cause| match cause {
        Cause::Call { id, row, name, .. } => {
            let subject = match name.as_str() {
                "move" | "teleport" => Subject::Only(row),
                "give" => Subject::AllBut(row),
                _ => Subject::All,
            };
            Some((id, Some(subject)))
        }
        Cause::Message { letter, .. } => Some((letter.origin?, None)),
        Cause::Arrival { origin } => Some((origin?, None)),
        _ => None,
    };
    let caused =
        transactions(&timeline.log).filter_map(|(position, _, story)| Some((position, origin(story.cause)?)));
    caused.map(|(position, (call, subject))| (position, call, subject)).collect()
}
