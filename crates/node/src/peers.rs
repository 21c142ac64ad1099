//! Which other nodes are alive, and the packet that is being filled for each.
//!
//! Liveness is per node: groups have no heartbeats of their own. Only nodes that share a group watch each other.
//! Nothing here bears on safety. There are two verdicts, so that the quick one is cheap when it is wrong:
//!
//! - A peer is *silent* after [`SILENT_AFTER`] without a packet, or as soon as its address refuses a connection. Its
//!   followers then elect other leaders, and nothing else changes. A node that is only busy does not fall silent: see
//!   `load/watchdog.rs`.
//! - A peer is *down* after [`DOWN_AFTER`] in which either has not heard the other, so a one-way cut looks the same from
//!   both ends. Leaders then stop replicating to it, and stand down if they have no majority left.
//!
//! A peer that stays down is *gone* after [`GONE_AFTER`]. Its writers then demote it.
//!
//! A peer that is heard again soon after it fell silent was only slow, or the network was. It is then given a grace
//! period on top of both timeouts, so that one stall after another cannot keep its groups electing for ever.
//!
//! Apart from those verdicts, a peer is *slow* if this node waits far longer for it than for the others. A slow link looks
//! the same from both ends, so the peer is only told. A node that most of its peers find slow reports that
//! to the directory: see `node/grey.rs`.

use crate::api::Effect;
use crate::stamp_clock::StampClock;
use crate::writes::HUNG;
use std::time::Duration;
use zonedb_format::fencing::Incarnation;
use zonedb_format::replication::{
    ClockSignal, DiskVersion, Header, Health, Item, Reading, Verdict, Versions,
};
use zonedb_format::{Message, Peer};
use zonedb_health::{Delays, Norm};
use zonedb_model::{FastMap, HistoryId, Moment, NodeId, Stamp, codec, rare};

/// A peer that was sent nothing for this long is sent a heartbeat at the next tick.
const QUIET_MAX: Duration = Duration::from_millis(10);
/// Four heartbeats. It leaves 100 ms for the election, within a target of 300 ms.
const SILENT_AFTER: Duration = Duration::from_millis(200);
/// Two nodes' last packets from a peer can be a heartbeat apart. So once one finds it silent, this is enough for the other.
const CONFIRMED_AFTER: Duration = Duration::from_millis(125);
const DOWN_AFTER: Duration = Duration::from_millis(500);
/// This doubles each time that the same process comes back again after being gone, as on a starved host, up to 40 s.
const GONE_AFTER: Duration = Duration::from_secs(5);
const DOUBLINGS_MAX: u32 = 3;
const RETURNS_COUNT_FOR: Duration = Duration::from_secs(600);
/// A silence that ends sooner than this was a false alarm.
const FALSE_ALARM_MAX: Duration = Duration::from_secs(2);
/// A node that is stopping waits for a demoted peer until that has been silent for this long.
const STALL_MAX: Duration = Duration::from_secs(3);
/// The grace period is as long as the longest false alarm, up to this. It ends when there has been none for so long.
const GRACE_MAX: Duration = Duration::from_millis(500);
const GRACE_LASTS: Duration = Duration::from_secs(30);
/// A longer gap between two inputs means that this node was paused, and is not held against its peers.
const GAP_MAX: Duration = Duration::from_millis(75);
/// A peer that has been quiet for longer than this is overdue.
const HEARTBEAT_EVERY: Duration = Duration::from_millis(50);
/// Round trips do not count for this long after a peer was seen at long work. Its writers would take that work with them.
const WORK_EXCUSES_FOR: Duration = Duration::from_millis(500);
/// An older echo is of another process, or of no header at all.
const ECHO_AGE_MAX: Duration = Duration::from_secs(10);
/// Replicas say whom they share with about once a second.
const SHARED_FOR: Duration = Duration::from_secs(3);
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
    /// The version of a disk rises whenever that has stored it, unless the disk is full.
    disk_version: DiskVersion,
    /// Its disk has stored a version while it was blocked, and so counts as merely slow until then.
    stores_until: Moment,
    unfit_at: Moment,
    incarnation: Incarnation,
    /// The answer to those in its last header.
    versions: Versions,
    time_verdict: Verdict,
    echo: u32,
    /// The next header asks for an answer at once.
    wants_echo: bool,
    sync_time: Duration,
    /// That of its last header, without the time for which it had nothing to say.
    round_trip: Duration,
    excused_until: Moment,
    delays: Delays,
    /// This node's verdict on the peer, and the peer's on this node.
    is_slow: bool,
    finds_me_slow: bool,
    grace: Duration,
    grace_until: Moment,
    /// How often its process has come back after being gone, and when it last did.
    returns: (u32, Moment),
    /// Its address has refused a connection since it was last heard.
    is_absent: bool,
    is_stopping: bool,
    silent: bool,
    down: bool,
    gone: bool,
}

