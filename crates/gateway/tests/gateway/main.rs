//! Stories of one gateway and a node that the test plays. The simulator has the rest.

mod crowds;
mod cuts;
mod door;
mod frame_ends;
mod histories;
mod isolation;
mod key_claims;
mod large_owners;
mod large_results;
mod limits;
mod logs;
mod long_work;
mod losses;
mod memory;
mod migrations;
mod own_writes;
mod presence;
mod publishing;
mod rebalancing;
mod refusals;
mod resuming;
mod rig;
mod seals;
mod signing_record;
mod steering;
mod waiting;
