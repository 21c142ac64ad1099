//! Sends a client to the gateway that serves the zone it stands in.
//!
//! Any gateway can serve any client, so this is about cost alone: without it every gateway would mirror
//! every zone. A newcomer is sent on at once only if serving it would take new mirrors. Anyone else is
//! handed over at leisure, straight after a frame, when it has a fresh token and no call in the air. That goes
//! for a zone that this gateway shares, too, or a crowd would stay with whichever gateway had it first.

use super::{Connection, Farewell};
use crate::context::{Context, Services};
use std::time::Duration;
use zonedb_model::{Moment, ShardId, rare};

/// A player who walks along a region's edge is not handed back and forth. One who has teleported goes at once.
const PATIENCE: Duration = Duration::from_secs(2);
/// A client that was sent here, and seems to belong elsewhere, may know better: that gateway may be dead.
const PATIENCE_WITH_THE_SENT: Duration = Duration::from_secs(12);

pub struct Steering {
    /// It has had no frame here yet, and was not sent here.
    may_bounce: bool,
    /// It came by a redirect, and has not yet been seen to belong here.
    was_sent: bool,
    /// When to hand it over.
    due: Option<Moment>,
}

impl Steering {
    pub fn new(redirected: bool) -> Self {
        Self { may_bounce: !redirected, was_sent: redirected, due: None }
    }

    pub fn note_frame(&mut self) {
        self.may_bounce = false;
    }
}

impl Connection {
    /// Where a client in `zone` should be, if not here.
    fn better_gateway(&self, cx: &Context, zone: ShardId) -> Option<Farewell> {
        let (map, me) = (cx.map(), cx.config.id);
        if !cx.has_regions() {
            return None;
        }
        let gateway = map.gateway_for(zone, self.session).filter(|gateway| *gateway != me)?;
        Some(Farewell::Redirect(map.gateways.get(&gateway)?.url.clone()))
    }

    /// For a client whose stream needs mirrors that this gateway does not have.
    pub(super) fn bounce(&self, cx: &Context) -> Result<(), Farewell> {
        let zone = self.zone().filter(|_| self.steering.may_bounce);
        let zone = zone.filter(|zone| !cx.map().serves(cx.config.id, *zone));
        let Some(farewell) = zone.and_then(|zone| self.better_gateway(cx, zone)) else {
            return Ok(());
        };
        rare!("gateway: a newcomer is sent on");
        Err(farewell)
    }

    pub(super) fn note_whether_astray(&mut self, cx: &Context) {
        let is_astray = self.zone().and_then(|zone| self.better_gateway(cx, zone)).is_some();
        self.steering.was_sent &= is_astray || self.zone().is_none();
        let patience = |zone| match self.steering.was_sent {
            true => PATIENCE_WITH_THE_SENT,
            false if cx.is_near(zone) => PATIENCE,
            false => Duration::ZERO,
        };
        let due = self.zone().filter(|_| is_astray).map(|zone| cx.now + patience(zone));
        self.steering.due = due.map(|due| self.steering.due.map_or(due, |earlier| earlier.min(due)));
    }

    pub(super) fn is_leaving(&self, now: Moment) -> bool {
        self.steering.due.is_some_and(|due| due <= now)
    }

    pub(super) fn hand_over(&self, cx: &Context, services: &mut Services) -> Result<(), Farewell> {
        // In mid-move the next gateway would have to mirror the zone that is being left.
        if !self.is_leaving(cx.now)
            || self.has_unanswered_calls()
            || self.is_urgent
            || !self.stream.is_settled()
        {
            return Ok(());
        }
        let farewell = self.zone().and_then(|zone| self.better_gateway(cx, zone));
        let Some(farewell) = farewell.filter(|_| services.hand_overs.take(cx.now)) else { return Ok(()) };
        rare!("gateway: a client is handed over");
        Err(farewell)
    }
}
