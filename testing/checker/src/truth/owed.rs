//! The changes that a frame must hold, by "What a frame holds" in `testing/checker/frames.md`.

use super::walk::{Joining, Walk};
use super::{Cut, Held, Lens, QueryBinding, Timeline, Version};
use std::collections::BTreeSet;
use zonedb_model::{ColumnSet, FastMap, Frontier, RowId, ShardId};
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
    /// `None` if that depends on when a joining shard begins to count. The change may then come as any verb, or not at all.
    pub verb: Option<Verb>,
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

    /// The columns that it carries if it is sent as this verb.
    pub fn columns(&self, verb: Verb) -> ColumnSet {
        match verb {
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
    /// The rows that a select has named by key throughout the frame.
    pub always_named: BTreeSet<RowId>,
    /// Each key, owner and owned row, with the shards into which a select followed it.
    pub(super) entered: Vec<(ShardId, RowId)>,
}

impl<'a> Debt<'a> {
    /// Adds what one select is owed. `query_binding` is its aim at `from`, and `floors` is how far its client has seen each shard.
    pub fn add(
        &mut self,
        lens: &Lens,
        query_binding: &QueryBinding,
        from: &Cut<'a>,
        floors: &Frontier,
        end: &Frontier,
    ) {
        if lens.is_blind() {
            return;
        }
        let walk = |joining| Walk::new(lens, query_binding, from, floors, end, joining).finish();
        let (mut late, is_certain) = walk(Joining::Latest);
        let earlier = [Joining::AtOnce, Joining::LatestWithoutLaterLife];
        for (early, _) in earlier.into_iter().filter(|_| !is_certain).map(walk) {
            let mut others: FastMap<_, _> =
                early.dues.iter().map(|due| ((due.at(), due.edit), *due)).collect();
            for due in &mut late.dues {
                let other = others.remove(&(due.at(), due.edit));
                due.verb = due.verb.filter(|verb| other.is_some_and(|other| other.verb == Some(*verb)));
            }
            // No floor keeps back the changes of a row that is already followed.
            let is_unseen = |due: &Due| {
                floors.get(due.at().shard) < Some(due.at().position)
                    || early.entered.contains(&(due.at().shard, due.id()))
            };
            late.dues.extend(others.into_values().filter(is_unseen).map(|due| Due { verb: None, ..due }));
            late.was_rebound = true;
            late.has_dropped_a_name |= early.has_dropped_a_name;
            late.always_named.retain(|id| early.always_named.contains(id));
        }
        self.dues.append(&mut late.dues);
        self.followed.append(&mut late.followed);
        self.unread.append(&mut late.unread);
        self.always_named.append(&mut late.always_named);
        self.was_rebound |= late.was_rebound;
        self.has_dropped_a_name |= late.has_dropped_a_name;
    }

    /// The changes that a frame may not leave out.
    pub fn required(&self) -> impl Iterator<Item = &Due<'a>> {
        self.dues.iter().filter(|due| due.verb.is_some())
    }
}
