//! The subscriptions that are wanted, and the token and results that the last frame left.
//!
//! The two differ while a request is on its way. The token names exactly the subscriptions that have a
//! result or get events without one, and only a frame changes which those are, so that a token always fits its seal.

use super::renumber::Renumbering;
use super::rows::{Order, Rows};
use super::{Event, Observer, Violation};
use bytes::Bytes;
use std::collections::VecDeque;
use std::sync::Arc;
use zonedb_model::schema::Schema;
use zonedb_model::{Cells, Frontier, HistoryId, Key};
use zonedb_protocol::{ClientMessage, Frame, Op, Reset, Subscription, SubscriptionId, Token};

type Results = Vec<(Subscription, Rows)>;

#[derive(Default)]
pub(super) struct Stream {
    /// By id.
    entries: Vec<Entry>,
    last_id: u32,
    /// The one that its positions are of.
    history: Option<HistoryId>,
    /// Its results, if it has any, are of an earlier history, and only wait for their reset.
    is_outdated: bool,
    /// The player whom its results are for.
    caller: Option<Key>,
    /// The schema as of the last frame. A newer one may show columns that the results do not have yet.
    schema: Arc<Schema>,
    /// What the observer last knew, if the application has replaced the results since.
    replaced: Option<(Arc<Schema>, Results)>,
    frontier: Frontier,
    floors: Frontier,
    /// The frontier of a token that this gateway did not believe. It cannot be held to the floors that came of that.
    disbelieved: Frontier,
    seal: Vec<u8>,
}

#[derive(Clone, Debug)]
struct Entry {
    subscription: Subscription,
    intent: Intent,
    /// Whether the application has been told `Event::Ready` at least once.
    was_ready: bool,
    rows: Option<Rows>,
    /// Its result has been dropped, and its events go on.
    is_listening: bool,
    /// The one under which its rows last changed. A later game may lack its query, or name its tables otherwise.
    schema: Arc<Schema>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Intent {
    Wanted,
    /// It lasts until a frame ends it.
    Unwanted,
    /// The gateway has dropped it, and the next seal will not cover it.
    Failed,
}

/// A token, with the results that it stands for.
#[derive(Clone, Debug)]
pub struct Saved {
    results: Results,
    history: Option<HistoryId>,
    caller: Option<Key>,
    schema: Arc<Schema>,
    frontier: Frontier,
    floors: Frontier,
    seal: Vec<u8>,
}

impl Saved {
    pub fn frontier(&self) -> &Frontier {
        &self.frontier
    }
}

impl Stream {
    pub fn frontier(&self) -> &Frontier {
        &self.frontier
    }

    pub fn floors(&self) -> &Frontier {
        &self.floors
    }

    pub fn schema(&self) -> &Arc<Schema> {
        &self.schema
    }

    /// The wanted subscriptions that have never had a whole result.
    pub fn awaited(&self) -> Vec<SubscriptionId> {
        let awaited = self.entries.iter().filter(|entry| entry.intent == Intent::Wanted && !entry.was_ready);
        awaited.map(|entry| entry.subscription.id).collect()
    }

    pub fn results(&self) -> impl Iterator<Item = (&Subscription, &Rows)> {
        self.entries.iter().filter_map(|entry| Some((&entry.subscription, entry.rows.as_ref()?)))
    }

    pub fn wanted(&self, id: SubscriptionId) -> Option<&Subscription> {
        let wanted = self.entries.iter().filter(|entry| entry.intent == Intent::Wanted);
        wanted.map(|entry| &entry.subscription).find(|subscription| subscription.id == id)
    }

    pub fn is_ready(&self) -> bool {
        self.entries.iter().all(|entry| entry.intent != Intent::Wanted || entry.rows.is_some())
    }

    pub fn token(&self) -> Option<Token> {
        let sealed = self.entries.iter().filter(|entry| entry.is_in_token());
        let subscriptions: Vec<_> = sealed.map(|entry| entry.subscription.clone()).collect();
        (!subscriptions.is_empty()).then(|| Token {
            subscriptions,
            frontier: self.frontier.clone(),
            seal: Bytes::copy_from_slice(&self.seal),
        })
    }

