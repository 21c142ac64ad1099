//! What one client address may have: connections, new connections a second, and turns on the listener's threads.

use super::rate::{Bucket, Rate};
use std::collections::HashMap;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};
use tokio::sync::{Notify, Semaphore, oneshot};

/// The defaults for a public address. A carrier's NAT puts up to about a thousand subscribers behind one.
const CONNECTIONS: u32 = 1000;
const CONNECTIONS_A_SECOND: u32 = 50;
/// An address may use this many seconds' new connections at once, as when all its players reconnect.
const BURST_SECONDS: u32 = 20;
const FORGET_EVERY: Duration = Duration::from_secs(1);

/// What counts as one client address: an IPv4 address, or an IPv6 /64, which one subscriber holds whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Network(IpAddr);

impl Network {
    pub fn of(address: IpAddr) -> Self {
        Self(zonedb_edge::household(address))
    }

    /// Any other is a load generator, or a balancer that speaks for many clients.
    fn is_public(self) -> bool {
        match self.0 {
            IpAddr::V4(address) => !address.is_loopback() && !address.is_private(),
            IpAddr::V6(address) => !address.is_loopback() && !address.is_unique_local(),
        }
    }
}

/// The limits that flags have set, for every address. 0 means no limit.
#[derive(Clone, Copy, Default)]
pub struct Limits {
    pub connections: Option<u32>,
    pub connections_a_second: Option<u32>,
}

/// The addresses that have connections, or have made some lately.
pub struct Sources {
    limits: Limits,
    threads: usize,
    table: Mutex<Table>,
}

struct Table {
    entries: HashMap<Network, (Source, Bucket)>,
    forgotten_at: Instant,
}

/// Counts one connection towards its address's limit until it is dropped. A worker thread drops it without
/// taking a lock that a thread of lower priority could hold.
pub struct Source(Arc<Turns>);

/// One address's turns on the listener's threads.
struct Turns {
    steps: Semaphore,
    starts: Mutex<Starts>,
}

/// The handshakes that wait to begin. The newest goes first.
///
/// When more clients come than can be served in time, a queue in order of arrival makes every one of them wait until
/// it gives up and dials again, so that none gets in. This way the listener's time goes to clients that will stay.
#[derive(Default)]
struct Starts {
    waiting: Vec<oneshot::Sender<Start>>,
    is_taken: bool,
}

/// The right to begin a handshake. Dropping it passes it on.
struct Start(Option<Arc<Turns>>);

