//! Runs with many clients in one crowd, so that the gateway serves them in groups.

use crate::feeds::Feeds;
use crate::judge::{Counts, judge};
use crate::marchers::queries_on_march;
use crate::others::queries_with_others;
use crate::play::{Client, Kind, Play, Received};
use crate::queries::{Select, queries_around, queries_in_throng};
use crate::rig::{EDGE, Rig};
use crate::world::{GRID, KEYS, SHARDS};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use std::time::Duration;
use zonedb_edge::Input;
use zonedb_format::Message;
use zonedb_format::request::Ask;
use zonedb_gateway::{Config, ConnectionId};
use zonedb_model::planted::{self, Bug};
use zonedb_model::{Moment, Position, ShardId, rare};
use zonedb_protocol::{Expander, Frame};

const CLIENTS: u64 = 16;
const ROUNDS: usize = 150;

/// The queries among which a client that watches one row chooses.
type Repertoire = fn(&'static str, u64, &mut SmallRng) -> Vec<Vec<Select>>;

impl Play {
    /// Each client watches the surroundings of one player or thing.
    pub fn of_neighbours(kind: Kind, seed: u64, configure: impl FnOnce(&mut Config)) -> Self {
        let usual = if kind.is_dense { queries_in_throng } else { queries_around };
        let usual = if kind.is_marching { queries_on_march } else { usual };
        Self::asking(if kind.follows_others { queries_with_others } else { usual }, kind, seed, configure)
    }

    pub fn asking(queries: Repertoire, kind: Kind, seed: u64, configure: impl FnOnce(&mut Config)) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let anchors = (1..=KEYS).flat_map(|key| [("player", key), ("thing", key)]);
        let mut repertoires = Vec::from_iter(anchors.map(|(table, key)| queries(table, key, &mut random)));
        let selects = repertoires.iter_mut().flatten().flatten().filter(|_| kind.has_viewers);
        selects.for_each(|select| select.add_viewer(true, &mut random));
        let selects = repertoires.iter_mut().flatten().flatten().filter(|_| kind.has_secrets);
        selects.for_each(|select| select.hides_place = select.tables != ["ware"] && random.random_bool(0.3));
        let (anchors, each) = (repertoires.len(), repertoires[0].len());
        let mut play = Self::populated(random, repertoires.concat(), kind);
        (play.rig, play.feeds) = (
            Rig::among(vec![None; GRID.zone_count()], play.world.schema.clone(), configure),
            Feeds::default(),
        );
        play.clients.clear();
        (0..150).for_each(|_| play.world.step(&mut play.random));
        play.rig.now = play.world.now;
        for caller in 1..=CLIENTS {
            let first = each * (caller as usize % anchors);
            let mut client = Client::new(caller, ConnectionId(1000 * caller), first..first + each);
            client.expander = play.random.random_bool(0.7).then(Expander::default);
            play.present = play.clients.len();
            play.clients.push(client);
            play.connect();
            (0..play.random.random_range(1..5)).for_each(|_| play.subscribe());
        }
        play
    }

    /// Feeds lag, the edge fills up, and clients are blocked, change their queries and resume.
    pub fn run_neighbours(kind: Kind, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(!seed);
        let mut play = Self::of_neighbours(kind, seed, |config| {
            config.slice = Duration::from_micros(*[5, 250, 250].choose(&mut random).unwrap());
            config.lane_connections = *[3, 32].choose(&mut random).unwrap();
            config.limits.changes_a_frame = *[8, 4096, 4096].choose(&mut random).unwrap();
            config.shortest_tick = Duration::from_millis(*[2, 10, 40].choose(&mut random).unwrap());
        });
        let (lags, mut blocked) = (random.random_bool(0.5), Vec::new());
        for _ in 0..ROUNDS {
            play.present = random.random_range(0..play.clients.len());
            let (now, connection) = (play.rig.now, play.connection);
            match random.random_range(0..40) {
                0..4 if lags => play.is_lagging = play.is_lagging.map(|_| random.random_bool(0.2)),
                4 => play.subscribe(),
                5 => play.unsubscribe(),
                6 => play.reconnect(),
                7..9 => {
                    play.rig.gateway.on_blocked(connection);
                    blocked.push(connection);
                }
                9..14 => blocked.drain(..).for_each(|id| play.rig.gateway.on_drained(now, id)),
                14..20 => {
                    play.rig.gateway.on_edge_input(now, Input::Congested(EDGE, random.random_bool(0.3)))
                }
                20 => play.settle(),
                _ => {}
            }
            play.stir(8);
            play.pass(random.random_range(0..20));
        }
        play.rig.gateway.on_edge_input(play.rig.now, Input::Congested(EDGE, false));
        blocked.into_iter().for_each(|id| play.rig.gateway.on_drained(play.rig.now, id));
        play.let_all_catch_up();
        play
    }

    pub fn let_all_catch_up(&mut self) {
        self.world.settle();
        self.is_lagging = [false; SHARDS];
        let limit = self.rig.now.max(Moment(45_000_000)) + Duration::from_secs(5);
        while !self.for_all(|play| play.has_caught_up()).all(|it| it) && self.rig.now < limit {
            self.settle();
        }
    }

    /// The client comes back at once. It misses what was on its way to it, and the others miss nothing.
    fn reconnect(&mut self) {
        let connection = self.connection;
        self.rig.gateway.on_disconnect(self.rig.now, connection);
        self.connect();
    }

    /// Looks at the play as each client in turn.
    pub fn for_all<T>(&mut self, look: impl Fn(&Self) -> T) -> impl Iterator<Item = T> {
        (0..self.clients.len()).map(move |client| {
            self.present = client;
            look(self)
        })
    }

    /// The first objections of the evaluator and of the checker to any client's frames.
    pub fn objections(&mut self, is_verbose: bool) -> [Option<String>; 2] {
        let evaluator =
            self.for_all(|it| judge(it, &mut Counts::default(), is_verbose).err()).flatten().next();
        [evaluator, self.for_all(crate::first_violation).flatten().next().map(|it| format!("{it:?}"))]
    }

    /// Zones close their time and feeds arrive at once, so the gateway's choices change nothing of what it hears.
    fn run_in_lockstep(kind: Kind, seed: u64, parks: bool, tick: Duration) -> Self {
        let mut play = Self::of_neighbours(kind, seed, |config| {
            (config.slice, config.entitlement) = (Duration::from_secs(1), Duration::from_secs(1));
            (config.shortest_tick, config.longest_tick) = (tick, tick);
            (config.parks, config.holds_batches) = (parks, false);
        });
        // Filters leave clients fewer frames.
        for millisecond in 0..if kind.has_viewers { 4500 } else { 3000 } {
            play.stir(usize::from(millisecond > 100));
            let latest = play.world.logs.iter().filter_map(|log| Some(log.last()?.stamp)).max().unwrap();
            GRID.shards().for_each(|zone| _ = play.world.ask(zone, None, Ask::Close(zone, latest)));
            play.rig.feed_requests.drain(..).for_each(|request| play.feeds.on_request(&play.world, request));
            play.feeds.catch_up(&play.world);
            let events = play.feeds.queues.iter_mut().flat_map(|queue| queue.drain(..));
            events.for_each(|event| play.rig.hear(Message::FeedEvent(event)));
            play.is_lagging = [true; SHARDS];
            play.pass(1);
        }
        play
    }
}

