//! Reading a backup's transactions in order, from a cursor.
//!
//! One rule finds every loss. Each shard's next batch must begin where the cursor is, and its last batch in a segment must end
//! where the segment's catalog says. Whatever lies between two segments, such as an expiry, damage or another timeline, is
//! passed over if that still holds, and is the cause of an error if it does not.

use crate::location::Timeline;
use crate::replay::Failure;
use crate::store::in_parallel;
use crate::{Backup, Error, Location, Result, Store, show_time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use zonedb_format::backup::Tip;
use zonedb_format::backup::objects::{self, Landmark, PartialPoint, Segment, number_in, segment_name};
use zonedb_format::log::Batch;
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::codec::{self, Malformed};
use zonedb_model::schema::Game;
use zonedb_model::{HistoryId, Position, ShardId, Stamp, TimelineId, Timestamp};
use zonedb_shard::Shard;

/// Segments are read several at a time, and about this much of them if they are like the first.
const READ_AHEAD_BYTES: usize = 16 << 20;
/// An error names this many shards, and counts the rest.
const SHARDS_NAMED: usize = 20;
const NOT_COPIED: &str =
    "the backup has a gap there, because no agent copied the log before the nodes trimmed it";
const EXPIRED: &str = "that part of the backup has expired";

/// How far a reader has come. Users keep it in files, so every later release must read it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    cluster: HistoryId,
    timeline: TimelineId,
    /// The next one to read.
    segment: u64,
    /// By shard. One that is not listed has yet to be added to the world.
    shards: Vec<ShardCursor>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct ShardCursor {
    /// Of the last transaction that has been read.
    position: Position,
    /// That transaction's logical timestamp, which tells it from another that has been given its position.
    stamp: Stamp,
    game_version: u64,
    /// It is set until the shard's first transaction at or after this time, from which on all are wanted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    since: Option<Timestamp>,
}

/// What one segment adds to the shards' logs.
pub struct Page {
    /// Those of one shard are in order.
    pub batches: Vec<StoredBatch>,
    /// By shard: all the causes of the transactions up to here are in this page or an earlier one. It may be empty.
    pub settled: Vec<Position>,
    /// The newest moment that the backup had by then.
    pub time: Option<Timestamp>,
    /// The version of the game at that moment, or 0.
    pub game_version: u64,
    /// Where the next page begins.
    pub cursor: Cursor,
}

/// Consecutive transactions of one shard.
pub struct StoredBatch {
    /// The shard that committed them.
    pub shard: ShardId,
    /// The transactions.
    pub batch: Batch,
    /// The game that ran them. Before release 0.6, an earlier game may have run the first few.
    pub game_version: u64,
    /// Earlier ones are from before the time at which reading was to begin.
    pub wanted_from: Position,
}

/// By shard: the first and last position that the backup lacks.
type Holes = BTreeMap<ShardId, (Position, Position)>;

impl Cursor {
    /// The latest game that any shard had run by then, or 0.
    pub fn game_version(&self) -> u64 {
        self.shards.iter().map(|it| it.game_version).max().unwrap_or(0)
    }

    fn shard(&mut self, shard: ShardId) -> &mut ShardCursor {
        let index = usize::from(shard.0);
        self.shards.resize_with(self.shards.len().max(index + 1), ShardCursor::default);
        &mut self.shards[index]
    }

    /// The error that says why no shard's log goes on from here.
    fn stuck(&self, why: &str) -> Error {
        let shards =
            self.shards.iter().enumerate().map(|(shard, it)| format!("shard {shard} after {}", it.position));
        Error::Unusable(format!("no shard's log can be continued ({}): {why}", list(shards)))
    }

    /// The page of the segment with this number. What it skips is added to `holes`.
    fn page(&self, timeline: TimelineId, number: u64, segment: Segment, holes: &mut Holes) -> Result<Page> {
        let mut cursor = Self { timeline, segment: number + 1, ..self.clone() };
        let (mut batches, mut rewritten) = (Vec::new(), BTreeMap::new());
        let mut skip_to = |shard: ShardId, at: &mut ShardCursor, last: Position| {
            holes.entry(shard).or_insert((Position(at.position.0 + 1), last)).1 = last;
            at.position = last;
        };
        for (shard, encoded) in &segment.logs {
            let malformed = |_: Malformed| {
                Error::Unusable(format!(
                    "shard {shard}'s log in the backup's `{}` cannot be read",
                    segment_name(number)
                ))
            };
            let at = cursor.shard(*shard);
            for batch in codec::each::<Batch>(encoded) {
                let batch = batch.map_err(malformed)?;
                if batch.last() > at.position && batch.first > at.position {
                    if batch.first.0 > at.position.0 + 1 {
                        skip_to(*shard, at, Position(batch.first.0 - 1));
                    }
                    batches.push(at.pass(*shard, batch).map_err(malformed)?);
                } else if batch.last() >= at.position
                    && (batch.last(), batch.stamp) != (at.position, at.stamp)
                {
                    rewritten.insert(*shard, at.position);
                }
            }
        }
        for (shard, tip) in (0..).map(ShardId).zip(&segment.catalog.tips) {
            let (Some(tip), at) = (tip, cursor.shard(shard)) else { continue };
            if tip.position > at.position {
                skip_to(shard, at, tip.position);
            } else if tip.position == at.position
                && at.position.0 > 0
                && *tip != Tip::new(at.position, at.stamp)
            {
                rewritten.insert(shard, at.position);
            }
        }
        rewritten.retain(|shard, _| !holes.contains_key(shard));
        if !rewritten.is_empty() {
            let shards =
                list(rewritten.iter().map(|(shard, position)| format!("shard {shard} at {position}")));
            return Err(Error::Unusable(format!(
                "the backup has other transactions than those that were read ({shards}): the world or its backup has gone \
                 back to an earlier state"
            )));
        }
        let settled = segment.point.map(|point| point.positions).unwrap_or_default();
        let newest = segment.catalog.newest;
        let (time, game_version) = (newest.map(|it| it.time), newest.map_or(0, |it| it.game_versions[0]));
        Ok(Page { batches, settled, time, game_version, cursor })
    }
}

impl ShardCursor {
    /// Moves past the shard's next batch.
    fn pass(&mut self, shard: ShardId, batch: Batch) -> std::result::Result<StoredBatch, Malformed> {
        for change in codec::each::<SystemChange>(&batch.system_state) {
            if let SystemChange::GameVersion(version) = change? {
                self.game_version = version;
            }
        }
        let mut wanted_from = batch.first;
        if let Some(since) = self.since {
            for story in batch.stories() {
                if story?.time >= since {
                    self.since = None;
                    break;
                }
                wanted_from.0 += 1;
            }
        }
        (self.position, self.stamp) = (batch.last(), batch.stamp);
        Ok(StoredBatch { shard, batch, game_version: self.game_version, wanted_from })
    }
}

fn list(shards: impl ExactSizeIterator<Item = String>) -> String {
    let more = shards.len().saturating_sub(SHARDS_NAMED);
    let more = (more > 0).then(|| format!("and {more} more"));
    Vec::from_iter(shards.take(SHARDS_NAMED).chain(more)).join(", ")
}

fn unusable(failure: Failure) -> Error {
    match failure {
        Failure::Error(error) => error,
        Failure::Flaw(why, _) => Error::Unusable(why),
    }
}

impl Backup<'_> {
    /// The number after that of its last segment.
    fn end(&self) -> u64 {
        self.last.map_or(0, |last| last + 1)
    }

    /// The first point from segment `low` on for which the store lists all that it needs.
    fn first_point(&self, low: u64) -> Result<Option<Landmark>> {
        Ok(self.first_whole(low)?.and_then(|(_, catalog)| catalog.newest))
    }

    /// Its game of this version, which is among the objects with these names.
    fn game_among(&self, names: &[String], version: u64) -> Result<Option<Game>> {
        let read = |name: &String| {
            self.read::<Game>(name)?.or_else(|defect| {
                self.check_all_were_read()?;
                Err(Error::Unusable(format!("the backup's `{name}` {defect}")))
            })
        };
        let games =
            names.iter().filter(|it| number_in(it) == Some(version)).map(read).collect::<Result<Vec<_>>>()?;
        if games.iter().any(|game| game.schema != games[0].schema) {
            return Err(Error::Unusable(format!(
                "the backup has two games of version {version}, because the world went back to an earlier state"
            )));
        }
        Ok(games.into_iter().next())
    }

    /// The cursor at the snapshots of a point. `look` is given each of them.
    fn cursor_before<T: Send>(
        &self,
        landmark: &Landmark,
        since: Option<Timestamp>,
        look: impl Fn(&Shard) -> T + Sync,
    ) -> Result<(Cursor, Vec<T>)> {
        let segment = self.segment(landmark.segment).map_err(unusable)?;
        let base = segment.point.as_ref().and_then(|point| point.bases.first());
        let base = base.ok_or_else(|| Error::Unusable("a restore point is missing".into()))?;
        let load = |shard: &ShardId| {
            let shard = self.snapshot(segment.catalog.world.grid, base, *shard).map_err(unusable)?;
            let (position, stamp, game_version) = (shard.position(), shard.stamp(), shard.game_version());
            Ok((ShardCursor { position, stamp, game_version, since }, look(&shard)))
        };
        let ids = Vec::from_iter((0..base.shard_count).map(ShardId));
        let (mut shards, found): (Vec<_>, _) =
            in_parallel(self.store.parallelism(), &ids, load).into_iter().collect::<Result<_>>()?;
        shards.resize(
            shards.len().max(segment.catalog.tips.len()),
            ShardCursor { since, ..ShardCursor::default() },
        );
        Ok((
            Cursor {
                cluster: self.cluster(),
                timeline: self.timeline(),
                segment: base.first_segment,
                shards,
            },
            found,
        ))
    }
}

