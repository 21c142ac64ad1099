//! The files under the log and the checkpoints: every change to them passes through here.
//!
//! It keeps the log's [`Sum`]s. It makes the first error final, so that nothing is written or deleted on the strength
//! of a read or a write that failed. And it knows which bytes are not synced yet, so that it can really drop them:
//! after a failed sync, and when a test cuts the power. Files are only ever appended to or cut short.
//!
//! A file or folder that somebody has deleted is not an error here. The node would have to restart from its disk, and
//! its memory is then the only good copy.

use super::inventory::Inventory;
use super::sums::{FileId, Sum, file_id};
use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};
use std::collections::HashMap;
use std::fs::{self, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, RwLock, Weak};
use std::time::{Duration, Instant};
use zonedb_format::label::Owner;

const ROOM_BYTES_MIN: u64 = 8 << 20;

#[derive(Clone, Default)]
pub struct Medium {
    state: Arc<Mutex<State>>,
    /// Held for reading through each change, so that a power cut falls between two of them.
    powerless: Arc<RwLock<bool>>,
    checkpoints: Arc<Mutex<Inventory>>,
}

/// A small file that is written over again and again. The scrubber checks only that it still has its name.
pub(super) struct InPlace {
    file: fs::File,
    _watch: Arc<Mutex<Sum>>,
}

#[derive(Default)]
struct State {
    owner: Owner,
    /// The lock that the process holds on the folder.
    lock: Option<FileId>,
    failure: Option<(io::ErrorKind, String)>,
    /// The log's files are known not to hold what was written to them.
    is_log_damaged: bool,
    /// How many times that has come to be known.
    log_damage_count: u64,
    /// Where the unsynced bytes of each file begin. Its name may have passed to another file by the time they are dropped.
    unsynced: HashMap<Arc<Path>, (Arc<fs::File>, u64)>,
    /// Of the log's files, for as long as each is open.
    sums: HashMap<Arc<Path>, Weak<Mutex<Sum>>>,
    /// A file that is to seem only this long.
    shortened: Option<(PathBuf, u64)>,
    full: bool,
    cramped: bool,
    /// A folder, and the bytes that may be stored under it.
    quota: Option<(PathBuf, u64)>,
    sync_delay: Duration,
    /// The log's sizes are halved this many times.
    halvings: u32,
}

impl Medium {
    pub(super) fn of(owner: Owner) -> Self {
        let medium = Self::default();
        medium.set_owner(owner);
        medium
    }

    /// A medium of the same owner through which nothing can be changed, and the file at `path` seems only so long.
    pub(super) fn looking(&self, path: &Path, length: u64) -> Self {
        let shortened = Some((path.to_owned(), length));
        let state = State { owner: self.owner(), full: true, shortened, ..State::default() };
        Self { state: Arc::new(state.into()), ..Self::default() }
    }

    /// The owner that new files are labelled with, and that stored ones must have.
    pub(super) fn owner(&self) -> Owner {
        self.state().owner
    }

    pub(super) fn set_owner(&self, owner: Owner) {
        self.state().owner = owner;
    }

    pub(super) fn lock(&self) -> Option<FileId> {
        self.state().lock
    }

    pub(super) fn set_lock(&self, lock: FileId) {
        self.state().lock = Some(lock);
    }

    /// Lets a test go through many files and purges with little data.
    #[cfg(all(test, target_os = "linux", target_env = "gnu"))]
    pub(super) fn scale_down(&self, halvings: u32) {
        self.state().halvings = halvings;
    }

    /// Returns `amount`, unless a test has scaled the medium down.
    pub(super) fn scaled(&self, amount: u64) -> u64 {
        amount >> self.state().halvings
    }

    /// The opposite, for a timer that such a test must not race with.
    pub(super) fn stretched(&self, span: Duration) -> Duration {
        span * (1 << self.state().halvings)
    }

    /// A disk counts as working again once it takes this many bytes.
    pub(super) fn least_room(&self) -> u64 {
        self.scaled(ROOM_BYTES_MIN)
    }

    /// Records that the log must be written again. Unlike a failure, this does not stop any write.
    pub(super) fn note_log_damage(&self, why: &str) {
        let mut state = self.state();
        if !std::mem::replace(&mut state.is_log_damaged, true) {
            state.log_damage_count += 1;
            tracing::error!("the log is damaged ({why}): it will be written again from memory");
        }
    }

    pub(super) fn forget_log_damage(&self) {
        self.state().is_log_damaged = false;
    }

    pub(super) fn is_log_damaged(&self) -> bool {
        self.state().is_log_damaged
    }

    pub(super) fn log_damage_count(&self) -> u64 {
        self.state().log_damage_count
    }

