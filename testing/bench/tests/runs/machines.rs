//! `majority.toml` and `roles.toml`: every machine event, and every role.

use crate::support::{Run, wait_for};
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_bench::Injury;
use zonedb_bench::diary::{Ending, Interruption};
use zonedb_model::ShardId;

/// A busy server may take this long to heed a switch.
const SLACK: Duration = Duration::from_secs(1);

#[test]
fn a_zone_is_slowed_by_its_followers_and_commits_nothing_without_them() {
    let run = Run::of("majority");
    let faults: Vec<_> = run.recording.injuries.chunk_by(|one, other| one.from == other.from).collect();
    assert_eq!(faults.iter().map(|machines| machines.len()).collect::<Vec<_>>(), [2; 9]);
    for Injury { what, from, until, .. } in faults.iter().map(|machines| &machines[0]) {
        let delay = Duration::from_millis(150);
        let calls = run.bots().flat_map(|bot| &bot.diary.calls);
        let during: Vec<_> =
            calls.filter(|call| call.scheduled > *from + SLACK && call.scheduled + delay < *until).collect();
        assert!(!during.is_empty(), "{what}");
        for call in during.iter().filter(|call| call.ending == Ending::Committed) {
            let earliest = if what.starts_with("slow") { call.scheduled + delay } else { *until };
            assert!(call.answered.unwrap() >= earliest, "{what} at {}: {call:?}", run.time(*from));
        }
    }
    assert!(!run.recording.record.setting.outages.is_empty());
}

#[test]
fn roles_find_their_machines_and_the_rest_are_spared() {
    let mut wiped = String::new();
    let run = Run::watched("roles", |folder| {
        wait_for("the bots", || folder.join("bots1.pid").exists().then_some(()));
        let nodes = (1..=5).map(|number| format!("node{number}"));
        let marks: Vec<_> = nodes.map(|node| (folder.join("data").join(&node).join("mark"), node)).collect();
        marks.iter().for_each(|(mark, _)| std::fs::write(mark, "").unwrap());
        wiped = wait_for("a wipe", || marks.iter().find(|(mark, _)| !mark.exists())).1.clone();
    });
    let [first, second, wipe, power_loss, crash] = &run.recording.injuries[..] else {
        panic!("{:?}", run.recording.injuries)
    };
    assert!([first, second, wipe].iter().all(|injury| injury.shards().any(|shard| shard == ShardId(0))));
    assert!(run.time(second.from) >= 2.5 && wipe.machine == wiped && run.time(crash.until) == 20.0);

    let [all, spared] = [0, 1].map(|index| run.report["expectations"][index]["samples"].as_u64().unwrap());
    assert!(0 < spared && spared < all);

    let gateway =
        |bot: &crate::support::Bot| bot.diary.gateways_between(power_loss.from, power_loss.from).last();
    let clients = |address| run.bots().filter(|bot| gateway(bot) == address).count();
    let addresses: BTreeSet<_> = run.bots().map(|bot| gateway(&bot)).collect();
    assert_eq!(addresses.into_iter().map(clients).max(), Some(clients(power_loss.gateway)));

    // A gateway without power closes nothing, so its clients have only its silence to go by.
    for bot in run.bots().filter(|bot| gateway(bot) == power_loss.gateway) {
        let losses = bot.diary.resumes.iter().flat_map(|resume| &resume.interruptions);
        let (last_heard, noticed) = { losses }
            .find_map(|loss| match *loss {
                Interruption::Lost { last_heard, noticed, .. } if noticed > power_loss.from => {
                    Some((last_heard, noticed))
                }
                _ => None,
            })
            .unwrap();
        let (welcomed, next) = *bot.diary.gateways.iter().find(|(at, _)| *at > noticed).unwrap();
        assert!(noticed - last_heard >= Duration::from_secs(1));
        assert!(welcomed - noticed >= Duration::from_millis(600) && Some(next) != power_loss.gateway);
    }
}
