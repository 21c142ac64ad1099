//! Calls that wait for the verdict of a newly published `onAdmit`, which may ban their caller.

use super::Router;
use crate::client_id::ClientId;
use crate::context::Context;
use zonedb_format::request::{Ask, Call, Function};
use zonedb_model::{FastSet, RowId};

#[derive(Clone, Copy)]
pub(super) struct AwaitedVerdict {
    /// The player's own row.
    row: RowId,
    /// The latest dispatch before the publish.
    after: u64,
}

impl Router {
    /// Holds back the calls that a client makes from now on, until this is called without its player's row.
    pub fn set_awaited_verdict(&mut self, client: ClientId, row: Option<RowId>) {
        let after = self.awaited_verdicts.remove(&client).map_or(self.latest(), |earlier| earlier.after);
        self.awaited_verdicts.extend(row.map(|row| (client, AwaitedVerdict { row, after })));
    }

    /// No verdict will come for a connection that has closed.
    pub fn refuse_held_calls(&mut self, cx: &mut Context, client: ClientId) {
        if self.awaited_verdicts.contains_key(&client) {
            self.refuse_calls_of(cx, &FastSet::from_iter([client]));
            self.awaited_verdicts.remove(&client);
        }
    }

    /// A stopped zone gives no verdicts, and must not stop its players' calls to other rows (L3).
    #[inline]
    pub(super) fn awaits_verdict(&self, serial: u64) -> bool {
        let dispatch = &self.dispatches[serial];
        self.awaited_verdicts.get(&dispatch.client).is_some_and(|&AwaitedVerdict { row, after }| {
            serial > after
                && matches!(dispatch.ask, Ask::Call(Call { name: Function::Named(_), .. }))
                && (dispatch.row == row || !self.routes.get(&row).is_some_and(|route| route.lacks_writer))
        })
    }
}
