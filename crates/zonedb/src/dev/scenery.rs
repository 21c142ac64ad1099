//! What a new Driftmere world begins with, so that there is something to see, fight and pick up.

use zonedb_format::map::Map;
use zonedb_model::{Cells, ColumnId, NewRow, Point, Value};
use zonedb_net::random;

const IN_EACH_ZONE: [(&str, usize); 3] = [("npc", 4), ("prop", 10), ("item", 5)];

pub fn rows(map: &Map) -> Vec<NewRow> {
    let grid = map.world.grid;
    let between = |min: i32, max: i32| min + (random() % u64::from(max.abs_diff(min))) as i32;
    let mut rows = Vec::new();
    for (name, count) in IN_EACH_ZONE {
        let table = map.game.schema.table_named(name).expect("Driftmere has these tables");
        let column = |name, value| Some((table.column_named(name)?.id, value));
        for area in grid.shards().flat_map(|shard| std::iter::repeat_n(grid.area(shard), count)) {
            let at = Point { x: between(area.min.x, area.max.x), y: between(area.min.y, area.max.y) };
            let cells = [
                Some((ColumnId::PLACE, Value::Point(at))),
                column("hp", Value::Int(100)),
                column("payload", Value::Bytes(Vec::new())),
            ];
            rows.push(NewRow { table: table.id, key: None, cells: Cells::new(cells.into_iter().flatten()) });
        }
    }
    rows
}
