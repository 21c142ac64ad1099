//! What a player does. It keeps to borders and corners, asks for things that cannot be, and waits for nothing.

mod evolving;
mod ordered;

use crate::agenda::Event;
use crate::clients::Client;
use crate::dice::{Dice, millis};
use crate::game::Edition::{self, Evolving, Extended, Guarded};
use crate::gems;
use crate::rooms;
use crate::scenario::Scenario;
use crate::sharing;
use crate::sim::{Phase, Sim};
use crate::stealth;
use zonedb_checker::{Event as Recorded, Transcript};
use zonedb_client::Core;
use zonedb_model::{Cells, ColumnId, Grid, Key, Moment, Place, Point, RowId, ShardId, Value};
use zonedb_protocol::SubscriptionId;

/// Players beyond the clients' own stand still, and those beyond these do not exist.
pub const IDLE_PLAYERS: u64 = 3;

macro_rules! deeds {
    ($($(#[$doc:meta])* $deed:ident: $weight:literal in $editions:pat,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub enum Deed {
            $($(#[$doc])* $deed,)*
        }

        impl Deed {
            pub const ALL: &[Self] = &[$(Self::$deed),*];

            pub fn weight(self) -> u32 {
                match self {
                    $(Self::$deed => $weight,)*
                }
            }

            pub fn is_in(self, edition: Edition) -> bool {
                let is_extended = matches!(edition, Edition::Ticking | Edition::Sharing | Edition::Hoarding | Edition::Admitting | Edition::Migrating | Edition::Pausing | Edition::Rooms | Edition::Gems | Edition::Stealth);
                let edition = if is_extended { Extended } else { edition };
                match self {
                    $(Self::$deed => matches!(edition, $editions),)*
                }
            }
        }
    };
}

deeds! {
    Move: 20 in _,
    /// To the far side of the nearest border.
    Cross: 5 in _,
    Teleport: 5 in _,
    LeaveTheWorld: 1 in _,
    Join: 2 in _,
    Say: 5 in _,
    Attack: 5 in _,
    PickUp: 8 in _,
    Drop: 8 in _,
    Give: 8 in _,
    Resubscribe: 2 in _,
    Quit: 1 in Extended | Evolving(_),
    Burn: 1 in Extended | Evolving(_),
    Hand: 8 in Extended | Evolving(_),
    Forge: 1 in Extended | Evolving(_),
    Leap: 2 in Extended | Evolving(_),
    /// Cancels a leap.
    Stay: 1 in Extended | Evolving(_),
    /// Sets a timer on an item.
    Curse: 2 in Extended | Evolving(_),
    /// Deletes the player's row and creates it again, in one call.
    Respawn: 1 in Extended | Evolving(_),
    /// Creates, fills, moves or deletes a vault with a minted key.
    Vault: 6 in Extended | Evolving(_),
    /// A call whose answer is the outcome of an exchange among three players.
    Borrow: 8 in Extended | Evolving(_),
    /// Sends ordered messages, which move their sender and their receiver.
    Recite: 6 in Extended | Evolving(_),
    /// Changes the columns that aim the queries of `ordered.ts`.
    Badge: 6 in Extended | Evolving(_),
    /// A call that returns its arguments by name.
    Echo: 20 in Evolving(_),
    /// A call whose address changes between revisions.
    Mark: 20 in Evolving(_),
    /// Sends a message and sets a timer, whose handler's parameters change between revisions.
    Relay: 5 in Evolving(_),
    /// Kicks a player, and may ban it for a while. It requires a role.
    Expel: 1 in Guarded,
}

/// What a bot goes by, besides its own client.
struct Surroundings<'a> {
    now: Moment,
    scenario: &'a Scenario,
    /// The rows with minted keys that have been created so far, oldest first.
    minted: &'a [RowId],
}

pub struct Bot {
    /// Where it last asked to be.
    at: Point,
    pub subscriptions: Vec<SubscriptionId>,
    /// The subscriptions that have an argument whose parameter a publish may remove. They may fail.
    pub may_lose_a_parameter: Vec<SubscriptionId>,
    /// The subscriptions to a query that requires a role.
    pub need_a_role: Vec<SubscriptionId>,
    /// The numbers of its calls to `respawn`, which the game never rejects.
    pub respawns: Vec<u64>,
    wanted_subscriptions: usize,
    has_quit: bool,
    /// The number of its latest call after the faults.
    pub probe: Option<u64>,
}

pub fn anywhere(grid: Grid, dice: &mut Dice) -> Point {
    let far = grid.world().max;
    let mut along = |length: i32| {
        let border = dice.roll(0..=length / grid.zone_mm) * grid.zone_mm;
        let spot =
            if dice.chance(0.5) { border + dice.pick(&[-1, 0, -4_000, 4_000]) } else { dice.roll(0..length) };
        spot.clamp(0, length - 1)
    };
    Point { x: along(far.x), y: along(far.y) }
}

/// The near and far corners of a rectangle.
fn corners(grid: Grid, dice: &mut Dice) -> [Value; 2] {
    let (one, other) = (anywhere(grid, dice), anywhere(grid, dice));
    let min = Point { x: one.x.min(other.x), y: one.y.min(other.y) };
    let max = Point { x: one.x.max(other.x) + 1, y: one.y.max(other.y) + 1 };
    [min, max].map(Value::Point)
}

fn player(scenario: &Scenario, dice: &mut Dice) -> Value {
    Value::Int(dice.roll(1..=scenario.players() as u64 + IDLE_PLAYERS + 1) as i64)
}

/// The key of a row of this table that the client can see, in such a place.
fn seen(core: &Core, table: &str, is_placed: impl Fn(Place) -> bool, dice: &mut Dice) -> Option<Value> {
    let table = core.schema()?.table_named(table)?.id;
    let rows = core.results().flat_map(|(_, rows)| rows.iter());
    let fitting = rows.filter(|(id, cells)| id.table() == table && is_placed(cells.place()));
    dice.pick_any(fitting.map(|(id, _)| id.key().0 as i64)).map(Value::Int)
}

/// A key that some shard has not minted yet, and soon may.
fn unminted(around: &Surroundings, dice: &mut Dice) -> Value {
    let grid = around.scenario.grid;
    let shard = ShardId(dice.roll(0..grid.zone_count() as u16));
    let latest = around.minted.iter().rev().map(|row| row.key()).find(|key| grid.home(*key) == shard);
    let step = Key::minted(shard, 1).0 - Key::minted(shard, 0).0;
    let next = latest.map_or(Key::minted(shard, 0).0, |key| key.0 + step);
    Value::Int((next + step * dice.roll(0..3)) as i64)
}

/// The minted key of a vault: one that the client watches, one of the last few to be built, or one that may yet be.
/// Any of them may have been deleted.
fn vault(core: &Core, around: &Surroundings, dice: &mut Dice) -> Value {
    let table = around.scenario.edition.game(1).schema.table_named("vault").expect("the game is extended").id;
    let watched = core.results().filter(|(subscription, _)| subscription.query == "treasury");
    let watched = watched.filter_map(|(subscription, _)| subscription.args.get(ColumnId(0))?.as_int());
    let recent = around.minted.iter().rev().take(200).filter(|row| row.table() == table).take(3);
    let known =
        watched.chain(recent.map(|row| row.key().0 as i64)).filter(|key| Key(*key as u64).is_minted());
    dice.pick_any(known).filter(|_| dice.chance(0.9)).map_or_else(|| unminted(around, dice), Value::Int)
}

impl Bot {
    pub fn new(scenario: &Scenario, dice: &mut Dice) -> Self {
        Self {
            at: anywhere(scenario.grid, dice),
            subscriptions: Vec::new(),
            may_lose_a_parameter: Vec::new(),
            need_a_role: Vec::new(),
            respawns: Vec::new(),
            wanted_subscriptions: dice.pick(&[1, 1, 2, 2, 3]),
            has_quit: true,
            probe: None,
        }
    }

    fn act(&mut self, core: &mut Core, transcript: &mut Transcript, around: &Surroundings, dice: &mut Dice) {
        let Surroundings { now, scenario, .. } = *around;
        while self.subscriptions.len() < self.wanted_subscriptions {
            let id = self.subscribe(core, transcript, around, dice);
            self.subscriptions.push(id);
        }
        for _ in 0..dice.pick(&[1, 1, 1, 1, 1, 2, 2, 5]) {
            let deed =
                if self.has_quit && dice.chance(0.5) { Deed::Join } else { dice.weighted(&scenario.deeds) };
            if deed == Deed::Resubscribe && !self.subscriptions.is_empty() {
                core.unsubscribe(self.subscriptions.swap_remove(dice.roll(0..self.subscriptions.len())));
            }
            let named = evolving::call(deed, core, scenario, dice);
            let (name, args, expected) = named.unwrap_or_else(|| {
                let call = sharing::call(scenario, dice).or_else(|| rooms::call(scenario, dice));
                let call = call
                    .or_else(|| gems::call(scenario, dice))
                    .or_else(|| stealth::call(scenario, dice))
                    .filter(|_| deed != Deed::Respawn);
                let call = call.or_else(|| self.call(deed, core, around, dice));
                let call = call.or_else(|| self.call(Deed::Move, core, around, dice));
                let (name, args) = call.expect("it can always move");
                let expected = args.last().filter(|_| name == "borrow").cloned();
                (name.into(), Cells::numbered(args), expected)
            });
            let int = |param| args.get(ColumnId(param)).and_then(|value| value.as_int()).unwrap_or(0) as u64;
            let kick = (deed == Deed::Expel).then(|| (Key(int(0)), millis(int(1))));
            let number = core.call(now, name, args).expect("a run has fewer calls than a client may queue");
            kick.into_iter()
                .for_each(|(player, ban)| transcript.push(now, &Recorded::Kicks { number, player, ban }));
            self.respawns.extend((deed == Deed::Respawn).then_some(number));
            expected
                .into_iter()
                .for_each(|result| transcript.push(now, &Recorded::Expects { number, result }));
        }
    }

    fn subscribe(
        &mut self,
        core: &mut Core,
        transcript: &mut Transcript,
        around: &Surroundings,
        dice: &mut Dice,
    ) -> SubscriptionId {
        let Surroundings { now, scenario, .. } = *around;
        if let Some((args, named)) = evolving::region(core, dice) {
            let id = core.subscribe("region", args);
            self.may_lose_a_parameter.extend(named.iter().any(|(name, _)| name == "hp_below").then_some(id));
            transcript.push(now, &Recorded::NamedArguments(id, named));
            return id;
        }
        let (name, args) = match dice.roll(0..10) {
            _ if scenario.edition == Edition::Driftmere => query(scenario, dice),
            _ if scenario.edition == Edition::Sharing && dice.chance(0.4) => sharing::query(dice),
            _ if scenario.edition == Edition::Gems && dice.chance(0.7) => gems::query(dice),
            _ if scenario.edition == Edition::Stealth && dice.chance(0.8) => stealth::query(dice),
            0 if scenario.bulk.is_some() => ("treasury", Cells::numbered([Value::Int(dice.roll(1..=2))])),
            3 | 4 if scenario.edition == Guarded => ("oversee", Cells::numbered([player(scenario, dice)])),
            1 => ("treasury", Cells::numbered([vault(core, around, dice)])),
            2 => (
                "track",
                Cells::numbered([Value::List(
                    vec![(); 3].into_iter().map(|()| unminted(around, dice)).collect(),
                )]),
            ),
            3..6 => ordered::query(scenario, dice),
            6 => ("earshot", Cells::default()),
            7 => (dice.pick(&["inbox", "overheard"]), Cells::default()),
            _ => query(scenario, dice),
        };
        let id = core.subscribe(name, args);
        self.need_a_role.extend((name == "oversee").then_some(id));
        id
    }

    fn call(
        &mut self,
        deed: Deed,
        core: &Core,
        around: &Surroundings,
        dice: &mut Dice,
    ) -> Option<(&'static str, Vec<Value>)> {
        let (scenario, grid) = (around.scenario, around.scenario.grid);
        let range = Value::Float(dice.pick(&[20.0, 500.0, 500.0]));
        let carried = |dice: &mut Dice| seen(core, "item", |place| matches!(place, Place::With(_)), dice);
        let lying = |dice: &mut Dice| seen(core, "item", |place| matches!(place, Place::At(_)), dice);
        Some(match deed {
            Deed::Move => {
                let to = Point {
                    x: self.at.x + dice.roll(-9_000..9_000),
                    y: self.at.y + dice.roll(-9_000..9_000),
                };
                ("move", vec![self.go(grid, to)])
            }
            Deed::Cross => {
                let mirror = |at: i32| (at + grid.zone_mm / 2) / grid.zone_mm * grid.zone_mm * 2 - at - 1;
                let Point { x, y } = self.at;
                let to = if dice.chance(0.6) { Point { x: mirror(x), y } } else { Point { x, y: mirror(y) } };
                ("move", vec![self.go(grid, to)])
            }
            Deed::Teleport => ("teleport", vec![self.go(grid, anywhere(grid, dice))]),
            Deed::LeaveTheWorld => ("move", vec![Value::Point(grid.world().max)]),
            Deed::Join => {
                self.has_quit = false;
                ("join", vec![self.go(grid, anywhere(grid, dice))])
            }
            Deed::Say => {
                let ttl = Value::Float(dice.pick(&[0.001, 0.2, 1.5]));
                ("say", vec![Value::Bytes(vec![dice.bits() as u8; scenario.payload_bytes]), ttl])
            }
            Deed::Attack => match seen(core, "npc", |_| true, dice).filter(|_| dice.chance(0.5)) {
                Some(npc) => ("attack", vec![Value::Text("npc".into()), npc, range]),
                None => ("attack", vec![Value::Text("player".into()), player(scenario, dice), range]),
            },
            Deed::PickUp => ("pick_up", vec![lying(dice)?, range]),
            Deed::Drop => ("drop", vec![carried(dice)?]),
            Deed::Give => ("give", vec![player(scenario, dice), Value::Int(dice.roll(1..200))]),
            Deed::Resubscribe | Deed::Echo | Deed::Mark => return None,
            Deed::Expel => {
                let ban = Value::Int(dice.pick(&[0, 0, 1_000, 2_500]));
                ("expel", vec![player(scenario, dice), ban, Value::Point(anywhere(grid, dice))])
            }
            Deed::Relay => ("relay", vec![player(scenario, dice)]),
            Deed::Borrow => (
                "borrow",
                vec![player(scenario, dice), player(scenario, dice), Value::Int(dice.roll(1..1500))],
            ),
            Deed::Recite => {
                let (to, lines) = (Value::Int(dice.roll(1..=3)), Value::Int(dice.roll(1..5)));
                ("recite", vec![to, lines, Value::Point(anywhere(grid, dice))])
            }
            Deed::Respawn => ("respawn", vec![self.go(grid, anywhere(grid, dice))]),
            Deed::Vault => match dice.roll(0..8) {
                0 => ("build", vec![Value::Point(anywhere(grid, dice))]),
                1..4 => ("stow", vec![vault(core, around, dice)]),
                4..7 => ("haul", vec![vault(core, around, dice), Value::Point(anywhere(grid, dice))]),
                _ => ("melt", vec![vault(core, around, dice)]),
            },
            Deed::Badge => ordered::call(scenario, dice),
            Deed::Quit => {
                self.has_quit = true;
                ("quit", vec![])
            }
            Deed::Burn => ("burn", vec![carried(dice).or_else(|| lying(dice))?]),
            Deed::Hand => ("hand", vec![carried(dice).or_else(|| lying(dice))?, player(scenario, dice)]),
            Deed::Forge => ("forge", vec![Value::Point(anywhere(grid, dice))]),
            Deed::Leap => ("leap", vec![Value::Point(anywhere(grid, dice)), Value::Int(dice.roll(0..800))]),
            Deed::Stay => ("stay", vec![]),
            Deed::Curse => {
                ("curse", vec![carried(dice).or_else(|| lying(dice))?, Value::Int(dice.roll(0..2_000))])
            }
        })
    }

    fn go(&mut self, grid: Grid, to: Point) -> Value {
        self.at = grid.world().nearest(to);
        Value::Point(self.at)
    }
}

fn query(scenario: &Scenario, dice: &mut Dice) -> (&'static str, Cells) {
    if scenario.is_scale_model() {
        return ("view", Cells::numbered([Value::Float(144.0)]));
    }
    let kinds = ["player", "npc", "item", "chat"].into_iter().filter(|_| dice.chance(0.6));
    let kinds = Value::List(kinds.map(|kind| Value::Text(kind.into())).collect());
    let filters = [
        Some(kinds).filter(|_| dice.chance(0.2)),
        dice.chance(0.15).then(|| Value::Float(dice.roll(30.0..100.0))),
    ];
    let kind = if scenario.has_groups { dice.pick(&[0, 0, 0, 6]) } else { dice.roll(0..10) };
    let (name, args) = match kind {
        0..4 => {
            let nearest = dice.chance(0.4).then(|| Value::Int(dice.roll(1..8)));
            ("view", [Some(Value::Float(dice.pick(&[5.0, 20.0, 40.0, 90.0]))), nearest])
        }
        4..6 => ("city", corners(scenario.grid, dice).map(Some)),
        6..9 => return ("inventory", Cells::default()),
        _ => {
            let players = (0..dice.roll(1..4)).map(|_| player(scenario, dice)).collect();
            return ("follow", Cells::numbered([Value::List(players)]));
        }
    };
    let numbered = (0..).map(ColumnId).zip(args.into_iter().chain(filters));
    (name, Cells::new(numbered.filter_map(|(column, value)| Some((column, value?)))))
}

impl Sim {
    /// A client's bot takes one turn, unless the client is offline.
    pub fn play(&mut self, index: usize) {
        let Client { core, bot, transcript, .. } = &mut self.clients[index];
        let around = Surroundings { now: self.now, scenario: &self.scenario, minted: &self.auditor.minted };
        if core.is_online() {
            bot.act(core, transcript, &around, &mut self.dice);
        }
    }

    pub fn act(&mut self, index: usize) {
        let (client, now) = (&mut self.clients[index], self.now);
        match self.phase {
            Phase::Stormy { .. } => self.play(index),
            // What the documents tell a client to do. With clocks that were nearly right, it must not be needed.
            Phase::Healed { .. } if client.is_ahead && self.scenario.has_wrong_clocks() => {
                self.start_session(index)
            }
            Phase::Healed { .. } if !client.has_probed && client.core.unanswered_calls() == 0 => {
                let to = Cells::numbered([Value::Point(client.bot.at)]);
                client.bot.probe = client.core.call(now, "move", to).ok();
            }
            _ => {}
        }
        self.refresh_client(index);
        self.agenda.add(now + self.dice.up_to(self.scenario.deed_gap * 2), Event::Act(index));
    }
}
