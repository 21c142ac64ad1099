//! The arguments of a bot's calls and queries.

use super::walk::{Room, Walk};
use crate::game::{Driftmere, payload};
use crate::plan::{Plan, Ranks};
use crate::workload::{Action, Area, CallClass, Kind, Query};
use rand::Rng;
use rand::rngs::SmallRng;
use zonedb_client::Core;
use zonedb_model::{Cells, Key, Moment, Place, Point, RowId, ShardId, Value};

/// One for all the bots of a process.
pub struct Chooser<'a> {
    plan: &'a Plan,
    game: &'a Driftmere,
    ranks: Ranks,
    candidates: Vec<RowId>,
}

/// The bot that is calling.
pub struct Caller<'a> {
    pub key: Key,
    pub core: &'a Core,
    pub walk: &'a mut Walk,
    pub rng: &'a mut SmallRng,
}

pub struct Chosen {
    pub class: CallClass,
    pub args: Cells,
    /// The zone that it puts the player in.
    pub to: Option<ShardId>,
}

impl<'a> Chooser<'a> {
    pub fn new(plan: &'a Plan, game: &'a Driftmere) -> Self {
        Self { plan, game, ranks: Ranks::default(), candidates: Vec::new() }
    }

    /// `None` if it has no candidate, and is skipped.
    pub fn call(&mut self, now: Moment, action: &Action, mut caller: Caller) -> Option<Chosen> {
        let (plan, game, key) = (self.plan, self.game, |id: Key| Value::Int(id.0 as i64));
        let go = |class: CallClass, walk: &Walk| {
            let args =
                [("to", Value::Point(walk.reported())), ("vault", walk.room().map_or(Value::Null, key))];
            Some(Chosen { class, args: game.call_args(class.name(), args), to: Some(walk.zone()) })
        };
        let (class, args) = match action {
            Action::Move {} => {
                caller.walk.report(now);
                return go(CallClass::Move, caller.walk);
            }
            Action::Teleport { area, skew } => {
                let to = self.ranks.point(plan.grid, plan.rect(*area), *skew, caller.rng);
                caller.walk.teleport(now, to, None);
                return go(CallClass::Teleport, caller.walk);
            }
            Action::Enter { skew } => {
                let rank = self.ranks.pick(plan.workload.world.rooms as usize, *skew, caller.rng)?;
                let bounds = game.schema.room_bounds(game.vault()).expect("a vault is a room");
                let [x, y] = [bounds.max.x, bounds.max.y].map(|side| caller.rng.random_range(0..side));
                caller.walk.teleport(now, Point { x, y }, Some(Room { key: Key(rank as u64 + 1), bounds }));
                return go(CallClass::Teleport, caller.walk);
            }
            Action::Say { bytes } => {
                let ttl = Value::Float(plan.workload.world.chat_ttl);
                (
                    CallClass::Say,
                    game.call_args("say", [("payload", payload(*bytes, caller.rng)), ("ttl", ttl)]),
                )
            }
            Action::Attack { range, kinds, skew } => {
                let target = self.in_range(&mut caller, kinds, *range, *skew)?;
                let kind = Value::Text(game.schema.table(target.table())?.name.clone());
                let args = [("kind", kind), ("target", key(target.key())), ("range", Value::Float(*range))];
                (CallClass::Attack, game.call_args("attack", args))
            }
            Action::PickUp { range, skew } => {
                let item = self.in_range(&mut caller, &[Kind::Item], *range, *skew)?;
                let args = [("item", key(item.key())), ("range", Value::Float(*range))];
                (CallClass::PickUp, game.call_args("pick_up", args))
            }
            Action::Drop {} => {
                let carried = Place::With(RowId::new(game.table(Kind::Player), caller.key));
                let item = self.pick_row(&mut caller, &[Kind::Item], 0.0, |place| place == carried)?;
                (CallClass::Drop, game.call_args("drop", [("item", key(item.key()))]))
            }
            Action::Give { to, skew, amount } => {
                let keys = plan.keys(plan.group(to));
                let own = keys.contains(&caller.key.0).then(|| (caller.key.0 - keys.start) as usize);
                let rank = self.ranks.pick_except(
                    (keys.end - keys.start) as usize,
                    *skew,
                    own.as_slice(),
                    caller.rng,
                )?;
                let args =
                    [("to", key(Key(keys.start + rank as u64))), ("amount", Value::Int((*amount).into()))];
                (CallClass::Give, game.call_args("give", args))
            }
        };
        Some(Chosen { class, args, to: None })
    }

