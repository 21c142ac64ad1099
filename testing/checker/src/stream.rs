//! One client's transcript, read as steps from frontier to frontier, each with the changes it was owed.
//!
//! This only keeps track of what the client had asked for and been given. The promises judge the steps.

use crate::truth::{Cut, Debt, Dependency, History, Lens, QueryBinding, Timeline};
use crate::{Event, Transcript};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use zonedb_model::conditions::Conditions;
use zonedb_model::query::QueryDef;
use zonedb_model::schema::{Schema, Type};
use zonedb_model::{
    Cells, Frontier, HistoryId, Key, Moment, Position, Row, SessionId, ShardId, Stamp, Value,
};
use zonedb_protocol::{
    ClientMessage, ErrorCode, Frame, Hello, Section, ServerMessage, Subscription, SubscriptionId, Token,
};

/// A subscription that has had its snapshot.
pub struct Watch {
    pub subscription: Subscription,
    pub asked: Moment,
    /// See [`Asked::answered`].
    answered: Frontier,
    /// `None` if it should never have begun.
    pub lenses: Option<Vec<Lens>>,
    /// The same, as they see the transactions within a frame.
    lenses_within_frames: Vec<Lens>,
    /// See [`Asked::game_version`].
    game_version: u64,
    query: Option<QueryDef>,
    conditions: Vec<Conditions>,
    /// The structs and enums that the query showed. A change to one of them redefines it.
    compound_types: Vec<Type>,
}

impl Watch {
    pub fn lenses(&self) -> &[Lens] {
        self.lenses.as_deref().unwrap_or_default()
    }

    /// What a token is tied to.
    fn definition(&self) -> (SubscriptionId, &Option<QueryDef>, &[Type]) {
        (self.subscription.id, &self.query, &self.compound_types)
    }

    pub fn query_bindings(&self, cut: &Cut) -> Vec<QueryBinding> {
        self.lenses().iter().map(|lens| lens.query_binding(cut)).collect()
    }
}

/// All of a game that defines one of its queries.
fn definition<'s>(
    schema: &'s Schema,
    name: &'s str,
) -> (Option<&'s QueryDef>, Vec<&'s Type>, Vec<&'s Conditions>) {
    let query = schema.query_named(name);
    let types = query.into_iter().flat_map(|query| schema.compound_types_shown(query));
    (query, types.collect(), schema.conditions_of(name).collect())
}

/// The token that a connection began with, until its first frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presented {
    Nothing,
    /// One that this client was given. `older` if it had gone on from there before.
    Good {
        older: bool,
    },
    /// A good one, but one of its subscriptions has failed since.
    Outdated,
    Bad,
}

/// One frame.
pub struct Step<'s, 'h> {
    pub stream: &'s Stream<'h>,
    pub now: Moment,
    pub frame: &'s Frame,
    /// The frame's frontier and where it left other shards.
    pub end: Frontier,
    /// The dependencies that its end does not meet.
    pub unmet: Vec<Dependency>,
    /// The true state after it, if the record has that.
    pub to: Option<&'s Cut<'h>>,
    /// One for each subscription that goes on after it.
    pub parts: Vec<Part<'s, 'h>>,
    /// The subscriptions to shared tables whose snapshots this reset leaves for a later frame.
    pub put_off: Vec<SubscriptionId>,
}

pub struct Part<'s, 'h> {
    pub watch: Rc<Watch>,
    pub section: Option<&'s Section>,
    /// How many changes the section had, if its ops were not kept.
    pub skimmed_changes: Option<u32>,
    /// `None` for a new subscription, and where the record does not reach. At a reset, it is what the
    /// snapshot stands in for.
    pub debt: Option<Debt<'h>>,
    /// As aimed anew. Empty where the record does not reach.
    pub query_bindings: Vec<QueryBinding>,
}

impl Part<'_, '_> {
    pub fn id(&self) -> SubscriptionId {
        self.watch.subscription.id
    }

