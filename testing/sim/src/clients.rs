//! The driver of a simulated client, which records all that its core sends and is sent.

use crate::agenda::Event;
use crate::bot::Bot;
use crate::dice::{Dice, millis};
use crate::game::Edition;
use crate::scenario::Scenario;
use crate::sim::{EPOCH, NEVER, Phase, Sim, trace};
use crate::sockets::{Downward, Upward, url};
use std::sync::Arc;
use zonedb_checker::{self as checker, Detail, Transcript};
use zonedb_client::{self as client, Config, Core, Effect, Saved};
use zonedb_model::{Cells, HistoryId, Key, Moment, Position, Row, ShardId};
use zonedb_protocol::{Answer, ClientMessage, ErrorCode, Frame, Ops, Section, ServerMessage, Token, Welcome};

pub struct Client {
    pub core: Core,
    pub caller: Key,
    pub bot: Bot,
    /// Its credential has the role `gm`.
    is_master: bool,
    pub transcript: Transcript,
    /// The connections that it has dialled and not closed, and the one of them on which it sends.
    pub sockets: Vec<usize>,
    pub connection: Option<usize>,
    wake: Moment,
    pub away_until: Moment,
    /// It reads nothing until then.
    pub deaf_until: Moment,
    /// It reads slowly until then.
    pub trickling_until: Moment,
    pub is_slow: bool,
    /// A token and its results, to go back to.
    pub saved: Option<Saved>,
    /// It has gone back to those, and has had no frame since.
    pub is_rewound: bool,
    /// Its next token is damaged on the way.
    pub forges: bool,
    /// A call that it made after the faults has been acknowledged.
    pub has_probed: bool,
    /// A shard has answered one of its calls, so its player has claimed its key.
    pub is_known: bool,
    /// Some call of its session has ended as unknown, which alone can keep its births ahead of the clock.
    has_unknown_call: bool,
    /// Its probe was refused for such a birth.
    pub is_ahead: bool,
}

impl Client {
    pub fn new(caller: Key, scenario: &Scenario, dice: &mut Dice) -> Self {
        let mut config = Config::new(Vec::from_iter(scenario.entrances().into_iter().map(url)), dice.bits());
        (config.credential, config.resend) = (caller.to_string(), dice.chance(0.9));
        config.backoff_limit = millis(dice.pick(&[400, 3_000]));
        config.call_limit = millis(dice.pick(&[2_000, 60_000, 60_000]));
        config.attempts_at_once = dice.pick(&[1, config.attempts_at_once]);
        let is_master = scenario.edition == Edition::Guarded && dice.chance(0.6);
        let is_designer = scenario.edition == Edition::Sharing;
        let role = is_master.then_some("gm").or(is_designer.then_some("designer"));
        if let Some(role) = role {
            config.credential += &format!(" {role}");
        }
        let mut core = Core::new(config);
        let mut transcript = Transcript::new(caller, core.session(), Detail::Everything);
        if let Some(role) = role {
            transcript.push(Moment(0), &checker::Event::Roles(vec![role.into()]));
        }
        if dice.chance(0.05) {
            visit_another_history(&mut core, caller, scenario);
        }
        Self {
            transcript,
            core,
            caller,
            bot: Bot::new(scenario, dice),
            is_master,
            sockets: Vec::new(),
            connection: None,
            wake: NEVER,
            away_until: Moment(0),
            deaf_until: Moment(0),
            trickling_until: Moment(0),
            is_slow: false,
            saved: None,
            is_rewound: false,
            forges: false,
            has_probed: false,
            is_known: false,
            has_unknown_call: false,
            is_ahead: false,
        }
    }

    /// Puts its cache in its transcript, for the checker to hold against the frames.
    pub fn record_results(&mut self, now: Moment) {
        for (subscription, rows) in self.core.results().filter(|_| !self.is_rewound) {
            let rows = rows.iter().map(|(id, cells)| Row { id, cells: cells.to_cells() }).collect();
            self.transcript.push(now, &checker::Event::Holds(subscription.id, rows));
        }
    }
}

