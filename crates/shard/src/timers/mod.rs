//! The logic that runs by the clock: timers on rows, ticks and start hooks.

mod debts;
pub mod firing;
pub mod gaps;
mod runaways;
mod tick_pace;
pub mod ticks;
