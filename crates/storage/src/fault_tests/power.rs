//! What a power cut may leave of a watched folder.
//!
//! What has been synced is always kept. Of a file's later writes, each page is kept or not, and so is each later change of
//! its length. Each folder keeps some first part of its later changes, and a rename is whole or absent.

use super::watch::Step;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs;
use std::path::Path;
use std::sync::Arc;

const PAGE_BYTES: usize = 4096;
const ROOT: usize = 0;

/// The inode of each name in each folder.
type Names = BTreeMap<(usize, OsString), usize>;
/// What one call did to folders.
type Change = Vec<((usize, OsString), Option<usize>)>;

/// A disk, with what the kernel has yet to write to it.
#[derive(Clone, Default)]
pub struct Platter {
    /// Any other inode is a folder.
    files: BTreeMap<usize, File>,
    last_inode: usize,
    names: Names,
    durable_names: Names,
    pending: Vec<Change>,
}

#[derive(Clone, Default)]
struct File {
    durable: Arc<Vec<u8>>,
    /// Writes by their offsets. One without bytes sets the length.
    pending: Vec<(usize, Option<Vec<u8>>)>,
}

impl Platter {
    pub fn take(&mut self, step: Step) {
        match step {
            Step::Create { path, is_emptied } => match self.file(&path) {
                Some(file) => file.pending.extend(is_emptied.then_some((0, None))),
                None => {
                    let inode = self.add(&path);
                    self.files.insert(inode, File::default());
                }
            },
            Step::MakeFolder(path) => _ = self.add(&path),
            Step::Write(path, at, bytes) => self.write(&path, at, Some(bytes)),
            Step::Truncate(path, length) => self.write(&path, length, None),
            Step::Sync(path) => match self.file(&path) {
                Some(file) => *file = file.after_power_cut(&mut |_| true),
                None => self.find(&path).into_iter().for_each(|folder| self.sync_folder(folder)),
            },
            // Linux marks the pages clean. They can still be read, and no later sync writes them.
            Step::FailedSync(path) => {
                self.file(&path)
                    .into_iter()
                    .for_each(|file| file.pending.retain(|(_, bytes)| bytes.is_none()));
            }
            Step::Rename(from, to) => self.change(&[(&from, None), (&to, self.find(&from))]),
            Step::Remove(path) => self.change(&[(&path, None)]),
            Step::Acknowledged => {}
        }
    }

    /// `keeps` is asked about each unsynced page, by its number in its file, and with `None` about any other change.
    pub fn after_power_cut(&self, mut keeps: impl FnMut(Option<usize>) -> bool) -> Self {
        let (mut names, mut behind) = (self.durable_names.clone(), BTreeSet::new());
        for change in &self.pending {
            if folders(change).all(|folder| !behind.contains(&folder)) && keeps(None) {
                apply(&mut names, change);
            } else {
                behind.extend(folders(change));
            }
        }
        let kept = names.values().filter_map(|inode| Some((*inode, self.files.get(inode)?)));
        let files = kept.map(|(inode, file)| (inode, file.after_power_cut(&mut keeps))).collect();
        Self { files, last_inode: self.last_inode, durable_names: names.clone(), names, pending: Vec::new() }
    }

    /// The offsets of the writes to a file that are not synced.
    pub fn unsynced_writes(&self, path: &Path) -> Vec<usize> {
        let pending =
            self.find(path).and_then(|inode| self.files.get(&inode)).into_iter().flat_map(|it| &it.pending);
        pending.filter(|(_, bytes)| bytes.is_some()).map(|(at, _)| *at).collect()
    }

    /// The first page that lies wholly after this offset.
    pub fn page_after(offset: usize) -> usize {
        offset / PAGE_BYTES + 1
    }

    /// Puts what is durable in `folder`.
    pub fn copy_to(&self, folder: &Path) {
        self.copy_folder(ROOT, folder);
    }

    fn copy_folder(&self, inode: usize, to: &Path) {
        for ((_, name), child) in self.durable_names.iter().filter(|((parent, _), _)| *parent == inode) {
            match self.files.get(child) {
                Some(file) => fs::write(to.join(name), &*file.durable).unwrap(),
                None => {
                    fs::create_dir(to.join(name)).map(|()| self.copy_folder(*child, &to.join(name))).unwrap()
                }
            }
        }
    }

    fn find(&self, path: &Path) -> Option<usize> {
        path.iter().try_fold(ROOT, |folder, name| self.names.get(&(folder, name.to_owned())).copied())
    }

    fn file(&mut self, path: &Path) -> Option<&mut File> {
        self.files.get_mut(&self.find(path)?)
    }

    fn write(&mut self, path: &Path, at: usize, bytes: Option<Vec<u8>>) {
        if let Some(file) = self.file(path) {
            file.pending.push((at, bytes));
        }
    }

    fn add(&mut self, path: &Path) -> usize {
        self.last_inode += 1;
        self.change(&[(path, Some(self.last_inode))]);
        self.last_inode
    }

    fn change(&mut self, entries: &[(&Path, Option<usize>)]) {
        let name = |path: &Path| Some((self.find(path.parent()?)?, path.file_name()?.to_owned()));
        let change = entries.iter().filter_map(|(path, inode)| Some((name(path)?, *inode))).collect();
        apply(&mut self.names, &change);
        self.pending.push(change);
    }

    /// A rename takes with it what had been done before in the other folder.
    fn sync_folder(&mut self, folder: usize) {
        let (mut involved, mut synced) = (BTreeSet::from([folder]), Vec::new());
        for at in (0..self.pending.len()).rev() {
            if folders(&self.pending[at]).any(|folder| involved.contains(&folder)) {
                involved.extend(folders(&self.pending[at]));
                synced.push(self.pending.remove(at));
            }
        }
        synced.iter().rev().for_each(|change| apply(&mut self.durable_names, change));
    }
}

impl File {
    fn after_power_cut(&self, keeps: &mut impl FnMut(Option<usize>) -> bool) -> Self {
        let (mut durable, mut fates) = (self.durable.clone(), BTreeMap::new());
        for (offset, bytes) in &self.pending {
            let content = Arc::make_mut(&mut durable);
            let Some(bytes) = bytes else {
                content.resize(if keeps(None) { *offset } else { content.len() }, 0);
                continue;
            };
            for page in offset / PAGE_BYTES..(offset + bytes.len()).div_ceil(PAGE_BYTES) {
                let (start, end) =
                    ((page * PAGE_BYTES).max(*offset), ((page + 1) * PAGE_BYTES).min(offset + bytes.len()));
                if *fates.entry(page).or_insert_with(|| keeps(Some(page))) {
                    content.resize(content.len().max(end), 0);
                    content[start..end].copy_from_slice(&bytes[start - offset..end - offset]);
                }
            }
        }
        Self { durable, pending: Vec::new() }
    }
}

fn folders(change: &Change) -> impl Iterator<Item = usize> {
    change.iter().map(|((folder, _), _)| *folder)
}

fn apply(names: &mut Names, change: &Change) {
    for (name, inode) in change {
        match inode {
            Some(inode) => names.insert(name.clone(), *inode),
            None => names.remove(name),
        };
    }
}
