//! Tells a calm run, in which no gateway may shed a client or reset one for being late, from a possible overload.

use super::Footprint;
use crate::cluster::Injury;
use crate::trade::Trade;
use std::time::Duration;
use zonedb_checker::{Promise, Violation};

/// A thread with no time to spare has or waits for a core at least this often. A virtual machine's host may take the rest.
const BUSY_CORES: f64 = 0.5;
/// A stream is cut only after an overload of several seconds.
const BUSY_SECONDS: f64 = 3.0;

/// Whether the gateways and edges were watched, and none was busy or was slowed by a fault.
pub fn is_calm(footprints: &[Footprint], injuries: &[Injury], duration: Duration) -> bool {
    let is_busy = |server: &Footprint| {
        let mut starts = (0..duration.as_secs()).map(|second| second as f64);
        starts.any(|start| server.cores_wanted(&(start..start + BUSY_SECONDS)) >= BUSY_CORES)
    };
    let is_slowed = |server: &Footprint| {
        injuries.iter().any(|injury| injury.machine == server.name && injury.what.starts_with("slow_"))
    };
    let mut servers =
        footprints.iter().filter(|it| matches!(it.trade, Trade::Gateway | Trade::Edge)).peekable();
    servers.peek().is_some() && !servers.any(|server| is_busy(server) || is_slowed(server))
}

/// A violation for each gateway that says that it has cut a stream. Clients of an edge cannot see that they were shed.
pub fn cuts(footprints: &[Footprint]) -> impl Iterator<Item = Violation> {
    footprints.iter().filter_map(|server| {
        let count = server.highest(|reading| reading.late_streams).filter(|count| *count > 0.0)?;
        Some(Promise::S6.broken(format!("{} cut {count} streams for overload in a calm run", server.name)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_gateway_that_cuts_a_stream_breaks_a_promise() {
        for count in [0, 1] {
            let mut gateways = [Footprint::new("gateway1".into(), Trade::Gateway)];
            gateways[0].read_metrics(5.0, 1, &format!("zonedb_gateway_late_streams_total {count}\n"));
            assert!(is_calm(&gateways, &[], Duration::from_secs(10)));
            assert_eq!(cuts(&gateways).count(), count);
        }
    }
}
