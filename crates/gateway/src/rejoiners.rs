//! The resumed streams that wait in a queue for [their backlog](crate::connection::rejoining), in the order of their places.

use crate::client_id::ClientId;
use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

/// Whether it is a guest, its [`place_in_sweep`](crate::scheduler::place_in_sweep), and who it is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rejoiner(pub bool, pub u64, pub ClientId);

#[derive(Default)]
pub struct Rejoiners(BTreeSet<Rejoiner>);

impl Rejoiners {
    pub fn insert(&mut self, rejoiner: Rejoiner) {
        self.0.insert(rejoiner);
    }

    pub fn remove(&mut self, rejoiner: Rejoiner) {
        self.0.remove(&rejoiner);
    }

    /// This one, and then the others of its kind that read the same shards, from the nearest place on.
    pub fn around(
        &self,
        first @ Rejoiner(is_guest, place, client): Rejoiner,
    ) -> impl Iterator<Item = ClientId> {
        let is_alike = move |it: &&Rejoiner| it.0 == is_guest && (it.1 ^ place) >> 32 == 0;
        let mut before = self.0.range(..first).rev().take_while(is_alike).peekable();
        let mut after = self.0.range((Excluded(first), Unbounded)).take_while(is_alike).peekable();
        let others = std::iter::from_fn(move || {
            let gap_after = after.peek().map_or(u64::MAX, |it| it.1 - place);
            before.next_if(|it| place - it.1 < gap_after).or_else(|| after.next())
        });
        std::iter::once(client).chain(others.map(|it| it.2))
    }
}
