//! Who is online, and the game's connect and disconnect hooks.
//!
//! A row is online while any session has a lease on it, and the hooks strictly alternate. An open lease lasts
//! while its gateway runs, so keeping thousands up costs no transaction. A gateway closes it only once the client
//! has stayed away, so a resume or a hand-over fires no hook. `presence` takes that news.
//!
//! One rule keeps a player who has come back from being taken for gone: a row goes offline only when every
//! gateway has just said, after the lease lapsed, that it has no connection of that player which the shard has not
//! confirmed. So it does not matter where that news is delayed, or why. All the times that the rule needs are in
//! the lease, which moves with its row, so a new writer and a new zone carry on where the last one stopped.
//!
//! A player may still come back just after such a report. So the gateways are first warned of the player, and the hook
//! runs only while each of them is known to hold back that player's `Welcome`.
//!
//! A disconnect hook that is swamped (see `completing`) rests, and is then tried again. Its row keeps a lease meanwhile.
//! A connect hook cannot wait so. Its player's claims would go stale, and the disconnect hook would wait behind it.
//! So its arrival is declined, and no lease opens.

use crate::admission::{OldKick, PendingKick};
use crate::draft::Scene;
use crate::limits::CHORES_PER_TICK;
use crate::moves::Plan;
use crate::parked::REST_WHEN_SWAMPED;
use crate::shard::{Context, Writer};
use crate::state::{State, SystemChange};
use crate::stopwatch::{Reading, Stopwatch};
use crate::transaction::Transaction;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use zonedb_format::log::Cause;
use zonedb_format::map::GATEWAY_TIMEOUT;
use zonedb_model::access::{Kick, KickId};
use zonedb_model::logic::Entry;
use zonedb_model::planted::Bug;
use zonedb_model::{CallId, Cells, GatewayId, Moment, RowId, SessionId, Timestamp, rare};

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// A lease that has lapsed is kept this long, in case the news of its opening comes after that of its closing.
const LAPSED_LINGERS: Duration = Duration::from_secs(1);

/// What a writer's node knows of the gateways.
pub trait Gateways {
    /// The node's steady clock.
    fn now(&self) -> Moment;

    /// Whether this gateway is reporting to the node.
    fn is_heard(&self, gateway: GatewayId) -> bool;

    /// Whether this gateway may have served a client within the last `LEASE`, by all that the node and the directory know.
    fn may_be_running(&self, gateway: GatewayId) -> bool;

    /// Whether every running gateway has made a report just now, and at `time` or later by the writer's clock.
    fn have_all_reported_since(&self, time: Timestamp) -> bool;

    /// Whether any gateway's last report has a connection of this player that no shard had confirmed.
    fn is_unconfirmed(&self, row: RowId) -> bool;

    /// Warns the gateways that this player is about to be seen off. Returns whether every running gateway has been
    /// warned, so that none can welcome the player now unless its last report has the connection.
    fn warn_of_leaving(&self, row: RowId) -> bool;

    /// The player has come back, or has been seen off.
    fn withdraw_warning(&self, row: RowId);

