//! What a survey has found so far, so that one of thousands of anchors can be spread over several turns.
//!
//! A survey fixes its end first. What it then learns of an anchor stays true however the mirrors move on, so it can be
//! kept without a reference to them. Like a draft, it can be discarded at any time.

use super::Lack;
use super::bounds::BoundSearch;
use super::cap::Capping;
use super::cut::Cut;
use super::follow::{Anchor, Whereabouts};
use crate::Want;
use crate::work::{Step, Work};
use smallvec::SmallVec;
use std::time::Duration;
use zonedb_model::{FastMap, Frontier, RowId, ShardId, Sieve, Stamp, rare};

/// A survey that may not be finished.
#[derive(Default)]
pub struct PartialSurvey {
    /// Whether the frame has the snapshots of the starting subscriptions.
    pub with_snapshots: bool,
    /// The frame has no transaction stamped after this, as far as consistency allows.
    pub cap: Option<Stamp>,
    /// The limit on changes that `cap` comes from.
    pub changes_max: usize,
    /// While the cap is being looked for. Nothing else has been done until then.
    pub capping: Option<Capping>,
    pub clock: SliceClock,
    /// The first search whose shard has yet to be put in `joining`.
    pub next_search: RowId,
    /// Whether all of them have been.
    pub has_searches: bool,
    /// The positions below which the frame must not end.
    pub lowest: Frontier,
    /// The shards that join the frame, and how many of them are in `lowest`.
    pub joining: Vec<Want>,
    pub joined: usize,
    /// It starts again whenever further shards join.
    pub attempt: Option<Attempt>,
}

impl PartialSurvey {
    /// Forgets all that it has found, and becomes the survey of a frame from `start` that is cut short at `cap`.
    pub fn start_again_up_to(&mut self, cap: Stamp, start: &Frontier) {
        *self = Self {
            cap: Some(cap),
            changes_max: self.changes_max,
            clock: SliceClock::new(self.clock.slice),
            has_searches: true,
            lowest: start.clone(),
            ..Self::default()
        };
    }
}

/// What is known of one candidate for the frame's end.
#[derive(Default)]
pub struct Attempt {
    /// The end, with the shard that held it back. It is set only between turns.
    pub end: (Frontier, Option<ShardId>),
    /// The stamp up to which that end goes. A wider mirror can show a floor to be later than it seemed then.
    pub reach: Option<Stamp>,
    pub bounds: BoundSearch,
    /// The anchors that have been followed to the end.
    pub anchors: SmallVec<[Anchor; 1]>,
    /// How many of the stream's own anchors are among them, and the indexes of those that change in the frame.
    pub followed: usize,
    pub changed: SmallVec<[usize; 2]>,
    /// The first search whose row has yet to be followed, and whether all have been.
    pub next_search: RowId,
    pub has_searches: bool,
    /// The shards that the anchors have led to, and that the end lacks.
    pub missing: Vec<Want>,
    /// The same anchors as they were before references changed them, if they have.
    pub unresolved: Option<SmallVec<[Anchor; 1]>>,
    /// The rows that columns have come to name, as far as they have been traced to the end.
    pub traced: FastMap<RowId, Anchor>,
    pub owners: Owners,
    /// The stream's next frontier, and whether that may shrink.
    pub chosen: Option<(Frontier, bool)>,
    /// What the frame reads in each shard of the end.
    pub sieves: Option<SmallVec<[Sieve; 4]>>,
    /// What each of those mirrors had in earlier turns. Nothing that was learned through too narrow a one may be kept.
    pub earlier_sieves: Vec<SmallVec<[Sieve; 1]>>,
}

impl Attempt {
    /// Call when a turn ends before the survey does.
    pub fn note_sieves(&mut self, end: &Cut) {
        self.earlier_sieves.resize(end.frontier.len(), SmallVec::new());
        for ((mirror, _), earlier) in end.iter().zip(&mut self.earlier_sieves) {
            if mirror.sieve != Sieve::ALL && earlier.last() != Some(&mirror.sieve) {
                earlier.push(mirror.sieve);
            }
        }
    }
}

/// What has been learned of the selections by owner.
#[derive(Default)]
pub struct Owners {
    /// How many of the live queries have been looked at.
    pub seen: usize,
    /// Whether anything happened to the rows of any.
    pub are_touched: bool,
    /// The shards that those rows are in or between, at the frame's end.
    pub shards: SmallVec<[ShardId; 2]>,
    /// Whether some row is apart from its own owner. Another anchor beside it may go at any time.
    pub has_strays: bool,
}

impl Owners {
    /// Notes where a row is, and where its owner is.
    pub fn note(&mut self, row: Whereabouts, owner: Whereabouts) {
        self.has_strays |= row != owner;
        let (Whereabouts::Held(from) | Whereabouts::Moving { from, .. } | Whereabouts::Gone(from)) = row;
        for shard in [from, row.shard()] {
            if !self.shards.contains(&shard) {
                self.shards.push(shard);
            }
        }
    }
}

/// Decides where a survey stops for this turn.
#[derive(Default)]
pub struct SliceClock {
    /// `None` if the survey must be finished in this turn.
    pub slice: Option<Duration>,
    has_advanced: bool,
}

impl SliceClock {
    /// For a turn that may take about `slice`.
    pub fn new(slice: Option<Duration>) -> Self {
        Self { slice, has_advanced: false }
    }

    /// Call it before a step of this many lookups. It fails unless the step fits the slice, or is the turn's first.
    #[inline]
    pub fn admit(&mut self, work: &Work, lookups: usize) -> Result<(), Lack> {
        if let Some(slice) = self.slice
            && std::mem::replace(&mut self.has_advanced, true)
            && work.spent() + Step::Lookup.times(lookups) > slice
        {
            rare!("gateway: a survey is continued in a later turn");
            return Err(Lack::Time);
        }
        Ok(())
    }
}
