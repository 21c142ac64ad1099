//! A client's calls: which are let in, and what they are answered.

use super::unfit::refuse_stand_in;
use super::{Connection, Farewell, SEARCHES_AT_ONCE};
use crate::Limits;
use crate::allowance::Allowance;
use crate::context::{Context, Services};
use crate::fitting::fit_call;
use crate::rates::CALLS_AT_ONCE;
use crate::router::{Finished, Refusal, RouteHint, Router};
use std::time::Duration;
use zonedb_format::request::{self, Ask, Function, Limit, Outcome, RowsSent};
use zonedb_model::access::Claims;
use zonedb_model::{CallId, Cells, Key, Moment, RowId, Timestamp, Value, preload};
use zonedb_protocol::{Answer, CALL_WINDOW, Call, Error, ErrorCode, ServerMessage};

/// A call from further in the future could make its row answer "unknown" to other clients for that long.
const BORN_AHEAD_LIMIT: Duration = Duration::from_secs(30);
/// Further answers do not wait for the connection's turn.
const WAITING_ANSWERS_MAX: usize = 64;

pub struct Calls {
    last_number: u64,
    /// How many more of its calls may count as sent before. Those come ahead of all new ones. They can stay unanswered
    /// for long, so they get only half of the connection's allowances.
    resends_left: usize,
    /// Until then, a refusal of such a call for load waits for a look at its row's record.
    pub look_until: Moment,
    /// The route of its latest call, which is most likely that of the next.
    last_route: RouteHint,
    unanswered: usize,
    unanswered_bytes: usize,
    allowance: Allowance,
    /// What it has taken from its identity's allowance, and has yet to use.
    reserved: usize,
    /// Those that wait for the connection's next turn.
    answers: Vec<(u64, Answer)>,
}

impl Calls {
    pub fn new(limits: &Limits) -> Self {
        let allowance = Allowance::new(limits.calls_a_second, limits.unanswered_calls);
        Self {
            last_number: 0,
            resends_left: (limits.unanswered_calls / 2).min(CALL_WINDOW as usize),
            look_until: Moment(0),
            last_route: RouteHint::default(),
            unanswered: 0,
            unanswered_bytes: 0,
            allowance,
            reserved: 0,
            answers: Vec::new(),
        }
    }

    pub fn has_unanswered(&self) -> bool {
        self.unanswered > 0
    }

    /// The number of the last call that this connection has taken up, or 0.
    pub fn last_number(&self) -> u64 {
        self.last_number
    }

    #[inline]
    pub fn has_waiting_answers(&self) -> bool {
        !self.answers.is_empty()
    }
}

impl Connection {
    /// Announces a call.
    pub fn prefetch_call(&self, router: &Router) {
        preload(self.access.claims());
        router.prefetch_route(self.calls.last_route);
    }

    /// The connection is closing.
    pub fn give_back_calls(&self, cx: &Context) {
        if self.calls.reserved > 0 {
            self.player.with_rates(cx, |rates| rates.calls.give_back(self.calls.reserved));
        }
    }

    pub(super) fn call(
        &mut self,
        cx: &mut Context,
        services: &mut Services,
        mut call: Call,
        refusal: Option<Error>,
    ) -> Result<(), Error> {
        if call.number <= self.calls.last_number || call.settled_below > call.number {
            return Err(Error::new(
                ErrorCode::Protocol,
                "calls are numbered upwards from 1, and not settled before they are sent",
            ));
        }
        self.calls.last_number = call.number;
        cx.metrics.calls += 1;
        services.feeds.work.add_bytes(call.args.view().bytes().len());
        let is_resent = self.calls.resends_left > 0
            && is_from_earlier_connection(self, &call)
            && self.calls.unanswered_bytes + call.args.view().bytes().len()
                <= cx.config.limits_of(self.player.is_guest).unanswered_bytes / 2;
        self.calls.resends_left = if is_resent { self.calls.resends_left - 1 } else { 0 };
        let refusal = refusal.or_else(|| refuse_stand_in(&call.name));
        let admitted = match refusal.map_or_else(|| self.admit(cx, services, &call), Err) {
            Ok(row) => Ok((row, None)),
            // No call of a session's first connection has been sent before.
            Err(error) if zonedb_edge::is_first(self.number) => Err(error),
            // A client sends a call again unchanged, so only another game can have taken one that does not fit.
            Err(error @ Error { code: ErrorCode::UnknownName | ErrorCode::BadArguments, .. })
                if cx.map().game_version <= 1 =>
            {
                Err(error)
            }
            Err(error @ Error { code: ErrorCode::Limit | ErrorCode::Overloaded, .. })
                if is_resent && cx.now < self.calls.look_until =>
            {
                let Some(row) = into_inquiry(cx, self.player.key, &mut call) else {
                    self.answer(cx, call.number, Answer::Refused(error));
                    return Ok(());
                };
                let (call, until) = (self.take_up(cx, row, call, true), Some(self.calls.look_until));
                services.router.start_lookup(cx, self.client, call, Refusal::Invalid(error.into()), until);
                return Ok(());
            }
            Err(error) => inquire(cx, self.player.key, &mut call, error),
        };
        let (row, objection) = match admitted {
            Ok(admitted) => admitted,
            Err(error) => {
                self.answer(cx, call.number, Answer::Refused(error));
                return Ok(());
            }
        };
        let call = self.take_up(cx, row, call, objection.is_some());
        let claims = self.access.all_claims();
        services.router.start_call(
            cx,
            self.client,
            call,
            claims,
            (objection, is_resent.then_some(self.calls.look_until)),
            &mut self.calls.last_route,
        );
        Ok(())
    }

