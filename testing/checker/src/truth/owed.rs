//! The changes that a frame must hold, by "What a frame holds" in `testing/checker/frames.md`.

use super::walk::Walk;
use super::{Cut, Held, Lens, QueryBinding, Timeline, Version};
use std::collections::BTreeSet;
use zonedb_model::{ColumnSet, Frontier, RowId, ShardId};
use zonedb_protocol::At;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Insert,
    Update,
    Remove,
    Event,
}

/// A change that a subscription is owed.
#[derive(Clone, Copy)]
pub struct Due<'a> {
    pub timeline: &'a Timeline,
    /// Its index among the shard's edits.
    pub edit: u32,
    pub verb: Verb,
    /// The columns that the query shows of its row.
    pub shown: ColumnSet,
}

impl<'a> Due<'a> {
    pub fn id(&self) -> RowId {
        self.timeline.edit(self.edit).id
    }

    pub fn at(&self) -> At {
        self.timeline.at(self.timeline.edit(self.edit).position)
    }

    pub fn old_version(&self) -> Option<&'a Version> {
        self.timeline.edit(self.edit).before().map(|index| self.timeline.version(index))
    }

    pub fn new_version(&self) -> Option<&'a Version> {
        self.timeline.edit(self.edit).after().map(|index| self.timeline.version(index))
    }

    /// The columns that it carries.
    pub fn columns(&self) -> ColumnSet {
        match self.verb {
            Verb::Insert | Verb::Event => self.shown,
            Verb::Update => self.timeline.edit(self.edit).altered & self.shown,
            Verb::Remove => ColumnSet::NONE,
        }
    }
}

/// What a subscription is owed from one frontier to a frame's end.
#[derive(Default)]
pub struct Debt<'a> {
    pub dues: Vec<Due<'a>>,
    /// Where each row that is followed, by key or owner, had got to by the end.
    pub followed: Vec<Held<'a>>,
    /// Shards that a select reached, and that the end lacks. Each comes with the row that led there, if one did.
    pub unread: Vec<(Option<RowId>, ShardId)>,
    /// Whether a row may have left the result without a change of its own.
    pub was_rebound: bool,
    /// Whether a column stopped naming some row.
    pub has_dropped_a_name: bool,
    /// Whether a row in a select's scope has changed before its migration, so that no log has what is owed.
    pub is_unreadable: bool,
    /// The rows that a select has named by key throughout the frame.
    pub always_named: BTreeSet<RowId>,
}

impl<'a> Debt<'a> {
    /// Adds what one select is owed. `query_binding` is its aim at `from`.
    pub fn add(&mut self, lens: &Lens, query_binding: &QueryBinding, from: &Cut<'a>, end: &Frontier) {
        if lens.is_blind() {
            return;
        }
        let mut more = Walk::new(lens, query_binding, from, end).finish();
        self.dues.append(&mut more.dues);
        self.followed.append(&mut more.followed);
        self.unread.append(&mut more.unread);
        self.always_named.append(&mut more.always_named);
        self.is_unreadable |= more.is_unreadable;
        self.was_rebound |= more.was_rebound;
        self.has_dropped_a_name |= more.has_dropped_a_name;
    }
}
