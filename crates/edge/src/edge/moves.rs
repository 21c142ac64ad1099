//! Which gateway a client is attached to, and how that changes.
//!
//! An edge does not know where a player stands. It gives a client to any gateway, and that gateway names a better
//! one if there is one. Each gateway also names a client's standby beforehand, so a failover takes one hop.

use super::Edge;
use super::MoveReason;
use super::table::Slot;
use crate::Dismissal;
use crate::gateways::Gateway;
use crate::limits::{ASK_AGAIN_AFTER, CHECK_EVERY, LAST_CHANCE, REFUSALS_WAIT_MAX, RETURNS_MAX};
use crate::link::Route;
use crate::session::{Session, another_world};
use zonedb_format::map::WELCOME_WAIT_MAX;
use zonedb_model::planted::Bug;
use zonedb_model::{GatewayId, rare};
use zonedb_protocol::{Error, ServerMessage};

impl Edge {
    /// Attaches a client to some usable gateway, or leaves it to wait for one.
    pub(super) fn attach_anywhere(&mut self, slot: Slot) {
        // Nothing else would end the wait. A gateway that delays the `Welcome` for too long turns the client away.
        let any = |edge: &mut Self| {
            let session = edge.sessions.get(slot)?;
            edge.gateways.pick(session.affinity(), None, |id, _| !session.declined_by.contains(&id))
        };
        match self.pick_gateway(slot).or_else(|| any(self)) {
            Some(gateway) => self.attach(slot, gateway, false),
            None => self.detached.push(slot),
        }
    }

    /// A gateway that may delay the `Welcome` is the last resort, and is not picked for a client whose answers are
    /// already waiting for one (C8). For `onAdmit` or a claim, every gateway would delay one that another has turned away.
    fn pick_gateway(&mut self, slot: Slot) -> Option<GatewayId> {
        self.pick_among(slot, |_| true)
    }

    fn pick_among(&mut self, slot: Slot, is_allowed: impl Fn(&Gateway) -> bool) -> Option<GatewayId> {
        let session = self.sessions.get(slot)?;
        let home = self.config.home.as_ref().map(|(id, _)| *id);
        // One gateway screens all of a session's hellos, at whichever edge, so that it knows when the first came.
        let will_wait = session.ticket.is_some() && !session.has_token();
        let preferred = session.standby.filter(|_| !self.config.redirects).or(home).filter(|_| !will_wait);
        let was_declined = !session.declined_by.is_empty();
        let pick = |accepts_delay: bool| {
            self.gateways.pick(session.affinity(), preferred, |id, gateway| {
                let awaits_admission = was_declined && session.replies_await_shard(&gateway.schema);
                !session.declined_by.contains(&id)
                    && (accepts_delay || !gateway.may_delay)
                    && !awaits_admission
                    && is_allowed(gateway)
                    && session.fits(gateway.history)
            })
        };
        // An edge that redirects forwards as little as it can, so it begins with its own gateway in any case.
        pick(self.config.redirects).or_else(|| pick(!session.has_early_replies()))
    }

    /// Picks a gateway for a client that every usable gateway has turned away: the one that was asked longest ago.
    /// Its reason may have passed, and a client that waits for a shard there loses nothing by staying with this edge.
    /// A client that has not been welcomed goes back only to a gateway that will not make it wait for that again (C8).
    fn pick_again(&mut self, slot: Slot) -> Option<GatewayId> {
        let session = self.sessions.get(slot).filter(|session| session.returns < RETURNS_MAX)?;
        let delays = |id| {
            self.gateways
                .iter()
                .filter(|(other, _)| *other == id)
                .any(|(_, gateway)| gateway.may_delay || session.replies_await_shard(&gateway.schema))
        };
        let candidates = self.gateways.usable().filter(|id| session.is_welcomed() || !delays(*id));
        let asked = candidates.filter_map(|id| Some((session.asked_at(id)?, id)));
        let (_, id) = asked.min().filter(|(at, _)| self.now - *at >= ASK_AGAIN_AFTER)?;
        rare!("edge: a client goes back to a gateway that has turned it away");
        Some(id)
    }

