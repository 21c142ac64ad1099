//! What a group may do next: Raft's elections and appends, changes of members, and the loss of disks.
//!
//! Nothing here has a timer, so any step that a timeout could cause may be taken at any time. Steps that only stop a
//! replica from acting, such as a leader's standing down or a trial that fails, are left out.

use crate::bounds::{Bounds, Flaw};
use crate::rosters::{Roster, Set, Who, group_member, has, rosters};
use crate::state::{End, Entry, REPLICAS_MAX, Reign, Replica, Role, Spent, State, VoteRequest};
use stateright::{Model, Property};
use zonedb_consensus::hearing::acknowledges_with_vector;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Campaign {
        who: Who,
        term: u8,
    },
    Vote {
        who: Who,
        term: u8,
        candidate: u8,
    },
    Win {
        who: Who,
    },
    Call {
        who: Who,
    },
    Propose {
        who: Who,
        roster: u8,
    },
    /// Takes a leader's log up to `index`, syncs it and says so.
    Accept {
        who: Who,
        term: u8,
        index: u8,
    },
    /// The same, but the acknowledgement is lost, with the news of a start that it has for the leader.
    AcceptUnheard {
        who: Who,
        term: u8,
        index: u8,
    },
    /// Stands down, and counts a demoted voter from now on.
    Reinstate {
        who: Who,
    },
    /// See [`Bounds::false_word`].
    GiveFalseWord,
    Sync {
        who: Who,
        index: u8,
    },
    /// The machine's replicas keep this many entries each.
    Lose {
        machine: u8,
        kept: [u8; 2],
        is_noticed: bool,
    },
    /// Another process starts as this replica, with so many of its entries, and the first goes on.
    Replace {
        who: Who,
        kept: u8,
        is_noticed: bool,
    },
    /// The leader reads the acknowledgements that tell it of a successor.
    ReadNews {
        term: u8,
    },
    Restart {
        who: Who,
    },
    InquireAgain {
        who: Who,
    },
    /// Takes a recovery response, and goes on if that is enough. Its map may be too old to know who has left.
    Hear {
        who: Who,
        witness: Who,
        /// The last roster that its map knows to have committed, if any.
        map: Option<u8>,
        /// Neither knows whether the last membership in its log has committed.
        forgets: bool,
        /// An operator vouches for its disk, and waives all those that it has not heard.
        waives: bool,
    },
    /// Takes the log of another replica up to `index`, and tells nobody.
    Copy {
        who: Who,
        from: Who,
        index: u8,
    },
}

pub const ONE_LEADER: &str = "a term has one leader";
pub const NOTHING_LOST: &str = "every later leader has what was committed";
pub const SPARE_MACHINE: &str = "every membership has a majority without any one machine";
pub const COMES_BACK: &str = "after a power cut, a voter that hears every replica on the map goes on";

pub struct Group {
    pub bounds: Bounds,
    pub rosters: Vec<Roster>,
}

impl Group {
    pub fn new(bounds: Bounds) -> Self {
        Self { rosters: rosters(&bounds), bounds }
    }

    pub fn everyone(&self) -> std::ops::Range<Who> {
        0..self.bounds.machines.len()
    }

    pub fn on_machine(&self, machine: u8) -> Set {
        self.everyone().filter(|who| self.bounds.machines[*who] == machine).map(|who| 1 << who).sum()
    }

    pub fn roster(&self, entry: Entry) -> &Roster {
        &self.rosters[usize::from(entry.roster)]
    }

    /// That of a log which is not empty.
    pub fn in_force(&self, state: &State, end: End) -> &Roster {
        self.roster(*state.log(end).last().expect("the log has an entry"))
    }

