//! Claiming keys on behalf of accounts that have yet to sign in.

use crate::{Operator, Result};
use zonedb_format::map::Map;
use zonedb_format::registry::{ClaimKind, Fingerprint, RegistryAction, RegistryRequest};
use zonedb_format::request::{Ask, Outcome};
use zonedb_model::Key;

impl Operator {
    /// Claims a key for `owner`, unless it has been claimed. Returns whether it is then that owner's.
    pub async fn claim(&self, map: &Map, key: Key, kind: ClaimKind, owner: Fingerprint) -> Result<bool> {
        let shard = map.world.grid.home(key);
        let request = RegistryRequest { shard, key: kind.entry(key), action: RegistryAction::Claim(owner) };
        let mut writer = map.placement(shard).writer;
        let outcome = self.ask_writer(shard, Ask::Registry(request), &mut writer).await?;
        Ok(matches!(outcome, Outcome::Committed(found) if Fingerprint::of_outcome(&found) == Some(owner)))
    }
}
