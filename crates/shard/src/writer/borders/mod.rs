//! Seeing over borders: a writer's copies of the rows that are near its zone, and the updates that keep them fresh.
//!
//! Each writer sends each adjacent zone's writer the committed changes to its rows within reach of that zone. A copy is
//! therefore exactly the neighbour's rows at one committed position. Logic reads whatever copies there are, and never
//! waits. Nothing here is durable or replicated, because followers copy a transaction's effects and do not run it.
//!
//! Rows in transit count as their source's until they are released, so a row that crosses a border does not vanish
//! meanwhile. It can then be in two copies for a moment, and the one that has made more journeys is the newer.
//! The newer version may be out of reach, so of every other row that has made a journey a neighbour is told just that count.
//! Updates also say which envelopes have arrived, since the row may since have been deleted, or have gone further.

mod copies;
mod outbound;
mod parts;
mod search;

pub use parts::BorderPost;

use crate::state::State;
use crate::writer::borders::copies::Copies;
use crate::writer::borders::outbound::Outbound;
use crate::writer::borders::parts::Gathering;
use crate::writer::slices::{Garbage, walk};
use zonedb_format::log::{Change, Receipt, Transit, Txn};
use zonedb_format::shard::borders::{BorderUpdate, Reaches, RowCopy, Slot};
use zonedb_model::schema::Schema;
use zonedb_model::{CowMap, Position, Rect, RowId, Seq, ShardId, TableId, rare};

/// What became of a [`BorderUpdate`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BorderReception {
    /// The copies are now at its position.
    Taken,
    /// It is a part of a snapshot, and more must come before any of that is read.
    Gathered,
    /// It is older than the copies, or was made for another game.
    Ignored,
    /// It does not follow on from the copies. Ask its sender for a snapshot.
    Gap,
}

/// Only the writers of a game that has a table visible across borders have this.
pub struct Borders {
    reaches: Reaches,
    neighbours: Vec<Neighbour>,
    /// This shard's rows that some neighbour has a copy of, committed or not.
    shown: CowMap<Slot, RowCopy>,
    /// This shard's rows in transit, as it sees them itself.
    departed: Copies,
    /// Whether it has been shown all the rows. Until then it makes no snapshot, and the neighbours ask again.
    pub is_surveyed: bool,
}

struct Neighbour {
    id: ShardId,
    area: Rect,
    /// Its rows, and the position of its log that they are from.
    copies: Option<(Position, Copies)>,
    /// The copies that have grown too old to be read. An update that was only late follows on from them.
    lapsed: Option<(Position, Copies)>,
    gathering: Option<Gathering>,
    outbound: Outbound,
}

/// What the zone with this area has of a row that is shown.
fn seen_from(area: Rect, reaches: &Reaches, slot: Slot, copy: &RowCopy) -> Option<RowCopy> {
    copy.seen_from(area.grown(reach_of(reaches, slot.id.table())?))
}

impl Borders {
    /// Whether these will do for a later game.
    pub fn fit(&self, state: &State, schema: &Schema) -> bool {
        self.reaches == reaches_in(state, schema)
    }

    /// Returns what a writer needs for this game. The caller shows it the shard's rows.
    pub fn for_game(state: &State, schema: &Schema) -> Option<Box<Self>> {
        let (grid, is_zone) = (state.grid, usize::from(state.id.0) < state.grid.zone_count());
        let reaches = reaches_in(state, schema);
        if reaches.is_empty() || !is_zone {
            return None;
        }
        let adjacent = grid.shards_in(grid.area(state.id).grown(1)).filter(|id| *id != state.id);
        let neighbour = |id| Neighbour {
            id,
            area: grid.area(id),
            copies: None,
            lapsed: None,
            gathering: None,
            outbound: Outbound::default(),
        };
        let neighbours = adjacent.map(neighbour).collect();
        let (shown, departed, is_surveyed) = Default::default();
        let mut borders = Self { reaches, neighbours, shown, departed, is_surveyed };
        for envelope in state.system_state.outbox.values().flat_map(|queue| queue.after(Seq(0))) {
            for (transit, hops) in envelope.transits().zip(envelope.hops()) {
                borders.show_transit(state, &transit, Some(hops));
            }
        }
        Some(Box::new(borders))
    }

    /// The adjacent zones.
    pub fn neighbours(&self) -> impl Iterator<Item = ShardId> {
        self.neighbours.iter().map(|neighbour| neighbour.id)
    }

