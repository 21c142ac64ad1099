//! Calls that come without a connection, as a backend service makes them over HTTP.
//!
//! Each is the only call of a session of its own, which the driver derives from the service's idempotency key.
//! So the record of calls that makes a client's resent call run once does the same for a repeated request.

use crate::client_id::ClientId;
use crate::connection::{answer_to, check_call, inquire};
use crate::context::{Context, Services};
use crate::fitting::fit_call;
use crate::map_age::on_unfit;
use crate::router::Finished;
use zonedb_format::registry::{Account, Claimant};
use zonedb_format::request;
use zonedb_model::access::Claims;
use zonedb_model::usage::Cost;
use zonedb_model::{CallId, Cells, Key, Moment, SessionId, Timestamp};
use zonedb_protocol::{Answer, Call, Error};
use zonedb_views::work::Step;

/// No connection has this slot. The router knows each of these calls by it, with its ticket as the serial number.
const SLOT: u32 = u32::MAX;

/// One attempt at a call. Every attempt at the same call has the same fields, except perhaps `claims`.
pub struct ServiceCall {
    /// Who the driver found the service to be.
    pub caller: Key,
    /// It is set if `caller` is a hash, and so may be another's.
    pub claimant: Option<Claimant>,
    /// It is set if its JWT has an issuer that vouches only for its own users.
    pub account: Option<Account>,
    /// What its credential says.
    pub claims: Claims,
    /// Stands for the idempotency key.
    pub session: SessionId,
    /// When the service first sent the call.
    pub born: Timestamp,
    /// The name of the game's call.
    pub name: zonedb_protocol::CallName,
    /// Its arguments.
    pub args: Cells,
}

#[derive(Default)]
pub struct ServiceCalls {
    unanswered: usize,
    /// Those that may fit a game which the gateway lacks, each with when it came and its ticket.
    unfit: Vec<(Moment, u32, ServiceCall)>,
    /// Each with its ticket, until the driver takes it.
    pub answers: Vec<(u32, Answer)>,
}

impl ServiceCalls {
    pub fn is_idle(&self) -> bool {
        self.unanswered == 0 && self.unfit.is_empty()
    }

    /// Sends a call on its way. On `Err` it is to be refused.
    pub fn start(
        &mut self,
        cx: &mut Context,
        services: &mut Services,
        ticket: u32,
        call: ServiceCall,
    ) -> Result<(), Error> {
        self.start_if_fit(cx, services, (cx.now, ticket, call))
    }

    /// Starts or refuses the calls that need wait no longer for the nodes' word.
    pub fn release_unfit(&mut self, cx: &mut Context, services: &mut Services) {
        for waiting @ (came, ticket, _) in std::mem::take(&mut self.unfit) {
            let before = services.router.latest();
            if let Err(error) = self.start_if_fit(cx, services, waiting) {
                self.answer(cx, ticket, Answer::Refused(error));
            }
            services.router.count_wait(before, cx.now - came);
        }
    }

    fn start_if_fit(
        &mut self,
        cx: &mut Context,
        services: &mut Services,
        (came, ticket, call): (Moment, u32, ServiceCall),
    ) -> Result<(), Error> {
        if fit_call(&cx.schema, &call.claims, &call.name, &call.args).is_err() {
            let Some(may_judge) = on_unfit(cx.now, came, cx.cluster.has_games_until) else {
                self.unfit.push((came, ticket, call));
                return Ok(());
            };
            may_judge?;
        }
        let ServiceCall { caller, claims, session, born, name, args, .. } = call;
        let mut call = Call { number: 1, name, args, settled_below: 1, born };
        let cost = Cost { time: Step::Message.times(1), bytes: call.args.view().bytes().len() as u64 };
        cx.scheduler.charge_identity(cx.now, caller, cost);
        let (row, objection) =
            match check_call(cx, services, (caller, &claims, &cx.config.limits), cx.time(), &call) {
                Ok(row) => (row, None),
                Err(error) => inquire(cx, caller, &mut call, error)?,
            };
        let Call { number, name, args, settled_below, born } = call;
        let call = request::Call {
            id: CallId { caller, session, number },
            row,
            name: if objection.is_some() {
                request::Function::Inquiry
            } else {
                request::Function::Named(name.into_text())
            },
            args,
            after: None,
            arrival: None,
            settled_below,
            born,
            searched: None,
            game_version: cx.map().game_version,
            claims: cx.schema.access().readable(&claims),
        };
        self.unanswered += 1;
        let client = ClientId { slot: SLOT, serial: ticket };
        services.router.start_call(
            cx,
            client,
            call,
            Some(claims.into()),
            (objection, None),
            &mut Default::default(),
        );
        Ok(())
    }

    /// Whether the router has finished one of these calls, and not a connection's request.
    pub fn owns(finished: &Finished) -> bool {
        finished.client.slot == SLOT
    }

    pub fn on_finished(&mut self, cx: &mut Context, finished: Finished) {
        cx.metrics.answer_time += cx.now - finished.began;
        let Some(answer) = answer_to(finished.result) else { return };
        self.unanswered -= 1;
        cx.metrics.answers += 1;
        self.answer(cx, finished.client.serial, answer);
    }

    pub fn answer(&mut self, cx: &mut Context, ticket: u32, answer: Answer) {
        cx.metrics.calls += 1;
        cx.metrics.count_refusal(&answer);
        self.answers.push((ticket, answer));
    }
}
