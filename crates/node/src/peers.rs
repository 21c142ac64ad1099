//! Which other nodes are alive, and the packet that is being filled for each.
//!
//! Liveness is per node: groups have no heartbeats of their own. Only nodes that share a group watch each other.
//! Nothing here bears on safety. There are two verdicts, so that the quick one is cheap when it is wrong:
//!
//! - A peer is *silent* after [`SILENT_AFTER`] without a packet. Its followers then elect other leaders, and nothing else
//!   changes. A node that is only busy does not fall silent: see `load/watchdog.rs`.
//! - A peer is *down* after [`DOWN_AFTER`] in which either has not heard the other, so a one-way cut looks the same from
//!   both ends. Leaders then stop replicating to it, and stand down if they have no majority left.
//!
//! A peer that is heard again soon after it fell silent was only slow, or the network was. It is then given a grace
//! period on top of both timeouts, so that one stall after another cannot keep its groups electing for ever.

use crate::api::Effect;
use crate::stamp_clock::{Reading, StampClock};
use crate::wire::{Header, Health, Item, Versions};
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_model::fencing::Incarnation;
use zonedb_model::map::Map;
use zonedb_model::{FastMap, HistoryId, Message, Moment, NodeId, Peer, PeerClock, Stamp, codec, rare};

/// A peer that was sent nothing for this long is sent a heartbeat at the next tick.
const QUIET_MAX: Duration = Duration::from_millis(10);
/// Four heartbeats. It leaves 100 ms for the election, within a target of 300 ms.
const SILENT_AFTER: Duration = Duration::from_millis(200);
/// Two nodes' last packets from a peer can be a heartbeat apart. So once one finds it silent, this is enough for the other.
const CONFIRMED_AFTER: Duration = Duration::from_millis(125);
const DOWN_AFTER: Duration = Duration::from_millis(500);
/// A silence that ends sooner than this was a false alarm.
const FALSE_ALARM_MAX: Duration = Duration::from_secs(2);
/// The grace period is as long as the longest false alarm, up to this. It ends when there has been none for so long.
const GRACE_MAX: Duration = Duration::from_millis(500);
const GRACE_LASTS: Duration = Duration::from_secs(30);
/// A longer gap between two inputs means that this node was paused, and is not held against its peers.
const GAP_MAX: Duration = Duration::from_millis(75);
/// Replicas say whom they share with about once a second.
const SHARED_FOR: Duration = Duration::from_secs(3);
/// A reading of a peer's wall clock is dropped unless it is known to be younger than this. One that was held up, by the
/// network or by a pause of either node, makes that clock seem slow.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(2);
/// A packet is sent once it is this large.
const PACKET_BYTES: usize = 256 << 10;

/// All its moments are on the waking clock.
#[derive(Default)]
struct Link {
    /// Empty, or room for a header and then items.
    packet: Vec<u8>,
    urgent: bool,
    sent: Moment,
    heard: Moment,
    /// The latest time at which each had heard the other.
    mutual: Moment,
    watched_since: Moment,
    shared_until: Moment,
    expects_until: Moment,
    keeps_time_until: Moment,
    health: Health,
    is_blocked: bool,
    unfit_at: Moment,
    incarnation: Incarnation,
    /// The answer to those in its last header.
    versions: Versions,
    /// How far its wall clock was behind this node's in its last header.
    lag: Option<Duration>,
    /// When that header came, and its `time`.
    time: Option<(Moment, zonedb_model::Timestamp)>,
    /// The last reading of its wall clock that came within [`ROUND_TRIP_MAX`].
    wall: Option<PeerClock>,
    echo: u32,
    grace: Duration,
    grace_until: Moment,
    silent: bool,
    down: bool,
}

