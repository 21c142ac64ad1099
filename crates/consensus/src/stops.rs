//! An orderly stop that other replicas have witnessed proves that the disk is current, so the next start need not wait for a
//! voter that is away.
//!
//! A replica that stops while a voter is away first ceases to take part. It then asks the other voters for a token each, and
//! stores those. At its next start it goes on without the absent if *every* witness that it has stored confirms its token, and
//! if they make a majority with it in every membership that may be in force.
//!
//! The proof must count only once, or a disk that has gone back to the stop would pass:
//!
//! - A witness confirms a token only to the first start that inquires of it. It keeps the token in memory alone, so neither
//!   its restart nor an old disk can bring a used one back.
//! - A start without the proof hears every voter, and so uses up the tokens too. The members cannot have changed without a
//!   witness, since the rest are no majority.
//! - A witness that was replaced may still run, with its token. So a replica waits for an operator if no witness answers from
//!   the disk on which it was one. Until it has gone on, it does not answer a witness's replacement.

use crate::consensus::{Consensus, RETRY_AFTER};
use crate::host::{Host, View};
use zonedb_format::members::GroupMember;
use zonedb_format::replication::{ReplicaMessage, StopEvidence};
use zonedb_model::planted::Bug;
use zonedb_model::{Moment, ReplicaId, rare};

/// How far a replica has come with its orderly stop.
pub struct Stopping {
    /// The voters that have yet to give a token.
    awaited: Vec<GroupMember>,
    witnesses: Vec<(GroupMember, u64)>,
    ask_at: Moment,
}

/// The tokens that a replica has given in this life, and may still confirm.
#[derive(Default)]
pub struct Tokens(Vec<Token>);

struct Token {
    replica: ReplicaId,
    /// The life that ended in the stop, and the first that has inquired since.
    stopped: u64,
    claimant: Option<u64>,
    value: u64,
}

impl Tokens {
    /// Returns the token for a replica's stop, if no start of that replica but this `life` has inquired since.
    fn claim(&mut self, replica: ReplicaId, life: u64) -> Option<u64> {
        let token = self.0.iter_mut().find(|token| token.replica == replica && token.stopped != life)?;
        (*token.claimant.get_or_insert(life) == life || Bug::ConfirmStopTwice.is_planted())
            .then_some(token.value)
    }

    /// A request that is repeated gets the same token.
    fn give(&mut self, host: &mut impl Host, replica: ReplicaId, stopped: u64) -> u64 {
        if let Some(token) = self.0.iter().find(|token| (token.replica, token.stopped) == (replica, stopped))
        {
            return token.value;
        }
        let value = host.nonce();
        self.0.retain(|token| token.replica != replica);
        self.0.push(Token { replica, stopped, claimant: None, value });
        value
    }
}

impl Consensus {
    /// Has its stop witnessed, if a voter is away. Call it once the node's health is `Gone` for good, until `has_stopped`.
    pub fn stop(&mut self, host: &mut impl Host) {
        if self.stopping.is_none() {
            let others = || self.log().members().voters.iter().copied().filter(|it| it.replica != self.id);
            let is_current = self.provenance.doubt.is_none() && self.standing.admits(self.log().end());
            let is_wanted =
                is_current && others().any(|it| host.is_long_away(it.node) && !host.is_waived(it.node));
            let awaited = others().filter(|_| is_wanted).collect();
            self.stopping = Some(Stopping { awaited, witnesses: Vec::new(), ask_at: host.now() });
        }
        let Some(stopping) = &mut self.stopping else { return };
        stopping.awaited.retain(|voter| host.is_up(voter.node));
        if stopping.awaited.is_empty() {
            let witnesses = std::mem::take(&mut stopping.witnesses);
            let counts =
                |voter: GroupMember| voter.replica == self.id || witnesses.iter().any(|it| it.0 == voter);
            if !witnesses.is_empty() && self.log().members().has_majority(counts) {
                rare!("node: a stop was witnessed");
                self.provenance.witnesses = witnesses;
                self.save(host);
            }
        } else if host.now() >= stopping.ask_at {
            stopping.ask_at = host.now() + RETRY_AFTER / 4;
            for voter in stopping.awaited.clone() {
                self.tell(host, voter, ReplicaMessage::Stopped { life: self.standing.life });
            }
        }
    }

    /// Whether `stop` has nothing left to do, and the witnesses that it has found are durable.
    pub fn has_stopped(&self, host: &impl View) -> bool {
        self.stopping.as_ref().is_some_and(|it| it.awaited.is_empty())
            && (self.provenance.witnesses.is_empty() || self.durability.is_synced(host))
    }

    pub(crate) fn on_stopped(&mut self, host: &mut impl Host, from: GroupMember, life: u64) {
        let Self { provenance, standing, .. } = self;
        if provenance.doubt.is_some() {
            return;
        }
        let token = standing.tokens.give(host, from.replica, life);
        if !provenance.witnessed.contains(&from.replica) {
            provenance.witnessed.retain(|replica| !host.is_retired(*replica));
            provenance.witnessed.push(from.replica);
            self.save(host);
        }
        self.vouch(host, from, ReplicaMessage::Witnessed { life, token });
    }

    pub(crate) fn on_witnessed(&mut self, host: &mut impl Host, from: GroupMember, life: u64, token: u64) {
        if let Some(stopping) =
            self.stopping.as_mut().filter(|it| life == self.standing.life && it.awaited.contains(&from))
        {
            stopping.awaited.retain(|voter| *voter != from);
            stopping.witnesses.push((from, token));
            self.stop(host);
        }
    }

    /// What to tell the start `life` of a replica that inquires.
    pub(crate) fn evidence_for(&mut self, replica: ReplicaId, life: u64) -> StopEvidence {
        match self.standing.tokens.claim(replica, life) {
            Some(token) => StopEvidence::Confirmed(token),
            None if self.provenance.witnessed.contains(&replica) => StopEvidence::Revoked,
            None => StopEvidence::None,
        }
    }
}