    pub(super) fn checkpoints(&self) -> MutexGuard<'_, Inventory> {
        self.checkpoints.lock().expect("no holder of this lock panics")
    }

    /// For tests: `folder` behaves like a disk of this size, which its own files can fill.
    pub fn set_size(&self, folder: &Path, bytes: u64) {
        self.state().quota = Some((folder.to_owned(), bytes));
    }

    fn room_in_quota(&self) -> u64 {
        let quota = self.state().quota.clone();
        quota.map_or(u64::MAX, |(folder, bytes)| bytes.saturating_sub(stored_bytes(&folder)))
    }

    /// For tests: writes and syncs fail.
    pub fn set_full(&self, full: bool) {
        self.state().full = full;
    }

    /// For tests: there seems to be no room, though writes succeed.
    pub fn set_cramped(&self, cramped: bool) {
        self.state().cramped = cramped;
    }

    pub(super) fn seems_cramped(&self) -> bool {
        self.state().cramped
    }

    /// In bytes. A file system that does not say is taken to have plenty.
    #[allow(clippy::unnecessary_cast, reason = "the counts are narrower on some systems")]
    pub(super) fn room(&self, folder: &Path) -> u64 {
        let known = nix::sys::statvfs::statvfs(folder).ok().filter(|system| system.blocks() > 0);
        let room = known.map_or(u64::MAX, |system| {
            (system.blocks_available() as u64).saturating_mul(system.fragment_size() as u64)
        });
        room.min(self.room_in_quota())
    }

    /// For tests.
    pub fn set_sync_delay(&self, delay: Duration) {
        self.state().sync_delay = delay;
    }

    /// For tests: what is not synced is gone, and no file changes again.
    pub fn lose_power(&self) -> io::Result<()> {
        *self.powerless.write().expect("no holder of this lock panics") = true;
        self.fail(io::ErrorKind::Other, "the power is off");
        self.drop_unsynced()
    }

    /// Returns the first failure, which may be an earlier one.
    pub(super) fn fail(&self, kind: io::ErrorKind, why: &str) -> String {
        self.state().failure.get_or_insert_with(|| (kind, why.to_owned())).1.clone()
    }

    pub(super) fn check(&self) -> io::Result<()> {
        self.state().failure.clone().map_or(Ok(()), |(_, why)| Err(io::Error::other(why)))
    }

    pub(super) fn has_failed_for_want_of_room(&self) -> bool {
        matches!(self.state().failure, Some((io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded, _)))
    }

    pub(super) fn sums(&self) -> Vec<(Arc<Path>, Weak<Mutex<Sum>>)> {
        self.state().sums.iter().map(|(path, sum)| (path.clone(), sum.clone())).collect()
    }

    /// Forgets the failure if there is room again. Nobody may be using the files.
    pub(super) fn recover(&self, folder: &Path) -> io::Result<()> {
        self.forget_failure()?;
        let probe = folder.join("probe.tmp");
        let written = self.write_whole(&probe, &[&vec![1; self.least_room() as usize]]);
        written.and(fs::remove_file(probe))
    }

    /// Nobody may be using the files.
    pub(super) fn forget_failure(&self) -> io::Result<()> {
        self.drop_unsynced()?;
        self.state().failure = None;
        Ok(())
    }

    /// Writes `bytes`, which were read from the file at `offset`, to the same place, ends the file after them, and syncs it.
    /// That they could be read, even after a sync, does not make them durable: if an earlier process's sync failed, Linux
    /// keeps their pages in its cache, and no later sync writes them.
    pub(super) fn write_again(&self, path: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change(|| {
            let file = OpenOptions::new().write(true).open(path)?;
            file.write_all_at(bytes, offset)?;
            file.set_len(offset + bytes.len() as u64)?;
            file.sync_data()
        })
    }

    /// Replaces some bytes of a file that nobody is using, and syncs it.
    pub(super) fn write_over(&self, path: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change(|| {
            let file = OpenOptions::new().write(true).open(path)?;
            file.write_all_at(bytes, offset)?;
            file.sync_data()
        })
    }

    /// Writes over the start of a small file, which it makes unless it is `open` already. A crash may tear it.
    pub(super) fn write_in_place(
        &self,
        path: &Path,
        open: &mut Option<InPlace>,
        bytes: &[u8],
    ) -> io::Result<()> {
        if let Some(InPlace { file, .. }) = open {
            return self.change(|| file.write_all_at(bytes, 0).and_then(|()| file.sync_data()));
        }
        self.replace(path, &[bytes])?;
        if let Some(file) = self.change(|| if_found(OpenOptions::new().write(true).open(path)))? {
            let metadata = self.change(|| file.metadata())?;
            *open = Some(InPlace { file, _watch: self.watch(path, &metadata, Sum::default()) });
        }
        Ok(())
    }

    /// Writes a file's first byte, and syncs it.
    pub(super) fn touch(&self, file: &fs::File) -> io::Result<()> {
        self.dawdle();
        self.change(|| file.write_all_at(&[1], 0).and_then(|()| file.sync_data()))
    }

    /// After a crash the file is as it was, or has all the parts.
    pub(super) fn replace(&self, path: &Path, parts: &[&[u8]]) -> io::Result<()> {
        let temporary = path.with_extension("tmp");
        let replaced =
            self.write_whole(&temporary, parts).and_then(|()| self.rename(temporary.as_path(), path));
        // It may be what has filled the disk.
        replaced.inspect_err(|_| drop(fs::remove_file(&temporary)))
    }

    /// Deletes a file for good, if it is there.
    pub(super) fn remove(&self, path: &Path) -> io::Result<()> {
        self.state().sums.remove(path);
        self.change(|| match fs::remove_file(path).and_then(|()| sync_parent(path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other,
        })
    }

    fn write_whole(&self, path: &Path, parts: &[&[u8]]) -> io::Result<()> {
        let file =
            File { medium: self.clone(), path: path.into(), file: self.create_file(path)?.into(), sum: None };
        let mut cursor = Cursor { file: file.into(), offset: 0 };
        parts.iter().try_for_each(|part| cursor.write_all(part))?;
        cursor.file.sync()?;
        forget_cached(&cursor.file.file);
        self.check()
    }

    /// In steps, so that a test can end a long delay.
    fn dawdle(&self) {
        let started = Instant::now();
        let left = || self.state().sync_delay.checked_sub(started.elapsed());
        while let Some(left) = left() {
            std::thread::sleep(left.min(Duration::from_millis(10)));
        }
    }

    fn drop_unsynced(&self) -> io::Result<()> {
        let mut state = self.state();
        state.unsynced.values().try_for_each(|(file, length)| file.set_len(*length))?;
        state.unsynced.clear();
        Ok(())
    }

    fn change<T>(&self, change: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let powerless = self.powerless.read().expect("no holder of this lock panics");
        self.check()?;
        let full = self.state().full;
        let result = match (*powerless, full) {
            (true, _) => Err(io::Error::other("the power is off")),
            (_, true) => Err(io::Error::from_raw_os_error(libc::ENOSPC)),
            _ => change(),
        };
        self.fail_on_error(result)
    }

    fn fail_on_error<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|error| drop(self.fail(error.kind(), &error.to_string())))
    }

    pub(super) fn create_file(&self, path: &Path) -> io::Result<fs::File> {
        let create = || OpenOptions::new().read(true).write(true).create(true).truncate(true).open(path);
        self.change(|| match create() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                make_folder(path.parent().ok_or(error)?.to_owned()).and_then(|_| create())
            }
            other => other,
        })
    }

    fn log_file(&self, path: &Path, file: fs::File) -> io::Result<File> {
        let metadata = file.metadata()?;
        let sum = self.watch(path, &metadata, Sum::read(&file, metadata.len(), drop)?);
        Ok(File { medium: self.clone(), path: path.into(), file: file.into(), sum: Some(sum) })
    }

    /// The scrubber checks this file of the log for as long as the result is kept.
    fn watch(&self, path: &Path, metadata: &fs::Metadata, mut sum: Sum) -> Arc<Mutex<Sum>> {
        sum.file = file_id(metadata);
        let sum = Arc::new(Mutex::new(sum));
        let sums = &mut self.state().sums;
        sums.retain(|_, sum| sum.strong_count() > 0);
        sums.insert(path.into(), Arc::downgrade(&sum));
        sum
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of this lock panics")
    }
}

