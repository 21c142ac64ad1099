//! What a shard is told of gateways in a game without hooks.

use zonedb_model::{GatewayId, Moment, RowId, Timestamp, access};
use zonedb_shard::Gateways;

/// The game has no hooks, so no shard asks about gateways.
pub struct NoPlayers(pub Moment);

impl Gateways for NoPlayers {
    fn now(&self) -> Moment {
        self.0
    }

    fn have_all_acknowledged(&self, _: access::KickId) -> bool {
        true
    }

    fn is_heard(&self, _: GatewayId) -> bool {
        true
    }

    fn may_be_running(&self, _: GatewayId) -> bool {
        true
    }

    fn have_all_reported_since(&self, _: Timestamp) -> bool {
        true
    }

    fn warn_of_leaving(&self, _: RowId) -> bool {
        true
    }

    fn withdraw_warning(&self, _: RowId) {}

    fn is_unconfirmed(&self, _: RowId) -> bool {
        false
    }
}
