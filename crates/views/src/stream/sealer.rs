//! Encrypts and authenticates the part of a token that only gateways may read.

use crate::plan::Plan;
use aes_gcm_siv::aead::{Aead, KeyInit, Payload};
use aes_gcm_siv::{Aes128GcmSiv, Nonce};
use serde::Serialize;
use siphasher::sip::{SipHasher13, SipHasher24};
use std::hash::Hasher;
use zonedb_model::{Frontier, HistoryId, Key, codec};
use zonedb_protocol::FRONTIER_TAG_BYTES;

/// The first byte of a seal without a frontier tag, which only gateways of release 0.3 make.
const UNTAGGED: u8 = 0;
const TAGGED: u8 = 1;
/// It is tagged, and its horizon tells the time of the sealed frontier. Release 0.3 takes it for merely tagged.
pub const DATED: u8 = 2;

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
            frontier: derive(b"frontier"),
            // The label changes with the layout of the token state, so that no other layout is ever opened.
            cipher: Aes128GcmSiv::new(&derive(b"token state 3").into()),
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

    /// Those of a plan's definition and of its meaning.
    #[inline]
    pub(super) fn fingerprints(&self, plan: &Plan) -> [[u8; 8]; 2] {
        let fingerprints = [&plan.definition, &plan.meaning].map(|it| match self.has_fingerprints {
            true => it.fingerprint,
            false => SipHasher13::new_with_key(&self.secret).hash(&it.bytes),
        });
        fingerprints.map(u64::to_le_bytes)
    }
}

/// Makes and opens the seals of one caller's tokens.
///
/// A seal is a byte that tells its kind, the encrypted token state, and a frontier tag.
#[derive(Clone, Copy)]
pub struct Sealer<'a> {
    pub keys: &'a TokenKeys,
    pub history: HistoryId,
    pub caller: Key,
}

impl<'a> Sealer<'a> {
    /// Returns the nonce and the associated data. The cipher lets a nonce be used again, so gateways need no counters.
    fn context(&self, kind: u8) -> (Nonce, [u8; 8]) {
        let mut nonce = [kind; 12];
        nonce[..8].copy_from_slice(&self.caller.0.to_le_bytes());
        (nonce.into(), self.history.0.to_le_bytes())
    }

    /// Returns the plaintext of a seal that is authentic, and whose frontier tag, if it has one, is that of `frontier`.
    pub(super) fn decrypt(&self, frontier: &Frontier, seal: &[u8]) -> Option<Vec<u8>> {
        let (&kind, mut ciphertext) = seal.split_first()?;
        if kind != UNTAGGED {
            let tag;
            (ciphertext, tag) = ciphertext.split_last_chunk::<FRONTIER_TAG_BYTES>()?;
            if u64::from_le_bytes(*tag) != self.keys.tag_frontier(seal_id(ciphertext)?, frontier) {
                return None;
            }
        }
        let (nonce, aad) = self.context(kind);
        self.keys.cipher.decrypt(&nonce, Payload { msg: ciphertext, aad: &aad }).ok()
    }

    /// Seals any bytes as a token state, as a forger with a leaked secret could. Only fuzzers use it.
    #[doc(hidden)]
    pub fn forge(&self, plaintext: &[u8]) -> Vec<u8> {
        let (nonce, aad) = self.context(UNTAGGED);
        let ciphertext = self.keys.cipher.encrypt(&nonce, Payload { msg: plaintext, aad: &aad });
        [vec![UNTAGGED], ciphertext.expect("an input is far below the cipher's limit")].concat()
    }

    pub(super) fn encrypt(&self, state: &impl Serialize, is_dated: bool, out: &mut Vec<u8>) {
        let kind = if is_dated { DATED } else { TAGGED };
        let (nonce, aad) = self.context(kind);
        out.clear();
        codec::append(state, out);
        let ciphertext = self.keys.cipher.encrypt(&nonce, Payload { msg: out, aad: &aad });
        out.clear();
        out.push(kind);
        out.extend(ciphertext.expect("a token state is far below the cipher's limit"));
    }
}

/// Half of the cipher's authentication tag, which comes last.
pub(super) fn seal_id(ciphertext: &[u8]) -> Option<u64> {
    ciphertext.last_chunk().copied().map(u64::from_le_bytes)
}
