//! The kinds of work that a writer does unasked, which of them may run, and in which order.
//!
//! Any one kind can use up all the time that its node gives the zone for scripts. So a chore that was due and got no run goes
//! first in the next turn, behind only those that have waited longer. Ticks and the sweep are promised about half of the time,
//! and the node gives them no more than others have had. So after a turn in which others have run, they go before all.

use crate::writer::Writer;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Chore {
    /// Reviews of leases and kicks, with the disconnect hook.
    Leases,
    /// The emptying of rooms that do not exist.
    Evictions,
    /// The messages that have been parked.
    Parked,
    /// The deferred tasks, which include the messages within the zone.
    Tasks,
    Timers,
    /// The messages and timers that have been set aside for their payers' turns. The timers also need `Timers` to be allowed.
    Aside,
    Ticks,
    /// The sweep of migrations.
    Sweep,
    /// An empty transaction, which commits what runs without effect have left to be noted.
    Notes,
}

impl Chore {
    /// In their usual order. Leases come first, since a timer may send a row that has just arrived on its way again.
    pub const ALL: [Self; 9] = [
        Self::Leases,
        Self::Evictions,
        Self::Parked,
        Self::Tasks,
        Self::Timers,
        Self::Aside,
        Self::Ticks,
        Self::Sweep,
        Self::Notes,
    ];

    fn is_in_slice_of_ticks(self) -> bool {
        matches!(self, Self::Ticks | Self::Sweep)
    }
}

#[derive(Default)]
pub struct Rotation {
    /// The chores that are due and have got no run, with the one that has waited longest first.
    starved: Vec<Chore>,
    /// A chore outside the slice of ticks has run in the last turn that had any runs.
    have_others_run: bool,
    /// How many runs of the game's logic the writer has made.
    pub runs: u64,
}

impl Rotation {
    /// The order of the next turn.
    pub fn order(&self) -> [Chore; Chore::ALL.len()] {
        let mut order = Chore::ALL;
        order.sort_by_key(|chore| match self.starved.iter().position(|it| it == chore) {
            Some(place) => (!(self.have_others_run && chore.is_in_slice_of_ticks()), place),
            None => (true, usize::MAX),
        });
        order
    }

    /// Records that a chore has had runs, and whether it is the first in this turn that has.
    pub fn on_ran(&mut self, chore: Chore, is_first: bool) {
        self.have_others_run = self.have_others_run && !is_first || !chore.is_in_slice_of_ticks();
    }

    /// Records how a chore's turn has ended.
    pub fn on_turn(&mut self, chore: Chore, is_starved: bool) {
        if !is_starved {
            self.starved.retain(|it| *it != chore);
        } else if !self.starved.contains(&chore) {
            self.starved.push(chore);
        }
    }
}

impl Writer {
    /// The one test of whether a chore may run, which also decides whether it has a deadline.
    #[inline]
    pub fn may_run(&self, chore: Chore) -> bool {
        match chore {
            Chore::Timers | Chore::Ticks => !self.is_paused && !self.is_clock_disputed,
            Chore::Evictions => !self.is_paused,
            Chore::Leases | Chore::Parked | Chore::Tasks | Chore::Aside | Chore::Sweep | Chore::Notes => true,
        }
    }
}
