//! What a window's changes are to one projection. The first member that needs a change works that out, and encodes its op.

use super::super::nearest::Edge;
use super::super::section::{Exceptions, Section, Side};
use super::pass::Pass;
use super::window::Sight;
use crate::mirror::Kind;
use crate::plan::Selection;
use crate::work::Step;
use zonedb_model::{Point, RowId};

/// Stands for a value that the projection lacks.
const NOWHERE: Point = Point { x: 0, y: -1 };

/// One change. A point north of the world stands for no value that an area could have.
#[derive(Clone, Copy)]
pub struct Seen {
    pub id: RowId,
    pub from: Point,
    pub to: Point,
    pub role: Role,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// An update that is sent whole.
    Move,
    /// Any other change of a row, and whether it alters a column that is shown.
    Row { is_altered: bool },
    /// An event, at this point. It is no row, so it comes from nowhere and goes nowhere.
    Event(Point),
}

/// The changes that are no moves, as far as members have met them.
#[derive(Default)]
pub struct Memo {
    /// By the projection and the entry: a place in `known`, plus one.
    places: Vec<u32>,
    /// Each with where its remove, its insert and its update are among the sheet's ops, once they have been written.
    known: Vec<(Seen, [(u32, u32); 3])>,
}

impl Memo {
    pub fn clear(&mut self) {
        self.places.clear();
        self.known.clear();
    }
}

impl Pass<'_, '_> {
    #[inline(always)]
    pub(super) fn seen(
        &mut self,
        (selection, sight): (&Selection, Sight),
        index: usize,
        is_move: bool,
    ) -> Seen {
        if is_move {
            let mark = self.window.entries[index].mark;
            return Seen { id: mark.id, from: mark.from.point(), to: mark.to.point(), role: Role::Move };
        }
        match self.sheet.memo.places.get(sight.slot_of(index)) {
            Some(&place @ 1..) => self.sheet.memo.known[place as usize - 1].0,
            _ => self.look_at(selection, sight, index),
        }
    }

    /// Lists the op of a change, if it has one. Returns false, and lists nothing, if its row is or becomes an exception.
    /// The edges are those of the frame's start, and of just before and just after the change's transaction.
    #[inline(always)]
    pub(super) fn take_if_plain(
        &mut self,
        reader: (&Selection, Sight),
        (index, Seen { id, from, to, role }): (usize, Seen),
        [base, before, after]: [Edge; 3],
        exceptions: &Exceptions,
    ) -> Option<bool> {
        let (was, is) = (before.covers(id, from), after.covers(id, to));
        self.cut.work.add(Step::Change, 1);
        if (base.covers(id, from) != was) | (base.covers(id, to) != is) || exceptions.contains(id) {
            return Some(false);
        }
        match role {
            Role::Move if was & is => self.sheet.copy(index),
            Role::Move if was | is => {
                self.seen(reader, index, false);
                self.send(reader, index, [was, is])?
            }
            Role::Row { is_altered } if was != is || is && is_altered => {
                self.send(reader, index, [was, is])?
            }
            Role::Event(point) if after.covers(id, point) => self.send(reader, index, [false, true])?,
            _ => {}
        }
        Some(true)
    }

    #[inline(never)]
    fn look_at(&mut self, selection: &Selection, sight: Sight, index: usize) -> Seen {
        let id = self.window.entries[index].mark.id;
        let mut seen = Seen { id, from: NOWHERE, to: NOWHERE, role: Role::Row { is_altered: false } };
        if let Some(change) =
            selection.reads(id).then(|| self.window.change(index, selection, self.cut)).flatten()
        {
            let point = |side: &Option<Side>| side.as_ref().map_or(NOWHERE, |it| it.value.spot.point());
            seen = match change.event.kind {
                Kind::Emit => Seen { role: Role::Event(point(&change.new)), ..seen },
                _ => {
                    let role = Role::Row { is_altered: change.is_altered(selection) };
                    Seen { id, from: point(&change.old), to: point(&change.new), role }
                }
            };
        }
        let Memo { places, known } = &mut self.sheet.memo;
        known.push((seen, Default::default()));
        places.resize(places.len().max(sight.slot_of(self.window.len())), 0);
        places[sight.slot_of(index)] = known.len() as u32;
        self.cut.work.add(Step::Change, 2);
        seen
    }

    /// Lists the op of a change that has been `seen` and is no move, for a client that holds its row if it `was` in the
    /// result. The row was there or `is`, or both.
    #[inline]
    fn send(
        &mut self,
        (selection, sight): (&Selection, Sight),
        index: usize,
        [was, is]: [bool; 2],
    ) -> Option<()> {
        let sheet = &mut *self.sheet;
        let known = sheet.memo.places[sight.slot_of(index)] as usize - 1;
        let op = &mut sheet.memo.known[known].1[usize::from(was) + 2 * usize::from(is) - 1];
        if op.1 == 0 {
            let (start, change) = (sheet.ops.bytes.len(), self.window.change(index, selection, self.cut)?);
            Section::new(selection, &mut sheet.ops, usize::MAX, &mut Exceptions::default())
                .send(&change, was, is);
            *op = (start as u32, sheet.ops.bytes.len() as u32);
            self.cut.work.add(Step::Lookup, 1);
        } else {
            self.room = self.room.saturating_sub((op.1 - op.0) as usize);
        }
        let (start, end) = *op;
        sheet.share(index, start..end);
        (sheet.ops.bytes.len() <= self.room).then_some(())
    }
}