    /// Follows the transaction that has just brought `state` to its position.
    pub fn observe(&mut self, state: &State, Txn { changes, received, .. }: &Txn) {
        let is_visible =
            |change: &Change| matches!(change, Change::Arrive(row) if self.reach(row.id.table()).is_some());
        if let Some(Receipt { from, seq }) = received.filter(|_| changes.iter().any(is_visible)) {
            self.neighbours.iter_mut().for_each(|it| it.outbound.push_receipt(state.position, from, seq));
        }
        for change in changes {
            match change {
                Change::Depart { transit, .. } => {
                    let id = transit.row.id;
                    self.show_resident(state, id);
                    self.show_transit(state, transit, Some(state.system_state.pointers[&id].hops));
                }
                Change::Release(transit) => self.show_transit(state, transit, None),
                // It is still stored. An owned row is within nobody's reach, so any reach will do.
                Change::Condemn(id) if self.reach(id.table()).is_some() => {
                    self.show(state.position, Slot { id: *id, transit: None }, None, 1)
                }
                Change::Tombstone(_) | Change::Give(_) | Change::Land(_) => {}
                _ => self.show_resident(state, change.row()),
            }
        }
    }

    /// Shows a row as the shard now holds it, or as gone.
    pub fn show_resident(&mut self, state: &State, id: RowId) {
        let Some(reach) = reach_of(&self.reaches, id.table()) else { return };
        let hops = || state.system_state.trails.get(&id).map_or(0, |trail| trail.hops);
        let copy = state.rows.get(&id).map(|cells| RowCopy { cells: cells.clone(), hops: hops() });
        self.show(state.position, Slot { id, transit: None }, copy, reach);
    }

    /// Shows a row as in transit after so many journeys, or without `hops` as released.
    fn show_transit(&mut self, state: &State, Transit { row, to, seq }: &Transit, hops: Option<u64>) {
        let Some(reach) = reach_of(&self.reaches, row.id.table()) else { return };
        let slot = Slot { id: row.id, transit: Some((*to, *seq)) };
        let copy = hops.map(|hops| RowCopy { cells: row.cells.clone(), hops });
        let own_reach = state.grid.area(state.id).grown(reach);
        self.departed.set(slot, copy.as_ref().and_then(|copy| copy.seen_from(own_reach)), reach);
        self.show(state.position, slot, copy, reach);
    }

    fn show(&mut self, position: Position, slot: Slot, copy: Option<RowCopy>, reach: i32) {
        let old = self.shown.remove(&slot);
        let [before, after] =
            [&old, &copy].map(|it| it.as_ref().map_or((None, 0), |it| (it.point(), it.hops)));
        let mut is_shown = after.1 > 0;
        for neighbour in &mut self.neighbours {
            let strip = neighbour.area.grown(reach);
            let [was_in, is_in] =
                [before.0, after.0].map(|point| point.is_some_and(|point| strip.contains(point)));
            if was_in || is_in || before.1 != after.1 {
                neighbour.outbound.push(position, slot, copy.as_ref().and_then(|copy| copy.seen_from(strip)));
                is_shown |= is_in;
            }
        }
        if let Some(copy) = copy.filter(|_| is_shown) {
            self.shown.insert(slot, copy);
        }
    }

    /// Makes the next update for this neighbour a snapshot. A neighbour is sent nothing before its first.
    /// With an id for it, the snapshot is sent in parts.
    pub fn send_snapshot(&mut self, to: ShardId, state: &State, in_parts: Option<u64>) {
        let Some(neighbour) = self.neighbours.iter_mut().find(|it| it.id == to && self.is_surveyed) else {
            return;
        };
        let (area, reaches) = (neighbour.area, &self.reaches);
        neighbour.outbound = match in_parts {
            Some(snapshot) => Outbound::in_parts(state.position, snapshot),
            None => {
                let seen = |(slot, copy): (&Slot, _)| Some((*slot, seen_from(area, reaches, *slot, copy)?));
                Outbound::from_snapshot(state.position, self.shown.iter().filter_map(seen))
            }
        };
        for from in state.grid.shards_in(neighbour.area.grown(1)) {
            neighbour.outbound.push_receipt(state.position, from, state.received(from));
        }
    }

    /// How many rows a snapshot has to look at.
    pub fn rows_shown(&self) -> usize {
        self.shown.len()
    }

