//! One member's pass over its group's window. It lists the ops of each section on a *sheet*, and changes nothing else but caches.

use super::super::area::{Reach, Region};
use super::super::binding::{Binding, Keys, Target};
use super::super::cut::Cut;
use super::super::kept::FrontierHash;
use super::super::reader::Time;
use super::super::section::{Bindings, Change, Exceptions, Output, Section};
use super::census::Census;
use super::fixed::Reading;
use super::member::Rank;
use super::others::{Others, Update};
use super::seen::Memo;
use super::shape::{Form, Kind, Shape};
use super::travel::Route;
use super::window::{Entry, Hits, Window};
use crate::mirror::{self, Packed, Spot};
use crate::plan::Selection;
use crate::ring::bits;
use crate::work::Step as Price;
use smallvec::SmallVec;
use std::ops::Range;
use std::time::Duration;
use zonedb_model::planted::Bug;
use zonedb_model::{Grid, Point, Position, RowId};

/// Stands for the entry of the rows that enter and leave at a frame's end.
pub const CLOSING: usize = u32::MAX as usize;

/// Some ops of a section.
#[derive(Clone, Copy)]
pub struct Item {
    /// An entry of their transaction, or `CLOSING`. The updates of a member's followed rows count on from the last entry.
    pub entry: u32,
    pub content: Content,
    /// Where they are among the sheet's ops.
    start: u32,
    end: u32,
}

/// It says how little a client's writer need read of an item.
#[derive(Clone, Copy, PartialEq)]
pub enum Content {
    /// The entry's update, which is not among the sheet's ops.
    Copy,
    Ops,
    OneOp,
    /// Only rows that enter.
    Entering,
}

/// A step of a member's centre.
#[derive(Clone, Copy)]
pub struct Step {
    pub entry: usize,
    pub time: Time,
    pub to: Point,
}

/// The frames of a group's members, until they are written.
#[derive(Default)]
pub struct Sheet {
    pub items: Vec<Item>,
    /// The ops that are no copies.
    pub ops: Output,
    pub memo: Memo,
    pub census: Census,
    pub fixed: Reading,
    /// For the present member: the steps of its centre, and the entries of its anchor and of the rows which that owns.
    pub steps: Vec<Step>,
    pub own: Vec<usize>,
    pub route: Route,
    /// For its present selection.
    pub hits: Vec<Hits>,
    pub spare_hits: Vec<Hits>,
}

impl Sheet {
    pub fn clear(&mut self) {
        self.items.clear();
        self.ops.clear();
        self.memo.clear();
        self.census.clear();
        self.fixed.clear();
    }

    /// Returns how long the ops may get, if a frame may have so many bytes.
    #[inline(always)]
    pub fn begin_frame(&mut self, bytes: usize) -> usize {
        self.steps.clear();
        self.own.clear();
        self.ops.bytes.len() + bytes
    }

    /// Sends an entry's update as it is.
    #[inline(always)]
    pub fn copy(&mut self, entry: usize) {
        self.items.push(Item { entry: entry as u32, content: Content::Copy, start: 0, end: 0 });
    }

    /// The same for some of a block's entries.
    #[inline(always)]
    pub fn copy_all(&mut self, block: usize, entries: u64) {
        bits(entries).for_each(|bit| self.copy(64 * block + bit));
    }

    /// The same for an update that the window lacks.
    #[inline]
    pub fn copy_update(&mut self, entry: usize, update: &Packed) {
        let start = self.ops.bytes.len();
        self.ops.copy(None, update);
        self.list(entry, Content::OneOp, start);
    }

    /// Sends one of the sheet's ops, which other members may send too.
    #[inline(always)]
    pub fn share(&mut self, entry: usize, Range { start, end }: Range<u32>) {
        self.items.push(Item { entry: entry as u32, content: Content::OneOp, start, end });
    }

    /// Sends the ops from `start` on, if there are any.
    #[inline(always)]
    pub fn list_ops(&mut self, entry: usize, start: usize) {
        self.list(entry, Content::Ops, start);
    }

