//! The logs, as each shard's rows at each position, and a query's result over any set of rows. Nothing here is indexed.

use crate::queries::{Centre, Keys, Order, PAL, Scope, Select};
use crate::world::{GRID, World};
use std::collections::BTreeMap;
use zonedb_format::log;
use zonedb_format::log::{Change, Transit};
use zonedb_model::schema::Schema;
use zonedb_model::*;

pub type Rows = BTreeMap<RowId, Cells>;

/// A transaction, and its shard just after it.
#[derive(Clone, Default)]
pub struct Entry {
    pub stamp: Stamp,
    pub changes: Vec<Change>,
    pub rows: Rows,
    pub transits: Vec<Transit>,
    pub received: BTreeMap<ShardId, Seq>,
}

/// What orders transactions: the logical timestamp, and then the shard.
pub type Time = (Stamp, ShardId);

/// One change of a row, its arrival, or its home's news of its deletion.
pub struct Step {
    pub shard: ShardId,
    pub position: Position,
    pub cells: Option<Cells>,
    /// The shard in which the row's next step will be.
    pub next: ShardId,
}

pub struct Truth<'w> {
    pub schema: &'w Schema,
    logs: Vec<Vec<Entry>>,
    lives: BTreeMap<RowId, Vec<Step>>,
}

impl<'w> Truth<'w> {
    pub fn new(world: &'w World) -> Self {
        let replay = |batches: &Vec<log::Batch>| {
            let mut entries = vec![Entry::default()];
            for txn in batches.iter().flat_map(|batch| batch.txns()).map(Result::unwrap) {
                let mut entry = Entry { stamp: txn.stamp, ..entries.last().unwrap().clone() };
                entry.received.extend(txn.received.map(|it| (it.from, it.seq)));
                txn.changes.iter().for_each(|change| entry.apply(change.clone()));
                entries.push(Entry { changes: txn.changes.into_vec(), ..entry });
            }
            entries
        };
        let logs: Vec<_> = world.logs.iter().map(replay).collect();
        let mut lives = BTreeMap::<_, Vec<_>>::new();
        for (shard, log) in (0..).map(ShardId).zip(&logs) {
            for (position, entry) in (0..).map(Position).zip(log) {
                for change in &entry.changes {
                    let id = change.row();
                    let (cells, next) = match change {
                        Change::Insert(_) | Change::Update { .. } | Change::Arrive(_) => {
                            (entry.rows.get(&id), shard)
                        }
                        Change::Depart { transit, .. } => (Some(&transit.row.cells), transit.to),
                        Change::Delete(_) | Change::Condemn(_) | Change::Tombstone(_) => {
                            (None, GRID.home(id.key()))
                        }
                        _ => continue,
                    };
                    lives.entry(id).or_default().push(Step { shard, position, cells: cells.cloned(), next });
                }
            }
        }
        let stamp = |step: &Step| logs[usize::from(step.shard.0)][step.position.0 as usize].stamp;
        lives.values_mut().for_each(|life| life.sort_by_key(stamp));
        Self { schema: &world.schema, logs, lives }
    }

    pub fn entry(&self, shard: ShardId, position: Position) -> &Entry {
        &self.logs[usize::from(shard.0)][position.0 as usize]
    }

    pub fn time(&self, shard: ShardId, position: Position) -> Time {
        (self.entry(shard, position).stamp, shard)
    }

    /// A shard's last position at or before a time.
    pub fn position_at(&self, shard: ShardId, time: Time) -> Position {
        Position(self.logs[usize::from(shard.0)][1..].partition_point(|it| (it.stamp, shard) <= time) as u64)
    }

    /// What has happened to a row, in order.
    pub fn life(&self, id: RowId) -> &[Step] {
        self.lives.get(&id).map_or(&[], Vec::as_slice)
    }

    /// The true state at a frontier.
    pub fn state(&self, frontier: &Frontier) -> Rows {
        let mut state = Rows::new();
        for (shard, position) in frontier.iter() {
            let entry = self.entry(shard, position);
            let is_under_way = |transit: &&Transit| {
                let there = frontier.get(transit.to).map(|position| self.entry(transit.to, position));
                there.is_some_and(|it| it.received.get(&shard) < Some(&transit.seq))
            };
            let moving = entry.transits.iter().filter(is_under_way).map(|it| (&it.row.id, &it.row.cells));
            state.extend(entry.rows.iter().chain(moving).map(|(id, cells)| (*id, cells.clone())));
        }
        state
    }

    pub fn row(&self, table: &str, key: u64) -> RowId {
        RowId::new(self.schema.table_named(table).unwrap().id, Key(key))
    }

    pub fn read(&self, id: RowId, cells: &Cells, column: &str) -> Value {
        let field = self.schema.table(id.table()).unwrap().column_named(column);
        field.map_or(Value::Int(id.key().0 as i64), |field| field.read(cells))
    }