    pub fn is_fresh(&self) -> bool {
        self.section.is_some_and(|section| section.fresh)
    }
}

pub enum Sight<'s, 'h> {
    Step(&'s Step<'s, 'h>),
    Holds(SubscriptionId, Vec<Row>),
    /// The gateway is about to end a subscription with an error.
    Failure(&'s Stream<'h>, SubscriptionId, ErrorCode),
    /// The client has been told that it waits in the queue of logins.
    Queued(&'s Stream<'h>, Moment),
}

/// A subscription that is waiting for its snapshot.
pub struct Asked {
    pub subscription: Subscription,
    pub when: Moment,
    /// The positions at which calls had been answered by then.
    pub answered: Frontier,
    /// The last game that the client was told of before the subscription's first snapshot. It requires that game's migrations.
    pub game_version: u64,
    /// It has had no snapshot at all.
    pub is_new: bool,
}

/// What a token stands for.
struct Mark {
    received: Moment,
    frontier: Frontier,
    seal: Bytes,
    watches: Vec<Rc<Watch>>,
}

/// The state of a client's stream between frames.
pub struct Stream<'h> {
    pub history: &'h History,
    pub caller: Key,
    pub session: SessionId,
    pub frontier: Frontier,
    pub cut: Option<Cut<'h>>,
    /// The highest position that it has been shown of each shard.
    pub seen: Frontier,
    /// When the last frame came that had each shard in its frontier, or left it.
    pub last_passed: BTreeMap<ShardId, Moment>,
    pub answered: Frontier,
    pub answered_at_hello: Frontier,
    pub presented: Presented,
    /// Each with its aims at `frontier`, if there is a `cut`.
    pub watches: BTreeMap<SubscriptionId, (Rc<Watch>, Vec<QueryBinding>)>,
    pub asked: BTreeMap<SubscriptionId, Asked>,
    pub unsubscribed: Vec<SubscriptionId>,
    /// When it last gave up a result of shared tables.
    pub gave_up_shared_at: Option<Moment>,
    /// When it gave up each of `unsubscribed`.
    unsubscribed_at: BTreeMap<SubscriptionId, Moment>,
    /// Those of them that a frame has ended, with that time.
    pub given_up: Vec<(Moment, Rc<Watch>)>,
    pub connected_at: Moment,
    pub away: bool,
    /// When it was first told to wait in the queue of logins, unless it has been welcomed since.
    pub queued_since: Option<Moment>,
    /// When its link last became good, or `None` while it is slow.
    pub fast_since: Option<Moment>,
    /// The times in which the gateway could send it no more.
    pub link_full: Vec<(Moment, Moment)>,
    /// When it was told of a stall that has not ended.
    pub stalled_since: Option<Moment>,
    /// Whether it has been stalled at any time since its last frame, and whether a subscription has failed since then.
    pub has_stalled_since_frame: bool,
    pub has_failure_since_frame: bool,
    /// When it was told of each stall, and of which shards. Each holds until the next, which may have none.
    pub stalls: Vec<(Moment, Vec<ShardId>)>,
    failed: Vec<SubscriptionId>,
    schema: Option<Arc<Schema>>,
    game_version: u64,
    /// The subscriptions that were redefined by a game that has come and gone on this connection since the last frame,
    /// or so that they failed.
    was_redefined: Vec<SubscriptionId>,
    /// The game that last redefined each subscription on this connection. It requires that game's migrations (M2).
    redefined_by: BTreeMap<SubscriptionId, u64>,
    /// The subscriptions that the present frame ends or replaces, in whose scope a row has changed before its migration
    /// since the last frame.
    pub unreadable: Vec<SubscriptionId>,
    /// Whether its last hello asked for partial resets.
    pub takes_partial_resets: bool,
    /// The history that its last hello's positions were of.
    claimed_history: Option<HistoryId>,
    /// The history of its first welcome. A record has only one, so what it saw there is never forgotten.
    first_history: Option<HistoryId>,
    marks: Vec<Mark>,
    named_arguments: BTreeMap<SubscriptionId, Vec<(String, Value)>>,
}