impl Location<'_> {
    /// A cursor before every transaction since that time, or else at the oldest snapshots. It loads those snapshots a few at
    /// a time, and returns what `look` finds in each, by shard. The time is that from which nothing is left out.
    pub fn start_log<T: Send>(
        &self,
        since: Option<Timestamp>,
        look: impl Fn(&Shard) -> T + Sync,
    ) -> Result<(Cursor, Timestamp, Vec<T>)> {
        let backups = Vec::from_iter(self.readable().into_iter().map(|it| &it.backup));
        if let Some(time) = since {
            for backup in &backups {
                if let Some(point) = backup.newest_at(time)? {
                    return backup
                        .cursor_before(&point, since, look)
                        .map(|(cursor, found)| (cursor, time, found));
                }
            }
        }
        for backup in backups.iter().rev() {
            let Some(point) = backup.first_point(backup.first)? else { continue };
            if let Some(since) = since {
                let why =
                    if backup.first > 0 { "what came earlier has expired" } else { "it has nothing earlier" };
                return Err(Error::Unusable(format!(
                    "no shard's log reaches back to {}: the backup begins at {}, and {why}. Leave out --since to begin there",
                    show_time(since),
                    show_time(point.time)
                )));
            }
            return backup
                .cursor_before(&point, None, look)
                .map(|(cursor, found)| (cursor, point.time, found));
        }
        Err(Error::Unusable("the backup has no restore point yet".into()))
    }

    /// Fails unless this backup continues the history that the cursor has read. Call it before reading anything.
    pub fn check_cursor(&self, cursor: &Cursor) -> Result<()> {
        let backup = &self.chain[self.index_of(cursor)?].backup;
        match cursor.segment <= backup.end() {
            true => Ok(()),
            false => {
                Err(cursor.stuck("the cursor is beyond the end of this backup, which must be an older copy"))
            }
        }
    }

    /// The index in the chain of the cursor's timeline.
    fn index_of(&self, cursor: &Cursor) -> Result<usize> {
        if cursor.cluster != self.cluster() {
            return Err(cursor.stuck(&format!(
                "the cursor is of cluster {}, and this backup of another ({}). A restored world is a new cluster, which uses \
                 the positions after its restore again. Begin with a new cursor",
                cursor.cluster,
                self.cluster()
            )));
        }
        self.chain.iter().position(|it| it.backup.timeline() == cursor.timeline).ok_or_else(|| {
            cursor.stuck(&format!(
                "the cursor is in timeline {}, which timeline {} of this backup does not continue. The world has gone back to \
                 an earlier state, or is a copy, or that timeline has been deleted. Begin with a new cursor",
                cursor.timeline,
                self.chain[0].backup.timeline()
            ))
        })
    }

    /// How many segments followed the cursor when this was opened.
    pub fn segments_after(&self, cursor: &Cursor) -> Result<u64> {
        let index = self.index_of(cursor)?;
        let later: u64 =
            self.chain[..index].iter().map(|it| it.backup.end().saturating_sub(it.backup.first)).sum();
        Ok(later + self.chain[index].backup.end().saturating_sub(cursor.segment))
    }

    /// The next few pages, or none at the end. With `is_following` it also finds the segments that the last timeline has gained
    /// since this was opened. Open it again when those stop coming, to find a later timeline or the reason.
    pub fn read_log(&self, cursor: &Cursor, is_following: bool) -> Result<Vec<Page>> {
        let index = self.index_of(cursor)?;
        let backup = &self.chain[index].backup;
        let threads = backup.store.parallelism();
        let end = backup.end().max(cursor.segment + u64::from(is_following));
        let read = |number: &u64| backup.read::<Segment>(&segment_name(*number));
        let first = (cursor.segment < end).then(|| read(&cursor.segment)).transpose()?;
        let logs = first.iter().flatten().flat_map(|segment| &segment.logs);
        let fitting = READ_AHEAD_BYTES / logs.map(|(_, batches)| batches.len()).sum::<usize>().max(1);
        let later = Vec::from_iter((cursor.segment + 1..end).take(threads.min(fitting)));
        let segments = first.map(Ok).into_iter().chain(in_parallel(threads, &later, read));
        let (mut pages, mut holes) = (Vec::<Page>::new(), Holes::new());
        for (number, segment) in (cursor.segment..).zip(segments) {
            let Ok(segment) = segment? else { break };
            let from = pages.last().map_or(cursor, |page| &page.cursor);
            match from.page(cursor.timeline, number, segment, &mut holes) {
                Ok(page) if holes.is_empty() => pages.push(page),
                _ => break,
            }
        }
        if pages.is_empty() { self.bridge(index, cursor).map(Vec::from_iter) } else { Ok(pages) }
    }

    /// Finds the next page when the cursor's own segment does not continue the logs, or says what is lost.
    fn bridge(&self, index: usize, cursor: &Cursor) -> Result<Option<Page>> {
        let (mut ahead, mut next, mut holes, mut cause) = (cursor.clone(), None, Holes::new(), None);
        for (index, timeline) in self.chain[..=index].iter().enumerate().rev() {
            let backup = &timeline.backup;
            let mut number = if backup.timeline() == cursor.timeline { cursor.segment } else { 0 };
            // No base that begins before this segment has an unbroken log.
            let mut intact_from = 0;
            let partial = backup.read::<PartialPoint>(objects::PARTIAL)?.ok();
            let partial_in = partial.map(|it| it.segment.min(backup.end().saturating_sub(1)));
            while number < backup.end() {
                let segment = match backup.read::<Segment>(&segment_name(number))? {
                    Ok(segment) => segment,
                    Err(defect) => {
                        backup.check_all_were_read()?;
                        let first = backup.first_unexpired()?;
                        cause.get_or_insert_with(|| match number < first {
                            true => EXPIRED.to_owned(),
                            false => format!("the backup's `{}` {defect}", segment_name(number)),
                        });
                        let intact = backup.first_catalog(first.max(number + 1)..backup.end())?;
                        number = intact.map_or(backup.end(), |(number, _)| number);
                        intact_from = number;
                        continue;
                    }
                };
                // The first segments of a timeline do not say yet where every shard's log begins. One with a partial
                // point may never say it of the stopped shards. If a hole shows there later, that page fails.
                let is_decided = segment.catalog.tips.iter().all(Option::is_some)
                    || cause.is_none() && partial_in == Some(number);
                let page = ahead.page(backup.timeline(), number, segment, &mut holes)?;
                ahead.clone_from(&page.cursor);
                next.get_or_insert(page);
                if is_decided && holes.is_empty() {
                    return Ok(next);
                } else if is_decided {
                    let broken = backup.newest_where(|it| it.first_segment < intact_from)?;
                    let low = broken.map_or(number, |it| number.max(it.segment + 1));
                    return Err(self.lost(&holes, cause.as_deref().unwrap_or(NOT_COPIED), index, low)?);
                }
                number += 1;
            }
        }
        let last = &self.chain[0].backup;
        match (cause, last.read::<String>(objects::DIVERGED)?) {
            (Some(cause), _) => Err(cursor.stuck(&cause)),
            (None, Ok(why)) => Err(Error::diverged(last.timeline(), &why)),
            (None, Err(_)) => Ok(None),
        }
    }

    /// The error for lost transactions. The log is whole again at the first point from segment `low` of that timeline on.
    fn lost(&self, holes: &Holes, cause: &str, index: usize, mut low: u64) -> Result<Error> {
        let mut advice = "No moment after that has been stored yet".to_owned();
        for timeline in self.chain[..=index].iter().rev() {
            if let Some(point) =
                timeline.backup.first_point(std::mem::take(&mut low).max(timeline.backup.first))?
            {
                advice =
                    format!("To go on after that, give --since {} and no old cursor", show_time(point.time));
                break;
            }
        }
        let shards =
            list(holes.iter().map(|(shard, (first, last))| format!("shard {shard} from {first} to {last}")));
        Ok(Error::Unusable(format!("transactions are missing ({shards}): {cause}. {advice}")))
    }

    /// The game of this version, with its version. If no agent has stored it, this is the next one that was stored, which can
    /// read all that it wrote. A game may be stored a little later than its first transactions, and in another timeline.
    pub fn game(&self, version: u64) -> Result<Option<(u64, Game)>> {
        let mut best: Option<(u64, &Backup, Vec<String>)> = None;
        for Timeline { backup, .. } in &self.chain {
            let names = backup.store.list(objects::GAMES)?;
            let found = names.iter().filter_map(|it| number_in(it)).filter(|it| *it >= version).min();
            if let Some(found) = found.filter(|found| best.as_ref().is_none_or(|(best, ..)| found < best)) {
                best = Some((found, backup, names));
            }
            if found == Some(version) {
                break;
            }
        }
        let Some((version, backup, names)) = best else { return Ok(None) };
        Ok(backup.game_among(&names, version)?.map(|game| (version, game)))
    }

    /// The version of the game at the newest moment.
    pub fn newest_game_version(&self) -> Result<u64> {
        let newest = self.chain.iter().find_map(|it| Some(it.newest()?.game_versions[1]));
        newest.ok_or_else(|| Error::Unusable("the backup has no restore point yet".into()))
    }
}