    /// The keys that a chain of columns names, and the rows that it reads on the way.
    pub fn named(&self, Keys(first, chain): &Keys, state: &Rows) -> (Vec<u64>, Vec<RowId>) {
        let (mut keys, mut read) = (first.clone(), Vec::new());
        for (table, column) in *chain {
            let Some(id) = keys.first().map(|key| self.row(table, *key)) else { break };
            read.push(id);
            keys = match state.get(&id).map(|cells| self.read(id, cells, column)) {
                Some(Value::List(list)) => list.iter().map(|key| key.as_int().unwrap() as u64).collect(),
                Some(Value::Int(key)) => vec![key as u64],
                _ => Vec::new(),
            };
        }
        (keys, read)
    }

    pub fn centre(&self, centre: Centre, state: &Rows) -> Option<Location> {
        match centre {
            Centre::Point(point) => Some(point.into()),
            Centre::Row(table, key) => state.get(&self.row(table, key))?.place().location(),
            Centre::PalOf(key) => {
                let pal = *self.named(&Keys(vec![key], &[PAL]), state).0.first()?;
                self.centre(Centre::Row("player", pal), state)
            }
        }
    }

    pub fn reads(&self, select: &Select, id: RowId) -> bool {
        select.tables.contains(&self.schema.table(id.table()).unwrap().name.as_str())
    }

    /// Whether a row or an event matches the select as `state` aims it, leaving aside its limit.
    pub fn matches(&self, select: &Select, state: &Rows, id: RowId, cells: &Cells) -> bool {
        let is_in_scope = || match &select.scope {
            Scope::Around(centre, radius_mm) => self
                .centre(*centre, state)
                .and_then(|centre| distance_squared(centre, cells))
                .is_some_and(|squared| squared <= (*radius_mm as u64).pow(2)),
            Scope::Rect(min, max) => matches!(cells.place(),
                Place::At(it) if (min.x..max.x).contains(&it.x) && (min.y..max.y).contains(&it.y)),
            Scope::Keys(keys) => self.named(keys, state).0.contains(&id.key().0),
            Scope::OwnedBy(table, keys) => self
                .named(keys, state)
                .0
                .iter()
                .any(|key| cells.place() == Place::With(self.row(table, *key))),
            Scope::All => true,
        };
        let passes = |bound| self.read(id, cells, "secret").as_int().unwrap() < bound;
        self.reads(select, id)
            && select.secret_below.is_none_or(passes)
            && is_in_scope()
            && select.conditions.iter().all(|it| it.holds(self, (select, state), id, cells))
    }

    /// A select's result among some rows, as `state` aims it, with only the columns that it shows.
    pub fn result(&self, select: &Select, state: &Rows, candidates: &Rows) -> Rows {
        let mut rows =
            Vec::from_iter(candidates.iter().filter(|(id, cells)| self.matches(select, state, **id, cells)));
        let rank = |id: RowId, cells: &Cells| match (select.order, &select.scope) {
            (Some(Order::Nearest), Scope::Around(centre, _)) => {
                distance_squared(self.centre(*centre, state).unwrap(), cells).unwrap() as i64
            }
            (Some(Order::Column { name, descends }), _) => self
                .read(id, cells, name)
                .as_int()
                .map_or(i64::MAX, |value| if descends { -value } else { value }),
            _ => 0,
        };
        rows.sort_by_key(|(id, cells)| (rank(**id, cells), id.key(), id.table()));
        rows.truncate(select.order.map_or(usize::MAX, |_| select.count));
        rows.into_iter().map(|(id, cells)| (*id, self.shown(select, *id, cells))).collect()
    }

    pub fn shown(&self, select: &Select, id: RowId, cells: &Cells) -> Cells {
        let named = |name| self.schema.table(id.table()).unwrap().column_named(name).map(|it| it.id);
        let hidden = [named("secret"), named("at").filter(|_| select.hides_place)];
        Cells::new(cells.view().iter().filter(|(column, _)| !hidden.contains(&Some(*column))))
    }
}

impl Entry {
    fn apply(&mut self, change: Change) {
        match change {
            Change::Insert(row) | Change::Arrive(row) => _ = self.rows.insert(row.id, row.cells),
            Change::Update { id, old, new } => {
                self.rows.get_mut(&id).unwrap().replace(old.view().columns(), new.view());
            }
            Change::Delete(Row { id, .. }) | Change::Condemn(id) => _ = self.rows.remove(&id),
            Change::Depart { transit, .. } => {
                self.rows.remove(&transit.row.id);
                self.transits.push(transit);
            }
            Change::Release(transit) => self.transits.retain(|other| *other != transit),
            _ => {}
        }
    }
}

/// There is none through a wall.
fn distance_squared(centre: Location, cells: &Cells) -> Option<u64> {
    cells
        .place()
        .location()
        .filter(|it| it.room == centre.room)
        .map(|it| centre.point.distance_squared(it.point))
}
