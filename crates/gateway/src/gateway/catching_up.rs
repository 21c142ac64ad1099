//! Gives a resumed stream its turn in the queue, together with its [waiting neighbours](crate::connection::rejoining).

use super::Gateway;
use super::groups::Occasion;
use crate::client_id::ClientId;
use crate::connection::rejoining;
use std::time::Duration;
use zonedb_model::rare;
use zonedb_views::work::Step;

/// More would seldom have their frames before the group is interrupted, and would widen its window.
const MEMBERS_MAX: usize = 64;

impl Gateway {
    /// Goes on for about `most` work, and returns the cost. It does nothing unless this client waits to rejoin.
    pub(super) fn catch_up_with_neighbours(&mut self, client: ClientId, most: Duration) -> Option<Duration> {
        let first = rejoining::waiting(self.clients.peek(client)?)?;
        let (connection, cx) = (self.clients.get(client)?, &mut self.cx);
        if connection.state.take_turn()
            && cx.edges.postpones(connection.edge, (client, &mut connection.standing), false, true)
        {
            return Some(Duration::ZERO);
        }
        // The others pass a full window with the first, unless their frames would only add to a heap.
        let may_follow = |other: &ClientId| {
            *other == client || self.clients.peek(*other).is_some_and(|it| cx.edges.may_be_passed(it.edge))
        };
        let members = Vec::from_iter(cx.rejoiners.around(first).take(MEMBERS_MAX).filter(may_follow));
        let mut spent = Step::Lookup.times(4 * members.len());
        for &member in &members {
            spent += self.with_then_park(member, true, |connection, cx, _| {
                rejoining::stop_waiting(connection, cx);
                connection.state.take_turn();
                Ok(())
            });
        }
        let (served, cost) = self.serve_in_order(&members, Occasion::Backlog, most);
        for &member in &members[served..] {
            rare!("gateway: a resumed stream waits for the next group");
            spent += self.with(member, |connection, cx, _| {
                rejoining::wait(connection, cx);
                Ok(())
            });
        }
        Some(spent + cost)
    }
}
