//! The disk under power cuts and failing system calls, seen from outside.
//!
//! The `power_loss` switch trusts the node's own record of what it has synced. These tests trust nothing in the node.
//! [`calls`] stands in for the C library's file functions, [`watch`] records them and makes some fail, and [`power`] works
//! out from that record what a power cut may leave. [`stand_in`] plays a node's part, and knows what the disk owes it.

mod aimed;
mod calls;
mod power;
mod stand_in;
mod sweeps;
mod watch;
