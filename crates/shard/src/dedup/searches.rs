//! Looks for a call in the records that stayed behind when its row left.

use crate::outputs::Held;
use crate::txn::transaction::Transaction;
use zonedb_format::request::{ArchiveSearch, Decline};
use zonedb_format::shard::archives::Found;
use zonedb_format::shard::system_state::SystemState;
use zonedb_model::{CallId, RowId, Timestamp, rare};

/// Searches the archives that this shard keeps for `row`.
pub fn search_archives(system_state: &SystemState, row: RowId, id: CallId, born: Timestamp) -> Found {
    // The call may have been in an archive that has expired, and then it must not run.
    let has_expired = born <= system_state.forgotten && system_state.forgotten != Timestamp::default();
    let mut highest = if has_expired { id.number } else { 0 };
    for archive in system_state.archives.get(&row).into_iter().flatten().filter(|it| born <= it.latest_birth)
    {
        match archive.calls.search(id) {
            Ok(answer) => return Ok(answer),
            Err(archived) => highest = highest.max(archived),
        }
    }
    Err(highest)
}

/// Answers a gateway that was told to search this shard's archives. It makes no transaction.
pub fn serve_search(tx: Transaction, search: &ArchiveSearch) -> Held {
    // The row left at a position that has committed. A writer that has not seen that has been deposed.
    if tx.writer.tail.committed() < search.position {
        return tx.reply(Err(Decline::NotWriter(None)));
    }
    rare!("shard: archives searched for a gateway");
    let found = search_archives(&tx.state.system_state, search.row, search.id, search.born);
    tx.reply(found.map_err(|highest| Decline::NotArchived { highest }))
}
