//! How a gateway thread sums up what its edges say of their waits for it.
//!
//! The directory takes zones from a gateway that keeps its edges waiting. An edge is trusted less than a gateway, and may
//! also be slow itself, so no single one decides that while the gateway has clients of others.

use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_model::EdgeId;

/// What one thread of an edge says.
pub struct Witness {
    pub edge: EdgeId,
    pub wait: Duration,
    /// Those that it has on this gateway thread.
    pub clients: usize,
}

/// The wait that most edge processes reach, and the edges of most clients too. One process may have the most threads or
/// clients, and one that gives itself many ids still lacks the clients.
pub fn usual_wait(witnesses: &[Witness]) -> Duration {
    let mut processes = BTreeMap::<_, Vec<_>>::new();
    witnesses.iter().for_each(|it| processes.entry(it.edge.process()).or_default().push((it.wait, 1)));
    let by_process = median(processes.into_values().filter_map(median).map(|wait| (wait, 1)).collect());
    let by_client = median(witnesses.iter().map(|it| (it.wait, it.clients)).collect());
    by_process.into_iter().chain(by_client).min().unwrap_or_default()
}

/// Each wait has a number of votes. It is the lower one if there are two, and `None` without any votes.
fn median(mut waits: Vec<(Duration, usize)>) -> Option<Duration> {
    waits.sort_unstable();
    let (all, mut counted) = (waits.iter().map(|(_, votes)| votes).sum::<usize>(), 0);
    waits.into_iter().find_map(|(wait, votes)| {
        counted += votes;
        (counted > 0 && 2 * counted >= all).then_some(wait)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each edge process has some threads, each with this wait and so many clients.
    fn usual_millis(edges: &[(usize, u64, usize)]) -> u128 {
        let witnesses = (1..).zip(edges).flat_map(|(process, &(threads, millis, clients))| {
            let wait = Duration::from_millis(millis);
            (0..threads).map(move |thread| Witness {
                edge: EdgeId(process << 8).thread(thread),
                wait,
                clients,
            })
        });
        usual_wait(&Vec::from_iter(witnesses)).as_millis()
    }

    #[test]
    fn no_single_edge_can_make_a_gateway_seem_slow() {
        assert_eq!(usual_millis(&[(8, 900, 100), (2, 1, 100), (2, 2, 100)]), 2, "it has the most threads");
        assert_eq!(usual_millis(&[(1, 900, 1), (1, 900, 1), (1, 900, 1), (1, 2, 100)]), 2, "it has many ids");
    }

    #[test]
    fn a_gateway_that_keeps_most_edges_waiting_is_slow_even_without_clients() {
        assert_eq!(usual_millis(&[(2, 300, 100), (2, 200, 100), (2, 1, 100)]), 200);
        assert_eq!(usual_millis(&[(2, 300, 0), (2, 200, 0), (2, 1, 0)]), 200);
        assert_eq!((usual_millis(&[(1, 300, 5)]), usual_millis(&[])), (300, 0));
    }
}
