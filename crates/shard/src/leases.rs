//! Who is online, and the game's connect and disconnect hooks.
//!
//! A row is online while any session has a lease on it, and the hooks strictly alternate. An open lease lasts
//! while its gateway runs, so keeping thousands up costs no transaction. A gateway closes it only once the client
//! has stayed away, and news of an earlier connection is ignored, so a resume or a hand-over fires no hook.
//!
//! One rule keeps a player who has come back from being taken for gone: a row goes offline only when every
//! gateway has said, after the lease lapsed, that it has no connection of that player which the shard has not
//! confirmed. So it does not matter where that news is delayed, or why. All the times that the rule needs are in
//! the lease, which moves with its row, so a new writer and a new zone carry on where the last one stopped.

use crate::admission::PendingKick;
use crate::draft::Scene;
use crate::limits::{CHORES_PER_TICK, LEASES_PER_ROW};
use crate::shard::{Context, Held, Writer};
use crate::state::{Note, State};
use crate::transaction::Transaction;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_model::access::KickId;
use zonedb_model::log::Cause;
use zonedb_model::logic::Entry;
use zonedb_model::map::GATEWAY_TIMEOUT;
use zonedb_model::planted::Bug;
use zonedb_model::request::{Answer, Decline, Outcome, Presence};
use zonedb_model::{Cells, GatewayId, RowId, SessionId, Timestamp, Value, rare};

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// A lease that has lapsed is kept this long, so that the news of its opening cannot come after it is gone.
const LAPSED_LINGERS: Duration = Duration::from_secs(1);

/// What a writer's node knows of the gateways.
pub trait Gateways {
    /// Whether this gateway is reporting to the node.
    fn is_heard(&self, gateway: GatewayId) -> bool;

    /// Whether this gateway may have served a client within the last `LEASE`, by all that the node and the directory know.
    fn may_be_running(&self, gateway: GatewayId) -> bool;

    /// Whether every running gateway has made a report at `time` or later, by the writer's clock.
    fn have_all_reported_since(&self, time: Timestamp) -> bool;

    /// Whether any gateway's last report has a connection of this player that no shard had confirmed.
    fn is_unconfirmed(&self, row: RowId) -> bool;

    /// Whether every running gateway has told this node that it has taken this kick.
    fn have_all_acknowledged(&self, kick: KickId) -> bool;
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredLeases", into = "StoredLeases")]
pub struct Leases {
    /// The last hook was the connect hook.
    online: bool,
    /// The latest news is last. It is empty only while there is a kick.
    held: Vec<Lease>,
    pub kick: Option<Box<PendingKick>>,
}

/// Older data has `(online, held)` here, which is encoded like the first two variants.
#[derive(Serialize, Deserialize)]
enum StoredLeases {
    Offline(Vec<Lease>),
    Online(Vec<Lease>),
    Kicked { online: bool, held: Vec<Lease>, kick: Box<PendingKick> },
}

impl From<StoredLeases> for Leases {
    fn from(stored: StoredLeases) -> Self {
        match stored {
            StoredLeases::Offline(held) => Self { online: false, held, kick: None },
            StoredLeases::Online(held) => Self { online: true, held, kick: None },
            StoredLeases::Kicked { online, held, kick } => Self { online, held, kick: Some(kick) },
        }
    }
}

impl From<Leases> for StoredLeases {
    fn from(Leases { online, held, kick }: Leases) -> Self {
        match kick {
            Some(kick) => Self::Kicked { online, held, kick },
            None if online => Self::Online(held),
            None => Self::Offline(held),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Lease {
    session: SessionId,
    connection: u64,
    gateway: GatewayId,
    status: Status,
}

/// Older data has an `Option<Timestamp>` here, which is encoded like the first two variants.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Status {
    Open,
    /// Its gateway closed it at this time.
    Closed(Timestamp),
    /// Its gateway has counted as dead since this time. The lease opens again if that proves wrong.
    Orphaned(Timestamp),
    /// No writer of its row has heard its gateway since this time. The silence is counted here and not in the node,
    /// because the row's last writer may have heard a gateway that this one never has.
    Unheard(Timestamp),
}

impl Leases {
    pub fn is_online(&self) -> bool {
        self.online
    }

    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.held.iter().map(|lease| lease.session)
    }

    fn needs_review(&self, row: RowId, wall: Timestamp, gateways: &dyn Gateways) -> bool {
        self.kick.as_ref().is_some_and(|kick| kick.is_undelivered(gateways) || kick.is_over(wall, gateways))
            || self.reviewed(row, wall, gateways).is_some()
    }

    /// The leases that are left at `wall`, if they are not the same as these.
    fn reviewed(&self, row: RowId, wall: Timestamp, gateways: &dyn Gateways) -> Option<Vec<Lease>> {
        let is_unchanged =
            |lease: &Lease| *lease == lease.at(wall, gateways) && !lease.is_over(wall, gateways);
        if self.held.iter().all(is_unchanged) {
            return None;
        }
        let current = self.held.iter().map(|lease| lease.at(wall, gateways));
        let (mut over, mut left): (Vec<_>, Vec<_>) = current.partition(|lease| lease.is_over(wall, gateways));
        if left.iter().all(Lease::has_lapsed) && gateways.is_unconfirmed(row) {
            rare!("shard: lease renewed for an unconfirmed connection");
            left.extend(over.pop().map(|lease| lease.renewed(wall)));
        }
        Some(left)
    }
}

impl Lease {
    fn is_closed(&self) -> bool {
        matches!(self.status, Status::Closed(_))
    }