    /// Whether this neighbour is being sent updates.
    pub fn is_updating(&self, to: ShardId) -> bool {
        self.neighbours.iter().any(|it| it.id == to && !it.outbound.is_idle())
    }

    /// The updates that have committed. With `even_if_empty`, each neighbour that has had its snapshot gets one.
    /// A part of a snapshot looks at about `count` rows.
    pub fn take_updates(
        &mut self,
        state: &State,
        committed: Position,
        even_if_empty: bool,
        count: usize,
    ) -> Vec<BorderPost> {
        let (from, game_version) = (state.id, state.system_state.game_version);
        let update = |neighbour: &mut Neighbour| {
            neighbour.outbound.add_rows(state.position, |rows| {
                let seen =
                    |(slot, copy)| Some((slot, Some(seen_from(neighbour.area, &self.reaches, slot, copy)?)));
                walk(&self.shown, rows, count).into_iter().filter_map(seen).collect()
            });
            let (after, rows) = neighbour.outbound.take(committed, even_if_empty)?;
            let (reaches, received) = (self.reaches.clone(), neighbour.outbound.take_receipts(committed));
            let update = BorderUpdate {
                from,
                to: neighbour.id,
                game_version,
                reaches,
                after,
                position: committed,
                rows,
                received,
            };
            Some(BorderPost { update, part: neighbour.outbound.take_part(committed) })
        };
        self.neighbours.iter_mut().filter_map(update).collect()
    }

    /// `game_version` is that of the game which will read the copies. Those that a snapshot replaces go to `garbage`.
    pub fn receive(
        &mut self,
        post: BorderPost,
        game_version: u64,
        garbage: &mut Vec<Garbage>,
    ) -> BorderReception {
        let BorderPost { update, part } = post;
        let is_readable = update.reaches == self.reaches && update.game_version <= game_version;
        let neighbour = self.neighbours.iter_mut().find(|it| it.id == update.from);
        let Some(Neighbour { copies, lapsed, gathering, .. }) = neighbour.filter(|_| is_readable) else {
            return BorderReception::Ignored;
        };
        let mut discard = |old: Option<Copies>| {
            garbage.extend(old.filter(Copies::is_large).map(|old| Box::new(old) as Garbage));
        };
        match lapsed.take() {
            Some(old) if update.after == Some(old.0) && part.is_none() => *copies = Some(old),
            old => discard(old.map(|(_, old)| old)),
        }
        // What is at a committed position never changes, so it does not matter which writer sent the last update.
        let (have, position) = (copies.as_ref().map(|(position, _)| *position), update.position);
        if let Some(part) = part {
            if part.index == 0 && gathering.as_ref().is_none_or(|it| !it.is_of(part)) {
                discard(gathering.replace(Gathering::of(part)).map(|old| old.copies));
            }
            let Some(gathered) = gathering else { return BorderReception::Gap };
            if let Err(reception) = gathered.admit(part) {
                return reception;
            }
            gathered.copies.apply(update, &self.reaches);
            let Some(whole) = gathering.take_if(|_| part.is_last) else { return BorderReception::Gathered };
            rare!("shard: a neighbour's snapshot has come in parts");
            if have > Some(position) {
                discard(Some(whole.copies));
                return BorderReception::Ignored;
            }
            discard(copies.replace((position, whole.copies)).map(|(_, old)| old));
            return BorderReception::Taken;
        }
        if have > Some(position) {
            return BorderReception::Ignored;
        }
        if update.after.is_none() {
            discard(copies.take().map(|(_, old)| old));
        } else if update.after != have {
            rare!("shard: a gap in a neighbour's updates");
            return BorderReception::Gap;
        }
        let (at, copies) = copies.get_or_insert_default();
        *at = position;
        copies.apply(update, &self.reaches);
        BorderReception::Taken
    }

    /// Stops reading the copies of a neighbour's rows.
    pub fn forget(&mut self, from: ShardId) {
        for neighbour in self.neighbours.iter_mut().filter(|it| it.id == from && it.copies.is_some()) {
            neighbour.lapsed = neighbour.copies.take();
        }
    }
}

fn reaches_in(state: &State, schema: &Schema) -> Reaches {
    schema.reaches().map(|(table, mm)| (table, mm.min(state.grid.zone_mm))).collect()
}

pub fn reach_of(reaches: &Reaches, table: TableId) -> Option<i32> {
    reaches.iter().find(|(other, _)| *other == table).map(|(_, reach_mm)| *reach_mm)
}
