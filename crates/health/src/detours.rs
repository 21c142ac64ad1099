//! Carries all messages between two servers through a third, while the link between them is cut.
//!
//! A server that has sent to a peer and heard nothing *probes* it, in rounds: first directly, and then also through nodes
//! that it does hear. If only such a relay brings echoes, the server sends through that relay and asks the peer to do the
//! same, so a cut in one direction is covered too. Direct probes go on, and an echo of one ends the detour.
//!
//! A full link is silent too, while a large message crosses it. A relay would only double its load, so a link that is heard
//! again soon is given more time from then on.
//!
//! A backup agent may take a detour too. It alone searches, and only its reads are taken, since a relay cannot prove that a
//! message is an operator's.
//!
//! A change of way may lose or reorder messages, as any link may. No message is ever sent two ways.

use crate::Backoff;
use std::time::Duration;
use zonedb_format::backup::BackupOrder;
use zonedb_format::detour::{Content, Detour};
use zonedb_format::fencing::Fencing;
use zonedb_format::operator::Order;
use zonedb_format::{Message, Peer};
use zonedb_model::{FastMap, Moment, NodeId, codec, rare};

/// The time between two rounds of probes, and before the first. A node's heartbeats come twice as often.
const ROUND: Duration = Duration::from_millis(100);
/// A peer that no way leads to has probably stopped. Its rounds last this part of its silence, up to `LONGEST_ROUND`.
const ROUND_DIVISOR: u32 = 8;
const LONGEST_ROUND: Duration = Duration::from_secs(1);
/// A silence that ends within this time was a false alarm. For `PATIENCE_LASTS`, the first round then waits for twice as
/// long as that silence, up to `PATIENCE_MAX`.
const FALSE_ALARM_MAX: Duration = Duration::from_secs(1);
const PATIENCE_MAX: Duration = Duration::from_millis(700);
const PATIENCE_LASTS: Duration = Duration::from_secs(30);
/// An echo or a renewal vouches for its way for this long.
const PROOF_LASTS: Duration = Duration::from_millis(350);
/// A node that was both sent to and heard within this time may be asked to relay.
const HEARD_LATELY: Duration = Duration::from_secs(1);
const RELAYS_A_ROUND: usize = 2;
/// A peer that has been neither sent to nor heard for this long is forgotten.
const FORGET_AFTER: Duration = Duration::from_secs(3);

/// One server's ways to its peers. Give it what the server sends and receives, and send its `outgoing` as they are.
#[derive(Default)]
pub struct Detours {
    links: FastMap<Peer, Link>,
    /// The relay for each peer that has one. It is nearly always empty.
    relays: FastMap<Peer, NodeId>,
    outgoing: Vec<(Peer, Message)>,
}

#[derive(Default)]
struct Link {
    sent: Option<Moment>,
    /// When a message last came directly.
    heard: Option<Moment>,
    search: Option<Search>,
    /// The relay that the peer has asked for, and when it last did.
    asked: Option<(NodeId, Moment)>,
    /// Keeps a detour in use beside a link that comes and goes.
    backoff: Backoff,
    /// How long the first round waits, and until when that holds.
    patience: (Duration, Moment),
    /// Since when it has had a detour.
    detoured: Option<Moment>,
    /// Its detour has outlasted any false alarm.
    is_cut: bool,
}

/// The probing of a peer that has not been heard since it was sent something.
struct Search {
    began: Moment,
    /// When a way last led to the peer.
    since: Moment,
    next_round: Moment,
    rounds: usize,
    /// The relay that has brought an echo, and when it last did.
    found: Option<(NodeId, Moment)>,
    /// When that relay was probed once more. Only a second echo shows that the peer keeps running while its link is silent.
    rechecked: Option<Moment>,
    /// Since when that relay has been in use.
    taken: Option<Moment>,
    direct_echo: Option<Moment>,
}

/// A message that has come by a detour, and who sent it.
pub type Received = Option<(Peer, Message)>;

fn is_server(peer: Peer) -> bool {
    matches!(peer, Peer::Node(_) | Peer::Gateway(_))
}

/// Whether a backup agent sends it, and it changes nothing that is stored.
fn is_read(message: &Message) -> bool {
    use BackupOrder::{ReadCommands, ReadGame, ReadLogs, ReadSnapshot, Survey};
    match message {
        Message::Order { order: Order::Backup(order), .. } => {
            matches!(order, Survey(_) | ReadCommands(..) | ReadGame(_) | ReadLogs(..) | ReadSnapshot { .. })
        }
        other => matches!(other, Message::Ping(_) | Message::MapWanted { .. }),
    }
}

/// A relay knows only the addressee's node id, and these are for when two processes may have that.
fn is_for_one_process(message: &Message) -> bool {
    matches!(
        message,
        Message::Fencing(Fencing::Probe { .. } | Fencing::Answer { .. } | Fencing::Superseded(_))
    )
}

/// Pings go with this traffic, so it needs no watching, and costs no look-up.
fn is_bulk(message: &Message) -> bool {
    matches!(message, Message::Request(_) | Message::Reply(_))
}

