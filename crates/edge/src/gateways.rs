//! The gateways that an edge knows of, and its channel to each.

mod patience;
mod standing;

use crate::MoveReason;
use crate::edge::{Effect, FrameShare};
use crate::limits::{
    BUSY_SILENT_CHECKS, CHECK_EVERY, GATEWAY_SILENT_CHECKS, IDLE_CHANNEL_CHECKS_MAX, LAST_CHANCE, Limits,
    PROBE_AFTER_CHECKS, REST_CHECKS, STEADY_AFTER_CHECKS,
};
use crate::link::{Channel, Lateness, Openings, Reach, Route, Up, Waiting};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use zonedb_format::Peer;
use zonedb_format::edge::{ChannelId, EdgeMessage, GatewayList};
use zonedb_format::map::{EDGE_HOLD, GatewayEntry, Share};
use zonedb_format::memory::Memory;
use zonedb_format::versions::Release;
use zonedb_model::planted::Bug;
use zonedb_model::schema::Schema;
use zonedb_model::{EdgeId, GatewayId, HistoryId, Moment, SessionId};

pub struct Gateways {
    /// Where clients reach the edge.
    pub own_url: String,
    edge: EdgeId,
    limits: Limits,
    all: BTreeMap<GatewayId, Gateway>,
    /// The version of the newest list.
    map_version: u64,
    last_epoch: u64,
    /// The last schema that the driver was told of.
    schema: Option<Arc<Schema>>,
    /// The history whose ids that schema has.
    history_of_schema: Option<HistoryId>,
    /// The gateway in whose thread this edge runs, if any.
    home: Option<GatewayId>,
    patience: patience::Patience,
    judged_at: Moment,
    checks: u32,
    arena: bytes::BytesMut,
}

pub struct Gateway {
    pub channel: Channel,
    /// Where clients could reach it directly.
    pub url: String,
    /// It has said that it takes new clients.
    pub is_ready: bool,
    /// It has said that it may keep a new client waiting for its `Welcome`.
    pub may_delay: bool,
    /// It has said that it has no time for clients that others shed.
    pub is_full: bool,
    /// Whether it was last told that all the others are full.
    told_others_full: bool,
    /// How well it keeps up, once it has said so, and what it was last told of the gateways that do not.
    pub lateness: Option<Lateness>,
    told_late: Option<Vec<(GatewayId, Lateness)>>,
    /// Its room for newcomers, and what it was last told of the queue of logins.
    pub openings: Openings,
    told_waiting: Waiting,
    /// Its weight for the clients that no region claims, as it has read that from the map.
    pub weight: u16,
    pub clients: usize,
    /// The fraction of a frame that its last window for frames has left out.
    carried_window: f32,
    pub standing: standing::Standing,
    pub history: Option<HistoryId>,
    pub game_version: u64,
    pub schema: Arc<Schema>,
    /// Whether it was last told that the edge is laden.
    pub told_laden: bool,
    /// It is on the newest list. One that is not is kept for as long as it answers.
    is_listed: bool,
    /// The gateways that it was last told are usable, and those over which clients are to be spread.
    told_usable: (Vec<GatewayId>, Vec<Share>),
    /// The checks since its process last answered, by a probe or on any channel.
    process_silent_checks: u32,
    /// It was ready at some earlier check, so a silence is not the wait for its first packet.
    was_ready: bool,
    /// Its process fell silent while it took clients, and it has not been usable since.
    was_silent: bool,
    /// It has been silent for so long that it was given up, and has not been usable since.
    is_missed: bool,
    /// The checks until it has been usable for long enough since then.
    checks_until_rested: u32,
    /// The checks until its channel has lasted long enough since it last broke.
    checks_until_steady: u32,
    /// Its channel was not yet steady when it last broke.
    is_flapping: bool,
    /// Some of the packets that it has yet to confirm: the sequence number of each, and when it was sent.
    unconfirmed: VecDeque<(u64, Moment)>,
    /// When the last of those that it has confirmed was sent.
    confirmed_at: Moment,
}

impl Gateway {
    pub fn is_silent(&self) -> bool {
        self.channel.is_silent()
    }

    /// Until when the edge may serve the clients that this gateway has welcomed, or `None` if the game has no hooks.
    ///
    /// The gateway had not yet begun to count their time away when it took the last packet that it has confirmed. That
    /// packet's age is measured from its sending, so the time that the confirmation waited for this edge counts too.
    pub fn may_serve_until(&self) -> Option<Moment> {
        self.schema.presence.map(|_| self.confirmed_at + EDGE_HOLD)
    }