    /// For each `Set`, whether `who` takes it for a majority under this roster.
    pub fn majorities<'a>(&self, state: &State, who: Who, roster: &'a Roster) -> &'a [bool] {
        if has(state.reinstating, who) { &roster.is_plain_majority } else { &roster.is_majority }
    }

    fn election_steps(&self, state: &State, who: Who, floor: End, steps: &mut Vec<Step>) {
        let me = &state.replicas[who];
        let replica = self.replica_of(state, who);
        let may_lead =
            me.end.index > 0 && me.end >= floor && has(self.in_force(state, me.end).voters, replica);
        if may_lead && state.spent.campaigns < self.bounds.campaigns {
            steps.extend((me.term + 1..=self.bounds.terms).map(|term| Step::Campaign { who, term }));
        }
        for &VoteRequest { term, candidate, end, ballots } in &state.vote_requests {
            if Who::from(candidate) == who {
                let has_won = || {
                    self.majorities(state, who, self.in_force(state, me.end))
                        [self.replicas_of(state, ballots)]
                };
                steps.extend(
                    ((me.role, me.term) == (Role::Candidate, term) && has_won()).then_some(Step::Win { who }),
                );
            } else if (me.term, me.has_voted) < (term, true)
                && end >= me.end.max(floor)
                && has(self.in_force(state, end).voters, replica)
                && self.heeds(state, who, candidate.into())
                && self.heeds(state, candidate.into(), who)
            {
                steps.push(Step::Vote { who, term, candidate });
            }
        }
    }

    fn follower_steps(&self, state: &State, who: Who, steps: &mut Vec<Step>) {
        let me = &state.replicas[who];
        let replica = self.replica_of(state, who);
        // A leader's appends may still be on their way to the process that replaces it, which drops them.
        for reign in
            state.reigns.iter().filter(|it| it.term >= me.term && self.heeds(state, who, it.leader.into()))
        {
            for index in 1..=reign.end().index {
                let is_member = reign.log[usize::from(index) - 1..]
                    .iter()
                    .any(|it| has(self.roster(*it).group_members, replica));
                if is_member && !state.holds(me.end, reign.at(index)) {
                    let term = reign.term;
                    steps.push(Step::Accept { who, term, index });
                    if state.is_led(reign) && self.has_news_for(state, who, reign.leader.into()) {
                        steps.push(Step::AcceptUnheard { who, term, index });
                    }
                }
            }
        }
    }

    fn copy_steps(&self, state: &State, who: Who, steps: &mut Vec<Step>) {
        let me = &state.replicas[who];
        for from in self.processes(state).filter(|from| self.heeds(state, who, *from)) {
            let end = state.replicas[from].end;
            let is_ahead =
                end > me.end || self.bounds.has(Flaw::CopiesAnyLongerLog) && end.index > me.end.index;
            if is_ahead && end.term <= me.term {
                let new = (1..=end.index).filter(|it| !state.holds(me.end, state.reign(end.term).at(*it)));
                steps.extend(new.map(|index| Step::Copy { who, from, index }));
            }
        }
    }

    fn leader_steps(&self, state: &State, who: Who, steps: &mut Vec<Step>) {
        let reign = state.reign(state.replicas[who].term);
        steps.extend((reign.synced + 1..=reign.end().index).map(|index| Step::Sync { who, index }));
        steps.extend((reign.informing != [0; REPLICAS_MAX]).then_some(Step::ReadNews { term: reign.term }));
        if reign.commit == 0 {
            return;
        }
        let is_done = state.spent.changes == self.bounds.changes || self.in_force(state, reign.end()).is_last;
        steps.extend((is_done && state.spent.calls < self.bounds.calls).then_some(Step::Call { who }));
        let since_commit = &reign.log[usize::from(reign.commit) - 1..];
        let is_settled = since_commit.iter().all(|entry| entry.roster == since_commit[0].roster);
        if is_settled && state.spent.changes < self.bounds.changes {
            let next = self.roster(since_commit[0]).next.iter();
            let replica = self.replica_of(state, who);
            let (me, was_demoted) =
                (Some(group_member(replica)), self.roster(since_commit[0]).members.demoted);
            let keeping_itself = next.filter(|roster| {
                let Roster { voters, members, .. } = &self.rosters[usize::from(**roster)];
                has(*voters, replica) && (members.demoted != me || was_demoted == me)
            });
            steps.extend(keeping_itself.map(|&roster| Step::Propose { who, roster }));
        }
    }

    /// There will be no further leader, and none but the last can commit. So nothing can go wrong any more.
    fn is_decided(&self, state: &State) -> bool {
        state.spent.campaigns == self.bounds.campaigns
            && state.replicas.iter().all(|replica| replica.role != Role::Candidate)
            && state.reigns.iter().rev().skip(1).all(|reign| !state.is_led(reign))
    }

    /// Once its candidate has stopped standing, or has started afresh, a canvass can only use up votes.
    fn forget_lost_elections(&self, state: &mut State) {
        state.vote_requests.retain(|vote_request| {
            let candidate = &state.replicas[Who::from(vote_request.candidate)];
            candidate.term < vote_request.term && self.bounds.has(Flaw::CountsAnyBallot)
                || candidate.term == vote_request.term && candidate.role == Role::Candidate
        });
    }

    fn campaign(state: &mut State, who: Who, term: u8) {
        state.spent.campaigns += 1;
        let me = &mut state.replicas[who];
        (me.term, me.has_voted, me.role) = (term, true, Role::Candidate);
        let vote_request = VoteRequest { term, candidate: who as u8, end: me.end, ballots: 1 << who };
        // With the flaw, it cannot tell the ballots of a campaign that it has forgotten from those of this one.
        match state
            .vote_requests
            .iter_mut()
            .find(|it| (it.term, it.candidate) == (term, vote_request.candidate))
        {
            Some(earlier) => earlier.end = earlier.end.max(vote_request.end),
            None => state.vote_requests.push(vote_request),
        }
        state.vote_requests.sort();
    }

    fn win(&self, state: &mut State, who: Who) {
        let Replica { term, end, .. } = state.replicas[who];
        let (log, acknowledged) = (state.log(end).into(), [0; REPLICAS_MAX]);
        let (informing, informed_from) =
            ([0; REPLICAS_MAX], state.replicas[who].knows_successor.then_some(1));
        // A second leader of a term goes first, where the other's entries cannot be read. Nothing is explored beyond.
        let place = state.reigns.partition_point(|reign| reign.term < term);
        state.reigns.insert(
            place,
            Reign {
                term,
                leader: who as u8,
                log,
                commit: 0,
                acknowledged,
                synced: end.index,
                informing,
                informed_from,
            },
        );
        state.replicas[who].role = Role::Leader;
        self.append(state, who, None);
    }

    fn append(&self, state: &mut State, who: Who, roster: Option<u8>) {
        let Replica { term, knows_successor, .. } = state.replicas[who];
        let reign = state.reign_mut(term);
        if knows_successor {
            reign.informed_from.get_or_insert(reign.end().index + 1);
        }
        let roster = roster.unwrap_or(reign.log[reign.log.len() - 1].roster);
        reign.log = reign.log.iter().copied().chain([Entry { term, roster }]).collect();
        if !self.bounds.slow_syncs {
            reign.synced = reign.end().index;
        }
        state.replicas[who].end = reign.end();
    }

    fn accept(&self, state: &mut State, who: Who, term: u8, index: u8, is_heard: bool) {
        if self.appends_teach(state, who, term, index) {
            self.teach(state, who);
            if state.is_superseded(who) {
                return;
            }
        }
        let (end, leader) = (state.reign(term).at(index), Who::from(state.reign(term).leader));
        if is_heard && end.term == term && self.heeds(state, leader, who) {
            if state.is_led(state.reign(term)) && acknowledges_with_vector(&self.in_force(state, end).members)
            {
                self.pass_on_starts(state, who, leader);
            }
            let is_news =
                !state.replicas[leader].knows_successor && self.acknowledgement_teaches(state, who, end);
            let reign = state.reign_mut(term);
            let said = if is_news { &mut reign.informing[who] } else { &mut reign.acknowledged[who] };
            *said = index.max(*said);
        }
        let me = &mut state.replicas[who];
        (me.has_voted, me.term, me.role, me.end) =
            (me.has_voted && me.term == term, term, Role::Follower, end);
    }

    /// A leader commits as soon as it can, which only adds to what it may do and to what must be kept.
    fn commit(&self, state: &mut State) {
        for place in 0..state.reigns.len() {
            let is_led = state.is_led(&state.reigns[place]);
            if !is_led {
                let reign = &mut state.reigns[place];
                (reign.acknowledged, reign.informing, reign.synced) = Default::default();
                continue;
            }
            let reign = &state.reigns[place];
            let reach = |who: Who| {
                if who == Who::from(reign.leader) { reign.synced } else { reign.acknowledged[who] }
            };
            let holders = |index| {
                self.replicas_of(
                    state,
                    self.processes(state).filter(|who| reach(*who) >= index).map(|who| 1 << who).sum(),
                )
            };
            let is_majority =
                self.majorities(state, reign.leader.into(), self.roster(reign.log[reign.log.len() - 1]));
            let mut open = reign.commit + 1..=reign.end().index;
            let commit =
                open.rfind(|index| reign.at(*index).term == reign.term && is_majority[holders(*index)]);
            let reign = &mut state.reigns[place];
            reign.commit = commit.unwrap_or(reign.commit);
            reign.acknowledged = reign.acknowledged.map(|index| if index > reign.commit { index } else { 0 });
        }
    }
}

