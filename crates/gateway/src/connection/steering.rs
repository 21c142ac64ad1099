//! Sends a client to the gateway that serves the zone it stands in.
//!
//! Any gateway can serve any client, so this is about cost alone: without it every gateway would mirror
//! every zone. A newcomer is sent on at once if it is far from this gateway's region, or if serving it would take new
//! mirrors. Anyone else is handed over at leisure, straight after a frame, when it has a fresh token. That goes for a
//! zone that this gateway shares, too, or a crowd would stay with whichever gateway had it first.
//!
//! A client whose edge cannot use its zone's gateway goes to the zone's standby. The edge is told of that beforehand.
//!
//! A client that no region claims, as in a small world, belongs where its edge would put it now. So a gateway that has
//! been away gets its share back. A client that is behind has no quiet moment, and goes once it is overdue.
//!
//! Regions only save mirrors, so they give way to lateness: a client that is being served stays while its gateway is prompter
//! than the one where it belongs. A crowd that gathers is then still spread when the directory splits its zone. Between two
//! that are equally full, a crowd that marches stays where it is too.
//!
//! A hand-over waits for the client's answers. An edge must assume that a call under way has run, and could then no
//! longer pass on a refusal (C1, C8). It also waits for a verdict of `onAdmit` that is outstanding. The next gateway may
//! need that verdict, and would then have to turn away a player whom this one can serve.

use super::{Connection, Farewell};
use crate::context::{Context, Services};
use crate::effects::Effect;
use crate::router::Router;
use std::time::Duration;
use zonedb_model::planted::Bug;
use zonedb_model::{EdgeId, GatewayId, Moment, SessionId, ShardId, rare};
use zonedb_protocol::{ClientMessage, Error, Frame, Hello};

/// A player who walks along a region's edge is not handed back and forth. One who has teleported goes at once.
const PATIENCE: Duration = Duration::from_secs(2);
/// When it is the border that has moved, this gateway has too much to do. The next needs only to have heard of it.
const PATIENCE_WITH_THE_MAP: Duration = Duration::from_millis(200);
/// A client that was sent here, and seems to belong elsewhere, may have been sent by a gateway with a newer map.
const PATIENCE_WITH_THE_SENT: Duration = Duration::from_secs(12);
/// A newcomer that belongs elsewhere waits this long for its answers. If its calls are then being declined, it is
/// served here, because a stopped shard must not stall its queries (L3). Otherwise the cluster is only slow, which
/// more mirrors would make worse, so it goes without its answers.
const PATIENCE_WITH_ANSWERS: Duration = Duration::from_millis(400);
/// A client that has had no quiet moment for this long after it was due goes without one.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);
/// The most messages that are set aside while such a client waits for its answers.
const HELD_MESSAGES_MAX: usize = 64;

#[cfg_attr(test, derive(Default))]
pub struct Steering {
    /// It has had no result here yet.
    may_bounce: bool,
    /// It came without a token, and has yet to be seen in a zone where it belongs.
    is_newcomer: bool,
    /// It came by a redirect, and has not yet been seen to belong here.
    was_sent: bool,
    /// The zone in which it last belonged here.
    belonged_in: Option<ShardId>,
    /// The standby that its edge was last told of, and the zone and the version of the map by which that was found.
    standby: Option<GatewayId>,
    standby_of: (Option<ShardId>, u64),
    /// When to hand it over.
    due: Option<Moment>,
    /// Until when it may wait for its answers, as a newcomer that belongs elsewhere.
    answers_due: Option<Moment>,
    /// It is overdue, and waits for its answers until then. What it sends meanwhile is left for its next gateway.
    held: Option<Box<(Moment, Vec<ClientMessage>)>>,
}

impl Steering {
    pub fn new(hello: &Hello) -> Self {
        Self {
            may_bounce: true,
            is_newcomer: hello.token.is_none(),
            was_sent: hello.redirected,
            belonged_in: None,
            standby: None,
            standby_of: (None, 0),
            due: None,
            answers_due: None,
            held: None,
        }
    }

    /// When the client is to be handed over, if it is. The outer `None` says that each turn must see to its steering.
    pub fn next_hand_over(&self) -> Option<Option<Moment>> {
        (!self.may_bounce && self.held.is_none()).then_some(self.due)
    }

    /// A client that is waiting for its first snapshot gets empty frames, which do not count.
    pub fn note_frame(&mut self, frame: &Frame) {
        self.may_bounce &= frame.frontier.is_empty();
    }

    /// Whether the client has ever stood in a zone that this gateway should serve it in.
    pub fn has_belonged(&self) -> bool {
        self.belonged_in.is_some()
    }

