//! The router's own bookkeeping. What it does for clients is tested from outside.

use super::*;
use crate::effects::Effect;
use std::collections::BTreeSet;
use zonedb_format::map::{Holds, Map, MapUpdate, Member};
use zonedb_format::request::Call;
use zonedb_model::{CallId, Cells, Key, SessionId, TableId, Timestamp};

/// Its first attempt has just been sent.
fn one_request() -> (Context, Router) {
    let mut cx = crate::testing::context();
    let (mut router, row) = (Router::new(cx.map().world.grid), RowId::new(TableId(0), Key(1)));
    cx.cluster.reach(cx.now, NodeId(1), &mut cx.effects);
    cx.cluster.on_pong(cx.now, NodeId(1), 1, None, &mut cx.effects);
    router.start(&mut cx, ClientId { slot: 0, serial: 1 }, row, Ask::Locate(row));
    (cx, router)
}

/// Upkeep once retried a late request as well as its pause did, and each of those paused it again. A gateway with
/// many late calls came to do nothing but end pauses.
#[test]
fn a_request_that_cannot_be_sent_has_one_pause_however_long_it_waits() {
    let (mut cx, mut router) = one_request();
    // No node is heard from again, so its one attempt stays open.
    for _ in 0..100 {
        cx.now = cx.now + Duration::from_millis(50);
        cx.cluster.poll(cx.now, &mut cx.effects);
        router.poll(&mut cx);
        router.upkeep(&mut cx);
    }
    assert_eq!((router.len(), router.pauses.len()), (1, 1));
}

/// Asking every 40 ms, gateways gave a node that ran 30,000 calls a second 290,000 more to decline.
#[test]
fn an_overloaded_node_that_may_hold_an_attempt_is_not_pressed() {
    let (mut cx, mut router) = one_request();
    let mut attempts = 0;
    for _ in 0..390 {
        for effect in std::mem::take(&mut cx.effects.0) {
            let Effect::Send(_, Message::Request(Request { ticket, .. })) = effect else { continue };
            attempts += 1;
            if attempts > 1 {
                router.on_reply(&mut cx, Reply::new(ticket, Err(Decline::Overloaded)));
            }
        }
        cx.now = cx.now + Duration::from_millis(10);
        router.poll(&mut cx);
        router.upkeep(&mut cx);
    }
    assert_eq!((router.len(), attempts), (1, 8));
}

/// Calls once piled up behind one that a flooded node had declined, and were answered after 10 s.
#[test]
fn an_overloaded_shard_is_sent_no_more_of_a_clients_calls_for_a_while() {
    let (mut cx, mut router) = one_request();
    let call = |cx: &mut Context, router: &mut Router, slot, number| {
        let call = Call {
            id: CallId { caller: Key(slot as u64), session: SessionId(1), number },
            row: RowId::new(TableId(0), Key(1)),
            name: "".into(),
            args: Cells::default(),
            after: None,
            arrival: None,
            settled_below: 0,
            born: Timestamp(0),
            searched: None,
            game_version: 1,
            claims: None,
        };
        cx.effects.0.clear();
        router.start(cx, ClientId { slot, serial: 1 }, call.row, Ask::Call(call));
        cx.effects.0.drain(..).find_map(|effect| match effect {
            Effect::Send(_, Message::Request(request)) => Some(request.ticket),
            _ => None,
        })
    };
    let [first, second] = [1, 2].map(|number| call(&mut cx, &mut router, 0, number).unwrap());
    router.on_reply(&mut cx, Reply::new(second, Err(Decline::Early)));
    assert!((3..=100).all(|number| call(&mut cx, &mut router, 0, number).is_none()));
    router.on_reply(&mut cx, Reply::new(first, Err(Decline::Overloaded)));
    assert_eq!(call(&mut cx, &mut router, 0, 101), None);
    let refused = std::iter::from_fn(|| router.next_finished());
    assert_eq!(refused.filter(|it| matches!(it.result, Err(Refusal::Overloaded))).count(), 101);

    assert!(call(&mut cx, &mut router, 1, 1).is_some(), "another client's call to the row is sent");
    cx.now = cx.now + BACKOFF;
    assert!(call(&mut cx, &mut router, 0, 102).is_some());

    // Its line is then kept short for a while, or the node would soon have to refuse a long one again.
    assert_eq!((103..200).filter_map(|number| call(&mut cx, &mut router, 0, number)).count(), 31);
    cx.now = cx.now + WINDOW_LASTS;
    assert!((200..300).all(|number| call(&mut cx, &mut router, 0, number).is_some()));
}