pub fn seeds(usual: std::ops::Range<u64>) -> std::ops::Range<u64> {
    let chosen = std::env::var("ORACLE_SEEDS").ok();
    let chosen = chosen.as_ref().and_then(|seeds| seeds.split_once(".."));
    chosen.map_or(usual, |(first, end)| first.parse().unwrap()..end.parse().unwrap())
}

#[test]
fn the_frames_of_groups_hold_what_the_definition_says() {
    try_groups(Kind::CROWDED);
}

pub fn try_groups(kind: Kind) {
    let seeds = seeds(0..12);
    let run = |seed| {
        rare::take();
        let mut play = Play::run_neighbours(kind, seed);
        let joins = rare::take().get("gateway: batches of a feed are joined").copied().unwrap_or(0);
        assert_eq!(play.objections(seeds.end - seeds.start == 1), [None, None], "seed {seed}");
        let metrics = play.rig.gateway.metrics();
        [metrics.frames, metrics.frames_in_groups, metrics.groups, joins]
    };
    let sum = |all: [u64; 4], one: [u64; 4]| [0, 1, 2, 3].map(|index| all[index] + one[index]);
    let [frames, in_groups, groups, joins] = seeds.clone().into_par_iter().map(run).reduce(|| [0; 4], sum);
    println!("{frames} frames, {in_groups} of them in {groups} groups, and {joins} joins of batches");
    assert!(3 * in_groups > frames, "the runs tried too little");
    assert!(joins > 100, "the lockstep holds no batches, so these runs must");
}

#[test]
fn both_judges_find_a_fault_that_only_a_group_of_several_has() {
    for bug in [Bug::GroupWatchesOnlyItsFirst, Bug::GroupStartsAllTogether] {
        assert_both_judges_find(bug, Kind::CROWDED);
    }
}

