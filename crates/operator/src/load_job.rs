//! A load that is checked in full before it makes its first row, and that can be run again to finish it.
//!
//! Its parts are kept in a temporary file, so the rows that are made are the very ones that were checked.

use crate::job_cuts::Cuts;
use crate::keys::IncomingKeys;
use crate::load::{Brought, Cutter, Purpose, too_many_rows};
use crate::load_contents::Contents;
use crate::load_rooms::NamedRooms;
use crate::{Error, JobFile, Operator, Result};
use ring::digest::{self, SHA256};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use zonedb_format::map::Map;
use zonedb_format::request::{AroundLoad, Carried, HeldJob, Load, Outcome};
use zonedb_format::shard::timers::Timer;
use zonedb_model::minting::Source;
use zonedb_model::{
    FastMap, FastSet, Faults, Key, NewRow, Phase, RowId, ShardId, TableId, Timestamp, Value, codec,
};

/// A row from a file, or why there is none.
pub type ParsedRow = std::result::Result<FileRow, String>;

/// A row, with what it had in the world that it was exported from.
pub struct FileRow {
    pub row: NewRow,
    /// That world, if the file names one.
    pub source: Option<Source>,
    pub timers: Vec<Timer>,
    /// The keys in their arguments.
    pub timers_keys: Vec<Key>,
    /// The period of its last turn in each of its table's ticks.
    pub turns: Vec<(String, Timestamp)>,
}

impl From<NewRow> for FileRow {
    fn from(row: NewRow) -> Self {
        Self { row, source: None, timers: Vec::new(), timers_keys: Vec::new(), turns: Vec::new() }
    }
}

type Timers = FastMap<RowId, Vec<Timer>>;

/// Rows that the world would all have taken when they were checked.
pub struct CheckedLoad {
    /// How many rows it has.
    pub count: u64,
    /// How many of them no earlier run of its job has made.
    pub missing: u64,
    /// The rows whose players were online at their export. Each gets its disconnect hook once the pause has ended.
    pub online: FastSet<RowId>,
    /// The timers that commit with the rows.
    pub timers: Timers,
    /// The last turns that commit with the rows.
    pub turns: FastMap<RowId, Vec<(String, Timestamp)>>,
    /// The exported rows of tables that have a precision. They keep the positions that their world had.
    exact: FastSet<RowId>,
    map: Arc<Map>,
    /// The job's name and what the shards hold for it, if it has a name.
    job: Option<(String, HeldJob)>,
    /// What the zone that the job's name picks also holds: the job's file with its cuts and tables, and their migrations.
    file: Option<[HeldJob; 2]>,
    /// A publish has changed the rows' encoding since the job began, so only `file` shows that they are the same.
    is_known_by_file: bool,
    /// The columns whose defaults have changed since the job began, if rows that took them may be missing.
    pub changed_defaults: Vec<String>,
    /// The records of its rows without keys, and those of the defaults that its rows have.
    keyless: Vec<HeldJob>,
    defaults: Vec<HeldJob>,
    spool: Spool,
    keys: IncomingKeys,
    rooms: NamedRooms,
    /// The tables of the rooms that some of its rows are in, and that a later load must bring.
    awaited_rooms: BTreeSet<TableId>,
}

/// The parts of a load, in a temporary file that has no name and that only its owner can read.
struct Spool {
    file: BufWriter<File>,
    /// The shard and the length of each part, in order.
    parts: Vec<(ShardId, usize)>,
    hash: digest::Context,
    cuts: Cuts,
    tables: BTreeSet<TableId>,
}

impl Operator {
    /// Reads all the rows, each with its line, and has the shards try them. It changes nothing, and
    /// fails if any row would be refused.
    ///
    /// The shards remember a job with a `name` for good. Its rows are then made once, however often it is run, and other
    /// rows are refused under that name.
    pub async fn check_load(
        &self,
        name: Option<&str>,
        rows: impl Iterator<Item = (u64, ParsedRow)>,
    ) -> Result<CheckedLoad> {
        self.check_load_of(name, None, Phase::Playing, rows).await
    }

