//! A gateway's news that opens a lease, or closes it.
//!
//! A lease belongs to one session at one gateway, and only that gateway's news changes it. So nothing that a client says
//! on one connection can end the lease of another.

use crate::limits::LEASES_PER_ROW;
use crate::outputs::Held;
use crate::presence::{admission, leases, owed_hooks, rechecks};
use crate::txn::completing::Obstacle;
use crate::txn::context::Context;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use zonedb_format::log::Cause;
use zonedb_format::request::{Answer, Decline, Limit, Outcome, Presence};
use zonedb_format::shard::leases::{Lease, Leases, OTHER_SESSIONS, Status};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::logic::Entry;
use zonedb_model::planted::Bug;
use zonedb_model::{GatewayId, RowId, SessionId, Value, rare};

fn is_of(lease: &Lease, session: SessionId, news: &Presence) -> bool {
    lease.session == session
        && (lease.gateway == news.gateway || Bug::CloseLeasesOfOtherGateways.is_planted())
}

fn is_closed_by(lease: &Lease, news: &Presence) -> bool {
    // A client may have chosen the shared lease's name for its own session.
    let is_named = match lease.session {
        OTHER_SESSIONS => news.is_last && lease.gateway == news.gateway,
        _ => is_of(lease, news.session, news),
    };
    is_named && lease.connection <= news.connection && !lease.is_closed()
}

pub fn is_changed_by(leases: &Leases, closing: &Presence) -> bool {
    leases.held.iter().any(|lease| is_closed_by(lease, closing))
}

/// The other gateways at which an arrival's session has a lease that is not closed.
pub fn other_gateways(leases: &Leases, arrival: &Presence) -> impl Iterator<Item = GatewayId> {
    let own = leases.held.iter().filter(|lease| lease.session == arrival.session && !lease.is_closed());
    own.map(|lease| lease.gateway).filter(|gateway| *gateway != arrival.gateway)
}

/// Whether an arrival needs another lease, and there is no room for it.
fn is_full_for(leases: &Leases, news: &Presence) -> bool {
    let open = || leases.held.iter().filter(|lease| !lease.is_closed());
    open().count() >= LEASES_PER_ROW && !open().any(|lease| is_of(lease, news.session, news))
}

fn forget_oldest_closed(leases: &mut Leases) {
    while leases.held.iter().filter(|lease| lease.is_closed()).count() > LEASES_PER_ROW {
        leases.held.remove(leases.held.iter().position(Lease::is_closed).expect("there are many"));
    }
}

/// A gateway serves a player on the strength of the answer to an arrival. So that takes a transaction even if nothing
/// changes, which proves that the writer has not been deposed.
pub fn serve_presence(mut tx: Transaction, context: &mut Context, news: &Presence) -> Held {
    if !news.online {
        return close_lease(tx, news);
    }
    let lacks_game =
        (!context.greets(news.row) || news.needs_admission) && context.game_version < news.game_version;
    tx.claims.clone_from(&news.claims);
    if news.is_recheck() && !lacks_game {
        return rechecks::serve_recheck(tx, context, news.row);
    }
    if lacks_game || news.needs_admission && tx.must_wait(context, Entry::Admit, news.row.key()) {
        return tx.reply(Err(Decline::Early));
    }
    match admission::admit(&mut tx, context, news) {
        Ok(Outcome::Committed(stamp)) => open_lease(tx, context, news, Outcome::Committed(stamp)),
        Ok(refusal) => {
            rare!("shard: a connection was refused");
            tx.answer(Cause::Upkeep, refusal)
        }
        Err(decline) => tx.reply(Err(decline)),
    }
}

