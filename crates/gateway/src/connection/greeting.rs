//! Welcoming a client.
//!
//! A node waits for the reports of every gateway that it knows before it takes a player offline. A gateway that some
//! node may not know has no such protection. So it welcomes a player only once the player's shard has confirmed the
//! connection, and sends the client elsewhere if that takes too long. It also has the shard confirm the connection again
//! and again, because a node that cannot hear this gateway will take it for dead once the directory does.
//! Every gateway holds the `Welcome` back in a game whose `onAdmit` hook can refuse the connection, and for a moment if
//! a node has warned that it is about to see this very player off.

use super::{Connection, Farewell};
use crate::context::{Context, Services};
use crate::router::REFUSE_AFTER;
use std::time::Duration;
use zonedb_format::map::{GATEWAY_HOLD, WELCOME_WAIT_MAX};
use zonedb_format::request::{Ask, Outcome};
use zonedb_model::{Moment, RowId, rare};
use zonedb_protocol::{Answer, ClientMessage, Error, ErrorCode, ServerMessage, Token, Welcome};
use zonedb_views::Mirrors;
use zonedb_views::work::Step;

/// How often a connection is confirmed, while the gateway depends on that.
const RENEW_EVERY: Duration = Duration::from_secs(1);
/// An expiring connection has this long for its calls to be refused. Its edge would have to report them as unknown (C8).
const EXPIRY_MARGIN: Duration = Duration::from_millis(300);
/// The most that is kept of what a client sends before its `Welcome`, in bytes.
const EARLY_BYTES_MAX: usize = 8 << 20;

/// What a connection keeps until it is welcomed.
pub struct Greeting {
    credential: Option<String>,
    token: Option<Token>,
    /// What the client has sent since its `Hello`.
    early: Vec<ClientMessage>,
    early_bytes: EarlyBytes,
    /// How long it had waited for its key before the connection was made.
    waited: Duration,
}

/// Counts what a client has sent and must wait, as for its `Welcome`.
#[derive(Default)]
pub struct EarlyBytes(usize);

impl EarlyBytes {
    /// On `Err` the connection is to be closed.
    pub fn add(&mut self, message: &ClientMessage) -> Result<(), Error> {
        self.0 += size_of::<ClientMessage>() + zonedb_model::codec::encode(message).len();
        if self.0 > EARLY_BYTES_MAX {
            return Err(Error::new(
                ErrorCode::Overloaded,
                "too much was sent before the gateway could take it up",
            ));
        }
        Ok(())
    }
}

impl Greeting {
    pub fn held_bytes(&self) -> usize {
        let subscriptions = self.token.iter().flat_map(|token| &token.subscriptions);
        let arguments = subscriptions.map(|it| it.query.len() + it.args.view().bytes().len());
        self.early_bytes.0 + arguments.chain(self.token.iter().map(|token| token.seal.len())).sum::<usize>()
    }

    /// Keeps a message until after the `Welcome`. On `Err` the connection is to be closed.
    pub fn keep(&mut self, message: ClientMessage) -> Result<(), Error> {
        let counted = self.early_bytes.add(&message);
        self.early.push(message);
        counted
    }
}

impl Connection {
    /// Whether the `Welcome` must wait for the player's shard. A publish may change that while a client waits.
    fn needs_confirmation(&self, cx: &Context) -> bool {
        let Some(table) = cx.map().game.schema.presence else { return false };
        // After that time no node can use a report that was made before this connection, and the others list it.
        let is_new = cx.now - self.clock.since < WELCOME_WAIT_MAX;
        !cx.is_known_to_nodes() || is_new && cx.warnings.concern(cx.now, RowId::new(table, self.player.key))
    }

    /// Answers the client's `Hello`, now or in a later call of `welcome_if_due`.
    pub fn greet(
        &mut self,
        cx: &mut Context,
        services: &mut Services,
        credential: Option<String>,
        token: Option<Token>,
        waited: Duration,
    ) -> Result<(), Farewell> {
        services.feeds.work.add(Step::Opening, 1);
        self.calls.look_until = cx.now + REFUSE_AFTER.saturating_sub(waited);
        let greeting =
            Greeting { credential, token, early: Vec::new(), early_bytes: EarlyBytes::default(), waited };
        if self.access.is_admitted() && !self.needs_confirmation(cx) {
            self.welcome(cx, services, greeting)?;
        } else {
            rare!("gateway: a welcome waits for the player's shard");
            self.greeting = Some(greeting.into());
        }
        self.announce(cx, services);
        if let Some(row) = self.unconfirmed_row().filter(|_| !self.access.is_admitted()) {
            cx.lease_holders.begin_application(cx.now, self.client, row, self.session);
        }
        Ok(())
    }

    /// Whether the client has been sent its `Welcome`. Until then it is sent nothing but refusals, which its edge holds back.
    pub fn is_welcomed(&self) -> bool {
        self.greeting.is_none()
    }