    /// Looks for the first answer of a call that has been refused here, for as long as a call that may have run is tried.
    /// It gets this `refusal` if it has not run.
    pub fn look_up(&mut self, cx: &mut Context, services: &mut Services, mut call: Call, refusal: Refusal) {
        let Some(row) = into_inquiry(cx, self.player.key, &mut call) else {
            return self.answer(cx, call.number, Answer::Unknown);
        };
        let call = self.take_up(cx, row, call, true);
        services.router.start_lookup(cx, self.client, call, refusal, None);
    }

    /// Counts a call as unanswered, and prepares it for its shard.
    fn take_up(&mut self, cx: &Context, row: RowId, call: Call, is_inquiry: bool) -> request::Call {
        self.calls.unanswered += 1;
        self.calls.unanswered_bytes += call.args.view().bytes().len();
        let Call { number, name, args, settled_below, born } = call;
        let id = CallId { caller: self.player.key, session: self.session, number };
        let arrival = self.arrival.as_ref().filter(|news| news.row == row && !is_inquiry).cloned();
        let claims = self.access.readable.clone();
        request::Call {
            id,
            row,
            name: if is_inquiry { Function::Inquiry } else { Function::Named(name.into_text()) },
            args,
            after: None,
            arrival,
            settled_below,
            born,
            searched: None,
            game_version: cx.map().game_version,
            claims,
        }
    }

    /// Returns the row that the call is addressed to.
    fn admit(&mut self, cx: &mut Context, services: &mut Services, call: &Call) -> Result<RowId, Error> {
        self.player.foreign_ids.as_mut().and_then(|ids| ids.refuse_call(&call.args)).map_or(Ok(()), Err)?;
        // It is about to be handed over, and a call that was still under way then could no longer be refused (C8).
        if cx.schema.presence.is_some() && !cx.is_known_to_nodes() && self.is_expiring(cx) {
            return Err(Error::new(
                ErrorCode::Unavailable,
                "this player's zone has not confirmed its connection",
            ));
        }
        let (limits, calls) = (cx.config.limits_of(self.player.is_guest), &mut self.calls);
        if calls.unanswered >= limits.unanswered_calls
            || calls.unanswered_bytes >= limits.unanswered_bytes
            || !calls.allowance.take(cx.now)
        {
            return Err(Error::new(ErrorCode::Limit, "this connection is sending too many calls"));
        }
        if self.calls.reserved == 0 {
            if !self.player.with_rates(cx, |rates| rates.calls.take_many(cx.now, CALLS_AT_ONCE)) {
                return Err(Error::new(ErrorCode::Limit, "this player is sending too many calls"));
            }
            self.calls.reserved = CALLS_AT_ONCE;
        }
        self.calls.reserved -= 1;
        if !cx.scheduler.admits_call(cx.now, &mut self.standing, &cx.config) {
            return Err(overloaded());
        }
        // The client goes by the time that it was welcomed with, or by a better one.
        let wall = cx.time().max(self.clock.read(cx.now));
        check_call(cx, services, (self.player.key, self.access.claims(), limits), wall, call)
    }