#[test]
fn a_search_asks_for_a_bounded_number_of_rows_and_leaves_none_out() {
    let mut cx = crate::testing::context();
    let mut map = cx.map().clone();
    map.nodes.insert(NodeId(1), Member::new("", "", Holds::Both));
    assert!(cx.cluster.on_map(MapUpdate::Whole(Map { version: 2, ..map }.into())));
    let mut router = Router::new(cx.map().world.grid);
    let rows: BTreeSet<_> = (0..2000).map(|key| RowId::new(TableId(0), Key(key))).collect();
    for &row in &rows {
        router.start(&mut cx, ClientId { slot: 0, serial: 1 }, row, Ask::Locate(row));
    }
    let mut asked = Vec::new();
    while asked.len() < rows.len() {
        assert!(cx.now < Moment(0) + Duration::from_secs(5));
        cx.now = cx.now + Duration::from_millis(10);
        router.search(&mut cx);
        for effect in cx.effects.0.drain(..) {
            let Effect::Send(_, Message::FindRows(rows)) = effect else { continue };
            asked.extend(rows);
        }
        let searching_ms = (cx.now - Moment(400_000)).as_millis() as usize;
        assert!(asked.len() * 1000 <= searching_ms * 640, "{} rows after {searching_ms} ms", asked.len());
    }
    assert_eq!(BTreeSet::from_iter(asked), rows);
}

#[test]
fn a_row_is_searched_for_only_once_its_shard_has_stopped_answering_for_others() {
    let (mut cx, mut router) = one_request();
    let mut map = cx.map().clone();
    map.nodes.insert(NodeId(1), Member::new("", "", Holds::Both));
    assert!(cx.cluster.on_map(MapUpdate::Whole(Map { version: 2, ..map }.into())));
    let (other, mut first_search) = (RowId::new(TableId(0), Key(2)), None);
    for millis in (100..=2000).step_by(100) {
        cx.now = Moment(millis * 1000);
        cx.effects.0.clear();
        if millis <= 1200 {
            router.start(&mut cx, ClientId { slot: 1, serial: 1 }, other, Ask::Locate(other));
            let outcome = Outcome::Committed(zonedb_model::Value::Bool(true));
            let answer = Answer::Done { shard: ShardId(0), position: Position(1), outcome };
            router.on_reply(&mut cx, Reply::new(router.latest() << ATTEMPT_BITS | 1, Ok(answer)));
        }
        router.search(&mut cx);
        if cx.effects.0.iter().any(|effect| matches!(effect, Effect::Send(_, Message::FindRows(_)))) {
            first_search.get_or_insert(millis);
        }
    }
    assert_eq!(first_search, Some(1700));
}

/// Such a call once ended unknown, because one of its attempts was always under way when its time ran out.
#[test]
fn a_request_whose_every_attempt_is_declined_is_refused_however_slow_the_node() {
    for delay in [20, 200, 450, 600, 900, 1400].map(Duration::from_millis) {
        // The row's other requests may be getting through meanwhile.
        for is_row_answering in [false, true] {
            let (mut cx, mut router) = one_request();
            let mut replies = VecDeque::new();
            while router.len() > 0 {
                for effect in std::mem::take(&mut cx.effects.0) {
                    let Effect::Send(_, Message::Request(request)) = effect else { continue };
                    replies.push_back((cx.now + delay, request.ticket));
                }
                cx.now = cx.now + Duration::from_millis(10);
                if is_row_answering {
                    router.routes.values_mut().for_each(|route| route.answered = cx.now);
                }
                cx.cluster.on_pong(cx.now, NodeId(1), 1, None, &mut cx.effects);
                router.poll(&mut cx);
                router.upkeep(&mut cx);
                while let Some((_, ticket)) = replies.pop_front_if(|(due, _)| *due <= cx.now) {
                    router.on_reply(&mut cx, Reply::new(ticket, Err(Decline::Early)));
                }
            }
            assert!(router.next_finished().unwrap().result.is_err(), "{delay:?} {is_row_answering}");
        }
    }
}