/// What this node says of itself in every header.
#[derive(Clone, Copy, Default)]
pub struct Badge {
    pub time: ClockSignal,
    pub history: HistoryId,
    pub incarnation: Incarnation,
    pub map_version: u64,
    pub health: Health,
    pub is_blocked: bool,
    pub sync_time: Duration,
}

pub struct Peers {
    me: NodeId,
    pub badge: Badge,
    pub clock: StampClock,
    links: FastMap<NodeId, Link>,
    urgent: Vec<NodeId>,
    /// A clock that stands still while this node does.
    waking: Moment,
    last_input: Moment,
    /// No peer can fall silent before this, on the waking clock.
    judge_at: Moment,
    changed: bool,
    is_stopping: bool,
}

impl Peers {
    pub fn new(me: NodeId, now: Moment) -> Self {
        let (badge, links, urgent, clock, changed, is_stopping) = Default::default();
        let waking = Moment(0) + SHARED_FOR;
        Self {
            me,
            badge,
            clock,
            links,
            urgent,
            waking,
            last_input: now,
            judge_at: waking,
            changed,
            is_stopping,
        }
    }

    pub fn advance_clock(&mut self, now: Moment) {
        self.waking = self.waking + (now - self.last_input).min(GAP_MAX);
        self.last_input = now;
    }

