//! Lost disks, restarts, and the way back. Whether a replica has heard enough is decided by the real `Hearing`.

use crate::bounds::Flaw;
use crate::model::{Group, Step};
use crate::rosters::{Roster, Set, Who, group_member, has, who};
use crate::state::{End, Replica, Role, State};
use std::sync::Arc;
use zonedb_consensus::hearing::{Hearing, Outlook, OwnDisk};
use zonedb_format::members::Members;
use zonedb_format::replication::{DiskState, RecoveryResponse};

impl Group {
    pub fn fault_steps(&self, state: &State, steps: &mut Vec<Step>) {
        for who in self.processes(state) {
            let me = &state.replicas[who];
            let answers =
                |witness: Who| !state.replicas[witness].has_stopped() && self.heeds(state, witness, who);
            let is_heard = |witness| witness == who || answers(witness) && self.heeds(state, who, witness);
            for witness in self.processes(state).filter(|witness| me.hearing.is_some() && is_heard(*witness))
            {
                for forgets in [false].into_iter().chain(self.bounds.forgets_commits.then_some(true)) {
                    let maps = [None].into_iter().chain(self.mapped_rosters(state).map(Some));
                    for map in maps {
                        let may_waive = self.bounds.waivers && state.unmended == 0
                            || state.has_false_word && !self.is_named(who);
                        let waivers = [false].into_iter().chain(may_waive.then_some(true));
                        steps.extend(waivers.map(|waives| Step::Hear { who, witness, map, forgets, waives }));
                    }
                }
            }
            // A restart of the superseded process would be a second successor.
            if state.spent.restarts < self.bounds.restarts && !state.is_superseded(who) {
                // Any other replica forgets nothing by a restart, and so could only do less after it.
                let is_floored = me.floor.is_some_and(|floor| floor > me.end);
                let has_unsynced = me.role == Role::Leader && state.reign(me.term).synced < me.end.index;
                let forgets = me.knows_successor && self.bounds.has(Flaw::ForgetsSuccessorAtRestart);
                steps.extend((is_floored || has_unsynced || forgets).then_some(Step::Restart { who }));
                steps.extend((is_floored && me.hearing.is_none()).then_some(Step::InquireAgain { who }));
            }
        }
        if state.spent.losses < self.bounds.losses {
            for machine in 0..=*self.bounds.machines.iter().max().unwrap() {
                self.loss_steps(state, machine, steps);
            }
        } else if self.bounds.false_word.is_some() && !state.has_false_word && state.unmended != 0 {
            let is_witness = |who: Who| {
                let Replica { term, end, is_doubted, .. } = state.replicas[who];
                let knows_all = state.holds(end, state.committed())
                    && state.reigns.iter().all(|it| it.term <= end.term)
                    && state.vote_requests.iter().all(|it| it.term <= term);
                !self.is_named(who) && !is_doubted && !has(state.unmended, who) && knows_all
            };
            steps.extend(self.everyone().any(is_witness).then_some(Step::GiveFalseWord));
        }
    }

    fn is_named(&self, who: Who) -> bool {
        self.bounds.false_word.is_none_or(|named| named.contains(&who))
    }

    /// The named voters may start again later.
    pub fn give_false_word(&self, state: &mut State) {
        let spent = state.spent;
        self.everyone().filter(|who| self.is_named(*who)).for_each(|who| self.restart(state, who));
        (state.spent, state.has_false_word) = (spent, true);
    }

    pub fn stop_given_up_voter(&self, state: &mut State) {
        if let Some(who) = self.bounds.given_up.filter(|_| !self.bounds.has(Flaw::GivesUpRunningVoter)) {
            let voter = &mut state.replicas[who];
            (voter.role, voter.floor, voter.hearing) = (Role::Follower, None, None);
        }
    }

    /// The committed rosters that some version of the map may know of.
    fn mapped_rosters(&self, state: &State) -> impl Iterator<Item = u8> {
        let runs = state.log(state.committed()).chunk_by(|one, other| one.roster == other.roster);
        runs.filter(|run| self.roster(run[0]).retired.is_some()).map(|run| run[0].roster)
    }

    /// The processes that use a machine's disks now.
    pub fn victims(&self, state: &State, machine: u8) -> Set {
        let is_there = |who: Who| {
            has(self.on_machine(machine), self.replica_of(state, who)) && !state.is_superseded(who)
        };
        self.processes(state).filter(|who| is_there(*who)).map(|who| 1 << who).sum()
    }