impl Drop for Start {
    fn drop(&mut self) {
        let Some(turns) = self.0.take() else { return };
        let mut starts = turns.starts.lock().expect("no holder of this lock panics");
        while let Some(next) = starts.waiting.pop() {
            match next.send(Self(Some(turns.clone()))) {
                Ok(()) => return,
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
        starts.is_taken = false;
    }
}

impl Sources {
    /// `threads` is the number of the listener's threads.
    pub fn new(limits: Limits, threads: usize) -> Self {
        Self {
            limits,
            threads,
            table: Mutex::new(Table { entries: HashMap::new(), forgotten_at: Instant::now() }),
        }
    }

    /// Returns `None` if one more connection would break a limit.
    pub fn admit(&self, now: Instant, network: Network) -> Option<Source> {
        self.admit_within(self.limits, now, network)
    }

    /// A trusted proxy has no limits. Each of its clients is admitted once the proxy has named it.
    pub fn admit_proxy(&self, now: Instant, network: Network) -> Option<Source> {
        self.admit_within(Limits { connections: Some(0), connections_a_second: Some(0) }, now, network)
    }

    fn admit_within(&self, limits: Limits, now: Instant, network: Network) -> Option<Source> {
        let limit = |set: Option<u32>, default| {
            set.or(network.is_public().then_some(default)).filter(|&limit| limit > 0)
        };
        let rate = limit(limits.connections_a_second, CONNECTIONS_A_SECOND).map(|count| Rate {
            interval: Duration::from_secs(1) / count,
            burst: count.saturating_mul(BURST_SECONDS),
        });
        let mut table = self.table.lock().expect("no holder of this lock panics");
        if now >= table.forgotten_at + FORGET_EVERY {
            table.forgotten_at = now;
            table.entries.retain(|_, (source, bucket)| source.connections() > 0 || !bucket.is_full(now));
        }
        let turns = || Turns { steps: Semaphore::new(self.threads), starts: Mutex::default() };
        let new = || (Source(Arc::new(turns())), Bucket::default());
        let (source, bucket) = table.entries.entry(network).or_insert_with(new);
        let admitted = limit(limits.connections, CONNECTIONS)
            .is_none_or(|most| source.connections() < most as usize)
            && rate.is_none_or(|rate| bucket.take(now, rate));
        admitted.then(|| Source(source.0.clone()))
    }
}

impl Source {
    fn connections(&self) -> usize {
        // The right to start holds a reference too, so this may briefly be one too many.
        Arc::strong_count(&self.0) - 1
    }

    /// Waits until this connection may begin its handshake, which is when the address's earlier ones have each had
    /// a step. So a handshake that has begun waits behind at most one that has not.
    pub async fn start(&self) {
        let (sender, granted) = oneshot::channel();
        let was_taken = {
            let mut starts = self.0.starts.lock().expect("no holder of this lock panics");
            // Connections that have been closed would pile up at the bottom for as long as the overload lasts.
            if starts.waiting.len() == starts.waiting.capacity() {
                starts.waiting.retain(|waiter| !waiter.is_closed());
            }
            let was_taken = std::mem::replace(&mut starts.is_taken, true);
            starts.waiting.extend(was_taken.then_some(sender));
            was_taken
        };
        let _start = if was_taken { granted.await.ok() } else { Some(Start(Some(self.0.clone()))) };
        drop(self.0.steps.acquire().await);
    }

    /// Runs `work`, with each of its steps waiting for one of the address's turns. An address has a turn for
    /// each thread, so however many handshakes it starts, another address's next step waits for about one of them.
    pub async fn in_turns<T>(&self, work: impl Future<Output = T>) -> T {
        let (mut work, woken) = (pin!(work), Arc::new(Woken::default()));
        let waker = Waker::from(woken.clone());
        loop {
            let turn = self.0.steps.acquire().await;
            // The turn is kept while the tasks of other addresses run.
            tokio::task::yield_now().await;
            if let Poll::Ready(outcome) = work.as_mut().poll(&mut Context::from_waker(&waker)) {
                return outcome;
            }
            drop(turn);
            woken.0.notified().await;
        }
    }
}

#[derive(Default)]
struct Woken(Notify);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    fn network(address: &str) -> Network {
        Network::of(address.parse().unwrap())
    }

    fn admit_all(sources: &Sources, now: Instant, address: &str) -> Vec<Source> {
        (0..5000).filter_map(|_| sources.admit(now, network(address))).collect()
    }

    #[test]
    fn the_clients_of_a_translator_from_ipv4_are_told_apart() {
        assert_ne!(network("64:ff9b::192.0.2.1"), network("64:ff9b::192.0.2.2"));
        assert_ne!(network("64:ff9b:1::192.0.2.1"), network("64:ff9b:1::192.0.2.2"));
        assert_eq!(network("2001:db8::192.0.2.1"), network("2001:db8::192.0.2.2"));
    }

    #[test]
    fn by_default_only_public_addresses_are_limited() {
        let (sources, now) = (Sources::new(Limits::default(), 1), Instant::now());
        for (address, expected) in [
            ("127.0.0.1", 5000),
            ("::1", 5000),
            ("::ffff:10.1.2.3", 5000),
            ("fd00::1", 5000),
            ("203.0.113.7", 1000),
            ("::ffff:203.0.113.7", 0),
            ("2001:db8:0:1::1", 1000),
            ("2001:db8:0:1:ffff::2", 0),
            ("2001:db8:0:2::1", 1000),
        ] {
            assert_eq!(admit_all(&sources, now, address).len(), expected, "{address}");
        }
    }

    #[test]
    fn an_address_regains_its_allowance_by_time_and_by_closing_and_is_then_forgotten() {
        let (sources, start) = (Sources::new(Limits::default(), 1), Instant::now());
        let at = |seconds| admit_all(&sources, start + Duration::from_secs(seconds), "203.0.113.7");
        drop(at(0));
        let some = at(2);
        let rest = at(100);
        assert_eq!((some.len(), rest.len(), at(200).len()), (100, 900, 0));
        drop((some, rest));
        sources.admit(start + Duration::from_secs(300), network("203.0.113.8"));
        assert_eq!(sources.table.lock().unwrap().entries.len(), 1);
    }

    #[tokio::test]
    async fn an_address_with_many_handshakes_delays_another_by_a_few_steps() {
        let (sources, steps) = (Sources::new(Limits::default(), 1), Arc::new(AtomicUsize::new(0)));
        let spawn = |address| {
            let (source, steps) = (sources.admit(Instant::now(), network(address)).unwrap(), steps.clone());
            tokio::spawn(async move { source.in_turns(async { steps.fetch_add(1, Relaxed) }).await })
        };
        (0..900).for_each(|_| drop(spawn("203.0.113.7")));
        assert!(spawn("203.0.113.8").await.unwrap() < 50);
    }
}