    /// Watches `node` for a while. One that was not watched until now is given time to answer.
    pub fn share_with(&mut self, node: NodeId) {
        if node != self.me {
            let link = self.links.entry(node).or_default();
            if link.shared_until <= self.waking {
                (link.watched_since, link.mutual, link.unfit_at) = (self.waking, self.waking, self.waking);
                (link.silent, link.down, link.gone) = (false, false, false);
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

    pub fn on_header(&mut self, from: NodeId, header: &Header, answer: Versions, echo_age: Duration) {
        let (now, link) = (self.waking, self.links.entry(from).or_default());
        link.hear(now);
        if std::mem::replace(&mut link.incarnation, header.incarnation) != header.incarnation {
            // The process really had ended.
            (link.grace, link.delays, link.is_slow, link.returns, link.is_stopping) = Default::default();
        } else if header.silence <= DOWN_AFTER && link.down && now - link.mutual >= link.patience(now) {
            link.returns = (link.recent_returns(now) + 1, now);
        }
        link.round_trip =
            if echo_age < ECHO_AGE_MAX { echo_age.saturating_sub(header.silence) } else { Duration::ZERO };
        (link.sync_time, link.finds_me_slow) = (header.sync_time, header.finds_slow);
        link.mutual = link.mutual.max(Moment(now.0.saturating_sub(header.silence.as_micros() as u64)));
        link.echo = header.time.sent;
        let verdict = header.time.verdict;
        self.changed |= std::mem::replace(&mut link.time_verdict, verdict) != verdict;
        (link.health, link.versions) = (header.health, answer);
        if link.is_blocked && header.versions.own > link.disk_version {
            self.changed |= std::mem::replace(&mut link.stores_until, now + HUNG) <= now;
        }
        link.disk_version = link.disk_version.max(header.versions.own);
        self.changed |= std::mem::replace(&mut link.is_blocked, header.is_blocked) != header.is_blocked;
        if header.health != Health::Well || verdict != Verdict::Confirmed {
            link.unfit_at = now;
        }
        if header.shares {
            link.expects_until = now + SHARED_FOR;
        }
        self.changed |= link.judge(from, now);
        if header.wants_echo && !std::mem::replace(&mut link.urgent, true) {
            self.urgent.push(from);
        }
    }

    /// Sends `node` a header at the next flush, which it answers at once.
    pub fn ask_for_echo(&mut self, node: NodeId) {
        let link = self.links.entry(node).or_default();
        link.wants_echo = true;
        if !std::mem::replace(&mut link.urgent, true) {
            self.urgent.push(node);
        }
    }

    /// `from` is alive, but its heartbeats are held up by a large packet or a long turn.
    pub fn on_progress(&mut self, from: NodeId) {
        if let Some(link) = self.links.get_mut(&from) {
            link.hear(self.waking);
            (link.mutual, link.excused_until) = (self.waking, self.waking + WORK_EXCUSES_FOR);
            self.changed |= link.judge(from, self.waking);
        }
    }

    /// The address of `node` has refused a connection.
    pub fn on_absent(&mut self, node: NodeId) {
        if let Some(link) = self.links.get_mut(&node) {
            link.is_absent = true;
            self.changed |= link.judge(node, self.waking);
        }
    }

    /// What `node` has said that it may write by its clock.
    pub fn time_verdict(&self, node: NodeId) -> Verdict {
        self.links.get(&node).map_or(Verdict::Barred, |link| link.time_verdict)
    }

    /// A node that is not watched counts as up.
    pub fn is_up(&self, node: NodeId) -> bool {
        self.links.get(&node).is_none_or(|link| !link.down)
    }

    /// Whether `node` has long been down. One whose disk has failed still answers, and so is not gone.
    pub fn is_gone(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.gone)
    }

    /// Whether the silence of `node` is no stall: it has said that it has stopped, its address has refused, or it is gone.
    pub fn has_left(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.health == Health::Gone || link.is_absent || link.gone)
    }

    /// Whether `node` answers, or has been silent so briefly that it may only be stalling.
    pub fn may_be_running(&self, node: NodeId) -> bool {
        !self.has_left(node) && self.links.get(&node).is_some_and(|link| self.waking - link.heard < STALL_MAX)
    }

    /// The process of `node`, which may be this one, is about to stop.
    pub fn on_stopping(&mut self, node: NodeId) {
        let of_peer = self.links.get_mut(&node).map(|link| &mut link.is_stopping);
        if let Some(is_stopping) = if node == self.me { Some(&mut self.is_stopping) } else { of_peer } {
            self.changed |= !std::mem::replace(is_stopping, true);
        }
    }

    pub fn is_stopping(&self, node: NodeId) -> bool {
        node == self.me && self.is_stopping
            || self.links.get(&node).is_some_and(|link| link.is_stopping && !link.down)
    }

    /// Whether something has come from `node` within `span`, and it is not down.
    pub fn has_heard(&self, node: NodeId, span: Duration) -> bool {
        self.links.get(&node).is_some_and(|link| !link.down && self.waking - link.heard < span)
    }

    /// Whether `node` and this one have lately heard each other, and it takes part. It need not be watched.
    pub fn is_in_touch(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| {
            link.health != Health::Gone
                && self.waking - link.heard.min(link.mutual) <= DOWN_AFTER + link.grace
        })
    }

    /// Whether `from` had lately heard this node when it sent `header`.
    pub fn hears_me(&self, from: NodeId, header: &Header) -> bool {
        self.links.get(&from).is_some_and(|link| header.silence <= DOWN_AFTER + link.grace)
    }

