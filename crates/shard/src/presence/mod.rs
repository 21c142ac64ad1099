//! Who is online: admission, leases, kicks, and the connect and disconnect hooks.

mod admission;
pub mod gateways;
mod kicks;
pub mod leases;
pub mod news;
pub mod owed_hooks;
mod rechecks;
