//! Which values are in a selection's state, as its rows move between shards that it reads and shards that it does not.
//!
//! The state is the rows in the shards that it has reached, and those in transit between two of them. A row that the selection
//! follows stays in it wherever it goes: each row that it names by key, and each row of its owner that it has once had.

use super::super::Wait;
use super::super::binding::Target;
use super::super::cut::Cut;
use super::super::follow::{Anchor, Trace};
use super::super::owned::Owner;
use super::super::reader::{Reader, Time};
use super::super::section::{Change, shards_of};
use super::{Changes, Context, Events, Walk};
use crate::mirror::{Event, Kind, Mark, Spot};
use crate::plan::Selection;
use crate::work::Step;
use zonedb_model::planted::Bug;
use zonedb_model::{RowId, ShardId};

/// A row that is named by key.
pub struct Followed {
    pub anchor: Anchor,
    /// The time of the last transaction in which the walk has taken a change of it, or may yet.
    pub changed: Time,
}

impl Walk {
    /// From when a shard counts. That is `Time::END` for one that the walk has not reached.
    #[inline]
    pub(super) fn counts_from(&self, shard: ShardId, reader: &Reader) -> Time {
        if reader.start.contains(shard) {
            return Time::START;
        }
        self.joined
            .binary_search_by_key(&shard, |(other, _)| *other)
            .map_or(Time::END, |at| self.joined[at].1)
    }

    /// Begins to read a shard of the frame's end.
    pub(super) fn reach(&mut self, shard: ShardId, time: Time, reader: &mut Reader) -> Result<(), Wait> {
        if let (false, Err(index)) =
            (reader.start.contains(shard), self.joined.binary_search_by_key(&shard, |(other, _)| *other))
        {
            let is_keyed = matches!(self.binding.target, Target::Keys(_));
            if !is_keyed {
                reader.join(shard, time)?;
            }
            let mut time = time;
            if Bug::JoinZoneAtItsFloor.is_planted()
                && let Some(((mirror, _), floor)) = reader.end.get(shard).zip(reader.stream.floors.get(shard))
            {
                time = time.max(Time::at(mirror, floor.max(mirror.history.oldest())));
            }
            self.joined
                .insert(index, (shard, if is_keyed || time == Time::END { Time::START } else { time }));
        }
        Ok(())
    }

    /// Whether a row's value that these shards have is in the state just after `time`.
    #[inline]
    fn is_in_state(&self, shards: [ShardId; 2], time: Time, reader: &Reader) -> bool {
        shards.iter().all(|shard| self.counts_from(*shard, reader) <= time)
    }

    /// Goes with the rows that the selection follows. Taking the same transaction again changes nothing.
    #[inline]
    pub(super) fn follow_rows(&mut self, time: Time, events: &Events, cx: &mut Context) -> Result<(), Wait> {
        match self.binding.target {
            Target::Keys(_) => events.iter().try_for_each(|change| self.follow_key(time, *change, cx.reader)),
            Target::Owner(owner) => events.iter().try_for_each(|it| self.follow_owned(owner, time, *it, cx)),
            _ => Ok(()),
        }
    }

    pub(super) fn key(&self, id: RowId) -> Option<usize> {
        self.keys.binary_search_by_key(&id, |it| it.anchor.row).ok()
    }

    /// Takes an event if it is the next in the life of a named row.
    fn follow_key(
        &mut self,
        time: Time,
        (mark, event): (&Mark, &Event),
        reader: &mut Reader,
    ) -> Result<(), Wait> {
        let Some(index) = self.key(event.id) else { return Ok(()) };
        let (row, grid) = (&mut self.keys[index], reader.request.mirrors.grid());
        let is_here = |anchor: Anchor| anchor.whereabouts.next_in(event.id, grid) == event.at.shard;
        if row.changed == time || !is_here(row.anchor) || row.anchor.is_ignored() {
            return Ok(());
        }
        (*row, self.has_moved) = (Followed { anchor: Anchor::after(mark, event), changed: time }, true);
        if !is_here(row.anchor)
            && let Some(shard) = reader.follow(Trace::after(event), time)?
        {
            self.reach(shard, time, reader)?;
        }
        Ok(())
    }

    /// At the frame's end: looks for rows that are apart from their owner, if there can be any.
    pub(super) fn find_owned_rows(&mut self, cx: &Context) {
        let (reader, selection) = (&*cx.reader, cx.selection);
        if let Some(row) = self.binding.target.owner()
            && (self.is_stirred || reader.stream.may_shrink)
            && !reader.is_probing()
        {
            let cut = reader.cut_at(Time::END, reader.start.shards().chain(self.joined()));
            self.owned = Owner { row, selection }.whereabouts(&cut);
        }
    }

    /// Whether a row of its owner is apart from that owner at `cut`. One that a filter or a limit hides counts too, since it
    /// may come into the result later.
    pub fn has_strays(&self, selection: &Selection, cut: &Cut) -> bool {
        self.anchors().find(|it| Some(it.row) == self.binding.target.owner()).is_some_and(|owner| {
            Owner { row: owner.row, selection }
                .whereabouts(cut)
                .iter()
                .any(|place| *place != owner.whereabouts)
        })
    }

    fn follow_owned(
        &mut self,
        owner: RowId,
        time: Time,
        (mark, event): (&Mark, &Event),
        cx: &mut Context,
    ) -> Result<(), Wait> {
        let (spot, [old, new]) = (Spot::with(owner), shards_of(event));
        let Some(binding_row) = self.binding_row.iter().find(|it| it.anchor.row == owner) else {
            return Ok(());
        };
        let with_owner = binding_row.anchor.whereabouts.next_in(owner, cx.reader.request.mirrors.grid());
        if event.kind == Kind::Emit
            || event.kind == Kind::Local && event.at.shard == with_owner && self.joined.is_empty()
        {
            return Ok(());
        }
        cx.reader.end.work.add(Step::Lookup, 1);
        self.is_stirred = true;
        let was_there =
            (mark.from == spot || event.is_arrival()) && self.is_in_state(old, time.just_before(), cx.reader);
        if was_there && mark.to == spot && cx.reader.require(new[1], cx.selection.feed_filter(), time) {
            self.reach(new[1], time, cx.reader)?;
        }
        Ok(())
    }

    /// Lists a transaction's changes, with only those values that are in the state and pass the filters.
    #[inline]
    pub(super) fn list_changes<'a>(
        &self,
        time: Time,
        events: &Events<'a>,
        cx: &Context,
        changes: &mut Changes<'a>,
    ) {
        let (selection, reader) = (cx.selection, &*cx.reader);
        let is_keyed = matches!(self.binding.target, Target::Keys(_));
        reader.end.work.add(Step::Change, events.len());
        let is_taken = |id| !is_keyed || self.key(id).is_some_and(|index| self.keys[index].changed == time);
        for &(mark, event) in events.iter().filter(|(mark, _)| is_taken(mark.id)) {
            let is_local = event.kind == Kind::Local && self.joined.is_empty();
            let change = Change::new(selection, mark, event, |shards, is_old| {
                let is_in_start =
                    is_keyed || is_local || shards.iter().all(|shard| reader.start.contains(*shard));
                let time = if is_old { time.just_before() } else { time };
                (is_in_start || self.is_in_state(shards, time, reader)).then_some(is_in_start)
            });
            change.into_iter().for_each(|change| changes.push(change));
        }
    }
}