    pub(super) fn attach_detached(&mut self) {
        for slot in std::mem::take(&mut self.detached) {
            let is_detached =
                |it: &&mut Session| it.attachment.is_none() && !self.logins.is_waiting(it.ticket);
            if let Some(session) = self.sessions.get(slot).filter(is_detached) {
                session.forget_declines();
                self.attach_anywhere(slot);
            }
        }
    }

    /// Closes the client instead if that gateway is of another world.
    fn attach(&mut self, slot: Slot, id: GatewayId, was_sent: bool) {
        let history = self.gateways.get(id).expect("it is usable").history;
        if self.sessions.get(slot).is_some_and(|session| !session.fits(history)) {
            return self.close(slot, ServerMessage::Goodbye(another_world()));
        }
        let route = self.sessions.new_route(slot);
        self.gateways.get(id).expect("it is usable").clients += 1;
        self.sessions.get(slot).expect("it is being moved").attach(
            id,
            route,
            self.config.limits.client_credit_bytes,
        );
        if self.sessions.get(slot).is_some_and(|session| session.may_be_served_until.is_some()) {
            self.awaiting_welcome.push((slot, id, route));
        }
        self.with(slot, |session, out| session.resume(history, was_sent, out));
    }

    /// Gives a last chance to the players that must soon be closed because their new gateway has not welcomed them.
    pub(super) fn move_unwelcomed(&mut self) {
        for (slot, id, route) in std::mem::take(&mut self.awaiting_welcome) {
            if !self.sessions.is_attached(id, route) {
                continue;
            }
            let session = self.sessions.get(slot).expect("it is attached");
            if session.attachment.as_ref().is_some_and(|attachment| attachment.is_welcomed) {
                continue;
            }
            // A gateway that gives up refuses the calls that waited with the client, while a move leaves their outcome
            // unknown (C8). So the edge lets the gateway give up first, if that leaves time for another.
            let refused_by = session.attached_at + WELCOME_WAIT_MAX + 2 * CHECK_EVERY;
            let awaits_refusals = |until| {
                session.unanswered_bytes() > 0
                    && self.now < refused_by
                    && refused_by + LAST_CHANCE / 2 <= until
            };
            let is_due = session
                .may_be_served_until
                .is_some_and(|until| self.now + LAST_CHANCE >= until && !awaits_refusals(until))
                && self.now - session.attached_at >= LAST_CHANCE / 2;
            match is_due.then(|| self.pick_last_chance(slot, id)).flatten() {
                Some(other) => {
                    rare!("edge: a client is moved off a gateway that has not welcomed it");
                    self.metrics.count_moves(MoveReason::Unwelcomed, 1);
                    self.leave_unwelcomed(slot);
                    let may_delay = self.gateways.get(id).is_some_and(|gateway| gateway.may_delay);
                    let session = self.sessions.get(slot).expect("it was attached");
                    session.note_declined(id);
                    session.waited_at = Some((id, may_delay));
                    self.attach(slot, other, false);
                }
                None => self.awaiting_welcome.push((slot, id, route)),
            }
        }
    }

    /// Takes a client off a gateway that has not welcomed it. One that has itself had only a last chance may be about to do
    /// so, and the next may be no better. So its route stays open, and the first of the two to answer gets the client.
    fn leave_unwelcomed(&mut self, slot: Slot) {
        self.end_runner_up(slot, false);
        let session = self.sessions.get(slot).expect("it is attached");
        if session.waited_at.is_none() {
            self.detach(slot, u64::MAX);
            return;
        }
        let left = session.detach(u64::MAX).expect("it is attached");
        session.runner_up = Some((left.gateway, left.route));
        self.gateways.get(left.gateway).expect("a gateway with clients is kept").clients -= 1;
    }

    /// Takes a `Welcome` on a route that its client has left. If the route is still open, that gateway now holds the player
    /// like any that has welcomed it, which leaves the time to resume there.
    pub(super) fn on_late_welcome(&mut self, from: GatewayId, route: Route) {
        let session = self.sessions.get(route.slot).filter(|it| it.runner_up == Some((from, route)));
        if let Some((session, gateway)) = session.zip(self.gateways.get(from).filter(|it| it.is_usable()))
            && session.may_be_served_until.is_some_and(|until| self.now <= until)
        {
            session.may_be_served_until = session.may_be_served_until.max(gateway.may_serve_until());
            session.waited_at = None;
            self.detach(route.slot, u64::MAX);
            self.attach(route.slot, from, false);
        }
    }

