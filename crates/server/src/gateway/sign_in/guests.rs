//! Signs and verifies guests' credentials, and proves to a client that this world has issued one.

use super::keys::Keys;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use ring::hmac;
use zonedb_format::registry::GUEST_KEYS;
use zonedb_model::{Key, SessionId};
use zonedb_protocol::guests::{Challenge, DISOWNED, GUEST_PREFIX, Prover, address};
use zonedb_protocol::{Error, ErrorCode};

/// Anybody may send a challenge, and its URL and its homes are hashed for each signing secret.
const URL_BYTES_MAX: usize = 8 << 10;

pub fn credential(guest: Key, key: &hmac::Key) -> String {
    let signature = BASE64_URL_SAFE_NO_PAD.encode(hmac::sign(key, &guest.0.to_le_bytes()));
    format!("{GUEST_PREFIX}{guest}.{signature}")
}

/// Returns the guest, and the index of the key that has signed its credential.
pub fn verify(credential: &str, keys: &Keys) -> Option<(Key, usize)> {
    let (guest, signature) = parse(credential)?;
    let (message, signature) = (guest.0.to_le_bytes(), BASE64_URL_SAFE_NO_PAD.decode(signature).ok()?);
    Some((guest, keys.guests.iter().position(|(_, key)| hmac::verify(key, &message, &signature).is_ok())?))
}

fn parse(credential: &str) -> Option<(Key, &str)> {
    let (guest, signature) = credential.strip_prefix(GUEST_PREFIX)?.split_once('.')?;
    Some((Key(guest.parse().ok().filter(|key| GUEST_KEYS.contains(key))?), signature))
}

/// Stands for these secrets, in whatever order.
pub fn prover(keys: &Keys) -> Prover {
    Prover(keys.signing_ids.iter().fold(0, |sum, id| sum.wrapping_add(*id)))
}

/// Gives a proof for each signing secret, since only the client knows which has signed its credential.
///
/// The world's own URLs are those that its operator has `listed`, and those of its `gateways`.
pub fn answer<'a>(
    challenge: Challenge,
    session: SessionId,
    (listed, gateways): (&'a [String], impl Iterator<Item = &'a str> + Clone),
    keys: &Keys,
) -> Result<String, Error> {
    if challenge.url.len().max(challenge.homes.len()) > URL_BYTES_MAX {
        let why = format!("a guest's URL and its homes may each have at most {URL_BYTES_MAX} bytes");
        return Err(Error::new(ErrorCode::Protocol, why));
    }
    let dialled = address(challenge.url);
    let is_dialled = |url: &str| address(url) == dialled;
    if !listed.is_empty() && !listed.iter().any(|url| is_dialled(url)) {
        return Err(Error::new(ErrorCode::Forbidden, "this URL is not among the world's --guest-url"));
    }
    let (mut own, is_away) = (listed.iter().map(String::as_str).chain(gateways), !challenge.homes.is_empty());
    let has_own_home = is_away && challenge.has_home_among(own.clone());
    let has_moved = has_own_home && own.any(is_dialled);
    let mut words = vec![prover(keys).to_string()];
    // Without a list, the home may be a load balancer of which the gateways know nothing.
    words.extend((is_away && !has_own_home && !listed.is_empty()).then(|| DISOWNED.into()));
    if let Some((guest, _)) = parse(challenge.unsigned) {
        for credential in keys.guests.iter().map(|(_, key)| credential(guest, key)) {
            words.push(challenge.proof(session, &credential));
            words.extend(has_moved.then(|| challenge.proof_of_move(session, &credential)));
        }
    }
    Ok(words.join(" "))
}

/// Reads a `--guest-url`.
pub fn url(text: &str) -> Result<String, &'static str> {
    let text = text.trim_end_matches('/');
    match text.split_once("://") {
        Some(("ws" | "wss", _)) if !text.contains([',', ' ']) => Ok(text.into()),
        _ => Err("write one URL as clients do, such as wss://play.example.com"),
    }
}

#[test]
fn a_world_that_knows_its_urls_proves_itself_only_at_those() {
    let keys = Keys::new(&["new".into(), "old".into()], &["leaked".into()], &[], &[]).unwrap();
    let (guest, own) =
        (Key(GUEST_KEYS.start), ["wss://play.example/", "ws://host/ours"].map(|it| url(it).unwrap()));
    for (url, is_own) in [
        ("wss://play.example", true),
        ("wss://Play.example:443/?x", true),
        ("wss://play.example/eu", false),
        ("wss://play.example.other.example", false),
        ("wss://play.example@other.example", false),
        ("wss://other.example/wss://play.example", false),
        ("WS://HOST/ours/", true),
        ("ws://host/Ours", false),
        ("ws://host/ours/../theirs", false),
        ("ws://host/ours/%2e%2e/theirs", false),
        ("ws://host/ours\\..\\theirs", false),
    ] {
        let challenge = Challenge { unsigned: &format!("guest.{guest}."), homes: "", url };
        let answer = answer(challenge, SessionId(1), (&own, [url].into_iter()), &keys);
        assert_eq!(
            answer.as_ref().err().map(|it| it.code),
            (!is_own).then_some(ErrorCode::Forbidden),
            "{url}"
        );
        for (_, key) in &keys.guests {
            let proof = challenge.proof(SessionId(1), &credential(guest, key));
            assert_eq!(answer.as_ref().is_ok_and(|it| it.contains(&proof)), is_own);
        }
    }
}