/// The call has taken effect, so a refusal would break C1, whatever its shard says afterwards.
#[test]
fn the_wait_for_an_exchange_is_never_refused_and_ends_as_unknown() {
    for decline in [Decline::Overloaded, Decline::NotWriter(Some(NodeId(1))), Decline::Limit(Limit::LogBytes)]
    {
        let (mut cx, _) = one_request();
        let (mut router, began) = (Router::new(cx.map().world.grid), cx.now);
        let call = CallId { caller: Key(1), session: SessionId(1), number: 1 };
        let ask = Ask::Await { call, site: CallSite { shard: ShardId(0), position: Position(1) } };
        cx.effects.0.clear();
        router.start(&mut cx, ClientId { slot: 0, serial: 1 }, RowId::new(TableId(0), Key(1)), ask);
        while router.len() > 0 {
            for effect in std::mem::take(&mut cx.effects.0) {
                let Effect::Send(_, Message::Request(Request { ticket, .. })) = effect else { continue };
                router.on_reply(&mut cx, Reply::new(ticket, Err(decline.clone())));
            }
            cx.now = cx.now + Duration::from_millis(10);
            router.poll(&mut cx);
            router.upkeep(&mut cx);
        }
        assert!(matches!(router.next_finished().unwrap().result, Ok(Answer::Unknown)), "{decline:?}");
        assert!(cx.now - began > AWAIT_FOR, "{decline:?}");
    }
}

#[test]
fn a_client_that_names_new_rows_all_the_time_keeps_no_other_clients_row_from_being_searched_for() {
    let mut cx = crate::testing::context();
    let mut map = cx.map().clone();
    map.nodes.insert(NodeId(1), Member::new("", "", Holds::Both));
    assert!(cx.cluster.on_map(MapUpdate::Whole(Map { version: 2, ..map }.into())));
    let mut router = Router::new(cx.map().world.grid);
    let locate = |cx: &mut Context, router: &mut Router, slot, key| {
        let row = RowId::new(TableId(0), Key(key));
        router.start(cx, ClientId { slot, serial: 1 }, row, Ask::Locate(row));
        row
    };
    let mut honest: BTreeSet<_> =
        (1..=40).map(|slot| locate(&mut cx, &mut router, slot, (1 << 50) + slot as u64)).collect();
    for round in 0..8 {
        (0..100).for_each(|key| _ = locate(&mut cx, &mut router, 0, round * 100 + key));
        cx.now = cx.now + Duration::from_millis(100);
        router.search(&mut cx);
        for effect in cx.effects.0.drain(..) {
            let Effect::Send(_, Message::FindRows(rows)) = effect else { continue };
            honest.retain(|row| !rows.contains(row));
        }
    }
    assert_eq!(honest, BTreeSet::new());
}

fn start_call(cx: &mut Context, router: &mut Router, number: u64) {
    let call = Call {
        id: CallId { caller: Key(1), session: SessionId(1), number },
        row: RowId::new(TableId(0), Key(1)),
        name: "".into(),
        args: Cells::default(),
        after: None,
        arrival: None,
        settled_below: 0,
        born: Timestamp(0),
        searched: None,
        game_version: 1,
        claims: None,
    };
    router.start(cx, ClientId { slot: 0, serial: 1 }, call.row, Ask::Call(call));
}

/// The tickets of the calls that have been sent since this was last called.
fn take_tickets(cx: &mut Context) -> Vec<u64> {
    let ticket = |effect| match effect {
        Effect::Send(_, Message::Request(Request { ticket, ask: Ask::Call(_), .. })) => Some(ticket),
        _ => None,
    };
    cx.effects.0.drain(..).filter_map(ticket).collect()
}

