//! A gateway's news that opens a lease, or closes it.
//!
//! A lease belongs to one session at one gateway, and only that gateway's news changes it. So nothing that a client says
//! on one connection can end the lease of another.

use crate::leases::{Lease, Leases, Status};
use crate::limits::LEASES_PER_ROW;
use crate::moves::Plan;
use crate::shard::{Context, Held};
use crate::state::SystemChange;
use crate::transaction::Transaction;
use zonedb_format::log::Cause;
use zonedb_format::request::{Answer, Decline, Limit, Outcome, Presence};
use zonedb_model::logic::Entry;
use zonedb_model::planted::Bug;
use zonedb_model::{GatewayId, RowId, SessionId, Value, rare};

/// In a game with `onAdmit`, the sessions that find a row full share one more lease at each gateway, under this name.
pub const OTHER_SESSIONS: SessionId = SessionId(u64::MAX);

impl Context<'_> {
    /// Whether the game has an `onConnect` or an `onDisconnect` for this row.
    pub(crate) fn greets(&self, row: RowId) -> bool {
        self.schema.presence == Some(row.table())
            && (self.logic.has_presence_hooks() || Bug::OnlineWithoutHooks.is_planted())
    }
}

impl Lease {
    fn is_of(&self, session: SessionId, news: &Presence) -> bool {
        self.session == session
            && (self.gateway == news.gateway || Bug::CloseLeasesOfOtherGateways.is_planted())
    }

    fn is_closed_by(&self, news: &Presence) -> bool {
        // A client may have chosen the shared lease's name for its own session.
        let is_named = match self.session {
            OTHER_SESSIONS => news.is_last && self.gateway == news.gateway,
            _ => self.is_of(news.session, news),
        };
        is_named && self.connection <= news.connection && !self.is_closed()
    }
}

impl Leases {
    pub fn is_changed_by(&self, closing: &Presence) -> bool {
        self.held.iter().any(|lease| lease.is_closed_by(closing))
    }

    /// The other gateways at which an arrival's session has a lease that is not closed.
    pub fn other_gateways(&self, arrival: &Presence) -> impl Iterator<Item = GatewayId> {
        let own = self.held.iter().filter(|lease| lease.session == arrival.session && !lease.is_closed());
        own.map(|lease| lease.gateway).filter(|gateway| *gateway != arrival.gateway)
    }

    /// Whether an arrival needs another lease, and there is no room for it.
    fn is_full_for(&self, news: &Presence) -> bool {
        let open = || self.held.iter().filter(|lease| !lease.is_closed());
        open().count() >= LEASES_PER_ROW && !open().any(|lease| lease.is_of(news.session, news))
    }

    fn forget_oldest_closed(&mut self) {
        while self.held.iter().filter(|lease| lease.is_closed()).count() > LEASES_PER_ROW {
            self.held.remove(self.held.iter().position(Lease::is_closed).expect("there are many"));
        }
    }
}

impl Transaction<'_> {
    /// A gateway serves a player on the strength of the answer to an arrival. So that takes a transaction even if nothing
    /// changes, which proves that the writer has not been deposed.
    pub fn presence(mut self, context: &mut Context, news: &Presence) -> Held {
        if !news.online {
            return self.close_lease(news);
        }
        let lacks_game =
            (!context.greets(news.row) || news.needs_admission) && context.game_version < news.game_version;
        if lacks_game || news.needs_admission && context.must_wait(self.state, Entry::Admit) {
            return self.reply(Err(Decline::Early));
        }
        self.claims.clone_from(&news.claims);
        match self.admit(context, news) {
            Ok(Outcome::Committed(stamp)) => self.open_lease(context, news, Outcome::Committed(stamp)),
            Ok(refusal) => {
                rare!("shard: a connection was refused");
                self.answer(Cause::Upkeep, refusal)
            }
            Err(decline) => self.reply(Err(decline)),
        }
    }

    fn open_lease(mut self, context: &mut Context, news: &Presence, done: Outcome) -> Held {
        let Presence { row, mut session, mut connection, gateway, .. } = *news;
        let mut leases = self.state.system_state.leases.get(&row).cloned().unwrap_or_default();
        let has_left = |it: &Lease| it.is_of(session, news) && it.is_closed() && it.connection >= connection;
        if leases.held.iter().any(has_left) {
            return self.answer(Cause::Upkeep, done);
        }
        if leases.is_full_for(news) {
            rare!("shard: a session found all its row's leases taken");
            if Bug::ForgetSessionsBeyondLeases.is_planted() {
                return self.answer(Cause::Upkeep, done);
            } else if !context.schema.access().has_admit_hook {
                // The gateway asks again, and until then its reports keep the player online.
                return self.reply(Err(Decline::Overloaded));
            }
            session = OTHER_SESSIONS;
        }
        let old = leases.held.extract_if(.., |lease| lease.is_of(session, news)).last();
        connection = old.map_or(connection, |old| old.connection.max(connection));
        let lease = Lease { session, connection, gateway, status: Status::Open };
        let is_new = old != Some(lease);
        let connects =
            context.greets(row) && (!leases.online || is_new && Bug::ConnectHookForEverySession.is_planted());
        let hook = match connects.then(|| self.plan_connect_hook(context, row)).transpose() {
            Ok(hook) => hook,
            Err(decline) => return self.reply(Err(decline)),
        };
        if is_new || connects {
            leases.held.push(lease);
            leases.online |= connects;
            self.note(SystemChange::Leases(row, Some(leases)));
        }
        if let Some(plan) = hook {
            self.carry_out(plan, context.schema);
        }
        self.answer(if connects { Cause::Connect(row) } else { Cause::Upkeep }, done)
    }

    fn plan_connect_hook(&mut self, context: &mut Context, row: RowId) -> Result<Plan, Decline> {
        let turned_away = Decline::Limit(Limit::ConnectHook);
        if self.writer.lease_watch.turns_away(row, context) {
            return Err(turned_away);
        }
        if context.must_wait(self.state, Entry::Connect) {
            return Err(Decline::Early);
        }
        match self.plan_hook(context, Entry::Connect, row) {
            Some(plan) => Ok(plan),
            None if self.is_unserved => Err(Decline::Early),
            None if self.is_blocked => Err(Decline::Overloaded),
            None => Err(turned_away),
        }
    }

    fn close_lease(mut self, news: &Presence) -> Held {
        let Presence { row, session, connection, gateway, .. } = *news;
        let mut leases = self.state.system_state.leases.get(&row).cloned().unwrap_or_default();
        let (done, status) = (Outcome::Committed(Value::Null), Status::Closed(self.wall));
        let is_known = leases.held.iter().any(|lease| lease.is_of(session, news));
        if is_known && !leases.is_changed_by(news) || Bug::NeverCloseLeases.is_planted() {
            let (shard, position) = (self.state.id, self.state.position);
            return self.reply(Ok(Answer::Done { shard, position, outcome: done }));
        }
        let mut closed: Vec<_> = leases.held.extract_if(.., |lease| lease.is_closed_by(news)).collect();
        closed.extend((!is_known).then_some(Lease { session, connection, gateway, status }));
        leases.held.extend(closed.into_iter().map(|lease| Lease { connection, status, ..lease }));
        leases.forget_oldest_closed();
        self.writer.lease_watch.check_soon(row);
        self.note(SystemChange::Leases(row, Some(leases)));
        self.answer(Cause::Upkeep, done)
    }
}
