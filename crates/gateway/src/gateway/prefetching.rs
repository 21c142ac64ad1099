//! Fetches the memory that the next calls and replies will need. Nothing here has any effect but on speed.
//!
//! Between two calls of one client, its connection and its row's route have left the processor's cache, and those misses
//! would be most of what a call costs. Each pass below follows one more pointer for a whole batch, so the misses of a
//! batch are waited for together.

use super::Gateway;
use crate::effects::ConnectionId;
use zonedb_format::request::Reply;

impl Gateway {
    /// Announces a few messages of clients. See [`zonedb_model::PREFETCH_BATCH`].
    pub fn prefetch_callers(&mut self, ids: impl Iterator<Item = ConnectionId> + Clone) {
        let Some(services) = &self.services else { return };
        ids.clone().for_each(|id| self.clients.prefetch_caller(id));
        for id in ids {
            self.clients.peek_named(id).inspect(|connection| connection.prefetch_call(&services.router));
        }
    }

    /// Announces a few replies of nodes.
    pub fn prefetch_replies<'a>(&self, replies: impl Iterator<Item = &'a Reply> + Clone) {
        let Some(services) = &self.services else { return };
        services.router.prefetch_replies(replies, |client| self.clients.prefetch_for_call(client.slot));
    }
}
