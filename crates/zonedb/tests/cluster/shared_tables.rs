//! Shared tables on real processes, with the game of the guide to a catalogue.

use crate::access::{client, jwt};
use crate::game_tests::run_tests;
use crate::harness::bots::{Bot, Bots, Plays, below};
use crate::harness::stage::{GRID, Stage};
use crate::harness::{Cluster, Shape, eventually, node_index, patiently};
use crate::http_calls::{headers, post};
use crate::ticks::code_of;
use serde_json::json;
use std::time::{Duration, Instant};
use zonedb_checker::Event;
use zonedb_model::schema::Game;
use zonedb_model::{Grid, Key, Moment, Value};
use zonedb_operator::{Discards, FileTimers};
use zonedb_protocol::{Answer, Hello};
use zonedb_script::Sources;

const GUIDE: &str = include_str!("../../../../docs/guides/catalogue.md");

/// Returns the distinct prices of some wares. Each file gives them all one price, so two prices are half a change.
const SURVEY: &str = "export const survey = call(player, { ids: t.list(t.key()) }, (ctx, { ids }) =>
    [...new Set(ids.map((id) => ctx.get(ware, id)?.price ?? 0))]);";

fn game() -> Game {
    zonedb_script::compile(&Sources::single(&(code_of(GUIDE) + SURVEY)), None).unwrap()
}

fn block(language: &str) -> &'static str {
    GUIDE.split(&format!("```{language}\n")).nth(1).unwrap().split("```").next().unwrap()
}

/// A file of `count` wares with one price.
fn wares(count: u64, price: u64, lore_bytes: usize) -> String {
    let lore = |id: u64| format!("{id:08} ").repeat(lore_bytes.div_ceil(9));
    let ware = |id| json!({ "id": id, "name": format!("ware {id}"), "price": price, "lore": lore(id) });
    json!({ "ware": Vec::from_iter((1..=count).map(ware)) }).to_string()
}

/// Runs `zonedb share`, and returns what it printed.
async fn share(cluster: &Cluster, text: &str) -> Result<String, String> {
    let file = cluster.folder().join("wares.json");
    tokio::fs::write(&file, text).await.unwrap();
    let output = cluster.cli(&["share", file.to_str().unwrap()]).await;
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(printed) } else { Err(printed) }
}

async fn survey(bot: &Bot, ids: &[u64]) -> Option<u64> {
    let Answer::Committed { value: result, .. } = bot.call("survey", json!({ "ids": ids })).await else {
        return None;
    };
    let Value::List(prices) = result else { panic!("{result:?} is no list") };
    assert_eq!(prices.len(), 1, "one transaction saw two versions: {prices:?}");
    Some(prices[0].as_number().unwrap() as u64)
}