impl Sim {
    pub fn wake_client(&mut self, index: usize) {
        let (client, now) = (&mut self.clients[index], self.now);
        if client.wake <= now {
            client.wake = NEVER;
            client.core.poll(now);
            self.drive_client(index);
        }
    }

    /// Ends whatever has run its time.
    pub fn refresh_client(&mut self, index: usize) {
        let (client, now) = (&mut self.clients[index], self.now);
        if client.is_slow && now >= client.deaf_until {
            client.core.set_reading(now, true);

            if now >= client.trickling_until {
                client.is_slow = false;
                client.transcript.push(now, &checker::Event::Slow(false));
            }
        }
        if now >= client.away_until {
            client.core.go_online(now);
        }
        self.drive_client(index);
    }

    pub fn on_downward(&mut self, id: usize, downward: Downward) {
        let (index, socket, now) = (self.connections[id].client, self.connections[id].socket, self.now);
        if self.connections[id].severed || !self.clients[index].sockets.contains(&id) {
            return;
        }
        let client = &mut self.clients[index];
        match downward {
            Downward::Opened => {
                client.connection = Some(id);
                client.core.on_open(now, socket);
            }
            Downward::Closed => client.core.on_closed(now, socket),
            Downward::Message(message) => {
                client.transcript.received(now, &message);
                if let ServerMessage::Frame(_) = &*message {
                    client.is_rewound = false;
                }
                client.core.on_message(now, *message, &mut ());
                self.mark_read(id);
            }
        }
        self.drive_client(index);
    }

    /// After any input: carries out the core's effects, and takes its events.
    pub fn drive_client(&mut self, index: usize) {
        while let Some(effect) = self.clients[index].core.next_effect() {
            self.on_client_effect(index, effect);
        }
        while let Some(event) = self.clients[index].core.next_event() {
            self.on_client_event(index, event);
        }
        let client = &mut self.clients[index];
        let deadline = client.core.deadline().max(Moment(self.now.0 + 1));
        if deadline < client.wake {
            client.wake = deadline;
            self.agenda.add(deadline, Event::WakeClient(index));
        }
    }

    fn on_client_effect(&mut self, index: usize, effect: Effect) {
        let client = &mut self.clients[index];
        match effect {
            Effect::Connect(socket, to) => {
                let caller = client.caller;
                let id = self.connect(index, caller, socket, &to);
                trace!(self, "client {caller} makes connection {id} to {to}");
                self.clients[index].sockets.push(id);
            }
            Effect::Send(mut message) => {
                if let ClientMessage::Hello(hello) = &mut message
                    && let Some(token) = hello.token.as_mut().filter(|_| std::mem::take(&mut client.forges))
                {
                    forge(token, &mut self.dice);
                }
                client.transcript.sent(self.now, &message);
                let id = client.connection.expect("a client sends only on a connection");
                self.send_up(id, Upward::Message(message));
            }
            Effect::Close(socket) => {
                let place = client.sockets.iter().position(|id| self.connections[*id].socket == socket);
                let id = client.sockets.remove(place.expect("a client closes only what it has dialled"));
                client.connection.take_if(|open| *open == id);
                self.send_up(id, Upward::Closed);
            }
        }
    }

