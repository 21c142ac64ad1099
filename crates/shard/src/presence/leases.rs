//! Who is online, and the game's connect and disconnect hooks.
//!
//! A row is online while any session has a lease on it, and the hooks strictly alternate. An open lease lasts
//! while its gateway runs, so keeping thousands up costs no transaction. A gateway closes it only once the client
//! has stayed away, so a resume or a hand-over fires no hook. `news` takes that news.
//!
//! One rule keeps a player who has come back from being taken for gone: a row goes offline only when every
//! gateway has just said, after the lease lapsed, that it has no connection of that player which the shard has not
//! confirmed. So it does not matter where that news is delayed, or why. All the times that the rule needs are in
//! the lease, which moves with its row, so a new writer and a new zone carry on where the last one stopped.
//!
//! A player may still come back just after such a report. So the gateways are first warned of the player, and the hook
//! runs only while each of them is known to hold back that player's `Welcome`.
//!
//! A disconnect hook that throws or goes beyond a limit (see `completing`) rests, and is then tried again. Its row keeps one
//! lease meanwhile. A player who comes back has thus never been offline, and the hook is no longer due.
//! A connect hook cannot wait so. Its player's claims would go stale, and the disconnect hook would wait behind it.
//! So its arrival is declined, and no lease opens.

use crate::limits::{CHORES_PER_TICK, LAPSED_LINGERS, LEASE_CHECK_EVERY};
use crate::presence::gateways::{Gateways, Review};
use crate::presence::kicks;
use crate::state::State;
use crate::txn::completing::{Failure, Hindrance};
use crate::txn::context::Context;
use crate::txn::effects::Scene;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use crate::writer::Writer;
use crate::writer::waits::Step;
use zonedb_format::log::Cause;
use zonedb_format::map::GATEWAY_TIMEOUT;
use zonedb_format::shard::leases::{Lease, Leases, OTHER_SESSIONS, Status};
use zonedb_format::shard::stopwatch::{Reading, Stopwatch};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::logic::{Entry, RunErrorKind};
use zonedb_model::planted::Bug;
use zonedb_model::{CallId, Cells, GatewayId, Moment, RowId, SessionId, Timestamp, rare};

/// Clients' sessions are below 2^53.
const NO_SESSION: SessionId = SessionId(OTHER_SESSIONS.0 - 1);

fn needs_review(leases: &Leases, row: RowId, review: Review) -> bool {
    leases.kick.as_ref().is_some_and(|kick| kicks::needs_review(kick, review))
        || reviewed(leases, row, review).is_some()
}

/// Keeps the gateways warned for as long as the player seems to have gone. Returns whether some have yet to be.
fn tend_warning(leases: &Leases, row: RowId, review: Review) -> bool {
    let has_gone = leases.online && leases.held.iter().all(|lease| updated(lease, review).has_lapsed());
    if has_gone && !review.is_resting && !review.gateways.is_unconfirmed(row) {
        return !review.gateways.warn_of_leaving(row);
    }
    review.gateways.withdraw_warning(row);
    false
}

/// The leases that are left now, if they are not the same as these.
fn reviewed(leases: &Leases, row: RowId, review: Review) -> Option<Vec<Lease>> {
    let awaits_warning = tend_warning(leases, row, review);
    let is_over = |lease: &Lease| !awaits_warning && is_over(lease, review);
    if leases.held.iter().all(|lease| *lease == updated(lease, review) && !is_over(lease)) {
        return None;
    }
    let current = leases.held.iter().map(|lease| updated(lease, review));
    let (mut over, mut left): (Vec<_>, Vec<_>) = current.partition(is_over);
    if left.iter().all(Lease::has_lapsed) && review.gateways.is_unconfirmed(row) {
        rare!("shard: lease renewed for an unconfirmed connection");
        left.extend(over.pop().map(|lease| renewed(lease, review.wall)));
    }
    if left.is_empty() && leases.online && review.is_resting {
        left.extend(over.pop());
        return (left != leases.held).then_some(left);
    }
    Some(left)
}

