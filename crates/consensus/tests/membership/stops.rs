//! Orderly stops before witnesses, and disks that go back to one.
//!
//! A replica may stop at any time and before any witnesses that make a majority with it, though the server does so only while
//! a voter is away. A stop's number stands for all its tokens.

use crate::bounds::Flaw;
use crate::model::{Group, Step};
use crate::rosters::{Set, Who, group_member, has};
use crate::state::{REPLICAS_MAX, Role, State};
use std::sync::Arc;
use zonedb_consensus::hearing::Hearing;
use zonedb_format::members::GroupMember;
use zonedb_format::replication::StopEvidence;

/// What one process knows of stops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stops {
    /// The number and the witnesses of the stop that its disk records.
    pub own: Option<(u8, Set)>,
    /// The replicas that its disk has been a witness for.
    pub witnessed: Set,
    /// The stop of each replica that it may still confirm, or 0.
    tokens: [u8; REPLICAS_MAX],
    /// The replicas to whose start it has confirmed that, and the processes of those starts.
    claimed: Set,
    claimants: Set,
}

impl Stops {
    pub fn has_confirmed(&self, replica: Who) -> bool {
        self.tokens[replica] != 0 && has(self.claimed, replica)
    }

    fn revoke(&mut self, replica: Who, process: Who) {
        self.tokens[replica] = 0;
        self.claimed &= !(1 << replica);
        self.claimants &= !(1 << process);
    }
}

impl Group {
    pub fn stop_steps(&self, state: &State, steps: &mut Vec<Step>) {
        if let Some((who, _)) = state.snapshot
            && state.spent.losses < self.bounds.losses
            && state.unmended & !self.victims(state, self.bounds.machines[Who::from(who)]) == 0
        {
            steps.push(Step::RollBackToStop { is_twin: false });
            steps.extend(
                (self.bounds.twins && state.superseded.is_none())
                    .then_some(Step::RollBackToStop { is_twin: true }),
            );
        }
        for who in self.processes(state).filter(|_| state.spent.stops < self.bounds.stops) {
            let me = &state.replicas[who];
            // A restart of the superseded process would be a second successor.
            if me.end.index == 0 || me.floor.is_none_or(|floor| me.end < floor) || state.is_superseded(who) {
                continue;
            }
            let roster = self.in_force(state, me.end);
            let may_witness = |other: Who| {
                state.replicas[other].floor.is_some()
                    && has(roster.voters, self.replica_of(state, other))
                    && self.heeds(state, who, other)
                    && self.heeds(state, other, who)
            };
            let all: Set = self.processes(state).filter(|it| may_witness(*it)).map(|it| 1 << it).sum();
            for witnesses in (1..=all).filter(|set| set & !all == 0) {
                if roster.is_majority[self.replicas_of(state, witnesses | 1 << who)] {
                    steps.push(Step::Stop { who, witnesses, takes_snapshot: true });
                    steps.extend(state.snapshot.is_some().then_some(Step::Stop {
                        who,
                        witnesses,
                        takes_snapshot: false,
                    }));
                }
            }
        }
    }

    pub fn stop(&self, state: &mut State, who: Who, witnesses: Set, takes_snapshot: bool) {
        if state.replicas[who].role == Role::Leader {
            let reign = state.reign_mut(state.replicas[who].term);
            reign.synced = reign.end().index;
        }
        self.restart(state, who);
        (state.spent.restarts, state.spent.stops) = (state.spent.restarts - 1, state.spent.stops + 1);
        let (replica, number) = (self.replica_of(state, who), state.spent.stops);
        for witness in self.processes(state).filter(|it| has(witnesses, *it)) {
            let stops = &mut state.replicas[witness].stops;
            stops.revoke(replica, replica);
            (stops.tokens[replica], stops.witnessed) = (number, stops.witnessed | 1 << replica);
        }
        state.replicas[who].stops.own = Some((number, self.replicas_of(state, witnesses) as Set));
        if takes_snapshot {
            state.snapshot = Some((replica as u8, Arc::new(state.replicas[who].clone())));
        }
    }

    pub fn roll_back_to_stop(&self, state: &mut State, is_twin: bool) -> Option<()> {
        let (replica, disk) = state.snapshot.clone()?;
        let is_still_starting = state.replicas[Who::from(replica)].stops.own == disk.stops.own;
        if is_twin {
            state.superseded = Some(replica);
        }
        let process = if state.is_superseded(replica.into()) { self.successor() } else { replica.into() };
        self.end_life(state, process);
        state.replicas[process] = Arc::unwrap_or_clone(disk);
        self.after_loss(state, 1 << process);
        if is_twin && is_still_starting {
            // Only a clone at the machine's own address is not doubted. If the original ends its start after the clone has run,
            // the disk at that address has gone back unnoticed, and nothing mends it. A second loss would make a majority.
            state.spent.losses = self.bounds.losses;
        }
        Some(())
    }

    /// A process ends. It forgets the tokens that it has given, and nobody will confirm those that it has claimed.
    pub fn end_life(&self, state: &mut State, process: Who) {
        let replica = self.replica_of(state, process);
        for witness in state.replicas.iter_mut().filter(|it| has(it.stops.claimants, process)) {
            witness.stops.revoke(replica, process);
        }
        let Stops { own, witnessed, .. } = state.replicas[process].stops;
        state.replicas[process].stops = Stops { own, witnessed, ..Stops::default() };
    }

    /// What `witness` says of its stop to the process `asker`.
    pub fn claim(&self, state: &mut State, asker: Who, witness: Who) -> StopEvidence {
        let replica = self.replica_of(state, asker);
        let stops = &mut state.replicas[witness].stops;
        if stops.tokens[replica] == 0 || has(stops.claimed, replica) && !has(stops.claimants, asker) {
            return if has(stops.witnessed, replica) { StopEvidence::Revoked } else { StopEvidence::None };
        }
        if !self.bounds.has(Flaw::ConfirmsStopTwice) {
            (stops.claimed, stops.claimants) = (stops.claimed | 1 << replica, stops.claimants | 1 << asker);
        }
        StopEvidence::Confirmed(stops.tokens[replica].into())
    }

    /// The record of a stop that the disk of `me` has.
    pub fn named_witnesses(&self, state: &State, me: Who, hearing: &Hearing) -> Vec<(GroupMember, u64)> {
        let (number, witnesses) = state.replicas[me].stops.own.unwrap_or_default();
        let named = self.everyone().filter(|it| has(witnesses, *it));
        let mut stop = Vec::from_iter(named.map(|it| (group_member(it), number.into())));
        if self.bounds.has(Flaw::AnyWitnessWillDo) {
            stop.retain(|(witness, _)| hearing.has_heard(*witness));
        }
        if self.bounds.has(Flaw::OutlivesItsWitnesses) && hearing.are_all_lost(&stop) {
            stop.clear();
        }
        stop
    }
}
