//! Where a backup is kept: named objects, each of which is written whole or not at all.

use crate::Result;
use bytes::Bytes;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use zonedb_model::TimelineId;

/// An object store. Names are paths with `/` between their parts. Every method blocks, and every write is durable when
/// it returns.
pub trait Store: Send + Sync {
    /// The object's contents, or `None` if there is no such object.
    fn get(&self, name: &str) -> Result<Option<Bytes>>;

    /// Creates or replaces an object.
    fn put(&self, name: &str, bytes: Bytes) -> Result<()>;

    /// Creates an object. Returns false if it exists. That may be by this very call, which a store can make more than once.
    fn create(&self, name: &str, bytes: Bytes) -> Result<bool>;

    /// Creates an object unless it exists, and returns whether it then has these bytes. No other writer may choose the same.
    fn claim(&self, name: &str, bytes: Bytes) -> Result<bool> {
        Ok(self.create(name, bytes.clone())? || self.get(name)? == Some(bytes))
    }

    /// The full names of the objects and folders that are directly in `folder`, in order. The root is `""`.
    fn list(&self, folder: &str) -> Result<Vec<String>>;

    /// For the objects directly in `folder`, something that changes whenever their contents do. Only a store that checks
    /// its own objects can say that, so by default no object has a version.
    fn versions(&self, _folder: &str) -> Result<BTreeMap<String, String>> {
        Ok(BTreeMap::new())
    }

    /// Deletes those of the objects that exist.
    fn delete(&self, names: Vec<String>) -> Result<()>;

    /// Deletes the objects in a folder, and whatever an interrupted write has left there. Returns how many were listed.
    fn delete_folder(&self, folder: &str) -> Result<usize> {
        let names = self.list(folder)?;
        let count = names.len();
        self.delete(names).map(|()| count)
    }

    /// How many threads may usefully read at once.
    fn parallelism(&self) -> usize {
        1
    }
}

/// The part of a store that one timeline has.
#[derive(Clone, Copy)]
pub struct Folder<'a> {
    pub root: &'a dyn Store,
    pub timeline: TimelineId,
}

impl Folder<'_> {
    fn path(&self, name: &str) -> String {
        if self.timeline == TimelineId::NONE { name.into() } else { format!("{}/{name}", self.timeline) }
    }

    fn name(&self, mut path: String) -> String {
        path.split_off(self.path("").len())
    }
}

impl Store for Folder<'_> {
    fn get(&self, name: &str) -> Result<Option<Bytes>> {
        self.root.get(&self.path(name))
    }

    fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.root.put(&self.path(name), bytes)
    }

    fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        self.root.create(&self.path(name), bytes)
    }

    fn list(&self, folder: &str) -> Result<Vec<String>> {
        Ok(self.root.list(&self.path(folder))?.into_iter().map(|path| self.name(path)).collect())
    }

    fn versions(&self, folder: &str) -> Result<BTreeMap<String, String>> {
        Ok(self
            .root
            .versions(&self.path(folder))?
            .into_iter()
            .map(|(path, it)| (self.name(path), it))
            .collect())
    }

    fn delete(&self, names: Vec<String>) -> Result<()> {
        self.root.delete(names.iter().map(|name| self.path(name)).collect())
    }

    fn delete_folder(&self, folder: &str) -> Result<usize> {
        self.root.delete_folder(&self.path(folder))
    }

    fn parallelism(&self) -> usize {
        self.root.parallelism()
    }
}

/// Maps `items` on up to `threads` threads, and keeps their order.
pub fn in_parallel<T: Sync, R: Send>(threads: usize, items: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    if threads <= 1 || items.len() <= 1 {
        return items.iter().map(work).collect();
    }
    let next = AtomicUsize::new(0);
    let take = || Some(next.fetch_add(1, Relaxed)).filter(|index| *index < items.len());
    let run = || std::iter::from_fn(take).map(|index| (index, work(&items[index]))).collect::<Vec<_>>();
    let mut results: Vec<_> = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads.min(items.len())).map(|_| scope.spawn(run)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("a reader does not panic")).collect()
    });
    results.sort_unstable_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}

/// The same for work that never waits. Its steps are many and short, so it has a pool with a thread for each core.
pub fn on_cores<T: Send, R: Send>(
    is_parallel: bool,
    items: Vec<T>,
    work: impl Fn(T) -> R + Send + Sync,
) -> Vec<R> {
    match is_parallel && items.len() > 1 {
        // One zone may have far more to do than its neighbours.
        true => items.into_par_iter().with_max_len(1).map(work).collect(),
        false => items.into_iter().map(work).collect(),
    }
}

/// A store in this process's memory, for a backup that is used at once and then dropped.
#[derive(Default)]
pub struct MemoryStore(Mutex<BTreeMap<String, Bytes>>);

impl MemoryStore {
    /// All the objects, by name.
    pub fn objects(&self) -> MutexGuard<'_, BTreeMap<String, Bytes>> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

impl Store for MemoryStore {
    fn get(&self, name: &str) -> Result<Option<Bytes>> {
        Ok(self.objects().get(name).cloned())
    }

    fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.objects().insert(name.to_owned(), bytes);
        Ok(())
    }

    fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        let mut objects = self.objects();
        Ok(!objects.contains_key(name) && objects.insert(name.to_owned(), bytes).is_none())
    }

    fn list(&self, folder: &str) -> Result<Vec<String>> {
        let objects = self.objects();
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        let children = objects.keys().filter_map(|name| name.strip_prefix(&prefix)?.split('/').next());
        Ok(children.collect::<BTreeSet<_>>().into_iter().map(|child| format!("{prefix}{child}")).collect())
    }

    fn delete(&self, names: Vec<String>) -> Result<()> {
        names.iter().for_each(|name| _ = self.objects().remove(name));
        Ok(())
    }
}