    /// Whether every running gateway has told this node that it has taken this kick.
    fn have_all_acknowledged(&self, kick: KickId) -> bool;
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredLeases", into = "StoredLeases")]
pub struct Leases {
    /// The last hook was the connect hook.
    pub online: bool,
    /// The latest news is last. It is empty only while there is a kick.
    pub held: Vec<Lease>,
    pub kick: Option<Box<PendingKick>>,
}

/// Older data has `(online, held)` here, which is encoded like the first two variants.
#[derive(Serialize, Deserialize)]
enum StoredLeases {
    Offline(Vec<Lease>),
    Online(Vec<Lease>),
    /// No longer written.
    KickedAt {
        online: bool,
        held: Vec<Lease>,
        kick: Box<OldKick>,
    },
    Kicked {
        online: bool,
        held: Vec<Lease>,
        kick: Box<PendingKick>,
    },
}

impl From<StoredLeases> for Leases {
    fn from(stored: StoredLeases) -> Self {
        match stored {
            StoredLeases::Offline(held) => Self { online: false, held, kick: None },
            StoredLeases::Online(held) => Self { online: true, held, kick: None },
            StoredLeases::KickedAt { online, held, kick } => {
                Self { online, held, kick: Some(Box::new((*kick).into())) }
            }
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
pub struct Lease {
    pub session: SessionId,
    /// The highest `Presence::connection` that it has heard of.
    pub connection: u64,
    pub gateway: GatewayId,
    pub status: Status,
}

/// Older data has an `Option<Timestamp>` here, which is encoded like the first two variants.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Status {
    Open,
    /// Its gateway closed it at this time.
    Closed(Timestamp),
    /// Its gateway has counted as dead since this time. The lease opens again if that proves wrong.
    Orphaned(Timestamp),
    /// Older data has this in place of `Silent`.
    Unheard(Timestamp),
    /// No writer of its row has heard its gateway for this long. The silence is counted here and not in the node,
    /// because the row's last writer may have heard a gateway that this one never has.
    Silent(Stopwatch),
}

/// What a writer judges leases by.
#[derive(Clone, Copy)]
pub struct Review<'a> {
    wall: Timestamp,
    pub steady: Reading,
    pub gateways: &'a dyn Gateways,
    /// The row's disconnect hook has lately been swamped.
    is_resting: bool,
}

impl Leases {
    /// Whether a call may run ahead of its caller's arrival: no hook is owed, and none is about to be.
    pub fn is_held(&self, has_hooks: bool) -> bool {
        (self.online || !has_hooks) && !self.held.iter().all(Lease::has_lapsed)
    }

    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.held.iter().map(|lease| lease.session)
    }

    /// The same, for a row that leaves this writer.
    pub fn packed(&self, steady: Reading) -> Self {
        let mut packed = self.clone();
        for lease in &mut packed.held {
            if let Status::Silent(silence) = &mut lease.status {
                *silence = silence.stopped(steady);
            }
        }
        packed.kick.iter_mut().for_each(|kick| kick.age = kick.age.stopped(steady));
        packed
    }

    fn needs_review(&self, row: RowId, review: Review) -> bool {
        self.kick.as_ref().is_some_and(|kick| kick.needs_review(review))
            || self.reviewed(row, review).is_some()
    }

    /// Keeps the gateways warned for as long as the player seems to have gone. Returns whether some have yet to be.
    fn tend_warning(&self, row: RowId, review: Review) -> bool {
        let has_gone = self.online && self.held.iter().all(|lease| lease.at(review).has_lapsed());
        if has_gone && !review.is_resting && !review.gateways.is_unconfirmed(row) {
            return !review.gateways.warn_of_leaving(row);
        }
        review.gateways.withdraw_warning(row);
        false
    }

    /// The leases that are left now, if they are not the same as these.
    fn reviewed(&self, row: RowId, review: Review) -> Option<Vec<Lease>> {
        let awaits_warning = self.tend_warning(row, review);
        let is_over = |lease: &Lease| !awaits_warning && lease.is_over(review);
        if self.held.iter().all(|lease| *lease == lease.at(review) && !is_over(lease)) {
            return None;
        }
        let current = self.held.iter().map(|lease| lease.at(review));
        let (mut over, mut left): (Vec<_>, Vec<_>) = current.partition(is_over);
        if left.iter().all(Lease::has_lapsed) && review.gateways.is_unconfirmed(row) {
            rare!("shard: lease renewed for an unconfirmed connection");
            left.extend(over.pop().map(|lease| lease.renewed(review.wall)));
        }
        if left.is_empty() && self.online && review.is_resting {
            left.extend(over.pop());
            return (left != self.held).then_some(left);
        }
        Some(left)
    }
}

impl Lease {
    pub fn is_closed(&self) -> bool {
        matches!(self.status, Status::Closed(_))
    }

    fn has_lapsed(&self) -> bool {
        matches!(self.status, Status::Closed(_) | Status::Orphaned(_))
    }

    /// This lease with its status brought up to date. The clock that dated it may have been hours ahead.
    fn at(self, Review { wall, steady, gateways, .. }: Review) -> Self {
        let status = match self.status {
            Status::Closed(since) => Status::Closed(since.min(wall)),
            _ if gateways.is_heard(self.gateway) => Status::Open,
            Status::Open | Status::Unheard(_) => {
                Status::Silent(Stopwatch::default().running(steady, GATEWAY_TIMEOUT))
            }
            Status::Silent(silence)
                if silence.read(steady) < GATEWAY_TIMEOUT || gateways.may_be_running(self.gateway) =>
            {
                Status::Silent(silence.running(steady, GATEWAY_TIMEOUT))
            }
            Status::Silent(_) => Status::Orphaned(wall),
            Status::Orphaned(since) => Status::Orphaned(since.min(wall)),
        };
        Self { status, ..self }
    }

