//! The threads of a process that uses several cores, and the queues between them.
//!
//! A process has one [`Hub`], which owns the links to other servers, and some workers, each of which runs a core on
//! a thread of its own. Workers talk only to the hub. The hub has its own thread if there are several workers.
//! A single worker runs it inline, so a message then crosses no thread and takes no lock.
//!
//! Queues carry batches. A sender takes the lock once for all that it has gathered, and makes a system call only if
//! the receiver is asleep. The queues have no bound of their own, because only a hub knows what may be left out:
//! see [`Outboxes::is_caught_up`].
//!
//! In a quiet process every thread wakes for each message. In one that writes to many links, the hub leads a [`beat`]
//! for them all.

mod beat;

use crate::clock::Clock;
use crate::monitor::Monitor;
use anyhow::{Context, Result, ensure};
use beat::Beat;
pub use beat::Step;
use std::pin::Pin;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::{Notify, oneshot};
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{Instant, Sleep};
use zonedb_gateway::hub::THREADS_MAX;
use zonedb_model::{QueueTimer, Spans};

const PUBLISH_EVERY: Duration = Duration::from_millis(100);
/// A hub's turns are short, and asking for a short time slice lets it interrupt a worker when it wakes.
const HUB_SLICE: Duration = Duration::from_micros(300);

/// A worker wakes this often at most, on average. Each turn costs a context switch, two polls and a write on each link,
/// which is several times what one call costs, and the peers then pay to read those writes.
const WAKE_EVERY: Duration = Duration::from_micros(500);
/// So many wake-ups in a row are not delayed, so a quiet server answers at once.
const WAKE_BURST: u32 = 8;
/// A hub that keeps waking does so this many times in its slowest worker's beat. Otherwise each packet would wake it.
const HUB_TURNS_A_BEAT: u32 = 2;
/// The hub leads the beat while its writes earn a pause this long. With fewer links, the waits for each other cost more.
const LED_FROM: Duration = Duration::from_millis(2);
/// The steps of a beat after which the hub writes, each with the part of the beat for which it waits for a slow worker.
const PATIENCE: [(Step, f32); 2] = [(Step::Called, 0.5), (Step::Resting, 0.75)];
/// A worker goes by its own clock once it has had no beat for so many of them.
const MISSED_BEATS: u32 = 2;

/// The part of a process that its workers share.
pub trait Hub {
    /// What a worker tells the hub.
    type Up: Send + 'static;
    /// What the hub tells a worker.
    type Down: Send + 'static;

    /// Takes one message from a worker.
    fn on_worker(&mut self, worker: usize, message: Self::Up, workers: &mut Outboxes<Self::Down>);

    /// Writes what the workers' messages have left to send.
    fn flush(&mut self);

    /// The pause that its last writes have earned, and so the shortest beat that it can keep. A hub that leaves this at
    /// zero never leads, and needs neither of the next two methods.
    fn pause(&self) -> Duration {
        Duration::ZERO
    }

    /// While it is corked, only `write` writes.
    fn cork(&mut self, _is_corked: bool) {}

    /// Writes what is complete once the workers have come so far in a beat.
    fn write(&mut self, _step: Step) {}

    /// Waits until something happens outside the process, and handles it. It must be cancel safe.
    async fn receive(&mut self, workers: &mut Outboxes<Self::Down>);
}

/// How many workers a process has.
#[derive(clap::Args)]
#[group(id = "workers")]
pub struct Args {
    /// The threads that serve clients, or 0 for one on each core that the process may use. They share its links.
    #[arg(long, env = "ZONEDB_THREADS", default_value_t = 0, value_name = "N")]
    threads: usize,
}

impl Args {
    pub fn count(&self) -> Result<usize> {
        ensure!(self.threads <= THREADS_MAX, "--threads is at most {THREADS_MAX}");
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Ok(if self.threads == 0 { cores.min(THREADS_MAX) } else { self.threads })
    }
}

