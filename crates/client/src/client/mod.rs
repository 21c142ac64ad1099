//! The client for tokio: a handle to a [`Core`], and one task that gives that core a socket and a clock.
//!
//! Callbacks run on that task between frames, with no lock held. So they may use the client, and what
//! they read from it is the result of a whole frame. One that is slow makes this a slow client.
//! One that panics stops the client for good, with `Event::Stopped`.

mod builder;
mod row;
mod socket;
mod task;
mod unasked_guests;

pub use builder::{Builder, Traffic};
pub use row::{Change, Row};

use crate::{Core, TooManyCalls};
use serde_json::Value as Json;
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};
use tokio::task::AbortHandle;
use tokio::time::Instant;
use zonedb_model::schema::{Field, Schema};
use zonedb_model::{Cells, FastMap, Frontier, Key, Moment, Position, ShardId, Value};
use zonedb_protocol::{Answer, ErrorCode, SubscriptionId, json};

/// Clones share a session. It ends when the last clone, and the last [`Subscription`], is dropped.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    _task: Arc<AbortOnDrop>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Committed {
    pub shard: ShardId,
    pub position: Position,
    /// What the game's logic returned.
    pub value: Value,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    /// The game said no, and nothing changed.
    #[error("rejected: {reason}")]
    Rejected { shard: ShardId, position: Position, reason: String },
    /// The call committed and sent a request, which then failed. The request's `.returned()` has run.
    #[error("failed: {reason}")]
    Failed { shard: ShardId, position: Position, reason: String },
    /// The system said no, and nothing changed.
    #[error("refused: {0}")]
    Refused(zonedb_protocol::Error),
    #[error("the call was not answered: it may have taken effect, or may yet")]
    Unknown,
    #[error("cannot connect: {0}")]
    Unreachable(String),
}

/// The rows of several subscriptions, all true at one frontier.
#[derive(Clone, Debug, PartialEq)]
pub struct Snapshot {
    /// The positions at which every one of `results` is true.
    pub frontier: Frontier,
    /// Each subscription's rows by key, in the order in which the subscriptions were given.
    pub results: Vec<Vec<Row>>,
}

/// A live result. Dropping it unsubscribes.
pub struct Subscription {
    client: Client,
    id: SubscriptionId,
}

struct AbortOnDrop(AbortHandle);

struct Shared {
    state: Mutex<State>,
    /// The core may have effects or events for the task.
    changed: Notify,
    origin: Instant,
}

type Pack<'a> = Box<dyn FnOnce(&Core) -> Result<Cells, Error> + 'a>;
type RowCallback = Box<dyn FnMut(&Change) + Send>;

struct State {
    core: Core,
    reading: bool,
    /// The task has ended, because a callback panicked or the runtime stopped. Nobody may wait for it.
    abandoned: bool,
    answers: FastMap<u64, oneshot::Sender<Answer>>,
    readiness: FastMap<SubscriptionId, oneshot::Sender<Result<(), Error>>>,
    /// On their way to the task.
    callbacks: Vec<(SubscriptionId, RowCallback)>,
    /// The subscriptions whose callbacks the task has yet to drop. A callback may own a [`Subscription`], whose
    /// drop takes this lock, so none is dropped while the lock is held.
    dropped: Vec<SubscriptionId>,
}

impl Client {
    /// Takes the URLs of one or more gateways, such as `ws://127.0.0.1:7420`.
    pub fn builder(gateways: impl IntoIterator<Item = impl Into<String>>) -> Builder {
        Builder::new(gateways.into_iter().map(Into::into).collect())
    }

    /// Sends the call now, whether or not the result is awaited, so calls run in the order made.
    /// `args` has a member for each argument, with points in metres: `json!({ "to": { "x": 1, "y": 2 } })`.
    pub fn call(&self, name: &str, args: Json) -> impl Future<Output = Result<Committed, Error>> + use<> {
        self.send_call(
            name,
            Box::new(move |core| pack(core, name, &args, |it| Some(&it.call_named(name)?.params))),
        )
    }

    /// Like `call`, with arguments that are already packed, for the present `schema`. Only the gateway checks them.
    pub fn call_packed(
        &self,
        name: &str,
        args: Cells,
    ) -> impl Future<Output = Result<Committed, Error>> + use<> {
        self.send_call(name, Box::new(|_| Ok(args)))
    }