    fn is_over(&self, Review { wall, gateways, .. }: Review) -> bool {
        let (Status::Closed(since) | Status::Orphaned(since)) = self.status else { return false };
        wall - since >= LAPSED_LINGERS && gateways.have_all_reported_since(since)
    }

    /// A lease that is over, as if it had lapsed only at `wall`.
    fn renewed(self, wall: Timestamp) -> Self {
        Self { status: if self.is_closed() { Status::Closed(wall) } else { Status::Orphaned(wall) }, ..self }
    }
}

/// When a writer looks at which rows' leases.
pub struct LeaseWatch {
    /// Both clocks at the last look.
    looked_at: (Reading, Timestamp),
    next_scan: Timestamp,
    /// The rows to look at before the next scan of them all.
    due: VecDeque<RowId>,
    /// Committed kicks that are to be sent again at once.
    pub repeated: Vec<Kick>,
    /// The rows whose disconnect hooks have lately been swamped, and when.
    pub resting: BTreeMap<RowId, Timestamp>,
    /// The same for connect hooks, with the version of the game that ran.
    turned_away: BTreeMap<RowId, (Timestamp, u64)>,
}

impl LeaseWatch {
    /// For a writer that begins to lead with this state.
    pub fn new(state: &State) -> Self {
        let steady = Reading { writer: (state.id, state.position), now: Moment(0) };
        Self {
            looked_at: (steady, Timestamp(0)),
            next_scan: Timestamp(0),
            due: VecDeque::new(),
            repeated: Vec::new(),
            resting: BTreeMap::new(),
            turned_away: BTreeMap::new(),
        }
    }

    /// About what the steady clock reads now. The wall clock stands in for it only until the next look is due.
    pub fn reading(&self, wall: Timestamp) -> Reading {
        let (steady, then) = self.looked_at;
        Reading { now: steady.now + (wall - then).min(CHECK_EVERY), ..steady }
    }

    /// For a row that has just lost a lease, or has just arrived and may be gone again before the next scan.
    pub fn check_soon(&mut self, row: RowId) {
        self.due.push_back(row);
    }

    /// Whether the row's connect hook has lately been swamped under this game, so that it is not worth another run yet.
    pub fn turns_away(&mut self, row: RowId, context: &Context) -> bool {
        self.turned_away.retain(|_, (since, version)| {
            is_resting(*since, context.wall) && *version == context.game_version
        });
        self.turned_away.contains_key(&row)
    }

    /// Each attempt may use a whole budget, so a scan ends only the longest rest, however many are over.
    fn end_a_rest(&mut self, wall: Timestamp) {
        let over = self.resting.iter().filter(|(_, since)| !is_resting(**since, wall));
        if let Some((&row, _)) = over.min_by_key(|(_, since)| **since) {
            self.resting.remove(&row);
        }
    }

    fn for_row<'a>(&self, row: RowId, review: Review<'a>) -> Review<'a> {
        Review { is_resting: self.resting.contains_key(&row), ..review }
    }

    /// At once, if the clock has been set back.
    pub fn next_check(&self, wall: Timestamp) -> Timestamp {
        if !self.due.is_empty() || self.next_scan - wall > CHECK_EVERY { wall } else { self.next_scan }
    }
}

fn is_resting(since: Timestamp, wall: Timestamp) -> bool {
    (since..since + REST_WHEN_SWAMPED).contains(&wall)
}