    /// The range is from where the bot last told the game that it stands, as the game will judge it.
    fn in_range(&mut self, caller: &mut Caller, kinds: &[Kind], range: f64, skew: f64) -> Option<RowId> {
        let (from, reach) = (caller.walk.reported(), ((range * 1000.0).round() as u64).saturating_pow(2));
        self.pick_row(
            caller,
            kinds,
            skew,
            |place| matches!(place, Place::At(at) if at.distance_squared(from) <= reach),
        )
    }

    /// Among the rows of all its results, but for its own player, ranked by key.
    fn pick_row(
        &mut self,
        caller: &mut Caller,
        kinds: &[Kind],
        skew: f64,
        fits: impl Fn(Place) -> bool,
    ) -> Option<RowId> {
        let own = RowId::new(self.game.table(Kind::Player), caller.key);
        let wanted = |id: RowId| id != own && kinds.iter().any(|kind| self.game.table(*kind) == id.table());
        let rows = caller.core.results().flat_map(|(_, rows)| rows.iter());
        self.candidates.clear();
        self.candidates
            .extend(rows.filter(|(id, cells)| wanted(*id) && fits(cells.place())).map(|(id, _)| id));
        self.candidates.sort_unstable();
        self.candidates.dedup();
        self.ranks.pick(self.candidates.len(), skew, caller.rng).map(|rank| self.candidates[rank])
    }

    pub fn query(&mut self, query: &Query, rng: &mut SmallRng) -> (&'static str, Cells) {
        let names = |kinds: &Option<Vec<Kind>>| {
            let list = |kinds: &Vec<Kind>| kinds.iter().map(|kind| Value::Text(kind.name().into())).collect();
            ("kinds", kinds.as_ref().map_or(Value::Null, |kinds| Value::List(list(kinds))))
        };
        let below = |hp: &Option<f64>| ("hp_below", hp.map_or(Value::Null, Value::Float));
        match query {
            Query::View { radius, nearest, kinds, hp_below } => {
                let nearest = ("nearest", nearest.map_or(Value::Null, |count| Value::Int(count.into())));
                let args = [("radius", Value::Float(*radius)), nearest, names(kinds), below(hp_below)];
                ("view", self.game.query_args("view", args))
            }
            Query::City { area, size, kinds, hp_below } => {
                let city = self.plan.rect(size.map_or(*area, |size| somewhere(*area, size, rng)));
                let args = [
                    ("min", Value::Point(city.min)),
                    ("max", Value::Point(city.max)),
                    names(kinds),
                    below(hp_below),
                ];
                ("city", self.game.query_args("city", args))
            }
            Query::Inventory {} => ("inventory", Cells::default()),
            Query::Follow { of, skew, count } => {
                let (keys, mut taken) = (self.plan.keys(self.plan.group(of)), Vec::new());
                for _ in 0..*count {
                    let Some(rank) =
                        self.ranks.pick_except((keys.end - keys.start) as usize, *skew, &taken, rng)
                    else {
                        break;
                    };
                    taken.insert(taken.partition_point(|other| *other < rank), rank);
                }
                let players =
                    taken.into_iter().map(|rank| Value::Int(keys.start as i64 + rank as i64)).collect();
                ("follow", self.game.query_args("follow", [("players", Value::List(players))]))
            }
        }
    }
}

/// A rectangle of this size within `area`, a whole number of zones from its corner.
fn somewhere(area: Area, [width, height]: [f64; 2], rng: &mut SmallRng) -> Area {
    let mut start = |from: f64, room: f64| from + f64::from(rng.random_range(0..=room as u32));
    let (x, y) = (start(area[0], area[2] - area[0] - width), start(area[1], area[3] - area[1] - height));
    [x, y, x + width, y + height]
}