    fn send_call(&self, name: &str, pack: Pack) -> impl Future<Output = Result<Committed, Error>> + use<> {
        let (sender, answer) = oneshot::channel();
        let sent = self.change(|state, now| {
            let args = pack(&state.core)?;
            let sent =
                state.core.call(now, name, args).map(|number| drop(state.answers.insert(number, sender)));
            sent.map_err(|full: TooManyCalls| refused(ErrorCode::Limit, full.to_string()))
        });
        async move {
            sent?;
            match answer.await.unwrap_or(Answer::Unknown) {
                Answer::Committed { shard, position, value } => Ok(Committed { shard, position, value }),
                Answer::Rejected { shard, position, reason } => {
                    Err(Error::Rejected { shard, position, reason })
                }
                Answer::Failed { shard, position, reason } => Err(Error::Failed { shard, position, reason }),
                Answer::Refused(error) => Err(Error::Refused(error)),
                Answer::Unknown => Err(Error::Unknown),
            }
        }
    }

    /// Returns once the result is whole.
    pub async fn subscribe(&self, query: &str, args: Json) -> Result<Subscription, Error> {
        self.start(query, args, None).await
    }

    /// Like `subscribe`, and `on_change` is told of each row of the snapshot, and of every change after.
    /// A reset shows as each old row's deletion, and then each new row's insertion. `Event::Replaced` tells of it.
    pub async fn subscribe_with(
        &self,
        query: &str,
        args: Json,
        on_change: impl FnMut(&Change) + Send + 'static,
    ) -> Result<Subscription, Error> {
        self.start(query, args, Some(Box::new(on_change))).await
    }

    pub fn caller(&self) -> Key {
        self.shared.lock().core.caller().expect(WELCOMED)
    }

    pub fn schema(&self) -> Arc<Schema> {
        self.shared.lock().core.schema().expect(WELCOMED).clone()
    }

    /// A guest keeps this to be the same player next time.
    pub fn credential(&self) -> String {
        self.shared.lock().core.credential().to_owned()
    }

    /// The positions at which every result is true.
    pub fn frontier(&self) -> Frontier {
        self.shared.lock().core.frontier().clone()
    }

    /// Reads several results at one frontier. Between two calls to [`Subscription::rows`] a frame may be applied,
    /// and a row that goes from one result to the other would then seem to be in both, or in neither.
    ///
    /// # Panics
    /// If one of the subscriptions is another client's.
    pub fn snapshot<'a>(&self, subscriptions: impl IntoIterator<Item = &'a Subscription>) -> Snapshot {
        self.read(subscriptions).0
    }

    /// The same, unless one of them [has no result](Subscription::has_result) at that frontier.
    pub fn whole_snapshot<'a>(
        &self,
        subscriptions: impl IntoIterator<Item = &'a Subscription>,
    ) -> Option<Snapshot> {
        let (snapshot, is_whole) = self.read(subscriptions);
        is_whole.then_some(snapshot)
    }

    fn read<'a>(&self, subscriptions: impl IntoIterator<Item = &'a Subscription>) -> (Snapshot, bool) {
        let id = |subscription: &Subscription| {
            assert!(
                Arc::ptr_eq(&subscription.client.shared, &self.shared),
                "that is another client's subscription"
            );
            subscription.id
        };
        let ids: Vec<_> = subscriptions.into_iter().map(id).collect();
        let core = &self.shared.lock().core;
        let results = ids.iter().map(|id| row::all(core, *id)).collect();
        (
            Snapshot { frontier: core.frontier().clone(), results },
            ids.iter().all(|id| core.rows(*id).is_some()),
        )
    }

    /// For all the rest: the state of the connection, going offline and online, and saving, restoring or
    /// discarding the token. No frame is applied meanwhile, and `work` must not use this client.
    pub fn with_core<T>(&self, work: impl FnOnce(&mut Core, Moment) -> T) -> T {
        self.change(|state, now| work(&mut state.core, now))
    }

    /// Stops or resumes reading from the socket. Calls still go out.
    pub fn set_reading(&self, reading: bool) {
        self.change(|state, now| {
            state.reading = reading;
            state.core.set_reading(now, reading);
        });
    }

    async fn start(
        &self,
        query: &str,
        args: Json,
        mut callback: Option<RowCallback>,
    ) -> Result<Subscription, Error> {
        let (sender, ready) = oneshot::channel();
        let id = self.change(|state, _| {
            let args = pack(&state.core, query, &args, |schema| Some(&schema.query_named(query)?.params))?;
            let id = state.core.subscribe(query, args);
            state.readiness.insert(id, sender);
            state.callbacks.extend(callback.take().map(|callback| (id, callback)));
            Ok::<_, Error>(id)
        })?;
        let subscription = Subscription { client: self.clone(), id };
        ready.await.map_err(|_| Error::Unreachable("the client's task has ended".into()))??;
        Ok(subscription)
    }

    fn change<T>(&self, work: impl FnOnce(&mut State, Moment) -> T) -> T {
        let mut state = self.shared.lock();
        let result = work(&mut state, self.shared.now());
        let orphans = state.abandoned.then(|| state.abandon());
        drop(state);
        drop(orphans);
        self.shared.changed.notify_one();
        result
    }
}

