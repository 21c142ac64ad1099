//! Reading back what new restore points rest on, so that damage in the store is noticed while an agent can make up for it.
//! What older points rest on is only listed, one base at a time, so that its loss is reported.

use crate::dependencies::{self, succeeded};
use crate::replay::{Culprit, Failure};
use crate::store::in_parallel;
use crate::{Backup, Result, Store};
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::backup::objects::{Base, Catalog, GAMES, LINEAGE, Lineage, segment_name};
use zonedb_model::{TimelineId, Timestamp};

/// What earlier looks at a store have found.
#[derive(Default)]
pub struct Inspection {
    /// The version in which each object was intact, if the store has [versions](crate::Store::versions).
    intact: BTreeMap<String, String>,
    pub(crate) damaged: BTreeSet<String>,
    /// By timeline: the first segment of the last base whose points [`Backup::find_loss`] has looked at.
    reached: BTreeMap<TimelineId, u64>,
    /// The newest base when the agent started over only because objects could not be read, until all has been read back.
    given_up: Option<Base>,
}

/// A run of points whose objects have gone from the store.
#[derive(Clone, Debug, PartialEq)]
pub struct Loss {
    /// The point before them, if there is one.
    pub(crate) before: Option<Timestamp>,
    /// The point after them.
    pub(crate) after: Timestamp,
    /// How the backup stood at the last of them, or at the point after them if no segment is left that names that one.
    /// Unlike the newest catalog, it will not list the gap for this loss.
    pub(crate) catalog: Catalog,
}

impl Backup<'_> {
    /// Whether all that new restore points rest on is intact. It reads each object that may have changed since the last look.
    /// If not, give `inspection` to [`Resumption::find`](crate::Resumption::find), and a new agent puts that right.
    ///
    /// An object that the store cannot read counts as damaged. This fails instead if starting over has not cured that, or if
    /// the agent [`is_behind`](crate::Agent::is_behind) by the end of the look: part of the store may then only be away.
    pub fn inspect(&self, inspection: &mut Inspection, is_behind: impl Fn() -> bool) -> Result<bool> {
        self.unreadable().clear();
        let (can_be_continued, foundations) = (self.can_be_continued()?, self.foundations()?);
        // No new agent could start from a catalog that it cannot read. The next look finds a later one.
        self.check_all_were_read()?;
        if !can_be_continued || self.read::<Lineage>(LINEAGE)?.is_err() {
            return Ok(false);
        }
        let Some((base, objects)) = foundations else { return Ok(inspection.damaged.is_empty()) };
        let mut versions = BTreeMap::new();
        for folder in dependencies::folders(&objects) {
            versions.extend(self.store.versions(folder)?);
        }
        inspection.intact.retain(|name, version| versions.get(name) == Some(version));
        let unread = Vec::from_iter(objects.iter().filter(|(name, _)| !inspection.intact.contains_key(name)));
        let found = in_parallel(self.store.parallelism(), &unread, |object| self.read_object(object));
        let mut damaged = BTreeSet::new();
        for ((name, _), found) in unread.into_iter().zip(found) {
            match succeeded(found)? {
                true => inspection.intact.extend(versions.remove_entry(name)),
                false => _ = damaged.insert(name.clone()),
            }
        }
        if damaged.is_empty() {
            inspection.given_up = None;
        } else if damaged.iter().all(|name| self.unreadable().contains_key(name)) {
            // A new agent stores a game again, and keeps the base.
            let only_games = damaged.iter().all(|name| name.starts_with(GAMES));
            if is_behind() || inspection.given_up.is_some_and(|it| it != base || only_games) {
                self.check_all_were_read()?;
            }
            inspection.given_up = Some(base);
        }
        inspection.damaged.append(&mut damaged);
        Ok(inspection.damaged.is_empty())
    }

    /// Looks whether the store still lists what the points of one older base need. Each call takes the next older base, and the
    /// call after the oldest starts again. Give a loss to [`Agent::note_loss`](crate::Agent::note_loss).
    pub fn find_loss(&self, inspection: &mut Inspection) -> Result<Option<Loss>> {
        let Some(newest) = self.catalog()?.and_then(|catalog| catalog.newest) else { return Ok(None) };
        let reached = inspection.reached.remove(&self.timeline()).unwrap_or(newest.first_segment);
        // A base's last point needs all that its earlier ones do, except for games that were replaced meanwhile.
        let last = self.newest_where(|it| it.first_segment < reached)?;
        let whole = self.newest_passing(last, |it| self.find_dependencies(it).map(|()| *it))?;
        inspection.reached.extend(whole.map(|it| (self.timeline(), it.first_segment)));
        // Where an agent has started over, no later point needs the segments before the new base. They may have held points.
        let next = last.map_or(self.first, |it| it.segment + 1);
        let between = (next..reached).map(|number| (segment_name(number), Culprit::Segment(number)));
        if whole == last && succeeded(self.find_all(between.collect()))? {
            return Ok(None);
        }
        let Some((after, mut catalog)) = self.first_whole(next.max(reached))? else { return Ok(None) };
        if let Some(last) = last {
            catalog.gaps.retain(|gap| gap.to <= last.time);
            catalog.newest = Some(last);
        }
        let loss = Loss { before: whole.map(|it| it.time), after, catalog };
        // Another agent may have deleted what has expired meanwhile.
        Ok((self.first_unexpired()? == self.first).then_some(loss))
    }

    /// The time and the catalog of the first point, from segment `low` on, for which the store lists all that it needs.
    pub(crate) fn first_whole(&self, mut low: u64) -> Result<Option<(Timestamp, Catalog)>> {
        while let Some((number, catalog)) = self.first_catalog(low..=self.last.unwrap_or_default())? {
            low = number + 1;
            let Some(point) = catalog.newest.filter(|it| it.segment == number) else { continue };
            let last_to_fail = match self.find_dependencies(&point) {
                Ok(()) => return Ok(Some((point.time, catalog))),
                Err(Failure::Error(error)) => return Err(error),
                Err(Failure::Flaw(_, Culprit::Game(version))) => {
                    self.newest_where(|it| it.game_versions[0] <= version)?
                }
                Err(Failure::Flaw(..)) => self.newest_where(|it| it.first_segment <= point.first_segment)?,
            };
            low = last_to_fail.map_or(low, |it| low.max(it.segment + 1));
        }
        Ok(None)
    }

    /// The newest base, the segments since, and the games of the newest point.
    fn foundations(&self) -> Result<Option<(Base, dependencies::Objects)>> {
        let Some((Catalog { bases, newest, .. }, last)) = self.catalog()?.zip(self.last) else {
            return Ok(None);
        };
        let Some(base) = bases.first() else { return Ok(None) };
        let games = match newest.map(|landmark| self.point(&landmark)) {
            Some(Ok(point)) => dependencies::of_games(&point),
            Some(Err(Failure::Error(error))) => return Err(error),
            _ => Vec::new(),
        };
        Ok(Some((*base, [games, dependencies::of_log(base, last)].concat())))
    }
}