    /// On `Err` the connection is to be closed.
    pub fn on_finished(&mut self, cx: &mut Context, finished: Finished) -> Result<(), Farewell> {
        match (finished.ask, finished.result) {
            (Ask::Call(call), result) => {
                self.calls.unanswered_bytes -= call.args.view().bytes().len();
                self.end_call(cx, call.id, finished.began, result, finished.sent);
            }
            (Ask::Await { call, .. }, result) => {
                self.end_call(cx, call, finished.began, result, finished.sent)
            }
            (Ask::Locate(row), result) => {
                let found = match result {
                    Ok(request::Answer::Done { shard, position, outcome }) => {
                        Some((shard, position, outcome == Outcome::Committed(Value::Bool(true))))
                    }
                    _ => None,
                };
                // A search that was refused is taken up again in the sweep, not in a tight loop.
                self.searches_under_way -= 1;
                if found.is_some() && self.searches_under_way.is_multiple_of(SEARCHES_AT_ONCE / 2) {
                    self.state.want_turn();
                }
                self.stream.starting.end_search(row, found);
            }
            (Ask::Head(shard), Ok(request::Answer::Done { position, .. })) => {
                if self.stream.end_doubt(shard, position) {
                    self.state.want_turn();
                }
            }
            (Ask::Head(shard), _) => self.stream.forget_doubt(shard),
            (Ask::Presence(news), Ok(request::Answer::Done { outcome, .. })) if news.is_recheck() => {
                let refusal = self.access.rechecks.on_answer(cx, &news, outcome);
                return refusal.map_or(Ok(()), |refusal| self.on_verdict(cx, refusal));
            }
            (Ask::Presence(news), Ok(request::Answer::Done { outcome, .. })) if news.is_beside_verdict() => {
                return self.on_renewed(cx, news.row, finished.began, outcome);
            }
            (Ask::Presence(news), Ok(request::Answer::Done { outcome, .. })) => {
                // A publish can change the hooks while earlier news is under way.
                let is_latest = |arrival: &mut Box<request::Presence>| {
                    (arrival.row, arrival.needs_admission) == (news.row, news.needs_admission)
                        && arrival.game_version <= news.game_version
                };
                if news.online && self.arrival.take_if(is_latest).is_some() {
                    self.confirmed_at = self.confirmed_at.max(self.announced_at);
                    return self.on_verdict(cx, outcome);
                }
            }
            (Ask::Presence(news), Err(Refusal::Limit(limit @ Limit::ConnectHook)))
                if self.arrival.as_ref().is_some_and(|it| it.game_version <= news.game_version) =>
            {
                let error = limit_error(limit);
                self.refuse_early_calls(cx, &error);
                return Err(error.into());
            }
            (
                Ask::Presence(_)
                | Ask::SearchArchives(_)
                | Ask::Load(_)
                | Ask::Upload(_)
                | Ask::AroundLoad(_)
                | Ask::Registry(_)
                | Ask::Close(..)
                | Ask::Lookup(_)
                | Ask::DeadLetters { .. },
                _,
            ) => {}
        }
        Ok(())
    }

    /// Answers a call, unless the router has gone on to wait for the outcome of its exchange.
    fn end_call(
        &mut self,
        cx: &mut Context,
        call: CallId,
        began: Moment,
        result: Result<request::Answer, Refusal>,
        sent: RowsSent,
    ) {
        cx.metrics.answer_time += cx.now - began;
        if let Ok(request::Answer::Done { shard, position, outcome }) = &result {
            cx.marks.on_answer(*shard, *position, began);
            self.stream.note_sent(*shard, sent, *outcome == Outcome::Pending);
        }
        if let Some(answer) = answer_to(result) {
            self.calls.unanswered -= 1;
            cx.metrics.answers += 1;
            self.answer(cx, call.number, answer);
        }
    }

    fn answer(&mut self, cx: &mut Context, number: u64, answer: Answer) {
        if let Some((shard, position)) = answer.position() {
            self.stream.note_answer(shard, position);
        }
        cx.metrics.count_refusal(&answer);
        let may_wait = match &answer {
            // In a flood most answers are these, and a write for each would take the time that frames need. Other
            // refusals have a deadline (C8).
            Answer::Refused(why) => why.code == ErrorCode::Overloaded,
            _ => self.pace.rhythm.answers_wait,
        };
        if cx.config.answers_wait || may_wait && self.calls.answers.len() < WAITING_ANSWERS_MAX {
            self.calls.answers.push((number, answer));
        } else {
            cx.effects.tell(self.id, ServerMessage::Answer { number, answer });
        }
    }

    pub fn tell_answers(&mut self, cx: &mut Context) {
        for (number, answer) in self.calls.answers.drain(..) {
            cx.effects.tell(self.id, ServerMessage::Answer { number, answer });
        }
    }
}

