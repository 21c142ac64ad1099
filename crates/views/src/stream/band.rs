//! Keeps the last row of a nearest K or of a limit exact, from one transaction to the next.
//!
//! A *band* is the few ranks around that row, and a count of those before them. It is loaded by a search when a change
//! first disturbs the result, and again whenever the last row leaves it. It is only a cache, so no token has it.

use super::area::Reach;
use super::binding::{Binding, Target};
use super::nearest::Rim;
use super::rooms::seen_by;
use super::section::Change;
use crate::Broken;
use crate::mirror::Kind;
use crate::plan::Selection;
use crate::work::Work;
use zonedb_model::Grid;
use zonedb_model::order::Rank;
use zonedb_model::planted::Bug;

impl Binding {
    /// Sets the K-th row of a nearest K.
    #[inline]
    pub fn set_reach(&mut self, selection: &Selection, reach: Option<Reach>, grid: &Grid) {
        if let Target::Area(region) = &mut self.target {
            *region = region.reaching(selection, reach, grid);
        }
    }

    /// Whether a change may give the result another last row, or move that one.
    #[inline]
    pub fn is_disturbed_by(&self, selection: &Selection, change: &Change) -> bool {
        let [old, new] = [&change.old, &change.new]
            .map(|side| side.as_ref().map(|it| &it.value).filter(|value| self.matches(selection, value)));
        let last =
            self.cutoff.as_ref().map(|rank| rank.id).or(self.target.region().reach().map(|(_, id)| id));
        change.event.kind != Kind::Emit
            && match (old, new) {
                (None, new) => new.is_some(),
                (Some(_), None) => {
                    last.is_some() && !(self.cutoff.is_some() && Bug::LimitIgnoresRemovals.is_planted())
                }
                (Some(old), Some(new)) => {
                    last == Some(old.id)
                        && (old.rank != new.rank || old.rank.is_none() && old.spot != new.spot)
                }
            }
    }
}

pub enum Band {
    /// A stream keeps this kind between its frames.
    Nearest(Rim),
    Ordered(Ranks),
}

impl Band {
    /// Takes one transaction's changes. After `None` the band is of no further use.
    #[inline]
    pub fn apply(&mut self, selection: &Selection, binding: &Binding, changes: &[Change]) -> Option<()> {
        let ranks = match self {
            Self::Nearest(rim) if binding.target.room().is_none() && binding.named.is_none() => {
                return rim.apply(changes);
            }
            Self::Nearest(rim) => return rim.apply(&seen_by(binding, changes)),
            Self::Ordered(ranks) => ranks,
        };
        for Change { old, new, .. } in changes.iter().filter(|change| change.event.kind != Kind::Emit) {
            let [old, new] = [old, new].map(|side| {
                let value = &side.as_ref()?.value;
                value.rank.as_deref().filter(|_| {
                    binding.target.covers(selection, value.id, value.spot) && binding.admits(value)
                })
            });
            if old != new {
                old.map_or(Some(()), |old| ranks.remove(old))?;
                new.map_or(Some(()), |new| ranks.add(new))?;
            }
        }
        Some(())
    }

    /// Whether the binding has the true last row. The result is `None` if the band cannot tell.
    #[inline]
    pub fn agrees_with(&self, binding: &Binding) -> Option<bool> {
        Some(match self {
            Self::Nearest(rim) => rim.last()? == binding.target.region().reach(),
            Self::Ordered(ranks) => ranks.last()? == binding.cutoff.as_ref(),
        })
    }

    /// Gives the binding its last row. The band must be able to tell.
    #[inline]
    pub fn set_last(&self, binding: &mut Binding, selection: &Selection, grid: &Grid, work: &Work) {
        let is_set = match self {
            Self::Nearest(rim) => rim.last().map(|reach| binding.set_reach(selection, reach, grid)),
            Self::Ordered(ranks) => ranks.last().map(|rank| binding.cutoff = rank.cloned()),
        };
        work.expect(is_set, Broken::NoLastRow);
    }

    #[inline]
    pub fn rim(&self) -> Option<&Rim> {
        if let Self::Nearest(rim) = self { Some(rim) } else { None }
    }
}

/// The band of a limit.
pub struct Ranks {
    /// How many rows the result has at most.
    count: usize,
    /// How many rows are before `low`.
    inner: usize,
    low: Option<Rank>,
    /// All the ranks from `low` to `high`, in order.
    listed: Vec<Rank>,
    /// It is `None` if no row is beyond those.
    high: Option<Rank>,
}

/// How many ranks a limit's band keeps on each side of the last row. A search costs about `count`, and serves for at
/// least so many changes. Each change may shift the whole band, which is therefore bounded.
pub fn margin(count: usize) -> usize {
    16 + count.min(4096) / 8
}

impl Ranks {
    /// `ranks` are all those up to `high`, in any order. There are at least `count`, unless `high` is `None`.
    pub fn new(count: usize, mut ranks: Vec<Rank>, high: Option<Rank>) -> Self {
        let (mut low, mut high) = (None, high);
        let (first, end) =
            (count.min(ranks.len()).saturating_sub(margin(count)), count.saturating_add(margin(count)));
        if ranks.len() > end {
            high = Some(ranks.select_nth_unstable(end - 1).1.clone());
            ranks.truncate(end);
        }
        if first > 0 {
            low = Some(ranks.select_nth_unstable(first).1.clone());
            ranks.drain(..first);
        }
        ranks.sort_unstable();
        Self { count, inner: first, low, listed: ranks, high }
    }

    /// The rank of the result's last row, if the result is full. The outer `None` says that the band cannot tell.
    #[inline]
    pub fn last(&self) -> Option<Option<&Rank>> {
        let last = self.listed.get((self.count - 1).checked_sub(self.inner)?);
        (last.is_some() || self.high.is_none()).then_some(last)
    }

    fn remove(&mut self, rank: &Rank) -> Option<()> {
        if self.low.as_ref().is_some_and(|low| rank < low) {
            self.inner = self.inner.checked_sub(1)?;
        } else if self.high.as_ref().is_none_or(|high| rank <= high) {
            self.listed.remove(self.listed.binary_search(rank).ok()?);
        }
        Some(())
    }

    fn add(&mut self, rank: &Rank) -> Option<()> {
        if self.low.as_ref().is_some_and(|low| rank < low) {
            self.inner += 1;
        } else if self.high.as_ref().is_none_or(|high| rank <= high) {
            self.listed.insert(self.listed.binary_search(rank).err()?, rank.clone());
        }
        if self.listed.len() > 4 * margin(self.count) {
            let (count, inner) = (self.count, self.inner);
            let wanted = count.checked_sub(inner).filter(|wanted| *wanted > 0)?;
            let narrower = Self::new(wanted, std::mem::take(&mut self.listed), self.high.take());
            *self = Self {
                count,
                inner: inner + narrower.inner,
                low: narrower.low.or(self.low.take()),
                ..narrower
            };
        }
        Some(())
    }
}
