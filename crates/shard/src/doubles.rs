//! What a running zone does with a row that comes to it after some shard has lost transactions.
//!
//! A shard that has forgotten sending a row has a second copy of it, and the two may meet. The zone then keeps the one
//! that was called last, as a restore does (see `mend`). The rows that either copy owns stay with the key.
//! Such a shard also mints keys again, so two rows with one minted key need not be copies. The one that comes then waits.

use crate::index::owner_of;
use crate::mail::{Content, Envelope};
use crate::papers::Papers;
use crate::shard::Writer;
use crate::state::State;
use crate::transaction::Transaction;
use zonedb_model::log::{Cause, Change};
use zonedb_model::{Cells, FastMap, RowId, Timestamp};

/// For a writer that is sent a row which left its shard at a position that it has not reached. Either it has been deposed,
/// or the shard has lost that transaction. It makes an empty transaction, which only commits in the second case.
pub fn is_known_to_have_gone_back(state: &mut State, writer: &mut Writer, wall: Timestamp) -> bool {
    if writer.proof_of_term.is_none() {
        writer.proof_of_term = Some(Transaction::new(state, writer, wall).finish(Cause::Upkeep));
    }
    writer.proof_of_term.is_some_and(|position| position <= writer.tail.committed())
}

/// Whether an envelope has a row whose minted key is here, on what may be another row. The two count as copies only if
/// they are alike in every column, and belong to copies of one owner.
pub fn has_key_of_another_row(state: &State, envelope: &Envelope) -> bool {
    let Content::Bundle { rows, .. } = &*envelope.content else { return false };
    let is_doubled = |id: RowId| state.rows.contains_key(&id) && envelope.row_ids().any(|sent| sent == id);
    rows.iter().filter(|(_, papers)| papers.id.key().is_minted()).any(|(cells, papers)| {
        state
            .rows
            .get(&papers.id)
            .is_some_and(|here| here != cells || !owner_of(cells).is_some_and(is_doubled))
    })
}

/// How the log says that a row which was here already has arrived. Readers that have seen its departure pass over an
/// arrival, and may have either copy, so this is an update of every column.
pub fn replacement(id: RowId, old: &Cells, new: &Cells) -> Change {
    Change::Update { id, old: old.clone(), new: new.clone() }
}

impl Transaction<'_> {
    /// If some of these rows are here already, returns the bundle with the copies that are to be kept.
    pub fn merge_doubles(&mut self, rows: &[(Cells, Papers)]) -> Option<Vec<(Cells, Papers)>> {
        rows.iter().find(|(_, papers)| self.state.rows.contains_key(&papers.id))?;
        let sent = rows.iter().filter_map(|(_, it)| Some((it.id, it.calls.as_ref()?.latest_birth())));
        let (sent, mut merged) = (FastMap::from_iter(sent), rows.to_vec());
        for (cells, papers) in &mut merged {
            let id = papers.id;
            let Some(here) = self.state.rows.get(&id) else { continue };
            let books = &self.state.books;
            // A call on a row's owner counts too. Earlier calls than those that this shard has forgotten say nothing.
            let called = |cells: &Cells, birth: &dyn Fn(RowId) -> Option<Timestamp>| {
                [Some(id), owner_of(cells)]
                    .into_iter()
                    .flatten()
                    .filter_map(birth)
                    .fold(books.forgotten, Ord::max)
            };
            let stays = called(here, &|row| Some(books.calls.get(&row)?.latest_birth()))
                > called(cells, &|row| sent.get(&row).copied());
            if let Some(trail) = books.trails.get(&id) {
                trail.departures.iter().for_each(|(shard, at)| papers.trail.departures.raise(shard, at));
                // The key's home must take the news of this arrival for later than any of either copy.
                papers.trail.hops = papers.trail.hops.max(trail.hops + 1);
            }
            if stays {
                (*cells, papers.calls) = (here.clone(), None);
                papers.timers = self.writer.agenda.timers(self.state, id).to_vec();
                papers.extras.leases.take_if(|_| books.leases.contains_key(&id));
                papers.extras.order.retain(|slot, _| self.state.order(id, *slot).is_none());
            }
            let (kept, at) = (if stays { "was here" } else { "has come" }, self.position());
            let line =
                format!("lost transactions had doubled {id:?}: position {at} keeps the copy that {kept}");
            self.writer.log(line);
        }
        Some(merged)
    }
}
