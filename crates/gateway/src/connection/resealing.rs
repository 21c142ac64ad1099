//! Keeps the date in a client's token recent, so that it need not queue when it reconnects.
//!
//! A stream's seal is renewed about once a second while its shards change. In quiet ones, it takes a frame of its own.

use crate::context::Context;
use std::time::Duration;
use zonedb_model::{Moment, SessionId};
use zonedb_views::stream::{SealWatch, Stream};

/// A seal that has lasted from one check to the next is renewed, so none gets much older than twice this.
const CHECK_EVERY: Duration = Duration::from_secs(30);

/// When a stream's seal is next checked.
pub struct Resealing {
    due: Moment,
    seal: SealWatch,
}

impl Resealing {
    /// Those who have come together are checked at different times.
    pub fn new(now: Moment, session: SessionId) -> Self {
        Self {
            due: now + Duration::from_millis(session.0 % CHECK_EVERY.as_millis() as u64),
            seal: SealWatch::default(),
        }
    }

    /// Call it at each upkeep of a stream that can get frames.
    pub fn check(&mut self, cx: &Context, stream: &mut Stream) {
        if cx.now >= self.due && cx.date_of_seals().is_some() {
            self.due = cx.now + CHECK_EVERY;
            self.seal.renew_if_unchanged(stream);
        }
    }
}
