//! Signs and verifies guests' credentials, and proves to a client that this world has issued one.

use super::keys::Keys;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use ring::hmac;
use std::collections::BTreeSet;
use zonedb_format::registry::GUEST_KEYS;
use zonedb_model::{Key, SessionId};
use zonedb_protocol::guests::{Challenge, DISOWNED, EARLIER_HOMES, GUEST_PREFIX, Prover, address};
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

/// The [`address`] of each gateway's own URL, as far as one gateway knows. The map drops a gateway that is down.
pub struct GatewayUrls {
    /// This gateway may serve before it is on the map.
    own: String,
    present: BTreeSet<String>,
    /// Those that have been on the map since this gateway started. A stranger may answer at one that has left it.
    seen: BTreeSet<String>,
    map_version: u64,
}

impl GatewayUrls {
    pub fn new(own_url: &str) -> Self {
        let own = address(own_url);
        let present = BTreeSet::from([own.clone()]);
        Self { own, seen: present.clone(), present, map_version: 0 }
    }

    /// Takes the URLs that are on the map.
    pub fn update<'a>(&mut self, map_version: u64, urls: impl Iterator<Item = &'a str>) {
        if std::mem::replace(&mut self.map_version, map_version) != map_version {
            // The threads of a gateway share one URL, which is hashed once.
            self.present = BTreeSet::from_iter(urls).into_iter().map(address).collect();
            self.present.insert(self.own.clone());
            self.seen.extend(self.present.iter().cloned());
        }
    }
}

/// The world's URLs, as its operator has given them.
#[derive(Clone, Copy)]
pub struct Listed<'a> {
    pub urls: &'a [String],
    /// The operator has said that guests have played nowhere else. No list shows that by itself.
    pub is_complete: bool,
}

/// Gives a proof for each signing secret, since only the client knows which has signed its credential.
///
/// The world's own URLs are those that its operator has listed, and those of its `gateways`.
pub fn answer(
    challenge: Challenge,
    session: SessionId,
    (Listed { urls, is_complete }, gateways): (Listed, &GatewayUrls),
    keys: &Keys,
) -> Result<String, Error> {
    if challenge.url.len().max(challenge.homes.len()) > URL_BYTES_MAX {
        let why = format!("a guest's URL and its homes may each have at most {URL_BYTES_MAX} bytes");
        return Err(Error::new(ErrorCode::Protocol, why));
    }
    let (dialled, listed) =
        (address(challenge.url), BTreeSet::from_iter(urls.iter().map(|url| address(url))));
    if !listed.is_empty() && !listed.contains(&dialled) {
        return Err(Error::new(ErrorCode::Forbidden, "this URL is not among the world's --guest-url"));
    }
    let is_own = |home: &str| home == EARLIER_HOMES || listed.contains(home) || gateways.seen.contains(home);
    let (is_away, has_own_home) = (!challenge.homes.is_empty(), challenge.homes.split(',').any(is_own));
    let has_moved = has_own_home && (listed.contains(&dialled) || gateways.present.contains(&dialled));
    let mut words = vec![prover(keys).to_string()];
    // The player would begin again. An unknown home may be a stranger's, but also a gateway that is down, another realm or an
    // old address.
    words.extend((is_away && !has_own_home && is_complete).then(|| DISOWNED.into()));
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
        let answer = answer(
            challenge,
            SessionId(1),
            (Listed { urls: &own, is_complete: false }, &tests::after(&[&[url]])),
            &keys,
        );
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

#[cfg(test)]
mod tests {
    use super::*;

    /// What a gateway knows after these maps. Its own URL is `ws://a`.
    pub fn after(maps: &[&[&str]]) -> GatewayUrls {
        let mut gateways = GatewayUrls::new("ws://a");
        for (version, urls) in (1..).zip(maps) {
            gateways.update(version, urls.iter().copied());
        }
        gateways
    }

    fn verdict(homes: &str, url: &str, listed: &[&str], maps: &[&[&str]]) -> &'static str {
        verdict_if(false, homes, url, listed, maps)
    }

    fn verdict_if(
        is_complete: bool,
        homes: &str,
        url: &str,
        listed: &[&str],
        maps: &[&[&str]],
    ) -> &'static str {
        let (keys, guest) = (Keys::new(&["key".into()], &[], &[], &[]).unwrap(), Key(GUEST_KEYS.start));
        let challenge = Challenge { unsigned: &format!("guest.{guest}."), homes, url };
        let urls = &Vec::from_iter(listed.iter().map(|url| url.to_string()));
        let words =
            answer(challenge, SessionId(1), (Listed { urls, is_complete }, &after(maps)), &keys).unwrap();
        match words.contains(&challenge.proof_of_move(SessionId(1), &credential(guest, &keys.guests[0].1))) {
            true => "moved",
            false if words.contains(DISOWNED) => "disowned",
            false => "refused",
        }
    }

    /// The bug latch-4.
    #[test]
    fn a_gateway_that_is_down_costs_none_of_its_guests() {
        let (home, public) = (&address("ws://b"), "ws://public");
        let one_has_left: &[&[&str]] = &[&["ws://a", "ws://b"], &["ws://a"]];
        assert_eq!(verdict(home, public, &[public], one_has_left), "moved");
        assert_eq!(verdict(home, "ws://a", &[], one_has_left), "moved");
        assert_eq!(verdict(&address("ws://a"), "ws://b", &[], one_has_left), "refused");
        assert_eq!(verdict(home, public, &[public], &[&["ws://a"]]), "refused");
        assert_eq!(verdict(home, public, &[public], &[]), "refused");
    }

    /// The bugs latch-4 and latch-7. What a new guest played would be out of reach once the home is known.
    #[test]
    fn only_the_operators_word_disowns_a_guest() {
        let (home, own, both) = (&address("ws://b"), &["ws://a"][..], &["ws://a", "ws://b"][..]);
        assert_eq!(verdict(home, "ws://a", own, &[own]), "refused");
        assert_eq!(verdict_if(true, home, "ws://a", own, &[own]), "disowned");
        for is_complete in [false, true] {
            assert_eq!(verdict_if(is_complete, home, "ws://a", own, &[both]), "moved");
            assert_eq!(verdict_if(is_complete, home, "ws://a", both, &[own]), "moved");
            assert_eq!(verdict_if(is_complete, EARLIER_HOMES, "ws://a", own, &[own]), "moved");
        }
    }

    /// The bug latch-7.
    #[test]
    fn a_guest_with_earlier_homes_may_go_to_any_url_of_the_world_and_to_no_other() {
        let homes = &format!("{EARLIER_HOMES},{}", address("ws://another-realm"));
        assert_eq!(verdict(homes, "ws://a", &["ws://a"], &[&["ws://a"]]), "moved");
        assert_eq!(verdict(homes, "ws://a", &[], &[&["ws://a"]]), "moved");
        assert_eq!(verdict(homes, "ws://relay", &[], &[&["ws://a"]]), "refused");
    }
}
