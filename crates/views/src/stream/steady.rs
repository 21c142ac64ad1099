//! A shortcut for the commonest frame: that of a player whose own row and belongings have not changed.
//!
//! Such a frame needs no survey and aims nothing anew. One pass over the new changes shows that, and also finds those
//! near the player. The result is the very frame that the general code would make.

use super::cut::Cut;
use super::follow::Whereabouts;
use super::section::Section;
use super::{Progress, Request, Stream, Workbench};
use crate::mirror::Spot;
use crate::work::Step;
use smallvec::SmallVec;
use zonedb_model::{Rect, Sieve, rare};
use zonedb_protocol::{Frame, Ops};

/// Beyond this many new changes in one shard, its index is quicker than a pass over them all.
const CHANGES_MAX: usize = 256;

impl Stream {
    /// Moves the stream on, or returns `None` and changes nothing if the shortcut does not apply.
    #[inline]
    pub(super) fn advance_steadily(
        &mut self,
        request: &Request,
        workbench: &mut Workbench,
    ) -> Option<Progress> {
        let (feeds, grid, [anchor]) = (request.feeds, request.feeds.grid(), &self.anchors[..]) else {
            return None;
        };
        let is_readable = |(shard, position)| {
            feeds.mirror(shard).is_some_and(|it| match shard == grid.shared_shard() {
                true => it.head() == position,
                false => it.sieve == Sieve::ALL && it.history.oldest() <= position,
            })
        };
        let is_steady = matches!(anchor.whereabouts, Whereabouts::Held(_))
            && !(self.owes_frame || self.may_shrink || self.is_starting());
        if !is_steady || !self.frontier.iter().all(is_readable) {
            return None;
        }
        let (mut lenses, mut around) = (SmallVec::<[_; 4]>::new(), None);
        for query in &self.live {
            for lens in query.lenses(&self.anchors, grid) {
                // A nearest K or a limit may have to be counted again, and a fixed area is shared with others.
                if lens.selection.nearest().is_some() || lens.selection.limit.is_some() || query.plan.is_fixed
                {
                    return None;
                }
                around = Some(around.map_or(lens.region.bounds, |all: Rect| all.joined(lens.region.bounds)));
                lenses.push((query.subscription.id, lens));
            }
        }

        let end = Cut::latest(feeds, &self.frontier, &self.frontier, None).ok()?;
        self.check_held_version(feeds, &end).ok()?;
        let (around, owned, mut near) = (around?, Spot::with(anchor.row), SmallVec::<[_; 64]>::new());
        for ((mirror, upto), (_, after)) in end.iter().zip(self.frontier.iter()) {
            let count = mirror.history.count(after, upto);
            if count > CHANGES_MAX.min(request.limits.changes_a_frame) {
                return None;
            }
            feeds.work().add(Step::Point, 2 * count);
            for (mark, event) in mirror.history.all_marks(after, upto) {
                if (mark.id == anchor.row) | (mark.from == owned) | (mark.to == owned) {
                    return None;
                }
                if mark.from.is_in(around) | mark.to.is_in(around) {
                    near.push((mark, event));
                }
            }
        }

        rare!("gateway: a frame is made by the shortcut");
        feeds.work().add(Step::Change, near.len() * lenses.len());
        let (mut sections, mut room) = (Vec::new(), request.limits.snapshot_bytes);
        for of_query in lenses.chunk_by(|(a, _), (b, _)| a == b) {
            let mut section = Section::new(&mut workbench.bytes, room);
            for (_, lens) in of_query {
                near.iter()
                    .for_each(|(mark, event)| _ = lens.change(mark, event, &self.frontier, &mut section));
            }
            section.end_changes();
            drop(section);
            room = room.checked_sub(workbench.bytes.len())?;
            if !workbench.bytes.is_empty() {
                let ops = Ops(workbench.take_section());
                sections.push(zonedb_protocol::Section { subscription: of_query[0].0, fresh: false, ops });
            }
        }
        drop(lenses);
        self.note_untold(feeds, &end.frontier, !sections.is_empty());
        (self.frontier, self.goal) = (end.frontier, None);
        let frame = (!sections.is_empty() || request.even_if_empty).then(|| {
            let seal = self.seal(request, workbench);
            Frame { frontier: self.frontier.clone(), seal, sections, ..Frame::default() }
        });
        Some(Progress { frame, held_by: end.held_by, ..Progress::default() })
    }
}