impl<'h> Stream<'h> {
    /// Shows each frame to `look`, and returns the stream as it was at the end.
    pub fn walk(history: &'h History, client: &Transcript, mut look: impl FnMut(Sight<'_, 'h>)) -> Self {
        let mut stream = Self::new(history, client);
        for (now, event) in client.events() {
            match event {
                Event::Sent(message) => stream.on_sent(now, message.into_owned()),
                Event::Received(message) => match message.into_owned() {
                    ServerMessage::Frame(frame) => stream.on_frame(now, &frame, None, &mut look),
                    ServerMessage::SubscriptionFailed { id, error } => {
                        look(Sight::Failure(&stream, id, error.code));
                        stream.asked.remove(&id);
                        let ended = stream.watches.remove(&id);
                        let is_outdated = ended.is_some_and(|(watch, _)| stream.is_outdated(&watch));
                        stream.was_redefined.extend(is_outdated.then_some(id));
                        stream.failed.push(id);
                        stream.has_failure_since_frame = true;
                    }
                    ServerMessage::Stalled(shards) => stream.set_stalled(now, shards),
                    ServerMessage::Queued { .. } => {
                        look(Sight::Queued(&stream, now));
                        stream.queued_since.get_or_insert(now);
                    }
                    other => stream.on_received(other),
                },
                Event::Skimmed(frame, changes) => stream.on_frame(now, &frame, Some(&changes), &mut look),
                Event::Holds(id, rows) => look(Sight::Holds(id, rows)),
                Event::Away => stream.away = true,
                Event::Slow(slow) => stream.fast_since = (!slow).then(|| stream.fast_since.unwrap_or(now)),
                Event::LinkFull(from, until) => stream.link_full.push((from, until)),
                Event::NamedArguments(id, args) => _ = stream.named_arguments.insert(id, args),
                Event::Reported { .. } | Event::Expects { .. } | Event::Roles(_) | Event::Kicks { .. } => {}
            }
        }
        stream
    }

    fn new(history: &'h History, client: &Transcript) -> Self {
        Self {
            history,
            caller: client.caller,
            session: client.session,
            frontier: Frontier::default(),
            cut: None,
            seen: Frontier::default(),
            last_passed: BTreeMap::new(),
            answered: Frontier::default(),
            answered_at_hello: Frontier::default(),
            presented: Presented::Nothing,
            watches: BTreeMap::new(),
            asked: BTreeMap::new(),
            unsubscribed: Vec::new(),
            gave_up_shared_at: None,
            unsubscribed_at: BTreeMap::new(),
            given_up: Vec::new(),
            connected_at: Moment(0),
            link_full: Vec::new(),
            away: false,
            queued_since: None,
            fast_since: Some(Moment(0)),
            stalled_since: None,
            has_stalled_since_frame: false,
            has_failure_since_frame: false,
            stalls: Vec::new(),
            failed: Vec::new(),
            schema: None,
            game_version: 0,
            was_redefined: Vec::new(),
            redefined_by: BTreeMap::new(),
            unreadable: Vec::new(),
            takes_partial_resets: false,
            claimed_history: None,
            first_history: None,
            marks: Vec::new(),
            named_arguments: BTreeMap::new(),
        }
    }

    fn schema(&self) -> &Schema {
        self.schema.as_deref().unwrap_or(&self.history.setting.schema)
    }

    /// Whether the game now defines one of its queries otherwise than at its snapshot.
    pub fn is_redefined(&self) -> bool {
        self.redefined().next().is_some()
    }

    /// Those queries' subscriptions.
    pub fn redefined(&self) -> impl Iterator<Item = SubscriptionId> {
        let outdated = self.watches.iter().filter(|(_, (watch, _))| self.is_outdated(watch));
        self.was_redefined.iter().chain(outdated.map(|(id, _)| id)).copied()
    }