    fn loss_steps(&self, state: &State, machine: u8, steps: &mut Vec<Step>) {
        let victims = self.victims(state, machine);
        // Beside a demoted voter, a replaced process that runs on is itself an old disk that nobody else may know of.
        let has_old_process = state.superseded.is_some_and(|it| !state.replicas[Who::from(it)].has_stopped());
        let may_go_unnoticed = self.bounds.unnoticed
            && (state.reinstating == 0 || self.bounds.given_up.is_some())
            && (self.bounds.absent.is_empty() || !has_old_process);
        let is_elsewhere = |who| !has(self.on_machine(machine), self.replica_of(state, who));
        let are_others_mended =
            !self.processes(state).any(|who| has(state.unmended, who) && is_elsewhere(who));
        if (are_others_mended || self.bounds.doubts)
            && self.bounds.fragile.is_none_or(|fragile| fragile == machine)
        {
            let restorable = self.processes(state).filter(|who| has(victims, *who) && self.bounds.restores);
            let mut lengths = restorable.map(|who| state.replicas[who].end.index);
            let (first, second) = (lengths.next().unwrap_or(0), lengths.next().unwrap_or(0));
            for kept in (0..=first).flat_map(|first| (0..=second).map(move |second| [first, second])) {
                steps.push(Step::Lose { machine, kept, is_noticed: self.bounds.doubts });
                if may_go_unnoticed && are_others_mended && kept != [0; 2] {
                    steps.push(Step::Lose { machine, kept, is_noticed: false });
                }
            }
            let may_replace =
                |who: &Who| has(victims, *who) && self.bounds.twins && state.superseded.is_none();
            for who in self.everyone().filter(may_replace) {
                let most = if self.bounds.restores { state.replicas[who].end.index } else { 0 };
                steps.extend((0..=most).map(|kept| Step::Replace {
                    who,
                    kept,
                    is_noticed: self.bounds.doubts,
                }));
                if may_go_unnoticed && are_others_mended {
                    steps.extend((1..=most).map(|kept| Step::Replace { who, kept, is_noticed: false }));
                }
            }
        }
    }

    /// An old disk has the lowest term that its log allows, and no vote.
    fn old_disk(&self, state: &State, who: Who, index: u8) -> Replica {
        let term = state.log(state.replicas[who].end)[..index.into()].last().map_or(0, |entry| entry.term);
        let (is_doubted, hearing) = (self.bounds.doubts, Some(Arc::default()));
        Replica { term, end: End { term, index }, hearing, is_doubted, ..Replica::default() }
    }

    pub fn lose(&self, state: &mut State, machine: u8, kept: [u8; 2], is_noticed: bool) {
        let victims = self.victims(state, machine);
        for (who, index) in self.processes(state).filter(|who| has(victims, *who)).zip(kept) {
            state.replicas[who] = self.old_disk(state, who, index);
            state.replicas[who].is_doubted &= is_noticed || index == 0;
            self.number_start(state, who);
        }
        self.after_loss(state, victims, is_noticed);
    }

    pub fn replace(&self, state: &mut State, who: Who, kept: u8, is_noticed: bool) {
        state.replicas[self.successor()] = self.old_disk(state, who, kept);
        state.replicas[self.successor()].is_doubted &= is_noticed;
        state.superseded = Some(who as u8);
        self.after_loss(state, 1 << self.successor(), is_noticed);
    }

    pub fn after_loss(&self, state: &mut State, victims: Set, is_noticed: bool) {
        self.teach(state, self.successor());
        state.unmended = if is_noticed { state.unmended & !victims } else { state.unmended | victims };
        state.spent.losses += 1;
    }

    pub fn restart(&self, state: &mut State, who: Who) {
        let mut me = state.replicas[who].clone();
        me.knows_successor &= who == self.successor() || !self.bounds.has(Flaw::ForgetsSuccessorAtRestart);
        if me.role == Role::Leader {
            let reign = state.reign(me.term);
            me.end = reign.at(reign.synced);
        }
        state.replicas[who] =
            Replica { role: Role::Follower, floor: None, hearing: Some(Arc::default()), ..me };
        state.spent.restarts += 1;
    }

    pub fn note_mended(&self, state: &mut State) {
        for who in self.processes(state) {
            let Replica { floor, end, .. } = state.replicas[who];
            let gives_words =
                self.bounds.waivers || self.bounds.reinstates || self.bounds.false_word.is_some();
            let still_matters = state.spent.losses < self.bounds.losses || gives_words;
            let has_caught_up = floor.is_some_and(|floor| end >= floor.max(state.committed()));
            if !still_matters || has_caught_up || state.replicas[who].has_stopped() {
                // A successor that has caught up also makes up for the process that it has replaced.
                state.unmended &= !(1 << who | 1 << self.replica_of(state, who));
            }
            state.replicas[who].is_doubted &= floor.is_none_or(|floor| end < floor);
            state.replicas[who].is_vouched_for &= floor.is_some_and(|floor| end < floor);
            // It will never be below that again, so states that differ only in it are one.
            if floor.is_some_and(|floor| state.holds(end, floor) && state.holds(state.committed(), floor)) {
                state.replicas[who].floor = Some(End::default());
            }
        }
    }

