//! Who is online, and the game's connect and disconnect hooks.
//!
//! A row is online while any session has a lease on it. A lease lasts while its gateway is on the cluster's
//! map, so keeping thousands up costs no transaction. A gateway closes it only once the client has stayed away,
//! and news of an earlier connection is ignored, so a resume or a hand-over fires no hook.
//! The hooks strictly alternate.

use crate::draft::Scene;
use crate::limits::{CHORES_PER_TICK, LEASES_PER_ROW};
use crate::shard::{Context, Held, Writer};
use crate::state::{Note, State};
use crate::transaction::Transaction;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use zonedb_model::log::Cause;
use zonedb_model::logic::Entry;
use zonedb_model::map::LEASE;
use zonedb_model::request::{Answer, Decline, Outcome, Presence};
use zonedb_model::{Cells, FastMap, GatewayId, RowId, SessionId, Timestamp, Value, rare};

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// A closed lease is kept this long, so that the news of its opening cannot come after it is gone.
const CLOSED_LINGERS: Duration = Duration::from_secs(1);
/// A gateway that is not on the map may only be newer than this node's copy of it.
const MAP_LAG: Duration = Duration::from_secs(3);
/// After an outage, by when a gateway has told of whoever came meanwhile, or would have said that they have left.
const SPARED_FOR: Duration = LEASE.saturating_add(CHECK_EVERY);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Leases {
    /// The last hook was the connect hook.
    online: bool,
    /// Never empty. The latest news is last.
    held: Vec<Lease>,
}

impl Leases {
    pub fn is_online(&self) -> bool {
        self.online
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Lease {
    session: SessionId,
    connection: u64,
    gateway: GatewayId,
    closed: Option<Timestamp>,
}

/// What a writer remembers between its looks at the leases.
#[derive(Default)]
pub struct LeaseWatch {
    next_check: Timestamp,
    /// When the shard was last known to be unable to take gateways' news.
    pub deaf_at: Option<Timestamp>,
    /// Of the rows with leases: when the news of an arrival was last turned away.
    pub turned_away: FastMap<RowId, Timestamp>,
    /// The gateways that hold leases and are not on the map, and when that was first seen.
    missing: FastMap<GatewayId, Timestamp>,
}

impl Transaction<'_> {
    pub fn presence(mut self, context: &mut Context, news: &Presence) -> Held {
        let lacks_hooks = context.schema.presence != Some(news.row.table());
        if news.online && lacks_hooks && context.game_version < news.game_version {
            return self.reply(Err(Decline::Early));
        }
        if news.online {
            // It is alive, and may be back on the map since the last look.
            self.writer.lease_watch.missing.remove(&news.gateway);
        }
        let done = Outcome::Committed(Value::Null);
        let mut leases = self.state.books.leases.get(&news.row).cloned().unwrap_or_default();
        let known = |lease: &Lease| {
            lease.session == news.session
                && (lease.connection, lease.closed.is_some()) >= (news.connection, !news.online)
        };
        if leases.held.iter().any(known) {
            let (shard, position) = (self.state.id, self.state.position);
            return self.reply(Ok(Answer::Done { shard, position, outcome: done }));
        }
        leases.held.retain(|lease| lease.session != news.session);
        let is_alike = |lease: &Lease| lease.closed.is_none() == news.online;
        if leases.held.iter().filter(|lease| is_alike(lease)).count() >= LEASES_PER_ROW {
            // Any open one may be the one that stays, unless its gateway has gone.
            let watch = &mut self.writer.lease_watch;
            let can_go = |lease: &Lease| !news.online || watch.is_over(lease, self.wall);
            let Some(place) = leases.held.iter().position(|lease| is_alike(lease) && can_go(lease)) else {
                // The gateway asks again for as long as this one stays. Meanwhile all the others may end.
                watch.turned_away.insert(news.row, self.wall);
                return self.reply(Err(Decline::Overloaded));
            };
            leases.held.remove(place);
        }
        let Presence { row, session, connection, gateway, online, .. } = *news;
        leases.held.push(Lease { session, connection, gateway, closed: (!online).then_some(self.wall) });
        if online {
            // This lease lasts about as long as the sparing would have.
            self.writer.lease_watch.turned_away.remove(&row);
        }
        let connects = online && !leases.online;
        leases.online |= online;
        self.note(Note::Leases(row, Some(leases)));
        if connects {
            self.hook(context, Entry::Connect, row);
        }
        self.answer(if connects { Cause::Connect(row) } else { Cause::Upkeep }, done)
    }

    fn hook(&mut self, context: &mut Context, entry: Entry, row: RowId) {
        if context.schema.presence == Some(row.table()) {
            let scene = Scene { row, caller: Some(row.key()), ..Scene::default() };
            self.run_unasked(context, entry, &Cells::default(), scene);
        }
    }

    fn expire(mut self, context: &mut Context, row: RowId) {
        // An earlier hook may have moved the row.
        let Some(mut leases) = self.state.books.leases.get(&row).cloned() else { return };
        leases.held.retain(|lease| !self.writer.lease_watch.is_over(lease, self.wall));
        let disconnects = leases.online && leases.held.is_empty();
        self.note(Note::Leases(row, Some(leases).filter(|leases| !leases.held.is_empty())));
        if disconnects {
            rare!("shard: last lease expired");
            self.hook(context, Entry::Disconnect, row);
        }
        self.finish(if disconnects { Cause::Disconnect(row) } else { Cause::Upkeep });
    }
}

impl LeaseWatch {
    /// At once, if the clock has been set back.
    pub fn next_check(&self, wall: Timestamp) -> Timestamp {
        if self.next_check - wall > CHECK_EVERY { wall } else { self.next_check }
    }

