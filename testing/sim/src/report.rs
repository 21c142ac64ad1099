//! One seed's run, and the verdict on it.

use crate::game::{self, Edition};
use crate::scenario::Focus;
use crate::sim::{EPOCH, Sim};
use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;
use zonedb_checker::{Counts, Record, Rules, Setting, ShardLog};
use zonedb_model::planted::{self, Bug};
use zonedb_model::{Moment, codec, rare};

/// In a timed run, the longest that a client may wait for what touches no outage. It covers a failover.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    pub planted: Option<Bug>,
    /// Every seed keeps replicas on the move and ambushes them, as one in ten does otherwise.
    pub churn: bool,
    /// Every seed is of this kind.
    pub focus: Option<Focus>,
    /// Players sign in with subjects that are hashed, and so must claim their keys.
    pub subjects: bool,
    /// Nodes have the long rounds, and gateways the long ticks, that they have in a busy world.
    pub long_rounds: bool,
    /// Prints every event.
    pub trace: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Report {
    pub seed: u64,
    /// Why it failed.
    pub failure: Option<String>,
    /// Of every event's moment and kind, the logs, and all that clients sent and received.
    pub digest: u64,
    pub checked: Counts,
    pub faults: u64,
    pub events: u64,
    pub largest_message_bytes: usize,
    pub simulated: Duration,
    /// From the end of the faults to rest.
    pub healing_took: Duration,
    pub rare: BTreeMap<&'static str, u64>,
}

/// Runs one seed on this thread. A panic in a core is a failure, unless the build aborts on one.
pub fn run(seed: u64, options: Options) -> Report {
    planted::plant(options.planted);
    let mut sim = Sim::new(seed, options);
    rare::take();
    let report = catch_unwind(AssertUnwindSafe(|| {
        sim.run();
        let has_backup = sim.scenario.has_backup && sim.failure.is_none();
        let restored = has_backup.then(|| sim.restore_backup(&sim.auditor.logs.clone()));
        let mut report = judge(&mut sim);
        match restored {
            Some(Ok(worlds)) => {
                worlds.into_iter().for_each(|world| run_restored(world, options, &mut report))
            }
            Some(Err(why)) => _ = report.failure.get_or_insert(why),
            None => {}
        }
        report
    }));
    planted::plant(None);
    zonedb_format::rehearsal::play_in_thread(None);
    let report = report.unwrap_or_else(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        game::unload();
        let failure = format!("at {} ms, a panic: {}", sim.now.0 / 1000, text.unwrap_or("no message"));
        Report { failure: Some(failure), ..Report::default() }
    });
    Report {
        seed,
        faults: sim.faults,
        events: sim.events,
        largest_message_bytes: sim.network.largest_message_bytes,
        simulated: sim.now - Moment(0),
        healing_took: sim.healing_took,
        ..report
    }
}

/// Runs a world that was restored from a run's backup, and adds the outcome to that run's report.
fn run_restored(mut world: Sim, options: Options, report: &mut Report) {
    // This thread may have run another seed while it waited for the checker.
    planted::plant(options.planted);
    world.run();
    let Report { failure, digest, rare, .. } = judge(&mut world);
    report.digest ^= digest;
    rare.into_iter().for_each(|(path, count)| *report.rare.entry(path).or_default() += count);
    report.failure = report.failure.take().or(failure.map(|why| format!("after a restore, {why}")));
}

fn print_log(log: &ShardLog) {
    let transactions =
        log.batches.iter().flat_map(|batch| batch.txns().flatten().zip(batch.stories().flatten()));
    for (position, (txn, story)) in (1..).zip(transactions) {
        println!("{}@{position} {txn:?} {story:?}", log.shard);
    }
}

fn judge(sim: &mut Sim) -> Report {
    // Taken first, because this thread may run another seed while it waits for the checker's.
    let rare = rare::take();
    let scenario = &sim.scenario;
    let rules = if scenario.edition == Edition::Driftmere { Rules::Driftmere } else { Rules::Any };
    let schema = scenario.edition.game(1).schema.clone();
    let newest = sim.newest_map().filter(|_| scenario.edition == Edition::Migrating);
    let versions = 2..=newest.map_or(0, |map| map.game_version);
    let setting = Setting {
        games: versions.map(|version| (version, scenario.edition.game(version).clone())).collect(),
        clock_error: scenario.clock_error,
        carried_rows: matches!(scenario.edition, Edition::Hoarding | Edition::Rooms)
            .then_some(scenario.limits.shard.carried_bytes / 512),
        outages: std::mem::take(&mut sim.outages.record),
        outages_without_copies: std::mem::take(&mut sim.outages.without_copies),
        shared_readers: vec!["appraise".into()],
        patience: scenario.is_timed.then_some(PATIENCE),
        late_after: sim
            .late_after()
            .filter(|_| rare.iter().any(|(path, _)| *path == "gateway: a late stream is reset")),
        changes_a_frame: scenario.changes_a_frame,
        due: sim.failure.is_none().then_some(sim.now),
        ..Setting::new(scenario.grid, schema, rules, scenario.retention, EPOCH)
    };
    let mut clients = std::mem::take(&mut sim.transcripts);
    for mut client in sim.clients.drain(..) {
        client.record_results(sim.now);
        clients.push(client.transcript);
    }
    // A restored world has a shared shard even if its game has no use for one.
    let unused = sim.auditor.logs.split_off(setting.shard_count().min(sim.auditor.logs.len()));
    for batch in unused.iter().flat_map(|log| &log.batches) {
        // The simulator's probes, which are empty loads, are all that it may have.
        let is_idle = batch.txns().flatten().all(|it| it.changes.is_empty() && it.received.is_none())
            && batch.stories().flatten().all(|it| it.sent.is_empty() && it.timers.is_empty());
        assert!(is_idle, "a shard that the game does not use has done something");
    }
    let record = Record { setting, logs: std::mem::take(&mut sim.auditor.logs), clients };
    if sim.tracing {
        record.logs.iter().for_each(print_log);
    }
    codec::encode(&record).hash(&mut sim.digest);
    let verdict = zonedb_checker::check(&record);
    let failures: Vec<_> =
        sim.failure.take().into_iter().chain((!verdict.held()).then(|| verdict.to_string())).collect();
    let failure = (!failures.is_empty()).then(|| failures.join("\n"));
    Report { failure, digest: sim.digest.finish(), checked: verdict.counts, rare, ..Report::default() }
}