/// Each upkeep may find an attempt under way. The client would then be handed over with its call's outcome unknown (C8).
#[test]
fn a_call_that_was_under_way_when_its_client_was_given_up_is_refused_at_its_next_decline() {
    for is_declined in [true, false] {
        let (mut cx, mut router) = one_request();
        start_call(&mut cx, &mut router, 1);
        router.refuse_calls_of(&mut cx, &FastSet::from_iter([ClientId { slot: 0, serial: 1 }]));
        assert!(router.next_finished().is_none(), "it may have taken effect");
        let done =
            Answer::Done { shard: ShardId(0), position: Position(1), outcome: Outcome::Failed("".into()) };
        let result = if is_declined { Err(Decline::NotWriter(None)) } else { Ok(done) };
        let ticket = take_tickets(&mut cx)[0];
        router.on_reply(&mut cx, Reply::new(ticket, result));
        assert_eq!(router.next_finished().map(|it| it.result.is_err()), Some(is_declined));
    }
}

/// They once were, which made 188,000 requests for 2,000 answers.
#[test]
fn the_calls_behind_a_declined_one_are_not_sent_again_with_each_of_its_attempts() {
    let (mut cx, mut router) = one_request();
    (1..=10).for_each(|number| start_call(&mut cx, &mut router, number));
    let mut attempts = BTreeSet::new();
    for _ in 0..40 {
        for ticket in take_tickets(&mut cx) {
            attempts.insert(ticket);
            router.on_reply(&mut cx, Reply::new(ticket, Err(Decline::Early)));
        }
        cx.now = cx.now + Duration::from_millis(10);
        router.poll(&mut cx);
    }
    let head = attempts.first().unwrap() >> ATTEMPT_BITS;
    let behind = attempts.iter().filter(|ticket| **ticket >> ATTEMPT_BITS != head).count();
    assert!(behind == 9 && attempts.len() > 15, "{behind} of {} attempts", attempts.len());
}

/// Bug calls-1001.
#[test]
fn a_row_that_keeps_leaving_is_chased_until_a_request_has_got_ahead_of_it() {
    let (mut cx, mut router) = one_request();
    let mut decline = |seq: u64| {
        let sent = |cx: &mut Context| {
            cx.effects.0.drain(..).find_map(|effect| match effect {
                Effect::Send(_, Message::Request(request)) => Some(request),
                _ => None,
            })
        };
        let at_once = sent(&mut cx);
        let has_paused = at_once.is_none();
        let request = at_once.unwrap_or_else(|| {
            cx.now = router.next_pause().unwrap();
            router.poll(&mut cx);
            sent(&mut cx).unwrap()
        });
        let awaiting = Some(Receipt { from: request.shard, seq: zonedb_model::Seq(seq) });
        let why = if seq == 8 {
            Decline::NotArrived
        } else {
            Decline::Elsewhere { shard: request.shard, awaiting }
        };
        router.on_reply(&mut cx, Reply::new(request.ticket, Err(why)));
        (request.awaiting.is_some_and(|it| it.chase == Chase::Begun), has_paused)
    };
    let (chases, pauses): (Vec<_>, Vec<_>) = (1..=9).map(&mut decline).unzip();
    assert_eq!(chases, [false, false, false, true, true, true, true, true, false]);
    assert_eq!(pauses, [false, false, false, false, false, false, true, false, true]);
}

/// Each answer takes 400 ms, and names the envelope that `seq_at` gives. Returns how many are followed, out of five.
fn hops_followed(seq_at: fn(u64) -> u64) -> u64 {
    let (mut cx, mut router) = one_request();
    for hop in 0..5 {
        let ticket = cx.effects.0.drain(..).find_map(|effect| match effect {
            Effect::Send(_, Message::Request(request)) => Some(request.ticket),
            _ => None,
        });
        cx.now = cx.now + Duration::from_millis(400);
        let awaiting = Some(Receipt { from: ShardId(0), seq: zonedb_model::Seq(seq_at(hop)) });
        let decline = Decline::Elsewhere { shard: ShardId(0), awaiting };
        router.on_reply(&mut cx, Reply::new(ticket.unwrap(), Err(decline)));
        if router.next_finished().is_some() {
            return hop;
        }
        cx.now = cx.now + LONGEST_PAUSE;
        router.poll(&mut cx);
    }
    5
}

