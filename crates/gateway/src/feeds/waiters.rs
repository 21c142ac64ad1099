//! The connections whose snapshots wait for one shard's mirror.
//!
//! A snapshot may need mirrors and then a closing. Each takes milliseconds, and would otherwise cost a round of the sweep.

use crate::client_id::ClientId;
use std::collections::BTreeSet;
use zonedb_model::Stamp;

#[derive(Clone, Copy)]
pub enum Awaited {
    /// The mirror that has been asked for.
    Mirror,
    Stamp(Stamp),
}

#[derive(Default)]
pub struct Waiters {
    for_mirror: BTreeSet<ClientId>,
    for_stamps: BTreeSet<(Stamp, ClientId)>,
}

/// Any more wait for the sweep. A stopped zone would gather them without end.
const WAITERS_MAX: usize = 256;

impl Waiters {
    pub fn is_empty(&self) -> bool {
        self.for_mirror.is_empty() && self.for_stamps.is_empty()
    }

    pub fn add(&mut self, awaited: Awaited, client: ClientId) {
        if self.for_mirror.len() + self.for_stamps.len() < WAITERS_MAX {
            match awaited {
                Awaited::Mirror => self.for_mirror.insert(client),
                Awaited::Stamp(stamp) => self.for_stamps.insert((stamp, client)),
            };
        }
    }

    /// The mirror has reached `head`. It `is_latest` unless another has been asked for.
    pub fn wake(&mut self, head: Stamp, is_latest: bool, woken: &mut Vec<ClientId>) {
        if is_latest {
            woken.extend(std::mem::take(&mut self.for_mirror));
        }
        while self.for_stamps.first().is_some_and(|(stamp, _)| *stamp <= head) {
            woken.extend(self.for_stamps.pop_first().map(|(_, client)| client));
        }
    }
}