    /// Whether a frame may replace or drop this result alone.
    pub fn may_replace(&self, id: SubscriptionId) -> bool {
        self.takes_partial_resets
            && (self.redefined().any(|other| other == id) || self.unreadable.contains(&id))
    }

    /// The position that its frontier stands for in any shard, and the last that a gateway can have heard by `now`.
    pub fn missed(&self, timeline: &Timeline, now: Moment) -> (Position, Position) {
        let history = self.history;
        let stamp = history.edges_of(&self.frontier).0.map_or(Stamp(0), |at| history.stamp(at));
        let had = self.frontier.get(timeline.shard).unwrap_or_else(|| timeline.position_by_stamp(stamp));
        (had, timeline.position_at(history.setting.wall(now) + history.setting.clock_error))
    }

    /// The shard's position in the frontier of the last frame that this connection had brought by then.
    pub fn position_held(&self, shard: ShardId, when: Moment) -> Option<Position> {
        let last = self.marks.iter().rfind(|mark| mark.received <= when);
        last.filter(|mark| self.connected_at <= mark.received)?.frontier.get(shard)
    }

    fn is_outdated(&self, watch: &Watch) -> bool {
        let query = self.schema().query_named(&watch.subscription.query);
        let types = query.into_iter().flat_map(|query| self.schema().compound_types_shown(query));
        query != watch.query.as_ref()
            || types.ne(&watch.compound_types)
            || self.schema().conditions_of(&watch.subscription.query).ne(&watch.conditions)
    }

