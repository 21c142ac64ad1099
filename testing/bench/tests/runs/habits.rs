//! `habits.toml`: rows, walking, calls, queries, and the events that change them.

use crate::support::{Bot, Run, metres, share};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;
use zonedb_bench::diary::Ending;
use zonedb_checker::Event;
use zonedb_format::log::Change;
use zonedb_model::{Cells, ColumnId, Place, Point, Row, ShardId, Value};
use zonedb_protocol::{ClientMessage, Subscription};

static RUN: LazyLock<Run> = LazyLock::new(|| Run::of("habits"));

fn zone(point: Point) -> ShardId {
    RUN.recording.record.setting.grid.shard_at(point).unwrap()
}

fn position(cells: &Cells) -> Point {
    cells.get(ColumnId::PLACE).unwrap().as_point().unwrap()
}

fn all_args(group: &str, call: &str, param: &str) -> Vec<Value> {
    RUN.group(group).iter().flat_map(|bot| bot.args(call, param)).map(|(_, value)| value).collect()
}

/// Those that it asked for from time 0 on.
fn subscriptions(bot: &Bot) -> Vec<(f64, Subscription)> {
    let asked =
        |(at, message)| if let ClientMessage::Subscribe(it) = message { Some((at, it)) } else { None };
    bot.sent().filter_map(asked).filter(|(at, _)| *at >= 0.0).collect()
}

/// Its results at the end, in the order that they were asked for.
fn results(bot: &Bot) -> Vec<Vec<Row>> {
    bot.transcript
        .events()
        .filter_map(|(_, event)| if let Event::Holds(_, rows) = event { Some(rows) } else { None })
        .collect()
}

#[test]
fn rows_have_their_kind_count_area_skew_and_bytes() {
    let counts = ["player", "npc", "prop", "item", "chat"].map(|kind| RUN.loaded(kind).len());
    assert_eq!(counts, [75 + 5, 20, 800, 60 + 5 * 2, 5]);
    let props = RUN.loaded("prop");
    assert!((0.6..0.7).contains(&share(&props, |(_, cells)| zone(position(cells)) == ShardId(0))));
    let payloads = props.iter().map(|(id, cells)| match RUN.column(*id, cells, "payload") {
        Value::Bytes(bytes) if bytes.len() == 100 => bytes,
        other => panic!("{other:?}"),
    });
    assert_eq!(payloads.collect::<BTreeSet<_>>().len(), 800);
    assert!(RUN.loaded("chat").iter().all(|(_, cells)| zone(position(cells)) == ShardId(7)));
    let hps: Vec<_> = RUN
        .loaded("player")
        .iter()
        .map(|(id, cells)| RUN.column(*id, cells, "hp").as_int().unwrap())
        .collect();
    assert!(hps.iter().all(|hp| (1..=100).contains(hp)) && (0.3..0.7).contains(&share(&hps, |hp| *hp <= 50)));
    assert!(RUN.group("jumpers").iter().all(|bot| zone(bot.diary.member.place) == ShardId(0)));
}

#[test]
fn bots_walk_at_their_speed_within_their_roam_or_toward_their_area() {
    for bot in RUN.group("walkers") {
        let path = bot.path("move");
        assert!(path.iter().all(|(_, at)| metres(*at, bot.diary.member.place) <= 15.01));
        let steps: Vec<_> = path.windows(2).map(|step| metres(step[0].1, step[1].1)).collect();
        assert!(
            steps.iter().all(|step| *step <= 2.01) && share(&steps, |step| *step > 1.99) > 0.5,
            "{steps:?}"
        );
    }
    for (_, at) in RUN.group("pilgrims").iter().flat_map(|bot| bot.path("move")).filter(|(at, _)| *at > 2.0) {
        assert!((150_000..175_000).contains(&at.x) && at.y < 25_000, "{at:?}");
    }
}

#[test]
fn timings_are_periodic_poisson_or_aligned_and_come_in_bursts() {
    let phases: BTreeSet<_> = RUN.group("walkers").iter().map(|bot| bot.diary.calls[0].scheduled).collect();
    assert_eq!(phases.len(), 10);
    for times in RUN.group("walkers").iter().map(Bot::schedule) {
        assert!(times.len() == 40 && times.windows(2).all(|pair| (pair[1] - pair[0] - 0.2).abs() < 1e-5));
    }
    let gaps = |bot: &Bot| bot.schedule().windows(2).map(|pair| pair[1] - pair[0]).collect::<Vec<_>>();
    let gaps: Vec<_> = RUN.group("jumpers").iter().flat_map(gaps).collect();
    assert!((330..460).contains(&gaps.len()) && (0.55..0.72).contains(&share(&gaps, |gap| *gap < 0.2)));
    for bot in RUN.group("talkers") {
        assert_eq!(bot.schedule(), (0..24).map(|call| f64::from(call / 3)).collect::<Vec<_>>());
    }
}

#[test]
fn teleports_keep_to_their_area_and_skew() {
    let zones: Vec<_> =
        all_args("jumpers", "teleport", "to").iter().map(|to| zone(to.as_point().unwrap()).0).collect();
    assert!(
        zones.iter().all(|zone| zone % 4 != 0) && (0.58..0.76).contains(&share(&zones, |zone| *zone == 1))
    );
}

#[test]
fn chat_has_its_bytes_and_lasts_its_ttl() {
    assert!(
        all_args("talkers", "say", "payload")
            .iter()
            .all(|it| matches!(it, Value::Bytes(bytes) if bytes.len() == 70))
    );
    assert!(all_args("talkers", "say", "ttl").iter().all(|ttl| *ttl == Value::Float(1.5)));
    let faded = RUN
        .transactions()
        .flat_map(|(txn, _)| txn.changes)
        .filter(|change| matches!(change, Change::Delete(_)));
    assert_eq!(faded.count(), RUN.bots().map(|bot| bot.args("say", "ttl").len()).sum::<usize>());
}

