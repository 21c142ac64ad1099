//! Loading many rows: sorted by shard as they come, and sent to all the writers side by side.
//!
//! The rows for each shard are cut into numbered parts, and each part is sent once the one before it has committed.
//! The cuts depend only on the rows and the grid, and a shard remembers how far each recent job has come. So a job that is
//! run again with the same rows creates only those that are missing.

use crate::keys::IncomingKeys;
use crate::{Error, Operator, Result};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;
use tokio::time::Instant;
use zonedb_format::map::Map;
use zonedb_format::request::{AroundLoad, Ask, Carried, Load, Outcome};
use zonedb_format::shard::timers::Timer;
use zonedb_format::versions::ClusterVersion;
use zonedb_model::{NewRow, NodeId, Place, Position, RowId, ShardId, Value, codec};

/// A load is one transaction, and its writer runs no call meanwhile.
const LOAD_ROWS_MAX: usize = 1000;
pub(crate) const LOAD_BYTES_MAX: usize = 128 << 10;
/// An owner's rows go in its load, unless they are nearly more than a transaction may write.
const FAMILY_ROWS_MAX: usize = 48_000;
const FAMILY_BYTES_MAX: usize = 7 << 20;
/// Rows wait for their shard's load to fill. In a world of many zones, loads are smaller so as to keep within this.
const WAITING_ROWS_MAX: usize = 1 << 20;
const LOADS_QUEUED_MAX: usize = 512;
const LOADS_IN_FLIGHT_MAX: usize = 64;
/// Fewer are sent at once while they take longer than this, or a slow link would fill with loads that are sent again.
const LOAD_WITHIN: Duration = Duration::from_secs(1);

/// Why parts are sent.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    /// To find out whether they would be taken.
    Try,
    /// To make rows whose keys have been reserved.
    Make,
    /// The same for a job that the shards hold.
    MakeHeld,
    ReserveAndMake,
}

/// What the rows of one part have from an exported world.
#[derive(Default)]
pub(crate) struct Brought {
    pub carried: Carried,
    /// See [`AroundLoad::MakeExact`].
    pub exact: Vec<RowId>,
}

impl Operator {
    /// Returns how many rows were loaded.
    ///
    /// It sends the rows as they come, so after an error some of them are there. [`Operator::check_load`] checks them all first.
    /// The rooms that they are in must exist already.
    /// A row with a chosen key is made in that key's home, so it may still be on its way to its zone when this returns.
    pub async fn load(&self, rows: impl IntoIterator<Item = NewRow>) -> Result<u64> {
        let map = self.latest_map().await?;
        let (mut cutter, mut sender) = (Cutter::new(&map, zonedb_net::random()), Sender::new(self, &map));
        for row in rows {
            if let Some(part) = cutter.push(row, &[])? {
                sender.send(part, Purpose::ReserveAndMake, Default::default()).await?;
            }
        }
        for part in cutter.finish()? {
            sender.send(part, Purpose::ReserveAndMake, Default::default()).await?;
        }
        sender.finish().await
    }

    /// Returns the sum of the counts of rows that the shards answer with.
    pub(crate) async fn send_parts(
        &self,
        map: &Arc<Map>,
        parts: impl Iterator<Item = Result<(ShardId, Load)>>,
        purpose: Purpose,
        carried_by: impl Fn(&Load) -> Brought,
    ) -> Result<u64> {
        let mut sender = Sender::new(self, map);
        for part in parts {
            let (shard, load) = part?;
            let carried = carried_by(&load);
            sender.send((shard, load), purpose, carried).await?;
        }
        sender.finish().await
    }

    /// The outcomes are in no particular order.
    pub(crate) async fn ask_all(
        &self,
        steps: impl Iterator<Item = (ShardId, AroundLoad)>,
    ) -> Result<Vec<(ShardId, Outcome)>> {
        let (map, mut asking) = (self.map().await?, JoinSet::new());
        let turns = Arc::new(Semaphore::new(LOADS_IN_FLIGHT_MAX));
        for (shard, step) in steps {
            let (operator, turns, mut writer) = (self.clone(), turns.clone(), map.placement(shard).writer);
            asking.spawn(async move {
                let _turn = turns.acquire().await;
                Ok::<_, Error>((shard, operator.ask_writer(shard, Ask::AroundLoad(step), &mut writer).await?))
            });
        }
        let mut outcomes = Vec::new();
        while let Some(outcome) = asking.join_next().await {
            outcomes.push(outcome.expect("asking does not panic")?);
        }
        Ok(outcomes)
    }
}

