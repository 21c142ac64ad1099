//! Queries that a column aims, and queries with a limit. `Stage::finish` checks every frame against the logs.

use crate::harness::bots::{Bot, Bots, Plays, any_of, below};
use crate::harness::stage::*;
use crate::harness::{Player, eventually};
use crate::ticks::code_of;
use serde_json::json;
use zonedb_checker::Event as Recorded;
use zonedb_client::Event;
use zonedb_model::{Key, Value};
use zonedb_protocol::{Answer, ErrorCode, ServerMessage, SubscriptionId};
use zonedb_script::Sources;

const GAME: &str = r#"
export const card = table({ id: t.key(), at: t.position(), room: t.key().optional(), friends: t.list(t.key()) });
export const room = table({ id: t.key(), at: t.position() });
export const note = table({ id: t.key(), at: t.owner(room), text: t.string() });

export const enter = call(card, { room: t.key().optional(), friends: t.list(t.key()) }, (ctx, args) => {
  if (ctx.get(card, ctx.key)) ctx.update(card, ctx.key, args);
  else ctx.insert(card, { id: ctx.key, at: { x: 50, y: 50 }, ...args });
});
export const post = call(room, { room: t.key(), text: t.string(), copies: t.u32() }, (ctx, { text, copies }) => {
  if (!ctx.get(room, ctx.key)) ctx.insert(room, { id: ctx.key, at: { x: 250, y: 250 } });
  for (let copy = 0; copy < copies; copy++) ctx.insert(note, { at: { owner: ctx.key }, text });
}).addressedTo("room");

export const board = query({}, (q) => q.from(note).ownedBy(room, q.row(card, q.caller).room));
export const friends = query({}, (q) => q.from(player).keys(q.row(card, q.caller).friends));
export const first = query({}, (q) => q.from(note).ownedBy(room, 7).orderBy("text").limit(3));
"#;

const ROOM: Value = Value::Int(7);

fn enter(room: Value, friends: impl IntoIterator<Item = Key>) -> (&'static str, zonedb_model::Cells) {
    request("enter", [room, Value::List(friends.into_iter().map(|key| Value::Int(key.0 as i64)).collect())])
}

fn post(text: &str, copies: i64) -> (&'static str, zonedb_model::Cells) {
    request("post", [ROOM, Value::Text(text.into()), Value::Int(copies)])
}

async fn holds(player: &Player, subscription: SubscriptionId, count: usize) {
    let rows = |core: &zonedb_client::Core| Some(core.rows(subscription)?.iter().count());
    player.until("to have that many rows", |state| (rows(&state.core) == Some(count)).then_some(())).await;
}

/// Whether any frame that the player has ever received has this text in it.
fn was_sent(player: &Player, text: &str) -> bool {
    player.transcript().events().any(|(_, event)| {
        let Recorded::Received(message) = event else { return false };
        let ServerMessage::Frame(frame) = &*message else { return false };
        frame.sections.iter().any(|it| it.ops.0.windows(text.len()).any(|bytes| bytes == text.as_bytes()))
    })
}

fn was_reset(player: &Player) -> bool {
    player.transcript().events().any(|(_, event)| {
        let Recorded::Received(message) = event else { return false };
        matches!(&*message, ServerMessage::Frame(frame) if frame.reset.is_some())
    })
}

#[tokio::test]
async fn no_old_token_shows_a_former_member_anything_more() {
    let mut stage = Stage::with_calls(GAME).await;
    let (writer, member) = (stage.player(at(250, 250)).await, stage.player(at(50, 50)).await);
    writer.commit(post("welcome", 1)).await;
    let board = member.subscribe(request("board", [])).await;
    let before_joining = member.act(|core, _| core.save());
    member.commit(enter(ROOM, [])).await;
    holds(&member, board, 1).await;
    let as_a_member = member.act(|core, _| core.save());
    member.go_offline();

    // There are more changes than one frame takes on either side of the card's change. A member is owed the first.
    for _ in 0..3 {
        writer.commit(post("in time", 2_000)).await;
    }
    let other_tab = stage.session(member.id().key());
    other_tab.go_online(stage.gateway(0));
    other_tab.commit(enter(Value::Null, [])).await;
    for _ in 0..3 {
        writer.commit(post("secret", 2_000)).await;
    }
    for (gateway, token) in [(0, &as_a_member), (1, &as_a_member), (0, &before_joining)] {
        member.act(|core, _| core.restore(token.clone()));
        member.go_online(stage.gateway(gateway));
        // A snapshot comes only once the stream has passed all that it was away for.
        let friends = member.subscribe(request("friends", [])).await;
        holds(&member, friends, 0).await;
        holds(&member, board, 0).await;
        // Earlier rounds' subscriptions are not in the token, so the library does not call this a resume.
        assert!(!was_reset(&member));
        member.go_offline();
    }
    assert!(was_sent(&member, "welcome") && was_sent(&member, "in time") && !was_sent(&member, "secret"));

    member.go_online(stage.gateway(1));
    member.commit(enter(ROOM, [])).await;
    holds(&member, board, 12_001).await;
    stage.finish().await;
}