    pub fn subscribe(&mut self, query: String, args: Cells) -> Subscription {
        self.last_id += 1;
        let subscription = Subscription { id: SubscriptionId(self.last_id), query, args };
        self.entries.push(Entry::new(subscription.clone(), Intent::Wanted, &self.schema));
        subscription
    }

    /// Returns whether it was wanted.
    pub fn unsubscribe(&mut self, id: SubscriptionId) -> bool {
        let wanted = self.entry(id).filter(|entry| entry.intent == Intent::Wanted);
        wanted.map(|entry| entry.intent = Intent::Unwanted).is_some()
    }

    /// Returns whether it was wanted.
    pub fn on_failed(&mut self, id: SubscriptionId) -> bool {
        let before = self.entry(id).map(|entry| std::mem::replace(&mut entry.intent, Intent::Failed));
        self.entries.retain(|entry| entry.intent != Intent::Failed || entry.is_in_token());
        before == Some(Intent::Wanted)
    }

    /// For a new connection: what leads from the token's subscriptions to those that are wanted.
    pub fn reconcile(&mut self) -> Vec<ClientMessage> {
        self.disbelieved = Frontier::default();
        self.entries.retain(|entry| entry.intent == Intent::Wanted || entry.is_in_token());
        if !self.entries.iter().any(Entry::is_in_token) {
            self.discard();
        }
        let mut changes = Vec::new();
        for entry in self.entries.iter_mut().filter(|entry| entry.intent != Intent::Wanted) {
            entry.intent = Intent::Unwanted;
            changes.push(ClientMessage::Unsubscribe(entry.subscription.id));
        }
        let lacking = self.entries.iter().filter(|entry| !entry.is_in_token());
        changes.extend(lacking.map(|entry| ClientMessage::Subscribe(entry.subscription.clone())));
        changes
    }

    pub fn drop_results(&mut self, observer: &mut impl Observer) {
        self.report_replaced(observer);
        self.entries.iter_mut().for_each(|entry| _ = entry.drop_rows(observer));
    }

    /// The positions that were seen stay, as floors. The results are kept aside for `report_replaced`.
    pub fn discard(&mut self) {
        self.entries.iter_mut().for_each(|entry| entry.is_listening = false);
        let take = |entry: &mut Entry| entry.rows.take().map(|rows| (entry.subscription.clone(), rows));
        let results = self.entries.iter_mut().filter_map(take).collect();
        self.replaced.get_or_insert((self.schema.clone(), results));
        self.advance(&Frame::default());
    }

    /// Tells the observer of the rows that `discard` and `restore` have taken away and brought.
    #[inline]
    pub fn report_replaced(&mut self, observer: &mut impl Observer) {
        let Some((schema, old)) = self.replaced.take() else { return };
        old.into_iter()
            .for_each(|(subscription, rows)| rows.report_dropped(&subscription, &schema, observer));
        self.results()
            .for_each(|(subscription, rows)| rows.report_added(subscription, &self.schema, observer));
    }

    /// Forgets the positions of any other history. The results stay until the reset that is sure to come.
    pub fn enter(&mut self, history: HistoryId) {
        if self.history.replace(history).is_some_and(|before| before != history) {
            (self.frontier, self.floors) = Default::default();
            self.is_outdated = true;
        }
    }

    /// Gives all arguments the ids of another history. Returns the subscriptions that cannot have them, without their results.
    pub fn renumber(
        &mut self,
        renumbering: Renumbering,
        observer: &mut impl Observer,
    ) -> Vec<SubscriptionId> {
        self.report_replaced(observer);
        let mut lost = Vec::new();
        for entry in &mut self.entries {
            match renumbering.query(&entry.subscription.query, &entry.subscription.args) {
                Some(args) => entry.subscription.args = args,
                None => {
                    entry.drop_rows(observer);
                    lost.push(entry.subscription.id);
                }
            }
        }
        lost
    }

