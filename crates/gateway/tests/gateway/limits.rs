//! What a query with a limit costs on a market of 50,000 listings, in the work that the gateway counts.

use crate::rig::Rig;
use std::time::Duration;
use zonedb_format::Message;
use zonedb_format::feed::{FeedEvent, FeedId, FeedRequest, Outline, Part};
use zonedb_format::log::{Batch, Change, Txn};
use zonedb_format::request::{Answer, Outcome};
use zonedb_model::*;
use zonedb_protocol::{ClientMessage, Op, ServerMessage, Subscription, SubscriptionId};
use zonedb_script::Sources;

const GAME: &str = r#"
import { query, t, table } from "zonedb";
export const market = table({ id: t.key() });
export const listing = table({ id: t.key(), at: t.owner(market), price: t.u32(), kind: t.u32() });
const search = { kind: t.u32().optional(), from: t.u32().optional(), kindAbove: t.u32().optional() };
export const cheapest = query(search, (q, args) =>
  q.from(listing).where("kind", "==", args.kind).where("price", ">=", args.from).where("kind", ">", args.kindAbove)
    .ownedBy(market, 1).orderBy("price").limit(20));
"#;

const LISTINGS: i64 = 50_000;
const KINDS: i64 = 1_000;
/// A slice is 250 µs, and may be overrun by one step.
const POLL_WORK_MAX: Duration = Duration::from_millis(1);

/// The listing with this price, whose key is the same number.
fn listing(price: i64) -> Row {
    let owner = Value::Row(RowId::new(TableId(0), Key(1)));
    let cells = Cells::numbered([owner, Value::Int(price), Value::Int(price % KINDS)]);
    Row { id: RowId::new(TableId(1), Key(price as u64)), cells }
}

struct Market {
    rig: Rig,
    feed: Option<FeedId>,
    position: u64,
}

/// What one event has led to.
#[derive(Debug, Default)]
struct Effort {
    /// The keys of the rows that were added to the result, and of those that were taken out.
    added: Vec<u64>,
    removed: Vec<u64>,
    work: Duration,
    longest_poll: Duration,
}

impl Market {
    fn new() -> Self {
        let game = zonedb_script::compile(&Sources::single(GAME), None).unwrap();
        Self { rig: Rig::new(game.schema, |_| {}), feed: None, position: 0 }
    }

    fn subscribe(&mut self, player: u64, args: [Option<i64>; 3]) -> Effort {
        let args = Cells::numbered(args.map(|arg| arg.map_or(Value::Null, Value::Int)));
        let subscription = Subscription { id: SubscriptionId(1), query: "cheapest".into(), args };
        let client = self.rig.connect(player, None);
        self.rig.gateway.on_client(self.rig.now, client, ClientMessage::Subscribe(subscription));
        self.settle(1_000)
    }

    fn commit(&mut self, change: Change) -> Effort {
        self.commit_all([change])
    }

    fn commit_all(&mut self, changes: impl IntoIterator<Item = Change>) -> Effort {
        self.position += 1;
        let (first, stamp) = (Position(self.position), Stamp(self.position));
        let txns =
            codec::encode(&Txn { stamp, changes: changes.into_iter().collect(), ..Txn::default() }).into();
        let batch = Batch { first, count: 1, stamp, txns, ..Batch::default() };
        self.rig.hear(Message::FeedEvent(FeedEvent::Batch {
            feed: self.feed.unwrap(),
            batch,
            game_version: 1,
        }));
        self.settle(20)
    }

    /// Polls the gateway this many times, and plays the node.
    fn settle(&mut self, polls: usize) -> Effort {
        let mut effort = Effort::default();
        let outcome = Outcome::Committed(Value::Bool(false));
        let found = Answer::Done { shard: ShardId(0), position: Position(self.position), outcome };
        for _ in 0..polls {
            let before = self.rig.gateway.metrics().work_nanos;
            for message in self.rig.pass(Duration::from_millis(1), |_| Ok(found.clone())) {
                let ServerMessage::Frame(frame) = message else { continue };
                for op in frame.sections.iter().flat_map(|section| section.ops.iter()) {
                    match op.unwrap() {
                        Op::Insert { id, .. } | Op::Enter { id, .. } => effort.added.push(id.key().0),
                        Op::Remove { id, .. } | Op::Leave { id } => effort.removed.push(id.key().0),
                        Op::Update { .. } | Op::Event { .. } => unreachable!("listings only come and go"),
                    }
                }
            }
            let work = Duration::from_nanos(self.rig.gateway.metrics().work_nanos - before);
            (effort.work, effort.longest_poll) = (effort.work + work, effort.longest_poll.max(work));
            for request in std::mem::take(&mut self.rig.feed_requests) {
                let FeedRequest::Open { feed, .. } = request else { continue };
                self.feed = Some(feed);
                let rows = Part::Rows((1..=LISTINGS).map(listing).collect());
                for (index, part) in (0..).zip([rows, Part::End(Outline::default())]) {
                    self.rig.hear(Message::FeedEvent(FeedEvent::Part { feed, index, part, game_version: 1 }));
                }
            }
        }
        effort
    }
}

