//! Stories about real node cores on a virtual network, disk and clock.

mod backfills;
mod bad_disks;
mod chases;
mod clocks;
mod decoding;
mod doubts;
mod failover;
mod feeds;
mod fencing;
mod isolation;
mod leases;
mod payers;
mod promotions;
mod publishing;
mod rejections;
mod relocating;
mod repair;
mod restarts;
mod restoring;
mod rig;
mod slow_links;
mod slow_scripts;
mod stalls;
mod stamps;
mod stopped_zones;
mod storms;
