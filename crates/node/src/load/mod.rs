//! One turn of a node's loop, and the controllers that decide how much work a turn takes on.
//!
//! A real process and the simulator both run [`turn`]. They differ only in their [`Driver`], which owns the clock, the
//! network and the disk.

mod backlog;
mod meter;
mod outgoing;
mod pace;
mod round_robin;
pub mod watchdog;

use crate::Node;
use crate::time::Undated;
use backlog::{Backlog, Verdict};
use meter::Meter;
use outgoing::Outgoing;
use pace::Pace;
use std::time::Duration;
use zonedb_format::request::{Ask, Request};
use zonedb_format::{Message, Peer};
use zonedb_model::planted::Bug;
use zonedb_model::{Moment, QueueTimer, Spans, Timestamp, rare};

/// The node prefetches the rows of this many requests at a time.
const REQUESTS_EXPECTED: usize = 16;

/// What [`turn`] needs from the process that runs a node.
pub trait Driver {
    /// The node and its load controllers.
    fn parts(&mut self) -> (&mut Node, &mut LoadControl);
    /// Reads the monotonic clock, which advances while the turn works.
    fn now(&mut self) -> Moment;
    /// Reads that and the wall clock at one instant. A delay between the two would look like a step.
    fn clocks(&mut self) -> (Moment, Timestamp);
    /// The processor time that the thread has used, if it can be preempted.
    fn processor_time(&mut self) -> Option<Duration> {
        None
    }
    /// Carries out the node's effects. Messages for gateways and operators go to [`LoadControl::hold`].
    fn carry_out_effects(&mut self);
    /// Calls [`Node::set_congested`] with the peers that are not keeping up.
    fn report_congestion(&mut self);
    /// Sends the messages of [`LoadControl::take_held`], and returns how many socket writes that took.
    fn send_held(&mut self) -> u32;
}

/// A node's queue of requests, its batching interval, and its queue of messages for gateways and operators.
pub struct LoadControl {
    /// The requests that wait for a round trip before they join the backlog, and their size.
    undated: Undated<(Moment, Peer, Request)>,
    undated_bytes: usize,
    /// When the last of those came that has joined it.
    came_by: Moment,
    backlog: Backlog,
    pace: Pace,
    meter: Meter,
    outgoing: Outgoing,
    requests_run: u64,
    backlog_timer: QueueTimer,
    outgoing_timer: QueueTimer,
}

impl LoadControl {
    /// An idle node proposes a batch at most once in `shortest_round`.
    pub fn new(shortest_round: Duration) -> Self {
        let (backlog, outgoing, backlog_timer, outgoing_timer) = Default::default();
        Self {
            undated: Undated::default(),
            undated_bytes: 0,
            came_by: Moment::default(),
            backlog,
            pace: Pace::new(shortest_round),
            meter: Meter::default(),
            outgoing,
            requests_run: 0,
            backlog_timer,
            outgoing_timer,
        }
    }

    /// Gives the node a message, except that a request is queued for a turn, or declined if its caller's queue is too long.
    #[inline]
    pub fn receive(&mut self, node: &mut Node, now: Moment, from: Peer, message: Message) {
        let Some((from, message)) = node.unwrap(now, from, message) else { return };
        let Message::Request(request) = message else { return node.on_unwrapped(now, from, message) };
        if matches!(request.ask, Ask::Head(_) | Ask::Close(..) | Ask::Locate(_)) {
            // These bring the game no input, so nothing of it can be dated before its cause.
            self.enqueue(node, now, from, request);
        } else if self.undated_bytes < backlog::BYTES_MAX {
            self.undated_bytes += backlog::size(&request);
            self.undated.push(node.time(), (now, from, request));
        } else {
            node.turn_away(from, &request);
        }
    }

    /// Moves the requests whose round trip has ended to the backlog.
    fn enqueue_dated(&mut self, node: &mut Node, now: Moment) {
        while let Some((came, from, request)) = self.undated.pop(node.time()) {
            self.came_by = came;
            self.undated_bytes -= backlog::size(&request);
            self.enqueue(node, now, from, request);
        }
    }

    #[inline]
    fn enqueue(&mut self, node: &mut Node, now: Moment, from: Peer, request: Request) {
        if let Some(request) = self.backlog.push(from, request, |it, callers| node.light_time(it, callers)) {
            rare!("node: a request was declined because the backlog was too long");
            node.turn_away(from, &request);
            if Bug::RunDeclinedRequest.is_planted() {
                node.on_message(now, from, Message::Request(request));
            }
        }
    }

