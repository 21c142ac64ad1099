//! Two processes with one node id. A lost disk's process may only have been frozen, and go on beside its successor.
//!
//! The successor takes one more place in `State::replicas`, and counts as the same voter. There is one such pair in a
//! run, so a crash vector is one bit: whether a process knows of the successor. Where the server passes that on and
//! the model does not, as in every packet's header, the model only allows more.
//!
//! A successor that is not doubted hears each witness only once. So where a clone can go unnoticed, the vectors also name the
//! processes that have started on a lost disk, and have thereby forgotten their promise to ignore the superseded one.
//!
//! They also name those processes where a replica can start without a word to its leader or its candidate. That one learns of the
//! start from another's acknowledgement or ballot, and drops the earlier process's.

use crate::bounds::Flaw;
use crate::model::Group;
use crate::rosters::{Set, Who, group_member, has};
use crate::state::{End, REPLICAS_MAX, Replica, State};
use std::sync::Arc;
use zonedb_consensus::hearing::acknowledges_with_vector;

impl Group {
    /// The place of the successor.
    pub fn successor(&self) -> Who {
        self.bounds.machines.len()
    }

    /// The places of all processes.
    pub fn processes(&self, state: &State) -> std::ops::Range<Who> {
        0..self.successor() + usize::from(state.superseded.is_some())
    }

    /// The replica that a process acts as.
    pub fn replica_of(&self, state: &State, process: Who) -> Who {
        state.superseded.filter(|_| process == self.successor()).map_or(process, Who::from)
    }

    /// The replicas that these processes act as.
    pub fn replicas_of(&self, state: &State, processes: Set) -> usize {
        let among = self.processes(state).filter(|process| has(processes, *process));
        among.fold(0, |set, process| set | 1 << self.replica_of(state, process))
    }

    /// Whether `receiver` would act on a message from `sender`.
    pub fn heeds(&self, state: &State, receiver: Who, sender: Who) -> bool {
        let is_ignored = state.is_superseded(sender) && state.replicas[receiver].knows_successor;
        !is_ignored && self.replica_of(state, receiver) != self.replica_of(state, sender)
    }

    /// `who` learns of the successor. The superseded process itself stops.
    pub fn teach(&self, state: &mut State, who: Who) {
        let Some(superseded) = state.superseded.filter(|_| !self.bounds.has(Flaw::NoFencing)) else { return };
        let me = &mut state.replicas[who];
        if who == Who::from(superseded) {
            *me = Replica::default();
        } else if !std::mem::replace(&mut me.knows_successor, true)
            && let Some(hearing) =
                me.hearing.as_mut().filter(|_| !self.bounds.has(Flaw::KeepsSupersededAnswer))
        {
            Arc::make_mut(hearing).forget(group_member(superseded.into()).node);
        }
        self.drop_votes(state, who, 1 << superseded);
    }

    /// `counter` no longer counts the acknowledgements and ballots of these processes.
    fn drop_votes(&self, state: &mut State, counter: Who, processes: Set) {
        let processes = if self.bounds.skips_voters() { processes & !(1 << counter) } else { return };
        for reign in state.reigns.iter_mut().filter(|it| Who::from(it.leader) == counter) {
            for process in (0..REPLICAS_MAX).filter(|it| has(processes, *it)) {
                (reign.acknowledged[process], reign.informing[process]) = (0, 0);
            }
        }
        let requests = state.vote_requests.iter_mut().filter(|it| Who::from(it.candidate) == counter);
        requests.for_each(|it| it.ballots &= !processes);
    }

    pub fn passes_on_starts(&self) -> bool {
        self.bounds.skips_voters() && !self.bounds.has(Flaw::NoVectorWithVotes)
    }

