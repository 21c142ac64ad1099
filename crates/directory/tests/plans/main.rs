//! The planner on a clock of its own, hearing the reports that obedient nodes and gateways would send.

mod orders;
mod placement;
mod regions;
mod stage;
