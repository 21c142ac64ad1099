//! The example MMO, played by bots while nodes, gateways and edges are killed.

use crate::access::jwt;
use crate::harness::bots::{Bot, Bots, Plays, any_of, below};
use crate::harness::eventually;
use crate::harness::stage::Stage;
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use zonedb_checker::Event as Recorded;
use zonedb_client::Event;
use zonedb_model::{Grid, Key, Moment};
use zonedb_protocol::{Answer, SubscriptionId};
use zonedb_script::Sources;

/// The zones meet in the town, so most walks and chases cross a border.
const GRID: Grid = Grid { columns: 2, rows: 2, zone_mm: 30_000 };
const PLAYERS: u64 = 10;
/// The player who is banned, and the game master. Neither plays.
const CHEAT: Key = Key(PLAYERS + 1);
const GAME_MASTER: Key = Key(PLAYERS + 2);
/// Two names are always free, and every bot competes for them.
const NAMES: u64 = PLAYERS + 2;
const STARTING_GOLD: u64 = 100;
const STARTING_ITEMS: u64 = 2;
const KNIFE: u64 = 1;
const THINKS_FOR: Duration = Duration::from_millis(15);

/// The calls that have committed at least once.
type Done = Arc<Mutex<BTreeMap<&'static str, usize>>>;

struct Hero {
    bot: Bot,
    /// Its subscriptions, by query.
    watches: BTreeMap<&'static str, SubscriptionId>,
    done: Done,
}

fn hero_name(number: u64) -> String {
    format!("Hero{}", char::from(b'a' + number as u8))
}

impl Hero {
    async fn enter(bot: Bot, done: Done) -> Self {
        let name = hero_name(bot.player.key.0 - 1);
        assert!(matches!(bot.insist("rename", json!({ "name": name })).await, Answer::Committed { .. }));
        let mut watches = BTreeMap::new();
        for query in ["view", "bag", "offers", "hall", "chat", "catalogue"] {
            watches.insert(query, bot.subscribe(query, json!({})).await);
        }
        watches.insert("cheapest", bot.subscribe("cheapest", json!({ "kind": KNIFE, "count": 2 })).await);
        Self { bot, watches, done }
    }

    fn any(&self, query: &str, table: &str) -> Option<Json> {
        any_of(&self.bot.rows(self.watches[query], table))
    }

    /// A call that makes sense by what the bot sees, which may be out of date.
    fn choose(&self) -> Option<(&'static str, Json)> {
        let me = self.any("bag", "player")?;
        let other = (self.bot.player.key.0 + below(PLAYERS - 1)) % PLAYERS + 1;
        let wolves = self.bot.rows(self.watches["view"], "wolf");
        let away = |row: &Json| {
            ["x", "y"].map(|axis| row["at"][axis].as_f64().unwrap() - me["at"][axis].as_f64().unwrap())
        };
        let wolf = wolves
            .iter()
            .filter(|wolf| wolf["hp"] != 0)
            .min_by_key(|wolf| away(wolf).map(|d| (d * d) as u64).iter().sum::<u64>());
        // Every other bot never fights, so that wolves get gold.
        let fights = self.bot.player.key.0.is_multiple_of(2);
        Some(match below(24) {
            0..3 => ("walk", json!({ "to": wolf?["at"] })),
            3..7 if fights => ("attack", json!({ "wolf": wolf?["id"] })),
            7 => ("rename", json!({ "name": hero_name(below(NAMES)) })),
            8..10 => {
                let item = self.any("bag", "item")?;
                let gives =
                    json!({ "gold": below(5), "items": [{ "id": item["id"], "kind": item["kind"] }] });
                (
                    "propose",
                    json!({ "to": other, "gives": gives, "wants": { "gold": below(9), "items": [] } }),
                )
            }
            10..13 => ("accept", json!({ "offer": self.any("offers", "offer")?["id"] })),
            13 => {
                let item = self.any("bag", "item").filter(|item| item["kind"] == KNIFE)?;
                ("sell", json!({ "item": item["id"], "price": below(9) }))
            }
            14..16 => {
                let listing = self.any("cheapest", "listing")?;
                ("buy", json!({ "listing": listing["id"], "price": listing["price"] }))
            }
            16 if me["guild"].is_null() => {
                ("found", json!({ "name": format!("Guild {}", char::from(b'a' + below(26) as u8)) }))
            }
            17 => ("invite", json!({ "guild": me["guild"].as_u64()?, "who": other })),
            18..20 => ("enrol", json!({ "invitation": self.any("hall", "invitation")?["id"] })),
            20 => {
                let guild = self.any("hall", "guild")?;
                ("expel", json!({ "guild": guild["id"], "who": guild["members"].get(1)? }))
            }
            21..24 => ("say", json!({ "text": "for the march" })),
            _ => return None,
        })
    }
}

impl Plays for Hero {
    async fn take_turn(&mut self) -> bool {
        tokio::time::sleep(THINKS_FOR).await;
        let Some((name, args)) = self.choose() else { return false };
        let answer = self.bot.call(name, args).await;
        if let Answer::Committed { value, .. } = &answer {
            let has_slain = *value == zonedb_model::Value::Bool(true);
            *self.done.lock().unwrap().entry(if has_slain { "slay" } else { name }).or_default() += 1;
        }
        answer.position().is_some()
    }
}

