//! Mends damaged copies of records from the files that a purge has copied them from, if those are still there.
//!
//! raft-engine reads a record's latest copy. A torn one is cut off at a start, unless an earlier release has gone on
//! writing after it (storage-1). An earlier record with the same index may be one that was replaced, so a batch is mended
//! only if the result has the checksum that was stored with it.

use super::layout::COPIED;
use super::manifest::{self};
use super::tail::{self, Batch};
use raft_engine::internals::list_entries;
use std::collections::HashMap;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// The right records for a damaged batch, and where they belong.
pub struct Patch {
    pub path: PathBuf,
    pub offset: u64,
    pub records: Vec<u8>,
}

/// The file and the bytes of the last intact copy of each record, by its group and its index.
type Places<'a> = HashMap<(u64, u64), (&'a str, Range<u64>)>;

/// Reads every file of copies in `folder`, and changes nothing.
pub fn find_patches(folder: &Path) -> raft_engine::Result<Vec<Patch>> {
    let (names, mut places, mut patches) = (manifest::log_files(folder)?, Places::new(), Vec::new());
    for name in names.iter().filter(|name| name.ends_with(COPIED)) {
        let path = folder.join(name);
        for batch in tail::batches(name, &fs::read(&path)?) {
            let (entries, offset) = (list_entries(batch.index)?, batch.records_at());
            if !batch.is_intact() {
                let Some(records) = rebuild(folder, &batch, &entries, &places)? else { continue };
                patches.push(Patch { path: path.clone(), offset, records });
                continue;
            }
            for (key, bytes) in entries {
                places.insert(key, (name, offset + bytes.start..offset + bytes.end));
            }
        }
    }
    Ok(patches)
}

fn rebuild(
    folder: &Path,
    batch: &Batch,
    entries: &[((u64, u64), Range<u64>)],
    places: &Places,
) -> io::Result<Option<Vec<u8>>> {
    let mut records = Vec::new();
    for (key, _) in entries {
        let Some((name, bytes)) = places.get(key) else { return Ok(None) };
        let mut record = vec![0; (bytes.end - bytes.start) as usize];
        fs::File::open(folder.join(name))?.read_exact_at(&mut record, bytes.start)?;
        records.append(&mut record);
    }
    Ok(batch.was_written_with(&records).then_some(records))
}
