//! Carries requests to the writer of whichever shard holds their row, until they are answered.
//!
//! A *dispatch* is one request with all its attempts. An attempt is *open* until it is declined, and a
//! dispatch with an open attempt may have taken effect. So only a dispatch with none is ever refused.
//!
//! One client's calls to one row form a line. They are sent without waiting for answers, but never past
//! one that is waiting, and each names the one before it so that the shard keeps the order too.
//! Only the head of a line tries again by itself, since whatever stopped it would stop the rest. The attempts behind a
//! declined one are *doomed*, and no call is sent past those either, or each would be declined in turn for ever.
//!
//! A writer may say that a call could be in the archive of a shard that its row has left. The dispatch's next attempts
//! then search those shards, one after another, and it goes back to the row's shard only if none has the call.
//!
//! The wait for an answer that leads somewhere new does not count as time without an answer. Nor does the time between two
//! moves of the row that a request has followed.
//!
//! A row that keeps leaving before its requests come is *chased*: see [`Chase`].
//!
//! A call that has asked is answered `Pending`. It then leaves its line, and a new dispatch waits for the outcome at the
//! shard in which the call ran.

mod dispatches;
mod new_game;
mod resends;
mod routes;
mod search;
#[cfg(test)]
mod tests;
mod verdicts;

use crate::client_id::ClientId;
use crate::context::Context;
use dispatches::Dispatches;
pub use routes::RouteHint;
use routes::Routes;
use smallvec::SmallVec;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::Message;
use zonedb_format::leg::CallSite;
use zonedb_format::log::Receipt;
use zonedb_format::request::{
    Answer, ArchiveSearch, Ask, Awaited, Call, Chase, Decline, Limit, Outcome, Reply, Request, RowsSent,
};
use zonedb_model::access::Claims;
use zonedb_model::{
    FastMap, FastSet, Grid, LEASE, Moment, NodeId, Position, RowId, ShardId, pop_and_rewind, preload, rare,
};
use zonedb_protocol::Error;

/// Longer than a failover, and short enough for C8's two seconds.
pub const REFUSE_AFTER: Duration = Duration::from_millis(1500);
/// A call's wait for its `Welcome` counts towards that while it finds no writer, but leaves it 300 ms to find one.
const COUNTED_WAIT_MAX: Duration = Duration::from_millis(1200);
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
/// An exchange always ends once its zones are running, so its outcome is worth a long wait. But a client holds back
/// calls to a row once `CALL_WINDOW` have followed an unanswered one, which takes 34 s at 30 calls a second.
const AWAIT_FOR: Duration = Duration::from_secs(30);
/// A dispatch that has no open attempt is refused this long before that, so that its last attempt has time to be declined.
const LAST_ATTEMPT_WITHIN: Duration = GIVE_UP_AFTER.saturating_sub(REFUSE_AFTER);
const RESEND_AFTER: Duration = Duration::from_millis(500);
/// After a node has refused a call for overload, the gateway refuses that client's next calls to the row for this
/// long. A node that had to read and refuse a whole flood would have little time left to run any of it.
const BACKOFF: Duration = Duration::from_millis(50);
/// After that, the line may be only half as long as it was, until the node has refused none of it for this long.
/// A refusal costs a writer a quarter as much as a commit, and a line that overflows again is refused as a whole.
const WINDOW_LASTS: Duration = Duration::from_secs(1);
/// The bounds of that length, in calls.
const WINDOW_CALLS: RangeInclusive<usize> = 2..=32;
const LONGEST_PAUSE: Duration = Duration::from_millis(40);
/// After this many pauses for an envelope, ask its source again: the departure may have been undone.
const PAUSES_FOR_AN_ENVELOPE: u32 = 10;
/// A row is chased once its requests have followed it through this many moves without an answer.
const MISSES_BEFORE_A_CHASE: u8 = 3;
/// A chase may be a loop too, so it pauses once in this many attempts.
const ATTEMPTS_IN_A_SPRINT: u16 = 6;
/// How many of the calls that waited behind another are sent when it ends. Any of them may move the row again.
/// Each further burst is twice as long, so that a line catches up with a client that calls at any rate.
const BURST: usize = 16;
/// The room for lines that is never given back.
const TAILS_KEPT: usize = 512;
const ROUTES_LAST: Duration = Duration::from_secs(120);
const ROUTES_LIMIT: usize = 1 << 20;
/// A ticket is a dispatch's serial number, with the attempt's in these low bits.
const ATTEMPT_BITS: u32 = 16;

pub struct Router {
    grid: Grid,
    dispatches: Dispatches,
    /// The last dispatch of each line.
    tails: FastMap<(ClientId, RowId), u64>,
    /// The lines of which a node has lately refused a call for overload.
    backoffs: FastMap<(ClientId, RowId), Backoff>,
    /// The clients for whom the head of a line has lately had to wait for another attempt, each with when that is due.
    declined: FastMap<ClientId, Moment>,
    awaited_verdicts: FastMap<ClientId, verdicts::AwaitedVerdict>,
    /// The lines of which a call is being looked for. See `resends`.
    lookups: FastMap<resends::Line, resends::Lookups>,
    routes: Routes,
    pauses: BinaryHeap<Reverse<(Moment, u64)>>,
    next_forgetting: Moment,
    next_search: Moment,
    /// By shard: when its writer last answered a request for a row.
    shards_answered: Vec<Moment>,
    /// When each client that has rows to search for last had its turn.
    search_turns: FastMap<ClientId, Moment>,
    finished: VecDeque<Finished>,
    bytes: usize,
}

