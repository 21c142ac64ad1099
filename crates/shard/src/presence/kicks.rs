//! How long a kick is repeated and remembered.

use crate::presence::gateways::{Gateways, Review};
use zonedb_format::map::GATEWAY_HOLD;
use zonedb_format::shard::leases::PendingKick;
use zonedb_model::LEASE;
use zonedb_model::planted::Bug;

/// Whether a gateway has yet to acknowledge it.
pub fn is_undelivered(pending: &PendingKick, gateways: &dyn Gateways) -> bool {
    !gateways.have_all_acknowledged(pending.kick.id) && !Bug::SendKickOnce.is_planted()
}

pub fn needs_review(pending: &PendingKick, review: Review) -> bool {
    is_undelivered(pending, review.gateways)
        || pending.age.read(review.steady) >= LEASE
        || pending.age != pending.age.running(review.steady, LEASE)
}

/// `None` once it can be forgotten. It outlasts its last repeat by long enough for an edge to move a client whose
/// gateway has acknowledged the kick and then died.
pub fn reviewed(
    mut pending: PendingKick,
    Review { steady, gateways, .. }: Review,
) -> Option<Box<PendingKick>> {
    let most = LEASE - GATEWAY_HOLD;
    pending.age = match is_undelivered(&pending, gateways) && pending.age.read(steady) >= most {
        true => pending.age.at_most(most, steady).stopped(steady),
        false => pending.age.running(steady, LEASE),
    };
    (pending.age.read(steady) < LEASE).then(|| pending.into())
}
