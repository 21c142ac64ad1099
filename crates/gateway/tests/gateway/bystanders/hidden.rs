//! Bug brink-2: a few rows in a crowd change all the time, in ways that nobody is shown.

use super::*;
use zonedb_model::planted::{Bug, plant};

const GAME: &str = r#"
import { call, query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), gold: t.u32(), notes: t.string() });
export const step = call(player, {}, () => {});
const around = (q, shown = player.without("gold", "notes")) => q.from(shown).within(40).of(player, q.caller);
export const others = query({}, (q) => around(q));
export const nearest = query({}, (q) => around(q).nearest(50));
export const first = query({}, (q) => around(q).orderBy("id").limit(200));
export const poor = query({}, (q) => around(q).where("gold", "<", 1e9));
export const names = query({}, (q) => around(q, player.without("at", "gold", "notes")));
"#;
const FAIR: Layout = Layout { crowd: 128, bystanders: 0, strangers: 2, side: 15_001, query: "others" };

/// The patch of one row in the n-th transaction of a flood.
type Flood = fn(u64, &Row) -> Cells;

fn gold(count: u64, _: &Row) -> Cells {
    Cells::new([(ColumnId(1), Value::Int(count as i64))])
}

/// Such an update is too long to be encoded beforehand.
fn notes(count: u64, _: &Row) -> Cells {
    Cells::new([(ColumnId(2), Value::Text(format!("{count:100}")))])
}

fn steps(count: u64, row: &Row) -> Cells {
    let Place::At(at) = row.cells.place() else { unreachable!() };
    Cells::numbered([Value::Point(Point { x: at.x + 1 + count as i32 % 2, ..at })])
}

/// For a second, so many transactions a millisecond change both strangers. Returns the work that the gateway counts for
/// that, and how many calls it refuses.
fn play_flood(world: &mut World, flood: Flood, rate: u64) -> (u64, u64) {
    let (began, before) = (world.rig.now, world.rig.gateway.metrics().work_nanos);
    let (mut count, mut refusals) = (0, 0);
    while world.rig.now - began < Duration::from_secs(1) {
        while count < rate * (world.rig.now - began).as_millis() as u64 {
            count += 1;
            let update = |Player { row, .. }: &Player| Change::Update {
                id: row.id,
                old: flood(count - 1, row),
                new: flood(count, row),
            };
            let changes = Vec::from_iter(world.players[FAIR.crowd as usize..].iter().map(update));
            world.commit(0, changes);
        }
        refusals += world.play_for(Duration::from_millis(1), CALM_STEP)[1].refusals;
    }
    (world.rig.gateway.metrics().work_nanos - before, refusals)
}

/// The nanoseconds that each change of a flood costs each watcher, beyond what it costs the mirror.
fn cost(query: &'static str, flood: Flood, parks: bool, bug: Option<Bug>) -> f64 {
    const RATE: u64 = 10;
    plant(bug);
    let [watched, unwatched] = [FAIR.crowd, 1].map(|watchers| {
        let mut world = World::playing(GAME, Layout { query, ..FAIR }, 0, |config| {
            (config.parks, config.shortest_tick) = (parks, config.longest_tick);
        });
        // The strangers stand still, and all but the watchers leave.
        world.players[FAIR.crowd as usize..].iter_mut().for_each(|it| it.next_step = Moment(u64::MAX));
        for key in watchers..FAIR.crowd {
            world.rig.gateway.on_disconnect(world.rig.now, ConnectionId(key));
            world.players[key as usize].connection = None;
        }
        let (calm, _) = play_flood(&mut world, flood, 0);
        play_flood(&mut world, flood, RATE).0 as f64 - calm as f64
    });
    plant(None);
    (watched - unwatched) / (2000 * RATE * (FAIR.crowd - 1)) as f64
}

#[test]
fn an_update_that_shows_a_watcher_nothing_costs_it_next_to_nothing() {
    let in_and_out_of_groups =
        [("others", gold as Flood), ("others", notes), ("nearest", gold), ("poor", gold), ("first", gold)];
    let cases = in_and_out_of_groups
        .into_iter()
        .flat_map(|(query, flood)| [(query, flood, true), (query, flood, false)]);
    for (query, flood, parks) in cases.chain([("names", steps as Flood, true)]) {
        let [new, old] = [None, Some(Bug::ViewsJudgeHiddenUpdates)].map(|bug| cost(query, flood, parks, bug));
        println!("{query}, parked {parks}: {new:.1} ns, and {old:.1} ns if each is judged");
        assert!(new < 4.0 && old > 20.0, "{query}, parked {parks}: {new:.1} and {old:.1} ns");
    }
}

#[test]
fn a_flood_of_hidden_updates_gets_no_neighbour_refused() {
    for (bug, is_harmed) in [(None, false), (Some(Bug::ViewsJudgeHiddenUpdates), true)] {
        plant(bug);
        let mut world = World::playing(GAME, FAIR, 12, |config| config.least_calls_a_second = 10);
        let refusals: u64 = (0..8).map(|_| play_flood(&mut world, gold, 10).1).sum();
        let resets = world.rig.gateway.metrics().late_streams;
        assert_eq!(refusals + resets > 0, is_harmed, "{refusals} refusals and {resets} resets");
    }
}
