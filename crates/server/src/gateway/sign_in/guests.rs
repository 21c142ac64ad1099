//! Signs and verifies guests' credentials, and proves to a client that this world has issued one.

use super::keys::Keys;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use ring::hmac;
use zonedb_format::registry::GUEST_KEYS;
use zonedb_model::{Key, SessionId};
use zonedb_protocol::guests::{Challenge, GUEST_PREFIX};
use zonedb_protocol::{Error, ErrorCode};

/// Anybody may send a challenge, and its URL is hashed once for each signing secret.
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

/// Gives a proof for each signing secret, since only the client knows which has signed its credential.
pub fn answer(challenge: Challenge, session: SessionId, own_urls: &[String], keys: &Keys) -> Error {
    if challenge.url.len() > URL_BYTES_MAX {
        return Error::new(
            ErrorCode::Protocol,
            format!("a guest's URL may have at most {URL_BYTES_MAX} bytes"),
        );
    }
    if !own_urls.is_empty() && !own_urls.iter().any(|own| is_under(challenge.url, own)) {
        return Error::new(ErrorCode::Forbidden, "this URL is not among the world's --guest-url");
    }
    let prove = |guest| {
        Vec::from_iter(keys.guests.iter().map(|(_, key)| challenge.proof(session, &credential(guest, key))))
    };
    Error::new(
        ErrorCode::Proof,
        parse(challenge.unsigned).map_or(Vec::new(), |(guest, _)| prove(guest)).join(" "),
    )
}

/// The texts are compared without parsing them, so that no client can read another host into a URL than this server does.
fn is_under(url: &str, own: &str) -> bool {
    let split = url.split_at_checked(own.len());
    split.is_some_and(|(start, rest)| {
        start.eq_ignore_ascii_case(own) && (rest.is_empty() || rest.starts_with(['/', '?']))
    })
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
    let (guest, own) = (Key(GUEST_KEYS.start), [url("wss://play.example/").unwrap()]);
    for (url, is_own) in [
        ("wss://play.example", true),
        ("wss://Play.example/eu?x", true),
        ("wss://play.example.other.example", false),
        ("wss://play.example@other.example", false),
        ("wss://other.example/wss://play.example", false),
    ] {
        let challenge = Challenge { unsigned: &format!("guest.{guest}."), url };
        let Error { code, message } = answer(challenge, SessionId(1), &own, &keys);
        assert_eq!(code, if is_own { ErrorCode::Proof } else { ErrorCode::Forbidden }, "{url}");
        for (_, key) in &keys.guests {
            assert_eq!(message.contains(&challenge.proof(SessionId(1), &credential(guest, key))), is_own);
        }
    }
}
