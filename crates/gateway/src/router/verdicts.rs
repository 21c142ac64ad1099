//! Calls that wait for the verdict of a newly published `onAdmit`, which may ban their caller.

use super::{Dispatch, Router};
use crate::client_id::ClientId;
use crate::context::Context;
use zonedb_format::request::{Ask, Call, Function};
use zonedb_model::{FastSet, RowId};

/// Probes are made under this name. No connection has its slot, so nobody is told of their answers.
const PROBER: ClientId = ClientId { slot: u32::MAX - 4, serial: 0 };
/// So many pauses take 0.2 s at first, and then 0.5 s.
const PAUSES_A_PROBE: u32 = 12;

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

    /// Pauses a call that awaits a verdict. Its row is looked up now and then, since it is stuck only if that row's zone
    /// does not answer (C8).
    pub(super) fn hold(&mut self, cx: &mut Context, serial: u64) {
        let Dispatch { row, pauses, is_paused, previous, .. } = self.dispatches[serial];
        if previous.is_none() && !is_paused && pauses % PAUSES_A_PROBE == PAUSES_A_PROBE - 1 {
            self.start(cx, PROBER, row, Ask::Locate(row));
        }
        self.pause(cx.now, serial);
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
