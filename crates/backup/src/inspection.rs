//! Reading back what new restore points rest on, so that damage in the store is noticed while an agent can make up for it.

use crate::dependencies::{self, succeeded};
use crate::losses::Pass;
use crate::replay::Failure;
use crate::store::in_parallel;
use crate::{Backup, Result, Store};
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::backup::objects::{Base, Catalog, GAMES, LINEAGE, Lineage};
use zonedb_model::TimelineId;

/// What earlier looks at a store have found.
#[derive(Default)]
pub struct Inspection {
    /// The version in which each object was intact, if the store has [versions](crate::Store::versions).
    intact: BTreeMap<String, String>,
    pub(crate) damaged: BTreeSet<String>,
    /// How far the search for losses has come in each timeline.
    pub(crate) passes: BTreeMap<TimelineId, Pass>,
    /// The newest base when the agent started over only because objects could not be read, until all has been read back.
    given_up: Option<Base>,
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
