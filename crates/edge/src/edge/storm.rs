//! Slows newcomers' frames while handshakes queue up.
//!
//! When all clients reconnect at once, frames for those who are back would take most of the time that the others'
//! handshakes need, at the edge and at the gateways. So during a storm a newcomer that has its results gets no credit for
//! a while after each frame. It loses nothing, because its next frame carries every change. Clients that were connected
//! before the storm are never paused, so a flood of handshakes cannot slow them this way.

use super::Edge;
use super::table::Slot;
use crate::limits::{NEWCOMER_FOR, STORM_PAUSE};
use zonedb_model::rare;

impl Edge {
    /// Says whether many clients are waiting for their handshakes.
    pub fn set_storm(&mut self, is_storm: bool) {
        self.is_storm = is_storm;
    }

    /// A client has been sent a short frame, which shows that it is not behind.
    #[inline]
    pub(super) fn pause_in_storm(&mut self, slot: Slot) {
        if self.is_storm
            && let Some(session) = self.sessions.get(slot)
            && session.connected_for(self.now) < NEWCOMER_FOR
            && session.has_all_results()
            && !std::mem::replace(&mut session.is_paused, true)
        {
            rare!("edge: a newcomer's frames are paused in a storm");
            self.paused.push_back((self.now + STORM_PAUSE, slot));
            self.to_credit.push(slot);
        }
    }

    pub(super) fn end_pauses(&mut self) {
        while let Some((_, slot)) = self.paused.pop_front_if(|(until, _)| *until <= self.now) {
            self.with(slot, |session, _| {
                session.is_paused = false;
                Ok(())
            });
        }
    }
}
