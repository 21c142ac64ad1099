//! Seals a member's token without its stream. Only its positions, its anchors' points and its entangled zones change while it is parked.

use super::super::sealer::{Sealer, TokenKeys};
use super::super::token::{Horizons, QueryState, SEAL_LASTS, ShardState};
use super::member::ShardBits;
use super::{Group, Member};
use crate::stream::token::LastSeal;
use zonedb_model::{ShardId, Stamp};

/// What a member's last seal is good for.
pub(super) struct Seal {
    pub id: u64,
    horizons: Horizons,
    /// The id of its keys, unless it is out of date.
    keys: Option<u32>,
    /// A bit for each shard that it calls entangled.
    entangled: ShardBits,
    /// Whether a group has made it.
    is_renewed: bool,
    /// It is set if `keys` is.
    queries: Option<QueryState>,
}

impl LastSeal {
    pub(super) fn take_back(&mut self, seal: Seal, shards: &[ShardId]) {
        self.query_state = seal.queries;
        if seal.is_renewed {
            (self.id, self.horizons, self.is_dated) = (seal.id, seal.horizons, true);
            let entangled = shards.iter().enumerate().filter(|(index, _)| seal.entangled >> index & 1 == 1);
            self.entangled = entangled.map(|(_, shard)| *shard).collect();
        }
    }

    pub(super) fn lend(
        &mut self,
        shards: &[ShardId],
        keys: &TokenKeys,
        encode: impl FnOnce() -> QueryState,
    ) -> Seal {
        let bits = shards
            .iter()
            .enumerate()
            .map(|(index, it)| ShardBits::from(self.entangled.contains(it)) << index);
        let entangled: ShardBits = bits.sum();
        let is_good =
            self.sealed_with == Some(keys.id) && entangled.count_ones() as usize == self.entangled.len();
        Seal {
            id: self.id,
            horizons: self.horizons,
            keys: is_good.then_some(keys.id),
            entangled,
            is_renewed: false,
            queries: is_good.then(|| self.query_state.take().unwrap_or_else(encode)),
        }
    }
}

/// What the frame of a member that has been advanced needs beside a frontier tag.
#[derive(Clone, Copy, PartialEq)]
pub enum Sealing {
    Nothing,
    /// See [`Group::seal`].
    ByGroup,
    /// Its keys have changed, so only its stream can make the seal.
    ByStream,
}

impl Group<'_> {
    #[inline]
    pub fn sealing(&self, member: &Member, keys: &TokenKeys) -> Sealing {
        let seal = &member.seal;
        if seal.keys != Some(keys.id) {
            Sealing::ByStream
        } else if self.latest.passes(seal.horizons) || self.transits.entangled_with(member) != seal.entangled
        {
            Sealing::ByGroup
        } else {
            Sealing::Nothing
        }
    }

    /// The whole seal that takes the place of the tag in a member's frame. It is what [`Stream::seal`] would return.
    #[inline(never)]
    pub fn seal(&self, member: &mut Member, sealer: &Sealer) -> Vec<u8> {
        let (entangled, grid) = (self.transits.entangled_with(member), self.mirrors.grid());
        let mut horizons = Horizons::default();
        for &shard in &member.shards {
            horizons.raise(shard, grid, Stamp(self.latest.of(shard, grid).0 + SEAL_LASTS));
        }
        let state = ShardState {
            frontier: &self.cut.frontier,
            horizons,
            is_dated: true,
            anchors: &member.anchors(),
            entangled: (0..self.cut.frontier.len()).map(|index| entangled >> index & 1 == 1).collect(),
        };
        let seal = &mut member.seal;
        let (id, bytes) = state.seal(seal.queries.as_ref().expect("its keys are good"), sealer);
        (seal.id, seal.horizons, seal.entangled, seal.is_renewed) = (id, horizons, entangled, true);
        bytes
    }
}