fn by_way_of(relay: Option<NodeId>, to: Peer, content: Content) -> (Peer, Message) {
    match relay {
        Some(relay) => (Peer::Node(relay), Message::Detour(Detour::To(to, content))),
        None => (to, Message::Detour(Detour::Direct(content))),
    }
}

impl Detours {
    /// Notes a message that is about to be sent, and addresses it to a relay if its peer has one.
    #[inline]
    pub fn route(&mut self, now: Moment, to: &mut Peer, message: &mut Message) {
        if is_for_one_process(message) {
            return;
        }
        if is_server(*to) && !is_bulk(message) {
            let link = self.links.entry(*to).or_default();
            link.sent = Some(now);
            let silence = link.heard.map_or(Duration::MAX, |heard| now - heard);
            // Nobody dials a gateway, so one that has not been heard lately need have no link at all.
            if silence >= ROUND / 2 && (matches!(to, Peer::Node(_)) || silence < HEARD_LATELY) {
                let patience = link.patience(now);
                link.search.get_or_insert_with(|| Search::new(now, patience));
            }
        }
        if let Some(relay) = self.relay(*to) {
            (*to, *message) = by_way_of(Some(relay), *to, Content::Message(codec::encode(message).into()));
        }
    }

    /// Notes a message that has come directly.
    #[inline]
    pub fn hear(&mut self, now: Moment, from: Peer, message: &Message) {
        if is_server(from) && !is_bulk(message) {
            let link = self.links.entry(from).or_default();
            link.heard = Some(now);
            let ended =
                link.search.take_if(|search| search.taken.is_none_or(|at| now - at < FALSE_ALARM_MAX));
            if let Some(silence) =
                ended.map(|it| now - it.began).filter(|it| (ROUND..FALSE_ALARM_MAX).contains(it))
            {
                let earlier = link.patience(now);
                link.patience = ((2 * silence).clamp(earlier, PATIENCE_MAX), now + PATIENCE_LASTS);
            }
        }
    }

    /// Takes a `Message::Detour`. Returns the message that it has brought for this server, if any.
    pub fn receive(&mut self, now: Moment, from: Peer, detour: Detour) -> Received {
        match (detour, from) {
            (Detour::To(to @ Peer::Node(_), content), Peer::Operator(_))
            | (Detour::To(to @ Peer::Operator(_), content), Peer::Node(_)) => {
                self.outgoing.push((to, Message::Detour(Detour::From(from, content))));
                None
            }
            (Detour::From(origin @ Peer::Operator(_), content), Peer::Node(relay)) => {
                self.take(now, origin, Some(relay), content).filter(|(_, message)| is_read(message))
            }
            _ if !is_server(from) => None,
            (Detour::Direct(content), _) => self.take(now, from, None, content),
            (Detour::From(origin, content), Peer::Node(relay)) if is_server(origin) => {
                self.take(now, origin, Some(relay), content)
            }
            (Detour::To(to, content), _) if is_server(to) => {
                self.outgoing.push((to, Message::Detour(Detour::From(from, content))));
                None
            }
            _ => None,
        }
    }

    fn take(&mut self, now: Moment, origin: Peer, relay: Option<NodeId>, content: Content) -> Received {
        match content {
            Content::Message(bytes) => return Some((origin, codec::decode(&bytes).ok()?)),
            Content::Echo => self.links.get_mut(&origin)?.search.as_mut()?.on_echo(now, relay),
            Content::Probe => self.outgoing.push(by_way_of(relay, origin, Content::Echo)),
            Content::Renewal => {
                self.links.entry(origin).or_default().asked = Some((relay?, now));
                self.relays.entry(origin).or_insert(relay?);
                self.outgoing.push(by_way_of(relay, origin, Content::Echo));
            }
        }
        None
    }

    /// Sends the probes that are due, and begins and ends detours. Call it at least every 100 ms.
    pub fn tick(&mut self, now: Moment) {
        let is_recent = |heard: Option<Moment>, span| heard.is_some_and(|heard| now - heard < span);
        let heard = self.links.iter().filter(|(_, link)| is_recent(link.heard.min(link.sent), HEARD_LATELY));
        let nodes = Vec::from_iter(
            heard.filter_map(|(peer, _)| if let Peer::Node(id) = peer { Some(*id) } else { None }),
        );
        self.links.retain(|&peer, link| {
            link.asked.take_if(|(_, at)| now - *at >= PROOF_LASTS);
            link.search.take_if(|_| !is_recent(link.sent, FORGET_AFTER));
            if link.probe(now, peer, &mut self.outgoing) {
                let others = Vec::from_iter(nodes.iter().filter(|node| Peer::Node(**node) != peer));
                let first = link.search.as_ref().map_or(0, |search| search.rounds * RELAYS_A_ROUND);
                for turn in first..first + others.len().min(RELAYS_A_ROUND) {
                    self.outgoing.push(by_way_of(Some(*others[turn % others.len()]), peer, Content::Probe));
                }
            }
            let relay = link.search.as_ref().and_then(Search::relay).or(link.asked.map(|(relay, _)| relay));
            link.judge(now, peer, relay);
            match relay {
                Some(relay) => self.relays.insert(peer, relay),
                None => self.relays.remove(&peer),
            };
            link.asked.is_some() || is_recent(link.heard.max(link.sent), FORGET_AFTER)
        });
    }

