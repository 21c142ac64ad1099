//! When each session first had to wait in the queue of logins, so that it keeps its place if it connects again.
//!
//! Edges have a session's hello screened by the same gateway whichever of them it comes to, so a place outlasts its edge too.
//! Only an edge knows whether that place's turn has long passed. See `journal/bugs/k-queue-place.md`.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use zonedb_edge::Payer;
use zonedb_model::{FastMap, Moment, SessionId};

/// An arrival is remembered for this long, unless so many have come since.
const KEPT_FOR: Duration = Duration::from_secs(3600);
const ARRIVALS_MAX: usize = 100_000;

/// The first arrivals at one process. Clones share them, and the threads that hold the clones must share a clock.
#[derive(Clone, Default)]
pub struct FirstArrivals(Arc<Mutex<Table>>);

/// A client chooses its session's id, so one that is shared must not share its place with other players.
type Comer = (Payer, SessionId);

#[derive(Default)]
struct Table {
    came: FastMap<Comer, Moment>,
    /// The oldest is first.
    order: VecDeque<Comer>,
}

impl FirstArrivals {
    /// Notes a session that must wait. Returns how long ago it first had to, if it has before.
    pub(crate) fn note(&self, now: Moment, comer: Comer) -> Option<Duration> {
        let Table { came, order } = &mut *self.0.lock().expect("no holder of this lock panics");
        while let Some(oldest) =
            order.pop_front_if(|it| came.len() >= ARRIVALS_MAX || now - came[it] >= KEPT_FOR)
        {
            came.remove(&oldest);
        }
        let first = came.get(&comer).copied();
        if first.is_none() {
            came.insert(comer, now);
            order.push_back(comer);
        }
        first.map(|first| now - first)
    }
}

impl std::fmt::Debug for FirstArrivals {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("FirstArrivals").finish_non_exhaustive()
    }
}
