//! Objects that a store has and cannot read, as when a disk has a bad sector.
//!
//! A failed read says nothing of an object's contents. So a reader may work around such an object, as it does around a damaged
//! one, only if it says so. A decision that rests on what the object holds fails instead.

use crate::reader::Found;
use crate::{Backup, Error, Result, Store};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::MutexGuard;
use zonedb_format::backup::objects::{self, Defect};

/// How many reads of an object must fail, each followed by one of another object that does not.
const ATTEMPTS: usize = 3;
/// If more objects than this cannot be read, the fault is taken to be the store's.
const UNREADABLE_MAX: usize = 16;

impl Backup<'_> {
    /// An object that has been found unreadable is not tried again, so that all the steps of a search agree on it.
    pub(crate) fn get(&self, name: &str) -> Result<Found<Bytes>> {
        let get = || Ok(self.store.get(name)?.ok_or(Defect::Missing));
        if ![objects::LOG, objects::BASES, objects::GAMES].iter().any(|folder| name.starts_with(folder)) {
            return get();
        }
        let mut failures = 0;
        while !self.unreadable().contains_key(name) {
            let error = match get() {
                Err(error @ Error::Store(_)) => error,
                other => return other,
            };
            if self.store.get(objects::CLUSTER).is_err() {
                return Err(error);
            }
            failures += 1;
            if failures == ATTEMPTS {
                let mut unreadable = self.unreadable();
                if unreadable.len() == UNREADABLE_MAX {
                    return Err(error);
                }
                unreadable.insert(name.to_owned(), error);
            }
        }
        Ok(Err(Defect::Unreadable))
    }

    /// The objects that have been found unreadable, each with the store's error.
    pub(crate) fn unreadable(&self) -> MutexGuard<'_, BTreeMap<String, Error>> {
        self.unreadable.lock().expect("no holder of this lock panics")
    }

    /// Fails if any object has been passed over because it could not be read.
    pub(crate) fn check_all_were_read(&self) -> Result<()> {
        self.unreadable().values().next().cloned().map_or(Ok(()), Err)
    }

    /// Adds the store's error for each unreadable object, unless it is there already.
    pub(crate) fn mention_unreadable(&self, sentences: &mut Vec<String>) {
        for sentence in self.unreadable().values().map(Error::to_string) {
            if !sentences.contains(&sentence) {
                sentences.push(sentence);
            }
        }
    }
}