/// What this node says of itself in every header.
#[derive(Clone, Copy, Default)]
pub struct Badge {
    pub time: zonedb_model::Timestamp,
    pub wall: zonedb_model::Timestamp,
    pub has_jumped: bool,
    pub is_confirmed: bool,
    pub sent: u32,
    pub history: HistoryId,
    pub incarnation: Incarnation,
    pub map_version: u64,
    pub health: Health,
    pub is_blocked: bool,
}

pub struct Peers {
    me: NodeId,
    pub badge: Badge,
    pub clock: StampClock,
    links: FastMap<NodeId, Link>,
    urgent: Vec<NodeId>,
    /// The headers that have come since the node last read its clocks.
    undated: Vec<(NodeId, Header)>,
    /// What `Header::sent` counts from. It differs from one start to the next, so that no old echo passes for a new one.
    origin: u32,
    /// A clock that stands still while this node does.
    waking: Moment,
    last_input: Moment,
    /// No peer can fall silent before this, on the waking clock.
    judge_at: Moment,
    changed: bool,
}

impl Peers {
    pub fn new(me: NodeId, now: Moment, wall: zonedb_model::Timestamp) -> Self {
        let (links, urgent, undated, clock, changed) = Default::default();
        let (waking, origin) = (Moment(0) + SHARED_FOR, (wall.0.wrapping_sub(now.0) / 1000) as u32);
        let badge = Badge { time: wall, wall, sent: (wall.0 / 1000) as u32, ..Badge::default() };
        Self {
            me,
            badge,
            clock,
            links,
            urgent,
            undated,
            origin,
            waking,
            last_input: now,
            judge_at: waking,
            changed,
        }
    }

    pub fn advance_clock(&mut self, now: Moment) {
        self.waking = self.waking + (now - self.last_input).min(GAP_MAX);
        self.last_input = now;
        self.badge.sent = self.origin.wrapping_add((now.0 / 1000) as u32);
    }

    /// Takes up the peers' readings that have come. The node must have read both its clocks since they did.
    pub fn date_readings(&mut self, time: zonedb_model::Timestamp) {
        for (from, Header { wall, is_confirmed, has_jumped, sent, echo, .. }) in self.undated.drain(..) {
            let Some(link) = self.links.get_mut(&from) else { continue };
            link.echo = sent;
            let round_trip = Duration::from_millis(self.badge.sent.wrapping_sub(echo).into());
            if round_trip < ROUND_TRIP_MAX {
                let wall = zonedb_model::allow_for_delay(wall, round_trip, time);
                link.wall = Some(PeerClock { reading: (self.last_input, wall), is_confirmed, has_jumped });
            }
        }
    }

    /// The steady clock has stood still for `span`. That counts towards the age of each reading, and of each round trip.
    pub fn on_suspended(&mut self, span: Duration) {
        self.origin = self.origin.wrapping_add(span.as_millis() as u32);
        for link in self.links.values_mut() {
            link.time = link.time.map(|(then, time)| (then, time + span));
            link.wall.iter_mut().for_each(|clock| clock.reading.1 = clock.reading.1 + span);
        }
    }

    /// This node may have stood still unawares, so no packet that is on its way has a reading that is known to be recent.
    pub fn void_round_trips(&mut self) {
        self.origin = self.origin.wrapping_add(ROUND_TRIP_MAX.as_millis() as u32);
        self.advance_clock(self.last_input);
    }

    pub fn drop_readings(&mut self) {
        self.links.values_mut().for_each(|link| link.wall = None);
    }

    /// Watches `node` for a while. One that was not watched until now is given time to answer.
    pub fn share_with(&mut self, node: NodeId) {
        if node != self.me {
            let link = self.links.entry(node).or_default();
            if link.shared_until <= self.waking {
                (link.watched_since, link.mutual, link.unfit_at) = (self.waking, self.waking, self.waking);
                (link.silent, link.down) = (false, false);
            }
            link.shared_until = self.waking + SHARED_FOR;
        }
    }

