//! Sorts a frame's changes by row, so that following very many rows takes one pass over each history.

use super::cut::Cut;
use crate::mirror::{Clue, Event, Mark};
use crate::work::Step;
use smallvec::SmallVec;
use std::rc::Rc;
use zonedb_model::{Position, RowId, ShardId};

/// The wanted changes, which all fit one clue.
pub struct ChangesByRow<'s, 'a> {
    clue: Clue<'s>,
    is_wanted: &'s dyn Fn(&Mark) -> bool,
    pub end: &'s Cut<'a>,
    /// Each shard that has been asked about, with its changes from some position to the end.
    shards: SmallVec<[(ShardId, Position, SortedChanges<'a>); 2]>,
}

type SortedChanges<'a> = Rc<[((RowId, Position), &'a Event)]>;

impl<'s, 'a> ChangesByRow<'s, 'a> {
    pub fn new(clue: Clue<'s>, is_wanted: &'s dyn Fn(&Mark) -> bool, end: &'s Cut<'a>) -> Self {
        Self { clue, is_wanted, end, shards: SmallVec::new() }
    }

    /// One row's wanted changes in a shard, from `after` to the end.
    pub fn of(
        &mut self,
        row: RowId,
        shard: ShardId,
        after: Position,
    ) -> impl Iterator<Item = &'a Event> + use<'a> {
        let known = self.shards.iter().find(|(other, from, _)| *other == shard && *from <= after);
        let changes = known.map(|(.., changes)| changes.clone()).unwrap_or_else(|| self.read(shard, after));
        let first = changes.partition_point(|(key, _)| *key <= (row, after));
        (first..).map_while(move |index| changes.get(index).filter(|((id, _), _)| *id == row).map(|it| it.1))
    }

    fn read(&mut self, shard: ShardId, mut from: Position) -> SortedChanges<'a> {
        let (mirror, upto) = self.end.at(shard);
        // Each further reading goes at least twice as far back, so that all together cost no more than two of the last.
        if let Some(index) = self.shards.iter().position(|(other, ..)| *other == shard) {
            let had = self.shards.swap_remove(index).1.0;
            let further = Position(had.saturating_sub(upto.0.saturating_sub(had)));
            from = from.min(further.max(mirror.history.oldest()));
        }
        let marks = self.end.marks(shard, from, self.clue);
        let wanted = marks.filter(|(mark, _)| (self.is_wanted)(mark));
        let mut changes: Vec<_> = wanted.map(|(mark, event)| ((mark.id, event.at.position), event)).collect();
        self.end.work.add(Step::Change, changes.len());
        changes.sort_by_key(|(key, _)| *key);
        let changes: Rc<[_]> = changes.into();
        self.shards.push((shard, from, changes.clone()));
        changes
    }
}