#[test]
fn attacks_choose_by_kind_range_and_skew_and_are_skipped_without_a_candidate() {
    let npcs = RUN.loaded("npc");
    let near: Vec<_> = npcs
        .iter()
        .filter(|(_, cells)| position(cells).x < 40_000)
        .map(|(id, _)| id.key().0 as i64)
        .collect();
    let targets: Vec<_> =
        all_args("fighters", "attack", "target").iter().map(|key| key.as_int().unwrap()).collect();
    assert!(
        targets.iter().all(|key| near.contains(key))
            && (0.55..0.75).contains(&share(&targets, |key| *key == near[0]))
    );
    assert!(all_args("givers", "attack", "target").is_empty());
    assert!(RUN.report["calls_skipped"].as_u64().unwrap() >= 5 * 8);
}

#[test]
fn items_are_picked_up_and_dropped() {
    let places = RUN.transactions().flat_map(|(txn, _)| txn.changes).filter_map(|change| match change {
        Change::Update { id, new, .. } if RUN.kind(id) == "item" => {
            Some(matches!(new.place(), Place::With(_)))
        }
        _ => None,
    });
    assert_eq!(places.collect::<BTreeSet<_>>().len(), 2);
    assert!(all_args("gatherers", "pick_up", "range").iter().all(|range| *range == Value::Float(25.0)));
}

#[test]
fn gifts_go_to_their_group_by_skew_until_the_gold_runs_out() {
    let keys: Vec<_> = all_args("givers", "give", "to").iter().map(|key| key.as_int().unwrap()).collect();
    assert!(
        keys.iter().all(|key| (1..=10).contains(key))
            && (0.53..0.76).contains(&share(&keys, |key| *key == 1))
    );
    for bot in RUN.group("givers") {
        let endings: Vec<_> = bot.diary.calls.iter().map(|call| call.ending).collect();
        assert_eq!(endings, [vec![Ending::Committed; 10], vec![Ending::Rejected; 30]].concat());
    }
}

#[test]
fn queries_have_their_filters_and_are_renewed_with_fresh_choices() {
    let mut cities = BTreeSet::new();
    for bot in RUN.group("watchers") {
        let [view, weak, followed, props] = results(&bot).try_into().unwrap();
        assert_eq!((view.len(), followed.len()), (7, 3));
        assert!(
            !weak.is_empty()
                && weak.iter().all(|row| RUN.column(row.id, &row.cells, "hp").as_int().unwrap() < 50)
        );
        assert!(
            followed.iter().all(|row| row.id.key().0 <= 10) && followed.iter().any(|row| row.id.key().0 == 1)
        );
        assert!(!props.is_empty() && props.iter().all(|row| RUN.kind(row.id) == "prop"));
        let renewals = subscriptions(&bot);
        assert!((4..=8).contains(&renewals.len()));
        for (_, city) in renewals {
            let [min, max] = [0, 1].map(|param| city.args.get(ColumnId(param)).unwrap().as_point().unwrap());
            assert_eq!(
                (max.x - min.x, max.y - min.y, min.x % 50_000, min.y % 50_000),
                (100_000, 50_000, 0, 0)
            );
            cities.insert(zone(min));
        }
    }
    assert!(cities.len() > 3);
}

#[test]
fn an_event_takes_its_fraction_afresh_at_each_repeat_within_its_spread() {
    let mut rounds = BTreeMap::<_, BTreeSet<_>>::new();
    for bot in RUN.group("summoned") {
        for at in bot.schedule() {
            assert!(at.fract() > 0.0);
            rounds.entry(at as u32).or_default().insert(bot.diary.member.key);
        }
    }
    assert_eq!(
        rounds.iter().map(|(at, bots)| (*at, bots.len())).collect::<Vec<_>>(),
        [(1, 10), (3, 10), (5, 10)]
    );
    assert_ne!(rounds[&1], rounds[&3]);
}

#[test]
fn set_replaces_what_it_names_until_it_is_undone() {
    for bot in RUN.group("changed") {
        let (path, place) = (bot.path("move"), bot.diary.member.place);
        let at = |tenths: usize| path[tenths].1;
        assert!(path.len() == 70 && at(20) == place && at(21) != place);
        assert!((20..60).all(|tenths| metres(at(tenths), place) <= 5.01) && at(50) == at(60));
        assert_eq!(zone(at(69)), ShardId(7));
        assert_eq!(
            bot.args("say", "ttl").iter().map(|(at, _)| *at).collect::<Vec<_>>(),
            [7.0, 7.25, 7.5, 7.75]
        );
        let asked = subscriptions(&bot);
        assert_eq!(asked.iter().map(|(_, it)| it.query.as_str()).collect::<Vec<_>>(), ["inventory", "view"]);
        assert!(asked[0].0 >= 2.0 && asked[1].0 >= 3.0);
    }
}

#[test]
fn the_warm_up_is_left_out_and_a_bot_does_not_time_its_own_calls() {
    let calls = RUN.bots().flat_map(|bot| &bot.diary.calls);
    let commits =
        calls.filter(|call| call.ending == Ending::Committed && RUN.time(call.scheduled) >= 1.0).count();
    assert_eq!(RUN.report["totals"]["commits"], commits as f64);
    // Each gift changes its giver too, and each drop its dropper's inventory. Nobody else may see gold.
    let timed =
        |what: &str| RUN.report["latencies"].as_array().unwrap().iter().any(|spread| spread["what"] == what);
    assert!(timed("view_ms call=drop") && !timed("view_ms call=give") && timed("ack_ms call=give"));
}
