//! Two processes with one node id. A lost disk's process may only have been frozen, and go on beside its successor.
//!
//! The successor takes one more place in `State::replicas`, and counts as the same voter. There is one such pair in a
//! run, so a crash vector is one bit: whether a process knows of the successor. Where the server passes that on and
//! the model does not, as in every packet's header, the model only allows more.
//!
//! A successor that is not doubted hears each witness only once. So where a clone can go unnoticed, the vectors also name the
//! processes that have started on a lost disk, and have thereby forgotten their promise to ignore the superseded one.

use crate::bounds::Flaw;
use crate::model::Group;
use crate::rosters::{Set, Who, group_member, has};
use crate::state::{End, Replica, State};
use std::sync::Arc;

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
    }

    /// `who` has just started on a lost disk.
    pub fn number_start(&self, state: &mut State, who: Who) {
        if self.bounds.twins && self.bounds.unnoticed && !self.bounds.has(Flaw::KeepsAnswerOfLostDisk) {
            let replica = self.replica_of(state, who);
            state.replicas[who].crash_vector[replica] = state.spent.losses + 1;
        }
    }

    /// The witness stores the listener's start before it answers, and the listener takes the witness's vector.
    pub fn exchange_crash_vectors(&self, state: &mut State, listener: Who, witness: Who) {
        let asker = self.replica_of(state, listener);
        let start = state.replicas[listener].crash_vector[asker];
        Self::learn_of_start(&mut state.replicas[witness], asker, start);
        let theirs = state.replicas[witness].crash_vector;
        for replica in self.everyone().filter(|replica| *replica != asker) {
            Self::learn_of_start(&mut state.replicas[listener], replica, theirs[replica]);
        }
    }

    /// However it learns of a later process, it drops the earlier one's answer, as the server's `Claimant::learn` does.
    fn learn_of_start(me: &mut Replica, replica: Who, start: u8) {
        if start > me.crash_vector[replica] {
            me.crash_vector[replica] = start;
            me.hearing.iter_mut().for_each(|it| Arc::make_mut(it).forget(group_member(replica).node));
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
            && self.in_force(state, end).members.nominee.is_some()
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
