//! `links.toml`: bad links, absences and tokens. Its own expectations cover the resnapshots and the rate.

use crate::support::{Bot, Run, share};
use std::sync::LazyLock;
use zonedb_bench::diary::Ending;
use zonedb_checker::Event;
use zonedb_model::{Position, ShardId};
use zonedb_protocol::{ClientMessage, Hello, ServerMessage};

static RUN: LazyLock<Run> = LazyLock::new(|| Run::of("links"));

/// Those from time 0 on.
fn hellos(bot: &Bot) -> Vec<(f64, Hello)> {
    let hello =
        |(at, message)| if let ClientMessage::Hello(hello) = message { Some((at, *hello)) } else { None };
    bot.sent().filter_map(hello).filter(|(at, _)| *at >= 0.0).collect()
}

fn frames(bot: &Bot) -> Vec<(f64, Position)> {
    let frame = |(at, event): (_, Event)| match event {
        Event::Received(message) => match &*message {
            ServerMessage::Frame(frame) => Some((RUN.time(at), frame.frontier.get(ShardId(0))?)),
            _ => None,
        },
        _ => None,
    };
    bot.transcript.events().filter_map(frame).collect()
}

/// When each answered call was scheduled, and how long it took.
fn acks(group: &str) -> Vec<(f64, f64)> {
    let calls = RUN.group(group).into_iter().flat_map(|bot| &bot.diary.calls);
    calls
        .map(|call| (RUN.time(call.scheduled), (call.answered.unwrap() - call.scheduled).as_secs_f64()))
        .collect()
}

#[test]
fn a_link_adds_its_round_trip_and_jitter() {
    let far = acks("far");
    assert!(far.iter().all(|(_, took)| *took >= 0.2) && share(&far, |(_, took)| *took > 0.27) > 0.5);
}

#[test]
fn a_link_can_be_set_for_a_while() {
    let (slowed, usual): (Vec<_>, Vec<_>) =
        acks("roaming").into_iter().partition(|(at, _)| (10.0..14.0).contains(at));
    assert_eq!(share(&slowed, |(_, took)| *took >= 0.4), 1.0);
    assert!(
        usual.iter().any(|(at, took)| *at < 10.0 && *took < 0.4)
            && usual.iter().any(|(at, took)| *at > 15.0 && *took < 0.4)
    );
}

#[test]
fn a_stalled_bot_keeps_sending_and_keeps_its_connection() {
    for bot in RUN.group("stalling") {
        let frames = frames(&bot);
        let stall = frames
            .windows(2)
            .map(|pair| pair[0].0..pair[1].0)
            .find(|gap| gap.start > 0.0 && gap.end - gap.start > 2.5)
            .unwrap();
        assert!(bot.sent().filter(|(at, _)| stall.contains(at)).count() >= 4);
        assert!(hellos(&bot).iter().all(|(at, _)| !stall.contains(at)));
    }
}

#[test]
fn schedules_pause_while_offline_and_a_second_disconnect_changes_nothing() {
    for bot in RUN.group("brief") {
        let expected: Vec<_> = (0..20).chain(30..220).map(|tenths| f64::from(tenths) / 10.0).collect();
        assert_eq!(bot.schedule(), expected);
        assert!(hellos(&bot)[0].1.token.is_some());
    }
}

#[test]
fn a_token_can_expire_and_renewals_wait_meanwhile() {
    for bot in RUN.group("expired") {
        assert!(bot.diary.resnapshots.len() == 1 && RUN.time(bot.diary.resnapshots[0]) >= 20.0);
        assert!(
            !bot.diary
                .subscribes
                .iter()
                .any(|(asked, ready)| RUN.time(*asked) < 20.0 && RUN.time(ready.unwrap()) > 20.0)
        );
    }
}

#[test]
fn a_token_can_be_discarded_or_rewound() {
    for bot in RUN.group("forgetful") {
        assert!(hellos(&bot)[0].1.token.is_none());
        assert!(bot.diary.subscribes.iter().any(|(asked, _)| RUN.time(*asked) == 3.0));
    }
    for bot in RUN.group("rewound") {
        let (returned, hello) = hellos(&bot).into_iter().find(|(at, _)| *at >= 6.5).unwrap();
        let held = |by: f64| frames(&bot).into_iter().rfind(|(at, _)| *at < by).unwrap().1;
        let offered = hello.token.unwrap().frontier.get(ShardId(0)).unwrap();
        assert!(held(4.0) <= offered && offered < held(returned));
    }
}

#[test]
fn only_a_silent_disconnect_leaves_its_connection_open() {
    assert_eq!(RUN.report["incidents"]["connection left open and unread"], 3);
}

#[test]
fn an_offline_group_plays_only_while_it_is_connected() {
    for bot in RUN.group("visitors") {
        assert_eq!(bot.schedule(), (8..20).map(|halves| f64::from(halves) / 2.0).collect::<Vec<_>>());
        assert!(bot.sent().all(|(at, _)| at >= 4.0) && !frames(&bot).is_empty());
    }
}

#[test]
fn an_unanswered_call_is_sent_again_only_with_retry() {
    let fate = |bot: &Bot| {
        let attempts = bot.attempts("move").iter().filter(|(at, _)| *at == 4.0).count();
        (attempts > 1, bot.diary.calls[4].ending)
    };
    assert!(RUN.group("patient").iter().all(|bot| fate(bot) == (true, Ending::Committed)));
    assert!(RUN.group("hasty").iter().all(|bot| fate(bot) == (false, Ending::Unknown)));
    assert!(RUN.report["totals"]["failed"].as_f64().unwrap() > 0.0);
}