/// Runs a hub and one worker for each of `workers`, until all of them have ended or one has failed.
///
/// `work` is called on the worker's own thread, within a tokio runtime, so its future need not be `Send`.
pub async fn run<H: Hub + 'static, W: Send + 'static>(
    name: &str,
    monitor: Monitor,
    hub: H,
    mut workers: Vec<W>,
    work: impl AsyncFn(W, Port<H>) -> Result<()> + Copy + Send + 'static,
) -> Result<()> {
    if workers.len() == 1 {
        let outboxes = Outboxes { batches: vec![Vec::new()], queues: Vec::new() };
        return work(workers.remove(0), Port::new(Route::Inline(Box::new(hub), outboxes))).await;
    }
    let (to_hub, mut running) = (Arc::new(Queue::new()), JoinSet::new());
    let mut outboxes = Outboxes { batches: Vec::new(), queues: Vec::new() };
    let beat = Arc::new(Beat::new(workers.len()));
    for (index, worker) in workers.into_iter().enumerate() {
        let (to_hub, inbox, beat, (finish, finished)) =
            (to_hub.clone(), Arc::new(Queue::new()), beat.clone(), oneshot::channel());
        outboxes.batches.push(Vec::new());
        outboxes.queues.push(inbox.clone());
        let main = move || {
            let port = Port::new(Route::Queued { index, batch: Vec::new(), to_hub, inbox, beat });
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            LocalSet::new().block_on(&runtime, work(worker, port))
        };
        std::thread::Builder::new().name(format!("{name}-{index}")).spawn(move || finish.send(main()))?;
        running.spawn(finished);
    }
    serve(hub, &to_hub, &beat, outboxes, running, monitor).await
}

/// The loop of a hub that has its own thread.
async fn serve<H: Hub>(
    mut hub: H,
    inbox: &Queue<(usize, H::Up)>,
    beat: &Beat,
    mut outboxes: Outboxes<H::Down>,
    mut running: JoinSet<Result<Result<()>, oneshot::error::RecvError>>,
    monitor: Monitor,
) -> Result<()> {
    // The workers may keep every core busy, and each call passes through a hub several times.
    zonedb_storage::threads::go_before_others(HUB_SLICE);
    let (mut messages, mut next_publication) = (Vec::new(), inbox.clock.now());
    let mut take_messages = |hub: &mut H, outboxes: &mut Outboxes<H::Down>| {
        inbox.take(&mut messages);
        let any = !messages.is_empty();
        messages.drain(..).for_each(|(worker, message)| hub.on_worker(worker, message, outboxes));
        any
    };
    let mut wake_ups = WakeUps { earned: Instant::now() };
    let (mut began, mut had_work) = (Instant::now(), false);
    while !running.is_empty() {
        let length = outboxes.slowest_beat().max(hub.pause());
        let is_led = had_work && hub.pause() >= LED_FROM;
        hub.cork(is_led);
        let pause = if is_led {
            (began + length).saturating_duration_since(Instant::now())
        } else {
            beat.stop();
            wake_ups.pause(Instant::now(), outboxes.slowest_beat() / HUB_TURNS_A_BEAT)
        };
        std::thread::sleep(pause);
        began = Instant::now();
        if is_led || !pause.is_zero() || !inbox.is_empty() {
            // Only so does the runtime look at the sockets, while the workers keep the hub busy.
            tokio::task::yield_now().await;
        }
        had_work = true;
        tokio::select! {
            biased;
            Some(ended) = running.join_next() => ended?.context("a worker thread has panicked")??,
            () = hub.receive(&mut outboxes) => {}
            () = inbox.ready() => {}
            () = std::future::ready(()), if is_led => had_work = false,
        }
        if is_led {
            beat.begin(length);
            outboxes.wake_all();
            let woken = std::time::Instant::now();
            for (step, patience) in PATIENCE {
                beat.wait_for(step, woken + length.mul_f32(patience));
                had_work |= take_messages(&mut hub, &mut outboxes);
                hub.write(step);
            }
        } else {
            take_messages(&mut hub, &mut outboxes);
            outboxes.flush();
            hub.flush();
            began = Instant::now();
        }
        if inbox.clock.now() >= next_publication {
            next_publication = inbox.clock.now() + PUBLISH_EVERY;
            let (up, mut down) = (inbox.waits(), Spans::default());
            outboxes.queues.iter().for_each(|queue| down += &queue.waits());
            monitor.spans(
                "hub_queue_seconds",
                "From a thread's sending a message to the hub's taking it",
                &up,
            );
            monitor.spans(
                "worker_queue_seconds",
                "From the hub's sending a message to a thread's taking it",
                &down,
            );
        }
    }
    Ok(())
}

/// A worker's way to its hub.
pub struct Port<H: Hub> {
    route: Route<H>,
    wake_ups: WakeUps,
    beat: Duration,
    has_own_clients: bool,
}

