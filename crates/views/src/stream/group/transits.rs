//! Tells which of a member's zones are entangled at its group's cut, as `leaving` does for a stream.

use super::super::cut::Cut;
use super::super::leaving::TRANSITS_MAX;
use super::member::{Member, ShardBits};
use super::shape::{Form, Kind};
use crate::mirror::{Room, on_plane};
use zonedb_model::{Place, Row};

pub struct Transits<'a> {
    /// The rows on their way between the cut's zones, each with the bit of the zone that it has left. A place in the group's
    /// own room is given as its point on the plane of rooms.
    rows: Vec<(ShardBits, Place, &'a Row)>,
    /// A bit for each zone that has too many to look at.
    crowded: ShardBits,
}

impl<'a> Transits<'a> {
    pub fn at(cut: &Cut<'a>) -> Self {
        let (mut rows, mut crowded) = (Vec::new(), 0);
        for (zone, (mirror, position)) in cut.iter().enumerate() {
            if cut.frontier.len() == 1 || !mirror.may_have_transits(position) {
                continue;
            }
            let mut all = mirror.transits_at(position, cut.work);
            let awaited = all.by_ref().take(TRANSITS_MAX).filter(|it| cut.awaits(mirror.shard, it));
            let place = |row: &Row| match row.cells.place() {
                Place::In(room, point) if Some(Room::new(room)) == cut.room => Place::At(on_plane(point)),
                place => place,
            };
            rows.extend(awaited.map(|it| (1 << zone, place(&it.row), &it.row)));
            crowded |= ShardBits::from(all.next().is_some()) << zone;
        }
        Self { rows, crowded }
    }

    /// A bit for each entangled zone.
    #[inline]
    pub fn entangled_with(&self, member: &Member) -> ShardBits {
        if self.rows.is_empty() { self.crowded } else { self.find_entangled(member) }
    }

    #[inline(never)]
    fn find_entangled(&self, member: &Member) -> ShardBits {
        let may_show = |place: Place, row: &Row, Form { selection, kind }: &Form| match (*kind, place) {
            (Kind::Owned, Place::With(owner)) => owner == member.anchor,
            (Kind::Circle(radius) | Kind::Nearest(radius), Place::At(point)) => {
                member.centre.distance_squared(point) <= (radius as u64).pow(2)
                    && selection.reads(row.id)
                    && selection.passes_filters(row.id, &row.cells)
            }
            (Kind::Fixed(region), Place::At(point)) => {
                region.covers(row.id, point)
                    && selection.reads(row.id)
                    && selection.passes_filters(row.id, &row.cells)
            }
            _ => false,
        };
        let bound = || member.shape.bound_selections().zip(member.others.iter().flat_map(|it| &it.bindings));
        let shown = self.rows.iter().filter(|(_, place, row)| {
            member.shape.forms().any(|form| may_show(*place, row, form))
                || bound().any(|(selection, binding)| binding.may_show(selection, row, &member.shape.grid))
        });
        shown.fold(self.crowded, |all, (zone, ..)| all | zone)
    }
}