/// This lease with its status brought up to date. The clock that dated it may have been hours ahead.
fn updated(lease: &Lease, Review { wall, steady, gateways, game_in_play, .. }: Review) -> Lease {
    let status = match lease.status {
        Status::Loaded(version) if game_in_play <= Some(version) => lease.status,
        Status::Loaded(_) => Status::Closed(wall),
        Status::Closed(since) => Status::Closed(since.min(wall)),
        _ if gateways.is_heard(lease.gateway) => Status::Open,
        Status::Open | Status::Unheard(_) => {
            Status::Silent(Stopwatch::default().running(steady, GATEWAY_TIMEOUT))
        }
        Status::Silent(silence)
            if silence.read(steady) < GATEWAY_TIMEOUT || gateways.may_be_running(lease.gateway) =>
        {
            Status::Silent(silence.running(steady, GATEWAY_TIMEOUT))
        }
        Status::Silent(_) => Status::Orphaned(wall),
        Status::Orphaned(since) => Status::Orphaned(since.min(wall)),
    };
    Lease { status, ..*lease }
}

fn is_over(lease: &Lease, Review { wall, gateways, .. }: Review) -> bool {
    let (Status::Closed(since) | Status::Orphaned(since)) = lease.status else { return false };
    wall - since >= LAPSED_LINGERS && gateways.have_all_reported_since(since)
}

/// A lease that is over, as if it had lapsed only at `wall`.
fn renewed(lease: Lease, wall: Timestamp) -> Lease {
    match (lease.is_closed(), lease.session) {
        // The sessions that shared it have gone, so a kick must not turn others away on their account.
        (true, OTHER_SESSIONS) => Lease { session: NO_SESSION, status: Status::Closed(wall), ..lease },
        (true, _) => Lease { status: Status::Closed(wall), ..lease },
        (false, _) => Lease { status: Status::Orphaned(wall), ..lease },
    }
}

/// Makes a loaded row's player online, as it was in the world that the row is from. Its disconnect hook may need any row, so
/// that waits for the publish which ends the pause.
pub fn open_loaded(tx: &mut Transaction, row: RowId, game_version: u64) {
    let mut leases = tx.state.system_state.leases.get(&row).cloned().unwrap_or_default();
    let status = Status::Loaded(game_version);
    leases.held.push(Lease { session: SessionId(0), connection: 0, gateway: GatewayId(0), status });
    tx.note(SystemChange::Leases(row, Some(Leases { online: true, ..leases })));
}

/// Runs a hook, and returns what to carry out once the leases have changed.
pub fn plan_hook(
    tx: &mut Transaction,
    context: &mut Context,
    entry: Entry,
    row: RowId,
) -> Result<Plan, Hindrance> {
    if context.schema.presence != Some(row.table()) {
        return Ok(Plan::default());
    }
    // What it sends has the player as its caller. No call has the number 0.
    let origin = Some(CallId { caller: row.key(), session: SessionId(0), number: 0 });
    let scene = Scene { row, caller: Some(row.key()), origin, ..Scene::default() };
    let scene =
        Scene { awaits_fix: matches!(entry, Entry::Disconnect) && tx.state.rows.contains_key(&row), ..scene };
    let run = tx.run(context, entry, &Cells::default(), scene);
    let has_thrown = matches!(&run, Err(Failure::Rejected(error)) if error.kind == RunErrorKind::Threw);
    let run = Failure::split(run)?;
    if has_thrown && matches!(entry, Entry::Connect) && !tx.state.rows.contains_key(&row) {
        tx.writer.lease_watch.owed.insert(row, context.game_version);
    } else {
        tx.writer.lease_watch.owed.remove(&row);
    }
    let plan = run.map(|(_, plan)| plan).inspect_err(|reason| tx.log_failure(entry, row, reason));
    Ok(plan.unwrap_or_default())
}