/// Bug calls-2900. Each answer leads on to the row, so no shard has stopped.
#[test]
fn a_request_that_slow_shards_keep_leading_on_is_not_refused() {
    assert_eq!(hops_followed(|hop| hop + 1), 5);
}

#[test]
fn one_that_they_lead_in_a_circle_is() {
    assert!(hops_followed(|_| 1) < 5);
}

/// A request keeps coming too early for a row, and then too late. The row stops moving after `moves` milliseconds, on its
/// way to a zone that never takes it. Returns after how many the request is refused.
fn refusal_after_a_chase(moves: u64) -> u64 {
    let (mut cx, mut router) = one_request();
    let mut is_early = true;
    let is_refused = |millis: &u64| {
        cx.now = cx.now + Duration::from_millis(1);
        for effect in std::mem::take(&mut cx.effects.0) {
            let Effect::Send(_, Message::Request(Request { ticket, shard, .. })) = effect else { continue };
            is_early = !is_early || *millis > moves;
            let awaiting = Some(Receipt { from: shard, seq: zonedb_model::Seq(*millis) });
            let decline = if is_early { Decline::NotArrived } else { Decline::Elsewhere { shard, awaiting } };
            router.on_reply(&mut cx, Reply::new(ticket, Err(decline)));
        }
        router.poll(&mut cx);
        router.next_finished().is_some()
    };
    (0..20_000).find(is_refused).unwrap()
}

/// Bug proof-4. Nearly all the time goes in pauses, since the answers are quick.
#[test]
fn a_request_is_refused_only_once_its_row_has_stopped_moving() {
    for moves in [0, 1000, 4000] {
        let refused = refusal_after_a_chase(moves);
        assert!((moves + 1000..moves + 1600).contains(&refused), "{refused} ms, for {moves} ms of moves");
    }
    assert!(refusal_after_a_chase(u64::MAX) < GIVE_UP_AFTER.as_millis() as u64);
}

/// Bug core-3. Each call moves the row, which takes 5 ms to arrive. An attempt is answered in a millisecond.
#[test]
fn a_long_line_of_calls_that_each_cross_a_border_runs_at_the_pace_of_the_crossings() {
    let (mut cx, mut router) = one_request();
    (1..=800).for_each(|number| start_call(&mut cx, &mut router, number));
    let (began, mut moves, mut arrives) = (cx.now, 0, cx.now);
    while !router.tails.is_empty() {
        cx.now = cx.now + Duration::from_millis(1);
        for effect in std::mem::take(&mut cx.effects.0) {
            let Effect::Send(_, Message::Request(Request { ticket, shard, awaiting, ask: Ask::Call(call) })) =
                effect
            else {
                continue;
            };
            let receipt = Receipt { from: shard, seq: zonedb_model::Seq(moves) };
            let result = if awaiting.is_none_or(|it| it.receipt != receipt) {
                Err(Decline::Elsewhere { shard, awaiting: Some(receipt) })
            } else if cx.now < arrives {
                Err(Decline::NotArrived)
            } else if call.id.number != moves + 1 {
                Err(Decline::Early)
            } else {
                (moves, arrives) = (moves + 1, cx.now + Duration::from_millis(5));
                Ok(Answer::Done { shard, position: Position(moves), outcome: Outcome::Failed("".into()) })
            };
            router.on_reply(&mut cx, Reply::new(ticket, result));
        }
        router.poll(&mut cx);
        if (cx.now - began).as_millis() % 50 == 0 {
            router.upkeep(&mut cx);
        }
    }
    assert_eq!(moves, 800);
}

/// Repeats an answer for each call, declines the other requests, and lets 10 ms pass.
fn answer_as_followers(cx: &mut Context, router: &mut Router) {
    for effect in std::mem::take(&mut cx.effects.0) {
        let Effect::Send(_, Message::Request(Request { ticket, shard, ask, .. })) = effect else {
            continue;
        };
        let first = Answer::Done { shard, position: Position(1), outcome: Outcome::Failed("".into()) };
        let result = if let Ask::Call(_) = ask { Ok(first) } else { Err(Decline::NotWriter(None)) };
        router.on_reply(cx, Reply { ticket, result, sent: RowsSent::UnknownToFollower });
    }
    cx.now = cx.now + Duration::from_millis(10);
    (1..=3).for_each(|node| cx.cluster.on_pong(cx.now, NodeId(node), 1, None, &mut cx.effects));
    router.poll(cx);
    router.upkeep(cx);
}