    fn is_over(&self, lease: &Lease, wall: Timestamp) -> bool {
        match lease.closed {
            // The clock that closed it may have been hours ahead.
            Some(closed) => (wall - closed).max(closed - wall) >= CLOSED_LINGERS,
            None => self.missing.get(&lease.gateway).is_some_and(|&since| wall - since >= MAP_LAG),
        }
    }
}

pub fn check_leases(
    state: &mut State,
    writer: &mut Writer,
    context: &mut Context,
    on_map: &dyn Fn(GatewayId) -> bool,
) {
    let (wall, watch) = (context.wall, &mut writer.lease_watch);
    if wall < watch.next_check(wall) {
        return;
    }
    let mut still_missing = FastMap::default();
    for lease in state.books.leases.values().flat_map(|leases| &leases.held) {
        if lease.closed.is_none() && !on_map(lease.gateway) {
            let since = watch.missing.get(&lease.gateway).map_or(wall, |since| wall.min(*since));
            still_missing.insert(lease.gateway, since);
        }
    }
    watch.missing = still_missing;
    let is_recent = |at: &mut Timestamp| {
        *at = wall.min(*at);
        wall - *at < SPARED_FOR
    };
    watch.turned_away.retain(|_, at| is_recent(at));
    watch.deaf_at.take_if(|at| !is_recent(at));
    if watch.deaf_at.is_some() {
        watch.next_check = wall + CHECK_EVERY;
        return;
    }

    let ending = state
        .books
        .leases
        .iter()
        .filter(|(row, _)| !watch.turned_away.contains_key(row))
        .filter(|(_, leases)| leases.held.iter().any(|lease| watch.is_over(lease, wall)));
    let ending: Vec<_> = ending.map(|(&row, _)| row).take(CHORES_PER_TICK).collect();
    watch.next_check = if ending.len() == CHORES_PER_TICK { wall } else { wall + CHECK_EVERY };
    for row in ending {
        Transaction::new(state, writer, wall).expire(context, row);
    }
}