    /// Exchanges heartbeats with `node` for a while, only for the readings of the clock in them.
    pub fn keep_time_with(&mut self, node: NodeId) {
        if node != self.me {
            self.links.entry(node).or_default().keeps_time_until = self.waking + SHARED_FOR;
        }
    }

    /// The logical timestamp of a transaction that is made now.
    pub fn stamp(&self) -> Stamp {
        self.clock.read(self.last_input).expect("only a writer asks, and it has the clock").stamp
    }

    pub fn on_header(&mut self, from: NodeId, header: &Header, answer: Versions) {
        let (now, link) = (self.waking, self.links.entry(from).or_default());
        link.hear(now);
        if std::mem::replace(&mut link.incarnation, header.incarnation) != header.incarnation {
            // The process really had ended.
            link.grace = Duration::ZERO;
        }
        link.mutual = link.mutual.max(Moment(now.0.saturating_sub(header.silence.as_micros() as u64)));
        (link.time, link.lag) = (Some((self.last_input, header.time)), Some(self.badge.time - header.time));
        self.undated.push((from, *header));
        (link.health, link.versions) = (header.health, answer);
        self.changed |= std::mem::replace(&mut link.is_blocked, header.is_blocked) != header.is_blocked;
        if header.health != Health::Well {
            link.unfit_at = now;
        }
        if header.shares {
            link.expects_until = now + SHARED_FOR;
        }
        self.changed |= link.judge(from, now);
    }

    /// `from` is alive, but its heartbeats are held up by a large packet or a long turn.
    pub fn on_progress(&mut self, from: NodeId) {
        if let Some(link) = self.links.get_mut(&from) {
            link.hear(self.waking);
            link.mutual = self.waking;
            self.changed |= link.judge(from, self.waking);
        }
    }

    /// How far this node's wall clock is ahead of at least half of the clocks that it hears, its own included.
    pub fn clock_lead(&self) -> Duration {
        let mut lags: Vec<_> =
            self.links.values().filter_map(|link| link.lag).chain([Duration::ZERO]).collect();
        lags.sort_unstable();
        lags[lags.len() / 2]
    }

    /// The latest reading from each machine that it is in touch with, or `None` for one that it has not heard. It leaves out
    /// the machine of `judged`. A machine's nodes share its clock, so they have one vote, and none on each other.
    pub fn wall_clocks(&self, map: &Map, judged: NodeId, own: Option<PeerClock>) -> Vec<Option<PeerClock>> {
        let machine = |node| map.nodes.get(&node).map(|member| member.machine.as_str());
        let mut latest = BTreeMap::<_, Option<PeerClock>>::new();
        let voters = self.links.iter().filter(|(_, link)| self.has_vote(link));
        for (node, clock) in voters.map(|(node, link)| (*node, link.wall)).chain([(self.me, own)]) {
            let Some(name) = machine(node) else { continue };
            let slot = latest.entry(name).or_default();
            if clock.map(|it| it.reading) > slot.map(|it| it.reading) {
                *slot = clock;
            }
        }
        latest
            .into_iter()
            .filter(|(name, _)| Some(*name) != machine(judged))
            .map(|(_, clock)| clock)
            .collect()
    }

    /// Whether the node at the other end counts towards a majority of clocks. One that is only sent an item now and then, such
    /// as a neighbouring zone's, counts only with a reading. It may be down, and would then upset every vote.
    fn has_vote(&self, link: &Link) -> bool {
        link.wall.is_some()
            || link.shared_until.max(link.keeps_time_until).max(link.expects_until) > self.waking
    }

    /// The time of each node that it has heard, less any jump ahead which that node doubts.
    pub fn undoubted_times(&self) -> impl Iterator<Item = (Moment, zonedb_model::Timestamp)> {
        self.links.values().filter_map(|link| link.time)
    }

    /// The last reading of each wall clock that it has heard, or `None` for one that had jumped.
    pub fn readings(&self) -> impl Iterator<Item = Option<(Moment, zonedb_model::Timestamp)>> {
        self.links.values().filter(|link| link.lag.is_some()).map(|link| link.reading())
    }

