//! Why a thread has a zone's mirror, as far as the map can tell.

use crate::context::Context;
use zonedb_model::ShardId;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Distance {
    /// The thread serves the zone's clients. Without regions that goes for every zone, and it always does for the shared shard.
    Region,
    /// The zone touches its region.
    Border,
    /// It is the standby of the zone, or of one that the zone touches.
    Standby,
    Far,
}

impl Distance {
    pub const ALL: [Self; 4] = [Self::Region, Self::Border, Self::Standby, Self::Far];

    pub(crate) fn of(cx: &Context, shard: ShardId) -> Self {
        let (map, me, grid) = (cx.map(), cx.config.id, cx.map().world.grid);
        let stands_by = |zone| map.standbys(zone).any(|share| share.gateway == me);
        if shard == grid.shared_shard() || !cx.has_regions() || map.serves(me, shard) {
            Self::Region
        } else if cx.is_near(shard) {
            Self::Border
        } else if grid.shards_in(grid.area(shard).grown(1)).any(stands_by) {
            Self::Standby
        } else {
            Self::Far
        }
    }

    pub(crate) fn is_near(self) -> bool {
        matches!(self, Self::Region | Self::Border)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Region => "region",
            Self::Border => "border",
            Self::Standby => "standby",
            Self::Far => "far",
        }
    }
}
