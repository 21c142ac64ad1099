//! Takes the envelopes of other shards, and keeps those that have to wait: for their scripts' turn, for a later
//! game or for the shared tables.
//!
//! What is kept here is only a copy: the sender holds every envelope until it is acknowledged. Dropping them would be
//! safe, but each would then wait for the sender to time out. A sender's window bounds how many there are.

use super::admission::awaits_shared_tables;
use super::outbox_senders::send_ack;
use super::writer::Writing;
use crate::context::NodeContext;
use crate::scheduler::Work;
use rand::Rng;
use std::collections::VecDeque;
use zonedb_format::request::Decline;
use zonedb_format::shared::Version;
use zonedb_model::planted::Bug;
use zonedb_model::{Moment, Stamp, rare};
use zonedb_shard::{Envelope, Reception, Shard};

/// The latest game and the latest shared tables that the sender of some envelopes had met.
#[derive(Clone, Copy)]
pub struct Versions {
    pub game: u64,
    pub shared: Version,
}

impl Versions {
    /// Whether the envelopes must wait for the node's copy of the shared tables. A zone that runs without it takes them.
    fn outrun(self, node: &NodeContext, receiver: &Shard) -> bool {
        self.shared.position > node.shared.version().unwrap_or_default()
            && !awaits_shared_tables(receiver, node)
            && !Bug::ArriveAheadOfSharedTables.is_planted()
    }
}

/// The envelopes from one shard that wait, in order. There is at least one.
pub struct Deferred {
    versions: Versions,
    previous: Option<Stamp>,
    envelopes: VecDeque<Envelope>,
}

fn stamp_before(index: usize, previous: Option<Stamp>, envelopes: &[Envelope]) -> Option<Stamp> {
    envelopes[..index].last().map(|envelope| envelope.stamp).or(previous)
}

impl Writing<'_> {
    /// `envelopes` are all from one shard, in order. `previous` is the sender's `Shard::stamp_before` the first.
    pub fn on_envelopes(
        &mut self,
        node: &mut NodeContext,
        versions: Versions,
        previous: Option<Stamp>,
        envelopes: &[Envelope],
    ) -> Result<(), Decline> {
        self.admit(node, None)?;
        let Some(from) = envelopes.first().map(|envelope| envelope.from) else { return Ok(()) };
        let Some(deferred) =
            self.writer.deferred.iter_mut().find(|deferred| deferred.envelopes[0].from == from)
        else {
            if let Some(taken) = self.take_envelopes(node, versions, previous, envelopes) {
                rare!("node: envelopes were deferred");
                let previous = stamp_before(taken, previous, envelopes);
                let envelopes = envelopes[taken..].iter().cloned().collect();
                self.writer.deferred.push(Deferred { versions, previous, envelopes });
            }
            return Ok(());
        };
        let Versions { game, shared } = deferred.versions;
        deferred.versions = Versions { game: game.max(versions.game), shared: shared.max(versions.shared) };
        for envelope in envelopes {
            if deferred.envelopes.back().is_some_and(|last| envelope.seq.0 == last.seq.0 + 1) {
                deferred.envelopes.push_back(envelope.clone());
            }
        }
        // If the sender has missed an acknowledgement, its window is still full of what has been taken.
        if envelopes[0].seq < deferred.envelopes[0].seq
            && let Some(ack) = self.shard.ack(from)
        {
            send_ack(node, ack);
        }
        Ok(())
    }

    pub(super) fn has_deferred_envelopes(&self) -> bool {
        !self.writer.deferred.is_empty()
    }

    /// Takes the deferred envelopes that may now run. Returns when to try the rest.
    pub(super) fn take_deferred_envelopes(&mut self, node: &mut NodeContext) -> Option<Moment> {
        if !self.has_deferred_envelopes() {
            return None;
        }
        // Whatever is in the way, its end will advance this replica.
        self.admit(node, None).ok()?;
        let mut all = std::mem::take(&mut self.writer.deferred);
        // The first sender may use up the slice, so each must sometimes be the first.
        let first = node.random.random_range(0..all.len());
        all.rotate_left(first);
        all.retain_mut(|Deferred { versions, previous, envelopes }| {
            let taken = self.take_envelopes(node, *versions, *previous, envelopes.make_contiguous());
            *previous = stamp_before(taken.unwrap_or(0), *previous, envelopes.make_contiguous());
            taken.map(|taken| envelopes.drain(..taken)).is_some()
        });
        self.writer.deferred = all;
        let retry_at = node.game.as_ref()?.scheduler.retry_at(self.shard.id(), node.now);
        // A later game, or a later copy of the shared tables, will advance this replica.
        let met = self.shard.game_version();
        let may_run = |it: &Deferred| {
            it.versions.game.max(met) <= node.game_version() && !it.versions.outrun(node, self.shard)
        };
        self.writer.deferred.iter().any(may_run).then_some(retry_at)
    }

    /// If an envelope has to wait, returns how many came before it.
    fn take_envelopes(
        &mut self,
        node: &mut NodeContext,
        versions: Versions,
        previous: Option<Stamp>,
        envelopes: &[Envelope],
    ) -> Option<usize> {
        let mut taken = 0;
        while taken < envelopes.len() {
            // The very next envelope may send a row on, so the requests that wait for that row come before it.
            let (rest, chasers) = (&envelopes[taken..], &self.writer.chasers);
            let part = rest.split_inclusive(|envelope| chasers.wait_for(envelope)).next().unwrap_or(rest);
            let previous = stamp_before(taken, previous, envelopes);
            if let Some(count) = self.take_in_one_go(node, versions, previous, part) {
                return Some(taken + count);
            }
            taken += part.len();
            self.run_chasers(node, &envelopes[taken - 1]);
        }
        None
    }

    /// The same, with no requests between them.
    fn take_in_one_go(
        &mut self,
        node: &mut NodeContext,
        versions: Versions,
        previous: Option<Stamp>,
        envelopes: &[Envelope],
    ) -> Option<usize> {
        if versions.outrun(node, self.shard) {
            rare!("node: envelopes waited for the shared tables");
            return Some(0);
        }
        self.set_terms(node);
        let shard = &mut *self.shard;
        shard.set_clock(node.peers.stamp());
        shard.set_senders_shared_version(versions.shared);
        let game = node.game.as_mut().expect("it was admitted");
        let mut context = game.context(node.wall, node.shared.copy.as_ref(), shard.id(), Work::Background);
        let (mut repeated, mut waiting, uncommitted) = (None, None, shard.uncommitted_bytes());
        for (index, envelope) in envelopes.iter().enumerate() {
            match shard.receive(
                &mut context,
                stamp_before(index, previous, envelopes),
                envelope,
                versions.game,
            ) {
                Reception::Taken => {}
                Reception::Repeat => repeated = Some(envelope.from),
                Reception::Gap => break,
                Reception::Later => {
                    waiting = Some(index);
                    break;
                }
            }
        }
        if let Some(ack) = repeated.and_then(|source| shard.ack(source)) {
            send_ack(node, ack);
        }
        self.charge_zone(node, uncommitted);
        waiting
    }
}