    /// Whether most machines' clocks agree on another time than that of `node`, given this node's own reading. A node that is
    /// down counts by its last reading, or else one absence among three nodes would leave a wrong clock uncontradicted.
    pub fn is_clock_outvoted(&self, map: &Map, node: NodeId, own: (Moment, zonedb_model::Timestamp)) -> bool {
        let judged = if node == self.me { Some(own) } else { self.links.get(&node).and_then(Link::reading) };
        let clock = PeerClock { reading: own, is_confirmed: false, has_jumped: false };
        let heard = self.wall_clocks(map, node, Some(clock)).into_iter().flatten();
        let others: Vec<_> = heard.map(|clock| (!clock.has_jumped).then_some(clock.reading)).collect();
        // The readings are compared as of now, so that none of them lies in the future.
        judged.is_some_and(|(then, wall)| zonedb_model::is_outvoted((own.0, wall + (own.0 - then)), &others))
    }

    /// A node that is not watched counts as up.
    pub fn is_up(&self, node: NodeId) -> bool {
        self.links.get(&node).is_none_or(|link| !link.down)
    }

    /// Whether something has come from `node` within `span`, and it is not down.
    pub fn has_heard(&self, node: NodeId, span: Duration) -> bool {
        self.links.get(&node).is_some_and(|link| !link.down && self.waking - link.heard < span)
    }

    /// Whether `node` has said that its disk takes no new entries.
    pub fn is_blocked(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.is_blocked)
    }

    /// Whether `node` takes no more part, but is still there to answer questions. That lasts while its disk has failed.
    pub fn has_stopped(&self, node: NodeId) -> bool {
        let link = self.links.get(&node);
        link.is_some_and(|link| link.health == Health::Gone && self.waking - link.heard <= DOWN_AFTER)
    }

    /// Whether the groups that `node` leads should elect other leaders. A node that is down is silent too.
    pub fn is_silent(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.silent)
    }

    /// Whether this node agrees with another that has found `node` silent.
    pub fn confirms_silence(&self, node: NodeId) -> bool {
        self.links
            .get(&node)
            .is_some_and(|link| self.waking - link.unheard_since() >= CONFIRMED_AFTER + link.grace)
    }

    pub fn health(&self, node: NodeId) -> Health {
        match self.links.get(&node) {
            _ if node == self.me => self.badge.health,
            Some(link) if !link.down => link.health,
            _ => Health::Gone,
        }
    }

    pub fn well_for(&self, node: NodeId) -> Duration {
        let well = self.links.get(&node).filter(|link| !link.silent && link.health == Health::Well);
        well.map_or(Duration::ZERO, |link| self.waking - link.unfit_at)
    }

    /// Whether any verdict has changed since this was last asked.
    pub fn take_changed(&mut self) -> bool {
        std::mem::take(&mut self.changed)
    }

    /// An item that is not `urgent` waits for one that is, or for the next heartbeat.
    pub fn push(&mut self, to: NodeId, item: &Item, urgent: bool, effects: &mut Vec<Effect>) {
        let link = self.links.entry(to).or_default();
        if link.packet.is_empty() {
            link.packet.reserve(1024);
            link.packet.resize(Header::BYTES, 0);
        }
        codec::append(item, &mut link.packet);
        if link.packet.len() >= PACKET_BYTES {
            effects.push(link.send(to, self.badge, self.waking, self.clock.read(self.last_input)));
        } else if urgent && !std::mem::replace(&mut link.urgent, true) {
            self.urgent.push(to);
        }
    }

    /// Drops the items that wait for a packet.
    pub fn discard_unsent(&mut self) {
        self.links.values_mut().for_each(|link| link.packet.clear());
    }

    pub fn flush(&mut self, effects: &mut Vec<Effect>) {
        for node in self.urgent.drain(..) {
            if let Some(link) = self.links.get_mut(&node).filter(|link| link.urgent) {
                effects.push(link.send(node, self.badge, self.waking, self.clock.read(self.last_input)));
            }
        }
    }

    /// Finds the peers that have fallen silent, and returns how long it is until another could.
    pub fn watch(&mut self) -> Duration {
        let now = self.waking;
        if now >= self.judge_at {
            self.judge_at = now + SILENT_AFTER;
            for (&node, link) in &mut self.links {
                self.changed |= link.judge(node, now);
                if !link.silent && link.shared_until > now {
                    self.judge_at = self.judge_at.min(link.unheard_since() + SILENT_AFTER + link.grace);
                }
            }
        }
        self.judge_at - now
    }

    /// Judges every peer, sends the heartbeats that are due, and forgets the nodes that it has done with.
    pub fn tick(&mut self, effects: &mut Vec<Effect>) {
        let now = self.waking;
        self.links.retain(|&node, link| {
            self.changed |= link.judge(node, now);
            let until = link.shared_until.max(link.expects_until).max(link.keeps_time_until);
            let wanted = until > now || !link.packet.is_empty();
            if wanted && now - link.sent >= QUIET_MAX {
                effects.push(link.send(node, self.badge, now, self.clock.read(self.last_input)));
            }
            wanted || now - link.heard < SHARED_FOR
        });
    }
}

