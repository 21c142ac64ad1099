//! The zones whose last turn in an `everyZone` is earlier than the world's, as an export writes them and a load reads them.
//!
//! The new world may have another grid, so each of its zones continues the old zone that held its centre.

use super::timers::Time;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use zonedb_model::{Grid, Point, Rect, ShardId, Timestamp};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lag {
    pub tick: String,
    pub area_mm: Rect,
    /// The period of the zone's last turn, if it has had one.
    pub period: Option<Time>,
}

/// For each zone of `grid`, the period in which each tick last ran there. `latest` has those of the whole world.
pub fn periods_by_zone(
    grid: Grid,
    latest: &[(String, Timestamp)],
    lags: &[Lag],
) -> BTreeMap<ShardId, Vec<(String, Timestamp)>> {
    let mut zones = BTreeMap::from_iter(grid.shards().map(|zone| (zone, latest.to_vec())));
    for lag in lags {
        let is_continued = |zone: &ShardId| {
            let (corner, half) = (grid.area(*zone).min, grid.zone_mm / 2);
            lag.area_mm.contains(Point { x: corner.x + half, y: corner.y + half })
        };
        for zone in grid.shards_in(lag.area_mm).filter(is_continued) {
            let periods = zones.entry(zone).or_default();
            periods.retain(|(tick, _)| *tick != lag.tick);
            periods.extend(lag.period.map(|Time(period)| (lag.tick.clone(), period)));
        }
    }
    zones
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_zone_continues_the_old_one_that_held_its_centre() {
        let lag = |(from, to), period: Option<u64>| Lag {
            tick: "tax".into(),
            area_mm: Rect { min: Point { x: from, y: 0 }, max: Point { x: to, y: 100 } },
            period: period.map(|period| Time(Timestamp(period))),
        };
        let lags = [lag((0, 100), Some(7)), lag((200, 300), None), lag((i32::MAX, i32::MIN), Some(1))];
        let grid = Grid { columns: 6, rows: 1, zone_mm: 60 };
        let zones = periods_by_zone(grid, &[("tax".into(), Timestamp(9))], &lags);
        let periods = Vec::from_iter(zones.values().map(|ticks| ticks.first().map(|(_, period)| period.0)));
        assert_eq!(periods, [Some(7), Some(7), Some(9), None, None, Some(9)]);
    }
}
