//! The operator's word that `zonedb stop-waiting` and `zonedb adopt` both rest on.

use anyhow::{Result, ensure};

#[derive(clap::Args)]
pub struct Word {
    /// Required. Your word that no disk which the world goes on with has been put back to an earlier state.
    #[arg(long)]
    no_disk_was_restored: bool,
}

impl Word {
    /// `risk` ends a sentence that says when the command loses calls.
    pub fn require(&self, risk: &str) -> Result<()> {
        ensure!(
            self.no_disk_was_restored,
            "this can LOSE CALLS that players were told are saved, if {risk}. No server can check that. \
             If you are sure that it is not so, add --no-disk-was-restored. Nothing has been changed"
        );
        Ok(())
    }
}