#[test]
fn a_member_that_is_listed_twice_gets_its_changes_once() {
    seeds(0..4).into_par_iter().for_each(|seed| {
        planted::plant(Some(Bug::GroupListsMembersTwice));
        let mut play = Play::run_neighbours([Kind::CROWDED, Kind::DENSE][seed as usize % 2], seed);
        planted::plant(None);
        assert_eq!(play.objections(false), [None, None], "seed {seed}");
    });
}

pub fn assert_both_judges_find(bug: Bug, kind: Kind) {
    let is_found = |seed: &u64| {
        planted::plant(Some(bug));
        let play = std::panic::catch_unwind(|| Play::run_neighbours(kind, *seed));
        planted::plant(None);
        play.is_ok_and(|mut play| play.objections(false).iter().all(Option::is_some))
    };
    println!("{bug:?} is found in seed {}", (0..12).find(is_found).expect("a bug was not found"));
}

/// The order of one transaction's changes is free, and so is that of the rows that enter and leave.
fn in_one_order(frame: &Frame) -> impl PartialEq + std::fmt::Debug {
    let sections = frame.sections.iter().map(|section| {
        let (mut changes, mut others): (Vec<_>, Vec<_>) =
            section.ops.iter().map(Result::unwrap).partition(|op| op.at().is_some());
        changes.chunk_by_mut(|a, b| a.at() == b.at()).for_each(|run| run.sort_by_key(|op| op.id()));
        others.sort_by_key(|op| op.id());
        (section.subscription, section.fresh, changes, others)
    });
    (Frame { sections: Vec::new(), ..frame.clone() }, Vec::from_iter(sections))
}

#[test]
fn groups_make_the_frames_and_the_seals_that_single_streams_do() {
    compare_with_single_streams(Kind::CROWDED);
}

pub fn compare_with_single_streams(kind: Kind) {
    seeds(0..4).into_par_iter().for_each(|seed| {
        let grouped = compare_in_lockstep(kind, seed, Duration::from_millis(20));
        assert!(grouped.rig.gateway.metrics().frames_in_groups > 500);
    });
}

/// Returns the run that had groups.
pub fn compare_in_lockstep(kind: Kind, seed: u64, tick: Duration) -> Play {
    let [grouped, single] = [true, false].map(|parks| Play::run_in_lockstep(kind, seed, parks, tick));
    let (with, without) = (grouped.rig.gateway.metrics(), single.rig.gateway.metrics());
    println!("{} frames, {} of them in {} groups", with.frames, with.frames_in_groups, with.groups);
    assert_eq!(without.frames_in_groups, 0);
    // A search makes its row arrive. So if columns come to name rows, the order of the clients' turns may part the two worlds.
    let parted = grouped.world.first_difference(&single.world).filter(|_| kind.follows_others);
    let is_comparable = |frame: &&Received| {
        let next = |(shard, position): (ShardId, Position)| single.world.stamp_after(shard, position);
        parted.is_none_or(|parted| frame.end().iter().filter_map(next).all(|stamp| stamp < parted))
    };
    let mut compared = 0;
    for (grouped, single) in grouped.clients.iter().zip(&single.clients) {
        let comparable = single.frames.iter().take_while(is_comparable).count();
        assert!(grouped.frames.len() >= comparable, "seed {seed}: the groups made too few frames");
        compared += comparable;
        for (grouped, single) in grouped.frames.iter().zip(&single.frames[..comparable]) {
            assert_eq!(in_one_order(&grouped.frame), in_one_order(&single.frame), "seed {seed}");
        }
        assert!(grouped.frames.len() == single.frames.len() || parted.is_some(), "seed {seed}");
    }
    assert!(compared > 0, "seed {seed}: no frame was compared");
    grouped
}

/// In a long frame a centre takes many steps, and a search has many later changes to take back.
#[test]
fn groups_in_a_dense_crowd_make_the_frames_of_single_streams_at_any_tick() {
    seeds(0..6).into_par_iter().for_each(|seed| {
        let tick = Duration::from_millis([10, 60, 250][seed as usize % 3]);
        let metrics = compare_in_lockstep(Kind::DENSE, seed, tick).rig.gateway.metrics();
        assert!(3 * metrics.frames_in_groups > metrics.frames, "the run tried too little");
    });
}

#[test]
fn the_frames_of_groups_hold_it_in_a_dense_crowd() {
    seeds(0..5).into_par_iter().for_each(|seed| {
        assert_eq!(Play::run_neighbours(Kind::DENSE, seed).objections(false), [None, None], "seed {seed}");
    });
}
