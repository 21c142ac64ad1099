//! One gateway's part of some workloads, at their own densities and rates.

/// Left, top, right and bottom, in zones.
pub type Zones = [f64; 4];

#[derive(Clone, Copy)]
pub struct Scene {
    pub name: &'static str,
    pub seconds: u64,
    pub tick_ms: u64,
    /// The gateway mirrors all of these zones.
    pub grid: [u16; 2],
    pub zone_metres: i32,
    /// How many props, NPCs and loose items each zone has.
    pub scenery: [i64; 3],
    pub players: usize,
    pub area: Zones,
    /// The players who begin here are the gateway's clients.
    pub region: Zones,
    pub toward: Zones,
    pub metres_a_second: f64,
    /// A player's moves, attacks and chat lines a second.
    pub rates: [f64; 3],
    pub moves_are_periodic: bool,
    /// Each view's radius, its K and its tables. Every client has its inventory too.
    pub views: &'static [(i64, Option<i64>, &'static str)],
    /// The last view has only the rows with less health than this.
    pub hp_below: Option<f64>,
}

const COUNTRY: Scene = Scene {
    name: "country",
    seconds: 3,
    tick_ms: 60,
    grid: [7, 5],
    zone_metres: 512,
    scenery: [9333, 40, 100],
    players: 6300,
    area: [0., 0., 7., 5.],
    region: [1., 0., 6., 4.],
    toward: [0., 0., 7., 5.],
    metres_a_second: 2.5,
    rates: [1.6, 0.3, 0.1],
    moves_are_periodic: false,
    views: &[(144, None, "player npc item chat"), (20, None, "prop")],
    hp_below: None,
};

const MARCH: Scene = Scene {
    name: "march",
    grid: [8, 4],
    zone_metres: 192,
    scenery: [2083, 33, 0],
    players: 5250,
    area: [1., 1., 3., 3.],
    region: [1., 1., 3., 2.5],
    toward: [4.5, 0.5, 7.5, 3.5],
    metres_a_second: 14.,
    rates: [1.8, 0.15, 0.03],
    moves_are_periodic: true,
    views: &[(90, Some(30), "player npc chat")],
    ..COUNTRY
};

const FIELD: Scene = Scene {
    name: "field",
    seconds: 1,
    tick_ms: 33,
    grid: [6, 5],
    scenery: [9375, 250, 104],
    players: 5625,
    area: [0., 0., 6., 5.],
    region: [1., 0., 5., 4.],
    toward: [0., 0., 6., 5.],
    metres_a_second: 5.,
    rates: [20., 0.6, 0.02],
    moves_are_periodic: true,
    ..COUNTRY
};

/// The first two are from `world.toml`, the next five are from `three_armies.toml`, and the last two are from `action.toml`.
/// `slow` is the march on an overloaded gateway, which makes long frames. In `late` it also refuses most moves.
pub const SCENES: [Scene; 9] = [
    COUNTRY,
    Scene {
        name: "town",
        grid: [3, 3],
        players: 2500,
        area: [1., 1., 2., 2.],
        region: [1., 1., 2., 2.],
        toward: [1., 1., 2., 2.],
        metres_a_second: 1.5,
        rates: [1.5, 0.1, 0.2],
        views: &[(144, Some(100), "player npc item chat")],
        ..COUNTRY
    },
    MARCH,
    Scene { name: "slow", seconds: 6, tick_ms: 2000, ..MARCH },
    Scene { name: "late", seconds: 6, tick_ms: 2000, rates: [0.6, 0.05, 0.01], ..MARCH },
    Scene {
        name: "marshals",
        region: [1.85, 1.85, 2.15, 2.15],
        views: &[(480, Some(60), "player")],
        hp_below: Some(96.),
        ..MARCH
    },
    Scene {
        name: "melee",
        toward: [1., 1., 3., 3.],
        metres_a_second: 5.,
        rates: [1., 1., 0.01],
        views: &[(60, Some(30), "player"), (40, Some(5), "player")],
        hp_below: Some(91.),
        ..MARCH
    },
    FIELD,
    Scene {
        name: "battle",
        grid: [2, 2],
        players: 1000,
        area: [0.7, 0.7, 1.3, 1.3],
        region: [0.7, 0.7, 1.3, 1.3],
        toward: [0.7, 0.7, 1.3, 1.3],
        rates: [20., 2., 0.02],
        views: &[(144, Some(100), "player"), (30, None, "item chat")],
        ..FIELD
    },
];
