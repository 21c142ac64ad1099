//! A gateway's core: connections, feeds and the routing of calls. Its mirrors and streams are those of `zonedb_views`.
//!
//! ```text
//!  client ─ call ─▶ connection ─▶ router ─────────────▶ the shard's writer
//!  client ◀ frame ─ connection ◀─ stream ◀─ mirror ◀─ feeds ◀─ any replica
//! ```
//!
//! A gateway keeps nothing that it cannot fetch again, and runs none of the game's script. It does no I/O:
//! its driver owns the sockets, checks credentials, and tells it the time.

mod allowance;
mod checkups;
mod client_id;
mod clients;
mod cluster;
mod config;
mod confirmed_time;
mod connection;
mod context;
mod door;
mod edges;
mod effects;
mod feeds;
mod first_arrivals;
mod first_plan;
mod fitting;
mod gateway;
mod history_budget;
pub mod hub;
mod key_claims;
mod kicks;
mod map_age;
pub mod marks;
mod metrics;
mod newcomers;
mod presences;
mod rates;
mod rejoiners;
mod reroutings;
mod router;
mod scheduler;
mod second_turns;
mod service_calls;
mod signing_record;
#[doc(hidden)]
pub mod tape;
#[cfg(test)]
mod testing;
mod tick;
pub mod turn;

pub use config::{Config, Limits};
pub use door::OPERATOR_CLAIM;
pub use effects::{Admitted, ConnectionId, Effect};
pub use feeds::Distance;
pub use first_arrivals::FirstArrivals;
pub use gateway::Gateway;
pub use history_budget::{HISTORY_BYTES_A_THREAD, HistoryBudget};
pub use metrics::{Metrics, REFUSAL_REASONS};
pub use rates::IdentityRates;
pub use service_calls::ServiceCall;
