//! A bound on unfinished work, such as handshakes, that is fair between client addresses.
//!
//! A newcomer always gets a place. If there are then too many, the address with the most places loses its
//! oldest. So an address that opens many connections and stalls them pushes out only its own.

use super::sources::Network;
use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::sync::oneshot;

/// The places that are taken. Clones share them.
#[derive(Clone, Default)]
pub struct Roster(Arc<Mutex<Places>>);

#[derive(Default)]
struct Places {
    /// By order of arrival. Dropping a sender evicts its place. No address has an empty map.
    by_network: HashMap<Network, BTreeMap<u64, oneshot::Sender<()>>>,
    count: usize,
    arrivals: u64,
}

/// One place, which is given up when this is dropped.
pub struct Place {
    roster: Roster,
    network: Network,
    arrival: u64,
    evicted: oneshot::Receiver<()>,
}

impl Roster {
    /// Takes a place, and evicts others until at most `capacity` are taken.
    pub fn enter(&self, network: Network, capacity: usize) -> Place {
        let (mut places, (sender, evicted)) = (self.places(), oneshot::channel());
        let arrival = places.arrivals;
        places.by_network.entry(network).or_default().insert(arrival, sender);
        (places.arrivals, places.count) = (arrival + 1, places.count + 1);
        while places.count > capacity {
            places.evict_one();
        }
        Place { roster: self.clone(), network, arrival, evicted }
    }

    /// Evicts the place that a newcomer would.
    pub fn evict_one(&self) {
        self.places().evict_one();
    }

    pub fn taken(&self) -> usize {
        self.places().count
    }

    fn places(&self) -> MutexGuard<'_, Places> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

impl Places {
    fn evict_one(&mut self) {
        let oldest = self
            .by_network
            .iter()
            .filter_map(|(&network, held)| Some((held.len(), *held.keys().next()?, network)));
        if let Some((_, arrival, network)) = oldest.max_by_key(|&(held, arrival, _)| (held, Reverse(arrival)))
        {
            self.remove(network, arrival);
        }
    }

    fn remove(&mut self, network: Network, arrival: u64) {
        let Some(held) = self.by_network.get_mut(&network) else { return };
        self.count -= usize::from(held.remove(&arrival).is_some());
        if held.is_empty() {
            self.by_network.remove(&network);
        }
    }
}

impl Place {
    /// Runs `work` in this place. Returns `None` if the place is evicted first.
    pub async fn hold<T>(mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = &mut self.evicted => None,
            outcome = work => Some(outcome),
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.roster.places().remove(self.network, self.arrival);
    }
}

#[test]
fn the_address_with_the_most_places_loses_its_oldest() {
    let roster = Roster::default();
    let mut places =
        [1, 2, 2, 2, 2, 2, 3, 4].map(|host| roster.enter(Network::of([203, 0, 113, host].into()), 4));
    let kept =
        places.each_mut().map(|place| place.evicted.try_recv() == Err(oneshot::error::TryRecvError::Empty));
    assert_eq!(kept, [true, false, false, false, false, true, true, true]);
    drop(places);
    assert!(roster.taken() == 0 && roster.places().by_network.is_empty());
}