    fn has_lapsed(&self) -> bool {
        matches!(self.status, Status::Closed(_) | Status::Orphaned(_))
    }

    /// This lease with its status brought up to date. The clock that dated it may have been hours ahead.
    fn at(self, wall: Timestamp, gateways: &dyn Gateways) -> Self {
        let status = match self.status {
            Status::Closed(since) => Status::Closed(since.min(wall)),
            _ if gateways.is_heard(self.gateway) => Status::Open,
            Status::Open => Status::Unheard(wall),
            Status::Unheard(since)
                if wall - since < GATEWAY_TIMEOUT || gateways.may_be_running(self.gateway) =>
            {
                Status::Unheard(since.min(wall))
            }
            Status::Unheard(_) => Status::Orphaned(wall),
            Status::Orphaned(since) => Status::Orphaned(since.min(wall)),
        };
        Self { status, ..self }
    }

    fn is_over(&self, wall: Timestamp, gateways: &dyn Gateways) -> bool {
        let (Status::Closed(since) | Status::Orphaned(since)) = self.status else { return false };
        wall - since >= LAPSED_LINGERS && gateways.have_all_reported_since(since)
    }

    /// A lease that is over, as if it had lapsed only at `wall`.
    fn renewed(self, wall: Timestamp) -> Self {
        Self { status: if self.is_closed() { Status::Closed(wall) } else { Status::Orphaned(wall) }, ..self }
    }
}

/// When a writer looks at which rows' leases.
#[derive(Default)]
pub struct LeaseWatch {
    next_scan: Timestamp,
    /// The rows to look at before the next scan of them all.
    due: VecDeque<RowId>,
}

impl LeaseWatch {
    /// For a row that has just arrived, and may be gone again before the next scan.
    pub fn check_soon(&mut self, row: RowId) {
        self.due.push_back(row);
    }

