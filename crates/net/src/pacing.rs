//! Bounds a process's writes a second, however many links it has.
//!
//! A write costs far more than the bytes in it, and a machine can send only so many packets. So each write earns a pause,
//! in which messages gather in their links' buffers.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;
use tokio::time::{Instant, Sleep, sleep};
use zonedb_model::{Moment, QueueTimer};

/// It allows 8,000 writes a second.
const PAUSE_A_WRITE: Duration = Duration::from_micros(125);
const LONGEST_PAUSE: Duration = Duration::from_millis(5);

pub(crate) struct Pacing {
    origin: Instant,
    next_write: Moment,
    /// How long the last writes have put that off.
    pub pause: Duration,
    /// Its owner says when to write.
    pub is_corked: bool,
    burst: Duration,
    timer: Pin<Box<Sleep>>,
    /// The messages that have been queued since the last writes.
    pub queued: usize,
    pub queue_timer: QueueTimer,
}

impl Pacing {
    pub fn new(burst: u32) -> Self {
        let (burst, timer) = (PAUSE_A_WRITE * burst, Box::pin(sleep(Duration::ZERO)));
        let (next_write, pause, is_corked, queued, queue_timer) = Default::default();
        Self { origin: Instant::now(), next_write, pause, is_corked, burst, timer, queued, queue_timer }
    }

    pub fn is_pausing(&mut self) -> bool {
        let now = self.now();
        self.queue_timer.set_length(now, self.queued);
        self.is_corked || now < self.next_write
    }

    pub fn on_written(&mut self, writes: u32) {
        let now = self.now();
        self.queued = 0;
        self.queue_timer.set_length(now, 0);
        let unused = (now - self.next_write).min(self.burst).as_micros() as u64;
        let pause_ends = now + (PAUSE_A_WRITE * writes).min(LONGEST_PAUSE);
        self.next_write = Moment(pause_ends.0 - unused);
        self.pause = self.next_write - now;
    }

    pub fn wake_after_pause(&mut self, cx: &mut Context<'_>) {
        if self.is_corked {
            return;
        }
        let due = self.origin + Duration::from_micros(self.next_write.0);
        if self.timer.deadline() != due {
            self.timer.as_mut().reset(due);
        }
        if self.timer.as_mut().poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
    }

    fn now(&self) -> Moment {
        Moment(0) + self.origin.elapsed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Tries to write to `links` links every `every_micros` for a second. Returns the writes, and the tries that had to wait.
    async fn second(links: u32, every_micros: u64) -> (u32, u32) {
        let (mut pacing, mut writes, mut waits) = (Pacing::new(8), 0, 0);
        for _ in 0..1_000_000 / every_micros {
            tokio::time::advance(Duration::from_micros(every_micros)).await;
            if pacing.is_pausing() {
                assert!(pacing.pause <= LONGEST_PAUSE);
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
