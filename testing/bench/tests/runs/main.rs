//! The real program, run on the small workloads. Each key and event of the format must show in the record.
//!
//! Nothing here judges speed: the bounds on time are lower ones, which a busy machine cannot break.

mod command;
mod cuts;
mod fleet;
mod habits;
mod hosts;
mod links;
mod machines;
mod outages;
mod parts;
mod replay;
mod rooms;
mod support;
mod ticks;