pub struct Finished {
    pub client: ClientId,
    pub ask: Ask,
    pub began: Moment,
    pub result: Result<Answer, Refusal>,
    pub sent: RowsSent,
    /// How many of its attempts were not declined.
    undeclined: usize,
}

impl Finished {
    /// Whether it is a client's call, or the wait for a call's outcome.
    #[inline]
    pub fn is_call(&self) -> bool {
        matches!(self.ask, Ask::Call(_) | Ask::Await { .. })
    }

    pub fn is_done(&self) -> bool {
        matches!(self.result, Ok(Answer::Done { .. }))
    }

    /// Whether it was rejected, and no other attempt can have had another outcome.
    pub fn is_surely_rejected(&self) -> bool {
        matches!(self.result, Ok(Answer::Done { outcome: Outcome::Rejected(_), .. })) && self.undeclined == 1
    }
}

/// About how much memory a dispatch takes.
pub fn weight(ask: &Ask) -> usize {
    size_of::<Dispatch>() + if let Ask::Call(call) = ask { call.args.view().bytes().len() } else { 0 }
}

pub enum Refusal {
    Overloaded,
    Unavailable,
    Limit(Limit),
    /// The game or the gateway does not take the call, and an inquiry has found no first answer.
    Invalid(Box<Error>),
}

/// How a line is held back after a node has refused one of its calls for overload.
#[derive(Clone, Copy)]
struct Backoff {
    /// Until then all new calls are refused.
    pause_ends: Moment,
    /// For `WINDOW_LASTS` after that, a new call is refused while this many are unanswered.
    window: usize,
}

/// Where a row was last heard to be.
#[derive(Clone, Copy)]
struct Route {
    shard: ShardId,
    awaiting: Option<Receipt>,
    /// How many moves its requests have followed since one was answered, or was declined for being ahead of it.
    misses: u8,
    /// The latest attempt found no writer of that shard.
    lacks_writer: bool,
    used: Moment,
    unanswered_since: Option<Moment>,
    answered: Moment,
    /// How long its requests have waited for answers that led somewhere new, and when the last of those came.
    led_on: (Duration, Moment),
    /// How much of that time was before `answered`.
    led_before_answer: Duration,
    /// When the nodes were last asked which of them has the row.
    searched: Option<Moment>,
}

impl Route {
    fn new(shard: ShardId, now: Moment) -> Self {
        Self {
            shard,
            awaiting: None,
            misses: 0,
            lacks_writer: false,
            used: now,
            unanswered_since: None,
            answered: Moment(0),
            led_on: (Duration::ZERO, Moment(0)),
            led_before_answer: Duration::ZERO,
            searched: None,
        }
    }

    fn is_chased(&self) -> bool {
        self.misses >= MISSES_BEFORE_A_CHASE
    }

    fn awaited(&self) -> Option<Awaited> {
        let chase = if self.is_chased() { Chase::Begun } else { Chase::None };
        self.awaiting.map(|receipt| Awaited { receipt, chase })
    }
}

struct Dispatch {
    client: ClientId,
    row: RowId,
    route: RouteHint,
    ask: Ask,
    /// All that its caller's credential says. `ask` has only the part that one game reads.
    claims: Option<Arc<Claims>>,
    began: Moment,
    /// How long it counts as having waited before then.
    waited: Duration,
    is_in_line: bool,
    /// Its neighbours in its line.
    previous: Option<u64>,
    next: Option<u64>,
    attempts: u16,
    /// How many of those it had made in vain when it came to head its line.
    before_heading: u16,
    /// Each shard and node that has said where to ask next, with the envelope that it named.
    leads: Vec<(ShardId, NodeId, Option<Receipt>)>,
    /// Its route's time of being led on when it began.
    led_before: Duration,
    open: SmallVec<[u16; 4]>,
    /// How many attempts were thought lost, and then declined after all. Each makes it wait longer for the next answer,
    /// or a slow node would always have an open attempt, and the dispatch could never be refused.
    late_declines: usize,
    pauses: u32,
    /// It has an entry in the router's `pauses`. A second would be renewed along with the first, for ever.
    is_paused: bool,
    /// Its client is about to be given up, so it is refused as soon as it has no open attempt.
    is_called_off: bool,
    /// A writer has declined its call as early, which it also does when it has taken the call's arrival instead.
    was_early: bool,
    /// In a line, its call was born before its connection, and may be looked for until then instead of a refusal for load.
    /// Outside of one, it is such a look. See `resends`.
    look_until: Option<Moment>,
    /// For an inquiry: the refusal that the call gets if it has not run.
    objection: Option<Refusal>,
    /// The last attempt, until it is declined or thought lost.
    flying: Option<(ShardId, NodeId, Moment)>,
    /// That attempt follows one that has been declined.
    is_doomed: bool,
    /// How many calls are sent, from this one on, when the one before it ends.
    burst: usize,
    /// The archives that are still to be searched for its call. The last is next.
    archives_to_search: Vec<(ShardId, Position)>,
}

