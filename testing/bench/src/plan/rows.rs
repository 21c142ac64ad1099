//! The world before time 0.

use super::{Plan, Purpose, Ranks};
use crate::game::Driftmere;
use crate::workload::{Kind, Rows};
use rand::Rng;
use rand::rngs::SmallRng;
use zonedb_model::{Cells, Key, NewRow, RowId, Value};

/// The format gives a size only to the payloads of `[[rows]]`. Carried items take its default.
const CARRIED_ITEM_BYTES: u32 = 32;

impl Plan {
    /// Each bot's player followed by its items, then the workload's rows, and then its rooms, whose keys count from 1.
    pub fn rows<'a>(&'a self, game: &'a Driftmere) -> impl Iterator<Item = NewRow> + 'a {
        let mut ranks = Ranks::default();
        let bots = (0..self.workload.groups.len())
            .flat_map(|group| self.keys(group).map(move |key| (group, Key(key))));
        let bots = bots.flat_map(move |(group, key)| self.possessions(game, group, key, &mut ranks));
        let room = |key| NewRow { table: game.vault(), key: Some(Key(key)), cells: Cells::default() };
        bots.chain((0..self.workload.rows.len()).flat_map(move |index| self.scenery(game, index)))
            .chain((1..=u64::from(self.workload.world.rooms)).map(room))
    }

    fn possessions(&self, game: &Driftmere, group: usize, key: Key, ranks: &mut Ranks) -> Vec<NewRow> {
        let (at, mut rng) = self.placement(group, key, ranks);
        let group = &self.workload.groups[group];
        let mut rows = vec![row(game, Kind::Player, Some(key), Value::Point(at), 0, group.gold, &mut rng)];
        let owner = Value::Row(RowId::new(game.table(Kind::Player), key));
        rows.extend(
            (0..group.items)
                .map(|_| row(game, Kind::Item, None, owner.clone(), CARRIED_ITEM_BYTES, 0, &mut rng)),
        );
        rows
    }

    /// Players that no bot plays take the keys after the bots'.
    fn scenery<'a>(&'a self, game: &'a Driftmere, index: usize) -> impl Iterator<Item = NewRow> + 'a {
        let Rows { kind, count, area, skew, bytes } = self.workload.rows[index];
        let earlier = self.workload.rows[..index].iter().filter(|rows| rows.kind == Kind::Player);
        let first_key = self.bot_count() + 1 + earlier.map(|rows| u64::from(rows.count)).sum::<u64>();
        let (area, mut ranks, mut rng) =
            (self.rect(area), Ranks::default(), self.random(Purpose::Rows, index as u64));
        (0..u64::from(count)).map(move |number| {
            let at = Value::Point(ranks.point(self.grid, area, skew, &mut rng));
            row(game, kind, (kind == Kind::Player).then_some(Key(first_key + number)), at, bytes, 0, &mut rng)
        })
    }
}

fn row(
    game: &Driftmere,
    kind: Kind,
    key: Option<Key>,
    at: Value,
    bytes: u32,
    gold: u32,
    rng: &mut SmallRng,
) -> NewRow {
    let table = game.table(kind);
    let cells = game.schema.table(table).expect("its id came from the schema").columns.iter().map(|column| {
        let value = match column.name.as_str() {
            "at" => at.clone(),
            "hp" => Value::Int(rng.random_range(1..=100)),
            "gold" => Value::Int(gold.into()),
            "from" => Value::Int(0),
            "payload" => crate::game::payload(bytes, rng),
            other => unreachable!("Driftmere has no column `{other}`"),
        };
        (column.id, value)
    });
    NewRow { table, key, cells: Cells::new(cells) }
}