enum Route<H: Hub> {
    Inline(Box<H>, Outboxes<H::Down>),
    Queued {
        index: usize,
        batch: Vec<(usize, H::Up)>,
        to_hub: Arc<Queue<(usize, H::Up)>>,
        inbox: Arc<Queue<H::Down>>,
        beat: Arc<Beat>,
    },
}

impl<H: Hub> Port<H> {
    fn new(route: Route<H>) -> Self {
        Self {
            route,
            wake_ups: WakeUps { earned: Instant::now() },
            beat: Duration::ZERO,
            has_own_clients: true,
        }
    }

    /// From now on a worker that keeps waking does so only once in `beat`, and what is due may wait that long.
    /// Without clients of its own it keeps the hub's beat if that is longer, since all its work would wait for the hub.
    pub fn set_beat(&mut self, beat: Duration, has_own_clients: bool) {
        self.has_own_clients = has_own_clients;
        if std::mem::replace(&mut self.beat, beat) != beat
            && let Route::Queued { inbox, .. } = &self.route
        {
            inbox.beat_micros.store(beat.as_micros() as u32, Relaxed);
        }
    }

    /// Queues a message until the next `flush`.
    pub fn send(&mut self, message: H::Up) {
        match &mut self.route {
            Route::Inline(hub, outboxes) => hub.on_worker(0, message, outboxes),
            Route::Queued { index, batch, .. } => batch.push((*index, message)),
        }
    }

    /// Sends what is queued. It never waits.
    pub fn flush(&mut self) {
        match &mut self.route {
            Route::Inline(hub, _) => hub.flush(),
            Route::Queued { batch, to_hub, .. } => to_hub.put(batch),
        }
    }

    /// The same, once a turn has queued its calls.
    pub fn flush_calls(&mut self) {
        self.flush();
        if let Route::Queued { index, beat, .. } = &self.route {
            beat.note_called(*index);
        }
    }

    /// A worker's wait between two turns: until the hub has added to `messages` or begun a beat, `woken` is ready, or it is
    /// `due`. An inline hub runs only in here. The worker keeps `timer`, because setting a new one for each turn is dear.
    pub async fn wait(
        &mut self,
        messages: &mut Vec<H::Down>,
        woken: impl Future<Output = ()>,
        mut timer: Pin<&mut Sleep>,
        due: Instant,
    ) {
        let now = Instant::now();
        let is_busy = due <= now;
        if is_busy {
            // Only so does the runtime look at the sockets.
            tokio::task::yield_now().await;
        } else {
            let (led, hubs_beat) = match &self.route {
                Route::Inline(hub, _) => (None, Some(hub.pause())),
                Route::Queued { index, beat, .. } => (beat.rest(*index), None),
            };
            let beat = self.beat.max(led.or(hubs_beat).filter(|_| !self.has_own_clients).unwrap_or_default());
            if led.is_some() {
                timer.as_mut().reset(now + beat * MISSED_BEATS);
                tokio::select! {
                    biased;
                    () = self.receive(messages) => return self.end_rest(),
                    () = timer.as_mut() => {}
                }
            } else {
                // The runtime's timers count whole milliseconds, and each packet would wake its thread meanwhile.
                std::thread::sleep(self.wake_ups.pause(now, WAKE_EVERY.max(beat)).min(due - now + beat));
            }
            if timer.deadline() != due {
                timer.as_mut().reset(due);
            }
        }
        tokio::select! {
            biased;
            () = self.receive(messages) => {}
            () = woken => {}
            () = std::future::ready(()), if is_busy => {}
            () = timer => {}
        }
        self.end_rest();
    }

    fn end_rest(&self) {
        if let Route::Queued { index, beat, .. } = &self.route {
            beat.end_rest(*index);
        }
    }

    /// Waits until it has added all that the hub has for this worker. That is at least one message, unless the worker
    /// is not resting. Cancel safe.
    async fn receive(&mut self, messages: &mut Vec<H::Down>) {
        match &mut self.route {
            Route::Inline(hub, outboxes) => {
                while outboxes.batches[0].is_empty() {
                    hub.receive(outboxes).await;
                }
                shift(&mut outboxes.batches[0], messages);
            }
            Route::Queued { index, inbox, beat, .. } => {
                while inbox.is_empty() && !beat.has_ended_rest(*index) {
                    inbox.filled.notified().await;
                }
                inbox.take(messages);
            }
        }
    }
}

/// Limits the rate of a thread's wake-ups, as interrupt coalescing does for a network card.
struct WakeUps {
    /// When all wake-ups so far will have been earned.
    earned: Instant,
}

