//! Finds the streams that have long gone without their news, for the driver's log.

use super::Gateway;
use std::time::Duration;
use zonedb_model::Moment;

impl Gateway {
    /// How many streams have waited for longer than `limit`, with the longest wait and that stream's state.
    /// It reads every connection, so call it seldom.
    pub fn starved_streams(&mut self, now: Moment, limit: Duration) -> Option<(usize, Duration, String)> {
        let feeds = &self.services.as_ref()?.feeds;
        let waits = self
            .clients
            .read_each(|it| (it.wait(now, feeds), it.client), |it| (it.wait(now, feeds), it.client));
        let starved = Vec::from_iter(waits.filter(|(wait, _)| *wait > limit));
        let &(wait, client) = starved.iter().max_by_key(|(wait, _)| *wait)?;
        let state = match self.clients.parked(client) {
            Some(parked) => parked.describe_wait(now, feeds),
            None => self.clients.peek(client)?.describe_wait(now, feeds),
        };
        Some((starved.len(), wait, state))
    }
}
