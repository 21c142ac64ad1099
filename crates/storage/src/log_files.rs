//! The file system that raft-engine is given for one log.
//!
//! It puts a label before each file, which raft-engine does not see. It keeps the manifest in step with the files that
//! are made and deleted. And it refuses a write that would take the room which the log needs in order to shrink again.

use super::layout::{APPENDED, COPIED, FILE_BYTES, HEADER_BYTES, Seal};
use super::manifest::{self, Lengths, MANIFEST, Manifest};
use super::medium::{self, if_found, sync_folder};
use super::tail::{self};
use super::{Medium, aside, mark};
use crate::damage::damage;
use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};
use std::collections::BTreeMap;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard};
use zonedb_format::label::{LABEL_BYTES, Owner};

/// The room on the disk is measured each time that this much has been written to the log.
pub const MEASURE_EVERY_BYTES: usize = 1 << 20;

pub type Engine = raft_engine::Engine<LogFiles>;

/// Clones share their state.
#[derive(Clone)]
pub struct LogFiles(Arc<Shared>);

struct Shared {
    medium: Medium,
    folder: PathBuf,
    /// The lock is held while the manifest is written.
    listing: Mutex<Listing>,
    seal: Seal,
    was_end_marked: bool,
    /// The name of the appended file that was last synced, and its length then.
    synced_end: Mutex<(String, u64)>,
    file_count: AtomicU64,
    unmeasured_bytes: AtomicUsize,
    /// The room that a purge must leave, if that is less than the reserve.
    copy_floor: AtomicU64,
}

struct Listing {
    /// What the manifest says.
    stored: Manifest,
    /// How much of each file is known to be durable, which may be more.
    durable: BTreeMap<String, Arc<AtomicU64>>,
}

impl Listing {
    fn synced(&self) -> Lengths {
        self.durable.iter().map(|(name, length)| (name.clone(), length.load(Relaxed))).collect()
    }
}

impl LogFiles {
    /// Checks the files in `folder` against their manifest, or begins a new log if there is neither. `synced` is what this
    /// process knows that it has synced there. What a crash has torn is cut off, and all the rest is made durable.
    pub fn open(folder: &Path, medium: &Medium, synced: &Lengths) -> io::Result<Self> {
        let stored = manifest::verify(folder, medium.owner())?.unwrap_or_default();
        let mut lengths = stored.lengths.clone();
        let marks = mark::read(folder, medium.owner())?;
        let latest = marks.intact.iter().filter(|(seal, _)| Some(*seal) == stored.seal).max();
        // A mark is written only once its batch is synced, so no crash tears both. A run that has yet to write a mark may
        // still have the torn one of an earlier run.
        let may_be_torn = !(marks.has_unreadable && latest.is_some());
        if let Some((_, (name, marked))) = latest {
            lengths.entry(name.clone()).and_modify(|length| *length = (*marked).max(*length));
        }
        lengths.extend(stored.emptied.clone());
        for (name, &synced) in synced.iter().filter(|(_, synced)| **synced > 0) {
            let length = lengths.get_mut(name).ok_or_else(|| damage(format!("{name} is missing")))?;
            *length = synced.max(*length);
        }
        manifest::clear_unlisted(folder, medium, &stored.lengths)?;
        for kind in [APPENDED, COPIED] {
            if let Some((name, length)) = lengths.iter_mut().rfind(|(name, _)| name.ends_with(kind)) {
                *length = tail::settle(
                    &folder.join(name),
                    medium,
                    *length,
                    stored.seal,
                    may_be_torn || kind == COPIED,
                )?;
            }
        }
        // A lost mark may have been the later one, which covered one more batch.
        let may_lack_a_batch = marks.intact.len() < mark::SLOTS.len()
            && latest.is_some_and(|(_, (name, marked))| {
                let has_batches = |length: &u64| *length > (HEADER_BYTES - LABEL_BYTES) as u64;
                lengths.iter().rfind(|it| it.0.ends_with(APPENDED) && has_batches(it.1))
                    <= Some((name, marked))
            });
        // A process that knows what it has synced needs no mark for that.
        let was_end_marked = !(synced.is_empty() && (marks.intact.is_empty() || may_lack_a_batch));
        let durable = lengths.into_iter().map(|(name, length)| (name, Arc::new(length.into()))).collect();
        let files = Self(Arc::new(Shared {
            medium: medium.clone(),
            folder: folder.to_owned(),
            seal: tail::new_seal(),
            was_end_marked,
            synced_end: Mutex::default(),
            file_count: (stored.lengths.len() as u64).into(),
            listing: Mutex::new(Listing { stored, durable }),
            unmeasured_bytes: 0.into(),
            copy_floor: u64::MAX.into(),
        }));
        if files.listing().stored.lengths.is_empty() {
            files.record_lengths()?;
        }
        Ok(files)
    }

    /// How much of each file has been synced.
    pub fn synced(&self) -> Lengths {
        self.listing().synced()
    }

