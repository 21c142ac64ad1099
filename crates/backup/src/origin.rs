//! Telling a world from a copy of its folders, such as a staging world, which has the same cluster's id.
//!
//! A copy runs at other addresses or with another admin token. The original, too, may change either, but a step at a time,
//! and its agent keeps the record up to date. A change that no agent has followed is for an operator to judge.
//! The nodes also know if they have all moved at once, and if their secret changed then.

use crate::{Backup, Error, Result, format};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use zonedb_model::fencing::Branch;

/// How an agent reaches its world.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// The fingerprints of its admin tokens. They must be too short to give a token away.
    pub tokens: BTreeSet<u32>,
    /// The addresses on the map. A copy gives its map to no agent until it has put its own addresses there.
    pub nodes: BTreeSet<String>,
    /// The branch that the nodes named when the agent started.
    pub branch: Branch,
}

impl Origin {
    /// What this has nothing of in common with an earlier origin, if anything.
    fn break_with(&self, earlier: &Self) -> Option<String> {
        if self.nodes.is_disjoint(&earlier.nodes) {
            return Some(format!("other addresses ({})", Vec::from_iter(earlier.nodes.clone()).join(", ")));
        }
        if self.branch.is_of_copy() && self.branch != earlier.branch {
            return Some("another secret or other addresses".to_owned());
        }
        self.tokens.is_disjoint(&earlier.tokens).then(|| "another admin token".to_owned())
    }
}

impl Backup<'_> {
    /// Records where the backup is taken from. It fails if that may be a copy of the world that it was taken from so far.
    /// `own` is what this process last recorded, which it may replace with anything.
    pub fn claim(&self, origin: &Origin, own: &mut Option<Origin>) -> Result<()> {
        let earlier = match self.read::<Origin>(format::ORIGIN)? {
            Err(defect) if defect != format::Defect::Missing && own.is_none() => {
                return Err(Error::Unusable(format!(
                    "the backup's `{}` {defect}, so it is not known whether that place holds a backup of this world or of \
                     one that this is a copy of. If it is the same world, delete that object",
                    format::ORIGIN
                )));
            }
            found => found.ok(),
        };
        if let Some(what) = earlier.as_ref().filter(|_| earlier != *own).and_then(|it| origin.break_with(it))
        {
            return Err(Error::Unusable(format!(
                "that place holds a backup of a world with {what}, and this one seems to be a copy of it: give it an \
                 empty folder or prefix. If it is the same world, delete the backup's `{}`",
                format::ORIGIN
            )));
        }
        if earlier.is_none() && origin.branch != Branch::default() && self.is_of_earlier_release()? {
            return Err(Error::Unusable(
                "that place holds a backup that an earlier release made, which does not say of which world. All of this \
                 one's nodes have changed their addresses at some time, so it may be a copy: give it an empty folder or prefix"
                    .into(),
            ));
        }
        if earlier.as_ref() != Some(origin) {
            self.store.put(format::ORIGIN, format::encode(format::ORIGIN, self.cluster(), origin))?;
        }
        *own = Some(origin.clone());
        Ok(())
    }

    /// Whether the last intact segment has format 1, whose agents recorded no origin.
    fn is_of_earlier_release(&self) -> Result<bool> {
        for number in (self.first..self.last.map_or(0, |last| last + 1)).rev() {
            let name = format::segment_name(number);
            if let Some(version) =
                self.store.get(&name)?.and_then(|object| format::version_of(&name, &object))
            {
                return Ok(version == 1);
            }
        }
        Ok(false)
    }
}
