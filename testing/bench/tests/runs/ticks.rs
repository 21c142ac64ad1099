//! `patrols.toml`: npcs that a tick moves.

use crate::support::Run;
use zonedb_format::log::{Cause, Change};

#[test]
fn a_tick_moves_npcs_within_zones_and_over_borders() {
    let run = Run::of("patrols");
    let ticks = run.transactions().filter(|(_, story)| matches!(story.cause, Cause::Tick(_)));
    let (mut steps, mut crossings) = (0, 0);
    for change in ticks.flat_map(|(txn, _)| txn.changes) {
        steps += usize::from(matches!(change, Change::Update { .. }));
        crossings += usize::from(matches!(change, Change::Depart { .. }));
    }
    assert!(steps > 100 && crossings > 0, "{steps} {crossings}");
}
