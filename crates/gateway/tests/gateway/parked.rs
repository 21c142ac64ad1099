//! A parked stream misses nothing and repeats nothing, whatever interrupts it.

use crate::logs::{World, at, text};
use crate::resuming::{GAME, WEST, middle, shout, step};
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_gateway::{Config, HistoryBudget};
use zonedb_model::planted::{self, Bug};
use zonedb_model::{Frontier, Key, Point, RowId, ShardId, Value};
use zonedb_protocol::{Op, PREPARED_BYTES, ServerMessage, SubscriptionId};

const RADIUS: i32 = 30;
const WORLD_METRES: i32 = 3 * 512;

/// The player walks along the zones, and the story notes what it must hear and see.
struct Story {
    world: World,
    dice: u64,
    player: i32,
    /// It also watches the signs around this fixed place.
    stage: i32,
    signs: Vec<(RowId, i32)>,
    owed: Vec<String>,
    /// What it heard and held before it last resumed.
    heard: Vec<String>,
    held: BTreeSet<(SubscriptionId, RowId)>,
}

fn zone_at(metres: i32) -> ShardId {
    ShardId((metres / 512) as u16)
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut world = World::new(GAME, |config| config.history = HistoryBudget::new(16 << 10));
        world.pace = Duration::from_millis(20);
        world.insert(WEST, world.row("player", 1, &[("at", at(470))]));
        ["around", "inbox"].iter().for_each(|query| world.subscribe(query, []));
        let stage = [450, 520, 600, 1020, 1300][seed as usize % 5];
        world.subscribe("near", [at(stage)]);
        world.logs.iter_mut().for_each(|log| log.is_sifted = true);
        world.pass(1);
        let (signs, owed, heard, held) = Default::default();
        Self { world, dice: seed, player: 470, stage, signs, owed, heard, held }
    }

    fn roll(&mut self, below: i32) -> i32 {
        self.dice = self.dice.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.dice >> 33) as i32 % below
    }

    fn near(&mut self, metres: i32, by: i32) -> i32 {
        (metres + self.roll(2 * by + 1) - by).clamp(1, WORLD_METRES - 1)
    }

    /// Makes one transaction, or one crossing.
    fn act(&mut self, number: usize) {
        let centre = if self.roll(3) == 0 { self.stage } else { self.player };
        let (kind, place) = (self.roll(10), self.near(centre, 60));
        match kind {
            0..3 => {
                let reach = if self.roll(30) == 0 { 600 } else { 12 };
                let to = self.near(self.player, reach);
                match (zone_at(self.player), zone_at(to)) {
                    (from, zone) if from == zone => step(&mut self.world, to),
                    (from, zone) => {
                        self.world.travel(from, zone, self.world.row("player", 1, &[("at", at(to))]))
                    }
                }
                self.player = to;
            }
            3..6 => {
                let words = format!("event {number}");
                shout(&mut self.world, place, &words);
                self.owed.extend(((place - self.player).abs() <= RADIUS).then_some(words));
            }
            6 => {
                let words = format!("event {number}");
                let columns = [("to", self.world.owner("player", 1)), ("text", text(&words))];
                self.world.emit(zone_at(self.player), self.world.row("notice", 0, &columns));
                self.owed.push(words);
            }
            7 => {
                let sign =
                    self.world.row("sign", number as u64, &[("at", at(place)), ("text", text("sign"))]);
                self.signs.push((sign.id, place));
                self.world.insert(zone_at(place), sign);
            }
            _ if self.signs.is_empty() => {}
            _ => {
                let index = self.roll(self.signs.len() as i32) as usize;
                let (id, from) = (self.signs[index].0, std::mem::replace(&mut self.signs[index].1, place));
                let Key(key) = id.key();
                let sign = self.world.row("sign", key, &[("at", at(place))]);
                match (zone_at(from), zone_at(place)) {
                    (from, zone) if from == zone => self.world.update(sign),
                    (from, zone) => self.world.travel(from, zone, sign),
                }
            }
        }
    }

    fn interrupt(&mut self) {
        let (zone, hundredths) = (ShardId(self.roll(3) as u16), self.roll(400) as u64);
        match self.roll(7) {
            0 => self.world.silent = vec![zone],
            1 => self.world.stopped = vec![zone],
            2 => self.world.rig.publish(self.world.schema.clone()),
            3 => {
                self.world.seal_keys.insert(0, [hundredths as u8; 16]);
                self.world.rig.gateway.set_seal_keys(&self.world.seal_keys);
            }
            4 if self.world.frames().any(|frame| !frame.sections.is_empty()) => {
                let token = self.world.token();
                (self.heard, self.held) = (self.events(), self.rows());
                self.world.resume(token, Frontier::default());
            }
            5 => self.world.pass(20),
            _ => {}
        }
        self.world.pass_briefly(hundredths);
    }

    fn events(&self) -> Vec<String> {
        let lately = self.world.heard().into_iter().filter(|words| words.starts_with("event"));
        self.heard.iter().cloned().chain(lately).collect()
    }

    fn rows(&self) -> BTreeSet<(SubscriptionId, RowId)> {
        let mut rows = self.held.clone();
        for section in self.world.frames().flat_map(|frame| &frame.sections) {
            for op in section.ops.iter() {
                let is_sound = match op.unwrap() {
                    Op::Insert { id, .. } | Op::Enter { id, .. } => rows.insert((section.subscription, id)),
                    Op::Remove { id, .. } | Op::Leave { id, .. } => rows.remove(&(section.subscription, id)),
                    Op::Update { id, .. } => rows.contains(&(section.subscription, id)),
                    Op::Event { .. } => true,
                };
                assert!(is_sound, "an op does not fit what the client holds");
            }
        }
        rows
    }

    fn check(&self, seed: u64) {
        assert!(self.world.frames().all(|frame| frame.reset.is_none()), "seed {seed}");
        let sorted = |mut events: Vec<String>| (events.sort(), events).1;
        assert_eq!(sorted(self.events()), sorted(self.owed.clone()), "seed {seed}");
        let due = [(1, self.player), (3, self.stage)].into_iter().flat_map(|(query, centre)| {
            let near = self.signs.iter().filter(move |(_, place)| (place - centre).abs() <= RADIUS);
            near.map(move |(id, _)| (SubscriptionId(query), *id))
        });
        assert_eq!(self.rows(), due.collect(), "seed {seed}");
    }
}

