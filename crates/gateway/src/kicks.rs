//! The kicks that a gateway has lately been sent, for the sake of clients that were between two gateways then.
//!
//! A writer repeats a kick until every gateway has it. A client misses it only if its old gateway has acknowledged it
//! and the `Goodbye` was lost, and its edge then brings it here within `EDGE_HOLD`. An edge that has been taken over may bring
//! it at any time, so a kick is kept until every record of an earlier admission has expired.
//! A gateway is not sent the kicks from before the nodes knew it, so it goes by no record that one of those may concern.

use std::collections::VecDeque;
use std::time::Duration;
use zonedb_edge::CLOCKS_DIFFER_BY;
use zonedb_format::map::{EDGE_HOLD, GATEWAY_HOLD, PARTITION_HOLD};
use zonedb_model::access::KickId;
use zonedb_model::{FastMap, Key, Moment, Stamp};

/// The old gateway may have been cut off, and have served the client for some time after this one had the kick.
const MAY_BE_MISSED_FOR: Duration = PARTITION_HOLD.saturating_add(GATEWAY_HOLD).saturating_add(EDGE_HOLD);
/// How long a gateway's record of an admission is good. It allows for a late renewal, and for clocks that differ.
pub const ADMISSION_LASTS: Duration = Duration::from_secs(60);
/// A record says nothing of the kicks that were made this long before its time, or later.
const RECORD_MAY_MISS: Duration = MAY_BE_MISSED_FOR.saturating_add(CLOCKS_DIFFER_BY);
const KEPT_FOR: Duration = RECORD_MAY_MISS.saturating_add(ADMISSION_LASTS);

#[derive(Default)]
pub struct RecentKicks {
    /// Each player's latest, and when it last came.
    latest: FastMap<Key, (Stamp, Moment)>,
    arrivals: VecDeque<(Moment, Key)>,
    /// Since then every node has known this gateway, and so has sent it every kick.
    complete_since: Option<Moment>,
}

impl RecentKicks {
    pub fn note(&mut self, now: Moment, KickId { player, stamp }: KickId) {
        let latest = self.latest.entry(player).or_insert((stamp, now));
        *latest = (latest.0.max(stamp), now);
        self.arrivals.push_back((now, player));
    }

    pub fn upkeep(&mut self, now: Moment, is_known_to_nodes: bool) {
        self.complete_since = is_known_to_nodes.then(|| self.complete_since.unwrap_or(now));
        while let Some((came, player)) = self.arrivals.pop_front_if(|(came, _)| now - *came > KEPT_FOR) {
            if self.latest.get(&player).is_some_and(|(_, last)| *last == came) {
                self.latest.remove(&player);
            }
        }
    }

    /// Whether a connection of this player may yet come that has missed a kick.
    pub fn concern(&self, now: Moment, player: Key) -> bool {
        self.latest.get(&player).is_some_and(|(_, came)| now - *came <= MAY_BE_MISSED_FOR)
    }

    /// Whether a client that has come here at `came` can have missed no kick since it was admitted.
    /// Its record of that admission was then `age` old.
    pub fn spare(&self, player: Key, admitted: Stamp, came: Moment, age: Duration) -> bool {
        self.complete_since.is_some_and(|since| since + RECORD_MAY_MISS + age <= came)
            && self.latest.get(&player).is_none_or(|(kicked, _)| *kicked < admitted)
    }
}