    /// At once, if the clock has been set back.
    pub fn next_check(&self, wall: Timestamp) -> Timestamp {
        if !self.due.is_empty() || self.next_scan - wall > CHECK_EVERY { wall } else { self.next_scan }
    }
}

impl Transaction<'_> {
    pub fn presence(mut self, context: &mut Context, news: &Presence) -> Held {
        let lacks_hooks = context.schema.presence != Some(news.row.table());
        if news.online && (lacks_hooks || news.needs_admission) && context.game_version < news.game_version {
            return self.reply(Err(Decline::Early));
        }
        self.claims.clone_from(&news.claims);
        let mut done = Outcome::Committed(Value::Null);
        if news.needs_admission {
            if context.must_wait(self.state, Entry::Admit) {
                return self.reply(Err(Decline::Early));
            }
            if let Err(reason) = self.admit(context, news) {
                rare!("shard: a connection was refused");
                return self.answer(Cause::Upkeep, Outcome::Rejected(reason));
            }
            done = Outcome::Committed(Value::Int(self.txn.stamp.0 as i64));
        }
        let mut leases = self.state.books.leases.get(&news.row).cloned().unwrap_or_default();
        // Within one connection, an opening says more than a presumed death, and a closing more than either.
        let rank = |status| match status {
            Status::Unheard(_) | Status::Orphaned(_) => 0,
            Status::Open => 1,
            Status::Closed(_) => 2,
        };
        let Presence { row, session, connection, gateway, online, .. } = *news;
        let status = if online { Status::Open } else { Status::Closed(self.wall) };
        let known = |lease: &Lease| {
            lease.session == session && (lease.connection, rank(lease.status)) >= (connection, rank(status))
        };
        // A gateway goes on serving the player on the strength of this answer. A transaction proves that the
        // writer has not been deposed, which an answer from its memory would not.
        if leases.held.contains(&Lease { session, connection, gateway, status: Status::Open }) && online {
            return self.answer(Cause::Upkeep, done);
        }
        if leases.held.iter().any(known) || !online && Bug::NeverCloseLeases.is_planted() {
            // Without a transaction of its own, a deposed writer could admit a player whom its successor has banned.
            if news.needs_admission {
                return self.answer(Cause::Upkeep, done);
            }
            let (shard, position) = (self.state.id, self.state.position);
            return self.reply(Ok(Answer::Done { shard, position, outcome: done }));
        }
        if online && !leases.online && context.must_wait(self.state, Entry::Connect) {
            return self.reply(Err(Decline::Early));
        }
        leases.held.retain(|lease| lease.session != session);
        let is_alike = |lease: &Lease| lease.is_closed() != online;
        if leases.held.iter().filter(|lease| is_alike(lease)).count() >= LEASES_PER_ROW {
            if online && Bug::ForgetSessionsBeyondLeases.is_planted() {
                return self.answer(Cause::Upkeep, done);
            } else if online {
                // The gateway asks again, and until then its reports keep the player online.
                rare!("shard: a session found all its row's leases taken");
                return self.reply(Err(Decline::Overloaded));
            }
            leases.held.remove(leases.held.iter().position(is_alike).expect("there are many"));
        }
        leases.held.push(Lease { session, connection, gateway, status });
        let connects = online && (!leases.online || Bug::ConnectHookForEverySession.is_planted());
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

    /// Makes no transaction if nothing has changed, or if the row has moved on.
    fn review_leases(mut self, context: &mut Context, row: RowId, gateways: &dyn Gateways) {
        let leases = self.state.books.leases.get(&row);
        let Some(leases) = leases.filter(|it| it.needs_review(row, self.wall, gateways)) else { return };
        let held = leases.reviewed(row, self.wall, gateways).unwrap_or_else(|| leases.held.clone());
        let kick = leases.kick.clone().filter(|kick| !kick.is_over(self.wall, gateways));
        if let Some(pending) = kick.as_ref().filter(|kick| kick.is_undelivered(gateways)) {
            rare!("shard: a kick is repeated");
            self.writer.tail.announce_kick(pending.kick.clone());
        }
        let (online, disconnects) = (leases.online && !held.is_empty(), leases.online && held.is_empty());
        let is_kept = !held.is_empty() || kick.is_some();
        self.note(Note::Leases(row, is_kept.then_some(Leases { online, held, kick })));
        if disconnects {
            rare!("shard: last lease expired");
            self.hook(context, Entry::Disconnect, row);
        }
        self.finish(if disconnects { Cause::Disconnect(row) } else { Cause::Upkeep });
    }
}

/// Reviews a bounded number of the rows whose leases are due for it.
pub fn check_leases(state: &mut State, writer: &mut Writer, context: &mut Context, gateways: &dyn Gateways) {
    let (wall, watch) = (context.wall, &mut writer.lease_watch);
    if wall >= watch.next_scan || watch.next_scan - wall > CHECK_EVERY {
        watch.next_scan = wall + CHECK_EVERY;
        let changed = state.books.leases.iter().filter(|(row, it)| it.needs_review(**row, wall, gateways));
        watch.due = changed.map(|(&row, _)| row).collect();
    }
    for _ in 0..CHORES_PER_TICK {
        let may_run = |_: &mut RowId| !context.must_wait(state, Entry::Disconnect);
        let Some(row) = writer.lease_watch.due.pop_front_if(may_run) else { break };
        if !state.is_withheld(row) {
            Transaction::new(state, writer, wall).review_leases(context, row, gateways);
        }
    }
}