#[test]
fn the_index_is_built_once_in_slices_and_a_change_then_costs_microseconds() {
    let mut market = Market::new();
    let first = market.subscribe(1, [None; 3]);
    assert_eq!(first.added, Vec::from_iter(1..=20));
    assert!(first.work > Duration::from_millis(10) && first.longest_poll <= POLL_WORK_MAX, "{first:?}");

    let beyond = market.commit(Change::Delete(listing(30_000)));
    assert_eq!((&beyond.added[..], &beyond.removed[..]), (&[][..], &[][..]));
    let sold = market.commit(Change::Delete(listing(5)));
    assert_eq!((&sold.added[..], &sold.removed[..]), (&[21][..], &[5][..]));
    let undercut = market.commit(Change::Insert(listing(0)));
    assert_eq!((&undercut.added[..], &undercut.removed[..]), (&[0][..], &[21][..]));
    for effort in [beyond, sold, undercut] {
        println!("{effort:?}");
        assert!(effort.work < Duration::from_micros(25), "{effort:?}");
    }

    let rush = market.commit_all((10_000..14_000).chain([7]).map(|price| Change::Delete(listing(price))));
    println!("{rush:?}");
    assert!(rush.removed == [7] && rush.longest_poll <= POLL_WORK_MAX, "{rush:?}");

    let page = market.subscribe(2, [None, Some(40_000), None]);
    assert_eq!(page.added, Vec::from_iter(40_000..40_020));
    assert!(page.work < Duration::from_micros(500), "{page:?}");
}

#[test]
fn a_test_for_equality_narrows_the_index_and_another_filter_is_scanned_in_slices() {
    let last_kind = Vec::from_iter((1..=20).map(|number| (number * KINDS - 1) as u64));
    for (args, is_indexed) in [([Some(KINDS - 1), None, None], true), ([None, None, Some(KINDS - 2)], false)]
    {
        let mut market = Market::new();
        assert_eq!(market.subscribe(1, args).added, last_kind);
        let mut sold = market.commit(Change::Delete(listing(KINDS - 1)));
        sold.added.extend(market.settle(1_000).added);
        println!("{sold:?}");
        assert_eq!(sold.added, [21 * KINDS as u64 - 1]);
        assert_eq!(sold.work < Duration::from_micros(25), is_indexed, "{sold:?}");
        assert!(sold.longest_poll <= POLL_WORK_MAX, "{sold:?}");
    }
}

#[test]
fn a_guests_list_may_name_as_many_rows_as_a_query_may_follow() {
    let game = r#"
import { query, t, table } from "zonedb";
export const player = table({ id: t.key(), guild: t.key().optional() });
export const guild = table({ id: t.key(), members: t.list(t.key()) });
export const me = query({}, (q) => q.from(player).keys(q.caller));
export const roster = query({}, (q) => q.from(player).keys(q.row(guild, q.row(player, q.caller).guild).members));
"#;
    use zonedb_model::{Key, Value};
    let mut world = crate::logs::World::new(game, |config| config.limits = config.guest_limits);
    let (home, members) = (|key| crate::logs::World::grid().home(Key(key)), (1000..1128).map(Value::Int));
    world.insert(home(7), world.row("guild", 7, &[("members", Value::List(members.collect()))]));
    world.insert(home(1), world.row("player", 1, &[("guild", Value::Int(7))]));
    ["me", "roster"].into_iter().for_each(|query| world.subscribe(query, []));
    world.pass(2);
    assert_eq!(world.frames().flat_map(|frame| &frame.sections).filter(|section| section.fresh).count(), 2);
}

/// Bug x-limit-rank. A history's clues cannot tell tables apart whose ids differ by 64.
#[test]
fn a_limit_is_given_no_change_of_a_table_that_it_does_not_read() {
    use crate::logs::{World, at, text};
    let table =
        |n| format!("export const t{n:02} = table({{ id: t.key(), at: t.position(), text: t.string() }});");
    let game = format!(
        r#"import {{ query, t, table }} from "zonedb"; {}
        export const first = query({{}}, (q) => q.from(t00).within(9).of({{ x: 5, y: 1 }}).orderBy("text").limit(1));"#,
        String::from_iter((0..66).map(table))
    );
    let mut world = World::new(&game, |_| {});
    world.subscribe("first", []);
    world.pass(1);
    for name in (0..66).rev().map(|n| format!("t{n:02}")) {
        world.insert(zonedb_model::ShardId(0), world.row(&name, 1, &[("at", at(5)), ("text", text(&name))]));
    }
    world.pass(1);
    assert_eq!(world.heard(), ["t00"]);
}
