//! Keeps a band between frames, together with how far it is true.
//!
//! Whoever takes a band names the positions from which it will read on. A band that has not been brought up to just those
//! is dropped, so a path that moves a stream and forgets its bands costs a search, and never a wrong row.

use super::band::Band;
use super::cut::Cut;
use super::nearest::Rim;
use crate::broken::Broken;
use crate::plan::Selection;
use zonedb_model::{Grid, Position, ShardId};

/// Stands for a frontier. It is a hash, since a group's member has no room for more.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct FrontierHash(u64);

impl FrontierHash {
    #[inline]
    pub fn of(positions: impl Iterator<Item = (ShardId, Position)>) -> Self {
        let mix = |hash: u64, word: u64| (hash ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(31);
        Self(positions.fold(1, |hash, (shard, position)| mix(mix(hash, shard.0.into()), position.0)))
    }
}

#[derive(Default)]
pub struct Kept {
    band: Option<Box<Band>>,
    /// The band has taken every change up to here, and none beyond.
    true_at: FrontierHash,
}

impl Kept {
    #[inline]
    pub fn new(band: Box<Band>, true_at: FrontierHash) -> Self {
        Self { band: Some(band), true_at }
    }

    #[inline]
    pub fn take(&mut self, at: FrontierHash) -> Option<Box<Band>> {
        self.band.take().filter(|_| self.true_at == at)
    }

    /// Takes it from one frontier to another, if `is_untouched` finds that no change between them concerns it.
    /// Returns the rim if it has been taken along.
    #[inline]
    pub fn pass(
        &mut self,
        [from, to]: [FrontierHash; 2],
        is_untouched: impl FnOnce(&Rim) -> bool,
    ) -> Option<&Rim> {
        if self.true_at != from {
            return None;
        }
        let rim = self.band.as_deref()?.rim().filter(|rim| is_untouched(rim))?;
        self.true_at = to;
        Some(rim)
    }

    /// The band, which may be out of date. It is good only for estimates and for prefetching.
    #[inline]
    pub fn hint(&self) -> Option<&Band> {
        self.band.as_deref()
    }
}

/// Under debug assertions, holds a rim that is about to be trusted against a new search.
#[inline]
pub fn check_rim(rim: &Rim, selection: &Selection, cut: &Cut, grid: &Grid) {
    if cfg!(debug_assertions) && !rim.is_true(selection, cut, grid) {
        cut.work.note_broken(Broken::StaleRim);
    }
}
