//! What a node would give to the shards of a test.

use zonedb_format::request::Call;
use zonedb_model::logic::Logic;
use zonedb_model::schema::Schema;
use zonedb_model::*;
use zonedb_shard::Context;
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

/// The context of a shard that runs the first version of a game.
pub fn context<'a>(wall: Timestamp, schema: &'a Schema, logic: &'a mut dyn Logic) -> Context<'a> {
    Context { wall, game_version: 1, schema, logic, shared: None, ticks_from: Some(Timestamp(0)) }
}

/// A call from a caller that has one session and no claims.
pub fn new_call(now: Moment, (caller, number): (Key, u64), row: RowId, name: &str, args: Cells) -> Call {
    Call {
        id: CallId { caller, session: SessionId(caller.0), number },
        row,
        name: name.into(),
        args,
        after: None,
        arrival: None,
        settled_below: number,
        born: Timestamp(now.0),
        searched: None,
        game_version: 1,
        claims: None,
    }
}