const WELCOMED: &str = "a client is handed out only once it has been welcomed";

/// The core must get the result before its lock is released, or it may by then be in a history with other ids.
fn pack(
    core: &Core,
    name: &str,
    args: &Json,
    params: impl FnOnce(&Schema) -> Option<&Vec<Field>>,
) -> Result<Cells, Error> {
    let schema = core.schema().expect(WELCOMED);
    let unknown = || {
        let calls: Vec<_> = schema.calls.iter().map(|call| &call.name).collect();
        let queries: Vec<_> = schema.queries.iter().map(|query| &query.name).collect();
        format!("no `{name}` here: the game's calls are {calls:?}, and its queries {queries:?}")
    };
    let params = params(schema).ok_or_else(|| refused(ErrorCode::UnknownName, unknown()))?;
    json::arguments(schema, params, args)
        .map_err(|why| refused(ErrorCode::BadArguments, format!("`{name}`: {why}")))
}

fn refused(code: ErrorCode, message: String) -> Error {
    Error::Refused(zonedb_protocol::Error::new(code, message))
}

impl Subscription {
    pub fn id(&self) -> SubscriptionId {
        self.id
    }

    /// Whether it has a whole result now. While it has none, as during a long migration, having no rows means nothing.
    /// That may change before the rows are read, so [`Client::whole_snapshot`] does both at once.
    pub fn has_result(&self) -> bool {
        self.client.shared.lock().core.rows(self.id).is_some()
    }

    /// The result as of the last frame, by key. It is empty unless the subscription [has a result](Self::has_result).
    /// To read it together with another, use [`Client::snapshot`].
    pub fn rows(&self) -> Vec<Row> {
        row::all(&self.client.shared.lock().core, self.id)
    }

    /// One table's rows in the order of the query's `.orderBy()`, or by key if it has none.
    pub fn sorted(&self, table: &str) -> Vec<Row> {
        row::sorted(&self.client.shared.lock().core, self.id, table)
    }

    pub fn row(&self, table: &str, key: Key) -> Option<Row> {
        row::one(&self.client.shared.lock().core, self.id, table, key)
    }

    /// A table's sorted rows, or only the one with this key. `None` if the query shows no such table.
    pub(crate) fn rows_if_shown(&self, table: &str, key: Option<Key>) -> Option<Vec<Row>> {
        let core = &self.client.shared.lock().core;
        (!row::lacks_table(core, self.id, table)).then(|| match key {
            Some(key) => Vec::from_iter(row::one(core, self.id, table, key)),
            None => row::sorted(core, self.id, table),
        })
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.client.change(|state, _| {
            state.core.unsubscribe(self.id);
            state.readiness.remove(&self.id);
            state.dropped.push(self.id);
        });
    }
}

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl State {
    /// Returns the callbacks that the task never took, to be dropped once the lock is free.
    #[must_use]
    fn abandon(&mut self) -> Vec<(SubscriptionId, RowCallback)> {
        self.abandoned = true;
        self.core.go_offline();
        while self.core.next_effect().is_some() || self.core.next_event().is_some() {}
        self.answers.clear();
        self.readiness.clear();
        self.dropped.clear();
        std::mem::take(&mut self.callbacks)
    }
}

impl Shared {
    /// A panic in `with_core` leaves the core as sound as any return from it.
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    fn now(&self) -> Moment {
        Moment::default() + self.origin.elapsed()
    }
}

#[cfg(test)]
mod tests;