/// Bug waits-5.
#[test]
fn answers_that_a_stopped_zone_repeats_put_off_no_refusal() {
    let (mut cx, mut router) = one_request();
    let began = cx.now;
    while router.dispatches.get(1).is_some() {
        assert!(cx.now - began < Duration::from_secs(2), "it is not refused in time");
        start_call(&mut cx, &mut router, 1);
        answer_as_followers(&mut cx, &mut router);
    }
}

/// Bug x-sweep-c8. No decline has shown yet that the zone has stopped.
#[test]
fn a_first_answer_that_a_follower_repeats_late_puts_off_no_refusal() {
    let (mut cx, mut router) = one_request();
    let began = cx.now;
    start_call(&mut cx, &mut router, 1);
    cx.now = cx.now + Duration::from_millis(800);
    while router.dispatches.get(1).is_some() {
        assert!(cx.now - began < Duration::from_secs(2), "it is not refused in time");
        answer_as_followers(&mut cx, &mut router);
    }
}

/// A client calls every `gap` ms for 20 s. The node is `round_trip` ms away, declines the tenth call once, and declines any
/// call whose predecessor it has not run. Returns the last call's wait in ms, and for how many ms the client was declining.
fn after_one_decline(round_trip: u64, gap: u64) -> (u64, u64) {
    let (mut cx, mut router) = one_request();
    let (client, row) = (ClientId { slot: 1, serial: 1 }, RowId::new(TableId(0), Key(2)));
    let (mut replies, mut ran, mut has_declined) = (VecDeque::new(), 0, false);
    let (mut wait, mut declining) = (Duration::ZERO, 0);
    for millis in 0..20_000 {
        cx.now = Moment(millis * 1000);
        cx.cluster.on_pong(cx.now, NodeId(1), 1, None, &mut cx.effects);
        while let Some((_, reply)) = replies.pop_front_if(|(due, _)| *due <= millis) {
            router.on_reply(&mut cx, reply);
        }
        if millis % gap == 0 {
            let call = Call {
                id: CallId { caller: Key(2), session: SessionId(1), number: 1 + millis / gap },
                row,
                name: "".into(),
                args: Cells::default(),
                after: None,
                arrival: None,
                settled_below: 0,
                born: Timestamp(0),
                searched: None,
                game_version: 1,
                claims: None,
            };
            router.start(&mut cx, client, row, Ask::Call(call));
        }
        router.poll(&mut cx);
        if millis % 50 == 0 {
            router.upkeep(&mut cx);
        }
        for effect in cx.effects.0.drain(..) {
            let Effect::Send(_, Message::Request(Request { ticket, ask: Ask::Call(call), .. })) = effect
            else {
                continue;
            };
            let result = if call.id.number == 10 && !std::mem::replace(&mut has_declined, true) {
                Err(Decline::Elsewhere { shard: ShardId(0), awaiting: None })
            } else if call.after > Some(ran) {
                Err(Decline::Early)
            } else {
                ran = call.id.number.max(ran);
                let outcome = Outcome::Committed(zonedb_model::Value::Bool(true));
                Ok(Answer::Done { shard: ShardId(0), position: Position(ran), outcome })
            };
            replies.push_back((millis + round_trip, Reply::new(ticket, result)));
        }
        while let Some(finished) = router.next_finished() {
            assert!(finished.is_done() || finished.client != client);
            wait = cx.now - finished.began;
        }
        declining += u64::from(router.is_declining(client));
    }
    (wait.as_millis() as u64, declining)
}

/// Bugs trails-2 and trails-1. A client that counts as declining is not handed over.
#[test]
fn one_decline_neither_slows_a_clients_later_calls_nor_keeps_it_declining() {
    for (round_trip, gap) in [(80, 33), (25, 16), (300, 100), (300, 10), (40, 1)] {
        let (wait, declining) = after_one_decline(round_trip, gap);
        assert!(wait == round_trip && declining < 1000, "{round_trip}, {gap}: {wait} and {declining} ms");
    }
}