    /// The same, but with its `file` a job can be run again after a publish that has changed its tables.
    /// `phase` is the world's.
    pub async fn check_load_of(
        &self,
        name: Option<&str>,
        file: Option<&JobFile>,
        phase: Phase,
        rows: impl Iterator<Item = (u64, ParsedRow)>,
    ) -> Result<CheckedLoad> {
        let map = self.latest_map().await?;
        let id = name.map_or_else(|| Load::job_of(zonedb_net::random()), job_id);
        let (mut online, mut turns) = (FastSet::default(), FastMap::default());
        let (mut exact, mut contents) = (FastSet::default(), Contents::new(&map.game.schema));
        let rows = rows.inspect(|(_, row)| {
            row.iter().for_each(|it| contents.add(&map.game.schema, &it.row));
            if let Ok(FileRow { row, source: Some(_), .. }) = row
                && map.game.schema.precision_mm(row.table).is_some()
            {
                exact.extend(row.key.map(|key| RowId::new(row.table, key)));
            }
            if let Ok(FileRow { row: NewRow { table, key: Some(key), .. }, turns: own, .. }) = row
                && !own.is_empty()
            {
                turns.insert(RowId::new(*table, *key), own.clone());
            }
            if let Ok(FileRow { row, source: Some(Source { online: true, .. }), .. }) = row
                && map.game.schema.presence == Some(row.table)
            {
                online.extend(row.key.map(|key| RowId::new(row.table, key)));
            }
        });
        let (spool, keys, rooms, timers, count) = read(&map, id, rows)?;
        let held = HeldJob { id, digest: first_word(&spool.hash.clone().finish()) };
        let job = name.map(|name| (name.to_owned(), held));
        let records = name.zip(file).map(|(name, file)| spool.records_of(name, file, &map));
        let defaults = Vec::from_iter(name.into_iter().flat_map(|name| contents.default_records(name)));
        let mut load = CheckedLoad {
            count,
            missing: 0,
            online,
            timers,
            turns,
            exact,
            map,
            job,
            file: records,
            is_known_by_file: false,
            changed_defaults: Vec::new(),
            keyless: contents.records(file),
            defaults: defaults.iter().map(|(record, _)| *record).collect(),
            spool,
            keys,
            rooms,
            awaited_rooms: BTreeSet::new(),
        };
        match (self.ask_about_job(&load, AroundLoad::CheckJob).await, name.zip(file)) {
            (Err(error @ Error::JobHasOtherRows(_)), Some((name, file))) => {
                let cuts = self.held_cuts(&load.map, name, &load.spool.cuts).await?;
                load.spool = load.spool.cut_again(id, &cuts)?;
                let [record, _] = *load.file.insert(load.spool.records_of(name, file, &load.map));
                if !self.holds(&load, record).await? {
                    return Err(error);
                }
                load.is_known_by_file = true
            }
            (checked, _) => checked?,
        }
        self.check_keys(&load.map, &load.keys).await?;
        load.missing = self.send_load(&load, Purpose::Try, |_| Brought::default()).await?;
        if load.missing > 0 {
            load.awaited_rooms = self.check_rooms(&load.map, phase, &load.rooms).await?;
        }
        if let Some([_, migrations]) = load.file.filter(|_| load.is_known_by_file && load.missing > 0)
            && !self.holds(&load, migrations).await?
        {
            return Err(Error::Failed(format!(
                "a table of this job has had a migration since the job began, and a load runs none. If its {} missing rows \
                 fit the running game as they are, name the new migrations with --ignore-migrations",
                load.missing
            )));
        }
        for (record, column) in defaults.into_iter().filter(|_| load.is_known_by_file && load.missing > 0) {
            if self.held_digest(&load.map, record).await?.is_some_and(|held| held != record.digest) {
                load.changed_defaults.push(column.clone());
            }
        }
        Ok(load)
    }

