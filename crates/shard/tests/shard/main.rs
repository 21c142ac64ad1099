//! A few shards wired together in memory, each with a follower that must always agree with its writer.

mod borders;
mod call_records;
mod calls;
mod completing;
mod exchanges;
mod game;
mod hostile;
mod leases;
mod loads;
mod moves;
mod paging;
mod precision;
mod properties;
mod publishing;
mod pursuit;
mod reconciliation;
mod registry;
mod row_transfers;
mod sizes;
mod ticks;
mod trails;
mod transactions;
mod unserved;
mod uploads;
mod waiting;
mod world;