    /// Whether the client had better stay than go where it belongs, since that gateway has no more time. One that has had no result
    /// here goes all the same, or each prompt gateway would come to mirror the whole world.
    fn stays_away(&self, cx: &Context, edge: EdgeId, zone: Option<ShardId>, to: &Farewell) -> bool {
        let Farewell::HandOver(Ok(other)) = *to else { return false };
        let has_mirrors = || zone.is_some_and(|zone| cx.scheduler.has_many_in(zone) || cx.is_near(zone));
        // A thread whose streams wait for mirrors only seems prompt, and has no time for the far mirrors of one more.
        let stays = !self.may_bounce
            && (cx.metrics.queued_snapshots == 0 || zone.is_none() || has_mirrors())
            && cx.edges.is_better_than(cx.now, edge, other, has_mirrors)
            && !Bug::HandOverToLateGateways.is_planted();
        if stays {
            rare!("gateway: a client stays away from a gateway that is later");
        }
        stays
    }

    pub(super) fn is_leaving(&self, now: Moment) -> bool {
        self.due.is_some_and(|due| due <= now)
    }
}

impl Connection {
    /// Whether its edge is the one in this gateway's own process.
    pub fn is_direct(&self, gateway: GatewayId) -> bool {
        self.edge.process().0 == gateway.process().0
    }

    /// Where a client in `zone` should be, if not here.
    fn better_gateway(&self, cx: &Context, zone: ShardId) -> Option<Farewell> {
        if !cx.has_regions() || cx.first_plan.is_awaited() {
            return None;
        }
        let gateway = gateway_in(cx, (self.edge, self.session), zone, |_| true);
        gateway.filter(|gateway| *gateway != cx.config.id).map(|gateway| Farewell::HandOver(Ok(gateway)))
    }

    /// Where the client should be, if not here: by its region, or else by its edge's choice.
    fn destination(&self, cx: &Context) -> Option<Farewell> {
        if self.row_to_be_judged().is_some() {
            return None;
        }
        let claimed = self.claimed_zone(cx);
        let is_worth_it = |to: &Farewell| !self.steering.stays_away(cx, self.edge, claimed, to);
        if let Some(zone) = claimed {
            return self.better_gateway(cx, zone).filter(is_worth_it);
        }
        // It may yet turn out to be in a region. And a move would not help a client that waits for a shard.
        let waits = cx.has_regions() && self.stream.is_starting() || self.is_stalled();
        let choice = cx.edges.choice(self.edge, self.session).filter(|id| *id != cx.config.id && !waits);
        choice.map(|gateway| Farewell::HandOver(Ok(gateway))).filter(is_worth_it)
    }

    /// The client's zone, if that is in some gateway's region.
    fn claimed_zone(&self, cx: &Context) -> Option<ShardId> {
        self.zone().filter(|zone| cx.has_regions() && cx.map().regions.contains_key(zone))
    }

    /// Sends on a newcomer that should not be served here. Returns whether it is only waiting for its answers before
    /// it goes, in which case nothing should be done for its queries.
    #[inline]
    pub(super) fn bounce(
        &mut self,
        cx: &Context,
        router: &Router,
        lacks_mirrors: bool,
    ) -> Result<bool, Farewell> {
        if !self.steering.may_bounce || self.steering.was_sent {
            return Ok(false);
        }
        let is_foreign = |zone: &ShardId| {
            if lacks_mirrors { !cx.map().serves(cx.config.id, *zone) } else { !cx.is_near(*zone) }
        };
        let farewell = self.zone().filter(is_foreign).and_then(|zone| self.better_gateway(cx, zone));
        let Some(farewell) = farewell else { return Ok(false) };
        if self.calls.has_unanswered() {
            rare!("gateway: a newcomer waits for its answers before it is sent on");
            let waits = cx.now < *self.steering.answers_due.get_or_insert(cx.now + PATIENCE_WITH_ANSWERS);
            if waits || router.is_declining(self.client) {
                return Ok(waits);
            }
        }
        rare!("gateway: a newcomer is sent on");
        Err(farewell)
    }

    /// Tells the client's edge where the client belongs without this process, if that has changed.
    fn name_standby(&mut self, cx: &mut Context, zone: Option<ShardId>) {
        let (map, me) = (cx.map(), cx.config.id.process());
        if std::mem::replace(&mut self.steering.standby_of, (zone, map.version)) == (zone, map.version) {
            return;
        }
        if let Some(standby) =
            zone.and_then(|zone| gateway_in(cx, (self.edge, self.session), zone, |it| it.process() != me))
            && self.steering.standby.replace(standby) != Some(standby)
        {
            cx.effects.0.push(Effect::Standby(self.id, standby));
        }
    }

    pub(super) fn note_whether_astray(&mut self, cx: &mut Context) {
        let (zone, is_astray) = (self.zone(), self.destination(cx).is_some());
        let claimed = self.claimed_zone(cx);
        self.name_standby(cx, claimed);
        let is_undecided = self.row_to_be_judged().is_some() || cx.first_plan.is_awaited();
        let belongs = zone.is_some() && !is_astray && !is_undecided;
        let steering = &mut self.steering;
        if belongs {
            (steering.was_sent, steering.belonged_in) = (false, zone);
        }
        if let Some(zone) = zone.filter(|_| !is_astray && std::mem::take(&mut steering.is_newcomer)) {
            cx.scheduler.note_newcomer(zone);
        }
        let patience = || match claimed {
            _ if steering.was_sent => PATIENCE_WITH_THE_SENT,
            Some(zone) if !cx.is_near(zone) => Duration::ZERO,
            Some(zone) if steering.belonged_in == Some(zone) => PATIENCE_WITH_THE_MAP,
            _ => PATIENCE,
        };
        let due = is_astray.then(|| cx.now + patience());
        steering.due = due.map(|due| steering.due.map_or(due, |earlier| earlier.min(due)));
    }

