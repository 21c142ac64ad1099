//! Writes a thread's inputs to a file, for `zonedb-replay`.

use anyhow::{Context, Result};
use std::fs::{File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use zonedb_gateway::tape::Record;
use zonedb_model::{GatewayId, codec};

/// By default it records nothing.
#[derive(Default)]
pub struct Recorder(Option<(File, Vec<u8>)>);

impl Recorder {
    /// Begins a tape in `folder`. Only its owner may read it, since it holds secrets.
    pub fn create(folder: &Path, id: GatewayId) -> Result<Self> {
        let path = folder.join(format!("{:016x}.tape", id.0));
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
        let file = file.with_context(|| format!("cannot create {}, for --tape", path.display()))?;
        tracing::warn!(path = %path.display(), "recording all inputs, with players' data and credentials");
        Ok(Self(Some((file, Vec::new()))))
    }

    #[inline]
    pub fn record<'a>(&mut self, record: impl FnOnce() -> Record<'a>) {
        if let Some((_, buffer)) = &mut self.0 {
            codec::append(&record(), buffer);
        }
    }

    pub fn flush(&mut self) -> Result<()> {
        let Some((file, buffer)) = &mut self.0 else { return Ok(()) };
        file.write_all(buffer).context("cannot write the tape")?;
        buffer.clear();
        Ok(())
    }
}
