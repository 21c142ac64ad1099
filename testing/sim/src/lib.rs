//! A whole cluster in one thread, under faults that a seed chooses.
//!
//! The real node, directory, shard, gateway, edge and client cores run the real Driftmere script. Only what a driver
//! gives them is simulated: time, disks, the network and sockets. A run has three phases.
//!
//! 1. An operator founds the cluster, publishes the game and loads a world.
//! 2. Bots play while faults strike.
//! 3. The faults end, and everything must come to rest: see `rest`. Some runs then go on to a `parting`.
//!
//! An auditor reads every replica's feed throughout, and the checker that judges real clusters then holds the
//! bots' transcripts against those logs.
//!
//! All choices come from one generator and all events from one queue, so a seed repeats exactly on the same code.
//! Faults stay within what is promised: at most one machine's disks are lost or behind at a time.

mod absences;
mod agenda;
mod ambush;
mod auditor;
mod backup;
mod blackout;
mod bot;
mod bulk;
mod campaign;
mod clients;
mod clocks;
mod commits;
mod continuity;
mod cpu;
mod dice;
mod disasters;
mod disk;
mod edge_faults;
mod edges;
mod episodes;
mod faults;
mod game;
mod gateways;
mod gems;
mod hoarding;
mod migrating;
mod narrow_links;
mod network;
mod nodes;
mod operator;
mod outages;
mod parting;
mod pausing;
mod report;
mod rest;
mod restore;
mod revisions;
mod rollbacks;
mod rooms;
mod salvage;
mod scenario;
mod sequences;
mod servers;
mod sharing;
mod sim;
mod slow_hosts;
mod sockets;
mod stealth;
mod stops;
mod strikes;
mod ticking;
mod timelines;
mod twins;
mod upgrades;

pub use campaign::{Summary, current_seed, run_seeds};
pub use report::{Options, Report, run};
pub use scenario::Focus;

/// The seeds that have ever failed, which the tests run for good.
pub fn failed_seeds() -> Vec<u64> {
    let lines = include_str!("../failed-seeds.txt").lines();
    let words = lines.flat_map(|line| line.split('#').next().unwrap_or_default().split_whitespace());
    words.map(|seed| seed.parse().expect("the list holds numbers")).collect()
}
