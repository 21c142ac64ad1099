//! The news of players' comings and goings that this gateway still owes their shards.
//!
//! None is ever dropped: a lease that nobody closes would keep its player online for as long as this gateway
//! runs. So the bound is kept at the door. While `is_full`, the gateway takes no new connections.

use crate::connection::ClientId;
use std::collections::VecDeque;
use zonedb_model::Moment;
use zonedb_model::map::LEASE;
use zonedb_model::request::Presence;

/// Each of these may be tried for seconds, so a shard that is down must not get all its players' at once.
const RETRIES_AN_UPKEEP: usize = 64;

pub type News = (ClientId, Presence);

#[derive(Default)]
pub struct Presences {
    /// Players whose connections have closed, and when each goes offline unless it has come back.
    leaving: VecDeque<(Moment, News)>,
    failed: VecDeque<News>,
}

impl Presences {
    pub fn is_full(&self, limit: usize) -> bool {
        self.leaving.len() + self.failed.len() >= limit
    }

    pub fn leave(&mut self, now: Moment, news: News) {
        self.leaving.push_back((now + LEASE, news));
    }

    pub fn retry(&mut self, news: News) {
        self.failed.push_back(news);
    }

    /// What to send at this upkeep.
    pub fn take_due(&mut self, now: Moment) -> impl Iterator<Item = News> {
        let left = self.leaving.drain(..self.leaving.partition_point(|(until, _)| *until <= now));
        let retries = self.failed.drain(..self.failed.len().min(RETRIES_AN_UPKEEP));
        left.map(|(_, news)| news).chain(retries)
    }
}
