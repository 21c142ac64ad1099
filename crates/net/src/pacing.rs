//! Bounds a process's writes a second, however many links it has.
//!
//! A write costs far more than the bytes in it, and a machine can send only so many packets. So each write earns a pause,
//! in which messages gather in their links' buffers.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Context;
use std::time::Duration;
use tokio::time::{Instant, Sleep, sleep};
use zonedb_model::{Moment, QueueTimer};

/// It allows 8,000 writes a second.
const PAUSE_A_WRITE: Duration = Duration::from_micros(125);
const LONGEST_PAUSE: Duration = Duration::from_millis(5);

/// When a paced [`Net`](crate::Net) may next write. Clones share it, so other threads can gather their messages until then.
#[derive(Clone)]
pub struct NextWrite {
    origin: Instant,
    micros: Arc<AtomicU64>,
}

impl Default for NextWrite {
    fn default() -> Self {
        Self { origin: Instant::now(), micros: Arc::default() }
    }
}

impl NextWrite {
    /// How much is left of the present pause.
    pub fn time_left(&self) -> Duration {
        self.at() - self.now()
    }

    fn at(&self) -> Moment {
        Moment(self.micros.load(Relaxed))
    }

    fn now(&self) -> Moment {
        Moment(0) + self.origin.elapsed()
    }
}

pub(crate) struct Pacing {
    next_write: NextWrite,
    burst: Duration,
    timer: Pin<Box<Sleep>>,
    /// The messages that have been queued since the last writes.
    pub queued: usize,
    pub queue_timer: QueueTimer,
}

impl Pacing {
    pub fn new(next_write: NextWrite, burst: u32) -> Self {
        let (burst, timer) = (PAUSE_A_WRITE * burst, Box::pin(sleep(Duration::ZERO)));
        Self { next_write, burst, timer, queued: 0, queue_timer: QueueTimer::default() }
    }

    pub fn is_pausing(&mut self) -> bool {
        let now = self.next_write.now();
        self.queue_timer.set_length(now, self.queued);
        now < self.next_write.at()
    }

    pub fn on_written(&mut self, writes: u32) {
        let now = self.next_write.now();
        self.queued = 0;
        self.queue_timer.set_length(now, 0);
        let unused = (now - self.next_write.at()).min(self.burst).as_micros() as u64;
        let pause_ends = now + (PAUSE_A_WRITE * writes).min(LONGEST_PAUSE);
        self.next_write.micros.store(pause_ends.0 - unused, Relaxed);
    }

    pub fn wake_after_pause(&mut self, cx: &mut Context<'_>) {
        let due = self.next_write.origin + Duration::from_micros(self.next_write.at().0);
        if self.timer.deadline() != due {
            self.timer.as_mut().reset(due);
        }
        if self.timer.as_mut().poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Tries to write to `links` links every `every_micros` for a second. Returns the writes, and the tries that had to wait.
    async fn second(links: u32, every_micros: u64) -> (u32, u32) {
        let (mut pacing, mut writes, mut waits) = (Pacing::new(NextWrite::default(), 8), 0, 0);
        for _ in 0..1_000_000 / every_micros {
            tokio::time::advance(Duration::from_micros(every_micros)).await;
            if pacing.is_pausing() {
                assert!(pacing.next_write.clone().time_left() <= LONGEST_PAUSE);
                waits += 1;
            } else {
                pacing.on_written(links);
                writes += links;
            }
        }
        (writes, waits)
    }

    #[tokio::test(start_paused = true)]
    async fn writes_do_not_grow_with_the_links_and_a_few_links_never_wait() {
        assert_eq!(second(3, 500).await, (6000, 0));
        for links in [5, 12, 40] {
            assert!((7950..8050).contains(&second(links, 200).await.0), "{links} links");
        }
    }
}