#[test]
fn a_walker_has_every_event_once_and_the_right_rows_through_stops_publishes_and_resumes() {
    let mut in_groups = 0;
    for seed in 0..20 {
        let mut story = Story::new(seed);
        for round in 0..12 {
            for number in 0..40 {
                story.act(1000 + 40 * round + number);
                let hundredths = story.roll(12) as u64;
                story.world.pass_briefly(hundredths);
                if number == 20 {
                    story.interrupt();
                }
            }
            let was_held_up = story.world.silent.drain(..).chain(story.world.stopped.drain(..)).count() > 0;
            story.world.pass_briefly(if was_held_up { 400 } else { 40 });
            story.check(seed);
            in_groups += story.world.rig.gateway.metrics().frames_in_groups;
        }
    }
    assert!(in_groups > 1000, "{in_groups}");
}

#[test]
fn it_is_told_of_a_stall_as_soon_as_one_that_is_not_parked() {
    let configs: [fn(&mut zonedb_gateway::Config); 2] = [|it| it.parks = false, |it| it.parks = true];
    for (metres, is_silent) in [(middle(WEST), false), (500, false), (500, true)] {
        let longest = configs.map(|configure| {
            let wait = |phase: u64| {
                let mut world = World::new(GAME, configure);
                world.insert(WEST, world.row("player", 1, &[("at", at(metres))]));
                world.subscribe("around", []);
                world.pass_briefly(200 + 17 * phase);
                if is_silent { &mut world.silent } else { &mut world.stopped }.push(WEST);
                shout(&mut world, 520, "over the border");
                let is_told = |_: &u64| {
                    world.pass_briefly(1);
                    world.told.iter().any(|it| matches!(it, ServerMessage::Stalled(_)))
                };
                (0..1000).find(is_told).expect("it is told of its stall")
            };
            (0..12).map(wait).max().unwrap()
        });
        assert!(longest[1] <= longest[0] + 10, "{metres} {is_silent} {longest:?}");
    }
}

