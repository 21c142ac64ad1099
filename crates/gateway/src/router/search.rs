//! Finds a row when the shard that should say where it is has stopped.
//!
//! A request goes to the shard where its row was last heard of, or else to its key's home, and is sent on from
//! there. If that shard does not answer, the gateway asks every node whether one of its writers has the row.
//! The answer is only a hint that changes the route: the shard that it names still decides whether it has the
//! row. No answer means nothing at all, so a row is never taken to be absent because its home has stopped.

use super::{Dispatch, Router};
use crate::client_id::ClientId;
use crate::context::Context;
use std::time::Duration;
use zonedb_format::Message;
use zonedb_model::planted::Bug;
use zonedb_model::{FastSet, Moment, RowId, ShardId, rare};

/// Most failovers are over by then, and a call still has a second left before it is refused.
const SEARCH_AFTER: Duration = Duration::from_millis(500);
/// A round is one message to each node, and costs each writer one lookup for each row.
const ROUND_EVERY: Duration = Duration::from_millis(100);
const ROWS_A_ROUND: usize = 64;

impl Router {
    /// Asks the nodes for some of the rows whose requests are not being answered. Call it at every upkeep.
    pub fn search(&mut self, cx: &mut Context) {
        let now = cx.now;
        if now < self.next_search {
            return;
        }
        self.next_search = now + ROUND_EVERY;
        let is_old = |moment: Moment| now - moment >= SEARCH_AFTER;
        let lost = |dispatch: &Dispatch| {
            let route = self.routes.get(&dispatch.row)?;
            // A shard that answers for other rows is only slow, and a search would add to the load of every node.
            let is_stopped =
                self.shards_answered.get(usize::from(route.shard.0)).is_none_or(|it| is_old(*it));
            ((is_stopped || route.awaiting.is_some())
                && is_old(route.answered)
                && route.searched.is_none_or(is_old))
            .then_some((route.searched, route.answered, dispatch.row, dispatch.client))
        };
        let waiting =
            self.dispatches.iter().map(|(_, it)| it).filter(|it| it.previous.is_none() && is_old(it.began));
        let waiting = waiting.filter(|it| it.fixed_shard().is_none() && !cx.schema.is_shared(it.row.table()));
        // Rows take turns. One that was answered lately is most likely in the stopped shard itself, so it waits.
        let mut lost: Vec<_> = waiting.filter_map(lost).collect();
        lost.sort_unstable();
        let rows = self.choose_rows(now, lost.into_iter().map(|(.., row, client)| (row, client)).collect());
        if rows.is_empty() || Bug::NeverSearchForRows.is_planted() {
            return;
        }
        for row in &rows {
            self.routes.get_mut(row).expect("it had a route just now").searched = Some(now);
        }
        for &node in cx.cluster.map().into_iter().flat_map(|map| map.nodes.keys()) {
            cx.effects.send(node, Message::FindRows(rows.clone()));
        }
    }

    /// Chooses a round's rows among those that are `lost`, which are in order of their claim.
    ///
    /// A client can name new rows faster than they are asked for, and each new one has the first claim. So half of a
    /// round goes to the clients by turns, one row each.
    fn choose_rows(&mut self, now: Moment, lost: Vec<(RowId, ClientId)>) -> Vec<RowId> {
        let mut clients = FastSet::default();
        let mut firsts: Vec<_> = lost.iter().filter(|(_, client)| clients.insert(*client)).collect();
        self.search_turns.retain(|client, _| clients.contains(client));
        firsts.sort_by_key(|(_, client)| self.search_turns.get(client).copied());
        firsts.truncate(ROWS_A_ROUND / 2);
        self.search_turns.extend(firsts.iter().map(|(_, client)| (*client, now)));
        let mut chosen = FastSet::default();
        let rows = firsts.into_iter().chain(&lost).map(|(row, _)| *row);
        rows.filter(|row| chosen.insert(*row)).take(ROWS_A_ROUND).collect()
    }

    /// Takes a node's answer to a search. The next attempt for each row goes where it was found.
    pub fn on_rows_found(&mut self, now: Moment, found: &[(RowId, ShardId)]) {
        for &(row, shard) in found.iter().filter(|(_, shard)| usize::from(shard.0) < self.grid.zone_count()) {
            if let Some(route) = self.routes.get_mut(&row)
                && route.shard != shard
                && now - route.answered >= SEARCH_AFTER
            {
                rare!("gateway: a search found a row");
                (route.shard, route.awaiting) = (shard, None);
            }
        }
    }
}
