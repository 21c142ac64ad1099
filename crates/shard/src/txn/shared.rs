//! Shared tables: how a zone reads them, and how the shared shard makes their versions.
//!
//! A zone reads its node's copy, which changes only between transactions. Each transaction that reads it logs the
//! version, and the zone's state keeps the latest that it has used. No run reads an older copy, and the node holds back
//! the envelopes of a zone that has used a later one.
//!
//! If its node can get no copy that is recent enough, a zone goes on without one. A run that reads a shared table is then
//! *unserved*: it takes no effect, whatever its result, and is made again later. With each envelope, such a zone takes over
//! the version of the sender.
//!
//! In the shared shard, each transaction that changes a row makes a version, unless it is a step in the middle of an
//! upload. It logs that version as read, which is how nodes and auditors find the versions in its log.
//!
//! Gateways go by needs. A zone needs the version that it has used, and a step in the middle of an upload needs the next.

use crate::state::shared_tables::SharedTables;
use crate::txn::transaction::Transaction;
use zonedb_format::shard::system_change::SystemChange;
use zonedb_format::shared::Version;
use zonedb_model::planted::Bug;

impl Transaction<'_> {
    /// Logs that this transaction saw a version, or made it.
    fn use_shared(&mut self, version: Version) {
        self.reads.set(self.state.grid.shared_shard(), version.position);
        self.shared_version = Some(version);
    }

    /// For a transaction that takes an envelope, whose sender may have used any version up to the copy's.
    pub fn catch_up_with(&mut self, copy: Option<&SharedTables>) {
        let version = copy.map_or(self.writer.senders_shared_version, SharedTables::version);
        if version > self.state.system_state.shared_version {
            self.follow(version.stamp);
            self.use_shared(version);
        }
    }

    /// Makes a version of the shared shard's rows as this transaction leaves them.
    pub fn make_version(&mut self) {
        self.use_shared(Version { position: self.position(), stamp: self.txn.stamp });
    }

    /// Records in the state the version that the transaction used or made. It comes just before `finish`.
    #[inline]
    pub fn settle_shared(&mut self) {
        if self.state.is_shared() {
            self.writer.table_changes.record(&self.txn.changes, self.state.position.next());
        }
        if self.state.is_shared()
            && !self.txn.changes.is_empty()
            && (!self.state.is_applying_upload() || Bug::ShowHalfAnUpload.is_planted())
        {
            self.make_version();
        }
        if self.state.is_shared() && self.state.is_applying_upload() {
            let has_begun = self.state.dependencies.get(self.state.id) == Some(self.position());
            if has_begun || !self.txn.changes.is_empty() {
                self.need_next();
            }
        }
        if let Some(version) = self.shared_version {
            self.need(self.state.grid.shared_shard(), version.position);
        }
        if let Some(version) = self.shared_version.filter(|it| *it > self.state.system_state.shared_version) {
            self.note(SystemChange::SharedVersion(version));
        }
    }
}
