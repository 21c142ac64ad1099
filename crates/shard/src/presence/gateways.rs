//! What a writer knows of the gateways when it reviews leases and kicks.

use crate::writer::waits::{Step, Waits};
use zonedb_format::shard::stopwatch::Reading;
use zonedb_model::access::KickId;
use zonedb_model::{GatewayId, Moment, RowId, Timestamp};

/// What a writer's node knows of the gateways.
pub trait Gateways {
    /// The node's steady clock.
    fn now(&self) -> Moment;

    /// Whether this gateway is reporting to the node.
    fn is_heard(&self, gateway: GatewayId) -> bool;

    /// Whether this gateway may have served a client within the last `LEASE`, by all that the node and the directory know.
    fn may_be_running(&self, gateway: GatewayId) -> bool;

    /// Whether every running gateway has made a report just now, and at `time` or later by the writer's clock.
    fn have_all_reported_since(&self, time: Timestamp) -> bool;

    /// Whether any gateway's last report has a connection of this player that no shard had confirmed.
    fn is_unconfirmed(&self, row: RowId) -> bool;

    /// Warns the gateways that this player is about to be seen off. Returns whether every running gateway has been
    /// warned, so that none can welcome the player now unless its last report has the connection.
    fn warn_of_leaving(&self, row: RowId) -> bool;

    /// The player has come back, or has been seen off.
    fn withdraw_warning(&self, row: RowId);

    /// Whether every running gateway has told this node that it has taken this kick.
    fn have_all_acknowledged(&self, kick: KickId) -> bool;
}

/// What a writer judges leases by.
#[derive(Clone, Copy)]
pub struct Review<'a> {
    pub wall: Timestamp,
    pub steady: Reading,
    pub gateways: &'a dyn Gateways,
    /// The version of the game, unless that is paused.
    pub game_in_play: Option<u64>,
    /// The row's disconnect hook has lately thrown or gone beyond a limit.
    pub is_resting: bool,
}

impl Review<'_> {
    /// This review, as it applies to one row.
    pub fn for_row(self, row: RowId, waits: &Waits) -> Self {
        Self { is_resting: waits.is_asleep(&Step::Disconnect(row)), ..self }
    }
}