impl Transaction<'_> {
    /// Runs a hook, and returns what to carry out once the leases have changed. Returns `None` if it cannot run now.
    pub fn plan_hook(&mut self, context: &mut Context, entry: Entry, row: RowId) -> Option<Plan> {
        if context.schema.presence != Some(row.table()) {
            return Some(Plan::default());
        }
        // What it sends has the player as its caller. No call has the number 0.
        let origin = Some(CallId { caller: row.key(), session: SessionId(0), number: 0 });
        let scene = Scene { row, caller: Some(row.key()), sender: None, origin };
        match self.run(context, entry, &Cells::default(), scene) {
            _ if self.is_blocked => None,
            Ok((_, plan)) => Some(plan),
            Err(reason) if self.is_swamped && entry == Entry::Connect => {
                self.log_failure(entry, row, &format!("{reason}. Its player is turned away"));
                self.writer.lease_watch.turned_away.insert(row, (self.wall, context.game_version));
                None
            }
            Err(reason) if self.is_swamped => {
                self.log_failure(entry, row, &format!("{reason}. It will be tried again"));
                self.writer.lease_watch.resting.insert(row, self.wall);
                None
            }
            Err(reason) => {
                self.log_failure(entry, row, &reason);
                Some(Plan::default())
            }
        }
    }

    /// Makes no transaction if nothing has changed, if the row has moved on, or if its hook has to wait.
    fn review_leases(mut self, context: &mut Context, row: RowId, review: Review) {
        let leases = self.state.system_state.leases.get(&row);
        let Some(leases) = leases.filter(|it| it.needs_review(row, review)) else { return };
        let held = leases.reviewed(row, review).unwrap_or_else(|| leases.held.clone());
        let kick = leases.kick.clone().and_then(|kick| kick.reviewed(review));
        if let Some(pending) = kick.as_ref().filter(|kick| kick.is_undelivered(review.gateways)) {
            rare!("shard: a kick is repeated");
            // A dead gateway may be awaited for half a minute, and the log need not hear of each attempt.
            let is_committed = self.state.position == self.writer.tail.committed();
            if is_committed
                && kick == leases.kick
                && held == leases.held
                && !(leases.online && held.is_empty())
            {
                return self.writer.lease_watch.repeated.push(pending.kick.clone());
            }
            self.writer.tail.announce_kick(pending.kick.clone());
        }
        let (online, disconnects) = (leases.online && !held.is_empty(), leases.online && held.is_empty());
        let is_kept = !held.is_empty() || kick.is_some();
        let hook = if disconnects { self.plan_hook(context, Entry::Disconnect, row) } else { None };
        if disconnects && hook.is_none() {
            return;
        }
        self.note(SystemChange::Leases(row, is_kept.then_some(Leases { online, held, kick })));
        if let Some(plan) = hook {
            rare!("shard: last lease expired");
            review.gateways.withdraw_warning(row);
            self.carry_out(plan, context.schema);
        }
        self.finish(if disconnects { Cause::Disconnect(row) } else { Cause::Upkeep });
    }
}

/// Reviews a bounded number of the rows whose leases are due for it.
pub fn check_leases(state: &mut State, writer: &mut Writer, context: &mut Context, gateways: &dyn Gateways) {
    let (wall, watch) = (context.wall, &mut writer.lease_watch);
    let now = if Bug::TimeSilenceByWallClock.is_planted() { Moment(wall.0) } else { gateways.now() };
    let review = Review { wall, steady: Reading { now, ..watch.looked_at.0 }, gateways, is_resting: false };
    watch.looked_at = (review.steady, wall);
    if wall >= watch.next_scan || watch.next_scan - wall > CHECK_EVERY {
        watch.next_scan = wall + CHECK_EVERY;
        watch.end_a_rest(wall);
        let changed = state
            .system_state
            .leases
            .iter()
            .filter(|(row, it)| it.needs_review(**row, watch.for_row(**row, review)));
        watch.due = changed.map(|(&row, _)| row).collect();
    }
    for _ in 0..CHORES_PER_TICK {
        let may_run = |_: &mut RowId| !context.must_wait(state, Entry::Disconnect);
        let Some(row) = writer.lease_watch.due.pop_front_if(may_run) else { break };
        if !state.is_withheld(row) {
            let review = writer.lease_watch.for_row(row, review);
            Transaction::new(state, writer, wall).review_leases(context, row, review);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::codec;

    #[test]
    fn a_silent_gateway_s_lease_and_a_kick_still_read_as_release_0_2_stored_them() {
        let (lease, kick) = ([7, 1, 9, 3, 100], [5, 50, 1, b'x', 100, 1, 7]);
        let leases: Leases = codec::decode(&[&[2, 1, 1][..], &lease, &kick].concat()).unwrap();
        assert_eq!((leases.online, leases.held[0].status), (true, Status::Unheard(Timestamp(100))));
        assert_eq!(leases.kick.as_ref().unwrap().kick.reason, "x");
        assert_eq!(codec::decode(&codec::encode(&leases)), Ok(leases));
    }
}
