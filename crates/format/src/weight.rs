//! A server's share of the load.

use serde::{Deserialize, Serialize};

/// A server's share of the load, in percent of the share of one that keeps up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weight(u8);

impl Weight {
    /// `part` is from 0 to 1.
    pub fn of_part(part: f64) -> Self {
        Self((100.0 * part).round() as u8)
    }

    /// From 0 to 1.
    pub fn part(self) -> f64 {
        f64::from(self.0.min(100)) / 100.0
    }
}

impl Default for Weight {
    fn default() -> Self {
        Self(100)
    }
}