    /// Puts that in the manifest, so that no start takes damage to any of it for a torn write.
    pub fn record_lengths(&self) -> io::Result<()> {
        self.store_manifest(&mut self.listing())
    }

    /// Puts the files that have been emptied in the manifest, so that they need no excuse and may grow again.
    pub fn record_emptied(&self) -> io::Result<()> {
        let emptied = self.listing().stored.emptied.clone();
        if !emptied.is_empty() {
            self.record_lengths()?;
        }
        emptied.keys().try_for_each(|name| self.0.medium.remove(&manifest::excuse(&self.0.folder.join(name))))
    }

    /// What new batches end with. The manifest is first made to name it.
    pub fn seal(&self) -> io::Result<Seal> {
        let listing = &mut *self.listing();
        if listing.stored.seal != Some(self.0.seal) {
            self.store_manifest(listing)?;
        }
        Ok(self.0.seal)
    }

    /// Whether the manifest has been written in this run.
    pub fn is_sealed(&self) -> bool {
        self.listing().stored.seal == Some(self.0.seal)
    }

    /// Like [`LogFiles::record_lengths`], but it takes only one sync, and covers only the appended batches.
    pub fn mark_synced(&self, marker: &mut mark::Marker) -> io::Result<()> {
        let end = self.synced_end().clone();
        marker.write(&self.0.folder, &self.0.medium, self.0.seal, end)
    }

    /// Whether its marks showed, when it was opened, that it had lost no batch.
    pub fn was_end_marked(&self) -> bool {
        self.0.was_end_marked
    }

    /// Writes the manifest again if it is missing or damaged.
    pub fn repair_manifest(&self) -> io::Result<()> {
        let (Shared { medium, folder, .. }, listing) = (&*self.0, self.listing());
        let (path, bytes) =
            (folder.join(MANIFEST), manifest::encode(folder, medium.owner(), &listing.stored));
        let is_wrong = if_found(std::fs::read(&path)).is_ok_and(|found| found.is_none_or(|it| it != bytes));
        if is_wrong && self.check_manifest(&listing).is_ok() {
            medium.replace(&path, &[&bytes])
        } else {
            Ok(())
        }
    }

    /// Fails if the manifest is an intact one that this log did not write. Somebody has then put other files here, which
    /// must not be written over.
    fn check_manifest(&self, listing: &Listing) -> io::Result<()> {
        let Shared { medium, folder, .. } = &*self.0;
        medium.check()?;
        let path = folder.join(MANIFEST);
        let file = std::fs::read(&path).unwrap_or_default();
        match Owner::read(&path, &file) {
            Some((owner, body)) if !medium.owner().is(owner) || body != listing.stored.body() => {
                Err(self.note_damage("its manifest has been replaced by another".into()))
            }
            _ => Ok(()),
        }
    }

    fn note_damage(&self, why: String) -> io::Error {
        self.0.medium.note_log_damage(&why);
        damage(why)
    }

    /// The free space on the disk, in bytes.
    pub fn room(&self) -> u64 {
        self.0.medium.room(&self.0.folder)
    }

    /// The room that the log never grows into, in bytes. It is enough to open the disk again, to replace the largest
    /// checkpoint so that the log can be trimmed, and to copy what is left of the log before its files are deleted.
    pub fn reserve(&self) -> u64 {
        self.margin() + self.0.medium.checkpoints().largest_bytes()
    }

    /// Whether the node should stop taking writes. The margin above the reserve is for those that it has taken already.
    pub fn is_cramped(&self) -> bool {
        self.room() < self.reserve() + self.margin() || self.0.medium.seems_cramped()
    }

    /// How many more bytes may be taken before the log is cramped.
    pub fn spare_room(&self) -> u64 {
        self.room().saturating_sub(self.reserve() + self.margin())
    }

    /// Deletes the logs that repairs have superseded, if room is short.
    pub fn make_room(&self) {
        if self.is_cramped() {
            self.0.folder.parent().into_iter().for_each(aside::delete_superseded);
        }
    }

    /// The seal that its manifest names.
    pub fn stored_seal(&self) -> Option<Seal> {
        self.listing().stored.seal
    }

    /// Lets a purge copy into the reserve, until only this many bytes are free.
    pub fn set_copy_floor(&self, bytes: u64) {
        self.0.copy_floor.store(bytes, Relaxed);
    }

    /// It goes by the log's own size, so that a small log is not stopped for what others have filled.
    fn margin(&self) -> u64 {
        self.0.file_count.load(Relaxed) * self.0.medium.scaled(FILE_BYTES) / 8 + self.0.medium.least_room()
    }

    fn check_room(&self, bytes: usize, is_copy: bool) -> io::Result<()> {
        let unmeasured = self.0.unmeasured_bytes.fetch_add(bytes, Relaxed) + bytes;
        if (unmeasured as u64) < self.0.medium.scaled(MEASURE_EVERY_BYTES as u64) {
            return Ok(());
        }
        self.0.unmeasured_bytes.store(0, Relaxed);
        let floor = if is_copy { self.0.copy_floor.load(Relaxed) } else { u64::MAX };
        if self.room() >= floor.min(self.reserve()) + bytes as u64 {
            return Ok(());
        }
        let why = "the log has grown to the end of the room that it may use";
        Err(io::Error::other(self.0.medium.fail(io::ErrorKind::StorageFull, why)))
    }

