//! Sends a client to the gateway that serves the zone it stands in.
//!
//! Any gateway can serve any client, so this is about cost alone: without it every gateway would mirror
//! every zone. A newcomer is sent on at once only if serving it would take new mirrors. Anyone else is
//! handed over at leisure, straight after a frame, when it has a fresh token and no call in the air.

use super::{Connection, Farewell};
use crate::context::{Context, Services};
use std::time::Duration;
use zonedb_model::{Moment, ShardId, rare};

/// Every gateway can mirror a world this small, and clients that arrive at random are spread evenly.
const SMALL_WORLD_ZONES: usize = 16;
/// A player who walks along a region's edge is not handed back and forth.
const PATIENCE: Duration = Duration::from_secs(2);
/// A client that was sent here, and seems to belong elsewhere, may know better: that gateway may be dead.
const PATIENCE_WITH_THE_SENT: Duration = Duration::from_secs(12);

pub struct Steering {
    /// It has had no frame here yet, and was not sent here.
    may_bounce: bool,
    /// It came by a redirect, and has not yet been seen to belong here.
    was_sent: bool,
    astray_since: Option<Moment>,
}

impl Steering {
    pub fn new(redirected: bool) -> Self {
        Self { may_bounce: !redirected, was_sent: redirected, astray_since: None }
    }

    pub fn note_frame(&mut self) {
        self.may_bounce = false;
    }
}

impl Connection {
    /// Where a client in `zone` should be, if not here.
    fn better_gateway(&self, cx: &Context, zone: ShardId, is_full: bool) -> Option<Farewell> {
        let (map, me) = (cx.map(), cx.config.id);
        if !cx.config.steers
            || map.world.grid.zone_count() <= SMALL_WORLD_ZONES
            || (map.serves(me, zone) && !is_full)
        {
            return None;
        }
        let gateway = map.gateway_for(zone, self.session).filter(|gateway| *gateway != me)?;
        Some(Farewell::Redirect(map.gateways.get(&gateway)?.url.clone()))
    }

    /// For a client whose stream needs mirrors that this gateway does not have.
    pub(super) fn bounce(&self, cx: &Context) -> Result<(), Farewell> {
        let zone = self.zone().filter(|_| self.steering.may_bounce);
        let Some(farewell) = zone.and_then(|zone| self.better_gateway(cx, zone, false)) else {
            return Ok(());
        };
        rare!("gateway: a newcomer is sent on");
        Err(farewell)
    }

    pub(super) fn note_whether_astray(&mut self, cx: &Context, services: &Services) {
        let is_astray =
            self.zone().and_then(|zone| self.better_gateway(cx, zone, services.is_full)).is_some();
        self.steering.was_sent &= is_astray || self.zone().is_none();
        self.steering.astray_since = self.steering.astray_since.or(Some(cx.now)).filter(|_| is_astray);
    }

    pub(super) fn hand_over(&self, cx: &Context, services: &mut Services) -> Result<(), Farewell> {
        let patience = if self.steering.was_sent { PATIENCE_WITH_THE_SENT } else { PATIENCE };
        let is_due = self.steering.astray_since.is_some_and(|since| cx.now - since > patience);
        if !is_due || self.has_unanswered_calls() || self.is_urgent {
            return Ok(());
        }
        let farewell = self.zone().and_then(|zone| self.better_gateway(cx, zone, services.is_full));
        let Some(farewell) = farewell.filter(|_| services.hand_overs.take(cx.now)) else { return Ok(()) };
        rare!("gateway: a client is handed over");
        Err(farewell)
    }
}