    /// Drops the results of any other player.
    pub fn set_caller(&mut self, caller: Key, observer: &mut impl Observer) {
        if self.caller.replace(caller).is_some_and(|before| before != caller) {
            self.drop_results(observer);
        }
    }

    pub fn save(&self) -> Saved {
        Saved {
            results: self
                .results()
                .filter(|_| !self.is_outdated)
                .map(|(subscription, rows)| (subscription.clone(), rows.clone()))
                .collect(),
            history: self.history,
            caller: self.caller,
            schema: self.schema.clone(),
            frontier: self.frontier.clone(),
            floors: self.floors.clone(),
            seal: self.seal.clone(),
        }
    }

    pub fn restore(&mut self, saved: Saved, events: &mut VecDeque<Event>) {
        self.discard();
        self.history = self.history.or(saved.history);
        if self.history != saved.history {
            return;
        }
        if !self.fits(&saved) {
            let seen = saved.floors.iter().chain(saved.frontier.iter());
            return seen.for_each(|(shard, position)| self.floors.raise(shard, position));
        }
        (self.frontier, self.floors, self.seal) = (saved.frontier, saved.floors, saved.seal);
        (self.caller, self.schema) = (self.caller.or(saved.caller), saved.schema);
        for (subscription, rows) in saved.results {
            let id = subscription.id;
            self.last_id = self.last_id.max(id.0);
            let schema = self.schema.clone();
            match self.entry(id) {
                Some(entry) => {
                    (entry.rows, entry.schema) = (Some(rows), schema);
                    if !entry.was_ready {
                        entry.report_ready(events);
                    }
                }
                None => self.entries.push(Entry {
                    rows: Some(rows),
                    ..Entry::new(subscription, Intent::Unwanted, &self.schema)
                }),
            }
        }
        self.entries.sort_by_key(|entry| entry.subscription.id);
    }

    /// Whether the saved results are this player's, and each id means here what it meant there. A seal covers
    /// the player and all the ids together, so no part of a token that does not fit can be used.
    fn fits(&self, saved: &Saved) -> bool {
        let clashes = |entry: &Entry| {
            let own = &entry.subscription;
            saved.results.iter().any(|(other, _)| other.id == own.id && other != own)
        };
        self.caller.zip(saved.caller).is_none_or(|(own, other)| own == other)
            && !self.entries.iter().any(clashes)
    }

    /// Whether every subscription that has been ready, and was not given up, goes on from its result in this frame.
    pub fn misses_nothing_in(&self, frame: &Frame) -> bool {
        self.entries.iter().filter(|entry| entry.was_ready && entry.intent != Intent::Unwanted).all(|entry| {
            let id = entry.subscription.id;
            let is_fresh = frame.sections.iter().any(|section| section.fresh && section.subscription == id);
            entry.intent == Intent::Wanted && entry.rows.is_some() && !is_fresh && !frame.ended.contains(&id)
        })
    }