/// Gives `None` for a file that does not exist. Any other error says nothing about the file, and is passed on.
pub(super) fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// The room that the files under `folder` take.
pub(super) fn stored_bytes(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => stored_bytes(&entry.path()),
        other => other.map_or(0, |metadata| metadata.blocks() * 512),
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}

/// Lets the kernel use the pages of a synced file again.
pub(super) fn forget_cached(_file: &fs::File) {
    #[cfg(target_os = "linux")]
    let _ = nix::fcntl::posix_fadvise(_file, 0, 0, nix::fcntl::PosixFadviseAdvice::POSIX_FADV_DONTNEED);
}

pub(super) fn sync_folder(folder: &Path) -> io::Result<()> {
    fs::File::open(folder)?.sync_all()
}

/// Makes a folder that only its owner can enter, and that will still be there after a power cut.
pub(super) fn make_folder(folder: PathBuf) -> io::Result<PathBuf> {
    let has_parent = folder.parent().map_or(Ok(true), Path::try_exists)?;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    sync_folder(&folder)?;
    sync_folder(&folder.join(".."))?;
    if !has_parent {
        sync_ancestors(&folder)?;
    }
    Ok(folder)
}

/// Syncs each folder above `folder` in which this process, or an earlier one, may have made the next.
pub(super) fn sync_ancestors(folder: &Path) -> io::Result<()> {
    let device = fs::metadata(folder)?.dev();
    for ancestor in fs::canonicalize(folder)?.ancestors().skip(1) {
        match fs::File::open(ancestor) {
            Ok(ancestor) if ancestor.metadata()?.dev() == device => ancestor.sync_all()?,
            Err(error) if error.kind() != io::ErrorKind::PermissionDenied => return Err(error),
            _ => break,
        }
    }
    Ok(())
}

