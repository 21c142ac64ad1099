//! An order of the zones in which any run of them is a compact patch of the world.

use zonedb_model::{Grid, ShardId};

/// Every zone, along a Hilbert curve stretched over the grid.
pub fn zones(grid: &Grid) -> Vec<ShardId> {
    let mut zones: Vec<_> = grid.shards().collect();
    zones.sort_by_cached_key(|zone| {
        let (x, y) = grid.zone(*zone);
        let centre = |at: u16, count: u16| ((2 * u32::from(at) + 1) * (1 << 15) / u32::from(count)) as u16;
        fast_hilbert::xy2h(centre(x, grid.columns), centre(y, grid.rows), 16)
    });
    zones
}
