//! Keeps the last row of a nearest K or of a limit exact, from one transaction to the next.
//!
//! A *band* is the few ranks around that row, and a count of those before them. It is loaded by a search when a change
//! first disturbs the result, and again whenever the last row leaves it. It lasts for one frame.

use super::area::Reach;
use super::binding::{Binding, Candidate, Target};
use super::section::Change;
use crate::mirror::Kind;
use crate::plan::Selection;
use zonedb_model::Grid;
use zonedb_model::order::Rank;
use zonedb_model::planted::Bug;

/// A row's place in the order by which a selection keeps only the first rows.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ranking {
    Distance(Reach),
    Order(Rank),
}

impl Ranking {
    /// The result is `None` for a value that the selection would not have even if it kept all rows.
    #[inline]
    fn of(selection: &Selection, binding: &Binding, value: &Candidate) -> Option<Self> {
        if let Some(rank) = &value.rank {
            return binding.target.covers(selection, value.id, value.spot).then(|| Self::Order(rank.clone()));
        }
        let ((centre, _), point) = (binding.target.region().circle?, value.spot.point());
        let (squared, radius) = (centre.distance_squared(point), selection.radius()? as u64);
        (point.y >= 0 && squared <= radius.pow(2)).then_some(Self::Distance((squared, value.id)))
    }

    pub fn reach(&self) -> Option<Reach> {
        if let Self::Distance(reach) = self { Some(*reach) } else { None }
    }
}

impl Binding {
    /// The ranking of the result's last row, if the result is full.
    #[inline]
    pub fn last(&self) -> Option<Ranking> {
        self.cutoff.clone().map(Ranking::Order).or(self.target.region().reach().map(Ranking::Distance))
    }

    pub fn set_last(&mut self, selection: &Selection, last: Option<Ranking>, grid: &Grid) {
        if let (Some(_), Target::Area(region)) = (selection.nearest(), &mut self.target) {
            *region = region.reaching(selection, last.as_ref().and_then(Ranking::reach), grid);
        }
        self.cutoff = if let Some(Ranking::Order(rank)) = last { Some(rank) } else { None };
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
                        && Ranking::of(selection, self, old) != Ranking::of(selection, self, new)
                }
            }
    }
}

pub struct Band {
    /// How many rows the result has at most.
    count: usize,
    /// How many rows are before `low`.
    inner: usize,
    low: Option<Ranking>,
    /// All the rankings from `low` to `high`, in order.
    window: Vec<Ranking>,
    /// It is `None` if no row is beyond the window.
    high: Option<Ranking>,
}

/// How many rankings a band keeps on each side of the last row. A search costs about `count`, and serves for at least
/// so many changes. Each change may shift the whole band, which is therefore bounded.
pub fn margin(count: usize) -> usize {
    16 + count.min(4096) / 8
}

impl Band {
    /// `rankings` are all those up to `high`, in any order. There are at least `count`, unless `high` is `None`.
    pub fn new(count: usize, mut rankings: Vec<Ranking>, high: Option<Ranking>) -> Self {
        let (mut low, mut high) = (None, high);
        let (first, end) =
            (count.min(rankings.len()).saturating_sub(margin(count)), count.saturating_add(margin(count)));
        if rankings.len() > end {
            high = Some(rankings.select_nth_unstable(end - 1).1.clone());
            rankings.truncate(end);
        }
        if first > 0 {
            low = Some(rankings.select_nth_unstable(first).1.clone());
            rankings.drain(..first);
        }
        rankings.sort_unstable();
        Self { count, inner: first, low, window: rankings, high }
    }

    pub fn high(&self) -> Option<&Ranking> {
        self.high.as_ref()
    }

    /// The ranking of the result's last row, if the result is full. The outer `None` says that the band cannot tell.
    #[inline]
    pub fn last(&self) -> Option<Option<&Ranking>> {
        let last = self.window.get((self.count - 1).checked_sub(self.inner)?);
        (last.is_some() || self.high.is_none()).then_some(last)
    }

    /// Takes one transaction's changes. After `None` the band is of no further use.
    #[inline]
    pub fn apply(&mut self, selection: &Selection, binding: &Binding, changes: &[Change]) -> Option<()> {
        for change in changes.iter().filter(|change| change.event.kind != Kind::Emit) {
            let [old, new] =
                [&change.old, &change.new].map(|side| Ranking::of(selection, binding, &side.as_ref()?.value));
            if old != new {
                old.map_or(Some(()), |old| self.remove(&old))?;
                new.map_or(Some(()), |new| self.add(new))?;
            }
        }
        Some(())
    }

    fn remove(&mut self, ranking: &Ranking) -> Option<()> {
        if self.low.as_ref().is_some_and(|low| ranking < low) {
            self.inner = self.inner.checked_sub(1)?;
        } else if self.high.as_ref().is_none_or(|high| ranking <= high) {
            self.window.remove(self.window.binary_search(ranking).ok()?);
        }
        Some(())
    }

    fn add(&mut self, ranking: Ranking) -> Option<()> {
        if self.low.as_ref().is_some_and(|low| ranking < *low) {
            self.inner += 1;
        } else if self.high.as_ref().is_none_or(|high| ranking <= *high) {
            self.window.insert(self.window.binary_search(&ranking).err()?, ranking);
        }
        if self.window.len() > 4 * margin(self.count) {
            let (count, inner) = (self.count, self.inner);
            let wanted = count.checked_sub(inner).filter(|wanted| *wanted > 0)?;
            let narrower = Self::new(wanted, std::mem::take(&mut self.window), self.high.take());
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