/// Checks rows against the game, and cuts them into the parts of a job.
pub(crate) struct Cutter<'a> {
    map: &'a Map,
    job: u64,
    /// By zone.
    lanes: Vec<Lane>,
    /// How many rows it has been given.
    count: u64,
    /// The last row that could own any.
    owner: Option<RowId>,
}

#[derive(Clone, Default)]
struct Lane {
    rows: Vec<NewRow>,
    bytes: usize,
    /// How many parts have been cut.
    parts: u64,
}

impl<'a> Cutter<'a> {
    pub fn new(map: &'a Map, job: u64) -> Self {
        Self { map, job, lanes: vec![Lane::default(); map.world.grid.zone_count()], count: 0, owner: None }
    }

    /// Returns the part that had to be cut before this row, if any.
    pub fn push(&mut self, row: NewRow, timers: &[Timer]) -> Result<Option<(ShardId, Load)>> {
        self.count += 1;
        let routed = route(self.map, &row, self.count, &mut self.owner);
        let (shard, is_owned) = routed.map_err(|why| Error::BadRow { number: self.count, why })?;
        let (rows, bytes) = match is_owned {
            true => (FAMILY_ROWS_MAX, FAMILY_BYTES_MAX),
            false => (usual_rows(self.map), LOAD_BYTES_MAX),
        };
        let lane = &self.lanes[usize::from(shard.0)];
        let part = (lane.rows.len() >= rows || lane.bytes >= bytes).then(|| self.cut(shard)).transpose()?;
        let lane = &mut self.lanes[usize::from(shard.0)];
        lane.bytes += row.cells.view().bytes().len() + timer_bytes(timers);
        lane.rows.push(row);
        Ok(part)
    }

    /// The last part of each zone that has any.
    pub fn finish(mut self) -> Result<Vec<(ShardId, Load)>> {
        let zones =
            self.map.world.grid.shards().filter(|zone| !self.lanes[usize::from(zone.0)].rows.is_empty());
        Vec::from_iter(zones).into_iter().map(|zone| self.cut(zone)).collect()
    }

    fn cut(&mut self, shard: ShardId) -> Result<(ShardId, Load)> {
        let lane = &mut self.lanes[usize::from(shard.0)];
        let id = Load::id_of(self.job, lane.parts).ok_or_else(|| too_many_rows(shard))?;
        (lane.bytes, lane.parts) = (0, lane.parts + 1);
        Ok((shard, Load { id, rows: std::mem::take(&mut lane.rows) }))
    }
}

pub(crate) fn timer_bytes(timers: &[Timer]) -> usize {
    timers.iter().map(|timer| codec::encode(timer).len()).sum()
}

pub(crate) fn too_many_rows(shard: ShardId) -> Error {
    Error::Failed(format!("shard {shard} has too many rows for one load: split the file"))
}

/// How many rows a part has, unless they are large, go with an owner or are the last.
pub(crate) fn usual_rows(map: &Map) -> usize {
    LOAD_ROWS_MAX.min(WAITING_ROWS_MAX / map.world.grid.zone_count())
}

/// The shard that must create a row, and whether the row goes with `owner`: the last that could own any.
fn route(
    map: &Map,
    row: &NewRow,
    number: u64,
    owner: &mut Option<RowId>,
) -> std::result::Result<(ShardId, bool), String> {
    let table =
        map.game.schema.table(row.table).ok_or("the game has no such table: publish the game first")?;
    if map.game.schema.is_shared(table.id) {
        return Err(format!("`{}` is a shared table: set its rows with `zonedb share`", table.name));
    }
    map.game.schema.check_row(table, &row.cells)?;
    let shard = row.first_zone(map.world.grid, number)?;
    if let Place::With(its_owner) = row.cells.place() {
        return Ok((shard, row.key.is_none() && *owner == Some(its_owner)));
    }
    *owner = row.key.map(|key| RowId::new(row.table, key));
    Ok((shard, false))
}

/// Sends each shard's parts one after another.
struct Sender<'a> {
    operator: &'a Operator,
    map: &'a Arc<Map>,
    /// By shard. Each gives the shard's writer and position once its latest part has been answered, and is closed if that
    /// part has failed.
    writers: Vec<oneshot::Receiver<(NodeId, Option<Position>)>>,
    in_flight: Arc<Window>,
    /// Each gives the count of rows in its answer.
    deliveries: JoinSet<Result<u64>>,
    count: u64,
}