    /// Queues a message for a gateway or an operator.
    #[inline]
    pub fn hold(&mut self, to: Peer, message: Message) {
        self.outgoing.push(to, message);
    }

    /// Empties the queue of messages for gateways and operators.
    pub fn take_held(&mut self) -> std::vec::Drain<'_, (Peer, Message)> {
        self.outgoing.take()
    }

    /// How long calls now gather before they are proposed.
    pub fn round(&self) -> Duration {
        self.pace.round()
    }

    /// How many queued requests have been given to the node.
    pub fn requests_run(&self) -> u64 {
        self.requests_run
    }

    /// How long requests have waited to be run.
    pub fn request_waits(&self) -> &Spans {
        &self.backlog_timer.waits
    }

    /// How long messages for gateways and operators have waited.
    pub fn outgoing_waits(&self) -> &Spans {
        &self.outgoing_timer.waits
    }

    /// Notes the lengths of the queues. A driver calls it after `receive`, with the time at which it read.
    pub fn time_queues(&mut self, now: Moment) {
        self.backlog_timer.set_length(now, self.undated.len() + self.backlog.len());
        self.outgoing_timer.set_length(now, self.outgoing.len());
    }

    /// How long the driver should sleep after a turn that lasted from `began` to `now` and asked for another at `next`.
    pub fn rest_after(&mut self, began: Moment, now: Moment, next: Moment) -> Option<Duration> {
        self.meter.count_turn(began, now, next);
        self.pace.rest_after(began, now).filter(|_| next > now)
    }
}

/// Does the work that follows from the input received so far, and returns when the next turn is due.
pub fn turn(driver: &mut impl Driver) -> Moment {
    // Other nodes' commits wait for these writes and acknowledgements, so our own work comes after them.
    driver.parts().0.flush();
    driver.carry_out_effects();
    run_requests(driver);
    driver.report_congestion();
    let (now, wall) = driver.clocks();
    measure_pace(driver, now);
    let (node, load) = driver.parts();
    load.pace.peers = node.map().map_or(0, |map| map.nodes.len().saturating_sub(1));
    let round = load.pace.round();
    node.set_round(round);
    node.has_backlog = !load.backlog.is_empty();
    node.is_full = load.pace.is_full();
    let next = node.poll(now, wall);
    // That may have found the last node silent that they waited for.
    load.enqueue_dated(node, now);
    driver.carry_out_effects();

    let sent_at = driver.now();
    driver.parts().1.time_queues(sent_at);
    if driver.parts().1.outgoing.due_at().is_some_and(|due| due <= sent_at) {
        let writes = driver.send_held();
        driver.parts().1.outgoing.pause_after(sent_at, writes, round);
    }
    let load = driver.parts().1;
    load.time_queues(sent_at);
    if load.backlog.is_empty() { load.outgoing.due_at().map_or(next, |due| due.min(next)) } else { now }
}

fn measure_pace(driver: &mut impl Driver, now: Moment) {
    if driver.parts().1.meter.is_due(now) {
        let processor = driver.processor_time().unwrap_or_default();
        let (node, load) = driver.parts();
        load.pace.note_commits(node.commit_times());
        node.set_pace(load.meter.read(now, processor, &load.backlog_timer.waits));
    }
}

fn run_requests(driver: &mut impl Driver) {
    let mut now = driver.now();
    let (node, load) = driver.parts();
    load.enqueue_dated(node, now);
    if node.needs_poll() {
        return;
    }
    let until = now + backlog::SLICE;
    let mut prefetched = 0;
    while now < until && !driver.parts().1.backlog.is_empty() {
        let (node, load) = driver.parts();
        if prefetched == 0 {
            load.time_queues(now);
            node.expect(load.backlog.upcoming().take(REQUESTS_EXPECTED));
            prefetched = REQUESTS_EXPECTED;
        }
        load.backlog.serve(|from, request, verdict| match verdict {
            Verdict::Run => {
                load.requests_run += 1;
                node.run_request(now, load.came_by, from, request).total()
            }
            Verdict::Refuse => {
                rare!("node: a request was declined after its wait in the backlog");
                node.turn_away(from, request);
                Duration::ZERO
            }
        });
        prefetched -= 1;
        now = driver.now();
    }
    // That clock takes a system call, so it is read only if requests are left waiting.
    let used = if driver.parts().1.backlog.is_empty() { None } else { driver.processor_time() };
    let load = driver.parts().1;
    load.backlog.end_slice_unless_preempted(used);
    load.time_queues(now);
}
