//! Reading the shared tables, and making them equal to the contents of a file.

use crate::keys::IncomingKeys;
use crate::shared_changes::{Discards, Loss, losses};
use crate::{Error, Operator, PATIENCE, Result, Status};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_format::Peer;
use zonedb_format::map::Holds;
use zonedb_format::operator::{Order, Response};
use zonedb_format::request::{AroundLoad, Ask, Outcome};
use zonedb_format::shard::timers::Timer;
use zonedb_format::shared::{PageRequest, Upload};
use zonedb_format::versions::ClusterVersion;
use zonedb_model::shared::{Contents, RowEdit};
use zonedb_model::{Cells, Key, NodeId, Position, RowId, Value};

/// Each part is one transaction, during which its node runs no call.
const PART_BYTES: usize = 128 << 10;
const PAGE_WITHIN: Duration = Duration::from_secs(5);
/// How often a change is worked out anew, because another got in first or the node that was being read has failed.
const ATTEMPTS: usize = 8;

/// What a change to the shared tables comes to.
pub struct Shared {
    /// The version that has the change or, after a check, the one that it would follow.
    pub version: Position,
    /// How many rows were created or changed.
    pub written: usize,
    pub deleted: usize,
    pub losses: Vec<Loss>,
    /// How many rows were given their file's timers.
    pub timed: usize,
}

/// The timers that an export has for shared rows. A row gets them only as it is created, since any other row has kept its
/// timers or has had them.
#[derive(Default)]
pub struct FileTimers {
    /// Each row's timers, and the keys in their arguments.
    pub rows: BTreeMap<RowId, (Vec<Timer>, Vec<Key>)>,
    /// The world is being moved and has fired no timer yet, so the rows that exist get theirs too.
    pub are_for_all_rows: bool,
    /// The rows with a timer that may have fired in this world already. None of them may be created.
    pub overdue: BTreeSet<RowId>,
}

/// What leads from one version of the shared tables to a file's contents.
struct Change {
    summary: Shared,
    edits: Vec<RowEdit>,
    timers: Vec<(RowId, Vec<Timer>)>,
    /// The keys that it brings into the world.
    keys: IncomingKeys,
}

impl Operator {
    /// Makes each table of `contents` hold exactly its rows, in one version. Only the differences are sent, so this
    /// may be done again safely. The nodes' copies follow: see [`Operator::wait_for_copies`].
    pub async fn share(
        &self,
        contents: &Contents,
        timers: &FileTimers,
        discards: Discards<'_>,
    ) -> Result<Shared> {
        for _ in 0..ATTEMPTS {
            let Some(change) = self.try_change(contents, timers, discards).await? else { continue };
            let (base, map) = (change.summary.version, self.map().await?);
            self.reserve_keys(&map, &change.keys).await?;
            let parts = Upload::parts(zonedb_net::random(), base, &contents.tables, change.edits, PART_BYTES);
            if let Some(version) = self.upload(base, parts, change.timers).await? {
                return Ok(Shared { version, ..change.summary });
            }
        }
        Err(Error::Failed(format!("{}, {ATTEMPTS} times over: try again", Upload::CONFLICT)))
    }

    /// Says what [`Operator::share`] would do, and fails if that would. It changes nothing.
    pub async fn check_share(
        &self,
        contents: &Contents,
        timers: &FileTimers,
        discards: Discards<'_>,
    ) -> Result<Shared> {
        for _ in 0..ATTEMPTS {
            if let Some(change) = self.try_change(contents, timers, discards).await? {
                return Ok(change.summary);
            }
        }
        Err(Error::Failed("the shared tables cannot be read: try again".into()))
    }