impl Model for Group {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (end, floor) = (End { term: 1, index: 1 }, Some(End::default()));
        let led_by = |leader: u8| State {
            replicas: std::array::from_fn(|who| {
                let role = if who == Who::from(leader) { Role::Leader } else { Role::Follower };
                Replica { term: 1, has_voted: true, end, role, floor, ..Replica::default() }
            }),
            reigns: vec![Reign {
                term: 1,
                leader,
                log: [Entry { term: 1, roster: 0 }].into(),
                commit: 1,
                acknowledged: [0; REPLICAS_MAX],
                synced: 1,
                informing: [0; REPLICAS_MAX],
                informed_from: None,
            }],
            vote_requests: Vec::new(),
            spent: Spent::default(),
            unmended: 0,
            superseded: None,
            reinstating: 0,
            has_false_word: false,
        };
        self.bounds.first_leaders.iter().copied().map(led_by).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if !one_leader(self, state) || self.is_decided(state) {
            return;
        }
        for who in self.processes(state) {
            let me = &state.replicas[who];
            if let Some(floor) = me.floor {
                self.election_steps(state, who, floor, steps);
                self.follower_steps(state, who, steps);
                let may_be_told = self.bounds.reinstates
                    && !has(state.reinstating, who)
                    && state.unmended == 0
                    && self.bounds.given_up != Some(who);
                if may_be_told && me.end.index > 0 && self.in_force(state, me.end).members.demoted.is_some() {
                    steps.push(Step::Reinstate { who });
                }
                if self.bounds.copies && me.role != Role::Leader {
                    self.copy_steps(state, who, steps);
                }
            }
            if me.role == Role::Leader {
                self.leader_steps(state, who, steps);
            }
        }
        self.fault_steps(state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Campaign { who, term } => Self::campaign(&mut state, who, term),
            Step::Vote { who, term, candidate } => {
                self.pass_on_starts(&mut state, who, candidate.into());
                if state.replicas[who].knows_successor && self.passes_on_starts() {
                    self.teach(&mut state, candidate.into());
                }
                let me = &mut state.replicas[who];
                (me.term, me.has_voted, me.role) = (term, true, Role::Follower);
                state
                    .vote_requests
                    .iter_mut()
                    .find(|it| (it.term, it.candidate) == (term, candidate))?
                    .ballots |= 1 << who;
            }
            Step::Win { who } => self.win(&mut state, who),
            Step::Call { who } => {
                state.spent.calls += 1;
                self.append(&mut state, who, None);
            }
            Step::Propose { who, roster } => {
                state.spent.changes += 1;
                self.append(&mut state, who, Some(roster));
            }
            Step::Accept { who, term, index } => self.accept(&mut state, who, term, index, true),
            Step::AcceptUnheard { who, term, index } => self.accept(&mut state, who, term, index, false),
            Step::Reinstate { who } => {
                state.reinstating |= 1 << who;
                self.stop_given_up_voter(&mut state);
                if !self.bounds.has(Flaw::KeepsVotesAtReinstatement) {
                    state.replicas[who].role = Role::Follower;
                }
            }
            Step::GiveFalseWord => self.give_false_word(&mut state),
            Step::Sync { who, index } => state.reign_mut(state.replicas[who].term).synced = index,
            Step::Lose { machine, kept, is_noticed } => self.lose(&mut state, machine, kept, is_noticed),
            Step::Replace { who, kept, is_noticed } => self.replace(&mut state, who, kept, is_noticed),
            Step::ReadNews { term } => self.read_news(&mut state, term),
            Step::Restart { who } => self.restart(&mut state, who),
            Step::InquireAgain { who } => {
                state.spent.restarts += 1;
                state.replicas[who].hearing = Some(Default::default());
            }
            Step::Hear { who, witness, map, forgets, waives } => {
                self.hear(&mut state, who, witness, map, forgets, waives)?
            }
            Step::Copy { who, from, index } => {
                let end = state.reign(state.replicas[from].end.term).at(index);
                (state.replicas[who].end, state.replicas[who].role) = (end, Role::Follower);
            }
        }
        if one_leader(self, &state) {
            self.commit(&mut state);
            self.note_mended(&mut state);
            self.forget_lost_elections(&mut state);
        }
        Some(state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        !self.is_harmless(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LEADER, one_leader),
            Property::always(NOTHING_LOST, nothing_lost),
            Property::always(SPARE_MACHINE, spare_machine),
            Property::always(COMES_BACK, Group::comes_back),
        ]
    }
}

fn one_leader(_: &Group, state: &State) -> bool {
    state.reigns.is_sorted_by(|earlier, later| earlier.term < later.term)
}

fn nothing_lost(_: &Group, state: &State) -> bool {
    state.reigns.iter().all(|earlier| {
        let has_it = |later: &Reign| {
            later.end().index >= earlier.commit && later.at(earlier.commit) == earlier.at(earlier.commit)
        };
        state.reigns.iter().filter(|later| later.term > earlier.term).all(has_it)
    })
}

fn spare_machine(group: &Group, state: &State) -> bool {
    let all: Set = (1 << group.everyone().len()) - 1;
    state.reigns.iter().all(|reign| {
        let is_majority = &group.roster(reign.log[reign.log.len() - 1]).is_plain_majority;
        group.bounds.machines.iter().all(|machine| is_majority[usize::from(all - group.on_machine(*machine))])
    })
}