    /// The same for rows that enter at the frame's end.
    #[inline(always)]
    pub fn list_entering(&mut self, start: usize) {
        self.list(CLOSING, Content::Entering, start);
    }

    #[inline(always)]
    fn list(&mut self, entry: usize, content: Content, start: usize) {
        let (start, end) = (start as u32, self.ops.bytes.len() as u32);
        if end > start {
            self.items.push(Item { entry: entry as u32, content, start, end });
        }
    }

    #[inline(always)]
    pub fn ops_of(&self, item: &Item) -> &[u8] {
        &self.ops.bytes[item.start as usize..item.end as usize]
    }
}

pub struct Pass<'p, 'a> {
    pub cut: &'p Cut<'a>,
    pub grid: &'p Grid,
    pub window: &'p mut Window<'a>,
    pub sheet: &'p mut Sheet,
    /// Where the frame begins, and the first entry after that.
    pub at: &'p [Position],
    pub first: usize,
    /// The frame's start and end, for the bands that are kept.
    pub span: [FrontierHash; 2],
    pub anchor: RowId,
    /// As of the frame's start.
    pub centre: Point,
    /// What else it reads, the updates of the rows that it follows there, and how many of its bindings have been read.
    pub others: Option<&'p Others>,
    pub updates: &'p [Update<'a>],
    pub bindings_read: usize,
    /// How long the sheet's ops may get, and how much work the pass may do.
    pub room: usize,
    pub budget: Duration,
}

