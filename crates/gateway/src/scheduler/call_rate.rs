//! Tells whether calls are so many that they may be what makes frames late.

use crate::Config;
use crate::allowance::Allowance;
use zonedb_model::Moment;
use zonedb_model::usage::WINDOW;

/// The calls of a thread.
#[derive(Default)]
pub(super) struct CallRate {
    /// A rate that is too low to make frames late. It is set at the first call.
    few: Option<Allowance>,
    /// When calls last went beyond it.
    was_high: Option<Moment>,
}

impl CallRate {
    #[inline]
    pub fn note_call(&mut self, now: Moment, config: &Config) {
        let rate = config.least_calls_a_second;
        if !self.few.get_or_insert_with(|| Allowance::new(rate, 5 * rate as usize)).take(now) {
            self.was_high = Some(now);
        }
    }

    #[inline]
    pub fn is_high(&self, now: Moment) -> bool {
        self.was_high.is_some_and(|at| now - at <= WINDOW)
    }
}