    /// The node through which messages for `peer` now go, if they do not go directly.
    #[inline]
    pub fn relay(&self, peer: Peer) -> Option<NodeId> {
        if self.relays.is_empty() { None } else { self.relays.get(&peer).copied() }
    }

    /// The peers whose links are cut. A link that is only being dialled, or is busy, may have a detour for a moment too.
    pub fn cut_links(&self) -> impl Iterator<Item = Peer> {
        self.relays.keys().copied().filter(|peer| self.links.get(peer).is_some_and(|link| link.is_cut))
    }

    /// The peers that have detours, each with its relay.
    pub fn iter(&self) -> impl Iterator<Item = (Peer, NodeId)> {
        self.relays.iter().map(|(peer, relay)| (*peer, *relay))
    }

    /// Takes the probes, the echoes and what this server passes on for others.
    pub fn outgoing(&mut self) -> std::vec::Drain<'_, (Peer, Message)> {
        self.outgoing.drain(..)
    }
}

impl Link {
    fn patience(&self, now: Moment) -> Duration {
        let (patience, until) = self.patience;
        if now < until { patience } else { ROUND }
    }

    /// Takes the relay that is in use, and logs when the link comes to count as cut, or ceases to.
    fn judge(&mut self, now: Moment, peer: Peer, relay: Option<NodeId>) {
        self.detoured = relay.map(|_| self.detoured.unwrap_or(now));
        let lasting = relay.filter(|_| self.detoured.is_some_and(|since| now - since >= FALSE_ALARM_MAX));
        match (std::mem::replace(&mut self.is_cut, lasting.is_some()), lasting) {
            (false, Some(relay)) => {
                tracing::warn!(?peer, %relay, "a link is cut, so its messages go through another node")
            }
            (true, None) => tracing::info!(?peer, "a link's messages no longer go through another node"),
            _ => {}
        }
    }

    /// Begins a round, if one is due. Returns whether new relays should be tried in it.
    fn probe(&mut self, now: Moment, peer: Peer, outgoing: &mut Vec<(Peer, Message)>) -> bool {
        let Some(search) = self.search.as_mut().filter(|search| now >= search.next_round) else {
            return false;
        };
        search.found.take_if(|(_, at)| now - *at >= PROOF_LASTS);
        let is_mended = search.direct_echo.is_some_and(|at| now - at < PROOF_LASTS);
        if is_mended && (search.found.is_none() || !self.backoff.is_waiting(now)) {
            self.search = None;
            return false;
        }
        outgoing.push(by_way_of(None, peer, Content::Probe));
        search.rounds += 1;
        let Some((relay, echoed)) = search.found else {
            (search.taken, search.rechecked) = (None, None);
            search.next_round = now + ((now - search.since) / ROUND_DIVISOR).clamp(ROUND, LONGEST_ROUND);
            return search.rounds > 1;
        };
        if echoed <= *search.rechecked.get_or_insert(now) {
            search.next_round = now + ROUND / 2;
            outgoing.push(by_way_of(Some(relay), peer, Content::Probe));
            return false;
        }
        if search.taken.is_none() {
            search.taken = Some(now);
            rare!("messages go round a cut link");
        }
        if !is_mended {
            self.backoff.note_failure(now);
        }
        (search.since, search.next_round) = (now, now + ROUND);
        outgoing.push(by_way_of(Some(relay), peer, Content::Renewal));
        false
    }
}

impl Search {
    fn new(now: Moment, patience: Duration) -> Self {
        Self {
            began: now,
            since: now,
            next_round: now + patience,
            rounds: 0,
            found: None,
            rechecked: None,
            taken: None,
            direct_echo: None,
        }
    }

    fn relay(&self) -> Option<NodeId> {
        self.found.filter(|_| self.taken.is_some()).map(|(relay, _)| relay)
    }

    fn on_echo(&mut self, now: Moment, relay: Option<NodeId>) {
        match (relay, self.found) {
            (None, _) => self.direct_echo = Some(now),
            // A peer that was only paused answers every probe at once, so the direct echo gets time to come too.
            (Some(relay), None) => (self.found, self.next_round) = (Some((relay, now)), now + ROUND / 2),
            (Some(relay), Some((found, _))) if relay == found => self.found = Some((relay, now)),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_brings_an_operators_reads_and_none_of_its_other_orders() {
        for (order, is_taken) in [
            (Order::Backup(BackupOrder::Survey(None)), true),
            (Order::Backup(BackupOrder::Claim(zonedb_model::HistoryId(1))), false),
            (Order::Override { without: Vec::new() }, false),
        ] {
            let content = Content::Message(codec::encode(&Message::Order { ticket: 0, order }).into());
            let detour = Detour::From(Peer::Operator(1), content);
            let received = Detours::default().receive(Moment(0), Peer::Node(NodeId(1)), detour);
            assert_eq!(received.is_some(), is_taken);
        }
    }
}