impl Dispatch {
    /// Returns whether this decline leads on, by a step that the dispatch has not taken before.
    fn takes_lead(&mut self, shard: ShardId, node: NodeId, decline: &Decline) -> bool {
        let lead = match *decline {
            Decline::Elsewhere { awaiting, .. } => (shard, node, awaiting),
            Decline::NotWriter(Some(_)) => (shard, node, None),
            _ => return false,
        };
        let is_new = !self.leads.contains(&lead);
        self.leads.extend(is_new.then_some(lead));
        is_new
    }

    /// Whether this decline names a new envelope, after the dispatch has followed another.
    fn has_missed_again(&self, decline: &Decline) -> bool {
        let Decline::Elsewhere { awaiting: Some(next), .. } = *decline else { return false };
        let mut followed = self.leads.iter().filter_map(|(.., receipt)| *receipt).peekable();
        followed.peek().is_some() && followed.all(|receipt| receipt != next)
    }

    /// The shard that it must ask, if it waits for the outcome of an exchange.
    fn awaited_at(&self) -> Option<ShardId> {
        if let Ask::Await { site, .. } = self.ask { Some(site.shard) } else { None }
    }

    /// The shard that it must ask, if that does not depend on where its row is.
    fn fixed_shard(&self) -> Option<ShardId> {
        match self.ask {
            Ask::Head(shard) | Ask::Close(shard, _) => Some(shard),
            Ask::Registry(request) => Some(request.shard),
            _ => self.awaited_at(),
        }
    }
}

impl Router {
    pub fn new(grid: Grid) -> Self {
        let (dispatches, tails, routes, pauses) = Default::default();
        Self {
            grid,
            dispatches,
            tails,
            backoffs: FastMap::default(),
            declined: FastMap::default(),
            awaited_verdicts: FastMap::default(),
            lookups: FastMap::default(),
            routes,
            pauses,
            next_forgetting: Moment(0),
            next_search: Moment(0),
            shards_answered: vec![Moment(0); usize::from(grid.shared_shard().0) + 1],
            search_turns: FastMap::default(),
            finished: VecDeque::new(),
            bytes: 0,
        }
    }

    #[inline]
    pub fn next_finished(&mut self) -> Option<Finished> {
        pop_and_rewind(&mut self.finished)
    }

    pub fn len(&self) -> usize {
        self.dispatches.len()
    }

    /// About how much memory the dispatches take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Where a row is being asked for, if that shard has been unable to answer for `span`.
    pub fn stuck_at(&self, now: Moment, row: RowId, span: Duration) -> Option<ShardId> {
        self.routes
            .get(&row)
            .filter(|route| route.unanswered_since.is_some_and(|since| now - since > span))
            .map(|route| route.shard)
    }

    /// Whether the first of a client's calls to some row has lately found no writer that would take it.
    pub fn is_declining(&self, client: ClientId) -> bool {
        self.declined.contains_key(&client)
    }

    pub fn last_known_shard(&self, row: RowId) -> Option<ShardId> {
        self.routes.get(&row).map(|route| route.shard)
    }

    pub fn learn(&mut self, now: Moment, row: RowId, shard: ShardId) {
        let new = Route::new(shard, now);
        let Route { answered, led_on, led_before_answer, .. } = *self.routes.get(&row).unwrap_or(&new);
        self.routes.insert(row, Route { answered, led_on, led_before_answer, ..new });
    }

    /// Announces a call.
    #[inline]
    pub fn prefetch_route(&self, hint: RouteHint) {
        hint.prefetch(&self.routes);
    }

