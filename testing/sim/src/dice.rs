//! The one source of chance.

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::time::Duration;

pub struct Dice(SmallRng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(SmallRng::seed_from_u64(seed))
    }

    pub fn bits(&mut self) -> u64 {
        self.0.random()
    }

    pub fn roll<T: SampleUniform>(&mut self, range: impl SampleRange<T>) -> T {
        self.0.random_range(range)
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random_bool(probability)
    }

    pub fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.roll(0..options.len())]
    }

    pub fn pick_any<T: Copy>(&mut self, options: impl IntoIterator<Item = T>) -> Option<T> {
        let options = Vec::from_iter(options);
        (!options.is_empty()).then(|| self.pick(&options))
    }

    /// Some weight must be above zero.
    pub fn weighted<T: Copy>(&mut self, options: &[(T, u32)]) -> T {
        let mut left = self.roll(0..options.iter().map(|(_, weight)| weight).sum::<u32>());
        let found =
            options.iter().find(|(_, weight)| left.checked_sub(*weight).map(|rest| left = rest).is_none());
        found.expect("the roll is below the sum").0
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_micros(self.roll(0..=longest.as_micros() as u64))
    }

    /// From `shortest` to `longest` milliseconds, each doubling about as likely as the next.
    pub fn span(&mut self, shortest: u64, longest: u64) -> Duration {
        let low = shortest << self.roll(0..=(longest / shortest).ilog2());
        Duration::from_micros(self.roll(low * 1000..=(2 * low).min(longest) * 1000))
    }
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}
