//! A client's unanswered calls, which the edge sends again to each new gateway.
//!
//! A call keeps the identity and the birth that the client gave it, so it runs at most once however often it is
//! sent (C5). A refusal speaks only for one attempt, so after an unanswered attempt the edge asks the gateway for the
//! call's first answer. If there is none, the refusal is passed on as unknown (C1).

use crate::limits::{UNANSWERED_BYTES_MAX, UNANSWERED_CALLS_MAX};
use std::collections::VecDeque;
use zonedb_model::planted::Bug;
use zonedb_model::{Frontier, MemoryRange, ShardId, rare};
use zonedb_protocol::{Answer, Call, Error, ErrorCode};

pub struct Calls {
    /// In the order of their numbers.
    unanswered: VecDeque<Unanswered>,
    /// Where a call goes when `unanswered` is empty.
    first_place: MemoryRange,
    bytes: usize,
    last_number: u64,
    /// The present gateway has been sent every unanswered call up to this number.
    sent_through: u64,
    /// The highest position at which each shard has answered.
    answered: Frontier,
}

struct Unanswered {
    call: Call,
    /// An earlier gateway may have run it.
    may_have_run: bool,
    /// The present gateway has been asked for its first answer.
    is_inquired_after: bool,
}

impl Calls {
    pub fn new(answered: Frontier) -> Self {
        Self {
            unanswered: VecDeque::new(),
            first_place: MemoryRange::default(),
            bytes: 0,
            last_number: 0,
            sent_through: 0,
            answered,
        }
    }

    /// A gateway sees only part of a connection, so the edge must check that the numbers rise.
    pub fn check_number(&mut self, call: &Call) -> Result<(), Error> {
        if call.number <= self.last_number || call.settled_below > call.number {
            let why = "calls are numbered upwards from 1, and not settled before they are sent";
            return Err(Error::new(ErrorCode::Protocol, why));
        }
        self.last_number = call.number;
        Ok(())
    }

    /// Fetches the oldest call, or else the place of the next one.
    pub fn prefetch(&self) {
        self.unanswered.front().map_or(self.first_place, MemoryRange::of).prefetch();
    }

    pub fn is_full(&self) -> bool {
        self.unanswered.len() >= UNANSWERED_CALLS_MAX || self.bytes >= UNANSWERED_BYTES_MAX
    }

    /// The size of the unanswered calls.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, call: Call) {
        self.bytes += size(&call);
        let was_empty = self.unanswered.is_empty();
        if was_empty {
            // This moves the queue to the front of its buffer.
            self.unanswered.clear();
        }
        self.unanswered.push_back(Unanswered { call, may_have_run: false, is_inquired_after: false });
        if was_empty {
            self.first_place = MemoryRange::of(&self.unanswered[0]);
        }
    }

    /// The calls that the present gateway has not been sent. They count as sent from now on.
    pub fn take_unsent(&mut self) -> impl Iterator<Item = &Call> {
        let unsent = self.unanswered.iter().rev().take_while(|it| it.call.number > self.sent_through).count();
        self.sent_through = self.last_number;
        self.unanswered.range(self.unanswered.len() - unsent..).map(|it| &it.call)
    }

    /// The numbers of the calls that no gateway can have run.
    pub fn untried(&self) -> impl Iterator<Item = u64> {
        let untried =
            self.unanswered.iter().filter(|it| !it.may_have_run && it.call.number > self.sent_through);
        untried.map(|it| it.call.number)
    }

    /// Whether this call is unanswered, and an earlier gateway may have run it.
    pub fn may_have_run(&self, number: u64) -> bool {
        let index = self.unanswered.binary_search_by_key(&number, |it| it.call.number);
        index.is_ok_and(|index| self.unanswered[index].may_have_run) && !Bug::EdgePassesOnRefusal.is_planted()
    }

    /// A call has been refused. Returns it if the gateway is now to be asked for its first answer.
    pub fn inquire_after(&mut self, number: u64) -> Option<Call> {
        let index = self.unanswered.binary_search_by_key(&number, |it| it.call.number).ok()?;
        let refused = &mut self.unanswered[index];
        let is_due = refused.may_have_run && !Bug::EdgePassesOnRefusal.is_planted();
        (is_due && !std::mem::replace(&mut refused.is_inquired_after, true)).then(|| refused.call.clone())
    }

    /// Returns what to tell the client, or `None` if the call is not one that waits for an answer.
    pub fn on_answer(&mut self, number: u64, answer: Answer) -> Option<Answer> {
        // Most answers are for the oldest call, and a search of a long queue misses the cache at each step.
        let is_oldest = self.unanswered.front()?.call.number == number;
        let search = || self.unanswered.binary_search_by_key(&number, |it| it.call.number).ok();
        let index = if is_oldest { 0 } else { search()? };
        let Unanswered { call, may_have_run, .. } = self.unanswered.remove(index)?;
        self.bytes -= size(&call);
        match answer {
            Answer::Committed { shard, position, .. }
            | Answer::Rejected { shard, position, .. }
            | Answer::Failed { shard, position, .. } => {
                self.answered.raise(shard, position);
            }
            Answer::Refused(_) if may_have_run && !Bug::EdgePassesOnRefusal.is_planted() => {
                rare!("edge: a call is refused after an unanswered attempt");
                return Some(Answer::Unknown);
            }
            Answer::Refused(_) | Answer::Unknown => {}
        }
        Some(answer)
    }

    /// The client has left its gateway, which has not seen any call above `last_seen`.
    pub fn on_detached(&mut self, last_seen: u64) {
        let last = last_seen.min(std::mem::take(&mut self.sent_through));
        for it in &mut self.unanswered {
            (it.may_have_run, it.is_inquired_after) = (it.may_have_run || it.call.number <= last, false);
        }
    }

    pub fn unanswered(&self) -> impl Iterator<Item = &Call> {
        self.unanswered.iter().map(|it| &it.call)
    }

    pub fn answered(&self) -> &Frontier {
        &self.answered
    }

    /// Drops the positions that a gateway has ignored.
    pub fn keep_positions(&mut self, is_trusted: impl Fn(ShardId) -> bool) {
        self.answered = self.answered.iter().filter(|(shard, _)| is_trusted(*shard)).collect();
    }
}

fn size(call: &Call) -> usize {
    size_of::<Unanswered>() + call.name.len() + call.args.view().bytes().len()
}
