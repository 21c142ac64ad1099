//! Which of a shard's rows each owner has, and what they count as in the limits.
//!
//! Moves, deletions and quotas cannot do without this, and in a large shard it takes seconds to work out. So followers keep
//! it up too. It follows from the state, and is no part of a checkpoint.

use crate::state::State;
use crate::state::sizes::{owned_bytes, owner_of, timer_bytes};
use std::collections::BTreeSet;
use std::sync::OnceLock;
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::{Cells, CowMap, RowId, TableId};

#[derive(Default)]
pub struct Owners(CowMap<RowId, Holding>);

/// A row's owner, and what the row counts as without its timers.
pub type Share = Option<(RowId, usize)>;

#[inline]
pub fn share_of(cells: Option<&Cells>) -> Share {
    cells.and_then(|cells| Some((owner_of(cells)?, owned_bytes(cells, &[]))))
}

/// Its rows are sorted only when one leaves or they are asked for, which takes no longer for what others own.
#[derive(Clone, Default)]
struct Holding {
    /// The sum of `owned_bytes` over its rows.
    bytes: usize,
    /// Its rows, until one comes or goes after they have been sorted.
    unsorted: Vec<RowId>,
    /// By table, so that one table's rows do not slow a search for another's.
    sorted: OnceLock<BTreeSet<(TableId, RowId)>>,
}

impl Holding {
    fn rows(&self) -> &BTreeSet<(TableId, RowId)> {
        self.sorted.get_or_init(|| self.unsorted.iter().map(|id| (id.table(), *id)).collect())
    }

    fn rows_mut(&mut self) -> &mut BTreeSet<(TableId, RowId)> {
        self.rows();
        self.unsorted = Vec::new();
        self.sorted.get_mut().expect("they have just been sorted")
    }
}

impl Owners {
    /// It walks over all the rows.
    pub fn of(state: &State) -> Self {
        let mut owners = Self::default();
        state.rows.iter().for_each(|(id, cells)| owners.update(state, *id, None, share_of(Some(cells))));
        owners
    }

    /// What the rows here that `owner` has count as, for `Limits::owned_bytes`.
    pub fn bytes_of(&self, owner: RowId) -> usize {
        self.0.get(&owner).map_or(0, |holding| holding.bytes)
    }

    /// All the rows here that `owner` has, by table.
    pub fn rows_of(&self, owner: RowId) -> impl Iterator<Item = RowId> {
        self.0.get(&owner).into_iter().flat_map(Holding::rows).map(|(_, id)| *id)
    }

    /// Those of one table, in order, from `first` on.
    pub fn rows_from(&self, owner: RowId, table: TableId, first: RowId) -> impl Iterator<Item = RowId> {
        let later = self.0.get(&owner).into_iter().flat_map(move |it| it.rows().range((table, first)..));
        later.take_while(move |(other, _)| *other == table).map(|(_, id)| *id)
    }

    /// Follows a change of a row.
    #[inline]
    pub fn update(&mut self, state: &State, id: RowId, old: Share, new: Share) {
        if old != new {
            self.recount(id, timer_bytes(state.timers_of(id)), old, new);
        }
    }

    fn recount(&mut self, id: RowId, timer_bytes: usize, old: Share, new: Share) {
        let stays = old.map(|(owner, _)| owner) == new.map(|(owner, _)| owner);
        if let Some((owner, bytes)) = new {
            let holding = self.0.entry(owner).or_default();
            holding.bytes += bytes + timer_bytes;
            match holding.sorted.get() {
                _ if stays => {}
                Some(_) => _ = holding.rows_mut().insert((id.table(), id)),
                None => holding.unsorted.push(id),
            }
        }
        if let Some((owner, bytes)) = old {
            let holding = self.0.get_mut(&owner).expect("its row was counted");
            holding.bytes -= bytes + timer_bytes;
            if holding.bytes == 0 {
                self.0.remove(&owner);
            } else if !stays {
                holding.rows_mut().remove(&(id.table(), id));
            }
        }
    }

    /// Call it just before the state takes a change.
    #[inline]
    pub fn expect(&mut self, state: &State, system_change: &SystemChange) {
        if let SystemChange::Timers(id, timers) = system_change
            && let Some(owner) = state.rows.get(id).and_then(owner_of)
        {
            let holding = self.0.get_mut(&owner).expect("its row was counted");
            holding.bytes += timers.as_deref().map_or(0, timer_bytes);
            holding.bytes -= timer_bytes(state.timers_of(*id));
        }
    }
}

impl PartialEq for Owners {
    fn eq(&self, other: &Self) -> bool {
        let is_same = |owner: &RowId| {
            self.bytes_of(*owner) == other.bytes_of(*owner) && self.rows_of(*owner).eq(other.rows_of(*owner))
        };
        self.0.len() == other.0.len() && self.0.keys().all(is_same)
    }
}
