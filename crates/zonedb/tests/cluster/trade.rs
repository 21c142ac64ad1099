//! The guide to trading and unique names, played by bots while servers are killed.

use crate::harness::bots::{Bot, Bots, Plays, any_of, below};
use crate::harness::eventually;
use crate::harness::stage::{GRID, Stage};
use crate::ticks::code_of;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use zonedb_model::Key;
use zonedb_protocol::{Answer, SubscriptionId};
use zonedb_script::Sources;

const PLAYERS: u64 = 8;
/// Fewer than there are players, so that they compete.
const NAMES: [&str; 6] = ["Ada", "ADA", "Bob", "Cyd", "Dee", "Eve"];

/// What each player must have in the end, by the answers alone: its gold and its number of items.
type Accounts = BTreeMap<Key, (i64, i64)>;

struct Trader {
    bot: Bot,
    bag: SubscriptionId,
    /// The offers that it was told it had accepted, and the number whose exchanges failed.
    accepted: Vec<Json>,
    failures: usize,
    /// The offers whose acceptance ended as unknown.
    in_doubt: Vec<Json>,
}

impl Plays for Trader {
    async fn take_turn(&mut self) -> bool {
        let (bot, me) = (&self.bot, self.bot.player.key.0);
        let answer = match (below(10), any_of(&bot.rows(self.bag, "offer"))) {
            (0..3, _) => bot.call("walk", json!({ "to": { "x": below(300), "y": below(300) } })).await,
            (3, _) => bot.call("rename", json!({ "name": any_of(&NAMES) })).await,
            (4..8, Some(offer)) => {
                let answer = bot.call("accept", json!({ "offer": offer["id"] })).await;
                match answer {
                    Answer::Committed { .. } => self.accepted.push(offer),
                    Answer::Failed { .. } => self.failures += 1,
                    Answer::Unknown => self.in_doubt.push(offer),
                    Answer::Rejected { .. } | Answer::Refused(_) => {}
                }
                answer
            }
            _ => {
                // It offers the same items to several players, and asks for any item that it has ever been offered.
                let mine = any_of(&bot.rows(self.bag, "item")).map(|item| item["id"].clone());
                let offered = any_of(&bot.rows(self.bag, "offer"));
                let to = offered
                    .as_ref()
                    .map_or(json!((me + below(PLAYERS - 1)) % PLAYERS + 1), |it| it["from"].clone());
                let theirs = offered.map_or(json!([]), |offer| offer["gives"]["items"].clone());
                let gives = json!({ "gold": below(30), "items": Vec::from_iter(mine) });
                let wants = json!({ "gold": below(30), "items": theirs });
                bot.call("propose", json!({ "to": to, "gives": gives, "wants": wants })).await
            }
        };
        answer.position().is_some()
    }
}

fn book(accounts: &mut Accounts, offer: &Json) {
    let worth = |side: &str| {
        (offer[side]["gold"].as_i64().unwrap(), offer[side]["items"].as_array().unwrap().len() as i64)
    };
    let ((gold_given, items_given), (gold_wanted, items_wanted)) = (worth("gives"), worth("wants"));
    for (key, sign) in [(&offer["at"]["key"], 1), (&offer["from"], -1)] {
        let (gold, items) = accounts.get_mut(&Key(key.as_u64().unwrap())).unwrap();
        *gold += sign * (gold_given - gold_wanted);
        *items += sign * (items_given - items_wanted);
    }
}

/// Every way in which the accounts may stand, since a trade whose outcome is unknown may or may not have happened.
fn possible_accounts(traders: &[Trader]) -> Vec<Accounts> {
    let mut known: Accounts = (1..=PLAYERS).map(|key| (Key(key), (100, 3))).collect();
    traders.iter().flat_map(|it| &it.accepted).for_each(|offer| book(&mut known, offer));
    let mut possible = vec![known];
    for offer in traders.iter().flat_map(|it| &it.in_doubt) {
        let mut happened = possible.clone();
        happened.iter_mut().for_each(|accounts| book(accounts, offer));
        possible.append(&mut happened);
    }
    possible
}

#[tokio::test]
async fn both_sides_of_every_trade_change_or_neither_and_names_stay_unique_while_servers_are_killed() {
    let source = code_of(include_str!("../../../../docs/guides/trade.md"));
    let mut stage =
        Stage::for_bots(zonedb_script::compile(&Sources::single(&source), None).unwrap(), GRID).await;
    let mut traders = Vec::new();
    for key in (1..=PLAYERS).map(Key) {
        let bot = stage.bot(key);
        assert!(matches!(bot.insist("join", json!({})).await, Answer::Committed { .. }));
        let bag = bot.subscribe("bag", json!({})).await;
        traders.push(Trader { bot, bag, accepted: Vec::new(), failures: 0, in_doubt: Vec::new() });
    }
    let bots = Bots::start(traders);
    stage.kill_servers_under(&bots).await;
    let traders = bots.stop().await;
    let counts = stage.finish().await;

    let (trades, failures) =
        traders.iter().fold((0, 0), |sum, it| (sum.0 + it.accepted.len(), sum.1 + it.failures));
    println!("{trades} trades, {failures} failures, {counts}");
    assert!(trades > 0 && failures > 0);
    let possible = possible_accounts(&traders);
    let has_settled = async || {
        let (players, items) = (stage.table("player").await, stage.table("item").await);
        let free = |key: Key| {
            items.values().filter(|it| it["at"]["key"] == key.0 && it["inEscrow"] == false).count()
        };
        let account = |(key, row): (&Key, &Json)| (*key, (row["gold"].as_i64().unwrap(), free(*key) as i64));
        (items.len() as u64 == 3 * PLAYERS && possible.contains(&players.iter().map(account).collect()))
            .then_some(())
    };
    eventually(&format!("the players to have one of {possible:?}"), has_settled).await;

    let names_match = async || {
        let players = stage.table("player").await;
        let named: Vec<_> = players
            .values()
            .filter_map(|it| Some((it["name"].as_str()?.to_lowercase(), it["id"].as_u64())))
            .collect();
        assert_eq!(
            BTreeMap::from_iter(named.clone()).len(),
            named.len(),
            "two players share a name: {named:?}"
        );
        let mut holders: Vec<_> =
            stage.table("takenName").await.values().map(|it| it["by"].as_u64()).collect();
        holders.sort_unstable();
        (!named.is_empty() && named.iter().map(|(_, key)| key).eq(&holders)).then_some(())
    };
    eventually("each taken name to be some player's", names_match).await;
}
