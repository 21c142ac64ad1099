//! A subscription whose result is dropped for a migration goes on getting its events (S8).
//!
//! Its query stays live as a *listener*, and a second query with the same id waits for the snapshot. A listener is walked
//! as before, and its sections keep only their events. Those need no migrated row, unless that row aims the query. The
//! snapshot's frame walks the listener for the last time, so no event falls between the two.

use super::live::LiveQueries;
use super::{Query, Stream};
use zonedb_protocol::{Ops, Section, SubscriptionId};

/// Makes a listener of a live query that has met a row which lacks a migration. Returns false if it cannot be one.
pub(super) fn begin(stream: &mut Stream, id: SubscriptionId) -> bool {
    let may_listen = stream.takes_events_without_rows && stream.spans_migration == Some(id);
    let is_it = |it: &&mut Query| it.subscription.id == id && it.plan.has_events && !it.is_listener;
    let Some(query) = stream.live.iter_mut().find(is_it).filter(|_| may_listen) else { return false };
    query.is_listener = true;
    let (subscription, plan) = (query.subscription.clone(), query.plan.clone());
    stream.spans_migration = None;
    stream.start(subscription, plan);
    true
}

/// Gives a section to each listener that a frame lists in `ended`, which is how its client knows it for one.
pub(super) fn announce(live: &LiveQueries, ended: &[SubscriptionId], sections: &mut Vec<Section>) {
    for id in live.iter().filter(|it| it.is_listener).map(|it| it.subscription.id) {
        if ended.contains(&id) && sections.iter().all(|section| section.subscription != id) {
            sections.push(Section { subscription: id, fresh: false, ops: Ops::default() });
        }
    }
}