fn sum(rows: &BTreeMap<Key, Json>, column: &str) -> u64 {
    rows.values().map(|row| row[column].as_u64().unwrap()).sum()
}

/// What is wrong with the world, if it is at rest.
async fn audit(stage: &Stage) -> Result<(), String> {
    let (players, wolves) = (stage.table("player").await, stage.table("wolf").await);
    let (items, listings) = (stage.table("item").await, stage.table("listing").await);
    let expect = |what: &str, found: u64, expected: u64| {
        if found == expected { Ok(()) } else { Err(format!("{what}: {found}, and not {expected}")) }
    };
    expect("wolves", wolves.len() as u64, 2 * GRID.zone_count() as u64)?;
    expect("gold", sum(&players, "gold") + sum(&wolves, "gold"), STARTING_GOLD * GAME_MASTER.0)?;
    expect(
        "items",
        (items.len() + listings.len()) as u64,
        STARTING_ITEMS * GAME_MASTER.0 + sum(&players, "kills"),
    )?;
    expect("items in escrow", items.values().filter(|item| item["inEscrow"] == true).count() as u64, 0)?;

    let names: BTreeSet<_> =
        players.values().filter_map(|it| Some(it["name"].as_str()?.to_lowercase())).collect();
    expect("different names", names.len() as u64, PLAYERS)?;
    expect("taken names", stage.table("takenName").await.len() as u64, PLAYERS)?;

    let guilds = stage.table("guild").await;
    let members = |guild: &Json| guild["members"].as_array().cloned().unwrap();
    let listed =
        guilds.iter().flat_map(|(key, guild)| members(guild).into_iter().map(|who| (who.as_u64(), key.0)));
    let claimed = players.iter().filter_map(|(key, player)| Some((Some(key.0), player["guild"].as_u64()?)));
    let (listed, claimed) = (BTreeSet::from_iter(listed), BTreeSet::from_iter(claimed));
    expect(
        "memberships on which guild and player disagree",
        listed.symmetric_difference(&claimed).count() as u64,
        0,
    )
}

#[tokio::test]
async fn gold_and_items_are_conserved_and_every_promise_holds_while_servers_are_killed() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../games/wolfmarch");
    let game = zonedb_script::compile(&Sources::read(&folder).unwrap(), None).unwrap();
    let mut stage = Stage::for_bots(game, GRID).await;
    let shared = stage.cli(&["share", folder.join("shared-tables.json").to_str().unwrap()]).await;
    assert!(shared.status.success(), "{shared:?}");

    let (done, mut heroes) = (Done::default(), Vec::new());
    for key in (1..=PLAYERS).map(Key) {
        heroes.push(Hero::enter(stage.bot(key), done.clone()).await);
    }
    let (cheat, game_master) =
        (stage.bot(CHEAT), stage.bot_with(GAME_MASTER, jwt(GAME_MASTER.0, json!({ "roles": ["gm"] }))));
    game_master.player.state().transcript.push(Moment(0), &Recorded::Roles(vec!["gm".into()]));
    let town = json!({ "to": { "x": 30, "y": 30 } });
    for bot in [&cheat, &game_master] {
        bot.insist("walk", town.clone()).await;
    }

    // Faults begin once wolves, fights and all the rest are under way, and the bots must then do it all again.
    let bots = Bots::start(heroes);
    let all_is_done = async |stage: &Stage| {
        let deeds = ["slay", "rename", "accept", "buy", "enrol", "expel", "say"];
        let has_done_all =
            async || deeds.iter().all(|deed| done.lock().unwrap().contains_key(deed)).then_some(());
        eventually("the bots to do everything", has_done_all).await;
        eventually("a wolf to rob a player", async || {
            (sum(&stage.table("wolf").await, "gold") > 0).then_some(())
        })
        .await;
        println!("{:?}", std::mem::take(&mut *done.lock().unwrap()));
    };
    all_is_done(&stage).await;
    game_master.insist("rebalance", json!({ "kind": KNIFE, "damage": 12 })).await;
    game_master.ban("ban", json!({ "who": CHEAT, "reason": "cheating" }), CHEAT).await;
    let is_banned = |event: &Event| {
        matches!(event, Event::Stopped(why) if why.message == "banned: cheating").then_some(())
    };
    cheat.player.event("to be kicked", is_banned).await;
    stage.kill_servers_under(&bots).await;
    all_is_done(&stage).await;
    cheat.player.go_online(stage.gateway(1));
    cheat.player.event("to be refused", is_banned).await;
    cheat.player.go_offline();

    // In the town nobody is bitten, so no gold is left in a message.
    for hero in bots.stop().await {
        hero.bot.insist("walk", town.clone()).await;
    }
    let is_home = |player: &Json| player["at"]["x"] == 30.0 && player["at"]["y"] == 30.0;
    eventually("all to be in the town", async || {
        stage.table("player").await.values().all(is_home).then_some(())
    })
    .await;
    let counts = stage.finish().await;
    println!("{counts}");
    assert!(counts.exchanges > 0 && counts.ordered_messages > 0 && counts.searches > 0, "{counts}");
    let balances = async || audit(&stage).await.inspect_err(|flaw| println!("{flaw}")).ok();
    eventually("the world to balance", balances).await;
}
