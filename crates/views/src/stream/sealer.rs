//! Encrypts and authenticates the part of a token that only gateways may read.

use crate::plan::Plan;
use aes_gcm_siv::aead::{Aead, AeadInOut, KeyInit, Payload};
use aes_gcm_siv::{Aes128GcmSiv, Nonce};
use siphasher::sip::{SipHasher13, SipHasher24};
use std::hash::Hasher;
use zonedb_model::{Frontier, HistoryId, Key, codec};
use zonedb_protocol::{FRONTIER_TAG_BYTES, Subscription};

/// The keys that protect tokens. They are the same on every gateway of a cluster.
pub struct TokenKeys {
    pub secret: [u8; 16],
    /// Tells these keys from those of another secret.
    pub(super) id: u32,
    /// Whether plans' fingerprints are made with that secret.
    has_fingerprints: bool,
    cipher: Aes128GcmSiv,
    frontier: [u8; 16],
    admission: [u8; 16],
    subscription: [u8; 16],
}

impl TokenKeys {
    /// Derives the keys from one secret. `configured` is the one that the gateway was started with.
    pub fn new(secret: &[u8; 16], configured: &[u8; 16]) -> Self {
        let derive =
            |purpose: &[u8]| siphasher::sip128::SipHasher24::new_with_key(secret).hash(purpose).as_bytes();
        Self {
            secret: *secret,
            id: u128::from_le_bytes(derive(b"id")) as u32,
            has_fingerprints: secret == configured,
            admission: derive(b"admission"),
            subscription: derive(b"subscription"),
            frontier: derive(b"frontier"),
            // The label changes with the layout of the token state, so that no other layout is ever opened.
            cipher: Aes128GcmSiv::new(&derive(b"token state 4").into()),
        }
    }

    /// Authenticates the positions of a frontier as following the seal with this id.
    pub(super) fn tag_frontier(&self, seal_id: u64, frontier: &Frontier) -> u64 {
        let mut hasher = SipHasher24::new_with_key(&self.frontier);
        hasher.write_u64(seal_id.to_le());
        frontier.iter().for_each(|(_, position)| hasher.write_u64(position.0.to_le()));
        hasher.finish()
    }

    /// Authenticates what a gateway tells an edge of a client's admission.
    pub fn tag_admission(&self, bytes: &[u8]) -> u64 {
        SipHasher24::new_with_key(&self.admission).hash(bytes)
    }

    /// That of a plan's meaning.
    #[inline]
    pub(super) fn fingerprint(&self, plan: &Plan) -> [u8; 8] {
        match self.has_fingerprints {
            true => plan.meaning.fingerprint,
            false => SipHasher13::new_with_key(&self.secret).hash(&plan.meaning.bytes),
        }
        .to_le_bytes()
    }

    /// That of a query's name and arguments. It tells a query that the game has changed from one that a client has.
    pub(super) fn checksum(&self, subscription: &Subscription, scratch: &mut Vec<u8>) -> [u8; 8] {
        scratch.clear();
        codec::append(subscription, scratch);
        SipHasher13::new_with_key(&self.subscription).hash(scratch).to_le_bytes()
    }
}

/// Makes and opens the seals of one caller's tokens.
///
/// A seal is the encrypted token state and a frontier tag.
#[derive(Clone, Copy)]
pub struct Sealer<'a> {
    pub keys: &'a TokenKeys,
    pub history: HistoryId,
    pub caller: Key,
    /// The date for new seals, in seconds by the nodes' clocks. Release 0.5 cannot open a seal that has one.
    pub date: Option<u32>,
}

impl<'a> Sealer<'a> {
    /// Returns the nonce and the associated data. The cipher lets a nonce be used again, so gateways need no counters.
    fn context(&self) -> (Nonce, [u8; 8]) {
        let mut nonce = [0; 12];
        nonce[..8].copy_from_slice(&self.caller.0.to_le_bytes());
        (nonce.into(), self.history.0.to_le_bytes())
    }

    /// Returns the plaintext of a seal that is authentic, and whose frontier tag is that of `frontier`.
    pub(super) fn decrypt(&self, frontier: &Frontier, seal: &[u8]) -> Option<Vec<u8>> {
        let (ciphertext, tag) = seal.split_last_chunk::<FRONTIER_TAG_BYTES>()?;
        if u64::from_le_bytes(*tag) != self.keys.tag_frontier(seal_id(ciphertext)?, frontier) {
            return None;
        }
        let (nonce, aad) = self.context();
        self.keys.cipher.decrypt(&nonce, Payload { msg: ciphertext, aad: &aad }).ok()
    }

    /// Seals any bytes as a token state, as a forger with a leaked secret could. Only fuzzers use it.
    #[doc(hidden)]
    pub fn forge(&self, frontier: &Frontier, plaintext: &[u8]) -> Vec<u8> {
        self.seal(frontier, plaintext.to_vec()).1
    }

    /// Turns a token state into a seal, and returns that after its id.
    pub(super) fn seal(&self, frontier: &Frontier, mut bytes: Vec<u8>) -> (u64, Vec<u8>) {
        let (nonce, aad) = self.context();
        let outcome = self.keys.cipher.encrypt_in_place(&nonce, &aad, &mut bytes);
        outcome.expect("a token state is far below the cipher's limit");
        let id = seal_id(&bytes).expect("a seal ends with the cipher's tag");
        bytes.extend(self.keys.tag_frontier(id, frontier).to_le_bytes());
        (id, bytes)
    }
}

/// Half of the cipher's authentication tag, which comes last.
fn seal_id(ciphertext: &[u8]) -> Option<u64> {
    ciphertext.last_chunk().copied().map(u64::from_le_bytes)
}
