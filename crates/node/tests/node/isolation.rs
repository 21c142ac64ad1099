//! Honest callers play beside abusers, through the node's real backlog. Each test counts calls and bytes.
//! Runs take simulated time: see `Timed` in the rig.

use crate::rig::{GATEWAY, ZONE, ms};
use crate::slow_scripts::World;
use std::collections::BTreeMap;
use zonedb_format::Message;
use zonedb_format::operator::{Order, Response};
use zonedb_format::request::{Decline, Limit, Reply};
use zonedb_format::watchers::Watchers;
use zonedb_model::usage::Account;
use zonedb_model::{GatewayId, Key, ShardId, Value};
use zonedb_node::load::LoadControl;

const PICKY: &str =
    r#"export const picky = call(player, { text: t.string() }, () => { throw new Error("no"); });"#;

const ECHO: &str = r#"import { request } from "zonedb";
export const echo = request({ length: t.u16() }, (ctx, { length }) => "x".repeat(length));
export const shout = call(player, { length: t.u16() }, (ctx, args) => ctx.ask(player, ctx.key, echo, args));"#;

/// What became of one group's calls. None is sent again.
#[derive(Debug, Default)]
struct Tally {
    sent: usize,
    answered: usize,
    declines: Vec<Decline>,
}

/// A world whose calls are counted in two groups.
struct Contest {
    world: World,
    honest: Tally,
    abusers: Tally,
    /// For each call under way, whether it is honest, and how many abusers' calls had been answered when it was sent.
    under_way: BTreeMap<u64, (bool, usize)>,
    /// The most abusers' calls that were answered while one honest call waited.
    most_overtaken: usize,
}

impl Contest {
    fn new(log_bytes: usize) -> Self {
        Self::with(PICKY, log_bytes)
    }

    /// `more` is added to the game.
    fn with(more: &str, log_bytes: usize) -> Self {
        let mut world = World::new(6, more);
        for node in 0..world.rig.hosts.len() {
            world.rig.hosts[node].config.limits.log_bytes = log_bytes;
            world.rig.hosts[node].load = Some(LoadControl::new(ms(1)));
            world.rig.restart(node);
        }
        world.rig.run(ms(5000));
        let (honest, abusers, under_way) = Default::default();
        Self { world, honest, abusers, under_way, most_overtaken: 0 }
    }

    /// The zone's first key is the honest caller's, and the rest are abusers'.
    fn caller(&self, zone: ShardId, index: usize) -> Key {
        self.world.keys(zone).nth(index).unwrap()
    }

    fn send(&mut self, zone: ShardId, index: usize, name: &str, arg: Value) {
        let request = self.world.request_by(self.caller(zone, index), zone, name, &[arg]);
        let (writer, tally) =
            (self.world.writer(zone), if index == 0 { &mut self.honest } else { &mut self.abusers });
        tally.sent += 1;
        self.under_way.insert(request.ticket, (index == 0, self.abusers.answered));
        self.world.rig.hosts[writer].inbox.push((GATEWAY, Message::Request(request)));
    }

    fn run(&mut self, millis: u64) {
        self.world.rig.run(ms(millis));
        for message in std::mem::take(&mut self.world.rig.received) {
            let Message::Reply(Reply { ticket, result, .. }) = message else { continue };
            let Some((is_honest, before)) = self.under_way.remove(&ticket) else { continue };
            if is_honest {
                self.most_overtaken = self.most_overtaken.max(self.abusers.answered - before);
            }
            let tally = if is_honest { &mut self.honest } else { &mut self.abusers };
            match result {
                Ok(_) => tally.answered += 1,
                Err(decline) => tally.declines.push(decline),
            }
        }
    }

    /// The identity and the zone that `ZONE`'s node reports as its heaviest.
    fn heaviest(&mut self) -> [Account; 2] {
        let writer = self.world.writer(ZONE);
        self.world.rig.hosts[writer].load = None;
        let Response::Report(report) = self.world.rig.order(writer, Order::Status) else {
            panic!("no report")
        };
        let accounts = || report.heaviest.iter().map(|consumer| consumer.account);
        [true, false].map(|is_identity| {
            accounts().find(|it| matches!(it, Account::Identity(_)) == is_identity).unwrap()
        })
    }

    /// Every honest call must have run at its first attempt.
    #[track_caller]
    fn finish(&mut self) {
        self.run(600);
        assert!(self.honest.sent > 0 && self.honest.answered == self.honest.sent, "{:?}", self.honest);
    }
}