    /// Whether `sender` knows of a third replica's start that `receiver` does not.
    pub fn has_news_for(&self, state: &State, sender: Who, receiver: Who) -> bool {
        let [theirs, mine] = [sender, receiver].map(|it| state.replicas[it].crash_vector);
        let is_third = |it: &Who| [sender, receiver].iter().all(|one| self.replica_of(state, *one) != *it);
        self.passes_on_starts() && self.everyone().filter(is_third).any(|it| theirs[it] > mine[it])
    }

    /// An acknowledgement or a ballot comes with its sender's vector.
    pub fn pass_on_starts(&self, state: &mut State, sender: Who, receiver: Who) {
        if self.passes_on_starts() {
            self.take_vector(state, sender, receiver);
        }
    }

    /// `who` has just started on a lost disk.
    pub fn number_start(&self, state: &mut State, who: Who) {
        let has_clones =
            self.bounds.twins && self.bounds.unnoticed && !self.bounds.has(Flaw::KeepsAnswerOfLostDisk);
        if has_clones || self.bounds.skips_voters() {
            let replica = self.replica_of(state, who);
            state.replicas[who].crash_vector[replica] = state.spent.losses + 1;
        }
    }

    /// The witness stores the listener's start before it answers, and the listener takes the witness's vector.
    pub fn exchange_crash_vectors(&self, state: &mut State, listener: Who, witness: Who) {
        let asker = self.replica_of(state, listener);
        let start = state.replicas[listener].crash_vector[asker];
        self.learn_of_start(state, witness, asker, start);
        self.take_vector(state, witness, listener);
    }

    fn take_vector(&self, state: &mut State, sender: Who, receiver: Who) {
        let (theirs, own) = (state.replicas[sender].crash_vector, self.replica_of(state, receiver));
        for replica in self.everyone().filter(|replica| *replica != own) {
            self.learn_of_start(state, receiver, replica, theirs[replica]);
        }
    }

    /// However it learns of a later process, it drops what the earlier one said, as the server's `Claimant::learn` does.
    fn learn_of_start(&self, state: &mut State, who: Who, replica: Who, start: u8) {
        let me = &mut state.replicas[who];
        if start > me.crash_vector[replica] {
            me.crash_vector[replica] = start;
            me.hearing.iter_mut().for_each(|it| Arc::make_mut(it).forget(group_member(replica).node));
            let processes = self.processes(state).filter(|it| self.replica_of(state, *it) == replica);
            self.drop_votes(state, who, processes.map(|it| 1 << it).sum());
        }
    }

    /// Whether the appends that take `who` as far as `index` have a membership that comes with news of the successor.
    /// They may have been sent as soon as the leader had each entry.
    pub fn appends_teach(&self, state: &State, who: Who, term: u8, index: u8) -> bool {
        let reign = state.reign(term);
        let is_membership = |at: u8| {
            at == 1 || reign.log[usize::from(at) - 1].roster != reign.log[usize::from(at) - 2].roster
        };
        let is_new = |at: u8| !state.holds(state.replicas[who].end, reign.at(at));
        !self.bounds.has(Flaw::NoVectorWithMembership)
            && reign
                .informed_from
                .is_some_and(|from| (from..=index).any(|at| is_membership(at) && is_new(at)))
    }

    /// Whether the acknowledgement of a log that ends at `end` comes with news of the successor.
    pub fn acknowledgement_teaches(&self, state: &State, who: Who, end: End) -> bool {
        !self.bounds.has(Flaw::NoVectorWithAcknowledgement)
            && state.replicas[who].knows_successor
            && acknowledges_with_vector(&self.in_force(state, end).members)
    }

    /// The leader of `term` reads the acknowledgements that come with the news.
    pub fn read_news(&self, state: &mut State, term: u8) {
        let reign = state.reign_mut(term);
        let informing = std::mem::take(&mut reign.informing);
        reign.acknowledged.iter_mut().zip(informing).for_each(|(index, other)| *index = other.max(*index));
        let leader = reign.leader.into();
        self.teach(state, leader);
    }
}
