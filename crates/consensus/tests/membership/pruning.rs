//! States from which no entry can be lost, and which the search therefore neither stores nor follows.
//!
//! Both failures of an election need a second leader. These rules apply while there has been only one, and no campaign is left.

use crate::bounds::Flaw;
use crate::model::Group;
use crate::rosters::{Who, has};
use crate::state::{Role, State, VoteRequest};

impl Group {
    pub fn is_harmless(&self, state: &State) -> bool {
        // The check of progress after a power cut needs every state.
        if state.spent.campaigns < self.bounds.campaigns
            || state.reigns.len() > 1
            || self.bounds.forgets_commits
        {
            return false;
        }
        let mut standing = state.vote_requests.iter().filter(|it| self.may_win(state, it));
        match (standing.next(), standing.next()) {
            (None, _) => true,
            (Some(only), None) => only.term > state.reigns[0].term && self.can_lack_nothing(state, only),
            (Some(_), Some(_)) => false,
        }
    }

    /// With no fault left, no log, term or hearing goes back, and no inquiry begins. So a voter that refuses this candidate now always will.
    fn may_win(&self, state: &State, request: &VoteRequest) -> bool {
        let candidate = &state.replicas[Who::from(request.candidate)];
        if (candidate.role, candidate.term) != (Role::Candidate, request.term) {
            return false;
        }
        let may_restart = state.spent.restarts < self.bounds.restarts
            || self.bounds.false_word.is_some() && !state.has_false_word;
        if state.spent.losses < self.bounds.losses || may_restart {
            return true;
        }
        let may_vote = |who: &Who| {
            let voter = &state.replicas[*who];
            let is_floor_low = voter.floor.is_some_and(|floor| floor <= request.end);
            // An inquiry that is under way replaces the floor, even by a lower one.
            let may_get_low_floor = voter.hearing.as_ref().is_some_and(|hearing| {
                hearing.sum().end <= request.end.into() || self.bounds.has(Flaw::NoFloor)
            });
            (voter.term, voter.has_voted) < (request.term, true)
                && request.end >= voter.end
                && (is_floor_low || may_get_low_floor)
        };
        let voters = self.processes(state).filter(|who| has(request.ballots, *who) || may_vote(who));
        let voters = self.replicas_of(state, voters.map(|who| 1 << who).sum());
        let roster = self.in_force(state, candidate.end);
        (if self.bounds.reinstates { &roster.is_plain_majority } else { &roster.is_majority })[voters]
    }

    /// A candidate's log does not change. This one has all that the first leader has committed or still could.
    fn can_lack_nothing(&self, state: &State, request: &VoteRequest) -> bool {
        let (first, end) = (&state.reigns[0], state.replicas[Who::from(request.candidate)].end);
        if !state.is_led(first) {
            return state.holds(end, state.committed());
        }
        let may_append = state.spent.calls < self.bounds.calls || state.spent.changes < self.bounds.changes;
        !may_append && state.holds(end, first.end())
    }
}
