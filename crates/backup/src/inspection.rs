//! Reading back what new restore points rest on, so that damage in the store is noticed while an agent can make up for it.

use crate::format::Catalog;
use crate::needs::{self, succeeded};
use crate::replay::Failure;
use crate::store::in_parallel;
use crate::{Backup, Result};
use std::collections::{BTreeMap, BTreeSet};

/// What earlier looks at a store have found.
#[derive(Default)]
pub struct Inspection {
    /// The version in which each object was intact, if the store has [versions](crate::Store::versions).
    intact: BTreeMap<String, String>,
    pub(crate) damaged: BTreeSet<String>,
}

impl Backup<'_> {
    /// Whether all that new restore points rest on is intact. It reads each object that may have changed since the last look.
    /// If not, give `inspection` to [`Backup::resume_after`], and a new agent puts that right.
    pub fn inspect(&self, inspection: &mut Inspection) -> Result<bool> {
        if !self.can_be_continued()? {
            return Ok(false);
        }
        let objects = self.foundations()?;
        let mut versions = BTreeMap::new();
        for folder in needs::folders(&objects) {
            versions.extend(self.store.versions(folder)?);
        }
        inspection.intact.retain(|name, version| versions.get(name) == Some(version));
        let unread = Vec::from_iter(objects.iter().filter(|(name, _)| !inspection.intact.contains_key(name)));
        let found = in_parallel(self.store.parallelism(), &unread, |object| self.read_object(object));
        for ((name, _), found) in unread.into_iter().zip(found) {
            match succeeded(found)? {
                true => inspection.intact.extend(versions.remove_entry(name)),
                false => _ = inspection.damaged.insert(name.clone()),
            }
        }
        Ok(inspection.damaged.is_empty())
    }

    /// The newest base, the segments since, and the games of the newest point.
    fn foundations(&self) -> Result<needs::Objects> {
        let Some((Catalog { bases, newest, .. }, last)) = self.catalog()?.zip(self.last) else {
            return Ok(Vec::new());
        };
        let Some(base) = bases.first() else { return Ok(Vec::new()) };
        let games = match newest.map(|landmark| self.point(&landmark)) {
            Some(Ok(point)) => needs::of_games(&point),
            Some(Err(Failure::Error(error))) => return Err(error),
            _ => Vec::new(),
        };
        Ok([games, needs::of_log(base, last)].concat())
    }
}
