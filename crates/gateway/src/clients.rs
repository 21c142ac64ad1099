//! All connections, and the sweep that gives each its turn.
//!
//! Connections sit in lanes. A *round* serves each lane once, and the lanes are spread evenly over one
//! *tick*, so the work is smooth and each frame ends at the latest position there is. A write to a socket
//! costs far more than what it carries, so the tick is the one dial: it follows the load, as `tick`
//! describes. Neighbours in the world are neighbours in the sweep, so what one reads is in the cache
//! for the next. A quiet gateway sweeps every few milliseconds, and a full one at `Config::longest_tick`.

use crate::config::Config;
use crate::connection::{ClientId, Connection};
use crate::effects::ConnectionId;
use crate::load_estimate::LoadEstimate;
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_model::{FastMap, Key, Moment, SessionId, prefetch};

/// Even with nothing new, a lane gets a turn this often, for heartbeats and timeouts.
const IDLE_TICK: Duration = Duration::from_millis(100);

/// Places in the sweep.
pub type Lane = std::ops::Range<usize>;

/// What a connection's turn in the sweep may do.
#[derive(Clone, Copy)]
pub struct SweepTurn {
    /// The turn of a connection that has a backlog, even if it waits in the queue, when the round has time for that.
    /// It is an entitlement for each tick that a round now takes, up to a slice.
    pub to_catch_up: Option<Duration>,
    /// After a frame that was cut short, changes that are younger than this are left for the next round.
    pub may_wait: Duration,
}

/// Longer turns are given only while the round is on course to end in this time, which is well before calls are refused.
const CATCH_UP_ROUND: Duration = Duration::from_millis(600);
/// Rounds that take longer than this make no more frames than it takes to keep each client within one round.
const SPARING_ROUND: Duration = Duration::from_millis(300);
/// A longer gap between two rounds means that there was nobody to serve.
const LONGEST_ROUND: Duration = Duration::from_secs(10);
/// How often the sweep is sorted again.
const SORT_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Clients {
    slots: Vec<Option<Connection>>,
    /// The sweep's order, with each connection's place in the world. Some may have closed.
    order: Vec<(u64, ClientId)>,
    /// The lowest is used first, which keeps the lanes full.
    free: BTreeSet<usize>,
    by_id: FastMap<ConnectionId, usize>,
    by_session: FastMap<(Key, SessionId), ClientId>,
    serial: u32,
    sweep: Sweep,
    pub load_estimate: LoadEstimate,
}

#[derive(Default)]
struct Sweep {
    tick: Duration,
    lane: usize,
    due: Moment,
    next_sort: Moment,
    last_round: Duration,
    /// The same without the wait for news, from the first lane to the last.
    last_tour: Duration,
    /// As of this round's start: the time and the feeds' version.
    began: (Moment, u64),
}

impl Clients {
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn tick(&self) -> Duration {
        self.sweep.tick
    }

    pub fn insert(&mut self, make: impl FnOnce(ClientId) -> Connection) -> &mut Connection {
        let slot = self.free.pop_first().unwrap_or(self.slots.len());
        self.slots.resize_with(self.slots.len().max(slot + 1), || None);
        self.serial = self.serial.wrapping_add(1);
        self.load_estimate.note_newcomer();
        let connection = make(ClientId { slot: slot as u32, serial: self.serial });
        assert!(self.by_id.insert(connection.id, slot).is_none(), "the driver gave two connections one name");
        self.by_session.insert((connection.caller, connection.session), connection.client);
        self.order.push((u64::MAX, connection.client));
        self.slots[slot].insert(connection)
    }

    pub fn remove(&mut self, id: ConnectionId) -> Option<Connection> {
        let slot = self.by_id.remove(&id)?;
        self.free.insert(slot);
        let connection = self.slots[slot].take()?;
        if self.by_session.get(&(connection.caller, connection.session)) == Some(&connection.client) {
            self.by_session.remove(&(connection.caller, connection.session));
        }
        while self.slots.pop_if(|slot| slot.is_none()).is_some() {
            self.free.remove(&self.slots.len());
        }
        Some(connection)
    }

    pub fn named(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        self.slots[*self.by_id.get(&id)?].as_mut()
    }

    pub fn get(&mut self, client: ClientId) -> Option<&mut Connection> {
        self.slots.get_mut(client.slot as usize)?.as_mut().filter(|connection| connection.client == client)
    }

    /// Announces a `named`.
    pub fn prefetch_named(&self, id: ConnectionId) {
        self.by_id.get(&id).inspect(|slot| prefetch(&self.slots[**slot]));
    }

    /// Announces a `get`.
    pub fn prefetch(&self, client: ClientId) {
        self.slots.get(client.slot as usize).inspect(|slot| prefetch(*slot));
    }