    /// Whether a job of another name has begun with the same rows without keys, here or before a move.
    pub async fn repeats_a_job(&self, load: &CheckedLoad) -> Result<bool> {
        for record in &load.keyless {
            if self.held_digest(&load.map, *record).await?.is_some() {
                return Ok(!self.has_begun(load.job.as_ref().map(|(name, _)| name.as_str())).await?);
            }
        }
        Ok(false)
    }

    /// Whether the world holds a job with this name. Its zone then refuses at least one of two digests.
    pub async fn has_begun(&self, name: Option<&str>) -> Result<bool> {
        let map = self.map().await?;
        let jobs =
            name.into_iter().flat_map(|name| [0, 1].map(|digest| HeldJob { id: job_id(name), digest }));
        let answers =
            self.ask_all(jobs.map(|job| (picked_zone(&map, &job), AroundLoad::CheckJob(job)))).await?;
        Ok(answers.iter().any(|(_, outcome)| *outcome == Outcome::Committed(Value::Bool(false))))
    }

    /// Has the shards hold the job, and keeps the world from minting the keys of rows that have yet to be made. It makes no row.
    pub async fn begin_load(&self, load: &CheckedLoad) -> Result<()> {
        if load.count > 0 {
            self.reserve_keys(&load.map, &load.keys).await?;
            self.await_rooms(&load.awaited_rooms).await?;
            if !load.is_known_by_file {
                self.ask_about_job(load, AroundLoad::HoldJob).await?;
                if let Some((name, _)) = load.job.as_ref().filter(|_| load.file.is_some()) {
                    self.hold_cuts(&load.map, name, &load.spool.cuts).await?;
                }
                let records = load.keyless.iter().chain(&load.defaults).filter(|_| load.job.is_some());
                let steps = records.map(|it| (picked_zone(&load.map, it), AroundLoad::HoldJob(*it)));
                self.ask_all(Vec::from_iter(steps).into_iter()).await?;
                // The file comes last, so that it stands for a job that every zone holds.
                for record in load.file.into_iter().flatten().rev() {
                    self.ask_picked(load, AroundLoad::HoldJob(record)).await?;
                }
            }
        }
        Ok(())
    }

    /// Makes the missing rows of a load that has begun. It is not one transaction: after an error, some of them are there.
    pub async fn finish_load(&self, load: &CheckedLoad) -> Result<()> {
        let purpose = if load.job.is_some() { Purpose::MakeHeld } else { Purpose::Make };
        let carried_by = |part: &Load| {
            let ids = part.rows.iter().filter_map(|row| Some(RowId::new(row.table, row.key?)));
            let turns_of =
                |id| load.turns.get(&id).into_iter().flatten().map(move |it| (id, it.0.clone(), it.1));
            let carried = Carried {
                turns: ids.clone().flat_map(turns_of).collect(),
                timers: ids.clone().filter_map(|id| Some((id, load.timers.get(&id)?.clone()))).collect(),
                online: ids.clone().filter(|id| load.online.contains(id)).collect(),
                game_version: load.map.game_version,
            };
            Brought { carried, exact: ids.filter(|id| load.exact.contains(id)).collect() }
        };
        self.send_load(load, purpose, carried_by).await.map(drop)
    }

    /// Returns the sum of the counts of rows that the shards answer with.
    async fn send_load(
        &self,
        load: &CheckedLoad,
        purpose: Purpose,
        carried_by: impl Fn(&Load) -> Brought,
    ) -> Result<u64> {
        let mut count = 0;
        for &round in load.rooms.rounds() {
            let narrow = |(shard, part)| Some((shard, load.rooms.narrow(round, part)?));
            let parts = load.spool.parts().filter_map(|part| part.map(narrow).transpose());
            count += self.send_parts(&load.map, parts, purpose, &carried_by).await?;
        }
        Ok(count)
    }