    fn on_client_event(&mut self, index: usize, event: client::Event) {
        let caller = self.clients[index].caller;
        trace!(self, "client {caller}: {event:?}");
        let client = &mut self.clients[index];
        match event {
            client::Event::Answer { number, answer } => {
                let is_acknowledged = answer.position().is_some();
                client.is_known |= is_acknowledged;
                let is_excused = answer == Answer::Unknown && self.scenario.confounds_births();
                if client.bot.probe == Some(number) {
                    client.has_probed |= is_acknowledged || is_excused;
                    client.is_ahead = client.has_unknown_call
                        && matches!(&answer, Answer::Refused(error) if error.code == ErrorCode::Clock);
                }
                client.has_unknown_call |= answer == Answer::Unknown;
                let is_wrong =
                    matches!(answer, Answer::Rejected { .. }) && client.bot.respawns.contains(&number);
                let wrong = is_wrong.then(|| format!("client {caller} could not respawn: {answer:?}"));
                client.transcript.push(self.now, &checker::Event::Reported { number, answer });
                wrong.into_iter().for_each(|why| self.fail(why));
            }
            // A gateway that may lack a later game does not claim that the arguments are bad.
            client::Event::SubscriptionFailed { id, ref error }
                if matches!(error.code, ErrorCode::BadArguments | ErrorCode::Unavailable)
                    && client.bot.may_lose_a_parameter.contains(&id) =>
            {
                client.bot.subscriptions.retain(|other| *other != id)
            }
            client::Event::SubscriptionFailed { id, ref error }
                if error.code == ErrorCode::Forbidden
                    || error.code == ErrorCode::Unauthorized && !client.is_master
                    || error.code == ErrorCode::Unavailable
                        && !client.is_master
                        && client.bot.need_a_role.contains(&id) =>
            {
                client.bot.subscriptions.retain(|other| *other != id)
            }
            // The checker judges whether it deserved that. The player starts its program again.
            client::Event::Stopped(ref error) if error.code == ErrorCode::Forbidden => {
                while let Some(event) = self.clients[index].core.next_event() {
                    self.on_client_event(index, event);
                }
                self.start_session(index);
                self.clients[index].away_until = self.now + self.dice.up_to(millis(600));
            }
            client::Event::Violation(_)
            | client::Event::Stopped(_)
            | client::Event::SubscriptionFailed { .. } => {
                self.fail(format!("client {caller} got {event:?}"));
            }
            _ => {}
        }
    }

    /// The player's program ends, with its calls unanswered, and another starts.
    pub fn replace_session(&mut self, index: usize) {
        if matches!(self.phase, Phase::Stormy { .. }) {
            self.start_session(index);
        }
    }

    pub fn start_session(&mut self, index: usize) {
        let next = Client::new(self.clients[index].caller, &self.scenario, &mut self.dice);
        let mut ended = std::mem::replace(&mut self.clients[index], next);
        ended.record_results(self.now);
        ended.transcript.push(self.now, &checker::Event::Away);
        self.transcripts.push(ended.transcript);
        ended.sockets.into_iter().for_each(|id| self.send_up(id, Upward::Closed));
    }
}

/// Leaves a client with a token and positions from a cluster that was here before this one.
fn visit_another_history(core: &mut Core, caller: Key, scenario: &Scenario) {
    let (now, schema) = (Moment(0), Some(Arc::new(scenario.edition.game(1).schema.clone())));
    let (history, grid) = (HistoryId(0), scenario.grid);
    let welcome = Welcome { caller, credential: None, history, grid, time: EPOCH, game_version: 1, schema };
    let frame = Frame {
        frontier: [(ShardId(0), Position(1 << 30))].into_iter().collect(),
        left: [(ShardId(1), Position(1 << 30))].into_iter().collect(),
        seal: "another history's seal".into(),
        sections: vec![Section {
            subscription: core.subscribe("inventory", Cells::default()),
            fresh: true,
            ops: Ops::default(),
        }],
        ..Frame::default()
    };
    core.go_online(now);
    core.on_open(now, core.latest_socket());
    core.on_message(now, ServerMessage::Welcome(Box::new(welcome)), &mut ());
    core.on_message(now, ServerMessage::Frame(frame), &mut ());
    core.go_offline();
    while core.next_effect().is_some() {}
}

fn forge(token: &mut Token, dice: &mut Dice) {
    match dice.pick_any(token.frontier.iter()) {
        Some((shard, position)) if dice.chance(0.5) => {
            let other = position.0.checked_add_signed(dice.pick(&[-1, 1, 1000]));
            token.frontier.set(shard, Position(other.unwrap_or(1)));
        }
        _ => {
            let mut seal = token.seal.to_vec();
            dice.pick_any(0..seal.len()).into_iter().for_each(|index| seal[index] ^= 1 << dice.roll(0..8));
            token.seal = seal.into();
        }
    }
}
