//! Who may do and see what: a caller's claims, the rules that a game declares, and kicks.

use crate::planted::Bug;
use crate::{Key, Stamp};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What a caller's JWT says about it, beyond its key. A guest has no claims.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claims {
    /// The caller's roles.
    pub roles: Vec<String>,
    /// The name and the JSON text of each claim. A shard is sent only those that its game declares.
    pub values: Vec<(String, String)>,
}

impl Claims {
    /// The claims of a guest.
    pub const NONE: &Self = &Self { roles: Vec::new(), values: Vec::new() };

    /// Whether the caller has this role.
    pub fn has_role(&self, role: &str) -> bool {
        self.roles.iter().any(|own| own == role)
    }
}

/// What a game declares about access. Only servers know these rules.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rules {
    /// The calls that require a role.
    pub calls: Vec<Requirement>,
    /// The queries that require a role.
    pub queries: Vec<Requirement>,
    /// The names of the claims that the game's logic reads.
    pub claims: Vec<String>,
    /// Whether the game has an `onAdmit` hook. It runs on the table of `Schema::presence`.
    pub has_admit_hook: bool,
}

/// The roles that may use one call or query. Any one of them is enough.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Requirement {
    /// The name of the call or query.
    pub name: String,
    /// Never empty.
    pub roles: Vec<String>,
}

impl Rules {
    /// The rules of a game that declares none.
    pub const NONE: &Self =
        &Self { calls: Vec::new(), queries: Vec::new(), claims: Vec::new(), has_admit_hook: false };

    /// Checks that a caller may make this call. The error is a sentence for the caller.
    pub fn check_call(&self, name: &str, claims: &Claims) -> Result<(), String> {
        check(&self.calls, name, claims)
    }

    /// Checks that a caller may subscribe to this query. The error is a sentence for the caller.
    pub fn check_query(&self, name: &str, claims: &Claims) -> Result<(), String> {
        check(&self.queries, name, claims)
    }

    /// The part of a caller's claims that the game can read, or `None` if that is nothing.
    pub fn readable(&self, claims: &Claims) -> Option<Arc<Claims>> {
        let declared = claims.values.iter().filter(|(name, _)| self.claims.contains(name));
        let readable = Claims { roles: claims.roles.clone(), values: declared.cloned().collect() };
        (readable != *Claims::NONE).then(|| readable.into())
    }
}

fn check(requirements: &[Requirement], name: &str, claims: &Claims) -> Result<(), String> {
    match requirements.iter().find(|requirement| requirement.name == name) {
        _ if Bug::IgnoreRequiredRoles.is_planted() => Ok(()),
        Some(Requirement { roles, .. }) if !roles.iter().any(|role| claims.has_role(role)) => {
            Err(format!("`{name}` requires the role `{}`", roles.join("` or `")))
        }
        _ => Ok(()),
    }
}

/// Names one kick. It ends every connection of `player` that was admitted before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KickId {
    /// The player who is kicked.
    pub player: Key,
    /// The logical timestamp of the transaction that kicked. Admissions are transactions on the same row, and
    /// timestamps rise along a row's life, so the two can be compared wherever the row has been.
    pub stamp: Stamp,
}

/// A kick that has committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Kick {
    /// Which connections it ends.
    pub id: KickId,
    /// What their clients are told.
    pub reason: String,
}