    /// What each subscription that it still wants is owed, from its frontier to `end`.
    pub fn debts<'s>(&'s self, end: &'s Frontier) -> impl Iterator<Item = (&'s Watch, Debt<'h>)> {
        let wanted = self.watches.iter().filter(|(id, _)| !self.unsubscribed.contains(id));
        wanted.filter_map(|(id, (watch, _))| Some((&**watch, self.debt(*id, end)?)))
    }

    fn debt(&self, id: SubscriptionId, end: &Frontier) -> Option<Debt<'h>> {
        let (cut, (watch, query_bindings)) = (self.cut.as_ref()?, self.watches.get(&id)?);
        let mut debt = Debt::default();
        for (lens, query_binding) in watch.lenses_within_frames.iter().zip(query_bindings) {
            debt.add(lens, query_binding, cut, end);
        }
        Some(debt)
    }

    fn on_sent(&mut self, now: Moment, message: ClientMessage) {
        match message {
            ClientMessage::Hello(hello) => self.on_hello(now, *hello),
            ClientMessage::Subscribe(subscription) => self.ask(now, subscription),
            ClientMessage::Unsubscribe(id) => {
                if self.watches.get(&id).is_some_and(|(it, _)| it.lenses().iter().any(|lens| lens.is_shared))
                {
                    self.gave_up_shared_at = Some(now);
                }
                self.unsubscribed.push(id);
                self.unsubscribed_at.entry(id).or_insert(now);
            }
            ClientMessage::Call(_) | ClientMessage::Ping => {}
        }
    }

    fn ask(&mut self, when: Moment, subscription: Subscription) {
        self.asked.insert(
            subscription.id,
            Asked {
                subscription,
                when,
                answered: self.answered.clone(),
                game_version: self.game_version,
                is_new: true,
            },
        );
    }

    fn on_hello(&mut self, now: Moment, hello: Hello) {
        (self.connected_at, self.away, self.answered_at_hello) = (now, false, self.answered.clone());
        self.was_redefined.clear();
        self.set_stalled(now, Vec::new());
        self.has_stalled_since_frame = false;
        self.takes_partial_resets = hello.features.has(zonedb_protocol::Features::PARTIAL_RESETS);
        self.claimed_history = hello.known.map(|known| known.history);
        self.asked.clear();
        self.unsubscribed.clear();
        self.unsubscribed_at.clear();
        self.given_up.clear();
        let Some(token) = hello.token else {
            self.go_back_to(Frontier::default(), &[], hello.floors);
            self.presented = Presented::Nothing;
            return;
        };
        let Some(index) = self.marks.iter().rposition(|mark| self.is_for(mark, &token)) else {
            self.go_back_to(Frontier::default(), &[], hello.floors);
            token.subscriptions.into_iter().for_each(|subscription| self.ask(now, subscription));
            self.presented = Presented::Bad;
            return;
        };
        let mut watches = self.marks[index].watches.clone();
        let count = watches.len();
        watches.retain(|watch| token.subscriptions.contains(&watch.subscription));
        let is_current = token.frontier == self.frontier
            && self
                .watches
                .values()
                .map(|(watch, _)| watch.definition())
                .eq(watches.iter().map(|it| it.definition()));
        let older = !is_current || matches!(self.presented, Presented::Good { older: true });
        self.presented = if watches.len() < count { Presented::Outdated } else { Presented::Good { older } };
        if !is_current {
            let seen = hello.floors.iter().chain(token.frontier.iter()).collect();
            self.go_back_to(token.frontier, &watches, seen);
        }
    }

    fn is_for(&self, mark: &Mark, token: &Token) -> bool {
        let standing = |subscription: &&Subscription| !self.failed.contains(&subscription.id);
        let given = mark.watches.iter().map(|watch| &watch.subscription).filter(standing);
        mark.frontier == token.frontier
            && (mark.seal.is_empty() || mark.seal == token.seal)
            && given.eq(token.subscriptions.iter().filter(standing))
    }

    fn go_back_to(&mut self, frontier: Frontier, watches: &[Rc<Watch>], seen: Frontier) {
        let cut = self.history.cut(&frontier);
        let aimed = |watch: &Rc<Watch>| {
            (watch.clone(), cut.as_ref().map(|cut| watch.query_bindings(cut)).unwrap_or_default())
        };
        self.watches = watches.iter().map(|watch| (watch.subscription.id, aimed(watch))).collect();
        (self.frontier, self.cut, self.seen) = (frontier, cut, seen);
    }

    fn set_stalled(&mut self, now: Moment, shards: Vec<ShardId>) {
        self.stalled_since = (!shards.is_empty()).then(|| self.stalled_since.unwrap_or(now));
        self.has_stalled_since_frame |= !shards.is_empty();
        self.stalls.push((now, shards));
    }

    fn on_received(&mut self, message: ServerMessage) {
        match message {
            ServerMessage::Answer { answer, .. } => {
                answer
                    .position()
                    .into_iter()
                    .for_each(|(shard, position)| self.answered.raise(shard, position));
            }
            ServerMessage::Welcome(welcome) => {
                self.queued_since = None;
                let history = *self.first_history.get_or_insert(welcome.history);
                if self.claimed_history.is_some_and(|claimed| claimed != history) {
                    self.seen = Frontier::default();
                }
                self.game_version = welcome.game_version;
                self.asked.values_mut().for_each(|it| it.game_version = welcome.game_version);
                self.schema = welcome.schema.or(self.schema.take());
                self.redefined_by = self.redefined().map(|id| (id, welcome.game_version)).collect();
            }
            ServerMessage::Game { schema, version } => {
                self.game_version = version;
                self.asked.values_mut().filter(|it| it.is_new).for_each(|it| it.game_version = version);
                let watched = self.watches.values().map(|(watch, _)| &watch.subscription);
                let changed = watched
                    .chain(self.asked.values().map(|it| &it.subscription))
                    .filter(|it| definition(self.schema(), &it.query) != definition(&schema, &it.query));
                self.redefined_by.extend(Vec::from_iter(changed.map(|it| (it.id, version))));
                (self.was_redefined, self.schema) = (self.redefined().collect(), Some(schema));
            }
            _ => {}
        }
    }

    fn on_frame(
        &mut self,
        now: Moment,
        frame: &Frame,
        skimmed: Option<&[u32]>,
        look: &mut impl FnMut(Sight<'_, 'h>),
    ) {
        let renewed =
            frame.sections.iter().filter(|it| it.fresh).map(|it| &it.subscription).chain(&frame.ended);
        let is_unreadable = |id: &&SubscriptionId| {
            let mut lenses =
                self.watches.get(id).into_iter().flat_map(|(watch, _)| &watch.lenses_within_frames);
            lenses.any(|lens| crate::unmigrated::has_missed_change(self, lens, now))
        };
        self.unreadable = renewed.filter(is_unreadable).copied().collect();
        let mut put_off = Vec::new();
        for watch in self.put_off_by(frame).cloned().collect::<Vec<_>>() {
            put_off.push(watch.subscription.id);
            self.watches.remove(&watch.subscription.id);
            self.ask(self.connected_at, watch.subscription.clone());
            self.asked.entry(watch.subscription.id).and_modify(|it| {
                (it.answered, it.game_version, it.is_new) =
                    (self.answered_at_hello.clone(), watch.game_version, false)
            });
        }
        let given_up = |id| Some((*self.unsubscribed_at.get(id)?, self.watches.get(id)?.0.clone()));
        self.given_up.extend(frame.ended.iter().filter_map(given_up));
        let end: Frontier = frame.frontier.iter().chain(frame.left.iter()).collect();
        let to = self.history.cut(&frame.frontier);
        let reach = self.reach(now, frame, &end);
        let part = |watch: Rc<Watch>| {
            let id = watch.subscription.id;
            let index = frame.sections.iter().position(|section| section.subscription == id);
            let query_bindings = to.as_ref().map(|cut| watch.query_bindings(cut)).unwrap_or_default();
            Part {
                section: index.map(|index| &frame.sections[index]),
                skimmed_changes: skimmed.map(|changes| index.map_or(0, |index| changes[index])),
                debt: reach.as_ref().and_then(|reach| self.debt(id, reach)),
                query_bindings,
                watch,
            }
        };
        let parts = self.watches_after(frame).into_iter().map(part).collect();
        let unmet = self.history.unmet_dependencies(&end).copied().collect();
        let step = Step { stream: self, now, frame, end, unmet, to: to.as_ref(), parts, put_off };
        look(Sight::Step(&step));

        let Step { end, parts, .. } = step;
        let dropped = frame.ended.iter().filter(|id| self.may_replace(**id));
        let dropped = Vec::from_iter(dropped.filter_map(|id| Some(self.watches.get(id)?.0.clone())));
        self.watches = parts.into_iter().map(|part| (part.id(), (part.watch, part.query_bindings))).collect();
        // A bad token's subscriptions count as asked. One that waits for a stopped shard is listed as ended, and goes on.
        let may_drop =
            self.presented == Presented::Bad && self.takes_partial_resets && self.has_stalled_since_frame;
        let has_ended =
            |id: &SubscriptionId| frame.ended.contains(id) && (!may_drop || self.unsubscribed.contains(id));
        self.asked.retain(|id, _| !self.watches.contains_key(id) && !has_ended(id));
        // Each is owed a snapshot, no older than the answers that the client had when it subscribed or resumed.
        for watch in dropped {
            let (subscription, game_version) = (watch.subscription.clone(), watch.game_version);
            let mut answered = self.answered_at_hello.clone();
            watch.answered.iter().for_each(|(shard, position)| answered.raise(shard, position));
            self.asked.insert(
                subscription.id,
                Asked { subscription, when: now, answered, game_version, is_new: false },
            );
        }
        end.iter().for_each(|(shard, position)| self.seen.raise(shard, position));
        self.last_passed.extend(end.shards().map(|shard| (shard, now)));
        (self.frontier, self.cut, self.presented) = (frame.frontier.clone(), to, Presented::Nothing);
        self.was_redefined.clear();
        (self.has_stalled_since_frame, self.has_failure_since_frame) = (self.stalled_since.is_some(), false);
        let watches = self.watches.values().map(|(watch, _)| watch.clone()).collect();
        let mut seal = self.marks.last().map(|mark| mark.seal.clone()).unwrap_or_default();
        if !frame.seal.is_empty() {
            let mut kept = seal.to_vec();
            frame.update_seal(&mut kept);
            seal = kept.into();
        }
        self.marks.push(Mark { received: now, frontier: frame.frontier.clone(), seal, watches });
    }

    /// How far a frame's debts run. A snapshot stands in for all that happened until it came.
    fn reach(&self, now: Moment, frame: &Frame, end: &Frontier) -> Option<Frontier> {
        if frame.reset.is_none() {
            return self.history.covers(end).then(|| end.clone());
        }
        let mut reach = self.history.frontier_at(self.history.setting.wall(now));
        end.iter().for_each(|(shard, position)| reach.set(shard, position));
        Some(reach)
    }

    /// The subscription with each named argument under the id that the game now gives that name.
    fn as_meant(&self, subscription: &Subscription) -> Option<Subscription> {
        let Some(named) = self.named_arguments.get(&subscription.id) else {
            return Some(subscription.clone());
        };
        let params = &self.schema().query_named(&subscription.query)?.params;
        let numbered = |(name, value): &(String, Value)| {
            Some((params.iter().find(|param| param.name == *name)?.id, value.clone()))
        };
        let args = Cells::new(named.iter().map(numbered).collect::<Option<Vec<_>>>()?);
        Some(Subscription { args, ..subscription.clone() })
    }

    /// The subscriptions to shared tables that a reset leaves for a later frame, which wait like new ones.
    fn put_off_by<'s>(&'s self, frame: &'s Frame) -> impl Iterator<Item = &'s Rc<Watch>> {
        let is_put_off = |watch: &&Rc<Watch>| {
            watch.lenses().iter().any(|lens| lens.is_shared)
                && !frame.frontier.contains(self.history.setting.grid.shared_shard())
                && !frame.ended.contains(&watch.subscription.id)
                && frame.sections.iter().all(|section| section.subscription != watch.subscription.id)
        };
        self.watches.values().map(|(watch, _)| watch).filter(|_| frame.reset.is_some()).filter(is_put_off)
    }

    fn watches_after(&self, frame: &Frame) -> Vec<Rc<Watch>> {
        let shared = self.history.setting.schema.shared_tables();
        let mut watches: BTreeMap<_, _> =
            self.watches.iter().map(|(id, (watch, _))| (*id, watch.clone())).collect();
        for id in frame.sections.iter().filter(|section| section.fresh).map(|section| section.subscription) {
            let going_on = watches
                .get(&id)
                .map(|watch| (&watch.subscription, watch.asked, &watch.answered, watch.game_version));
            let waiting = self
                .asked
                .get(&id)
                .map(|asked| (&asked.subscription, asked.when, &asked.answered, asked.game_version));
            if let Some((subscription, asked, answered, game_version)) = going_on.or(waiting) {
                let game_version = game_version.max(self.redefined_by.get(&id).copied().unwrap_or_default());
                let lenses = self
                    .as_meant(subscription)
                    .and_then(|it| Lens::of(self.schema(), shared, self.caller, &it));
                let query = self.schema().query_named(&subscription.query).cloned();
                let types = query.iter().flat_map(|query| self.schema().compound_types_shown(query));
                let (subscription, compound_types) = (subscription.clone(), types.cloned().collect());
                let setting = &self.history.setting;
                let game = setting.games.get(&game_version).map_or(&setting.schema, |it| &it.schema);
                let lenses_within_frames =
                    lenses.iter().flatten().map(|lens| lens.clone().hiding_unmigrated(game)).collect();
                let watch = Watch {
                    conditions: self.schema().conditions_of(&subscription.query).cloned().collect(),
                    subscription,
                    asked,
                    answered: answered.clone(),
                    lenses,
                    lenses_within_frames,
                    game_version,
                    query,
                    compound_types,
                };
                watches.insert(id, Rc::new(watch));
            }
        }
        watches.into_values().filter(|watch| !frame.ended.contains(&watch.subscription.id)).collect()
    }
}