#[test]
fn the_guide_passes_its_own_test() {
    let folder = tempfile::tempdir().unwrap();
    let files = [
        ("index.ts", &*code_of(GUIDE)),
        ("shared-tables.json", block("json")),
        ("shop.test.ts", block("typescript")),
    ];
    files.iter().for_each(|(name, text)| std::fs::write(folder.path().join(name), text).unwrap());
    let (has_passed, output) = run_tests(folder.path(), &[]);
    assert!(has_passed, "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_and_a_designer_change_what_zones_and_clients_see() {
    let cluster = Cluster::start(Shape { game: Some(game()), ..Shape::default() }).await;
    assert!(share(&cluster, block("json")).await.unwrap().contains("2 rows written"));
    assert!(share(&cluster, block("json")).await.unwrap().contains("already"));
    let why =
        share(&cluster, r#"{ "ware": [{ "id": 1, "name": "bread", "price": -1 }] }"#).await.unwrap_err();
    assert!(why.contains("price"), "{why}");
    let why = share(&cluster, r#"{ "player": [] }"#).await.unwrap_err();
    assert!(why.contains("shared"), "{why}");

    let (ada, dee) =
        (client(&cluster, 1, json!({})).await, client(&cluster, 2, json!({ "roles": ["designer"] })).await);
    ada.call("walk", json!({ "to": { "x": 5, "y": 5 } })).await.unwrap();
    let reprice = || json!({ "id": 1, "price": 3 });
    assert!(ada.call("reprice", reprice()).await.is_err());
    dee.call("reprice", reprice()).await.unwrap();
    let has_new_price = async || {
        let result = ada.call("survey", json!({ "ids": [1] })).await.unwrap();
        (result.value == Value::List(vec![Value::Int(3)])).then_some(())
    };
    eventually("the zone to have the new price", has_new_price).await;

    let headers = headers(json!(["service", "designer"]), "a tool's change");
    let answer = post(cluster.gateways[0].address, "reprice", &headers, json!({ "id": 2, "price": 1 })).await;
    assert_eq!(answer.unwrap().1["outcome"], "committed");
    assert!(share(&cluster, block("json")).await.unwrap().contains("2 rows written"));
}

/// Walks about the zones, and must never see a price fall, since every file raises them.
struct Shopper {
    bot: Bot,
    price: u64,
}

impl Plays for Shopper {
    async fn take_turn(&mut self) -> bool {
        self.bot.call("walk", json!({ "to": { "x": below(300), "y": below(300) } })).await;
        let Some(price) = survey(&self.bot, &[1, 500, 1000]).await else { return false };
        assert!(price >= self.price, "the price fell from {} to {price}", self.price);
        self.price = price;
        true
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn prices_never_go_back_while_files_are_shared_and_servers_are_killed() {
    let mut stage = Stage::for_bots(game(), GRID).await;
    share(&stage, &wares(1000, 1, 300)).await.unwrap();
    let mut shoppers = Vec::new();
    for key in 1..=8 {
        let bot = stage.bot(Key(key));
        bot.insist("walk", json!({ "to": { "x": 5, "y": 5 } })).await;
        bot.subscribe("bag", json!({})).await;
        bot.subscribe("details", json!({ "ids": [1, 1000] })).await;
        shoppers.push(Shopper { bot, price: 0 });
    }
    let (operator, schema) = (stage.operator.clone(), stage.game().schema.clone());
    let (stop, mut stopped) = tokio::sync::oneshot::channel::<()>();
    let designer = tokio::spawn(async move {
        let mut price = 1;
        while stopped.try_recv().is_err() {
            price += 1;
            let contents = zonedb_protocol::json::shared_contents(&schema, &wares(1000, price, 300)).unwrap();
            let version = operator
                .share(&contents, &FileTimers::default(), Discards::Named(&[]))
                .await
                .unwrap()
                .version;
            operator.wait_for_copies(version).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        price
    });
    let bots = Bots::start(shoppers);
    stage.kill_servers_under(&bots).await;
    _ = stop.send(());
    let last = patiently("the last change", designer).await.unwrap();
    bots.carry_on().await;
    assert!(bots.stop().await.iter().all(|shopper| shopper.price == last) && last > 5);
    assert!(stage.finish().await.shared_reads > 1000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_shared_shard_stalls_no_other_query_and_no_zone() {
    let grid = Grid { columns: 1, rows: 1, zone_mm: 300_000 };
    let shape = Shape { game: Some(game()), grid, nodes: 6, gateways: 2, ..Shape::default() };
    let mut stage = Stage::with_any_game(shape).await;
    share(&stage, block("json")).await.unwrap();
    let ada = stage.bot_with(Key(2), jwt(2, json!({ "roles": ["designer"] })));
    ada.player.state().transcript.push(Moment(0), &Event::Roles(vec!["designer".into()]));
    ada.insist("walk", json!({ "to": { "x": 5, "y": 5 } })).await;
    let (bag, shop) = (ada.subscribe("bag", json!({})).await, ada.subscribe("shop", json!({})).await);
    let buys = async |bot: &Bot, bag| {
        let had = bot.rows(bag, "item").len();
        assert!(matches!(bot.insist("buy", json!({ "id": 1 })).await, Answer::Committed { .. }));
        eventually("the item to show", async || (bot.rows(bag, "item").len() > had).then_some(())).await;
    };

    let map = stage.operator.latest_map().await.unwrap();
    let holders = Vec::from_iter(map.placement(grid.shared_shard()).nodes());
    assert!(map.placements[0].nodes().all(|node| !holders.contains(&node)), "{map:?}");
    holders.iter().for_each(|node| stage.nodes[node_index(*node)].kill());
    buys(&ada, bag).await;

    // The other gateway has never read the shared shard, and the zone's writer is new and has lost its copy.
    ada.player.go_offline();
    ada.player.go_online(stage.gateway(1));
    buys(&ada, bag).await;
    for node in map.placements[0].nodes().map(node_index) {
        stage.nodes[node].kill();
        stage.nodes[node].start();
        stage.nodes[node].wait_ready().await;
        buys(&ada, bag).await;
    }
    assert_eq!(ada.rows(shop, "ware").len(), 2);

    // A reset waits for the shop's rows, since it would take them away.
    ada.player.go_offline();
    let spoil = |hello: &mut Hello| hello.token.as_mut().unwrap().seal = "spoilt".into();
    ada.player.state().tamper = Some(Box::new(spoil));
    ada.player.go_online(stage.gateway(1));
    assert!(matches!(ada.insist("buy", json!({ "id": 1 })).await, Answer::Committed { .. }));

    let bob = stage.bot(Key(3));
    let waiting = bob.player.act(|core, _| core.subscribe("shop", Default::default()));
    bob.insist("walk", json!({ "to": { "x": 5, "y": 5 } })).await;
    buys(&bob, bob.subscribe("bag", json!({})).await).await;
    assert!(bob.rows(waiting, "ware").is_empty());
    assert_eq!(ada.rows(shop, "ware").len(), 2);

    holders.iter().for_each(|node| stage.nodes[node_index(*node)].start());
    ada.insist("reprice", json!({ "id": 1, "price": 3 })).await;
    for (bot, shop) in [(&ada, shop), (&bob, waiting)] {
        let is_repriced = async || bot.rows(shop, "ware").iter().any(|it| it["price"] == 3).then_some(());
        eventually("the new price to show", is_repriced).await;
    }
    buys(&ada, bag).await;
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fifty_megabytes_are_shared_under_calls_and_outlast_a_restart_of_everything() {
    const COUNT: u64 = 52_000;
    let mut stage = Stage::for_bots(game(), GRID).await;
    let bot = stage.bot(Key(1));
    bot.insist("walk", json!({ "to": { "x": 5, "y": 5 } })).await;
    let details = bot.subscribe("details", json!({ "ids": [1, COUNT] })).await;
    let ids = [1, COUNT / 2, COUNT];
    for price in [1, 2] {
        let (text, started, mut waits) = (wares(COUNT, price, 1000), Instant::now(), Vec::new());
        assert!(text.len() > 50 << 20);
        let calls = async {
            loop {
                let sent = Instant::now();
                assert!(survey(&bot, &ids).await.is_some(), "a call was not served");
                waits.push(sent.elapsed());
            }
        };
        tokio::select! {
            printed = share(&stage, &text) => assert!(printed.unwrap().contains("52000 rows written")),
            () = calls => {}
        }
        waits.sort();
        let (resident, [median, p99, most]) = (
            stage.nodes[0].resident_bytes() >> 20,
            [50, 99, 100].map(|it| waits[(waits.len() - 1) * it / 100]),
        );
        println!(
            "shared in {:?}; calls took {median:?}, {p99:?}, {most:?}; {resident} MiB",
            started.elapsed()
        );
        assert_eq!(survey(&bot, &ids).await, Some(price));
        let is_shown = async || {
            let rows = bot.rows(details, "ware");
            (rows.len() == 2 && rows.iter().all(|it| it["price"] == price)).then_some(())
        };
        eventually("the subscriber to have the change", is_shown).await;
        println!("shown after {:?}", started.elapsed());
    }

    let started = Instant::now();
    stage.nodes.iter_mut().for_each(|node| node.kill());
    stage.nodes.iter_mut().for_each(|node| node.start());
    assert_eq!(eventually("a call to be served", async || survey(&bot, &ids).await).await, 2);
    println!("served {:?} after a restart of every node", started.elapsed());
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_is_listed_among_the_commands_while_a_node_still_lacks_it() {
    let mut cluster = Cluster::start(Shape { game: Some(game()), gateways: 0, ..Shape::default() }).await;
    let status = cluster.operator.status().await.unwrap();
    let writers = [status.map.placement(status.map.shared_shard().unwrap()), &status.map.directory];
    let cut_off = (0..3).find(|index| writers.iter().all(|it| node_index(it.writer) != *index)).unwrap();
    cluster.nodes[cut_off].switch_now("isolate both").await;
    let is_listed =
        async || cluster.operator.commands().await.ok()?.into_iter().find(|it| it.name == "share");
    tokio::select! {
        _ = eventually("the record of the change", is_listed) => {}
        // It gives up on the node after 30 s.
        ended = share(&cluster, block("json")) => assert!(is_listed().await.is_some(), "{ended:?}"),
    }
}

/// Bug backup-2343.
#[tokio::test]
async fn sharing_the_present_rows_undoes_a_change_that_was_interrupted() {
    let mut cluster = Cluster::start(Shape { game: Some(game()), ..Shape::default() }).await;
    let good = wares(1, 100, 0);
    share(&cluster, &good).await.unwrap();
    let contents = |text: &str| zonedb_protocol::json::shared_contents(&game().schema, text).unwrap();
    let (bad, wanted) = (contents(&wares(1, 0, 0)), contents(&good));
    crate::publishing::interrupt(&mut cluster, async |operator| {
        operator.share(&bad, &FileTimers::default(), Discards::Named(&[])).await
    })
    .await;
    share(&cluster, &good).await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    let again = cluster.operator.share(&wanted, &FileTimers::default(), Discards::Named(&[])).await.unwrap();
    assert_eq!(again.written, 0, "the interrupted change is in force");
    assert_eq!(
        cluster.operator.share(&wanted, &FileTimers::default(), Discards::Named(&[])).await.unwrap().version,
        again.version
    );
}