    pub(super) fn end_runner_up(&mut self, slot: Slot, has_left: bool) {
        if let Some((id, route)) = self.sessions.get(slot).and_then(|session| session.runner_up.take()) {
            self.gateways.get(id).into_iter().for_each(|gateway| gateway.close(route, has_left));
        }
    }

    /// The gateway that is likeliest to welcome a client at once, other than the `slow` one that has it. The threads of
    /// one process tend to be slow together.
    ///
    /// A move starts the wait afresh. So the client does not go back to the process that has just kept it waiting,
    /// unless that had announced a delay and has taken it back.
    fn pick_last_chance(&mut self, slot: Slot, slow: GatewayId) -> Option<GatewayId> {
        let session = self.sessions.get(slot)?;
        let is_fresh =
            |id| id != slow && session.asked_at(id).is_none_or(|at| self.now - at >= ASK_AGAIN_AFTER);
        let has_had_its_turn = |id: GatewayId, may_delay: bool| {
            session.waited_at.is_some_and(|(left, had_announced)| {
                let is_same = id == left || id.process() == left.process() && id.process() != slow.process();
                is_same && (may_delay || !had_announced)
            })
        };
        let pick = |(accepts_delay, accepts_sibling): (bool, bool)| {
            self.gateways.pick(session.affinity(), None, |id, gateway| {
                is_fresh(id)
                    && !has_had_its_turn(id, gateway.may_delay)
                    && (accepts_delay || !gateway.may_delay)
                    && (accepts_sibling || id.process() != slow.process())
            })
        };
        [(false, false), (false, true), (true, false)].into_iter().find_map(pick)
    }

    /// Picks a gateway for a client whose refusals wait for a `Welcome`, for `onAdmit` or a claim. The edge cannot tell
    /// whether the player's zone has stopped (C8) or only the `slow` gateway cannot reach it (L4), so it tries briefly.
    fn pick_last_try(&mut self, slot: Slot, slow: GatewayId, error: &Error) -> Option<GatewayId> {
        let schema = &self.gateways.get(slow)?.schema;
        let session = self.sessions.get(slot).filter(|it| it.replies_await_shard(schema))?;
        let first_end = session.attached_at + REFUSALS_WAIT_MAX;
        let (end, _) = **session.last_try.get_or_insert_with(|| Box::new((first_end, error.clone())));
        self.last_tries.push(slot);
        (self.now + CHECK_EVERY <= end).then(|| self.pick_last_chance(slot, slow)).flatten()
    }

    pub(super) fn end_last_tries(&mut self) {
        for slot in std::mem::take(&mut self.last_tries) {
            match self.sessions.get(slot).and_then(|session| session.last_try.as_deref().cloned()) {
                Some((end, error)) if end <= self.now => self.close(slot, ServerMessage::Goodbye(error)),
                Some(_) => self.last_tries.push(slot),
                None => {}
            }
        }
    }

    /// Takes a client off its gateway, which has not seen any call above `last_call`, and returns that gateway.
    pub(super) fn detach(&mut self, slot: Slot, last_call: u64) -> Option<GatewayId> {
        self.end_route(slot, last_call, false)
    }

    /// The same as `detach`. `has_left` says that the client's own connection is closing.
    pub(super) fn end_route(&mut self, slot: Slot, last_call: u64, has_left: bool) -> Option<GatewayId> {
        self.end_runner_up(slot, has_left);
        let session = self.sessions.get(slot)?;
        let attachment = session.detach(last_call)?;
        let gateway = self.gateways.get(attachment.gateway).expect("a gateway with clients is kept");
        if attachment.is_welcomed {
            session.may_be_served_until = gateway.may_serve_until();
        }
        gateway.clients -= 1;
        gateway.close(attachment.route, has_left);
        Some(attachment.gateway)
    }

