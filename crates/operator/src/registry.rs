//! Claiming keys on behalf of accounts that have yet to sign in.

use crate::{Error, Operator, Result};
use zonedb_format::map::Map;
use zonedb_format::registry::{ClaimKind, Fingerprint, RegistryAction, RegistryRequest};
use zonedb_format::request::{Ask, Outcome};
use zonedb_model::Key;

impl Operator {
    /// Reads or makes a claim at a key's home. Returns whose the key then is.
    pub async fn ask_registry(
        &self,
        map: &Map,
        key: Key,
        kind: ClaimKind,
        action: RegistryAction,
    ) -> Result<Option<Fingerprint>> {
        let shard = map.world.grid.home(key);
        let request = RegistryRequest { shard, key: kind.entry(key), action };
        let mut writer = map.placement(shard).writer;
        match self.ask_writer(shard, Ask::Registry(request), &mut writer).await? {
            Outcome::Committed(found) => Ok(Fingerprint::of_outcome(&found)),
            _ => Err(Error::Failed(format!("shard {shard} does not say whose the key {key} is"))),
        }
    }
}
