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

mod copy;
mod upload;

pub use copy::SharedTables;
pub use upload::{TableChanges, UploadProgress};

use crate::draft::Draft;
use crate::state::{State, SystemChange};
use crate::transaction::Transaction;
use zonedb_format::shared::Version;
use zonedb_model::planted::Bug;
use zonedb_model::{Key, ShardId, TableId};

impl State {
    /// Whether this is the shared shard, and not a zone.
    #[inline]
    pub fn is_shared(&self) -> bool {
        self.id == self.grid.shared_shard()
    }

    /// The home of a key whose row is in this shard. The shared shard is the home of all its rows.
    #[inline]
    pub fn home(&self, key: Key) -> ShardId {
        if self.is_shared() { self.id } else { self.grid.home(key) }
    }
}

impl<'a> Draft<'a> {
    /// The copy to read this table from, if it is shared and this is a zone.
    #[inline]
    pub(crate) fn copy_of(&self, table: TableId) -> Option<&'a SharedTables> {
        if !self.schema.is_shared(table) || self.state.is_shared() {
            return None;
        }
        self.has_read_shared.set(true);
        self.shared
    }

    /// Fails unless this shard may change rows of this table.
    #[inline]
    pub(crate) fn check_writable(&self, table: TableId) -> Result<(), String> {
        let name = || self.table(table).map(|table| &table.name);
        match (self.schema.is_shared(table), self.state.is_shared()) {
            (true, false) => Err(format!(
                "`{0}` is a shared table, which a zone can only read: change it in a \
                 `call({0}, ...).requires(role)`, or with `zonedb share`",
                name()?
            )),
            (false, true) => Err(format!(
                "a run on a shared table can change only shared tables, and `{}` is not one",
                name()?
            )),
            _ => Ok(()),
        }
    }

    /// Fails if a message would go to or from the shared shard, which would make streams depend on it.
    #[inline]
    pub(crate) fn check_addressee(&self, table: TableId) -> Result<(), String> {
        if self.state.is_shared() {
            return Err(
                "a run on a shared table cannot send messages or events: have the zones read the table in a tick"
                    .into(),
            );
        }
        self.check_writable(table)
    }
}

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
    fn make_version(&mut self) {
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