    /// `None` if the present rows could not be read.
    async fn try_change(
        &self,
        contents: &Contents,
        file: &FileTimers,
        discards: Discards<'_>,
    ) -> Result<Option<Change>> {
        let Some((version, present)) = self.try_read_shared().await? else { return Ok(None) };
        let map = self.latest_map().await?;
        let edits = contents.edits_from(&map.game.schema, present.iter().map(|(id, cells)| (*id, cells)));
        let (mut keys, mut timers) = (IncomingKeys::default(), Vec::new());
        for (id, cells) in &edits {
            let (Some(cells), Some(table)) = (cells, map.game.schema.table(id.table())) else { continue };
            if id.key().0 >= Key::LOADED_LIMIT && !present.contains_key(id) {
                return Err(Error::Failed(format!(
                    "nothing was changed: {} {}: the key is too large",
                    table.name,
                    id.key()
                )));
            }
            keys.add_row(&map, table.id, Some(id.key()), cells, contents.source.as_ref());
        }
        for (id, (own, named)) in
            file.rows.iter().filter(|(id, _)| file.are_for_all_rows || !present.contains_key(id))
        {
            keys.add_named(&map, named, contents.source.as_ref());
            timers.push((*id, own.clone()));
        }
        let mut overdue = timers.iter().map(|(id, _)| *id).filter(|id| file.overdue.contains(id));
        if let Some((table, key)) =
            overdue.next().and_then(|id| Some((map.game.schema.table(id.table())?, id.key())))
        {
            return Err(Error::Failed(format!(
                "nothing was changed: {} rows would come back with timers that have come due since the export, and that \
                 may have fired in this world already. The first is {} {key}. Delete those that have from the file. To \
                 have the others fire, give --fire-overdue",
                overdue.count() + 1,
                table.name
            )));
        }
        if !timers.is_empty() && map.cluster_version < ClusterVersion::FOURTH {
            return Err(Error::Failed(
                "nothing was changed, because rows can get their timers only once the upgrade has ended: run `zonedb finalize`"
                    .into(),
            ));
        }
        self.check_keys(&map, &keys).await?;
        let losses = losses(&map.game.schema, contents, &present);
        discards.check(&losses)?;
        let deleted = edits.iter().filter(|(_, cells)| cells.is_none()).count();
        let summary =
            Shared { version, written: edits.len() - deleted, deleted, losses, timed: timers.len() };
        Ok(Some(Change { summary, edits, timers, keys }))
    }

    /// The rows of all the shared tables at one version, from the node that makes the versions. `None` if that node
    /// stopped answering, or its copy was rebuilt.
    async fn try_read_shared(&self) -> Result<Option<(Position, BTreeMap<RowId, Cells>)>> {
        let source = |status: &Status| {
            let writer = status.writer(status.map.shared_shard()?)?;
            status.reports.get(&writer)?.shared_version.map(|_| writer)
        };
        let is_down = |status: &Status| {
            source(status)
                .is_none()
                .then(|| "the shared shard has no writer: `zonedb status` says why".into())
        };
        let node = Peer::Node(source(&self.wait_until(PATIENCE, is_down).await?).expect("it is up"));
        let (mut rows, mut wanted, mut horizon) = (BTreeMap::new(), PageRequest::default(), None);
        loop {
            let page = match self.hub.order(node, Order::ReadShared(wanted), PAGE_WITHIN).await {
                Some(Response::Shared(Some(page)))
                    if *horizon.get_or_insert(page.horizon) == page.horizon =>
                {
                    page
                }
                _ => return Ok(None),
            };
            for (_, (id, cells)) in page.edits {
                _ = match cells {
                    Some(cells) => rows.insert(id, cells),
                    None => rows.remove(&id),
                };
            }
            wanted.after = page.next;
            if wanted.after.is_none() {
                return Ok(Some((page.version.position, rows)));
            }
        }
    }

    /// Returns the version that has the parts, or `None` if one of their tables has changed since `base`.
    async fn upload(
        &self,
        base: Position,
        parts: Vec<Upload>,
        mut timers: Vec<(RowId, Vec<Timer>)>,
    ) -> Result<Option<Position>> {
        let map = self.map().await?;
        let shard = map.world.grid.shared_shard();
        let (mut writer, mut version) = (map.placement(shard).writer, base);
        for part in parts {
            let ask = match part.is_last && !timers.is_empty() {
                true => Ask::AroundLoad(AroundLoad::EndUpload { part, timers: std::mem::take(&mut timers) }),
                false => Ask::Upload(part),
            };
            match self.ask_writer(shard, ask, &mut writer).await? {
                Outcome::Committed(Value::Int(position)) => version = Position(position as u64),
                Outcome::Rejected(why) if why == Upload::CONFLICT => return Ok(None),
                Outcome::Rejected(why) => return Err(Error::Failed(format!("nothing was changed: {why}"))),
                _ => {}
            }
        }
        Ok(Some(version))
    }

    /// Waits until every node that answers has this version of the shared tables.
    pub async fn wait_for_copies(&self, version: Position) -> Result<()> {
        let behind = |status: &Status| {
            let has_zones =
                |node: &NodeId| status.map.nodes.get(node).is_some_and(|it| it.holds != Holds::Directory);
            let (node, _) = status
                .reports
                .iter()
                .find(|(node, it)| has_zones(node) && it.shared_version < Some(version))?;
            Some(format!(
                "the shared tables are at version {version}, but node {node} does not have that yet"
            ))
        };
        self.wait_until(PATIENCE, behind).await.map(drop)
    }
}