#[tokio::test]
async fn a_list_column_is_followed_key_by_key_until_it_is_too_long() {
    let mut stage = Stage::with_calls(GAME).await;
    let (near, far) = (stage.player(at(50, 50)).await, stage.player(at(250, 250)).await);
    let watcher = stage.player(at(150, 50)).await;
    let friends = watcher.subscribe(request("friends", [])).await;
    watcher.commit(enter(Value::Null, [near.id().key()])).await;
    watcher.sees_at(friends, &near, at(50, 50)).await;
    let walking = near.keep_calling(vec![walk(at(105, 50)), walk(at(95, 50))]);
    watcher.commit(enter(Value::Null, [near.id().key(), far.id().key(), Key(999)])).await;
    watcher.sees_at(friends, &far, at(250, 250)).await;
    watcher.commit(enter(Value::Null, [far.id().key()])).await;
    holds(&watcher, friends, 1).await;
    drop(walking);

    watcher.commit(enter(Value::Null, (1..=1025).map(Key))).await;
    let failure = |event: &Event| match event {
        Event::SubscriptionFailed { error, .. } => Some(error.code),
        _ => None,
    };
    assert_eq!(watcher.event("the subscription to fail", failure).await, ErrorCode::Limit);
    stage.finish().await;
}

#[tokio::test]
async fn the_rust_client_sorts_a_result_with_a_limit() {
    let stage = Stage::with_calls(GAME).await;
    let client = stage.client(Key(77)).await;
    let first = client.subscribe("first", json!({})).await.unwrap();
    for text in ["pear", "fig", "plum", "apple", "lime"] {
        client.call("post", json!({ "room": 7, "text": text, "copies": 1 })).await.unwrap();
    }
    let expected = ["apple", "fig", "lime"].map(|text| Some(Value::Text(text.into())));
    let is_sorted = || first.sorted("note").iter().map(|row| row.get("text")).eq(expected.clone());
    eventually("the first three", async || is_sorted().then_some(())).await;
}

/// What the guild guide lacks for bots that travel and trade.
const BAZAAR: &str = r#"
export const walk = call(player, { to: t.point() }, (ctx, { to }) => ctx.update(player, ctx.key, { at: to }));
export const rename = call(player, { name: t.string() }, (ctx, { name }) => ctx.update(player, ctx.key, { name }));
export const listing = table({ id: t.key(), at: t.owner(player), price: t.u32() });
export const offer = call(player, { price: t.u32() }, (ctx, { price }) => ctx.insert(listing, { at: { owner: 1 }, price }));
export const buy = call(player, { from: t.key(), listing: t.key() }, (ctx, args) => ctx.delete(listing, args.listing))
  .addressedTo("from");
export const cheapest = query({}, (q) => q.from(listing).ownedBy(player, 1).orderBy("price").limit(5));
export const firstNames = query({}, (q) => q.from(player).within(150).of(player, q.caller).orderBy("name").limit(3));
"#;

const MEMBERS: u64 = 8;

struct Member {
    bot: Bot,
    /// The guild that it leads, if any, and all guilds.
    own: Option<i64>,
    guilds: Vec<i64>,
    cheapest: SubscriptionId,
}

impl Plays for Member {
    async fn take_turn(&mut self) -> bool {
        let (name, args) = match (below(10), self.own, any_of(&self.bot.rows(self.cheapest, "listing"))) {
            (0..2, _, _) => ("walk", json!({ "to": { "x": below(300), "y": below(300) } })),
            (2, _, _) => ("rename", json!({ "name": below(100).to_string() })),
            (3..5, _, _) => ("offer", json!({ "price": below(1_000) })),
            (5, _, Some(listing)) => ("buy", json!({ "from": 1, "listing": listing["id"] })),
            (6.., Some(guild), _) => (
                "setMember",
                json!({ "guild": guild, "who": 3 + below(MEMBERS - 2), "member": below(2) == 0 }),
            ),
            _ => ("say", json!({ "guild": any_of(&self.guilds), "text": "hello" })),
        };
        self.bot.call(name, args).await.position().is_some()
    }
}

#[tokio::test]
async fn guilds_and_a_travelling_market_show_the_right_rows_while_servers_are_killed() {
    let source = code_of(include_str!("../../../../docs/guides/guild.md")) + BAZAAR;
    let mut stage =
        Stage::for_bots(zonedb_script::compile(&Sources::single(&source), None).unwrap(), GRID).await;
    let mut members = Vec::new();
    for key in 1..=MEMBERS {
        let bot = stage.bot(Key(key));
        bot.insist("join", json!({ "name": "new", "at": { "x": 35 * key, "y": 35 * key } })).await;
        let founded = if key <= 2 { bot.insist("found", json!({})).await } else { Answer::Unknown };
        let own = if let Answer::Committed { value, .. } = founded { value.as_int() } else { None };
        for query in ["chat", "roster", "firstNames"] {
            bot.subscribe(query, json!({})).await;
        }
        let cheapest = bot.subscribe("cheapest", json!({})).await;
        members.push(Member { bot, own, guilds: Vec::new(), cheapest });
    }
    let guilds: Vec<_> = members.iter().filter_map(|member| member.own).collect();
    members.iter_mut().for_each(|member| member.guilds.clone_from(&guilds));
    let bots = Bots::start(members);
    stage.kill_servers_under(&bots).await;
    bots.stop().await;
    let counts = stage.finish().await;
    println!("{counts}");
    assert!(!stage.table("line").await.is_empty() && counts.resumes > 0, "{counts}");
}