impl Link {
    /// When its last header came and what its wall clock read, unless that had jumped.
    fn reading(&self) -> Option<(Moment, zonedb_model::Timestamp)> {
        self.wall.filter(|clock| !clock.has_jumped).map(|clock| clock.reading)
    }

    fn hear(&mut self, now: Moment) {
        let silence = now - self.unheard_since();
        if self.silent && (SILENT_AFTER..FALSE_ALARM_MAX).contains(&silence) {
            rare!("node: a silent peer turned out to be alive");
            (self.grace, self.grace_until) = (self.grace.max(silence).min(GRACE_MAX), now + GRACE_LASTS);
        } else if now >= self.grace_until {
            self.grace = Duration::ZERO;
        }
        self.heard = now;
    }

    fn unheard_since(&self) -> Moment {
        self.heard.max(self.watched_since)
    }

    /// Returns whether a verdict changed.
    fn judge(&mut self, node: NodeId, now: Moment) -> bool {
        let is_watched = self.shared_until > now;
        let down = is_watched && (now - self.mutual > DOWN_AFTER + self.grace || self.health == Health::Gone);
        let silent = down || is_watched && now - self.unheard_since() >= SILENT_AFTER + self.grace;
        if (silent, down) == (self.silent, self.down) {
            return false;
        }
        if down {
            rare!("node: a peer went down");
            tracing::info!(%node, "lost touch with a node");
        } else if silent {
            tracing::info!(%node, "a node has fallen silent");
        } else {
            tracing::info!(%node, "in touch with a node again");
        }
        (self.silent, self.down, self.unfit_at) = (silent, down, now);
        true
    }

    fn send(&mut self, to: NodeId, badge: Badge, now: Moment, clock: Option<Reading>) -> Effect {
        let Badge {
            time,
            wall,
            has_jumped,
            is_confirmed,
            sent,
            history,
            incarnation,
            map_version,
            health,
            is_blocked,
        } = badge;
        let mut packet = std::mem::take(&mut self.packet);
        packet.resize(packet.len().max(Header::BYTES), 0);
        let (silence, shares) = (now - self.heard, self.shared_until.max(self.keeps_time_until) > now);
        Header {
            time,
            wall,
            has_jumped,
            is_confirmed,
            sent,
            echo: self.echo,
            history,
            incarnation,
            map_version,
            versions: self.versions,
            silence,
            health,
            shares,
            is_blocked,
            clock,
        }
        .write(&mut packet);
        (self.sent, self.urgent) = (now, false);
        Effect::Send(Peer::Node(to), Message::Replication(packet.into()))
    }
}
