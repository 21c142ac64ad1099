//! Keeps the guests that nobody has asked for, so that their characters can be played again.
//!
//! On loopback, a client without a credential is a new guest each time, as tests expect. So nothing reads this file but its
//! owner. The TypeScript client adds to it too.

use std::fs::{OpenOptions, create_dir_all};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::SystemTime;

/// A test must also run where no file can be written, so that is only reported.
pub(super) fn keep(url: &str, credential: &str) {
    if let Err(error) = append(url, credential) {
        eprintln!(
            "zonedb: cannot keep this guest: {error} (give `Builder::credential` to play without that)"
        );
    }
}

fn append(url: &str, credential: &str) -> io::Result<()> {
    let variable = |name| std::env::var_os(name).filter(|it| !it.is_empty()).map(PathBuf::from);
    let data = variable("XDG_DATA_HOME").or_else(|| variable("LOCALAPPDATA"));
    let data = data.or_else(|| Some(std::env::home_dir()?.join(".local/share")));
    let folder = data.ok_or(io::Error::other("the user has no home folder"))?.join("zonedb");
    create_dir_all(&folder)?;
    let mut options = OpenOptions::new();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    // One write keeps the line apart from other programs'.
    let line = format!("{seconds} {url} {credential}\n");
    options.append(true).create(true).open(folder.join("unasked-guests"))?.write_all(line.as_bytes())
}
