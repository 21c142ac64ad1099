//! Which key a JWT's subject asks for, and what the registry knows it by.

use ring::digest::{SHA256, digest};
use zonedb_format::registry::{Claimant, Fingerprint, HASHED_KEYS};
use zonedb_model::{Key, codec};

/// The key that a subject has unless another has claimed it. A number is its own key, and needs no claim.
pub fn key_of_subject(subject: &str) -> (Key, Option<Claimant>) {
    let is_own_key = |number: &u64| *number < HASHED_KEYS.start && number.to_string() == subject;
    if let Some(number) = subject.parse().ok().filter(is_own_key) {
        return (Key(number), None);
    }
    if is_oversized_number(subject) {
        static WARNING: std::sync::Once = std::sync::Once::new();
        WARNING.call_once(|| {
            tracing::warn!(
                "a JWT's `sub` is a number of 2^51 or more, such as a Steam id, so its player's key is a hash and not \
                 that number: take the key from `db.me` or `ctx.caller`, and the number from `ctx.claim(\"sub\")`"
            );
        });
    }
    let hash = digest(&SHA256, subject.as_bytes());
    let (words, _) = hash.as_ref().as_chunks();
    let count = HASHED_KEYS.end - HASHED_KEYS.start;
    let key = |word: usize| Key(HASHED_KEYS.start + u64::from_be_bytes(words[word]) % count);
    (key(0), Some(Claimant { fingerprint: fingerprint(hash.as_ref()), second_key: Some(key(1)) }))
}

/// An issuer is the same with and without `https://` and a last slash. Google, for one, spells its name in two ways.
pub fn plain_issuer(issuer: &str) -> &str {
    issuer.trim_start_matches("https://").trim_end_matches('/')
}

/// A subject is unique only within its issuer.
pub fn account_fingerprint(issuer: &str, subject: &str) -> Fingerprint {
    fingerprint(digest(&SHA256, &codec::encode(&(plain_issuer(issuer), subject))).as_ref())
}

/// That of a subject whom the gateway's own keys sign in without an issuer. No issuer's account is encoded alike.
pub fn nameless_fingerprint(subject: &str) -> Fingerprint {
    fingerprint(digest(&SHA256, &codec::encode(&("", "", subject))).as_ref())
}

fn fingerprint(hash: &[u8]) -> Fingerprint {
    Fingerprint(*hash.last_chunk().expect("a hash is 32 bytes"))
}

/// Whether a subject looks like a key, but is too large to be its own.
pub fn is_oversized_number(subject: &str) -> bool {
    subject.parse().is_ok_and(|number: u128| number >= HASHED_KEYS.start.into())
}

#[test]
fn only_the_plain_spelling_of_a_number_is_that_key() {
    let std::ops::Range { start, end } = HASHED_KEYS;
    assert_eq!(key_of_subject("7"), (Key(7), None));
    assert_eq!([start - 1, start].map(|it| is_oversized_number(&it.to_string())), [false, true]);
    for subject in ["07", "+7", "7 ", "alice", &start.to_string(), &end.to_string()] {
        assert!(HASHED_KEYS.contains(&key_of_subject(subject).0.0), "{subject}");
    }
}