    /// A witness knows of every commit in its log, unless it `forgets` that of the last membership. The entry that
    /// follows a membership with another always brings the news that the first has committed.
    fn recovery_response(
        &self,
        state: &State,
        witness: Who,
        listener: Who,
        forgets: bool,
    ) -> RecoveryResponse {
        let Replica { term, end, floor, is_doubted, is_vouched_for, .. } = state.replicas[witness];
        let is_proven = |floor| end >= floor || is_vouched_for || self.bounds.has(Flaw::SoundBelowFloor);
        let is_sound = self.bounds.doubts && floor.is_some_and(is_proven) && !is_doubted;
        let disk = if is_doubted { DiskState::DoubtedUnlessSound } else { DiskState::Undoubted };
        let mut recovery_response = RecoveryResponse {
            term: term.into(),
            end: end.into(),
            is_sound,
            disk,
            ..RecoveryResponse::default()
        };
        let mut before = None;
        for (index, &entry) in (1..).zip(state.log(end)) {
            if before.replace(entry.roster) == Some(entry.roster) {
                continue;
            }
            let mut members = Members { index: index.into(), ..self.roster(entry).members.clone() };
            members
                .nominee
                .take_if(|it| who(*it) != listener && self.bounds.has(Flaw::DoesNotWaitForNominee));
            if let Some(swap) = members.swap.filter(|_| self.bounds.has(Flaw::SkipsNewVoters)) {
                members = members.without(swap.new);
            }
            let is_last = state.log(end)[usize::from(index)..].iter().all(|it| it.roster == entry.roster);
            let is_committed =
                state.holds(state.committed(), End { term: entry.term, index }) && !(forgets && is_last);
            let is_trusted = members.demoted.is_some() && self.bounds.has(Flaw::TrustsUncommittedDemotion);
            if is_committed || is_trusted || self.bounds.has(Flaw::NewestMembershipOnly) {
                recovery_response.settled = members;
            } else {
                recovery_response.proposed.push(members);
            }
        }
        let last = recovery_response.proposed.last().unwrap_or(&recovery_response.settled);
        if self.bounds.has(Flaw::IgnoresLearners) && last.learners.contains(&group_member(witness)) {
            return RecoveryResponse { term: recovery_response.term, disk, ..RecoveryResponse::default() };
        }
        let is_demoted = |members: &Members| members.demoted == Some(group_member(witness));
        let is_settled =
            self.bounds.has(Flaw::DemotedIsLearnerOnceCommitted) && is_demoted(&recovery_response.settled);
        if is_demoted(last) && (self.bounds.has(Flaw::DemotedIsLearner) || is_settled) {
            recovery_response.proposed.pop();
            recovery_response.proposed.push(std::mem::take(&mut recovery_response.settled));
            recovery_response.end = Default::default();
        }
        recovery_response
    }

    /// Even a replica that has left may answer, since its node's map may be old.
    pub fn hear(
        &self,
        state: &mut State,
        me: Who,
        witness: Who,
        map: Option<u8>,
        forgets: bool,
        waives: bool,
    ) -> Option<()> {
        let (bounds, mapped) = (&self.bounds, map.map(|roster| &self.rosters[usize::from(roster)]));
        if me == self.successor() {
            self.teach(state, witness);
        }
        if state.replicas[witness].knows_successor && !bounds.has(Flaw::NoVectorWithAnswer) {
            self.teach(state, me);
        }
        self.exchange_crash_vectors(state, me, witness);
        let mut hearing = Arc::unwrap_or_clone(state.replicas[me].hearing.take()?);
        let (mine, theirs) = (self.replica_of(state, me), self.replica_of(state, witness));
        let recovery_response = self.recovery_response(state, witness, mine, forgets);
        // To hear a witness again can only make it wait for more, unless that has news of a commit or has become more trustworthy.
        if witness != me
            && hearing.has_heard(group_member(theirs))
            && (hearing.is_sound(group_member(theirs)) || !recovery_response.is_sound)
            && (!hearing.is_doubted(group_member(theirs)) || recovery_response.is_doubted())
            && recovery_response.settled.index <= hearing.sum().settled.index
        {
            return None;
        }
        hearing.add(group_member(theirs), recovery_response);
        hearing.add(group_member(mine), self.recovery_response(state, me, mine, forgets));
        let is_doubted = state.replicas[me].is_doubted;
        let (is_enough, is_vouched_for) = self.judge(&hearing, mine, mapped, is_doubted, waives);
        if is_enough
            && (is_doubted || hearing.has_heard_a_doubted_voter())
            && !bounds.has(Flaw::NoSecondRound)
            && hearing.begin_second_round(group_member(mine))
        {
            state.replicas[me].hearing = Some(Arc::new(hearing));
        } else if is_enough {
            self.conclude(&mut state.replicas[me], hearing.sum());
            state.replicas[me].is_vouched_for = is_vouched_for;
        } else if witness == me {
            // It only looked again at what it had.
            return None;
        } else {
            state.replicas[me].hearing = Some(Arc::new(hearing));
        }
        Some(())
    }

