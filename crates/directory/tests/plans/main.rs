//! The planner on a clock of its own, hearing the reports that obedient nodes and gateways would send.

mod capacities;
mod model;
mod orders;
mod placement;
mod processes;
mod regions;
mod restarts;
mod stage;
mod standbys;
mod succession;
mod weights;
mod whole_world;