impl WakeUps {
    /// Counts a wake-up, and returns how long the thread must first sleep, if one is earned in `every`.
    fn pause(&mut self, now: Instant, every: Duration) -> Duration {
        let burst_ends = now + every * WAKE_BURST;
        self.earned = self.earned.clamp(now, burst_ends) + every;
        self.earned.saturating_duration_since(burst_ends)
    }
}

/// A hub's way to its workers.
pub struct Outboxes<T> {
    /// For each worker, what has been gathered since the last flush.
    batches: Vec<Vec<T>>,
    /// There are none for an inline worker, which takes its batch itself.
    queues: Vec<Arc<Queue<T>>>,
}

impl<T> Outboxes<T> {
    /// The number of workers.
    pub fn len(&self) -> usize {
        self.batches.len()
    }

    /// Queues a message for one worker.
    pub fn send(&mut self, worker: usize, message: T) {
        self.batches[worker].push(message);
    }

    /// Queues a message for every worker.
    pub fn broadcast(&mut self, message: impl Fn() -> T) {
        self.batches.iter_mut().for_each(|batch| batch.push(message()));
    }

    /// Whether the worker has taken all that it has been handed.
    pub fn is_caught_up(&self, worker: usize) -> bool {
        self.queues.get(worker).map_or(self.batches[worker].is_empty(), |queue| queue.is_empty())
    }

    /// Hands the workers what is queued. This is done in each of the hub's turns anyway.
    pub fn flush(&mut self) {
        self.queues.iter().zip(&mut self.batches).for_each(|(queue, batch)| queue.put(batch));
    }

    /// The same, and it also wakes those for which it has nothing.
    fn wake_all(&mut self) {
        self.flush();
        self.queues.iter().for_each(|queue| queue.filled.notify_one());
    }

    fn slowest_beat(&self) -> Duration {
        let micros = self.queues.iter().map(|queue| queue.beat_micros.load(Relaxed)).max();
        Duration::from_micros(micros.unwrap_or(0).into())
    }
}

/// Messages on their way from any number of threads to one.
struct Queue<T> {
    messages: Mutex<(Vec<T>, QueueTimer)>,
    clock: Clock,
    filled: Notify,
    /// The beat of the thread that takes them.
    beat_micros: AtomicU32,
}

impl<T> Queue<T> {
    fn new() -> Self {
        Self {
            messages: Mutex::default(),
            clock: Clock::start(),
            filled: Notify::new(),
            beat_micros: AtomicU32::new(0),
        }
    }

    fn put(&self, batch: &mut Vec<T>) {
        if !batch.is_empty() {
            self.change(|messages| shift(batch, messages));
            self.filled.notify_one();
        }
    }

    fn take(&self, into: &mut Vec<T>) {
        self.change(|messages| shift(messages, into));
    }

    fn change(&self, change: impl FnOnce(&mut Vec<T>)) {
        let now = self.clock.now();
        let (messages, timer) = &mut *self.messages();
        change(messages);
        timer.set_length(now, messages.len());
    }

    fn waits(&self) -> Spans {
        self.messages().1.waits
    }

    /// Waits until there is a message. Cancel safe.
    async fn ready(&self) {
        while self.is_empty() {
            self.filled.notified().await;
        }
    }

    fn is_empty(&self) -> bool {
        self.messages().0.is_empty()
    }

    fn messages(&self) -> MutexGuard<'_, (Vec<T>, QueueTimer)> {
        self.messages.lock().expect("no holder of this lock panics")
    }
}

/// Appends `from` to `to`, without copying if `to` is empty.
fn shift<T>(from: &mut Vec<T>, to: &mut Vec<T>) {
    if to.is_empty() { std::mem::swap(from, to) } else { to.append(from) }
}

#[test]
fn only_a_worker_that_keeps_waking_is_made_to_pause() {
    for every in [WAKE_EVERY, WAKE_EVERY * 4] {
        let start = Instant::now();
        let (mut wake_ups, mut now) = (WakeUps { earned: start }, start);
        for _ in 0..WAKE_BURST + 1000 {
            now += wake_ups.pause(now, every);
        }
        assert_eq!(now - start, every * 1000);
        assert!(
            (0..100).all(|_| wake_ups.pause(now, every) == every),
            "pauses that were cut short leave no debt"
        );
        now += every * (WAKE_BURST + 1);
        assert!((0..WAKE_BURST).all(|_| wake_ups.pause(now, every).is_zero()));
    }
}
