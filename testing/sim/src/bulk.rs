//! Large rows, large bundles and large transactions.
//!
//! They are costly to simulate, so they are kept in two vaults that only a few calls of each run touch.

use crate::bot::anywhere;
use crate::dice::Dice;
use crate::sim::Sim;
use zonedb_model::{Cells, Value};

/// How much a run's large calls write.
#[derive(Clone, Copy, Debug)]
pub struct Bulk {
    pub row_bytes: u32,
    /// The most rows that one call writes.
    pub rows_a_call: u32,
    /// The most calls that write rows in one burst.
    pub calls_a_burst: u32,
    /// How many more times a client will make a burst of large calls.
    pub bursts_left: u32,
}

impl Bulk {
    /// Larger than a batch, a piece of a snapshot, and what a shard may have on its way to another.
    pub fn large(dice: &mut Dice) -> Self {
        let (row_bytes, rows_a_call) = dice.pick(&[(65_000, 3), (5_000, 30), (100, 300)]);
        Self { row_bytes, rows_a_call, calls_a_burst: 3, bursts_left: 4 }
    }

    /// Near the real limits: a call writes nearly all that its budget of steps allows, and twelve fill a vault with more than 32 MiB.
    pub fn huge() -> Self {
        Self { row_bytes: 65_000, rows_a_call: 56, calls_a_burst: 12, bursts_left: 2 }
    }
}

impl Sim {
    /// A client fills a vault, lengthens its record of calls, and then moves it, deletes it or leaves it for later.
    pub fn make_large_calls(&mut self, index: usize) {
        let (client, dice) = (&mut self.clients[index], &mut self.dice);
        let bulk = self.scenario.bulk.as_mut().filter(|bulk| bulk.bursts_left > 0 && client.core.is_online());
        let Some(bulk) = bulk else { return };
        bulk.bursts_left -= 1;
        let vault = Value::Int(dice.roll(1..=2));
        let mut call = |name, args: &[Value]| {
            let args = Cells::numbered([vault.clone()].into_iter().chain(args.iter().cloned()));
            client.core.call(self.now, name, args).expect("a run has fewer calls than a client may queue");
        };
        for _ in 0..dice.pick(&[1, bulk.calls_a_burst, bulk.calls_a_burst]) {
            let rows = dice.roll(bulk.rows_a_call * 3 / 4..=bulk.rows_a_call);
            call("fill", &[rows, bulk.row_bytes].map(|number| Value::Int(number.into())));
        }
        (0..dice.pick(&[0, 0, 40])).for_each(|_| call("knock", &[]));
        for _ in 0..dice.pick(&[0, 1, 2]) {
            call("haul", &[Value::Point(anywhere(self.scenario.grid, dice))]);
        }
        dice.pick(&[None, Some("melt"), Some("meltLater")]).into_iter().for_each(|name| call(name, &[]));
    }
}
