//! Finding things in one timeline of a stored backup.

use crate::dependencies::{self, succeeded};
use crate::scrub::Scrub;
use crate::store::Folder;
use crate::{Error, Result, Store};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Mutex;
use zonedb_format::backup::objects::{self, Catalog, Defect, Landmark, Segment, number_in, segment_name};
use zonedb_format::command::Command;
use zonedb_model::{HistoryId, TimelineId, Timestamp};

/// One timeline of a stored backup, as it was when it was opened. An agent may go on adding to it.
pub struct Backup<'a> {
    pub(crate) store: Folder<'a>,
    cluster: HistoryId,
    /// The first segment that has not expired.
    pub(crate) first: u64,
    /// The last segment that is known to have been stored. It may since have been lost.
    pub(crate) last: Option<u64>,
    /// The objects that an inspection has found damaged.
    pub(crate) damaged: BTreeSet<String>,
    /// It is set during a search for losses.
    pub(crate) scrub: Option<Scrub>,
    pub(crate) unreadable: Mutex<BTreeMap<String, Error>>,
}

/// An object's value, or what is wrong with the object.
pub type Found<T> = std::result::Result<T, Defect>;

fn fetch<T: DeserializeOwned>(store: &dyn Store, name: &str) -> Result<Found<(HistoryId, T)>> {
    decode(name, store.get(name)?.ok_or(Defect::Missing))
}

fn decode<T: DeserializeOwned>(name: &str, object: Found<Bytes>) -> Result<Found<(HistoryId, T)>> {
    match object.and_then(|object| objects::decode(name, &object)) {
        Err(newer @ (Defect::Newer(_) | Defect::Unsupported(_))) => {
            Err(Error::Unusable(format!("the backup's `{name}` {newer}")))
        }
        other => Ok(other),
    }
}

/// The first segment that has not expired by now. It is recorded before any earlier one is deleted.
pub(crate) fn first_unexpired(store: &dyn Store, cluster: HistoryId) -> Result<u64> {
    let found = fetch::<u64>(store, objects::OLDEST)?.ok();
    Ok(found.filter(|(its, _)| *its == cluster).map_or(0, |(_, first)| first))
}

/// The number of the last segment that is present.
fn last_listed(store: &dyn Store) -> Result<Option<u64>> {
    for group in store.list(objects::LOG)?.iter().rev().filter(|name| number_in(name).is_some()) {
        if let Some(last) = store.list(group)?.iter().filter_map(|name| number_in(name)).max() {
            return Ok(Some(last));
        }
    }
    Ok(None)
}

impl<'a> Backup<'a> {
    /// Fails if the store does not hold this timeline.
    pub fn open(root: &'a dyn Store, timeline: TimelineId) -> Result<Self> {
        Self::find(root, timeline)?
            .ok_or_else(|| Error::Unusable(format!("the backup has no timeline {timeline}")))
    }

    pub(crate) fn find(root: &'a dyn Store, timeline: TimelineId) -> Result<Option<Self>> {
        let store = &Folder { root, timeline };
        // It is read before the listing, since it is written after the segment that it names.
        let newest = fetch::<u64>(store, objects::NEWEST)?.ok();
        let listed = last_listed(store)?;
        let mut cluster = fetch::<()>(store, objects::CLUSTER)?.ok().map(|(cluster, ())| cluster);
        cluster = cluster.or(newest.map(|(cluster, _)| cluster));
        if let (None, Some(last)) = (cluster, listed) {
            let (its, _) = fetch::<Segment>(store, &segment_name(last))?.map_err(|_| {
                Error::Unusable("the backup is too damaged to say which cluster it is of".into())
            })?;
            cluster = Some(its);
        }
        let Some(cluster) = cluster else { return Ok(None) };
        let newest = newest.filter(|(its, _)| *its == cluster).map(|(_, number)| number);
        let (damaged, scrub, unreadable) = Default::default();
        let mut backup =
            Self { store: *store, cluster, first: 0, last: listed.max(newest), damaged, scrub, unreadable };
        backup.first = backup.first_unexpired()?;
        Ok(Some(backup))
    }

    /// Whether the store still lists all that new restore points rest on. If not, a new agent puts that right.
    pub fn can_be_continued(&self) -> Result<bool> {
        let find_games = |it| self.find_all(dependencies::of_games(&self.point(&it)?));
        let newest = self.catalog()?.filter(|it| !it.bases.is_empty()).and_then(|catalog| catalog.newest);
        Ok(self.is_log_whole()? && succeeded(newest.map_or(Ok(()), find_games))?)
    }

    /// Whether the last segment is intact, and the objects of its base and the segments since are all present.
    pub(crate) fn is_log_whole(&self) -> Result<bool> {
        let Some(last) = self.last else { return Ok(true) };
        let Ok(segment) = self.read::<Segment>(&segment_name(last))? else { return Ok(false) };
        succeeded(
            segment
                .catalog
                .bases
                .first()
                .map_or(Ok(()), |base| self.find_all(dependencies::of_log(base, last))),
        )
    }

    /// The cluster that this is a backup of.
    pub fn cluster(&self) -> HistoryId {
        self.cluster
    }

    pub(crate) fn timeline(&self) -> TimelineId {
        self.store.timeline
    }

    /// Whether it has been pruned whole.
    pub(crate) fn has_expired(&self) -> bool {
        self.first > self.last.unwrap_or_default()
    }