impl<'a> Pass<'_, 'a> {
    /// Finds the changes of the anchor and of its rows, which begin in the zone `home`. Fails if the anchor gives its
    /// filters other values, or travels in a way that the group cannot follow.
    #[inline(always)]
    pub fn follow_anchor(&mut self, home: u8, shape: &Shape) -> Option<()> {
        let (Sheet { steps, own, .. }, spot) = (&mut *self.sheet, Spot::with(self.anchor));
        let mut stays_home = true;
        for index in self.window.around_row(self.anchor).filter(|index| *index >= self.first) {
            let entry @ Entry { mark, event, zone, .. } = self.window.entries[index];
            if mark.id != self.anchor && mark.from != spot && mark.to != spot || own.last() == Some(&index) {
                continue;
            }
            own.push(index);
            let is_local = mark.update().is_some() || event.kind == mirror::Kind::Local;
            stays_home &= is_local && zone == home || event.kind == mirror::Kind::Emit;
            if mark.id != self.anchor || !is_local && event.is_arrival() {
                continue;
            }
            if shape.is_aimed_anew_by(mark) && !Bug::GroupIgnoresViewersColumn.is_planted() {
                return None;
            }
            if mark.from != mark.to {
                let to = Some(mark.to.point()).filter(|to| (mark.from.point().y | to.y) >= 0)?;
                steps.push(Step { entry: index, time: entry.time(), to });
            }
        }
        if stays_home && (steps.is_empty() || self.keeps_zones(shape.radius)?) {
            return (self.window.joined == 0).then_some(());
        }
        self.travel(home, shape)
    }

    /// Whether a circle of this radius overlaps the same zones after each step. Fails if the window may lack a step.
    #[inline(never)]
    pub(super) fn keeps_zones(&self, radius: i32) -> Option<bool> {
        let (steps, around) = (&self.sheet.steps, |centre| Region::around(centre, radius, None, self.grid));
        self.cut.work.add(Price::Change, steps.len());
        // The window has the anchor's next change only if that begins within it.
        steps.iter().all(|step| self.window.has_area(step.to, 0)).then_some(())?;
        Some(steps.iter().all(|step| around(self.centre).has_zones_of(&around(step.to), self.grid)))
    }

    /// Lists the ops of one selection. A nearest K takes the next of `ranks`, and adds where it ends to `reaches`.
    #[inline(always)]
    pub fn read(
        &mut self,
        form: &Form,
        ranks: &mut [Rank],
        reaches: &mut SmallVec<[Option<Reach>; 2]>,
    ) -> Option<()> {
        let selection = &form.selection;
        match form.kind {
            Kind::Circle(radius) => self.read_circle(selection, radius),
            Kind::Nearest(radius) => {
                let reach = self.read_nearest(selection, radius, &mut ranks[reaches.len()]);
                reach.map(|reach| reaches.push(reach))
            }
            Kind::Fixed(ref region) => self.read_fixed(selection, region),
            Kind::Bound(_) => {
                self.bindings_read += 1;
                self.read_bound(selection, self.others?, self.bindings_read - 1)
            }
            Kind::Anchor | Kind::Owned if self.sheet.own.is_empty() => Some(()),
            Kind::Anchor | Kind::Owned => self.read_own(selection, matches!(form.kind, Kind::Anchor)),
        }
    }

    #[inline(never)]
    fn read_own(&mut self, selection: &Selection, is_anchor: bool) -> Option<()> {
        for place in 0..self.sheet.own.len() {
            let index = self.sheet.own[place];
            let Entry { mark, event, .. } = self.window.entries[index];
            if is_anchor != (mark.id == self.anchor) || !selection.reads(mark.id) {
                continue;
            }
            if is_anchor && !selection.is_filtered && selection.whole_update(mark).is_some() {
                self.sheet.copy(index);
                continue;
            }
            let target = if is_anchor {
                Target::Keys(Keys::from_slice(&[self.anchor]))
            } else {
                Target::Owner(self.anchor)
            };
            let base = &Binding { target, cutoff: None, named: None };
            let change = Change::new(selection, mark, event, |_, _| Some(true));
            self.judge_bound(index, selection, change, base)?;
        }
        Some(())
    }

    /// Lists the ops for some changes of an entry's transaction.
    #[inline(always)]
    pub fn judge(
        &mut self,
        entry: usize,
        selection: &Selection,
        changes: &[Change],
        bindings: Bindings,
        exceptions: &mut Exceptions,
    ) -> Option<()> {
        self.cut.work.add(Price::Change, changes.len());
        self.write(entry, selection, exceptions, |section| section.changes(changes, bindings))
    }

    /// Lists the ops that a section is given. Fails if they take too much room, or the budget is spent.
    #[inline(always)]
    pub fn write(
        &mut self,
        entry: usize,
        selection: &Selection,
        exceptions: &mut Exceptions,
        write: impl FnOnce(&mut Section),
    ) -> Option<()> {
        let (start, ops) = (self.sheet.ops.bytes.len(), &mut self.sheet.ops);
        write(&mut Section {
            is_closing: entry == CLOSING,
            ..Section::new(selection, ops, self.room, exceptions)
        });
        self.sheet.list_ops(entry, start);
        (self.sheet.ops.bytes.len() <= self.room).then_some(()).and(self.check_budget())
    }

    #[inline(always)]
    pub fn check_budget(&self) -> Option<()> {
        (self.cut.work.spent() <= self.budget).then_some(())
    }

    /// Fails if the items from `first` on are more than a frame may have. Copies take none of the sheet's room, and may
    /// take `spare` bytes beyond it.
    #[inline(always)]
    pub fn check_size(&self, first: usize, most: usize, spare: usize) -> Option<()> {
        let (count, bytes) = (self.sheet.items.len() - first, self.sheet.ops.bytes.len());
        self.cut.work.add(Price::Point, 4 * count);
        (count <= most && bytes <= self.room && bytes + count * size_of::<Packed>() <= self.room + spare)
            .then_some(())
    }

    /// Puts the items from `first` on in the order of their times. Each selection has listed its own in that order.
    #[inline]
    pub fn sort_from(&mut self, first: usize) {
        let (entries, updates) = (&self.window.entries, self.updates);
        let time = |&Item { entry, .. }: &Item| match entries.get(entry as usize) {
            Some(entry) => entry.time(),
            None => updates.get(entry as usize - entries.len()).map_or(Time::END, |it| Time::of(it.event)),
        };
        self.sheet.items[first..].sort_by_key(time);
    }

    /// The updates that the items from `first` on copy.
    #[inline(always)]
    pub fn copies_from(&self, first: usize) -> impl Iterator<Item = &'a Packed> {
        let copies = self.sheet.items[first..].iter().filter(|item| item.content == Content::Copy);
        copies.map(|item| self.window.update(item.entry).1)
    }
}