    /// Ends a route. `has_left` says that its client's own connection is closing.
    pub fn close(&mut self, route: Route, has_left: bool) {
        self.channel.forget(route);
        self.channel.sender.send_control(&Up::Close { route, has_left });
    }

    /// Call it after its channel has taken a packet.
    pub fn note_confirmations(&mut self, now: Moment) {
        self.standing.note_confirmed(now, self.channel.confirmed);
        while let Some((_, sent)) = self.unconfirmed.pop_front_if(|(it, _)| *it <= self.channel.confirmed) {
            self.confirmed_at = sent;
        }
    }

    fn note_sent(&mut self, now: Moment, sequence: u64) {
        self.standing.note_sent(now, sequence);
        while self.unconfirmed.pop_front_if(|(_, sent)| now - *sent > EDGE_HOLD).is_some() {}
        if self.unconfirmed.back().is_none_or(|(_, sent)| now - *sent >= CHECK_EVERY) {
            self.unconfirmed.push_back((sequence, now));
        }
    }

    pub fn is_usable(&self) -> bool {
        self.is_ready && !self.is_silent() && !self.is_flapping
    }

    /// A link that is refused starts its channel again each time, so that channel never lasts long enough to be silent.
    fn answers(&self) -> bool {
        !self.is_silent() && (self.is_ready || !self.is_flapping)
    }

    /// Whether a client that another gateway sheds would be better off here.
    pub fn has_room(&self) -> bool {
        self.is_usable() && self.is_rested() && !self.is_full && self.weight > 0
    }

    /// Whether it is to have the clients of its region. It keeps them through a silence until it is given up, or its
    /// standbys would mirror its zones for every long turn.
    pub fn keeps_region(&self) -> bool {
        self.is_ready && !self.is_flapping && !self.is_missed
    }

    /// Whether it has been silent for too long. `patience` is the checks that a silent process is given.
    fn is_lost(&self, patience: u32) -> bool {
        let checks = self.channel.silent_checks;
        checks >= BUSY_SILENT_CHECKS || checks.min(self.process_silent_checks) >= patience
    }

    /// Why its clients are moved, if it is given up now.
    pub fn why_given_up(&self) -> MoveReason {
        match self.is_silent() {
            true if self.process_silent_checks >= GATEWAY_SILENT_CHECKS => MoveReason::GivenUp,
            true => MoveReason::Hung,
            false => MoveReason::Avoided,
        }
    }

    fn is_rested(&self) -> bool {
        !self.is_missed && self.checks_until_rested == 0 && !self.standing.is_avoided
    }
}

impl Gateways {
    pub fn new(edge: EdgeId, home: Option<GatewayId>, limits: Limits) -> Self {
        let all = BTreeMap::new();
        Self {
            edge,
            own_url: String::new(),
            limits,
            all,
            map_version: 0,
            last_epoch: 0,
            schema: None,
            history_of_schema: None,
            home,
            patience: Default::default(),
            judged_at: Moment(0),
            checks: 0,
            arena: Default::default(),
        }
    }

    pub fn get(&mut self, id: GatewayId) -> Option<&mut Gateway> {
        self.all.get_mut(&id)
    }

