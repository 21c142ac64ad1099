//! Telling a world from a copy of its folders, such as a staging world, which has the same cluster's id.
//!
//! A copy runs at other addresses with another admin token. The original, too, may change either, but it keeps one of the
//! two meanwhile, and its agent keeps the record up to date.

use crate::{Backup, Error, Result, format};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// How an agent reaches its world.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// The fingerprints of its admin tokens. They must be too short to give a token away.
    pub tokens: BTreeSet<u32>,
    /// The addresses that it was given. They may be the same in both worlds, as a loopback address is.
    pub seeds: BTreeSet<String>,
    /// The addresses on the map. For its first seconds, a copy has the original's there.
    pub nodes: BTreeSet<String>,
}

impl Origin {
    fn continues(&self, earlier: &Self) -> bool {
        let is_known = |seed| earlier.seeds.contains(seed) || earlier.nodes.contains(seed);
        !self.tokens.is_disjoint(&earlier.tokens)
            || self.seeds.iter().any(is_known) && !self.nodes.is_disjoint(&earlier.nodes)
    }
}

impl Backup<'_> {
    /// Records where the backup is taken from. It fails if that is a copy of the world that it was taken from so far.
    pub fn claim(&self, origin: &Origin) -> Result<()> {
        match self.read::<Origin>(format::ORIGIN)? {
            Ok(earlier) if earlier == *origin => Ok(()),
            Ok(earlier) if !origin.continues(&earlier) => Err(Error::Unusable(format!(
                "that place holds a backup of a world with another admin token and other addresses ({}), and this one \
                 seems to be a copy of it: give it an empty folder or prefix. If it is the same world, delete the \
                 backup's `{}`",
                Vec::from_iter(earlier.nodes).join(", "),
                format::ORIGIN
            ))),
            _ => self.store.put(format::ORIGIN, format::encode(format::ORIGIN, self.cluster(), origin)),
        }
    }
}
