//! Random queries of every kind, as data for the evaluator and as source for the game.

use crate::viewers::Condition;
use crate::world::KEYS;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use zonedb_model::Point;

#[derive(Clone, Debug)]
pub struct Select {
    pub tables: Vec<&'static str>,
    pub scope: Scope,
    /// A row matches only if its `secret`, which no query shows, is below this.
    pub secret_below: Option<i64>,
    /// Whether it does not show `at` either.
    pub hides_place: bool,
    pub order: Option<Order>,
    /// How many of the first rows it keeps.
    pub count: usize,
    pub conditions: Vec<Condition>,
}

#[derive(Clone, Debug)]
pub enum Scope {
    Around(Centre, i32),
    Rect(Point, Point),
    Keys(Keys),
    OwnedBy(&'static str, Keys),
    All,
}

#[derive(Clone, Copy, Debug)]
pub enum Centre {
    Point(Point),
    Row(&'static str, u64),
    /// The player that this player's `pal` names.
    PalOf(u64),
}

/// Some keys, or what a chain of tables and columns makes of the first of them.
#[derive(Clone, Debug)]
pub struct Keys(pub Vec<u64>, pub &'static [(&'static str, &'static str)]);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Order {
    Nearest,
    Column { name: &'static str, descends: bool },
}

const GUILD: (&str, &str) = ("player", "guild");
pub const PAL: (&str, &str) = ("player", "pal");
const FRIENDS: (&str, &str) = ("player", "friends");

/// One select, or two that have no table in common.
pub fn query(random: &mut SmallRng) -> Vec<Select> {
    let (first, second) = (Select::new(random), Select::new(random));
    let is_shared = |select: &Select| select.tables == ["ware"];
    let fits = first.tables.iter().all(|it| !second.tables.contains(it))
        && !is_shared(&first)
        && !is_shared(&second);
    if fits && random.random_bool(0.5) { vec![first, second] } else { vec![first] }
}

/// A view of the crowd of `crowd.ts`. Most have the same tables, and so share their windows.
pub fn query_of_crowd(random: &mut SmallRng) -> Vec<Select> {
    let point = Point { x: 1000 * random.random_range(1000..1040), y: 1000 * random.random_range(0..30) };
    let radius_mm = *[15_000, 30_000, 100_000].choose(random).unwrap();
    let scope = match random.random_range(0..6) {
        0 => Scope::Rect(point, Point { x: point.x + radius_mm, y: point.y + 30_000 }),
        1 => Scope::Around(Centre::Point(point), radius_mm),
        _ => Scope::Around(Centre::Row("player", random.random_range(1..=KEYS)), radius_mm),
    };
    let order = (matches!(scope, Scope::Around(..)) && random.random_bool(0.7)).then_some(Order::Nearest);
    let (secret_below, count) = (random.random_bool(0.2).then_some(3), random.random_range(1..40));
    vec![Select {
        tables: vec!["player", "thing"],
        scope,
        secret_below,
        order,
        count,
        hides_place: false,
        conditions: Vec::new(),
    }]
}

/// What a client of that crowd may ask for around one row. Groups can serve any mix of these that has an area around it.
pub fn queries_around(table: &'static str, key: u64, random: &mut SmallRng) -> Vec<Vec<Select>> {
    let select = |tables: &[&'static str], scope, order, random: &mut SmallRng| {
        let (secret_below, count) = (random.random_bool(0.2).then_some(3), random.random_range(1..30));
        Select {
            tables: tables.to_vec(),
            scope,
            secret_below,
            order,
            count,
            hides_place: false,
            conditions: Vec::new(),
        }
    };
    let area = |tables, order, random: &mut SmallRng| {
        let radius_mm = *[3_000, 8_000, 15_000, 30_000, 100_000, 560_000].choose(random).unwrap();
        select(tables, Scope::Around(Centre::Row(table, key), radius_mm), order, random)
    };
    let (own, nearest) = (Keys(vec![key], &[]), Some(Order::Nearest));
    let mut belongings = vec![select(&[table], Scope::Keys(own.clone()), None, random)];
    if table == "player" {
        belongings.push(select(&["thing", "whisper"], Scope::OwnedBy(table, own), None, random));
    }
    let corner = Point { x: 512_000 * random.random_range(1..4) + 10_000 * random.random_range(-4..2), y: 0 };
    let opposite = Point { x: corner.x + *[20_000, 50_000, 400_000].choose(random).unwrap(), y: 30_000 };
    vec![
        vec![select(&["player", "thing", "shout"], Scope::Rect(corner, opposite), None, random)],
        vec![select(&["thing"], Scope::Around(Centre::Point(corner), 40_000), None, random)],
        vec![area(&["player", "thing", "shout"], None, random)],
        vec![area(&["guild"], None, random)],
        vec![area(&["player", "thing"], nearest, random)],
        vec![area(&["thing"], nearest, random)],
        vec![area(&["player"], nearest, random), area(&["thing", "shout"], None, random)],
        belongings,
        vec![select(&["ware"], Scope::All, None, random)],
    ]
}

/// The nearest rows of the crowd of `throng.ts`, around one anchor. Some have fewer in their radius than they keep.
/// Many clients also watch one fixed area.
pub fn queries_in_throng(table: &'static str, key: u64, random: &mut SmallRng) -> Vec<Vec<Select>> {
    let query = |count| {
        let scope =
            Scope::Around(Centre::Row(table, key), *[12_000, 30_000, 100_000].choose(random).unwrap());
        let (tables, secret_below) = (vec!["player", "thing", "shout"], random.random_bool(0.1).then_some(3));
        vec![Select {
            tables,
            scope,
            secret_below,
            order: Some(Order::Nearest),
            count,
            hides_place: false,
            conditions: Vec::new(),
        }]
    };
    let mut queries = Vec::from([1, 8, 30, 60, 100, 150].map(query));
    let scope = Scope::Rect(Point { x: 1_010_000, y: 5_000 }, Point { x: 1_030_000, y: 25_000 });
    let stage = vec![Select { scope, secret_below: None, order: None, ..queries[0][0].clone() }];
    queries.extend(vec![stage; 3]);
    queries
}

impl Select {
    fn new(random: &mut SmallRng) -> Self {
        let mut key = || random.random_range(1..=KEYS);
        let (one, some) = (key(), vec![key(), key(), key()]);
        let point =
            Point { x: 512_000 * random.random_range(1..4) + 20_000 * random.random_range(-4..4), y: 0 };
        let radius_mm = *[40_000, 60_000, 100_000, 560_000].choose(random).unwrap();
        let far_corner = Point { x: point.x + radius_mm, y: 30_000 };
        let (placed, keyed) = (&["player", "guild", "thing", "shout"][..], &["player", "guild", "thing"][..]);
        let (carried, posted) = (&["thing", "whisper"][..], &["line", "decree"][..]);
        let via = |chain| Keys(vec![one], chain);
        let kinds = [
            (placed, Scope::Around(Centre::Row("player", one), radius_mm)),
            (placed, Scope::Around(Centre::Row("player", one), radius_mm)),
            (placed, Scope::Around(Centre::Row("thing", one), radius_mm)),
            (placed, Scope::Around(Centre::Point(point), radius_mm)),
            (placed, Scope::Rect(point, far_corner)),
            (keyed, Scope::Keys(Keys(some.clone(), &[]))),
            (keyed, Scope::Keys(via(&[FRIENDS]))),
            (keyed, Scope::Keys(via(&[GUILD]))),
            (keyed, Scope::Keys(via(&[GUILD, ("guild", "friends")]))),
            (carried, Scope::OwnedBy("player", via(&[]))),
            (carried, Scope::OwnedBy("player", via(&[PAL]))),
            (posted, Scope::OwnedBy("guild", via(&[GUILD]))),
            (posted, Scope::OwnedBy("guild", via(&[PAL, GUILD]))),
            (&["ware"], if random.random() { Scope::All } else { Scope::Keys(Keys(some, &[])) }),
        ];
        let (tables, scope) = kinds.choose(random).unwrap().clone();
        let order = random.random_bool(0.5).then(|| match scope {
            Scope::Around(..) if random.random_bool(0.6) => Order::Nearest,
            _ => Order::Column { name: ["score", "id"].choose(random).unwrap(), descends: random.random() },
        });
        // Events have no rank.
        let fits = |table: &&str| order.is_none() || !["shout", "whisper", "decree"].contains(table);
        let mut chosen: Vec<_> =
            tables.iter().copied().filter(fits).filter(|_| random.random_bool(0.7)).collect();
        chosen.extend(chosen.is_empty().then_some(tables[0]));
        let (secret_below, count) = (random.random_bool(0.3).then_some(3), random.random_range(1..4));
        Self { tables: chosen, scope, secret_below, order, count, hides_place: false, conditions: Vec::new() }
    }

    pub fn source(&self) -> String {
        let hidden = if self.hides_place { "'secret', 'at'" } else { "'secret'" };
        let tables = Vec::from_iter(self.tables.iter().map(|table| format!("{table}.without({hidden})")));
        let point = |it: &Point| format!("{{ x: {}, y: {} }}", it.x / 1000, it.y / 1000);
        let scope = match &self.scope {
            Scope::Around(Centre::Point(centre), mm) => {
                format!("within({}).of({})", mm / 1000, point(centre))
            }
            Scope::Around(Centre::Row(table, key), mm) => format!("within({}).of({table}, {key})", mm / 1000),
            Scope::Around(Centre::PalOf(key), mm) => {
                format!("within({}).of(player, q.row(player, {key}).pal)", mm / 1000)
            }
            Scope::Rect(min, max) => format!("inside({}, {})", point(min), point(max)),
            Scope::Keys(keys) => format!("keys({})", keys.source()),
            Scope::OwnedBy(table, keys) => format!("ownedBy({table}, {})", keys.source()),
            Scope::All => "all()".into(),
        };
        let filter =
            self.secret_below.map_or(String::new(), |bound| format!(".where('secret', '<', {bound})"));
        let order = match self.order {
            None => String::new(),
            Some(Order::Nearest) => format!(".nearest({})", self.count),
            Some(Order::Column { name, descends }) => {
                format!(
                    ".orderBy('{name}', '{}').limit({})",
                    if descends { "desc" } else { "asc" },
                    self.count
                )
            }
        };
        let conditions = String::from_iter(self.conditions.iter().map(|it| it.source(self)));
        format!("q.from({}){filter}.{scope}{order}{conditions}", tables.join(", "))
    }
}

impl Keys {
    pub fn source(&self) -> String {
        let first = if let [key] = self.0[..] { key.to_string() } else { format!("{:?}", self.0) };
        self.1.iter().fold(first, |key, (table, column)| format!("q.row({table}, {key}).{column}"))
    }
}
