//! Requests that have got ahead of a row which they chase, and wait for it at the writer.
//!
//! Each runs just after its row's envelope, before anything can send the row on. Until then it has done nothing, so it is
//! like a request that the network has delayed: the shard checks its order and its first answer only when it runs.

use super::writer::Writing;
use crate::accounts::REQUEST_OVERHEAD;
use crate::context::NodeContext;
use std::time::Duration;
use zonedb_format::request::{Ask, Awaited, Chase, Decline, Reply, Request};
use zonedb_format::{Message, Peer};
use zonedb_model::usage::Cost;
use zonedb_model::{Moment, rare};
use zonedb_shard::Envelope;

/// A gateway sends a request again after twice as long.
const WAIT_MAX: Duration = Duration::from_millis(250);
const WAITING_MAX: usize = 256;
const WAITING_PER_CALLER: usize = 32;
/// A call with larger arguments does not wait.
const ARGS_BYTES_MAX: usize = 16 << 10;

/// The waiting requests, oldest first, each with the end of its wait.
#[derive(Default)]
pub struct Chasers(Vec<(Moment, Peer, Request)>);

impl Chasers {
    /// Keeps a request whose row has not arrived, if it chases that row and there is room. Returns whether it did.
    pub fn keep(&mut self, now: Moment, asker: Peer, request: &Request) -> bool {
        let Some(awaited) = request.awaiting.filter(|it| it.chase == Chase::Begun) else { return false };
        let own = self.0.iter().filter(|(.., other)| other.identity() == request.identity());
        if self.0.len() >= WAITING_MAX
            || own.count() >= WAITING_PER_CALLER
            || matches!(&request.ask, Ask::Call(call) if call.args.view().bytes().len() > ARGS_BYTES_MAX)
        {
            return false;
        }
        rare!("node: a request waits for the row that it chases");
        let awaiting = Some(Awaited { chase: Chase::HasWaited, ..awaited });
        self.0.push((now + WAIT_MAX, asker, Request { awaiting, ..request.clone() }));
        true
    }

    pub fn wait_for(&self, envelope: &Envelope) -> bool {
        self.0.iter().any(|(.., request)| awaits(request, envelope))
    }

    /// The writer has been deposed. None of these has run, so they may be declined.
    pub fn dismiss(self, node: &mut NodeContext) {
        self.0
            .iter()
            .for_each(|(_, asker, request)| decline(node, *asker, request, Decline::NotWriter(None)));
    }
}

fn awaits(request: &Request, envelope: &Envelope) -> bool {
    request.awaiting.is_some_and(|it| (it.receipt.from, it.receipt.seq) == (envelope.from, envelope.seq))
}

fn decline(node: &mut NodeContext, asker: Peer, request: &Request, why: Decline) {
    node.metrics.declined += 1;
    node.send(asker, Message::Reply(Reply::new(request.ticket, Err(why))));
}

impl Writing<'_> {
    /// Runs the requests that wait for this envelope. Their callers pay, and they share the slice for timers and messages.
    pub(super) fn run_chasers(&mut self, node: &mut NodeContext, envelope: &Envelope) {
        let due: Vec<_> =
            self.writer.chasers.0.extract_if(.., |(.., request)| awaits(request, envelope)).collect();
        for (_, asker, request) in due {
            let taken = match node.game.as_ref().is_some_and(|game| game.scheduler.is_slice_used()) {
                true => Err(Decline::Early),
                false => node.check_arrival(&request).and_then(|()| self.on_request(node, asker, &request)),
            };
            let bytes = taken.unwrap_or_else(|why| {
                decline(node, asker, &request, why);
                0
            });
            let cost = node.charge(request.shard, request.identity(), Cost { time: REQUEST_OVERHEAD, bytes });
            node.game.iter_mut().for_each(|game| game.scheduler.use_slice(cost.time));
        }
    }

    /// Declines the requests that have waited in vain. Returns when the next wait ends.
    pub(super) fn expire_chasers(&mut self, node: &mut NodeContext) -> Option<Moment> {
        let waiting = &mut self.writer.chasers.0;
        let count = waiting.partition_point(|(until, ..)| *until <= node.now);
        for (_, asker, request) in waiting.drain(..count) {
            decline(node, asker, &request, Decline::NotArrived);
        }
        waiting.first().map(|(until, ..)| *until)
    }
}