    fn store_manifest(&self, listing: &mut Listing) -> io::Result<()> {
        let Shared { medium, folder, file_count, seal, .. } = &*self.0;
        self.check_manifest(listing)?;
        let next = Manifest { lengths: listing.synced(), seal: Some(*seal), ..Manifest::default() };
        medium.replace(&folder.join(MANIFEST), &[&manifest::encode(folder, medium.owner(), &next)])?;
        file_count.store(next.lengths.len() as u64, Relaxed);
        listing.stored = next;
        Ok(())
    }

    fn wrap(&self, path: &Path, inner: Arc<medium::File>, listing: &mut Listing) -> File {
        let name = name_of(path);
        let durable = listing.durable.entry(name.clone()).or_default().clone();
        File { files: self.clone(), is_copy: !name.ends_with(APPENDED), name, inner, durable }
    }

    fn synced_end(&self) -> MutexGuard<'_, (String, u64)> {
        self.0.synced_end.lock().expect("no holder of this lock panics")
    }

    fn listing(&self) -> MutexGuard<'_, Listing> {
        self.0.listing.lock().expect("no holder of this lock panics")
    }
}

fn name_of(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

impl FileSystem for LogFiles {
    type Handle = File;
    type Reader = Cursor;
    type Writer = Cursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<File> {
        let (medium, path) = (&self.0.medium, path.as_ref());
        if path.try_exists()? {
            return Err(self.note_damage(format!("{} is there before the log has made it", name_of(path))));
        }
        let inner = Arc::new(medium.create(path)?);
        medium.new_writer(inner.clone())?.write_all(&medium.owner().label(path, &[]))?;
        inner.sync()?;
        sync_folder(&self.0.folder)?;
        let listing = &mut *self.listing();
        let file = self.wrap(path, inner, listing);
        self.store_manifest(listing)?;
        Ok(file)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<File> {
        let inner = self.0.medium.open(&path, permission)?;
        Ok(self.wrap(path.as_ref(), inner.into(), &mut self.listing()))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        let mut listing = self.listing();
        listing.durable.remove(&name_of(path.as_ref()));
        self.store_manifest(&mut listing)?;
        drop(listing);
        self.0.medium.remove(path.as_ref())
    }

    fn rename<P: AsRef<Path>>(&self, _: P, _: P) -> io::Result<()> {
        Err(io::Error::other("a log file is never recycled, because its label has its name"))
    }

    fn new_reader(&self, file: Arc<File>) -> io::Result<Cursor> {
        self.new_writer(file)
    }

    fn new_writer(&self, file: Arc<File>) -> io::Result<Cursor> {
        let mut cursor = Cursor { inner: self.0.medium.new_writer(file.inner.clone())?, file };
        cursor.rewind()?;
        Ok(cursor)
    }
}

/// One of the log's files, without its label.
pub struct File {
    files: LogFiles,
    name: String,
    is_copy: bool,
    inner: Arc<medium::File>,
    durable: Arc<AtomicU64>,
}

impl Handle for File {
    /// Recovery cuts a file where it takes its end to be torn. What was durable cannot be torn.
    fn truncate(&self, length: usize) -> io::Result<()> {
        if (length as u64) < self.durable.load(Relaxed) {
            return Err(damage(format!("{} cannot be read past byte {length}", self.name)));
        }
        self.inner.truncate(length + LABEL_BYTES)
    }

    fn file_size(&self) -> io::Result<usize> {
        Ok(self.inner.file_size()?.saturating_sub(LABEL_BYTES))
    }

    fn sync(&self) -> io::Result<()> {
        let written = self.inner.written_bytes().saturating_sub(LABEL_BYTES as u64);
        self.inner.sync()?;
        if self.files.0.medium.check().is_ok() {
            self.durable.store(written, Relaxed);
            if !self.is_copy {
                *self.files.synced_end() = (self.name.clone(), written);
            }
        }
        Ok(())
    }
}

/// A position in a [`File`].
pub struct Cursor {
    file: Arc<File>,
    inner: medium::Cursor,
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.inner.read(buffer)
    }
}

impl Write for Cursor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.files.check_room(bytes.len(), self.file.is_copy)?;
        self.inner.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Cursor {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let to =
            if let SeekFrom::Start(offset) = to { SeekFrom::Start(offset + LABEL_BYTES as u64) } else { to };
        Ok(self.inner.seek(to)?.saturating_sub(LABEL_BYTES as u64))
    }
}

impl WriteExt for Cursor {
    /// raft-engine does this as it closes a file, over which somebody may have copied a longer one.
    fn truncate(&mut self, length: usize) -> io::Result<()> {
        self.file.files.check_manifest(&self.file.files.listing())?;
        self.inner.truncate(length + LABEL_BYTES)
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.inner.allocate(offset + LABEL_BYTES, size)
    }
}
