//! The processes of a cluster: nodes, gateways and edges.
//!
//! Sockets, threads and clocks live here. Every decision about data is made by a core.

pub mod access;
pub mod clock;
pub mod dev_processes;
pub mod edge;
pub mod gateway;
pub mod listen_address;
pub mod logging;
pub mod marks;
mod memory;
pub mod monitor;
pub mod node;
pub mod printing;
pub mod secrets;
pub mod signals;
pub mod site;
pub mod sockets;
pub mod status;
pub mod switches;
mod workers;