    /// A zone agrees to any digest for a job that it does not hold.
    async fn holds(&self, load: &CheckedLoad, record: HeldJob) -> Result<bool> {
        let agrees = |digest| self.ask_picked(load, AroundLoad::CheckJob(HeldJob { digest, ..record }));
        Ok(!agrees(!record.digest).await? && agrees(record.digest).await?)
    }

    async fn ask_picked(&self, load: &CheckedLoad, step: AroundLoad) -> Result<bool> {
        let step = load.job.as_ref().map(|(_, job)| (picked_zone(&load.map, job), step));
        Ok(matches!(self.ask_all(step.into_iter()).await?[..], [(_, Outcome::Committed(Value::Bool(true)))]))
    }

    /// Other rows may go to other zones, so the zone that the job's name picks is always asked, and first.
    async fn ask_about_job(&self, load: &CheckedLoad, step: fn(HeldJob) -> AroundLoad) -> Result<()> {
        let Some((name, job)) = &load.job else { return Ok(()) };
        let picked = picked_zone(&load.map, job);
        let others = load.spool.parts.iter().map(|(shard, _)| *shard).filter(|shard| *shard != picked);
        for shards in [BTreeSet::from([picked]), others.collect()] {
            let answers = self.ask_all(shards.into_iter().map(|shard| (shard, step(*job)))).await?;
            if answers.iter().any(|(_, outcome)| *outcome != Outcome::Committed(Value::Bool(true))) {
                return Err(Error::JobHasOtherRows(name.clone()));
            }
        }
        Ok(())
    }
}

pub(crate) fn job_id(name: &str) -> u64 {
    Load::job_of(first_word(&digest::digest(&SHA256, name.as_bytes())))
}

/// The id under which a zone holds one more fact about the job with this name.
pub(crate) fn record_id(name: &str, kind: impl AsRef<[u8]>) -> u64 {
    Load::job_of(first_word(&digest::digest(&SHA256, &[name.as_bytes(), b"\0", kind.as_ref()].concat())))
}

pub(crate) fn picked_zone(map: &Map, job: &HeldJob) -> ShardId {
    ShardId((job.id % map.world.grid.zone_count() as u64) as u16)
}

/// Returns the parts, the keys and the rooms that the rows name, their timers, and the number of rows.
fn read(
    map: &Map,
    job: u64,
    rows: impl Iterator<Item = (u64, ParsedRow)>,
) -> Result<(Spool, IncomingKeys, NamedRooms, Timers, u64)> {
    let (mut cutter, mut spool) = (Cutter::new(map, job), Spool::new()?);
    let (mut keys, mut ids, mut count) = (IncomingKeys::default(), FastSet::default(), 0);
    let (mut all_timers, mut rooms) = (Timers::default(), FastSet::default());
    let mut take = |row: ParsedRow| {
        count += 1;
        let FileRow { row, source, timers, timers_keys, .. } =
            row.map_err(|why| Error::BadRow { number: count, why })?;
        let (table, key) = (row.table, row.key);
        keys.add_row(map, table, key, &row.cells, source.as_ref());
        keys.add_named(map, &timers_keys, source.as_ref());
        rooms.extend(row.cells.place().room());
        cutter.push(row, &timers)?.into_iter().try_for_each(|part| spool.push(part))?;
        if !timers.is_empty() {
            let why = "a row that has timers needs its key".into();
            let id = RowId::new(table, key.ok_or(Error::BadRow { number: count, why })?);
            spool.hash.update(&codec::encode(&(id, &timers)));
            all_timers.insert(id, timers);
        }
        if let Some(key) = key.filter(|key| !ids.insert(RowId::new(table, *key))) {
            let why = format!("an earlier row of its table has the key {key} too");
            return Err(Error::BadRow { number: count, why });
        }
        Ok(())
    };
    let mut faults = Faults::default();
    for (line, row) in rows {
        match take(row) {
            Err(Error::BadRow { why, .. }) => {
                faults.add(format!("line {line} cannot be loaded: {why}")).map_err(Error::Failed)?
            }
            other => other?,
        }
    }
    faults.finish().map_err(Error::Failed)?;
    cutter.finish()?.into_iter().try_for_each(|part| spool.push(part))?;
    spool.file.flush().map_err(no_spool)?;
    Ok((spool, keys, NamedRooms::new(rooms, &ids), all_timers, count))
}