/// A step of over two metres with another column has no short form, and one text makes its op as long as one that has.
#[test]
fn a_long_step_that_writes_a_text_of_any_length_comes_as_it_was_made() {
    let mut world = World::new(GAME, |_| {});
    let place = |x| Value::Point(Point { x, y: 1000 });
    world.insert(WEST, world.row("player", 1, &[("at", at(200))]));
    world.insert(WEST, world.row("sign", 7, &[("at", at(200)), ("text", text("sign"))]));
    world.subscribe("around", []);
    world.pass(1);
    let mut patches = Vec::new();
    for length in 0..2 * PREPARED_BYTES {
        let columns = [("at", place([190_001, 210_003][length % 2])), ("text", text(&"a".repeat(length)))];
        let sign = world.row("sign", 7, &columns);
        patches.push(sign.cells.clone());
        world.update(sign);
        world.pass_briefly(10);
    }
    let ops = world.frames().flat_map(|frame| &frame.sections).flat_map(|section| section.ops.iter());
    let updates = ops.filter_map(|op| match op.unwrap() {
        Op::Update { cells, .. } => Some(cells.to_cells()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(updates), patches);
    assert!(world.rig.gateway.metrics().frames_in_groups as usize > PREPARED_BYTES);
}

#[test]
fn a_broken_stream_costs_only_its_connection() {
    const QUERY: &str =
        "export const nextSign = query({}, (q) => q.from(sign).within(30).of(player, q.caller).nearest(1));";
    let in_groups: fn(&mut Config) = |config| config.panics_for_broken_streams = false;
    let alone: fn(&mut Config) = |config| (config.parks, config.panics_for_broken_streams) = (false, false);
    for configure in [in_groups, alone] {
        let mut world = World::new(&[GAME, QUERY].concat(), configure);
        let sign = world.row("sign", 1, &[("at", at(107)), ("text", text("sign"))]);
        world.insert(WEST, world.row("player", 1, &[("at", at(100))]));
        world.insert(WEST, sign.clone());
        world.insert(WEST, world.row("sign", 2, &[("at", at(98)), ("text", text("sign"))]));
        world.subscribe("nextSign", []);
        world.pass(1);
        let has_sign = |world: &World| {
            let mut ops = world.frames().flat_map(|frame| &frame.sections).flat_map(|it| it.ops.iter());
            ops.any(|op| op.unwrap().id() == sign.id)
        };

        planted::plant(Some(Bug::SearchListsAbsentRow));
        world.update(world.row("sign", 2, &[("at", at(80))]));
        world.pass(1);
        planted::plant(None);
        assert_eq!(crate::rig::goodbye(&world.told), Some(zonedb_protocol::ErrorCode::Unavailable));
        assert!(!has_sign(&world) && world.rig.gateway.metrics().broken_streams == 1);

        world.resume(world.token(), Frontier::default());
        world.pass(1);
        assert!(has_sign(&world) && world.frames().all(|frame| frame.reset.is_none()));
    }
}

/// A player at `metres` who has had its snapshot, and a sign far from it in the western zone.
fn beside_a_far_sign(metres: i32, configure: fn(&mut Config)) -> World {
    let mut world = World::new(GAME, configure);
    world.insert(WEST, world.row("player", 1, &[("at", at(metres))]));
    world.insert(WEST, world.row("sign", 6, &[("at", at(10)), ("text", text("far"))]));
    ["around", "inbox"].iter().for_each(|query| world.subscribe(query, []));
    world.pass(1);
    world
}

#[test]
fn changes_that_it_cannot_see_cost_it_few_turns() {
    for metres in [middle(WEST), 500] {
        let mut world = beside_a_far_sign(metres, |_| {});
        let before = world.rig.gateway.metrics().groups;
        for number in 0..1000 {
            world.update(world.row("sign", 6, &[("at", at(11 + number % 2))]));
            world.pass_briefly(1);
        }
        let turns = world.rig.gateway.metrics().groups - before;
        assert!((20..150).contains(&turns), "{metres}: {turns}");
    }
}

#[test]
fn after_a_rest_it_hears_of_a_change_as_soon_as_one_that_is_not_parked() {
    fn put_sign(world: &mut World, key: u64, metres: i32) {
        world.insert(zone_at(metres), world.row("sign", key, &[("at", at(metres)), ("text", text("new"))]))
    }
    let changes: [fn(&mut World, i32); 7] = [
        |world, metres| shout(world, metres + RADIUS, "at the edge"),
        |world, metres| step(world, metres + 1),
        |world, metres| world.update(world.row("sign", 6, &[("at", at(metres - RADIUS))])),
        |world, metres| put_sign(world, 8, metres + RADIUS),
        |world, _| {
            let columns = [("to", world.owner("player", 1)), ("text", text("for you"))];
            world.emit(WEST, world.row("notice", 0, &columns))
        },
        // It follows this sign, and watches the place of the next.
        |world, _| world.update(world.row("sign", 7, &[("at", at(61))])),
        |world, _| put_sign(world, 8, 130),
    ];
    let wait = |configure, metres, kind: usize, phase: u64| {
        let mut world = beside_a_far_sign(metres, configure);
        put_sign(&mut world, 7, 60);
        put_sign(&mut world, 9, metres - RADIUS);
        if kind >= 5 {
            world.subscribe("track", []);
            world.subscribe("near", [at(130)]);
        }
        world.pass(1);
        world.update(world.row("sign", 6, &[("at", at(12))]));
        world.pass_briefly(20 + 9 * phase);
        let count = |world: &World| world.frames().filter(|it| !it.sections.is_empty()).count();
        let before = count(&world);
        changes[kind](&mut world, metres);
        let is_told = |_: &u64| (world.pass_briefly(1), count(&world) > before).1;
        (0..100).find(is_told).expect("it hears of the change")
    };
    let configs: [fn(&mut Config); 2] = [|it| it.parks = false, |it| it.parks = true];
    for metres in [middle(WEST), 500] {
        for kind in 0..changes.len() {
            let longest = configs.map(|it| (0..4).map(|phase| wait(it, metres, kind, phase)).max().unwrap());
            assert!(longest[1] <= longest[0], "{metres} {kind} {longest:?}");
        }
    }
}