    /// Announces a few replies, and names the client of each.
    pub fn prefetch_replies<'a>(
        &self,
        replies: impl Iterator<Item = &'a Reply> + Clone,
        each_client: impl Fn(ClientId),
    ) {
        let serials = replies.map(|reply| reply.ticket >> ATTEMPT_BITS);
        serials.clone().for_each(|serial| self.dispatches.prefetch(serial));
        for dispatch in serials.filter_map(|serial| self.dispatches.get(serial)) {
            each_client(dispatch.client);
            dispatch.claims.as_deref().inspect(|claims| preload(*claims));
            dispatch.route.prefetch(&self.routes);
            self.tails.get(&(dispatch.client, dispatch.row)).inspect(|tail| preload(*tail));
        }
    }

    pub fn start(&mut self, cx: &mut Context, client: ClientId, row: RowId, ask: Ask) {
        self.start_with_claims(cx, client, row, ask, None);
    }

    /// The same, for a call or an arrival by a player whose credential has these claims.
    pub fn start_with_claims(
        &mut self,
        cx: &mut Context,
        client: ClientId,
        row: RowId,
        ask: Ask,
        claims: Option<Arc<Claims>>,
    ) {
        self.begin_unless_held_back(cx, (client, row), RouteHint::default(), ask, claims);
    }

    #[inline]
    fn begin_unless_held_back(
        &mut self,
        cx: &mut Context,
        (client, row): (ClientId, RowId),
        route: RouteHint,
        ask: Ask,
        claims: Option<Arc<Claims>>,
    ) {
        if matches!(ask, Ask::Call(_)) && self.is_held_back(cx.now, (client, row)) {
            rare!("gateway: a call was refused because its shard had just refused the one before");
            let result = Err(Refusal::Overloaded);
            return self.finished.push_back(Finished {
                client,
                ask,
                began: cx.now,
                result,
                sent: RowsSent::Any,
                undeclined: 0,
            });
        }
        let may_have_run = matches!(ask, Ask::Await { .. });
        self.begin(cx, (client, row), route, ask, claims, may_have_run);
    }

    fn begin(
        &mut self,
        cx: &mut Context,
        (client, row): (ClientId, RowId),
        mut route: RouteHint,
        ask: Ask,
        claims: Option<Arc<Claims>>,
        may_have_run: bool,
    ) {
        ask.arrival().inspect(|arrival| cx.lease_holders.count_opening(arrival, cx.now, 1));
        self.bytes += weight(&ask);
        let serial = self.latest() + 1;
        let is_in_line = matches!(ask, Ask::Call(_)) && !may_have_run;
        let previous = is_in_line.then(|| self.tails.insert((client, row), serial)).flatten();
        previous.into_iter().for_each(|previous| self.dispatch(previous).next = Some(serial));
        // A call that may have taken effect counts as an attempt that stays open, so the wait is never refused.
        let open = SmallVec::from_buf_and_len([0; 4], may_have_run.into());
        let led_before = route.find(&mut self.routes, row).map_or(Duration::ZERO, |route| route.led_on.0);
        let dispatch = || Dispatch {
            client,
            row,
            route,
            ask,
            claims,
            began: cx.now,
            waited: Duration::ZERO,
            is_in_line,
            previous,
            next: None,
            attempts: 0,
            before_heading: 0,
            leads: Vec::new(),
            led_before,
            open,
            late_declines: 0,
            pauses: 0,
            is_paused: false,
            is_called_off: false,
            was_early: false,
            look_until: None,
            objection: None,
            flying: None,
            is_doomed: false,
            burst: BURST,
            archives_to_search: Vec::new(),
        };
        self.dispatches.push(dispatch);
        self.resume(cx, serial, 1);
    }

    /// Starts a call, or an inquiry if there is an `objection`. It leaves `route` pointing at that of the call's row.
    pub fn start_call(
        &mut self,
        cx: &mut Context,
        client: ClientId,
        call: Call,
        claims: Option<Arc<Claims>>,
        (objection, look_until): (Option<Box<Error>>, Option<Moment>),
        route: &mut RouteHint,
    ) {
        if look_until.is_some_and(|until| cx.now < until) && self.is_held_back(cx.now, (client, call.row)) {
            return self.start_lookup(
                cx,
                client,
                call,
                objection.map_or(Refusal::Overloaded, Refusal::Invalid),
                look_until,
            );
        }
        let serial = self.latest() + 1;
        self.begin_unless_held_back(cx, (client, call.row), *route, Ask::Call(call), claims);
        if let Some(dispatch) = self.dispatches.get_mut(serial) {
            (dispatch.objection, dispatch.look_until) = (objection.map(Refusal::Invalid), look_until);
            *route = dispatch.route;
        }
    }

    /// The serial number of the latest dispatch.
    pub fn latest(&self) -> u64 {
        self.dispatches.latest()
    }

    /// The calls that were started `after` this dispatch have waited so long for a `Welcome` already (C8).
    pub fn count_wait(&mut self, after: u64, waited: Duration) {
        for serial in after + 1..=self.latest() {
            if let Some(call) = self.dispatches.get_mut(serial).filter(|it| matches!(it.ask, Ask::Call(_))) {
                call.waited = waited.min(COUNTED_WAIT_MAX);
            }
        }
    }

    fn is_held_back(&self, now: Moment, line: (ClientId, RowId)) -> bool {
        self.backoffs.get(&line).is_some_and(|&Backoff { pause_ends, window }| {
            now < pause_ends || now < pause_ends + WINDOW_LASTS && self.length(line, window) == window
        })
    }

    /// How many calls a line has, or `most` if it has more.
    fn length(&self, line: (ClientId, RowId), most: usize) -> usize {
        let last = self.tails.get(&line).copied();
        std::iter::successors(last, |&serial| self.dispatches[serial].previous).take(most).count()
    }

    fn retry(&mut self, cx: &mut Context, serial: u64) {
        if self.dispatches.get(serial).is_some_and(|dispatch| dispatch.previous.is_none()) {
            self.resume(cx, serial, 1);
        }
    }

    /// Sends a dispatch if it is its turn, and then those that were waiting behind it, up to `most` in all.
    fn resume(&mut self, cx: &mut Context, first: u64, most: usize) {
        let mut next = Some(first);
        for _ in 0..most {
            let Some(serial) = next else { return };
            let Some(dispatch) = self.dispatches.get(serial).filter(|dispatch| dispatch.flying.is_none())
            else {
                return;
            };
            let previous = dispatch.previous.map(|previous| &self.dispatches[previous]);
            if previous.is_some_and(|previous| previous.flying.is_none() || previous.is_doomed) {
                return;
            }
            next = dispatch.next;
            let after = previous.and_then(|previous| {
                if let Ask::Call(call) = &previous.ask { Some(call.id.number) } else { None }
            });
            self.send(cx, serial, after);
        }
        if let Some(first_left) = next.and_then(|serial| self.dispatches.get_mut(serial)) {
            first_left.burst = BURST.max(2 * most);
        }
    }

    /// Marks the attempts that are under way behind a dispatch whose own has been declined.
    fn doom_followers(&mut self, serial: u64) {
        let mut next = self.dispatches[serial].next;
        while let Some(follower) =
            next.map(|serial| self.dispatch(serial)).filter(|it| it.flying.is_some() && !it.is_doomed)
        {
            (follower.is_doomed, next) = (true, follower.next);
        }
    }

    fn send(&mut self, cx: &mut Context, serial: u64, after: Option<u64>) {
        if self.awaits_verdict(serial) {
            return self.hold(cx, serial);
        }
        let dispatch = self.dispatches.get_mut(serial).expect("the dispatch is under way");
        let row = dispatch.row;
        let route = match dispatch.route.find(&mut self.routes, row) {
            Some(route) => route,
            None => {
                let is_shared = cx.schema.is_shared(row.table());
                let shard = if is_shared { self.grid.shared_shard() } else { self.grid.home(row.key()) };
                self.routes.entry(row).or_insert(Route::new(shard, cx.now))
            }
        };
        route.used = cx.now;
        let archive = dispatch.archives_to_search.last().copied();
        let fixed = archive.map(|(shard, _)| shard).or(dispatch.fixed_shard());
        if fixed.is_none() {
            route.unanswered_since.get_or_insert(cx.now);
        }
        let (shard, awaiting) = fixed.map_or((route.shard, route.awaited()), |shard| (shard, None));
        let node = cx.cluster.writer(shard);
        // An attempt sent to a node that may be dead could never be refused.
        if !cx.cluster.reach(cx.now, node, &mut cx.effects) || dispatch.attempts == u16::MAX {
            route.lacks_writer |= cx.cluster.is_silent(node);
            if cx.cluster.is_silent(node) {
                cx.cluster.learn_writer(shard, cx.cluster.replica_after(shard, node));
            }
            return self.pause(cx.now, serial);
        }
        if let Ask::Call(call) = &mut dispatch.ask {
            call.after = after;
        }
        dispatch.follow_game(cx);
        if let Some(news) = dispatch.ask.arrival_mut() {
            // The connection was open when the dispatch began, so its lease is not closed before then.
            news.expires = Some(cx.node_clock_by(node, dispatch.began + LEASE));
        }
        dispatch.attempts += 1;
        dispatch.open.push(dispatch.attempts);
        (dispatch.flying, dispatch.is_doomed, dispatch.burst) = (Some((shard, node, cx.now)), false, BURST);
        let ticket = serial << ATTEMPT_BITS | u64::from(dispatch.attempts);
        let ask = match (&dispatch.ask, archive) {
            (Ask::Call(call), Some((_, position))) => {
                Ask::SearchArchives(ArchiveSearch { id: call.id, row: call.row, born: call.born, position })
            }
            (ask, _) => ask.clone(),
        };
        cx.effects.send(node, Message::Request(Request { ticket, shard, awaiting, ask }));
    }

    pub fn on_reply(&mut self, cx: &mut Context, reply: Reply) {
        let (serial, attempt) = (reply.ticket >> ATTEMPT_BITS, reply.ticket as u16);
        let Some(dispatch) = self.dispatches.get_mut(serial) else { return };
        let decline = match reply.result {
            Ok(answer) => return self.finish_with(cx, serial, Ok(answer), reply.sent),
            Err(decline) => decline,
        };
        dispatch.open.retain(|open| *open != attempt);
        dispatch.was_early |= decline == Decline::Early && matches!(dispatch.ask, Ask::Call(_));
        let is_last = attempt == dispatch.attempts;
        dispatch.late_declines += usize::from(!is_last && decline == Decline::Early);
        let Some((shard, node, sent)) = dispatch.flying.take_if(|_| is_last) else { return };
        self.doom_followers(serial);
        let dispatch = self.dispatches.get_mut(serial).expect("the dispatch is under way");
        let has_missed_again = dispatch.has_missed_again(&decline);
        if dispatch.takes_lead(shard, node, &decline)
            && let Some(route) = self.routes.get_mut(&dispatch.row)
        {
            let (total, last) = route.led_on;
            let since = if has_missed_again && !route.lacks_writer { last } else { sent.max(last) };
            route.led_on = (total + (cx.now - since.max(route.answered)), cx.now);
        }
        // The first few declines are followed at once. More than that may be a loop, or an election.
        let (mut is_news, mut is_sprinting) = (dispatch.attempts - dispatch.before_heading < 4, false);
        let mut route = self.routes.get_mut(&dispatch.row).filter(|route| route.shard == shard);
        route.iter_mut().for_each(|route| route.lacks_writer = matches!(decline, Decline::NotWriter(_)));
        match decline {
            Decline::Overloaded => return self.on_overloaded(cx, serial),
            Decline::Limit(limit) if dispatch.open.is_empty() => {
                return self.finish(cx, serial, Err(Refusal::Limit(limit)));
            }
            Decline::Limit(_) => return self.pause_for(cx.now, serial, RESEND_AFTER),
            Decline::SearchFirst(mut archives) => {
                rare!("gateway: a call is searched for in archives");
                archives.retain(|(shard, _)| usize::from(shard.0) < self.grid.zone_count());
                (dispatch.archives_to_search, is_news) = (archives, true);
                route.into_iter().for_each(|route| route.unanswered_since = None);
            }
            Decline::NotArchived { highest } => {
                if let (Ask::Call(call), Some((shard, position))) =
                    (&mut dispatch.ask, dispatch.archives_to_search.pop())
                {
                    let searched = call.searched.get_or_insert_default();
                    searched.archives.raise(shard, position);
                    searched.highest = searched.highest.max(highest);
                }
                is_news = true;
            }
            Decline::NotRun => {
                // This game's `onAdmit` cannot judge the player, so its last verdict stands.
                if matches!(&dispatch.ask, Ask::Presence(news) if news.game_version == cx.map().game_version)
                {
                    self.awaited_verdicts.remove(&dispatch.client);
                }
                route.into_iter().for_each(|route| route.unanswered_since = None);
                let refusal = dispatch.objection.take().unwrap_or(Refusal::Unavailable);
                dispatch.look_until.take_if(|_| dispatch.is_in_line);
                return self.finish(cx, serial, Err(refusal));
            }
            Decline::Late(clock) => _ = cx.node_clocks.insert(node, (clock, cx.now)),
            // A crowd's verdicts take turns after a publish, and the calls that wait for one are not stuck.
            Decline::Early if matches!(&dispatch.ask, Ask::Presence(news) if news.admitted.is_some() && !news.is_recheck()) =>
            {
                route.into_iter().for_each(|route| route.answered = cx.now);
                is_news = false;
            }
            Decline::Early | Decline::NotConcluded => is_news = false,
            Decline::NotWriter(writer) if cx.cluster.writer(shard) == node => {
                let writer = writer.filter(|writer| *writer != node && !cx.cluster.is_silent(*writer));
                is_news &= writer.is_some();
                cx.cluster
                    .learn_writer(shard, writer.unwrap_or_else(|| cx.cluster.replica_after(shard, node)));
            }
            Decline::NotWriter(_) => {}
            Decline::Elsewhere { shard, awaiting } => {
                if let Some(route) = route.filter(|_| usize::from(shard.0) < self.grid.zone_count()) {
                    (route.shard, route.awaiting) = (shard, awaiting);
                    route.misses = route.misses.saturating_add(awaiting.is_some().into());
                }
                is_sprinting = self.routes.get(&dispatch.row).is_some_and(Route::is_chased)
                    && !dispatch.attempts.is_multiple_of(ATTEMPTS_IN_A_SPRINT);
            }
            Decline::NotArrived => {
                is_news = false;
                if let Some(route) = route {
                    route.misses = 0;
                    if dispatch.pauses % PAUSES_FOR_AN_ENVELOPE == PAUSES_FOR_AN_ENVELOPE - 1 {
                        rare!("gateway: a call goes back to the source of a move");
                        route.shard = route.awaiting.take().map_or(shard, |receipt| receipt.from);
                    }
                }
            }
        }
        // Upkeep alone might find an attempt under way every time that it looked.
        let dispatch = &self.dispatches[serial];
        if dispatch.open.is_empty() && (dispatch.is_called_off || self.is_stuck(cx.now, dispatch)) {
            return self.finish(cx, serial, Err(Refusal::Unavailable));
        }
        if is_sprinting {
            // The row will be there only for a moment, so the calls behind this one go along.
            rare!("gateway: a row is chased");
            return self.resume(cx, serial, BURST);
        }
        if is_news { self.retry(cx, serial) } else { self.pause(cx.now, serial) }
    }

    /// Refuses a dispatch, and the calls that wait behind it, as far as none of them has an open attempt.
    fn on_overloaded(&mut self, cx: &mut Context, serial: u64) {
        let dispatch = &self.dispatches[serial];
        let (line, is_open) = ((dispatch.client, dispatch.row), !dispatch.open.is_empty());
        if dispatch.is_in_line {
            // The calls that were sent behind a refused one are refused too, and that is no further news.
            let during_pause =
                self.backoffs.get(&line).filter(|it| cx.now < it.pause_ends).map(|it| it.window);
            let halved = || (self.length(line, 2 * WINDOW_CALLS.end()) / 2).max(*WINDOW_CALLS.start());
            let (window, pause) =
                (during_pause.unwrap_or_else(halved), if is_open { RESEND_AFTER } else { BACKOFF });
            self.backoffs.insert(line, Backoff { pause_ends: cx.now + pause, window });
            // From the back, so that ending one does not send the next.
            while let last = self.tails[&line]
                && last != serial
                && self.dispatches[last].open.is_empty()
            {
                self.finish(cx, last, Err(Refusal::Overloaded));
            }
        }
        if is_open {
            // An earlier attempt is most likely in the queue that this one found full. More would only lengthen it.
            self.pause_for(cx.now, serial, RESEND_AFTER);
        } else {
            self.finish(cx, serial, Err(Refusal::Overloaded));
        }
    }

    /// Refuses these clients' calls: at once if they have no open attempt, and otherwise when that is declined.
    pub fn refuse_calls_of(&mut self, cx: &mut Context, clients: &FastSet<ClientId>) {
        let calls = self
            .dispatches
            .iter()
            .filter(|(_, it)| matches!(it.ask, Ask::Call(_)) && clients.contains(&it.client));
        let mut serials: Vec<_> = calls.map(|(serial, _)| serial).collect();
        // From the back, so that ending one does not send the next.
        serials.sort_unstable_by_key(|serial| Reverse(*serial));
        for serial in serials {
            self.dispatch(serial).is_called_off = true;
            if self.dispatches[serial].open.is_empty() {
                self.finish(cx, serial, Err(Refusal::Unavailable));
            }
        }
    }

    /// A call that only waits its turn, behind others that are getting through, is not stuck.
    fn is_stuck(&self, now: Moment, dispatch: &Dispatch) -> bool {
        let age = now - dispatch.began;
        if age + dispatch.waited <= REFUSE_AFTER {
            return false;
        }
        let Some(route) = self.routes.get(&dispatch.row) else { return age > REFUSE_AFTER };
        let limit =
            REFUSE_AFTER + route.led_on.0.saturating_sub(dispatch.led_before.max(route.led_before_answer));
        let is_overdue = age > limit || age + dispatch.waited > limit && route.lacks_writer;
        age > LAST_ATTEMPT_WITHIN || is_overdue && now - route.answered > limit
    }

    fn pause(&mut self, now: Moment, serial: u64) {
        let squared = (self.dispatch(serial).pauses + 1).saturating_pow(2);
        self.pause_for(now, serial, Duration::from_millis(squared.div_ceil(2).into()).min(LONGEST_PAUSE));
    }

    fn pause_for(&mut self, now: Moment, serial: u64, pause: Duration) {
        let dispatch = self.dispatch(serial);
        // One that is behind another waits for that to end, and its decline says nothing of its shard.
        if dispatch.is_paused || dispatch.previous.is_some() {
            return;
        }
        let caller = matches!(dispatch.ask, Ask::Call(_)).then_some(dispatch.client);
        (dispatch.is_paused, dispatch.pauses) = (true, dispatch.pauses + 1);
        self.pauses.push(Reverse((now + pause, serial)));
        self.declined.extend(caller.map(|client| (client, now + pause)));
    }

    fn finish(&mut self, cx: &mut Context, serial: u64, result: Result<Answer, Refusal>) {
        self.finish_with(cx, serial, result, RowsSent::Any);
    }

    fn finish_with(
        &mut self,
        cx: &mut Context,
        serial: u64,
        result: Result<Answer, Refusal>,
        sent: RowsSent,
    ) {
        let is_spared = result.as_ref().is_err_and(|why| self.is_spared(cx, &self.dispatches[serial], why));
        let dispatch = self.dispatch(serial);
        let objection = dispatch.objection.take();
        let Dispatch {
            client, row, mut route, began, previous, next, was_early, is_in_line, look_until, ..
        } = *dispatch;
        // Only this part of the dispatch is worth moving.
        let (ask, undeclined) = (std::mem::replace(&mut dispatch.ask, Ask::Locate(row)), dispatch.open.len());
        self.dispatches.remove(serial);
        if let Some(arrival) = ask.arrival().filter(|_| result.is_err() && !was_early) {
            cx.lease_holders.count_opening(arrival, began, -1);
        }
        previous.into_iter().for_each(|previous| self.dispatch(previous).next = next);
        match (previous, next) {
            (_, Some(next)) => self.dispatch(next).previous = previous,
            (Some(previous), None) => _ = self.tails.insert((client, row), previous),
            (None, None) if is_in_line => _ = self.tails.remove(&(client, row)),
            (None, None) => {}
        }
        self.bytes -= weight(&ask);
        if let (Some(route), Ok(Answer::Done { shard, .. })) = (route.find(&mut self.routes, row), &result)
            && !matches!(ask, Ask::Await { .. } | Ask::Head(_) | Ask::Close(..) | Ask::Registry(_))
            // Any replica may repeat a first answer, which does not show that a writer is back.
            && sent != RowsSent::UnknownToFollower
        {
            (route.unanswered_since, route.misses) = (None, 0);
            // A recheck is answered without a commit, and must not put off the refusal of a call that is stuck.
            if !ask.arrival().is_some_and(|news| news.is_recheck()) {
                self.shards_answered.get_mut(usize::from(shard.0)).into_iter().for_each(|it| *it = cx.now);
                (route.answered, route.lacks_writer, route.led_before_answer) =
                    (cx.now, false, route.led_on.0);
            }
        }
        if let (None, Some(next)) = (previous, next) {
            let head = self.dispatch(next);
            head.before_heading = head.attempts - u16::from(head.flying.is_some());
        }
        if let (Ask::Call(call), &Ok(Answer::Done { shard, position, outcome: Outcome::Pending })) =
            (&ask, &result)
        {
            self.start(cx, client, row, Ask::Await { call: call.id, site: CallSite { shard, position } });
        }
        let looked_for = if let Ask::Call(call) = &ask
            && !is_in_line
        {
            Some((call.id.number, result.is_err()))
        } else {
            None
        };
        match (ask, result) {
            (Ask::Call(call), Err(refusal)) if is_spared => {
                let until = look_until.filter(|_| !matches!(refusal, Refusal::Unavailable));
                self.start_lookup(cx, client, call, objection.unwrap_or(refusal), until);
            }
            (ask, result) => {
                self.finished.push_back(Finished { client, ask, began, result, sent, undeclined })
            }
        }
        if let Some((number, has_not_run)) = looked_for {
            self.continue_lookups(cx, (client, row, look_until), number, has_not_run);
        }
        next.into_iter().for_each(|next| self.resume(cx, next, self.dispatches[next].burst));
    }

    pub fn next_pause(&self) -> Option<Moment> {
        self.pauses.peek().map(|Reverse((until, _))| *until)
    }

    /// Ends the pauses that are over.
    pub fn poll(&mut self, cx: &mut Context) {
        while let Some(Reverse((_, serial))) =
            self.next_pause().filter(|until| *until <= cx.now).and_then(|_| self.pauses.pop())
        {
            self.dispatches.get_mut(serial).into_iter().for_each(|dispatch| dispatch.is_paused = false);
            self.retry(cx, serial);
        }
    }

    /// Resends what seems lost, and ends what has taken too long. Call every few tens of milliseconds.
    pub fn upkeep(&mut self, cx: &mut Context) {
        let now = cx.now;
        self.backoffs.retain(|_, it| now < it.pause_ends + WINDOW_LASTS);
        // Every call looks here, and a table that a burst has made large would stay out of the cache.
        self.tails.shrink_to(4 * self.tails.len() + TAILS_KEPT);
        self.declined.retain(|_, due| now - *due < RESEND_AFTER);
        let is_lost = |cx: &Context, dispatch: &Dispatch| {
            dispatch.flying.is_some_and(|(shard, node, sent)| {
                now - sent > RESEND_AFTER * (dispatch.open.len() + dispatch.late_declines).min(4) as u32
                    || cx.cluster.is_silent(node)
                    || cx.cluster.writer(shard) != node
            })
        };

        let late = self.dispatches.iter().filter(|(_, dispatch)| {
            self.is_stuck(now, dispatch) || is_lost(cx, dispatch) || dispatch.is_late_look(now)
        });
        let mut late: Vec<u64> = late.map(|(serial, _)| serial).collect();
        late.sort_unstable();
        // From the back, so that ending one dispatch does not send the next, which is just as late.
        for &serial in late.iter().rev() {
            let dispatch = self.dispatch(serial);
            if dispatch.is_late_look(now) {
                let refusal = dispatch.objection.take().unwrap_or(Refusal::Overloaded);
                self.finish(cx, serial, Err(refusal));
            } else if dispatch.open.is_empty() {
                self.finish(cx, serial, Err(Refusal::Unavailable));
            } else if now - dispatch.began > dispatch.awaited_at().map_or(GIVE_UP_AFTER, |_| AWAIT_FOR) {
                rare!("gateway: a dispatch ends unknown");
                self.finish(cx, serial, Ok(Answer::Unknown));
            } else if is_lost(cx, dispatch) {
                dispatch.flying = None;
            }
        }
        late.retain(|&serial| self.dispatches.get(serial).is_some_and(|dispatch| !dispatch.is_paused));
        late.into_iter().for_each(|serial| self.retry(cx, serial));
        if now >= self.next_forgetting || self.routes.len() > ROUTES_LIMIT {
            self.next_forgetting = now + ROUTES_LAST;
            let is_crowded = self.routes.len() > ROUTES_LIMIT;
            self.routes
                .retain(|_, route| now - route.used < if is_crowded { RESEND_AFTER } else { ROUTES_LAST });
        }
    }

    fn dispatch(&mut self, serial: u64) -> &mut Dispatch {
        self.dispatches.get_mut(serial).expect("the dispatch is under way")
    }
}