impl Spool {
    fn new() -> Result<Self> {
        let file = BufWriter::new(tempfile::tempfile().map_err(no_spool)?);
        Ok(Self {
            file,
            parts: Vec::new(),
            hash: digest::Context::new(&SHA256),
            cuts: Cuts::new(),
            tables: BTreeSet::new(),
        })
    }

    fn push(&mut self, (shard, part): (ShardId, Load)) -> Result<()> {
        let bytes = codec::encode(&part);
        self.hash.update(&bytes);
        self.cuts.entry(shard).or_default().push(part.rows.len());
        self.tables.extend(part.rows.iter().map(|row| row.table));
        self.parts.push((shard, bytes.len()));
        self.file.write_all(&bytes).map_err(no_spool)
    }

    /// The same rows in other parts. `cuts` must have as many for each zone.
    fn cut_again(self, job: u64, cuts: &Cuts) -> Result<Self> {
        if self.cuts == *cuts {
            return Ok(self);
        }
        let (mut new, mut lanes) = (Self::new()?, BTreeMap::<ShardId, (usize, Vec<NewRow>)>::new());
        for part in self.parts() {
            let (zone, Load { rows, .. }) = part?;
            let (number, waiting) = lanes.entry(zone).or_default();
            waiting.extend(rows);
            while let Some(&length) = cuts[&zone].get(*number).filter(|length| **length <= waiting.len()) {
                let id = Load::id_of(job, *number as u64).ok_or_else(|| too_many_rows(zone))?;
                new.push((zone, Load { id, rows: waiting.drain(..length).collect() }))?;
                *number += 1;
            }
        }
        new.file.flush().map_err(no_spool).map(|()| new)
    }

    /// See [`CheckedLoad::file`]. The same file with the same cuts and tables has the same rows in each part.
    fn records_of(&self, name: &str, file: &JobFile, map: &Map) -> [HeldJob; 2] {
        let mut hash = file.hash();
        hash.update(&codec::encode(&(&self.cuts, &self.tables)));
        let past = self.tables.iter().flat_map(|table| map.game.schema.exported_past(*table));
        let past = Vec::from_iter(past.filter(|it| !file.ignored_migrations.contains(it)));
        let record =
            |kind, hash: digest::Digest| HeldJob { id: record_id(name, kind), digest: first_word(&hash) };
        [record("file", hash.finish()), record("migrations", digest::digest(&SHA256, &codec::encode(&past)))]
    }

    fn parts(&self) -> impl Iterator<Item = Result<(ShardId, Load)>> {
        let mut offset = 0;
        self.parts.iter().map(move |&(shard, length)| {
            let mut bytes = vec![0; length];
            self.file.get_ref().read_exact_at(&mut bytes, offset).map_err(no_spool)?;
            offset += length as u64;
            Ok((shard, codec::decode(&bytes).map_err(|_| no_spool(io::ErrorKind::InvalidData.into()))?))
        })
    }
}

fn no_spool(error: io::Error) -> Error {
    let place = std::env::temp_dir();
    Error::Failed(format!(
        "cannot keep the rows in {} (TMPDIR chooses another place): {error}",
        place.display()
    ))
}

pub(crate) fn first_word(hash: &digest::Digest) -> u64 {
    u64::from_le_bytes(*hash.as_ref().first_chunk().expect("a SHA-256 has 32 bytes"))
}
