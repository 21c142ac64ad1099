//! The registry: for each hashed or random key, whose it is.
//!
//! A key is too short to tell all subjects apart, so its home records the fingerprint of the first one that asks for it.
//! That claim never moves and never changes, so whoever has learnt of one may rely on it for the rest of the history.
//! Two issuers may have the same subject, so the home records the first account that asks for the key in the same way.
//!
//! An account may have claimed its key while its issuer had no name. That claim stays, and the home also records its *heir*:
//! the first named issuer's account to which it has passed.
//!
//! An operator's claim is only *reserved* until a gateway has asked for it. Nobody relies on it yet, so it can be released.

use serde::{Deserialize, Serialize};
use std::ops::Range;
use zonedb_model::{HistoryId, Key, ShardId, Value};

/// The keys of subjects that are hashed. A subject that is a lower number is its own key.
pub const HASHED_KEYS: Range<u64> = 2 << 50..3 << 50;
/// The keys that are drawn for guests.
pub const GUEST_KEYS: Range<u64> = 3 << 50..4 << 50;
/// No row's key has this bit.
const ACCOUNT_BIT: u64 = 1 << 62;
const RESERVATION_BIT: u64 = 1 << 61;
/// Release 0.5 takes an entry with this bit for a guest's claim, which it keeps and does not export.
const HEIR_BIT: u64 = 1 << 60;
/// A zone has this entry once the operator has said that the world has had only one issuer. No claim is to this key.
pub const SOLE_ISSUER: Key = Key(1);
/// Shard 0 has the id of the secret that signs guests' credentials in this entry. No claim is to this key.
pub const SIGNING_SECRET: Key = Key(0);

/// The entry that is there for as long as the claim in this entry is only reserved.
pub fn reservation_of(entry: Key) -> Key {
    Key(entry.0 | RESERVATION_BIT)
}

/// What a claim to a key tells apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ClaimKind {
    /// The subjects that hash to the key.
    Subject,
    /// The accounts that several issuers have under the key's subject.
    Account,
    /// The named issuers' accounts that could inherit an account's claim that has no issuer's name.
    Heir,
}

impl ClaimKind {
    /// Where the registry has this kind of claim to a key.
    pub fn entry(self, key: Key) -> Key {
        match self {
            Self::Subject => key,
            Self::Account => Key(key.0 | ACCOUNT_BIT),
            Self::Heir => Key(key.0 | HEIR_BIT),
        }
    }

    /// The inverse of `entry`.
    pub fn of_entry(entry: Key) -> (Self, Key) {
        let kind = [Self::Account, Self::Heir].into_iter().find(|kind| kind.entry(entry) == entry);
        (kind.unwrap_or(Self::Subject), Key(entry.0 & !(ACCOUNT_BIT | HEIR_BIT)))
    }
}

/// Stands for a whole subject, or for one new guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint(pub [u8; 16]);

impl Fingerprint {
    /// What the entry [`SIGNING_SECRET`] holds for the secret with this id.
    pub fn of_secret(id: u32) -> Self {
        Self(u128::from(id).to_le_bytes())
    }

    /// The inverse of `of_secret`. A copy from another history holds no id.
    pub fn secret(self) -> Option<u32> {
        u128::from_le_bytes(self.0).try_into().ok()
    }

    /// What a copy of a claim holds. A restored world may have a copy without its claim, and must not believe it.
    pub fn in_history(self, history: HistoryId) -> Self {
        Self((u128::from_le_bytes(self.0) ^ u128::from(history.0)).to_le_bytes())
    }

    /// Reads the outcome of a [`RegistryRequest`].
    pub fn of_outcome(value: &Value) -> Option<Self> {
        let Value::Bytes(bytes) = value else { return None };
        bytes[..].try_into().ok().map(Self)
    }
}

/// A caller that may have its key only if the registry agrees.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Claimant {
    pub fingerprint: Fingerprint,
    /// The key that it gets if another has its first.
    pub second_key: Option<Key>,
}

/// One issuer's user, who may have its subject's key only if no other issuer's user has it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Account {
    /// Stands for the issuer together with the subject.
    pub fingerprint: Fingerprint,
    /// What stood for this user before its issuer had a name. A key that was claimed under that is this account's
    /// if it is the heir. Any title but [`Title::Unused`] makes it the heir of a claim that has none.
    pub former: Option<Fingerprint>,
    pub title: Title,
}

/// Which of the unclaimed keys an account may have. One that has rows may be another issuer's user's.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Title {
    /// One without a player's row, unless the world waits for a word on its issuers.
    Unused,
    /// Any, unless the world waits for that word.
    Unawaited,
    Any,
}

/// Its outcome is the fingerprint that the shard then has for the key, as bytes, or null. It may be sent again safely.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RegistryRequest {
    pub shard: ShardId,
    pub key: Key,
    pub action: RegistryAction,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum RegistryAction {
    Read,
    /// To the key's home. It records the fingerprint unless there is one.
    Claim(Fingerprint),
    /// The same, unless any table has a row of this key. That may be of a player from before there was a registry.
    /// Against an account only players' tables count, and none in a zone that has [`SOLE_ISSUER`].
    ClaimUnused(Fingerprint),
    /// It replaces what is there, and so is never sent to a claimed key's home.
    Set(Fingerprint),
    /// Like `Claim`, but the claim is only reserved until its owner claims it too.
    Reserve(Fingerprint),
    /// Removes this claim if it is only reserved. From the same version.
    Release(Fingerprint),
    /// Like `Claim`, unless nobody has the key.
    ClaimListed(Fingerprint),
}