fn open_lease(mut tx: Transaction, context: &mut Context, news: &Presence, done: Outcome) -> Held {
    let Presence { row, mut session, mut connection, gateway, .. } = *news;
    let mut leases = tx.state.system_state.leases.get(&row).cloned().unwrap_or_default();
    let has_left = |it: &Lease| is_of(it, session, news) && it.is_closed() && it.connection >= connection;
    if leases.held.iter().any(has_left) {
        return tx.answer(Cause::Upkeep, done);
    }
    if is_full_for(&leases, news) {
        rare!("shard: a session found all its row's leases taken");
        if Bug::ForgetSessionsBeyondLeases.is_planted() {
            return tx.answer(Cause::Upkeep, done);
        } else if !context.schema.access().has_admit_hook {
            // The gateway asks again, and until then its reports keep the player online.
            return tx.reply(Err(Decline::Overloaded));
        }
        session = OTHER_SESSIONS;
    }
    let old = leases.held.extract_if(.., |lease| is_of(lease, session, news)).last();
    connection = old.map_or(connection, |old| old.connection.max(connection));
    let lease = Lease { session, connection, gateway, status: Status::Open };
    let is_new = old != Some(lease);
    let connects = context.greets(row)
        && !news.is_beside_verdict()
        && (!leases.online || is_new && Bug::ConnectHookForEverySession.is_planted());
    let hook = if !connects && !news.is_beside_verdict() && owed_hooks::is_due(&tx, context, row) {
        owed_hooks::plan(&mut tx, context, row)
    } else {
        connects.then(|| plan_connect_hook(&mut tx, context, row)).transpose()
    };
    let hook = match hook {
        Ok(hook) => hook,
        Err(decline) => return tx.reply(Err(decline)),
    };
    let connects = hook.is_some();
    if is_new || connects {
        leases.held.push(lease);
        leases.online |= connects;
        tx.note(SystemChange::Leases(row, Some(leases)));
    }
    if let Some(plan) = hook {
        tx.carry_out(plan, context.schema);
    }
    tx.answer(if connects { Cause::Connect(row) } else { Cause::Upkeep }, done)
}

pub fn plan_connect_hook(tx: &mut Transaction, context: &mut Context, row: RowId) -> Result<Plan, Decline> {
    let turned_away = Decline::Limit(Limit::ConnectHook);
    if tx.writer.lease_watch.turns_away(row, context.wall, context.game_version) {
        return Err(turned_away);
    }
    // An export would lack the hook's effects. A rejected hook would count as having run if this world is resumed.
    if context.logic.is_exported() || tx.must_wait(context, Entry::Connect, row.key()) {
        return Err(Decline::Early);
    }
    leases::plan_hook(tx, context, Entry::Connect, row).map_err(|hindrance| match hindrance.obstacle {
        Obstacle::Unindexed | Obstacle::Unserved | Obstacle::Undated => Decline::Early,
        Obstacle::Quota | Obstacle::RowNotReady | Obstacle::FailedMigration | Obstacle::Stay => {
            Decline::Overloaded
        }
        Obstacle::Threw | Obstacle::Limit => {
            tx.log_failure(Entry::Connect, row, &format!("{}. Its player is turned away", hindrance.reason));
            tx.writer.lease_watch.turned_away.insert(row, (tx.wall, context.game_version));
            turned_away
        }
    })
}

fn close_lease(mut tx: Transaction, news: &Presence) -> Held {
    let Presence { row, session, connection, gateway, .. } = *news;
    let mut leases = tx.state.system_state.leases.get(&row).cloned().unwrap_or_default();
    let (done, status) = (Outcome::Committed(Value::Null), Status::Closed(tx.wall));
    let is_known = leases.held.iter().any(|lease| is_of(lease, session, news));
    if is_known && !is_changed_by(&leases, news) || Bug::NeverCloseLeases.is_planted() {
        let (shard, position) = (tx.state.id, tx.state.position);
        return tx.reply(Ok(Answer::Done { shard, position, outcome: done }));
    }
    let mut closed: Vec<_> = leases.held.extract_if(.., |lease| is_closed_by(lease, news)).collect();
    closed.extend((!is_known).then_some(Lease { session, connection, gateway, status }));
    leases.held.extend(closed.into_iter().map(|lease| Lease { connection, status, ..lease }));
    forget_oldest_closed(&mut leases);
    tx.writer.lease_watch.check_soon(row);
    tx.note(SystemChange::Leases(row, Some(leases)));
    tx.answer(Cause::Upkeep, done)
}