    /// After an error the results are half changed, and must be discarded.
    pub fn apply<O: Observer>(
        &mut self,
        frame: &Frame,
        schema: &Arc<Schema>,
        observer: &mut O,
        events: &mut VecDeque<Event>,
    ) -> Result<(), Violation> {
        self.report_replaced(observer);
        self.check_end(frame)?;
        if frame.reset == Some(Reset::BadToken) {
            self.disbelieved.clone_from(&self.frontier);
        }
        self.disbelieved.retain(|shard| !frame.frontier.contains(shard));
        if frame.reset.is_some() {
            self.drop_results(observer);
        }
        for section in frame.sections.iter().filter(|section| section.fresh) {
            let replaced =
                self.entries.iter_mut().find(|entry| entry.subscription.id == section.subscription);
            if let Some(entry) = replaced {
                // Its last events may come before its snapshot.
                let was_in_token = entry.is_in_token();
                entry.drop_rows(observer);
                entry.is_listening = was_in_token;
            }
        }
        if !Arc::ptr_eq(&self.schema, schema) {
            self.schema = schema.clone();
        }
        let order = Order::new(&self.frontier, frame);
        for section in &frame.sections {
            let id = section.subscription;
            // A dropped result's snapshot may have crossed the request to end its subscription.
            if id.0 <= self.last_id && self.entry(id).is_none() {
                continue;
            }
            let entry = self.entry(id).filter(|entry| entry.is_in_token() || section.fresh);
            let entry = entry.ok_or(Violation::BadSection(id))?;
            if !Arc::ptr_eq(&entry.schema, schema) {
                entry.schema = schema.clone();
            }
            if O::ROWS {
                observer.result(&entry.subscription, schema);
            }
            entry.is_listening &= !section.fresh;
            if entry.is_listening {
                if section.ops.iter().any(|op| !matches!(op, Ok(Op::Event { .. }))) {
                    return Err(Violation::BadSection(id));
                }
                Rows::default().apply(section, order.clone(), observer)?;
                continue;
            }
            entry.rows.get_or_insert_default().apply(section, order.clone(), observer)?;
            if section.fresh {
                entry.report_ready(events);
            }
        }
        self.entries.retain_mut(|entry| {
            let ended = entry.intent == Intent::Failed || frame.ended.contains(&entry.subscription.id);
            if ended && entry.drop_rows(observer) {
                events.push_back(Event::Ended(entry.subscription.id));
            }
            entry.is_listening |= ended && frame.keeps_events_of(entry.subscription.id);
            // One that is still wanted waits for its next snapshot, or to be told why it failed.
            !ended || entry.intent == Intent::Wanted
        });
        self.advance(frame);
        Ok(())
    }

    fn check_end(&self, frame: &Frame) -> Result<(), Violation> {
        // A gateway that cannot believe a token does not know how far the client had got.
        if frame.reset == Some(Reset::BadToken) {
            return Ok(());
        }
        for (shard, to) in frame.frontier.iter().chain(frame.left.iter()) {
            let floor = || self.floors.get(shard).filter(|_| !self.disbelieved.contains(shard));
            let from = self.frontier.get(shard).or_else(floor).unwrap_or_default();
            if to < from {
                return Err(Violation::WentBack { shard, from, to });
            }
        }
        let dropped = |shard: &_| !frame.frontier.contains(*shard) && !frame.left.contains(*shard);
        match self.frontier.shards().find(dropped) {
            Some(shard) if frame.reset.is_none() => Err(Violation::ShardDropped(shard)),
            _ => Ok(()),
        }
    }

    fn advance(&mut self, frame: &Frame) {
        if !frame.left.is_empty() || !self.frontier.shards().eq(frame.frontier.shards()) {
            for (shard, position) in self.frontier.iter().chain(frame.left.iter()) {
                self.floors.raise(shard, position);
            }
            self.floors.retain(|shard| !frame.frontier.contains(shard));
        }
        self.frontier.clone_from(&frame.frontier);
        frame.update_seal(&mut self.seal);
        self.is_outdated = false;
    }

    fn entry(&mut self, id: SubscriptionId) -> Option<&mut Entry> {
        self.entries.iter_mut().find(|entry| entry.subscription.id == id)
    }
}

impl Entry {
    fn new(subscription: Subscription, intent: Intent, schema: &Arc<Schema>) -> Self {
        Self {
            subscription,
            intent,
            was_ready: false,
            rows: None,
            is_listening: false,
            schema: schema.clone(),
        }
    }

    fn is_in_token(&self) -> bool {
        self.rows.is_some() || self.is_listening
    }

    fn report_ready(&mut self, events: &mut VecDeque<Event>) {
        if self.intent == Intent::Wanted {
            let was_ready = std::mem::replace(&mut self.was_ready, true);
            events.extend(was_ready.then_some(Event::Replaced(self.subscription.id)));
            events.push_back(Event::Ready(self.subscription.id));
        }
    }

    /// Takes it out of the token. Returns whether it had a result.
    fn drop_rows(&mut self, observer: &mut impl Observer) -> bool {
        self.is_listening = false;
        self.rows.take().map(|rows| rows.report_dropped(&self.subscription, &self.schema, observer)).is_some()
    }
}