    /// Whether it has heard enough, and whether that rests on an operator's word.
    /// `mapped` is the membership that ended a move, if the listener's map knows of it.
    fn judge(
        &self,
        hearing: &Hearing,
        me: Who,
        mapped: Option<&Roster>,
        is_doubted: bool,
        waives: bool,
    ) -> (bool, bool) {
        let bounds = &self.bounds;
        let is_beside = |group_member| bounds.machines[who(group_member)] == bounds.machines[me];
        let is_retired =
            &|group_member| mapped.and_then(|it| it.retired).is_some_and(|it| has(it, who(group_member)));
        let disk = match is_doubted {
            _ if bounds.has(Flaw::StartsOnDoubtedMajority) => OwnDisk::VouchedFor,
            true if bounds.has(Flaw::DoubtedExcusesDemoted) => OwnDisk::Unproven,
            true => OwnDisk::Doubted,
            false if waives || bounds.has(Flaw::VouchesForItself) => OwnDisk::VouchedFor,
            false => OwnDisk::Unproven,
        };
        let outlook = Outlook {
            me: group_member(me),
            disk,
            are_others_vouched_for: waives || bounds.has(Flaw::TrustsDemotedWitness),
            founders: None,
            mapped: mapped.map_or(&[], |it| &it.members.voters),
            is_retired,
            is_waived: &|it| waives && self.is_named(who(it)),
            is_beside: &|group_member| is_beside(group_member) && !bounds.has(Flaw::BelievesItsNeighbour),
        };
        let waits = bounds.has(Flaw::WaitsForNewsOfRetirement)
            && hearing.sum().settled.voters.iter().copied().any(is_retired);
        let is_undoubted = |it| hearing.has_heard(it) && !hearing.is_doubted(it);
        let trusts_a_majority =
            bounds.has(Flaw::TrustsOneUndoubtedDisk) && hearing.sum().settled.has_majority(is_undoubted);
        let is_unexcused = |it| who(it) == me || !hearing.has_heard(it) && !(outlook.is_waived)(it);
        let skips_a_voter = bounds.has(Flaw::WordExcusesUnnamed)
            && disk == OwnDisk::VouchedFor
            && !hearing.sum().settled.could_go_on_with(is_unexcused);
        let is_enough = hearing.is_enough(&outlook) && !waits
            || trusts_a_majority
            || skips_a_voter
            || bounds.has(Flaw::NoHearing);
        (is_enough, waives && hearing.rests_on_a_word(&outlook))
    }

    /// Suppose that the map learns that the moves have ended, and that all power fails before any disk has that news.
    /// Beside a doubted disk, that rightly waits for an operator.
    pub fn comes_back(&self, state: &State) -> bool {
        if !self.bounds.forgets_commits || state.replicas.iter().any(|it| it.is_doubted) {
            return true;
        }
        let mapped = self.in_force(state, state.committed());
        let voters = || self.everyone().filter(|who| has(mapped.voters, *who));
        let goes_on = |me: Who| {
            let mut hearing = Hearing::default();
            voters().for_each(|witness| {
                hearing.add(group_member(witness), self.recovery_response(state, witness, me, true))
            });
            self.judge(&hearing, me, Some(mapped), false, false).0
        };
        !mapped.is_last || voters().all(goes_on)
    }

    fn conclude(&self, me: &mut Replica, sum: &RecoveryResponse) {
        let bounds = &self.bounds;
        if sum.term > me.term.into() {
            (me.term, me.has_voted, me.role) = (sum.term as u8, false, Role::Follower);
        }
        me.has_voted |= !bounds.has(Flaw::VotesInAdoptedTerm);
        let floor = End { term: sum.end.term as u8, index: sum.end.index as u8 };
        me.floor = Some(if bounds.has(Flaw::NoFloor) { End::default() } else { floor });
    }
}
