//! For how long a gateway's process may be silent before an edge takes it for dead.
//!
//! A pause of a host or a link cannot be told from a death until it ends, and giving up a gateway that lives moves all its
//! clients twice. So an edge goes by the silences from which any process has lately come back. Among steady hosts it finds
//! a death soon, and among unsteady ones it waits. See `journal/busy-is-not-dead.md`.

use crate::limits::{
    BUSY_SILENT_CHECKS, GATEWAY_SILENT_CHECKS, PROBE_AFTER_CHECKS, WARY_CHECKS, WARY_SILENT_CHECKS,
};

/// An idle process that answers its first probe promptly has been silent for this many checks.
const USUAL_SILENT_CHECKS: u32 = PROBE_AFTER_CHECKS + 1;
/// Each further check of a silence adds this many to the patience, since the next pause may be far longer than the last.
const MARGIN: u32 = 3;
/// What has been learned shrinks by one check in this many.
const FORGOTTEN_IN_CHECKS: u32 = 100;

#[derive(Default)]
pub struct Patience {
    /// The checks for which it will still be wary.
    wary_checks: u32,
    /// The checks until all that has been learned is forgotten.
    learned_checks: u32,
}

impl Patience {
    /// The checks that a silent process is given. Whatever has been learned, a dead one is left within the documented 800 ms.
    pub fn checks(&self) -> u32 {
        let least = if self.wary_checks > 0 { WARY_SILENT_CHECKS } else { GATEWAY_SILENT_CHECKS };
        let learned = GATEWAY_SILENT_CHECKS + self.learned_checks.div_ceil(FORGOTTEN_IN_CHECKS);
        learned.clamp(least, WARY_SILENT_CHECKS)
    }

    /// A process has answered after so many checks. A far longer silence than it would wait for is an outage, and teaches
    /// nothing.
    pub fn note_pause(&mut self, checks: u32) {
        if checks <= BUSY_SILENT_CHECKS {
            let added = MARGIN * checks.saturating_sub(USUAL_SILENT_CHECKS);
            let added = added.min(BUSY_SILENT_CHECKS - GATEWAY_SILENT_CHECKS);
            self.learned_checks = self.learned_checks.max(added * FORGOTTEN_IN_CHECKS);
        }
    }

    /// A gateway has come back that was silent for long enough to be given up.
    pub fn note_false_alarm(&mut self) {
        self.wary_checks = WARY_CHECKS;
    }

    /// Call it at every check.
    pub fn check(&mut self) {
        self.wary_checks = self.wary_checks.saturating_sub(1);
        self.learned_checks = self.learned_checks.saturating_sub(1);
    }
}