    /// Whether `node` has said that its disk takes no new entries.
    pub fn is_blocked(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.is_blocked)
    }

    /// Whether the disk of `node` is blocked, and has not shown that it is just slow.
    pub fn has_disk_halted(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.is_blocked && self.waking >= link.stores_until)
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
        self.links.get(&node).is_some_and(|link| {
            link.is_absent || self.waking - link.unheard_since() >= CONFIRMED_AFTER + link.grace
        })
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

    /// How long this node typically waits for `node`.
    pub fn delay(&self, node: NodeId) -> Duration {
        self.links.get(&node).map_or(Duration::ZERO, |link| link.delays.typical())
    }

    /// How long the disk of `node` takes to sync, as it last said.
    pub fn sync_time(&self, node: NodeId) -> Duration {
        let link = self.links.get(&node).filter(|link| !link.silent);
        if node == self.me {
            self.badge.sync_time
        } else {
            link.map_or(Duration::ZERO, |link| link.sync_time)
        }
    }

    /// Whether most of the peers that it shares groups with, and hears, find this node slow.
    pub fn is_found_slow(&self) -> bool {
        let judges = self.links.values().filter(|link| link.is_comparable(self.waking));
        2 * judges.clone().filter(|link| link.finds_me_slow).count() > judges.count()
    }

    /// Whether this node waits for most of those peers as long as it takes to find one silent.
    pub fn is_nearly_cut_off(&self) -> bool {
        let peers = self.links.values().filter(|link| link.is_comparable(self.waking));
        2 * peers.clone().filter(|link| link.delays.typical() >= SILENT_AFTER).count() > peers.count()
    }

    /// Samples each peer's delay, and finds those that stand out.
    fn compare(&mut self) {
        let now = self.waking;
        for link in self.links.values_mut().filter(|link| link.shared_until > now && !link.down) {
            let round_trip = if now < link.excused_until { Duration::ZERO } else { link.round_trip };
            link.delays.record(round_trip + (now - link.unheard_since()).saturating_sub(HEARTBEAT_EVERY));
        }
        let comparable = self.links.values().filter(|link| link.is_comparable(now));
        let norm = Norm::of(comparable.map(|link| link.delays.typical()));
        for link in self.links.values_mut() {
            link.is_slow = link.shared_until > now && norm.is_exceeded_by(link.delays.typical());
        }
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
            effects.push(link.send(to, self.badge, self.waking, self.clock.signal(self.last_input)));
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
                effects.push(link.send(node, self.badge, self.waking, self.clock.signal(self.last_input)));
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
        self.compare();
        let now = self.waking;
        self.links.retain(|&node, link| {
            self.changed |= link.judge(node, now);
            let until = link.shared_until.max(link.expects_until).max(link.keeps_time_until);
            let wanted = until > now || !link.packet.is_empty();
            if wanted && now - link.sent >= QUIET_MAX {
                effects.push(link.send(node, self.badge, now, self.clock.signal(self.last_input)));
            }
            wanted || now - link.heard < SHARED_FOR
        });
    }
}

impl Link {
    fn hear(&mut self, now: Moment) {
        let silence = now - self.unheard_since();
        if self.silent && (SILENT_AFTER..FALSE_ALARM_MAX).contains(&silence) {
            rare!("node: a silent peer turned out to be alive");
            (self.grace, self.grace_until) = (self.grace.max(silence).min(GRACE_MAX), now + GRACE_LASTS);
        } else if now >= self.grace_until {
            self.grace = Duration::ZERO;
        }
        (self.heard, self.is_absent) = (now, false);
    }

    fn recent_returns(&self, now: Moment) -> u32 {
        if now - self.returns.1 < RETURNS_COUNT_FOR { self.returns.0 } else { 0 }
    }

    /// How long it must be down to be gone. A process whose address refuses connections will not come back.
    fn patience(&self, now: Moment) -> Duration {
        let doublings = if self.is_absent { 0 } else { self.recent_returns(now).saturating_sub(1) };
        GONE_AFTER * (1 << doublings.min(DOUBLINGS_MAX))
    }

    fn is_comparable(&self, now: Moment) -> bool {
        self.shared_until > now && !self.silent
    }

    fn unheard_since(&self) -> Moment {
        self.heard.max(self.watched_since)
    }

    /// Returns whether a verdict changed.
    fn judge(&mut self, node: NodeId, now: Moment) -> bool {
        let is_watched = self.shared_until > now;
        let down = is_watched && (now - self.mutual > DOWN_AFTER + self.grace || self.health == Health::Gone);
        let silent =
            down || self.is_absent || is_watched && now - self.unheard_since() >= SILENT_AFTER + self.grace;
        let gone = down && now - self.mutual >= self.patience(now);
        let was_gone = std::mem::replace(&mut self.gone, gone);
        if (silent, down) == (self.silent, self.down) {
            return gone != was_gone;
        }
        if down {
            // One outage is no slowness, and its samples would unseat the peer's writers just as it has come back.
            (self.delays, self.is_slow) = Default::default();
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
        let Badge { time, history, incarnation, map_version, health, is_blocked, sync_time } = badge;
        let mut packet = std::mem::take(&mut self.packet);
        packet.resize(packet.len().max(Header::BYTES), 0);
        let (silence, shares) = (now - self.heard, self.shared_until.max(self.keeps_time_until) > now);
        Header {
            time,
            echo: self.echo,
            wants_echo: std::mem::take(&mut self.wants_echo),
            history,
            incarnation,
            map_version,
            versions: self.versions,
            silence,
            health,
            shares,
            is_blocked,
            sync_time,
            finds_slow: self.is_slow,
            clock,
        }
        .write(&mut packet);
        (self.sent, self.urgent) = (now, false);
        Effect::Send(Peer::Node(to), Message::Replication(packet.into()))
    }
}
