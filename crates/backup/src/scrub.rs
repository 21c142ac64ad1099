//! Remembers which objects read back intact, so that a search for losses reads each of them once.

use crate::store::in_parallel;
use crate::{Backup, Result, Store};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use zonedb_model::codec;

/// What reading each folder's objects has found.
#[derive(Clone, Default)]
pub(crate) struct Scrub(Arc<Mutex<BTreeMap<String, Verdict>>>);

struct Verdict {
    /// A checksum of the objects' [versions](Store::versions), if the store has any.
    versions: Option<u32>,
    is_of_this_pass: bool,
    damaged: BTreeSet<String>,
}

impl Scrub {
    fn verdicts(&self) -> MutexGuard<'_, BTreeMap<String, Verdict>> {
        self.0.lock().expect("no holder of this lock panics")
    }

    /// An object that could not be read may keep its version when it heals, so only sound folders are remembered.
    pub(crate) fn begin_pass(&self) {
        self.verdicts().retain(|_, it| std::mem::take(&mut it.is_of_this_pass) && it.damaged.is_empty());
    }
}

impl Backup<'_> {
    /// The objects in a folder. During a search for losses it leaves out those that do not read back intact. They are read
    /// once in each pass, unless the store vouches that none has changed.
    pub(crate) fn list_intact(&self, folder: &str) -> Result<Vec<String>> {
        let mut names = self.store.list(folder)?;
        let Some(mut verdicts) = self.scrub.as_ref().map(Scrub::verdicts) else { return Ok(names) };
        if verdicts.get(folder).is_none_or(|it| !it.is_of_this_pass) {
            let versions = self.store.versions(folder)?;
            let versions = (!versions.is_empty()).then(|| crc32fast::hash(&codec::encode(&versions)));
            let mut damaged = BTreeSet::new();
            if versions.is_none() || verdicts.get(folder).is_none_or(|it| it.versions != versions) {
                let defects = in_parallel(self.store.parallelism(), &names, |name| self.defect_of(name));
                for (name, defect) in names.iter().zip(defects) {
                    damaged.extend(defect?.map(|_| name.clone()));
                }
            }
            verdicts.insert(folder.into(), Verdict { versions, is_of_this_pass: true, damaged });
        }
        names.retain(|name| !verdicts[folder].damaged.contains(name));
        Ok(names)
    }
}
