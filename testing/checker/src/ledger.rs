//! What passes between shards, and the world's stock of gold and items, as sums that can be merged.
//!
//! A shard's audit enters each move and row message that it sent as plus one, and each that it took as minus
//! one. When all shards' ledgers have been merged, what is left is under way, lost or doubled.

use crate::promises::TravellingTimers;
use serde::{Deserialize, Serialize};
use std::collections::hash_map::Entry;
use zonedb_format::log::RowMessageId;
use zonedb_model::{FastMap, Key, Position, RowId, Seq, ShardId};

/// How much there is of something that the game conserves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stock {
    /// In the starting feed snapshots, loaded, or given to players who joined.
    pub created: i64,
    /// In the shards' rows at the end.
    pub held: i64,
    /// In moves and row messages that were sent and not taken.
    pub under_way: i64,
    pub in_dead_letters: i64,
}

impl Stock {
    pub fn is_conserved(&self) -> bool {
        self.created == self.held + self.under_way + self.in_dead_letters
    }

    pub(crate) fn add(&mut self, other: Self) {
        self.created += other.created;
        self.held += other.held;
        self.under_way += other.under_way;
        self.in_dead_letters += other.in_dead_letters;
    }
}

/// One hop of a row or a row message. The digest is of all its content, so one that is altered on the way
/// does not cancel out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Consignment {
    pub from: ShardId,
    pub to: ShardId,
    pub content: Content,
    pub digest: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Content {
    Row(RowId, Seq),
    RowMessage(RowMessageId),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Balance {
    /// Times sent, less times taken.
    pub count: i32,
    /// One of the transactions that did so.
    pub at: (ShardId, Position),
    /// It was sent before `Setting::due`. A row message that is passed on goes by when it was first sent.
    pub overdue: bool,
}

/// Callers share this many accounts.
pub const ACCOUNTS: u64 = 1 << 14;

/// Some callers' calls, in a run that is checked in parts. What was acknowledged must be what ran, in any shard.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Account {
    /// Acknowledgements less runs, and the same of their digests.
    pub count: i64,
    pub digests: u64,
    /// The acknowledgements that name a shard whose log their own part lacks.
    pub from_afar: u64,
    /// One of its calls may have run unacknowledged, so it need not balance.
    pub is_in_doubt: bool,
}

impl Account {
    pub fn add(&mut self, other: Self) {
        self.count += other.count;
        self.digests = self.digests.wrapping_add(other.digests);
        self.from_afar += other.from_afar;
        self.is_in_doubt |= other.is_in_doubt;
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub accounts: FastMap<u64, Account>,
    pub open: FastMap<Consignment, Balance>,
    pub audited: Vec<ShardId>,
    /// For two shards: the last envelope from the first that the second had taken at its start and at its end.
    pub taken: FastMap<(ShardId, ShardId), (Seq, Seq)>,
    pub timers: TravellingTimers,
}

impl Ledger {
    pub fn account(&mut self, caller: Key) -> &mut Account {
        self.accounts.entry(caller.0 % ACCOUNTS).or_default()
    }

    pub fn enter(&mut self, consignment: Consignment, balance: Balance) {
        match self.open.entry(consignment) {
            Entry::Vacant(vacant) => _ = vacant.insert(balance),
            Entry::Occupied(mut open) => {
                let before = *open.get();
                let (count, overdue) = (before.count + balance.count, before.overdue && balance.overdue);
                let at = if before.count.signum() == count.signum() { before.at } else { balance.at };
                if count == 0 {
                    open.remove();
                } else {
                    open.insert(Balance { count, at, overdue });
                }
            }
        }
    }

    pub fn merge(&mut self, mut other: Self) {
        if self.open.len() < other.open.len() {
            std::mem::swap(&mut self.open, &mut other.open);
        }
        other.open.into_iter().for_each(|(consignment, balance)| self.enter(consignment, balance));
        other
            .accounts
            .into_iter()
            .for_each(|(key, account)| self.accounts.entry(key).or_default().add(account));
        self.audited.append(&mut other.audited);
        self.taken.extend(other.taken);
        self.timers.merge(other.timers);
    }
}
