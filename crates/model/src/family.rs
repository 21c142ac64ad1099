//! Which worlds descend by restores from one founded world.
//!
//! A restore keeps the low bits of the cluster's id. So any two ids show whether their worlds are related, however many
//! restores lie between them, and there is no record that could be lost.

use crate::minting::Source;
use crate::{HistoryId, Key};

/// One pair of unrelated worlds in this many counts as related. A restore draws the other 33 bits of an id.
const FAMILIES: u64 = 1 << 20;

impl HistoryId {
    /// The id for a world that is restored from this one.
    pub fn restored(self, random: u64) -> Self {
        Self(random % Key::LIMIT / FAMILIES * FAMILIES + self.0 % FAMILIES)
    }

    /// Whether the two are one world, or descend from one by restores.
    pub fn is_related_to(self, other: Self) -> bool {
        self.0 % FAMILIES == other.0 % FAMILIES
    }
}

/// The worlds that share a past with one world.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Family {
    /// That of the world with this id.
    Of(HistoryId),
    /// Any world may be in it. Release 0.3 drew the whole id of a world that it restored.
    Unknown,
}

impl Family {
    /// That of a world, given the one that it is known to be restored from.
    pub fn new(cluster: HistoryId, parent: Option<HistoryId>) -> Self {
        if parent.is_none_or(|it| it.is_related_to(cluster)) { Self::Of(cluster) } else { Self::Unknown }
    }

    /// Whether an export may be a relative's. One that names no source may.
    fn may_have(self, source: Option<&Source>) -> bool {
        match (self, source) {
            (Self::Of(own), Some(source)) => source.has_unknown_family || own.is_related_to(source.cluster),
            _ => true,
        }
    }
}

/// How the world that an export is from stands to the one that takes it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Origin {
    /// The two count a name's meanings from the same first game.
    Relative,
    /// It is unrelated, but its game had the same code, which reads each name in the same way.
    SameGame,
    /// Nothing shows which of a name's meanings the taker's game has.
    Stranger,
}

/// The world that is to take an export.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Destination {
    /// Its relatives.
    pub family: Family,
    /// The checksum of its game's code.
    pub game: Option<u32>,
    /// It has begun to load this job, perhaps while its tables and columns had other names.
    pub has_begun: bool,
}

impl Destination {
    /// One of which nothing is known.
    pub const UNKNOWN: Self = Self { family: Family::Unknown, game: None, has_begun: false };

    /// That of an export with this source.
    pub fn origin_of(self, source: Option<&Source>) -> Origin {
        if self.family.may_have(source) {
            Origin::Relative
        } else if self.game.is_some() && source.is_some_and(|it| it.game == self.game) {
            Origin::SameGame
        } else {
            Origin::Stranger
        }
    }
}