impl<'a> Sender<'a> {
    fn new(operator: &'a Operator, map: &'a Arc<Map>) -> Self {
        let known = |first_writer| {
            let (ready, writer) = oneshot::channel();
            _ = ready.send((first_writer, None));
            writer
        };
        let writers = map.placements.iter().map(|placement| known(placement.writer)).collect();
        Self {
            operator,
            map,
            writers,
            in_flight: Arc::new(Window::new()),
            deliveries: JoinSet::new(),
            count: 0,
        }
    }

    async fn send(
        &mut self,
        (shard, load): (ShardId, Load),
        purpose: Purpose,
        Brought { carried, exact }: Brought,
    ) -> Result<()> {
        let (answered, next) = oneshot::channel();
        let previous = std::mem::replace(&mut self.writers[usize::from(shard.0)], next);
        let (operator, map, in_flight) = (self.operator.clone(), self.map.clone(), self.in_flight.clone());
        self.deliveries.spawn(async move {
            // The part that failed reports the error.
            let Ok((mut writer, reached)) = previous.await else { return Ok(0) };
            if let Purpose::ReserveAndMake = purpose {
                let mut keys = IncomingKeys::default();
                load.rows.iter().for_each(|row| keys.add_row(&map, row.table, row.key, &row.cells, None));
                operator.reserve_keys(&map, &keys).await?;
            }
            let delivery = async {
                let make =
                    |load, after| match exact.is_empty() || map.cluster_version < ClusterVersion::FOURTH {
                        true => AroundLoad::Make { load, after, carried },
                        false => AroundLoad::MakeExact { load, after, carried, exact },
                    };
                let step = match purpose {
                    Purpose::Try => AroundLoad::Try(load),
                    Purpose::MakeHeld => make(load, None),
                    Purpose::Make | Purpose::ReserveAndMake => {
                        let after = match reached {
                            Some(position) => position,
                            None => {
                                operator
                                    .ask_writer_for_position(shard, Ask::Head(shard), &mut writer)
                                    .await?
                                    .1
                            }
                        };
                        make(load, Some(after))
                    }
                };
                operator.ask_writer_for_position(shard, Ask::AroundLoad(step), &mut writer).await
            };
            let (outcome, position) = in_flight.run(delivery).await?;
            let count = match outcome {
                Outcome::Committed(Value::Int(count)) => count.unsigned_abs(),
                Outcome::Rejected(why) | Outcome::Failed(why) => {
                    return Err(Error::RowsRejected { shard, why });
                }
                other => {
                    return Err(Error::Failed(format!("shard {shard} has answered a load with {other:?}")));
                }
            };
            _ = answered.send((writer, Some(position)));
            Ok(count)
        });
        // Whoever makes the rows may share a thread with those who send them.
        tokio::task::yield_now().await;
        self.wait_for_all_but(LOADS_QUEUED_MAX).await
    }

    async fn finish(mut self) -> Result<u64> {
        self.wait_for_all_but(0).await.map(|()| self.count)
    }

    async fn wait_for_all_but(&mut self, count: usize) -> Result<()> {
        while self.deliveries.len() > count
            && let Some(delivered) = self.deliveries.join_next().await
        {
            self.count += delivered.expect("a delivery does not panic")?;
        }
        Ok(())
    }
}

/// How many loads may be under way. It grows by one with each that is quick, and shrinks by one with each that is not.
struct Window {
    size: AtomicUsize,
    turns: Semaphore,
}

impl Window {
    fn new() -> Self {
        Self { size: AtomicUsize::new(4), turns: Semaphore::new(4) }
    }

    async fn run<T>(&self, delivery: impl Future<Output = T>) -> T {
        let (turn, began) = (self.turns.acquire().await.expect("it is never closed"), Instant::now());
        let (result, is_quick) = (delivery.await, began.elapsed() < LOAD_WITHIN);
        let resized = |size| {
            Some(if is_quick { size + 1 } else { size - 1 })
                .filter(|it| (1..=LOADS_IN_FLIGHT_MAX).contains(it))
        };
        match self.size.fetch_update(Relaxed, Relaxed, resized) {
            Ok(_) if is_quick => self.turns.add_permits(1),
            Ok(_) => turn.forget(),
            Err(_) => {}
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn loads_go_one_at_a_time_while_they_are_slow_and_many_at_once_when_they_are_quick_again() {
        let window = Window::new();
        for (time, turns) in [(2 * LOAD_WITHIN, 1), (LOAD_WITHIN / 2, LOADS_IN_FLIGHT_MAX)] {
            for _ in 0..2 * LOADS_IN_FLIGHT_MAX {
                window.run(tokio::time::sleep(time)).await;
            }
            assert_eq!(window.turns.available_permits(), turns);
        }
    }
}