    /// The time of the newest point for which the store lists all that it needs, given the last catalog.
    pub(crate) fn newest_listed(&self, catalog: &Catalog) -> Result<Option<Timestamp>> {
        self.newest_passing(catalog.newest, |it| self.find_dependencies(it).map(|()| it.time))
    }

    /// The number of the last segment. It rises for as long as an agent is writing.
    pub fn last_segment(&self) -> Option<u64> {
        self.last
    }

    pub(crate) fn read<T: DeserializeOwned>(&self, name: &str) -> Result<Found<T>> {
        let own = |(cluster, value)| {
            if cluster == self.cluster { Ok(value) } else { Err(Defect::Foreign(cluster)) }
        };
        Ok(decode(name, self.get(name)?)?.and_then(own))
    }

    /// The first segment that has not expired by now.
    pub(crate) fn first_unexpired(&self) -> Result<u64> {
        first_unexpired(&self.store, self.cluster)
    }

    /// The catalog of the last intact segment from `low` to `high`, with that segment's number.
    fn catalog_within(&self, low: u64, high: u64) -> Result<Option<(u64, Catalog)>> {
        self.first_catalog((low..=high).rev())
    }

    /// The catalog of the first of these segments that is intact.
    pub(crate) fn first_catalog(&self, numbers: impl Iterator<Item = u64>) -> Result<Option<(u64, Catalog)>> {
        self.first_found(numbers, |name| Ok(self.read::<Segment>(name)?.ok().map(|segment| segment.catalog)))
    }

    /// What `read` finds in the first of these segments in which it finds anything. After one in which it does not, it is given
    /// only those that are listed, so a long run of missing segments costs at most one listing for each group.
    pub(crate) fn first_found<T>(
        &self,
        numbers: impl Iterator<Item = u64>,
        read: impl Fn(&str) -> Result<Option<T>>,
    ) -> Result<Option<(u64, T)>> {
        let listed = |folder: &str| -> Result<BTreeSet<u64>> {
            Ok(self.store.list(folder)?.iter().filter_map(|name| number_in(name)).collect())
        };
        let (mut groups, mut segments) = (None::<BTreeSet<u64>>, BTreeSet::new());
        for number in numbers {
            if let Some(unlisted) = &mut groups {
                if unlisted.remove(&(number / objects::SEGMENTS_A_GROUP)) {
                    segments = listed(&objects::group_name(number))?;
                }
                if !segments.contains(&number) {
                    continue;
                }
            }
            if let Some(found) = read(&segment_name(number))? {
                return Ok(Some((number, found)));
            }
            if groups.is_none() {
                groups = Some(listed(objects::LOG)?);
            }
        }
        Ok(None)
    }

    /// The catalog of the last intact segment.
    pub(crate) fn catalog(&self) -> Result<Option<Catalog>> {
        let Some(last) = self.last else { return Ok(None) };
        Ok(self.catalog_within(self.first, last)?.map(|(_, catalog)| catalog))
    }

    /// The newest point that `is_early` holds for, which must hold for all the points before it too. Points that have
    /// expired are not found. It reads about log2(n) segments.
    pub(crate) fn newest_where(&self, is_early: impl Fn(&Landmark) -> bool) -> Result<Option<Landmark>> {
        self.search(self.first..self.last.map_or(0, |last| last + 1), is_early)
    }

    /// The point with the latest time that is not after `time`. The agent's clock may have been set back, so each run of
    /// segments in which it was not is searched by itself.
    pub(crate) fn newest_at(&self, time: Timestamp) -> Result<Option<Landmark>> {
        let (mut spans, mut found) = (Vec::from_iter(self.last.map(|last| (self.first, last))), Vec::new());
        while let Some((low, high)) = spans.pop() {
            let Some((low, first)) = self.first_catalog(low..=high)? else { continue };
            let Some((high, last)) = self.catalog_within(low, high)? else { continue };
            let is_early = |catalog: &Catalog| catalog.newest.is_none_or(|it| it.time <= time);
            if low < high && !first.leads_steadily_to(&last) {
                spans.extend([(low, low.midpoint(high)), (low.midpoint(high) + 1, high)]);
            } else if is_early(&last) {
                found.extend(last.newest);
            } else if is_early(&first) {
                found.extend(self.search(low..high + 1, |it| it.time <= time)?);
            }
        }
        Ok(found
            .into_iter()
            .filter(|it| it.first_segment >= self.first)
            .max_by_key(|it| (it.time, it.segment)))
    }

    fn search(&self, segments: Range<u64>, is_early: impl Fn(&Landmark) -> bool) -> Result<Option<Landmark>> {
        let (mut low, mut end, mut best) = (segments.start, segments.end, None);
        while low < end {
            let middle = low + (end - low) / 2;
            match self.catalog_within(low, middle)?.map(|(number, catalog)| (number, catalog.newest)) {
                Some((number, Some(landmark))) if !is_early(&landmark) => end = number,
                found => (low, best) = (middle + 1, found.and_then(|(_, landmark)| landmark).or(best)),
            }
        }
        Ok(best.filter(|landmark| landmark.first_segment >= self.first))
    }

    /// The commands that its agents have seen, in no order and with repeats.
    pub(crate) fn commands(&self) -> Result<Vec<Command>> {
        let mut commands = Vec::new();
        for name in self.store.list(objects::COMMANDS)?.into_iter().filter(|name| number_in(name).is_some()) {
            let found = self.read::<Vec<Command>>(&name)?;
            commands
                .extend(found.map_err(|defect| Error::Unusable(format!("the backup's `{name}` {defect}")))?);
        }
        Ok(commands)
    }
}
