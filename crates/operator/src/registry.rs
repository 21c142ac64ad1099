//! Claiming keys on behalf of accounts that have yet to sign in.

use crate::{Error, Operator, Result};
use zonedb_format::map::Map;
use zonedb_format::registry::{
    ClaimKind, Fingerprint, RegistryAction, RegistryRequest, SIGNING_SECRET, SOLE_ISSUER,
};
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
        self.ask_registry_of(
            map,
            RegistryRequest { shard: map.world.grid.home(key), key: kind.entry(key), action },
        )
        .await
    }

    /// Lets each unclaimed key go to the first issuer's user who asks for it, whatever rows it has.
    pub async fn declare_sole_issuer(&self, map: &Map) -> Result<()> {
        for shard in map.world.grid.shards() {
            let action = RegistryAction::Set(Fingerprint([0; 16]));
            self.ask_registry_of(map, RegistryRequest { shard, key: SOLE_ISSUER, action }).await?;
        }
        Ok(())
    }

    /// Records which secret has signed an exported world's guests. Returns false if this world's guests have another.
    pub async fn take_over_signing_secret(&self, map: &Map, id: u32) -> Result<bool> {
        let secret = Fingerprint::of_secret(id);
        let action = RegistryAction::Claim(secret);
        let request = RegistryRequest { shard: zonedb_model::ShardId(0), key: SIGNING_SECRET, action };
        Ok(self.ask_registry_of(map, request).await?.is_none_or(|found| found == secret))
    }

    async fn ask_registry_of(&self, map: &Map, request: RegistryRequest) -> Result<Option<Fingerprint>> {
        let (shard, (_, key)) = (request.shard, ClaimKind::of_entry(request.key));
        let mut writer = map.placement(shard).writer;
        match self.ask_writer(shard, Ask::Registry(request), &mut writer).await? {
            Outcome::Committed(found) => Ok(Fingerprint::of_outcome(&found)),
            _ => Err(Error::Failed(format!("shard {shard} does not say whose the key {key} is"))),
        }
    }
}