    pub(super) fn hand_over(&self, cx: &Context, services: &mut Services) -> Result<(), Farewell> {
        // In mid-move the next gateway would have to mirror the zone that is being left.
        if !self.steering.is_leaving(cx.now)
            || self.calls.has_unanswered()
            || self.state.wants_turn()
            || !self.stream.is_settled()
        {
            return Ok(());
        }
        let farewell = self.destination(cx).filter(|_| services.hand_overs.take(cx.now));
        let Some(farewell) = farewell else { return Ok(()) };
        rare!("gateway: a client is handed over");
        Err(farewell)
    }

    /// Hands over a client that has had no quiet moment. Otherwise a gateway would keep everybody just when it has too much
    /// to do. One with a costly backlog first catches up or is cut here, since each move would give it more time to lose.
    #[inline]
    pub fn leave_if_overdue(&mut self, cx: &mut Context, services: &mut Services) -> Result<(), Farewell> {
        let is_overdue = self.steering.due.is_some_and(|due| due + OVERDUE_AFTER <= cx.now);
        if !is_overdue && self.steering.held.is_none() {
            return Ok(());
        }
        let is_free = !self.state.is_blocked()
            && !services.router.is_declining(self.client)
            && !self.has_costly_backlog(cx, &services.feeds)
            && !self.pace.depends_on_these_mirrors(&self.stream, &services.feeds, cx.now);
        let Some(farewell) = self.destination(cx).filter(|_| is_free) else {
            return Ok(self.release_held(cx, services)?);
        };
        if self.steering.held.is_none() && !services.hand_overs.take(cx.now) {
            return Ok(());
        }
        let held =
            self.steering.held.get_or_insert_with(|| (cx.now + PATIENCE_WITH_ANSWERS, Vec::new()).into());
        if cx.now < held.0 && self.calls.has_unanswered() {
            return Ok(());
        }
        rare!("gateway: a client is handed over without a quiet moment");
        Err(farewell)
    }

    /// Sets a message aside if the client is about to be handed over, and otherwise gives it back.
    #[inline]
    pub(super) fn hold_for_hand_over(
        &mut self,
        cx: &mut Context,
        services: &mut Services,
        message: ClientMessage,
    ) -> Result<Option<ClientMessage>, Error> {
        let Some((until, messages)) = self.steering.held.as_deref_mut() else { return Ok(Some(message)) };
        if cx.now < *until + PATIENCE_WITH_ANSWERS && messages.len() < HELD_MESSAGES_MAX {
            messages.push(message);
            return Ok(None);
        }
        self.release_held(cx, services).map(|()| Some(message))
    }

    /// The client stays for now, so what was set aside is taken up after all.
    fn release_held(&mut self, cx: &mut Context, services: &mut Services) -> Result<(), Error> {
        let Some(held) = self.steering.held.take() else { return Ok(()) };
        self.steering.due = self.steering.due.map(|_| cx.now);
        held.1.into_iter().try_for_each(|message| self.on_message(cx, services, message))
    }
}

/// A client's gateway in `zone`, among the allowed ones that its edge can use, and this one.
///
/// The edge knows better than the map which gateways run. A directory that has just started, or has been cut off,
/// lists only a few of them, and those would get everybody.
fn gateway_in(
    cx: &Context,
    (edge, session): (EdgeId, SessionId),
    zone: ShardId,
    is_allowed: impl Fn(GatewayId) -> bool,
) -> Option<GatewayId> {
    let Some(usable) = cx.edges.usable(edge) else {
        return cx.map().gateway_among(zone, session, is_allowed);
    };
    let me = cx.config.id;
    let is_usable = |id| is_allowed(id) && (id == me || usable.binary_search(&id).is_ok());
    cx.map().choose_gateway(zone, session, usable.iter().copied().chain([me]), is_usable)
}

/// Bug x-teleports-outlast-a-recovery.
#[test]
fn a_thread_with_a_queue_of_snapshots_keeps_no_far_client_from_a_late_gateway() {
    let (mut cx, edge, late) = (crate::testing::context_with_regions(), EdgeId(1), GatewayId(256));
    cx.edges.set_late(edge, vec![(late, zonedb_edge::Lateness::Full)]);
    let steering = Steering::default();
    let stays = [(0, 500), (1, 500), (1, 100)].map(|(queued, zone)| {
        cx.metrics.queued_snapshots = queued;
        steering.stays_away(&cx, edge, Some(ShardId(zone)), &Farewell::HandOver(Ok(late)))
    });
    assert_eq!(stays, [true, false, true]);
}
