//! What was broken, and how much was looked at. Verdicts on the parts of a run can be merged.

use crate::ledger::{Ledger, Stock};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use zonedb_model::{Frontier, Key, Position, RowId, ShardId};
use zonedb_protocol::At;

/// How many violations of each promise are spelt out. The rest are only counted.
const KEPT_FOR_EACH_PROMISE: usize = 10;
/// Further words are details, such as a row's cells.
const WORDS_OF_A_KIND: usize = 14;

#[rustfmt::skip]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Promise {
    C1, C2, C3, C4, C5, C6, C7, C8, C9, C10, C11, C12,
    S1, S2, S3, S4, S5, S6, S7, S8,
    R1, R2, R3, R4, R5, R6, R7,
    L1, L2, L3, L5,
    T1, T2, T3,
    A1, A2, A3, A5,
    D1, D2, D3,
    M1,
    W1, W2,
    ST1,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub client: Option<Key>,
    pub row: Option<RowId>,
    /// The transaction, or the frontier, at which it shows.
    pub positions: Vec<(ShardId, Position)>,
    pub what: String,
}

impl Promise {
    pub fn broken(self, what: impl Into<String>) -> Violation {
        Violation { promise: self, client: None, row: None, positions: Vec::new(), what: what.into() }
    }
}

impl Violation {
    /// Its promise and its text, in which each word that has a digit is replaced.
    pub fn kind(&self) -> String {
        let words = self
            .what
            .split(' ')
            .map(|word| if word.contains(|it: char| it.is_ascii_digit()) { "N" } else { word });
        format!("{:?}: {}", self.promise, Vec::from_iter(words.take(WORDS_OF_A_KIND)).join(" "))
    }

    pub(crate) fn row(self, row: RowId) -> Self {
        Self { row: Some(row), ..self }
    }

    pub(crate) fn at(mut self, at: At) -> Self {
        self.positions.push((at.shard, at.position));
        self
    }

    pub(crate) fn frontier(mut self, frontier: &Frontier) -> Self {
        self.positions.extend(frontier.iter());
        self
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", self.promise)?;
        if let Some(client) = self.client {
            write!(f, ", client {client}")?;
        }
        if let Some(row) = self.row {
            write!(f, ", row {row:?}")?;
        }
        for (index, (shard, position)) in self.positions.iter().enumerate() {
            write!(f, "{} {shard}@{position}", if index == 0 { ", at" } else { "" })?;
        }
        write!(f, ": {}", self.what)
    }
}

macro_rules! counts {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
        pub struct Counts {
            $($(#[$doc])* pub $name: u64,)*
        }

        impl Counts {
            fn add(&mut self, other: Self) {
                $(self.$name += other.$name;)*
            }
        }

        impl fmt::Display for Counts {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                let each = [$(format!("{} {}", self.$name, stringify!($name).replace('_', " "))),*];
                f.write_str(&each.join(", "))
            }
        }
    };
}

counts! {
    transactions,
    /// Departures of rows.
    moves,
    row_messages,
    /// Calls whose exchanges concluded.
    exchanges,
    ordered_messages,
    /// Timers that fired.
    timers,
    /// Runs of ticks that changed something.
    ticks,
    /// Searches over a border that were worked out again from the logs.
    searches,
    /// Transactions of zones that logged a version of the shared tables.
    shared_reads,
    clients,
    /// Those whose every row was checked in every frame.
    clients_in_full,
    calls,
    frames,
    /// Changes that frames had to bring.
    changes,
    /// Rows of results that were compared with the true state.
    rows,
    /// Rows among those that were in transit.
    rows_in_transit,
    resumes,
    resets,
    failed_subscriptions,
    /// Calls and frames that rest on a part of the logs that was not recorded.
    skipped,
    /// Shards that nobody could audit.
    logs_with_gaps,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    /// The first few of each promise.
    pub violations: Vec<Violation>,
    /// How often each promise was broken.
    pub broken: BTreeMap<Promise, u64>,
    /// The same by [`Violation::kind`].
    pub kinds: BTreeMap<String, u64>,
    pub counts: Counts,
    pub gold: Stock,
    pub items: Stock,
    pub(crate) ledger: Ledger,
}

impl Verdict {
    pub fn held(&self) -> bool {
        self.broken.is_empty()
    }

    pub fn merge(mut self, other: Self) -> Self {
        other.violations.into_iter().for_each(|violation| self.keep(violation));
        for (promise, times) in other.broken {
            *self.broken.entry(promise).or_default() += times;
        }
        for (kind, times) in other.kinds {
            *self.kinds.entry(kind).or_default() += times;
        }
        self.counts.add(other.counts);
        self.gold.add(other.gold);
        self.items.add(other.items);
        self.ledger.merge(other.ledger);
        self
    }

    /// Checks what can be judged only over all shards. Call it once, when all parts have been merged.
    pub fn conclude(mut self) -> Self {
        crate::promises::conclude(&mut self);
        self.violations.sort_by_key(|violation| violation.promise);
        self
    }

    /// For a violation that was found elsewhere, such as by a client itself.
    pub fn add(&mut self, violation: Violation) {
        *self.broken.entry(violation.promise).or_default() += 1;
        *self.kinds.entry(violation.kind()).or_default() += 1;
        self.keep(violation);
    }

    fn keep(&mut self, violation: Violation) {
        let alike = self.violations.iter().filter(|kept| kept.promise == violation.promise);
        if alike.count() < KEPT_FOR_EACH_PROMISE {
            self.violations.push(violation);
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.held() {
            return write!(f, "every promise held over {}", self.counts);
        }
        write!(f, "broken: {:?}, over {}", self.broken, self.counts)?;
        self.violations.iter().try_for_each(|violation| write!(f, "\n  {violation}"))
    }
}
