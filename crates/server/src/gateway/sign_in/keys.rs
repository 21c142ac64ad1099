//! The keys that verify credentials. They are replaced together when the secrets file changes.

use crate::access::{derive_key, fingerprint};
use anyhow::{Context, Result, ensure};
use jsonwebtoken::DecodingKey;
use ring::hmac;

/// Tells keys apart, so that the connections which a key let in can be closed when it is removed.
#[derive(Clone, Copy, PartialEq)]
pub struct KeyId([u8; 8]);

impl KeyId {
    pub fn of(secret: &str, purpose: &str) -> Self {
        Self(*derive_key(secret, purpose).as_ref().first_chunk().expect("a tag has 32 bytes"))
    }
}

pub struct Keys {
    /// Never empty. The first signs guests' credentials.
    pub guests: Vec<(KeyId, hmac::Key)>,
    /// The ids of their secrets, which an operator may be shown.
    pub signing_ids: Vec<u32>,
    /// The keys of resume tokens, in the same order. Leaked secrets have none.
    pub seals: Vec<[u8; 16]>,
    pub jwt_secrets: Vec<(KeyId, DecodingKey)>,
    pub jwt_public_keys: Vec<(KeyId, DecodingKey)>,
}

impl Keys {
    /// `public_keys` are in PEM.
    pub fn new(
        signing_secrets: &[String],
        leaked: &[String],
        jwt_secrets: &[String],
        public_keys: &[String],
    ) -> Result<Self> {
        let guest = |secret: &String| {
            (
                KeyId::of(secret, "guest key id"),
                hmac::Key::new(hmac::HMAC_SHA256, derive_key(secret, "guests").as_ref()),
            )
        };
        let seal = |secret: &String| {
            *derive_key(secret, "resume tokens").as_ref().first_chunk().expect("a tag has 32 bytes")
        };
        let shared =
            |secret: &String| (KeyId::of(secret, "JWT key id"), DecodingKey::from_secret(secret.as_bytes()));
        Ok(Self {
            guests: signing_secrets.iter().chain(leaked).map(guest).collect(),
            signing_ids: signing_secrets
                .iter()
                .chain(leaked)
                .map(|it| fingerprint(it, "guests' secret id"))
                .collect(),
            seals: signing_secrets.iter().map(seal).collect(),
            jwt_secrets: jwt_secrets.iter().filter(|secret| !secret.is_empty()).map(shared).collect(),
            jwt_public_keys: public_keys.iter().map(|pem| public_key(pem)).collect::<Result<_>>()?,
        })
    }

    /// Whether the first signing secret is the one that the world has on record.
    pub fn may_sign(&self, recorded: Option<u32>) -> bool {
        recorded == Some(self.signing_ids[0])
    }

    pub fn has(&self, key: KeyId) -> bool {
        let mut of_jwts = self.jwt_secrets.iter().chain(&self.jwt_public_keys);
        self.guests.iter().any(|(id, _)| *id == key) || of_jwts.any(|(id, _)| *id == key)
    }
}

pub fn public_key(pem: &str) -> Result<(KeyId, DecodingKey)> {
    ensure!(
        pem.matches("-----BEGIN ").count() <= 1,
        "a `jwt-public-key` holds one key: list several under that name in a --secrets-file"
    );
    Ok((KeyId::of(pem.trim(), "JWT key id"), read_public_key(pem.as_bytes())?))
}

fn read_public_key(pem: &[u8]) -> Result<DecodingKey> {
    DecodingKey::from_rsa_pem(pem)
        .or_else(|_| DecodingKey::from_ec_pem(pem))
        .or_else(|_| DecodingKey::from_ed_pem(pem))
        .context("the `jwt-public-key` is not an RSA, ECDSA or Ed25519 public key in PEM")
}

#[test]
fn a_second_public_key_in_one_text_is_not_ignored() {
    let [one, other] = [(); 2].map(|()| rcgen::KeyPair::generate().unwrap().public_key_pem());
    let keys = |public: &[String]| Keys::new(&["secret".into()], &[], &[], public);
    assert!(keys(&[format!("{one}{other}")]).is_err());
    assert!(keys(&[one, other]).is_ok());
}
