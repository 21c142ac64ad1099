//! The thread that sends heartbeats while the node's loop is in a long turn.
//!
//! It borrows the loop's own links, so it needs no port or connection of its own, and whatever cuts off the loop cuts
//! off the watchdog too. [`zonedb_node::load::watchdog`] has the rule, which the simulator shares.

use crate::clock::Clock;
use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};
use zonedb_format::Message;
use zonedb_model::Moment;
use zonedb_net::{Event, Net};
use zonedb_node::load::watchdog::{CHECK_EVERY, is_computing, should_send};
use zonedb_storage::threads;

/// Shorter than the loop's, so that the watchdog interrupts it on a shared processor.
const SLICE: Duration = Duration::from_micros(100);

/// A node's links, shared between its loop and its watchdog. The watchdog ends when this is dropped.
pub struct WatchedNet {
    shared: Arc<Shared>,
    reading_time: Cell<Duration>,
}

struct Shared {
    net: Mutex<Net>,
    /// When the loop began its latest turn, as the microseconds of a [`Moment`].
    turn_began: AtomicU64,
    heartbeats: AtomicU64,
}

impl WatchedNet {
    /// Starts the watchdog. The calling thread must be the loop's.
    pub fn new(net: Net, clock: Clock) -> std::io::Result<Self> {
        let shared =
            Arc::new(Shared { net: net.into(), turn_began: clock.now().0.into(), heartbeats: 0.into() });
        let (weak, loop_time) = (Arc::downgrade(&shared), zonedb_script::clock_of_this_thread());
        std::thread::Builder::new().name("watchdog".into()).spawn(move || watch(&weak, clock, loop_time))?;
        Ok(Self { shared, reading_time: Cell::default() })
    }

    /// The watchdog can send nothing until the guard is dropped, so never hold it while the core works.
    pub fn lock(&self) -> MutexGuard<'_, Net> {
        self.shared.lock()
    }

    /// Tells the watchdog that the loop is making progress.
    pub fn begin_turn(&self, now: Moment) {
        self.shared.turn_began.store(now.0, Ordering::Relaxed);
    }

    /// How many times the watchdog has sent heartbeats.
    pub fn heartbeats(&self) -> u64 {
        self.shared.heartbeats.load(Ordering::Relaxed)
    }

    /// [`Net::receive`], without holding the lock while it waits. That method is cancel safe, so each poll may begin anew.
    pub async fn receive(&self, events: &mut Vec<Event>) {
        poll_fn(|cx| {
            let began = Instant::now();
            let polled = pin!(self.lock().receive(events)).poll(cx);
            self.reading_time.set(self.reading_time.get() + began.elapsed());
            polled
        })
        .await;
    }

    /// How long `receive` has worked since this was last called.
    pub fn take_reading_time(&self) -> Duration {
        self.reading_time.take()
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Net> {
        self.net.lock().expect("a panic stops the process")
    }
}

fn watch(shared: &Weak<Shared>, clock: Clock, mut loop_time: impl FnMut() -> Duration) {
    threads::go_before_others(SLICE);
    // A turn's processor time counts from the first check that finds it, which spares the loop a system call.
    let (mut turn, mut time_before) = (None, Duration::ZERO);
    loop {
        std::thread::sleep(CHECK_EVERY);
        let Some(shared) = shared.upgrade() else { return };
        let (began, time) = (Moment(shared.turn_began.load(Ordering::Relaxed)), loop_time());
        if turn.replace(began) != Some(began) {
            time_before = time;
        }
        let lasted = clock.now() - began;
        if should_send(lasted) || is_computing(lasted, time.saturating_sub(time_before)) {
            shared.lock().send_to_connected_nodes(&Message::Busy);
            shared.heartbeats.fetch_add(1, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::net::TcpListener;
    use zonedb_format::Peer;
    use zonedb_model::NodeId;
    use zonedb_net::{Config, Encryption, Secret};
    use zonedb_node::load::watchdog::LONGEST_TURN;

    fn net(id: u32) -> Net {
        let (cluster_secret, admin_token) = (Secret::new("secret"), Secret::new("token"));
        let me = Peer::Node(NodeId(id));
        Net::new(Config {
            edge_links: Default::default(),
            me,
            seeds: Vec::new(),
            cluster_secret,
            admin_token,
            encryption: Encryption::Always,
        })
    }

    /// Sends a ping, and returns how many of the watchdog's heartbeats the peer gets before it.
    async fn heartbeats_before_a_ping(watched: &WatchedNet, peer: &mut Net) -> u32 {
        watched.lock().send(Peer::Node(NodeId(2)), &Message::Ping(None));
        let (mut ours, mut theirs) = (Vec::new(), Vec::new());
        loop {
            tokio::select! {
                () = watched.receive(&mut ours) => {}
                () = peer.receive(&mut theirs) => {}
            }
            if let Some(count) =
                theirs.iter().position(|it| matches!(it, Event::Message(_, Message::Ping(None))))
            {
                return count as u32;
            }
        }
    }

    #[tokio::test]
    async fn a_blocked_loop_has_heartbeats_sent_for_it_but_not_for_ever() {
        let (clock, mut peer) = (Clock::start(), net(2));
        let watched = WatchedNet::new(net(1), clock).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        watched.lock().set_address(NodeId(2), &listener.local_addr().unwrap().to_string());
        peer.listen(listener);
        heartbeats_before_a_ping(&watched, &mut peer).await;

        watched.begin_turn(clock.now());
        std::thread::sleep(4 * LONGEST_TURN);
        let heartbeats = heartbeats_before_a_ping(&watched, &mut peer).await;
        assert!(heartbeats > 0 && CHECK_EVERY * heartbeats < 2 * LONGEST_TURN, "{heartbeats} heartbeats");
    }
}