    /// The gateway of a channel, unless that channel has been started again since.
    pub fn of_channel(&mut self, id: ChannelId) -> Option<&mut Gateway> {
        self.get(id.gateway).filter(|gateway| gateway.channel.id == id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (GatewayId, &Gateway)> {
        self.all.iter().map(|(id, gateway)| (*id, gateway))
    }

    pub fn usable(&self) -> impl Iterator<Item = GatewayId> {
        self.iter().filter(|(_, gateway)| gateway.is_usable()).map(|(id, _)| id)
    }

    /// The gateways whose clients should go elsewhere.
    ///
    /// Patience is counted in checks, and a player's hold in time. So an edge that has missed checks stops waiting while
    /// enough of the hold is left for a move.
    pub fn given_up(&self, now: Moment) -> Vec<GatewayId> {
        let is_hold_ending =
            |it: &Gateway| it.may_serve_until().is_some_and(|until| now + LAST_CHANCE >= until);
        let is_lost = |it: &Gateway| {
            it.clients > 0
                && it.is_silent()
                && (it.is_missed || it.is_lost(self.patience()) || is_hold_ending(it))
        };
        self.iter().filter(|(_, it)| is_lost(it) || it.standing.must_be_left).map(|(id, _)| id).collect()
    }

    fn patience(&self) -> u32 {
        self.patience.checks()
    }

    /// The hub of a process has answered a probe. That is the first sign that a silence was a false alarm.
    pub fn on_alive(&mut self, process: GatewayId) {
        for (_, gateway) in self.all.iter_mut().filter(|(id, _)| id.process() == process) {
            self.patience.note_pause(gateway.process_silent_checks);
            if std::mem::take(&mut gateway.process_silent_checks) >= GATEWAY_SILENT_CHECKS {
                self.patience.note_false_alarm();
            }
        }
    }

    /// A usable gateway for a client: the `preferred` one if it is allowed. Otherwise every edge picks the same one for a
    /// session, so that a client's new connection finds and closes its old one.
    pub fn pick(
        &self,
        session: SessionId,
        preferred: Option<GatewayId>,
        is_allowed: impl Fn(GatewayId, &Gateway) -> bool,
    ) -> Option<GatewayId> {
        let bid = |gateway, weight| {
            if Some(gateway) == preferred { f64::INFINITY } else { Share { gateway, weight }.bid(session) }
        };
        let allowed = self.iter().filter(|(id, gateway)| gateway.is_usable() && is_allowed(*id, gateway));
        // A gateway behind a slow link can still commit, so one that is avoided for being stranded comes last.
        let rank = |Gateway { standing, weight, .. }: &Gateway| {
            (!(standing.is_avoided && standing.reach == Reach::Stranded), !standing.is_avoided, *weight > 0)
        };
        let ranked = allowed.map(|(id, it)| (rank(it), bid(id, it.weight), id));
        ranked.max_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))).map(|(.., id)| id)
    }

    /// Takes a gateway's list, unless a newer one has come.
    pub fn on_list(&mut self, list: GatewayList, effects: &mut Vec<Effect>) {
        // With no usable gateway the versions may be of another cluster, which has been replaced.
        if list.map_version > self.map_version || self.usable().next().is_none() {
            self.map_version = list.map_version;
            self.all.values_mut().for_each(|gateway| gateway.is_listed = false);
        }
        if list.map_version == self.map_version {
            list.gateways.into_iter().for_each(|(id, entry)| self.add(id, entry, effects));
        }
    }

    pub fn add(&mut self, id: GatewayId, entry: GatewayEntry, effects: &mut Vec<Effect>) {
        if let Some(known) = self.get(id) {
            known.is_listed = true;
            return;
        }
        effects.push(Effect::Locate(id.process(), entry.edge_address));
        let gateway = Gateway {
            channel: self.new_channel(id),
            url: entry.url,
            is_ready: false,
            may_delay: false,
            is_full: false,
            told_others_full: false,
            lateness: None,
            told_late: None,
            openings: Openings::default(),
            told_waiting: Waiting::default(),
            weight: Share::WHOLE,
            clients: 0,
            carried_window: 0.0,
            standing: Default::default(),
            history: None,
            game_version: 0,
            schema: Arc::default(),
            told_laden: false,
            is_listed: true,
            told_usable: Default::default(),
            process_silent_checks: 0,
            was_ready: false,
            was_silent: false,
            is_missed: false,
            checks_until_rested: 0,
            checks_until_steady: 0,
            is_flapping: false,
            unconfirmed: VecDeque::new(),
            confirmed_at: Moment(0),
        };
        self.all.insert(id, gateway);
    }

    fn new_channel(&mut self, gateway: GatewayId) -> Channel {
        self.last_epoch += 1;
        Channel::new(
            ChannelId { edge: self.edge, gateway, epoch: self.last_epoch },
            self.limits.gateway_window,
            self.limits,
        )
    }

    /// Starts a gateway's channel again. Its clients must be attached anew.
    pub fn restart(&mut self, id: GatewayId, is_alive: bool) {
        let channel = self.new_channel(id);
        let keeps_channel =
            |gateway: &Gateway| Bug::EdgePassesOnOldFrames.is_planted() && gateway.is_silent();
        if let Some(gateway) = self.get(id).filter(|gateway| !keeps_channel(gateway)) {
            // One that is only slow stays usable, for the clients that the others turn away at once.
            let is_only_slow = !is_alive && gateway.standing.must_be_left && !gateway.is_silent();
            gateway.is_ready &= is_alive || is_only_slow;
            (gateway.channel, gateway.told_usable) = (channel, Default::default());
            gateway.told_laden = false;
            (gateway.is_full, gateway.told_others_full) = (false, false);
            (gateway.lateness, gateway.told_late) = (None, None);
            (gateway.openings, gateway.told_waiting) = Default::default();
            gateway.unconfirmed.clear();
            gateway.standing.restart();
            if !is_only_slow {
                gateway.is_flapping =
                    std::mem::replace(&mut gateway.checks_until_steady, STEADY_AFTER_CHECKS) > 0;
            }
        }
    }

    /// Call it every `CHECK_EVERY`, with the share of its time for which the edge has lately been at work.
    pub fn check(&mut self, busy_percent: u8, frames: FrameShare, effects: &mut Vec<Effect>) {
        self.all.retain(|_, gateway| gateway.is_listed || gateway.clients > 0 || gateway.answers());
        let all_clients = self.all.values().map(|gateway| gateway.clients).sum::<usize>();
        let period = if all_clients == 0 { self.idle_period() } else { 1 };
        self.checks = self.checks.wrapping_add(1);
        // The threads of a process have their turns together or nearly so, and share a write.
        let (turn, count) = ((self.checks % period) as usize, self.all.len());
        let is_left_out = |place: usize, gateway: &Gateway| {
            place * period as usize / count != turn && gateway.channel.is_confirmed()
        };
        self.check_silences(is_left_out, effects);
        let Limits { edge_window, least_window, .. } = self.limits;
        let window_for =
            |clients| least_window.max((edge_window as usize * clients / all_clients.max(1)) as u32);
        let all_windows =
            self.all.values().filter(|it| it.clients > 0).map(|it| window_for(it.clients)).sum();
        for (place, gateway) in self.all.values_mut().enumerate() {
            gateway.checks_until_steady = gateway.checks_until_steady.saturating_sub(1);
            gateway.is_flapping &= gateway.checks_until_steady > 0;
            if is_left_out(place, gateway) {
                continue;
            }
            let window = window_for(gateway.clients);
            let frame_window = frames.window(
                gateway.clients as f32 / all_clients.max(1) as f32,
                [window, all_windows, edge_window],
                &mut gateway.carried_window,
            );
            let wait_millis = gateway.standing.wait().as_millis().try_into().unwrap_or(u16::MAX);
            gateway.channel.sender.send_control(&Up::Load {
                window,
                frame_window,
                busy_percent,
                wait_millis,
            });
        }
        self.announce_usable();
        self.announce_whether_others_are_full();
        self.announce_late();
    }

    /// While the edge has no clients, a gateway that has confirmed all its packets gets the next after so many checks.
    /// One that has not is sent a packet at every check, so a client's first gateway is found silent as soon as ever.
    fn idle_period(&self) -> u32 {
        let all_packets = self.all.len() as u32 * (1000 / CHECK_EVERY.as_millis() as u32);
        all_packets.div_ceil(self.limits.idle_packets_a_second).clamp(1, IDLE_CHANNEL_CHECKS_MAX)
    }

    /// A thread is not dead while its process answers. The hub does so even when every thread is in a long turn.
    fn check_silences(&mut self, is_left_out: impl Fn(usize, &Gateway) -> bool, effects: &mut Vec<Effect>) {
        self.patience.check();
        let has_answered = |it: &Gateway| it.channel.silent_checks == 0 && it.channel.confirmed > 0;
        let heard =
            BTreeSet::from_iter(self.iter().filter(|(_, it)| has_answered(it)).map(|it| it.0.process()));
        let (patience, mut probed) = (self.patience(), BTreeSet::new());
        for (place, (id, gateway)) in self.all.iter_mut().enumerate() {
            if !is_left_out(place, gateway) {
                gateway.channel.check();
            }
            if heard.contains(&id.process()) {
                let checks = std::mem::take(&mut gateway.process_silent_checks);
                if gateway.was_ready {
                    self.patience.note_pause(checks);
                }
            }
            gateway.was_ready |= gateway.is_ready;
            gateway.process_silent_checks = gateway.process_silent_checks.saturating_add(1);
            gateway.checks_until_rested = gateway.checks_until_rested.saturating_sub(1);
            gateway.was_silent |= gateway.is_ready && gateway.is_lost(GATEWAY_SILENT_CHECKS);
            gateway.is_missed |= gateway.is_ready && gateway.is_lost(patience);
            if gateway.is_usable() && std::mem::take(&mut gateway.was_silent) {
                self.patience.note_false_alarm();
            }
            if gateway.is_usable() && std::mem::take(&mut gateway.is_missed) {
                gateway.checks_until_rested = REST_CHECKS;
            }
            if gateway.keeps_region() && gateway.process_silent_checks >= PROBE_AFTER_CHECKS {
                probed.insert(id.process());
            }
        }
        let probe = |process| Effect::Send(Peer::Gateway(process), EdgeMessage::Probe(self.edge));
        effects.extend(probed.into_iter().map(probe));
    }

    /// Only a gateway that is full has clients to shed, and only one that has said so is known to read the record.
    fn announce_whether_others_are_full(&mut self) {
        let are_full = !self.all.values().any(Gateway::has_room);
        for gateway in self.all.values_mut().filter(|it| it.is_full && it.told_others_full != are_full) {
            gateway.told_others_full = are_full;
            gateway.channel.sender.send_control(&Up::OthersFull(are_full));
        }
    }

    /// Tells the gateways that have clients to hand over which others have no time for them.
    fn announce_late(&mut self) {
        let late = self.iter().filter_map(|(id, it)| Some((id, it.lateness?)));
        let late = Vec::from_iter(late.filter(|(_, lateness)| *lateness > Lateness::Prompt));
        let senders = self.all.values_mut().filter(|it| it.clients > 0 && it.lateness.is_some());
        for gateway in senders.filter(|it| it.told_late.as_ref() != Some(&late)) {
            gateway.told_late = Some(late.clone());
            gateway.channel.sender.send_control(&Up::Late(late.clone()));
        }
    }

    /// Tells each gateway where it may send this edge's clients, if that has changed.
    pub fn announce_usable(&mut self) {
        let rested = || self.iter().filter(|(_, it)| it.keeps_region() && it.is_rested());
        // A gateway's own clients stay with it, unless the directory wants it empty.
        let home = self.home.filter(|home| self.all.get(home).is_none_or(|it| it.weight > 0));
        let prompt =
            rested().filter(|(id, it)| !it.may_delay && it.weight > 0 && home.is_none_or(|it| it == *id));
        let spread = prompt.map(|(gateway, it)| Share { gateway, weight: it.weight }).collect();
        let lists = (rested().map(|(id, _)| id).collect(), spread);
        for gateway in
            self.all.values_mut().filter(|gateway| gateway.is_ready && gateway.told_usable != lists)
        {
            gateway.told_usable.clone_from(&lists);
            let (usable, spread) = lists.clone();
            gateway.channel.sender.send_control(&Up::Usable(usable));
            gateway.channel.sender.send_control(&Up::Spread(spread));
            if self.home.is_none() && self.edge.thread_index() == 0 {
                gateway.channel.sender.send_control(&Up::Release(self.own_url.clone(), Release::running()));
            }
        }
    }

    pub fn report_memory(&mut self, memory: Memory) {
        let told = self.all.iter_mut().filter(|(id, it)| it.is_ready && id.thread_index() == 0);
        for (_, gateway) in told.filter(|_| self.edge.thread_index() == 0) {
            gateway.channel.sender.send_control(&Up::Memory(memory));
        }
    }

    /// Tells the driver of the newest game among the usable gateways, or among all if none is, unless it knows.
    /// The versions of the others may be of another cluster, which has been replaced.
    pub fn announce_game(&mut self, effects: &mut Vec<Effect>) {
        let is_told = |gateway: &Gateway| {
            self.history_of_schema == gateway.history
                && self.schema.as_ref().is_some_and(|it| Arc::ptr_eq(it, &gateway.schema))
        };
        let known = self.all.values().filter(|gateway| gateway.game_version > 0);
        let newest =
            known.max_by_key(|gateway| (gateway.is_usable(), gateway.game_version, is_told(gateway)));
        if let Some(gateway) = newest.filter(|gateway| !is_told(gateway)) {
            (self.schema, self.history_of_schema) = (Some(gateway.schema.clone()), gateway.history);
            effects.push(Effect::Schema(gateway.schema.clone()));
        }
    }

    /// The history of the game that the driver was last told of. It packs a JSON client's arguments by that game until
    /// the client is welcomed.
    pub fn history_of_schema(&self) -> Option<HistoryId> {
        self.history_of_schema
    }

    pub fn announce_waiting(&mut self, waiting: Waiting) {
        let waiting = if waiting.clients > 0 { waiting } else { Waiting::default() };
        for gateway in self.all.values_mut().filter(|it| it.is_ready && it.told_waiting != waiting) {
            gateway.told_waiting = waiting;
            gateway.channel.sender.send_control(&Up::Waiting(waiting));
        }
    }

    pub fn announce_laden(&mut self, is_laden: bool) {
        for gateway in self.all.values_mut().filter(|gateway| gateway.told_laden != is_laden) {
            gateway.told_laden = is_laden;
            gateway.channel.sender.send_control(&Up::Laden(is_laden));
        }
    }

    /// Sends a packet on each channel that has a reason for one. The frames that were read before `written` have been written.
    pub fn flush(&mut self, now: Moment, written: Moment, effects: &mut Vec<Effect>) {
        self.announce_game(effects);
        for (id, gateway) in &mut self.all {
            gateway.channel.release_acknowledgements(written);
            if let Some(packet) = gateway.channel.take_packet(&mut self.arena) {
                gateway.note_sent(now, packet.sequence);
                effects.push(Effect::Send(Peer::Gateway(id.process()), EdgeMessage::Up(packet)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_that_refuses_links_is_forgotten_once_it_is_off_the_list() {
        let (mut gateways, id) = (Gateways::new(EdgeId(1), None, Limits::default()), GatewayId(1));
        gateways.add(id, String::new().into(), &mut Vec::new());
        let outlasts_refusals = |gateways: &mut Gateways| {
            for _ in 0..100 {
                gateways.restart(id, false);
                gateways.check(0, FrameShare::WHOLE, &mut Vec::new());
            }
            gateways.get(id).is_some()
        };
        assert!(outlasts_refusals(&mut gateways));
        gateways.on_list(GatewayList { map_version: 1, gateways: Vec::new() }, &mut Vec::new());
        assert!(!outlasts_refusals(&mut gateways));
    }

    /// Bug x-slow-own-gateway.
    #[test]
    fn a_gateway_that_is_left_twice_for_being_slow_stays_usable() {
        let (mut gateways, id) = (Gateways::new(EdgeId(1), None, Limits::default()), GatewayId(1));
        gateways.add(id, String::new().into(), &mut Vec::new());
        gateways.get(id).unwrap().is_ready = true;
        for _ in 0..2 {
            gateways.get(id).unwrap().standing.must_be_left = true;
            gateways.restart(id, false);
            assert_eq!(Vec::from_iter(gateways.usable()), [id]);
        }
    }

    #[test]
    fn a_gateway_behind_a_slow_link_is_picked_before_a_stranded_one() {
        let mut gateways = Gateways::new(EdgeId(1), None, Limits::default());
        let [far, stranded] = [1, 2].map(|id| {
            gateways.add(GatewayId(id), String::new().into(), &mut Vec::new());
            let gateway = gateways.get(GatewayId(id)).unwrap();
            (gateway.is_ready, gateway.standing.is_avoided) = (true, true);
            GatewayId(id)
        });
        gateways.get(stranded).unwrap().standing.reach = Reach::Stranded;
        for weight in [Share::WHOLE, 0] {
            gateways.get(far).unwrap().weight = weight;
            for (session, preferred) in (0..20).zip([None, Some(stranded)].into_iter().cycle()) {
                assert_eq!(gateways.pick(SessionId(session), preferred, |_, _| true), Some(far));
            }
        }
    }

    #[test]
    fn the_newest_game_comes_back_with_its_gateway() {
        let (mut gateways, mut effects) = (Gateways::new(EdgeId(1), None, Limits::default()), Vec::new());
        let [stale, fresh] = [1, 2].map(|version| {
            let id = GatewayId(version);
            gateways.add(id, String::new().into(), &mut effects);
            let gateway = gateways.get(id).unwrap();
            (gateway.game_version, gateway.is_ready) = (version, true);
            gateway.schema.clone()
        });
        let told = |gateways: &mut Gateways, schema: &Arc<Schema>| {
            let mut effects = Vec::new();
            gateways.flush(Moment(0), Moment(0), &mut effects);
            effects.iter().any(|effect| matches!(effect, Effect::Schema(told) if Arc::ptr_eq(told, schema)))
        };
        gateways.get(GatewayId(2)).unwrap().is_flapping = true;
        assert!(told(&mut gateways, &stale));
        gateways.check(0, FrameShare::WHOLE, &mut Vec::new());
        assert!(told(&mut gateways, &fresh));
        assert!(!told(&mut gateways, &fresh), "the driver is told once");
    }
}