/// Whether a call was born before this connection, in a session that has had another.
fn is_from_earlier_connection(connection: &Connection, call: &Call) -> bool {
    call.born < connection.clock.began_at && !zonedb_edge::is_first(connection.number)
}

/// Checks that the gateway has room for a call, and that the game takes it from this caller at the time `wall`.
/// Returns the row that it is addressed to.
pub fn check_call(
    cx: &Context,
    services: &Services,
    (caller, claims, limits): (Key, &Claims, &Limits),
    wall: Timestamp,
    call: &Call,
) -> Result<RowId, Error> {
    let room = 1.0 - services.router.bytes() as f64 / limits.all_unanswered_bytes as f64;
    if !cx.scheduler.has_room_for(cx.now, caller, room) {
        return Err(overloaded());
    }
    let declared = fit_call(&cx.schema, claims, &call.name, &call.args)?;
    let ahead = call.born - wall;
    if ahead > BORN_AHEAD_LIMIT {
        let why = format!("the call was born {} s ahead of this gateway's clock", ahead.as_secs());
        return Err(Error::new(ErrorCode::Clock, why));
    }
    let row = declared.row(caller, &call.args);
    row.ok_or_else(|| Error::new(ErrorCode::BadArguments, "a key is a whole number below 2^53"))
}

/// Turns a call that is not taken into an inquiry, if it may have run under an earlier game, with another credential
/// or other arguments, or by another clock (C5). Returns its row, and the refusal to give if it has not.
pub fn inquire(
    cx: &Context,
    caller: Key,
    call: &mut Call,
    error: Error,
) -> Result<(RowId, Option<Box<Error>>), Error> {
    let may_have_run = matches!(
        error.code,
        ErrorCode::UnknownName | ErrorCode::BadArguments | ErrorCode::Unauthorized | ErrorCode::Clock
    );
    if !may_have_run {
        return Err(error);
    }
    let Some(row) = into_inquiry(cx, caller, call) else { return Err(error) };
    Ok((row, Some(error.into())))
}

/// Drops the arguments that an inquiry does not need, and returns the call's row, if any version of the game gives it one.
fn into_inquiry(cx: &Context, caller: Key, call: &mut Call) -> Option<RowId> {
    let name = &*call.name;
    let row = cx.schema.calls_ever().find(|declared| declared.name == name)?.row(caller, &call.args)?;
    call.args = Cells::default();
    Some(row)
}

/// `None` if the call has asked, and the router has gone on to wait for the outcome of its exchange.
pub fn answer_to(result: Result<request::Answer, Refusal>) -> Option<Answer> {
    Some(match result {
        Ok(request::Answer::Done { shard, position, outcome }) => match outcome {
            Outcome::Committed(value) => Answer::Committed { shard, position, value },
            Outcome::Rejected(reason) => Answer::Rejected { shard, position, reason },
            Outcome::Failed(reason) => Answer::Failed { shard, position, reason },
            Outcome::Pending => return None,
        },
        Ok(request::Answer::Unknown) => Answer::Unknown,
        Err(Refusal::Invalid(error)) => Answer::Refused(*error),
        Err(Refusal::Overloaded) => {
            Answer::Refused(Error::new(ErrorCode::Overloaded, "the shard has too much to do"))
        }
        Err(Refusal::Limit(limit)) => Answer::Refused(limit_error(limit)),
        Err(Refusal::Unavailable) => Answer::Refused(Error::new(
            ErrorCode::Unavailable,
            "the zone cannot commit now, or has throttled this call for being slow",
        )),
    })
}

fn overloaded() -> Error {
    Error::new(ErrorCode::Overloaded, crate::metrics::GATEWAY_OVERLOADED)
}

fn limit_error(limit: Limit) -> Error {
    let why = match limit {
        Limit::UnsettledOutcomes => {
            "this player's sessions have left too many outcomes unsettled: \
                     wait for each answer, and raise `settled_below` to the number of the next call"
        }
        Limit::LogBytes => "this player's calls have lately written too many bytes: wait, or send less",
        Limit::WaitingMessages => {
            "too many messages or gifts of this player's earlier calls are still on their way: wait, or send fewer"
        }
        Limit::LargeMoves => {
            "this player has lately moved too many bytes out of this zone: wait, or carry less"
        }
        Limit::ConnectHook => {
            "the game's `onConnect` goes beyond the limits of one transaction for this player: try again in 30 s"
        }
    };
    Error::new(ErrorCode::Limit, why)
}