    /// Welcomes a waiting client if that has become safe. On `Err` the connection is to be closed.
    pub fn welcome_if_due(&mut self, cx: &mut Context, services: &mut Services) -> Result<(), Farewell> {
        if self.is_welcomed() {
            return Ok(());
        }
        self.access.readmit_if_due(cx, self.player.key, self.clock);
        let is_safe = self.access.is_admitted() && (self.arrival.is_none() || !self.needs_confirmation(cx));
        if let Some(greeting) = self.greeting.take_if(|_| is_safe) {
            self.welcome(cx, services, *greeting)?;
        } else if self
            .greeting
            .as_ref()
            .is_some_and(|it| cx.now - self.clock.since + it.waited > WELCOME_WAIT_MAX)
        {
            let why = match self.access.is_admitted() {
                true => "this gateway is not yet known to every node, and cannot reach this player's zone",
                false => "this gateway cannot reach this player's zone, where the game's `onAdmit` must run",
            };
            let error = Error::new(ErrorCode::Unavailable, why);
            self.refuse_early_calls(cx, &error);
            return Err(Farewell::HandOver(Err(error.into())));
        }
        Ok(())
    }

    /// Refuses the calls that are waiting for the `Welcome`, because the connection is being closed without one.
    pub(super) fn refuse_early_calls(&self, cx: &mut Context, error: &Error) {
        for message in self.greeting.iter().flat_map(|greeting| &greeting.early) {
            if let ClientMessage::Call(call) = message {
                let answer = Answer::Refused(error.clone());
                cx.effects.tell(self.id, ServerMessage::Answer { number: call.number, answer });
            }
        }
    }

    /// Call it often while the gateway is not known to every node. On `Err` the connection is to be closed.
    pub fn renew_lease(&mut self, cx: &mut Context, services: &mut Services) -> Result<(), Farewell> {
        if self.is_expiring(cx) {
            self.refuse_unfit_calls(cx, services)?;
        }
        if self.is_expiring(cx) && (!self.calls.has_unanswered() || cx.now >= self.expiry(cx)) {
            rare!("gateway: neither the directory nor a player's shard confirms its connection");
            let why = "this gateway can reach neither the directory nor this player's zone";
            return Err(Farewell::HandOver(Err(Error::new(ErrorCode::Unavailable, why).into())));
        }
        if self.arrival.is_none() && cx.now - self.announced_at >= RENEW_EVERY {
            self.announce_again(cx, services);
        } else if let Some(row) = self.row_to_be_judged()
            && !self.is_renewing
            && cx.now - self.confirmed_at >= RENEW_EVERY
        {
            // A crowd's verdicts take turns, for longer than a confirmation lasts.
            self.is_renewing = true;
            let renewal = Ask::Presence(self.presence(cx, row.table(), true).beside_verdict());
            services.router.start_with_claims(cx, self.client, row, renewal, self.access.all_claims());
        }
        Ok(())
    }

    /// Takes the answer to a renewal that `began` beside a verdict. It admits nobody. On `Err` the connection is to be closed.
    pub(super) fn on_renewed(
        &mut self,
        cx: &mut Context,
        row: RowId,
        began: Moment,
        outcome: Outcome,
    ) -> Result<(), Farewell> {
        self.is_renewing = false;
        match outcome {
            _ if cx.schema.presence != Some(row.table()) => {}
            Outcome::Committed(_) => self.confirmed_at = self.confirmed_at.max(began),
            kick => return self.on_verdict(cx, kick),
        }
        Ok(())
    }

    /// Whether the gateway is about to lose the right to serve this player.
    pub fn is_expiring(&self, cx: &Context) -> bool {
        self.is_welcomed() && cx.now + EXPIRY_MARGIN >= self.expiry(cx)
    }

    fn expiry(&self, cx: &Context) -> Moment {
        cx.may_serve_until.max(self.confirmed_at + GATEWAY_HOLD)
    }

    /// The game has just gained its hooks, so nobody has had a reason to confirm this connection before now.
    pub fn excuse_past(&mut self, now: Moment) {
        self.confirmed_at = now;
    }

    fn welcome(
        &mut self,
        cx: &mut Context,
        services: &mut Services,
        greeting: Greeting,
    ) -> Result<(), Farewell> {
        cx.lease_holders.end_application(self.client);
        let map = cx.map();
        let time = self.clock.read(cx.now);
        let welcome = Welcome {
            caller: self.player.key,
            credential: greeting.credential,
            history: cx.history(),
            grid: map.world.grid,
            time,
            game_version: map.game_version,
            schema: Some(cx.schema.clone()),
        };
        self.attest_if_due(cx);
        cx.effects.tell(self.id, ServerMessage::Welcome(Box::new(welcome)));
        greeting.token.map_or(Ok(()), |token| self.resume(cx, services, token))?;
        // The token says where the client is. If it belongs elsewhere, it goes before any of its calls is started.
        let lacks_mirrors =
            self.stream.frontier().shards().any(|shard| services.feeds.mirror(shard).is_none());
        self.bounce(cx, &services.router, lacks_mirrors)?;
        let before = services.router.latest();
        let taken = greeting.early.into_iter().try_for_each(|message| self.on_message(cx, services, message));
        services.router.count_wait(before, cx.now - self.clock.since + greeting.waited);
        Ok(taken?)
    }
}
