//! A subscription whose result is dropped for a migration goes on getting its events (S8).
//!
//! Its query stays live as a *listener*, and a second query with the same id waits for the snapshot. A listener is walked
//! as before, and its sections keep only their events. Those need no migrated row, unless that row aims the query. The
//! snapshot's frame walks the listener for the last time, so no event falls between the two.
//!
//! A redefined query is no longer live, and its old plan may show what the new game hides. So its new plan is bound at the
//! frontier, as a *successor*, which becomes the listener if the next frame has to drop the result.

use super::binding::{Binding, Target};
use super::follow::Anchor;
use super::live::LiveQueries;
use super::verify::search_reaches_of;
use super::{Query, Stream};
use crate::plan::{Plan, Selection};
use zonedb_model::Grid;
use zonedb_model::schema::Schema;
use zonedb_protocol::{Ops, Section, Subscription, SubscriptionId};

/// The listener that a redefined query would be at the stream's frontier. It is good until the next frame.
pub(super) struct Successor {
    pub query: Query,
    anchors: Vec<Anchor>,
    grid: Grid,
}

impl Successor {
    /// There is none unless the stream knows, at its frontier, all that the new plan is aimed by, and reads all its zones.
    pub fn new(
        stream: &Stream,
        subscription: &Subscription,
        plan: &Plan,
        (schema, grid): (&Schema, &Grid),
    ) -> Option<Self> {
        let needs_rows = |it: &Selection| it.limit.is_some() || it.reads_columns();
        if !(stream.takes_events_without_rows && plan.has_events)
            || stream.is_unverified
            || plan.selections.iter().any(needs_rows)
        {
            return None;
        }
        let is_it = |query: &Query| query.subscription.id == subscription.id;
        let (old, known) = match stream.successors.iter().find(|it| is_it(&it.query)) {
            Some(earlier) => (&earlier.query, &earlier.anchors[..]),
            None => (stream.live.iter().find(|it| is_it(it))?, &stream.anchors[..]),
        };
        // It will judge events from before the publish, and no migration has made those fit for another filter.
        if plan.event_filters(schema) != old.plan.event_filters(schema) {
            return None;
        }
        let anchor = |row| known.iter().find(|it| it.row == row).copied();
        let anchors = plan.anchors().map(anchor).collect::<Option<_>>()?;
        let was_centre = |row| old.aimed().any(|(it, _)| it.walks_with().is_some_and(|(old, _)| old == row));
        let bind = |selection: &Selection| {
            let target = Target::new(selection, |row| anchor(row)?.site(), None, &[], grid);
            let is_known = selection.walks_with().is_none_or(|(row, _)| was_centre(row))
                && target.region().zones(grid).all(|zone| stream.frontier.contains(zone));
            is_known.then(|| Binding { target, ..Binding::default() })
        };
        let bindings = plan.selections.iter().map(bind).collect::<Option<_>>()?;
        let query = Query { is_listener: true, ..Query::new(subscription.clone(), plan.clone(), bindings) };
        Some(Self { query, anchors, grid: *grid })
    }
}

/// Makes a redefined query's successor live, if it has one.
pub(super) fn succeed(stream: &mut Stream, id: SubscriptionId) {
    let found = stream.successors.extract_if(.., |it| it.query.subscription.id == id).next();
    let Some(Successor { query, anchors, grid }) = found else { return };
    for anchor in anchors {
        if let Err(place) = stream.anchors.binary_search_by_key(&anchor.row, |it| it.row) {
            stream.anchors.insert(place, anchor);
        }
    }
    search_reaches_of(stream, &query, &grid);
    let place = stream.live.partition_point(|other| other.subscription.id < id);
    stream.live.insert(place, query);
}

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