    pub fn of_session(&mut self, caller: Key, session: SessionId) -> Option<&mut Connection> {
        self.get(*self.by_session.get(&(caller, session))?)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Connection> {
        self.slots.iter().flatten()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Connection> {
        self.slots.iter_mut().flatten()
    }

    /// When the next lane is due, given the feeds' version.
    pub fn next_lane_at(&self, version: u64) -> Option<Moment> {
        let Sweep { lane, due, began: (began, seen), .. } = self.sweep;
        (!self.order.is_empty())
            .then(|| if lane == 0 && version == seen { due.max(began + IDLE_TICK) } else { due })
    }

    pub fn last_round(&self) -> Duration {
        self.sweep.last_round
    }

    /// Whether the last round, or the one that is under way, has been busy for well over the longest tick.
    pub fn is_late(&self, now: Moment, config: &Config) -> bool {
        self.round_age(now).max(self.sweep.last_tour) > config.longest_tick + config.longest_tick / 8
    }

    /// What the turns of the next lane may do.
    ///
    /// A client needs a frame for each step of its player, however late its turn is. The queue has the least time for those
    /// just when the sweep is late. Clients that were left to it would fall ever further behind, while the sweep spent its
    /// time on the others.
    pub fn next_turns(&self, now: Moment, config: &Config) -> SweepTurn {
        let age = self.round_age(now);
        let round = age.max(self.sweep.last_tour);
        let ticks = round.div_duration_f64(config.longest_tick.max(Duration::from_millis(1)));
        let places = self.order.len().max(1);
        let done = ((self.sweep.lane + 1) * config.lane_connections).min(places);
        let is_on_course = age < CATCH_UP_ROUND * done as u32 / places as u32;
        SweepTurn {
            to_catch_up: (ticks > 1.0 && is_on_course)
                .then(|| config.entitlement.mul_f64(ticks).min(config.slice).max(config.entitlement)),
            may_wait: if round > SPARING_ROUND { round } else { Duration::ZERO },
        }
    }

    /// How long the round that is under way has taken.
    pub fn round_age(&self, now: Moment) -> Duration {
        if self.sweep.lane == 0 { Duration::ZERO } else { now - self.sweep.began.0 }
    }

    /// The next lane's connections, if it is due.
    pub fn next_lane(&mut self, now: Moment, version: u64, config: &Config) -> Option<Lane> {
        self.next_lane_at(version).filter(|due| *due <= now)?;
        if self.sweep.lane == 0 {
            self.begin_round(now, version, config);
        }
        let width = config.lane_connections;
        let (sweep, lanes) = (&mut self.sweep, self.order.len().div_ceil(width).max(1));
        let lane = sweep.lane * width..self.order.len().min((sweep.lane + 1) * width);
        sweep.lane = if sweep.lane + 1 < lanes { sweep.lane + 1 } else { 0 };
        if sweep.lane == 0 {
            sweep.last_tour = now - sweep.began.0;
        }
        // Lanes that are a little late catch up. After a long delay, the round just starts from now.
        let earliest = Moment(now.0.saturating_sub(sweep.tick.as_micros() as u64 / 4));
        sweep.due = sweep.due.max(earliest) + sweep.tick / lanes as u32;
        Some(lane)
    }

    /// Who has this place in the sweep. A connection has gone cold since its last turn, and what a turn reads is
    /// three pointers deep. So each of the next three has one more level fetched meanwhile.
    pub fn call_up(&self, place: usize) -> ClientId {
        let slot = |ahead| {
            self.slots.get(self.order.get(place + ahead).map(|(_, it): &(_, ClientId)| it)?.slot as usize)
        };
        let stream = |ahead| slot(ahead).and_then(Option::as_ref).map(Connection::stream);
        slot(3).inspect(|slot| prefetch(*slot));
        stream(2).inspect(|stream| stream.prefetch_queries());
        stream(1).inspect(|stream| stream.prefetch_selections());
        self.order[place].1
    }

    fn begin_round(&mut self, now: Moment, version: u64, config: &Config) {
        let sweep = &mut self.sweep;
        sweep.last_round = (now - sweep.began.0).min(LONGEST_ROUND);
        self.load_estimate.add_round(now, self.by_id.len(), config);
        sweep.tick = self.load_estimate.tick.current(self.by_id.len(), config);
        sweep.began = (now, version);
        if now >= sweep.next_sort {
            sweep.next_sort = now + SORT_EVERY;
            let slots = &self.slots;
            self.order.retain_mut(|(place, client)| {
                let connection = slots.get(client.slot as usize).and_then(Option::as_ref);
                connection.filter(|it| it.client == *client).map(|it| *place = it.place_in_sweep()).is_some()
            });
            self.order.sort_by_key(|(place, _)| *place);
        }
    }
}
