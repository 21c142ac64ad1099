//! Tells which of the changes that a group watches could mean anything to one of its members.
//!
//! It decides only which [closings](super::super::closing) the group asks for, so no frame can be wrong for it.

use super::Member;
use super::shape::Shape;
use crate::mirror::{Event, Mark, Spot};
use smallvec::SmallVec;
use std::sync::Arc;
use zonedb_model::RowId;

/// A group of more shapes takes every change that it watches for seen.
const SHAPES_MAX: usize = 8;

#[derive(Default)]
pub struct Sight {
    shapes: SmallVec<[Arc<Shape>; 2]>,
    /// A bit for each member's centre, which other rows share.
    centres: u64,
}

impl Sight {
    #[inline]
    pub fn add(&mut self, Member { shape, anchor, .. }: &Member) {
        self.centres |= bit(*anchor);
        if self.shapes.len() <= SHAPES_MAX && !self.shapes.iter().any(|it| Arc::ptr_eq(it, shape)) {
            self.shapes.push(shape.clone());
        }
    }

    /// The rows that members follow besides their centres are [judged apart](super::others).
    pub fn may_see(&self, mark: &Mark, event: &Event) -> bool {
        let is_centre = |row| self.centres & bit(row) != 0;
        let is_near = |spot: Spot| spot.owner().map_or(spot != Spot::NOWHERE, is_centre);
        let is_seen_by = |shape: &Arc<Shape>| {
            is_centre(mark.id) && (!event.is_in_place() || shape.is_aimed_anew_by(mark))
                || (shape.has_others || is_near(mark.from) || is_near(mark.to))
                    && shape.forms().any(|it| it.selection.reads(mark.id) && !it.selection.is_silent(event))
        };
        self.shapes.len() > SHAPES_MAX || self.shapes.iter().any(is_seen_by)
    }
}

#[inline]
fn bit(row: RowId) -> u64 {
    1 << (Spot::with(row).hash() >> 58)
}