#[test]
fn a_flooded_zone_keeps_its_writer_busy_and_light_callers_go_first() {
    let mut contest = Contest::new(2 << 30);
    let writer = contest.world.writer(ZONE);
    let neighbour = (1..6).map(ShardId).find(|zone| contest.world.writer(*zone) == writer).unwrap();
    // For 4 s, 100 callers offer three calls of a millisecond each in every millisecond.
    for millisecond in 0..4000 {
        (0..3).for_each(|n| contest.send(ZONE, 1 + (3 * millisecond + n) % 100, "hog", Value::Int(1)));
        if millisecond % 50 == 49 {
            [ZONE, neighbour].into_iter().for_each(|zone| contest.send(zone, 0, "hog", Value::Int(0)));
        }
        contest.run(1);
    }
    assert!(contest.abusers.answered > 3800, "{} calls ran", contest.abusers.answered);
    assert!(contest.abusers.declines.iter().all(|decline| *decline == Decline::Overloaded));
    assert!(contest.most_overtaken <= 25, "{} calls overtook an honest one", contest.most_overtaken);
    contest.finish();
    assert!(contest.under_way.is_empty(), "the backlog outlasted the flood");
    assert_eq!(contest.heaviest()[1], Account::Zone(ZONE));
}

/// brink-2. A gateway that has only watchers in a zone may take any of its replicas for the writer.
#[test]
fn a_zone_whose_watchers_are_late_refuses_its_heavy_callers() {
    for (late, is_refused) in [(0, false), (500, true)] {
        let mut contest = Contest::new(2 << 30);
        let is_follower = |node: &usize| *node != contest.world.writer(ZONE);
        let follower = (0..3).find(is_follower).unwrap();
        let (gateway, lateness) = (GatewayId(2), ms(late));
        let report = Message::Watchers(vec![Watchers {
            gateway,
            zone: ZONE,
            are_guests: false,
            count: 100,
            lateness,
        }]);
        for millisecond in 0..2000 {
            (1..3).for_each(|abuser| contest.send(ZONE, abuser, "hog", Value::Int(0)));
            if millisecond % 100 == 0 {
                contest.send(ZONE, 0, "hog", Value::Int(0));
                contest.world.rig.hosts[follower].inbox.push((GATEWAY, report.clone()));
            }
            contest.run(1);
        }
        contest.finish();
        let refused = contest.abusers.declines.iter().filter(|it| **it == Decline::Overloaded).count();
        assert!(if is_refused { refused > 1000 } else { refused == 0 }, "{refused} were refused");
    }
}

#[test]
fn one_caller_who_makes_a_function_slow_does_not_take_it_from_the_others() {
    let mut contest = Contest::new(2 << 30);
    for step in 0..800 {
        contest.send(ZONE, 1, "hog", Value::Int(20));
        if step % 10 == 0 {
            contest.send(ZONE, 0, "hog", Value::Int(0));
        }
        contest.run(5);
    }
    // A quarter of the 4 s, and the allowance.
    assert!((40..=53).contains(&contest.abusers.answered), "{} slow calls ran", contest.abusers.answered);
    assert!(contest.most_overtaken <= 3, "{} slow calls overtook an honest one", contest.most_overtaken);
    contest.finish();
    assert_eq!(contest.heaviest(), [contest.caller(ZONE, 1).into(), ZONE.into()]);
}

#[test]
fn large_replies_to_small_calls_cannot_fill_a_zones_log() {
    let mut contest = Contest::with(ECHO, 32 << 20);
    // The replies alone would take as much as the log can hold, and each is logged several times.
    for step in 0..2000 {
        contest.send(ZONE, 1, "shout", Value::Int(16_000));
        if step % 10 == 0 {
            contest.send(ZONE, 0, "shout", Value::Int(1));
        }
        contest.run(10);
    }
    contest.finish();
    assert!(contest.abusers.answered > 20, "{} calls ran", contest.abusers.answered);
    assert!(contest.abusers.declines.iter().all(|decline| *decline == Decline::Limit(Limit::LogBytes)));
}

#[test]
fn rejected_calls_cannot_fill_a_zones_log() {
    const LOG_BYTES: usize = 32 << 20;
    let (mut contest, text) = (Contest::new(LOG_BYTES), "x".repeat(8000));
    // For longer than the retention, two callers offer eight times what the log can hold.
    for step in 0..7000 {
        for abuser in [1, 1, 2, 2] {
            contest.send(ZONE, abuser, "picky", Value::Text(text.clone()));
        }
        if step % 10 == 0 {
            contest.send(ZONE, 0, "picky", Value::Text("hello".into()));
        }
        contest.run(10);
        if step % 100 == 0 {
            let retained = contest.world.rig.metrics(contest.world.writer(ZONE)).log_bytes as usize;
            assert!(retained < LOG_BYTES * 3 / 4, "the logs hold {retained} bytes");
        }
    }
    assert!(contest.abusers.answered > 500, "{} calls ran", contest.abusers.answered);
    assert!(contest.abusers.declines.iter().all(|decline| *decline == Decline::Limit(Limit::LogBytes)));
    contest.finish();
}