fn sync_parent(path: &Path) -> io::Result<()> {
    sync_folder(path.parent().expect("a file is in a folder"))
}

impl FileSystem for Medium {
    type Handle = File;
    type Reader = Cursor;
    type Writer = Cursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<File> {
        self.log_file(path.as_ref(), self.create_file(path.as_ref())?)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<File> {
        let file = OpenOptions::new().read(true).write(permission == Permission::ReadWrite).open(&path)?;
        // A process that was killed may have left writes that can be read but are not yet durable.
        file.sync_data()?;
        self.log_file(path.as_ref(), file)
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        self.remove(path.as_ref())
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        self.change(|| fs::rename(from, &to).and_then(|()| sync_parent(to.as_ref())))
    }

    fn new_reader(&self, file: Arc<File>) -> io::Result<Cursor> {
        Ok(Cursor { file, offset: 0 })
    }

    fn new_writer(&self, file: Arc<File>) -> io::Result<Cursor> {
        Ok(Cursor { file, offset: 0 })
    }
}

pub struct File {
    medium: Medium,
    path: Arc<Path>,
    file: Arc<fs::File>,
    /// A checkpoint has none, since it holds its own.
    sum: Option<Arc<Mutex<Sum>>>,
}

impl File {
    /// How much has been written to a log file, which may be less than its length on the disk.
    pub(super) fn written_bytes(&self) -> u64 {
        self.sum().map_or(0, |sum| sum.length)
    }

    fn sum(&self) -> Option<MutexGuard<'_, Sum>> {
        self.sum.as_ref().map(|sum| sum.lock().expect("no holder of this lock panics"))
    }
}

impl Handle for File {
    fn truncate(&self, length: usize) -> io::Result<()> {
        self.medium.change(|| {
            if let Some(mut sum) = self.sum().filter(|sum| sum.length > length as u64) {
                sum.resize(&self.file, length as u64)?;
            }
            self.file.set_len(length as u64)
        })
    }

    fn file_size(&self) -> io::Result<usize> {
        let length = self.medium.fail_on_error(self.file.metadata())?.len();
        let state = self.medium.state();
        Ok(state.shortened.as_ref().filter(|(path, _)| **path == *self.path).map_or(length, |it| it.1)
            as usize)
    }

    /// It never fails, because raft-engine would panic. Whoever relies on it asks `Medium::check`.
    fn sync(&self) -> io::Result<()> {
        self.medium.dawdle();
        let _ = self.medium.change(|| {
            self.file.sync_data()?;
            Ok(self.medium.state().unsynced.remove(&self.path))
        });
        Ok(())
    }
}

pub struct Cursor {
    file: Arc<File>,
    offset: u64,
}

impl Read for Cursor {
    /// raft-engine takes a short read for the end of the file.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            match self.file.file.read_at(&mut buffer[filled..], self.offset + filled as u64) {
                Ok(0) => break,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => filled += self.file.medium.fail_on_error(result)?,
            }
        }
        self.offset += filled as u64;
        Ok(filled)
    }
}

impl Write for Cursor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let File { medium, path, file, .. } = &*self.file;
        medium.change(|| {
            if bytes.len() as u64 > medium.room_in_quota() {
                return Err(io::Error::from_raw_os_error(libc::ENOSPC));
            }
            medium.state().unsynced.entry(path.clone()).or_insert_with(|| (file.clone(), self.offset));
            file.write_all_at(bytes, self.offset)?;
            let Some(mut sum) = self.file.sum() else { return Ok(()) };
            sum.resize(file, self.offset).map(|()| sum.extend(bytes))
        })?;
        self.offset += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Cursor {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.offset = match to {
            SeekFrom::Start(offset) => offset,
            SeekFrom::Current(step) => self.offset.saturating_add_signed(step),
            SeekFrom::End(step) => (self.file.file_size()? as u64).saturating_add_signed(step),
        };
        Ok(self.offset)
    }
}

impl WriteExt for Cursor {
    fn truncate(&mut self, length: usize) -> io::Result<()> {
        self.offset = length as u64;
        self.file.truncate(length)
    }

    /// Only a hint, so that most syncs need not record a new length.
    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.file.truncate(offset + size)
    }
}