    /// A client's gateway has named a better one, or has said why it cannot serve the client.
    pub(super) fn hand_over(
        &mut self,
        slot: Slot,
        to: Result<GatewayId, Dismissal>,
        last_call: u64,
        has_belonged: bool,
    ) {
        let from = self.detach(slot, last_call).expect("it is attached");
        let session = self.sessions.get(slot).expect("it was attached");
        let own_url = self.config.home.as_ref().map(|(_, entry)| &entry.url);
        match to {
            Ok(to) if session.declined_by.contains(&to) && self.gateways.usable().any(|id| id == from) => {
                rare!("edge: a client stays away from the gateway of its region, which has turned it away");
                self.attach(slot, from, true);
            }
            Ok(to) => match self.gateways.get(to).filter(|it| it.is_usable() || it.keeps_region()) {
                Some(gateway)
                    if self.config.redirects
                        && Some(&gateway.url) != own_url
                        && session.may_be_redirected()
                        && !self.logins.would_queue(session) =>
                {
                    let redirect = ServerMessage::Redirect { url: gateway.url.clone() };
                    // It may have come back because it cannot reach that gateway. As one that was sent here, it is
                    // kept for longer than a client avoids a failed address.
                    if session.take_redirected()
                        && !has_belonged
                        && self.gateways.usable().any(|id| id == from)
                    {
                        return self.attach(slot, from, true);
                    }
                    self.metrics.redirects += 1;
                    self.close(slot, redirect);
                }
                Some(_) => {
                    rare!("edge: a client is moved to the gateway of its region");
                    self.metrics.count_moves(MoveReason::Region, 1);
                    self.attach(slot, to, true);
                }
                None => self.attach_anywhere(slot),
            },
            Err(Dismissal::MustWait(places)) => self.join_queue(slot, places, None),
            Err(Dismissal::MustWaitAgain(places, waited)) => self.join_queue(slot, places, Some(waited)),
            Err(dismissal) => {
                session.note_declined(from);
                session.lacks_key |= dismissal == Dismissal::KeyUnconfirmed;
                let forwards = !self.config.redirects && !Bug::EdgeDropsDeclinedClient.is_planted();
                let with_room =
                    (dismissal == Dismissal::Overloaded).then(|| self.pick_among(slot, Gateway::has_room));
                let error = dismissal.into_error();
                let other = with_room.flatten().or_else(|| self.pick_gateway(slot));
                let other = other.or_else(|| self.pick_again(slot)).filter(|_| forwards);
                match other.or_else(|| self.pick_last_try(slot, from, &error).filter(|_| forwards)) {
                    Some(other) => {
                        rare!("edge: a client is moved off a gateway that cannot serve it");
                        self.metrics.count_moves(MoveReason::Declined, 1);
                        self.attach(slot, other, false);
                    }
                    None => self.close(slot, ServerMessage::Goodbye(error)),
                }
            }
        }
    }

    /// Starts these gateways' channels again, and resumes their clients: there after a lost packet, and otherwise elsewhere.
    pub(super) fn restart_channels(&mut self, ids: &[GatewayId], reason: MoveReason) {
        let is_alive = reason == MoveReason::PacketLost;
        let mut moved = Vec::new();
        let has_clients = self.gateways.iter().any(|(id, gateway)| gateway.clients > 0 && ids.contains(&id));
        for slot in self.sessions.slots().take_while(|_| has_clients) {
            let attachment = self.sessions.get(slot).and_then(|session| session.attachment.as_ref());
            if attachment.is_some_and(|attachment| ids.contains(&attachment.gateway)) {
                moved.extend(self.detach(slot, u64::MAX).map(|gateway| (slot, gateway)));
            }
        }
        for (_, id) in &moved {
            let gateway = self.gateways.get(*id).filter(|_| reason == MoveReason::GivenUp);
            self.metrics.count_moves(gateway.map_or(reason, |it| it.why_given_up()), 1);
        }
        ids.iter().for_each(|id| self.gateways.restart(*id, is_alive));
        self.gateways.announce_usable();
        for (slot, id) in moved {
            if is_alive && self.gateways.get(id).is_some_and(|gateway| gateway.is_usable()) {
                rare!("edge: a client is resumed after a packet was lost");
                self.attach(slot, id, true);
            } else {
                rare!("edge: a client is moved off a gateway that has failed");
                self.attach_anywhere(slot);
            }
        }
    }
}