/// Makes no transaction if nothing has changed, if the row has moved on, or if its hook has to wait.
fn review_leases(mut tx: Transaction, context: &mut Context, row: RowId, review: Review) {
    let leases = tx.state.system_state.leases.get(&row);
    let Some(leases) = leases.filter(|it| needs_review(it, row, review)) else { return };
    let held = reviewed(leases, row, review).unwrap_or_else(|| leases.held.clone());
    let kick = leases.kick.as_deref().cloned().and_then(|kick| kicks::reviewed(kick, review));
    if let Some(pending) = kick.as_ref().filter(|kick| kicks::is_undelivered(kick, review.gateways)) {
        rare!("shard: a kick is repeated");
        // A dead gateway may be awaited for half a minute, and the log need not hear of each attempt.
        let is_committed = tx.state.position == tx.writer.tail.committed();
        if is_committed && kick == leases.kick && held == leases.held && !(leases.online && held.is_empty()) {
            return tx.writer.lease_watch.repeated.push(pending.kick.clone());
        }
        tx.writer.tail.announce_kick(pending.kick.clone());
    }
    let (online, disconnects) = (leases.online && !held.is_empty(), leases.online && held.is_empty());
    // The export has marked the player as online, so the hook belongs to the world that takes over.
    if disconnects && context.logic.is_exported() {
        return;
    }
    let is_kept = !held.is_empty() || kick.is_some();
    let hook = match disconnects.then(|| plan_hook(&mut tx, context, Entry::Disconnect, row)).transpose() {
        Ok(hook) => hook,
        Err(hindrance) => {
            tx.wait(Step::Disconnect(row), "onDisconnect", hindrance);
            return;
        }
    };
    tx.note(SystemChange::Leases(row, is_kept.then_some(Leases { online, held, kick })));
    if let Some(plan) = hook {
        rare!("shard: last lease expired");
        review.gateways.withdraw_warning(row);
        tx.writer.waits.end(&Step::Disconnect(row));
        tx.carry_out(plan, context.schema);
    }
    tx.finish(if disconnects { Cause::Disconnect(row) } else { Cause::Upkeep });
}

/// Whether a review of this row would run its disconnect hook.
fn runs_hook(state: &State, row: RowId, review: Review) -> bool {
    let leases = state.system_state.leases.get(&row).filter(|leases| leases.online);
    leases.is_some_and(|it| reviewed(it, row, review).as_ref().unwrap_or(&it.held).is_empty())
}

/// Reviews a bounded number of the rows whose leases are due for it.
pub fn check_leases(state: &mut State, writer: &mut Writer, context: &mut Context, gateways: &dyn Gateways) {
    let (wall, watch) = (context.wall, &mut writer.lease_watch);
    let now = if Bug::TimeSilenceByWallClock.is_planted() { Moment(wall.0) } else { gateways.now() };
    let review = Review {
        wall,
        steady: Reading { now, ..watch.looked_at.0 },
        gateways,
        game_in_play: (!context.logic.is_paused()).then_some(context.game_version),
        is_resting: false,
    };
    watch.looked_at = (review.steady, wall);
    if wall >= watch.next_scan || watch.next_scan - wall > LEASE_CHECK_EVERY {
        watch.next_scan = wall + LEASE_CHECK_EVERY;
        watch.owed.retain(|row, _| state.system_state.leases.get(row).is_some_and(|leases| leases.online));
        let has_gone = |leases: &Leases| leases.online && leases.held.iter().all(Lease::has_lapsed);
        writer.waits.retain_hooks(|row| state.system_state.leases.get(&row).is_some_and(has_gone));
        let changed = state
            .system_state
            .leases
            .iter()
            .filter(|(row, it)| needs_review(it, **row, review.for_row(**row, &writer.waits)));
        // A throttled hook holds up the rows behind it, and their kicks must still be repeated (A3).
        let (hooked, others): (Vec<_>, Vec<_>) = changed
            .map(|(&row, _)| row)
            .partition(|row| runs_hook(state, *row, review.for_row(*row, &writer.waits)));
        watch.due = others.into_iter().chain(hooked).collect();
    }
    for _ in 0..CHORES_PER_TICK {
        let may_run = |row: &mut RowId| {
            !context.must_wait(state, Entry::Disconnect)
                || !state.is_busy()
                    && !context.logic.must_yield()
                    && !runs_hook(state, *row, review.for_row(*row, &writer.waits))
        };
        let Some(row) = writer.lease_watch.due.pop_front_if(may_run) else { break };
        if !state.is_withheld(row) || state.is_detained(row) {
            let review = review.for_row(row, &writer.waits);
            review_leases(Transaction::new(state, writer, wall), context, row, review);
        }
    }
}
