//! An OIDC provider's keys, kept fresh by a thread of their own, so that no sign-in waits for the web.
//!
//! While the provider cannot be reached, the last keys stay in use.

use super::keys::KeyId;
use super::provided_keys::{self, ProvidedKey};
use super::unauthorized;
use crate::sockets::{crypto_provider, is_loopback};
use anyhow::{Context, Result, ensure};
use axum::http::Uri;
use serde_json::Value;
use std::collections::{HashMap, HashSet};
use std::hash::BuildHasher;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use ureq::tls::{PemItem, RootCerts, TlsConfig};
use zonedb_protocol::{Error, ErrorCode};

const REFRESH_EVERY: Duration = Duration::from_secs(600);
/// However many tokens name unknown keys, the provider is asked no more often. A fetch that fails is repeated after this.
const REFRESH_AT_MOST_EVERY: Duration = Duration::from_secs(5);
const FETCH_LIMIT: Duration = Duration::from_secs(10);
/// How long after it has signed with a key a provider may take to list it, as when a cache serves the list.
const LISTING_DELAY_MAX: Duration = Duration::from_secs(600);
/// Beyond this many, the unknown keys are forgotten. That only makes their clients try once more.
const MISSED_MAX: usize = 4096;

pub struct KeySet {
    url: String,
    fetched: Arc<Mutex<Option<Fetched>>>,
    /// How many attempts to fetch the keys have begun.
    begun: Arc<AtomicU64>,
    /// By the hash of an unknown key's name: how many attempts had begun when a token first named it.
    missed: Mutex<HashMap<u64, u64>>,
    refresh: SyncSender<()>,
}

struct Fetched {
    at: Instant,
    /// Which of the attempts to fetch them this was, from 1.
    number: u64,
    /// The issuer that the discovery document names.
    issuer: Option<String>,
    keys: Vec<ProvidedKey>,
    /// The names of these keys, and of all that were listed before.
    names: HashSet<String>,
}

impl KeySet {
    pub fn follow(url: String, trusted: Option<&Path>) -> Result<Self> {
        check_url(&url)?;
        let roots = trusted.map_or(Ok(RootCerts::WebPki), read_roots)?;
        let (key_set, asked) = Self::unfollowed(url.clone());
        let (shared, attempts) = (key_set.fetched.clone(), key_set.begun.clone());
        std::thread::spawn(move || {
            for number in 1.. {
                attempts.store(number, SeqCst);
                let wait = match fetch(&url, &roots, number) {
                    Ok(mut new) => {
                        let mut fetched = shared.lock().expect("no holder of this lock panics");
                        new.names.extend(fetched.take().into_iter().flat_map(|old: Fetched| old.names));
                        *fetched = Some(new);
                        REFRESH_EVERY - REFRESH_AT_MOST_EVERY
                    }
                    Err(error) => {
                        tracing::warn!(url, "cannot fetch the key set: {error:#}");
                        Duration::ZERO
                    }
                };
                std::thread::sleep(REFRESH_AT_MOST_EVERY);
                if asked.recv_timeout(wait) == Err(RecvTimeoutError::Disconnected) {
                    return;
                }
            }
        });
        Ok(key_set)
    }

    /// A key set that nobody fetches yet, and where it asks for a fetch.
    pub fn unfollowed(url: String) -> (Self, Receiver<()>) {
        let ((refresh, asked), (fetched, begun, missed)) = (mpsc::sync_channel(1), Default::default());
        (Self { url, fetched, begun, missed, refresh }, asked)
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    /// The number of the last fetch that succeeded, and the keys that it brought.
    pub fn listed(&self) -> (u64, Vec<KeyId>) {
        let fetched = self.fetched.lock().expect("no holder of this lock panics");
        fetched.as_ref().map(|it| (it.number, it.keys.iter().map(|key| key.id).collect())).unwrap_or_default()
    }

    /// The issuer that the provider has named, if it has been reached and has named one.
    pub fn issuer(&self) -> Option<String> {
        self.fetched.lock().expect("no holder of this lock panics").as_ref()?.issuer.clone()
    }

    /// The keys that a JWT with this `kid` may be signed with. Either side may leave the name out.
    pub fn candidates(&self, kid: Option<&str>) -> Vec<ProvidedKey> {
        let fetched = self.fetched.lock().expect("no holder of this lock panics");
        let keys = fetched.iter().flat_map(|fetched| &fetched.keys);
        keys.filter(|key| key.kid.as_deref().zip(kid).is_none_or(|(one, other)| one == other))
            .cloned()
            .collect()
    }

    /// Whether a token that was issued at this time may have a key whose name the provider has yet to list.
    pub fn may_be_listed_soon(&self, kid: &str, issued: f64) -> bool {
        // This machine's clock will do, since it only chooses between two refusals.
        let age = jsonwebtoken::get_current_timestamp() as f64 - issued;
        let fetched = self.fetched.lock().expect("no holder of this lock panics");
        age.abs() < LISTING_DELAY_MAX.as_secs_f64()
            && fetched.as_ref().is_some_and(|it| !it.names.contains(kid))
    }

    /// Tells the client of such a token to try again, and fetches the keys for that.
    pub fn await_listing(&self) -> Error {
        let _ = self.refresh.try_send(());
        Error::new(ErrorCode::Unavailable, "the JWT is signed with a key that its provider does not list yet")
    }

    /// An unknown key may be one that the provider has just begun to use. The client is told to try again, unless
    /// we have just looked, and began to do so after a token had first named that key. `id` stands for the key.
    pub fn refuse_unknown(&self, id: Option<&str>) -> Error {
        let begun = self.note_missed(id);
        let fetched = self.fetched.lock().expect("no holder of this lock panics");
        if fetched.as_ref().is_some_and(|it| it.number > begun && it.at.elapsed() < REFRESH_AT_MOST_EVERY) {
            return unauthorized("the JWT is signed with a key that its provider does not list");
        }
        let _ = self.refresh.try_send(());
        Error::new(
            ErrorCode::Unavailable,
            "the gateway is fetching the provider's keys: if this lasts, its log says why",
        )
    }

    /// Returns how many attempts had begun when this key was first missed.
    fn note_missed(&self, id: Option<&str>) -> u64 {
        let mut missed = self.missed.lock().expect("no holder of this lock panics");
        if missed.len() >= MISSED_MAX {
            missed.clear();
        }
        let hash = missed.hasher().hash_one(id);
        *missed.entry(hash).or_insert(self.begun.load(SeqCst))
    }
}

fn read_roots(path: &Path) -> Result<RootCerts> {
    let pem = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let certificates = ureq::tls::parse_pem(&pem).filter_map(|item| match item {
        Ok(PemItem::Certificate(certificate)) => Some(certificate),
        _ => None,
    });
    let certificates: Vec<_> = certificates.collect();
    ensure!(!certificates.is_empty(), "{} has no certificate in PEM", path.display());
    Ok(RootCerts::new_with_certs(&certificates))
}

fn fetch(url: &str, roots: &RootCerts, number: u64) -> Result<Fetched> {
    let mut document = get(url, roots)?;
    let issuer: Option<String> =
        serde_json::from_value(document["issuer"].clone()).context("its `issuer` is not a string")?;
    if let Some(url) = document["jwks_uri"].as_str() {
        document = get(url, roots)?;
    }
    let keys = provided_keys::read(&document, issuer.as_deref())?;
    Ok(Fetched {
        at: Instant::now(),
        number,
        issuer,
        names: keys.iter().filter_map(|key| key.kid.clone()).collect(),
        keys,
    })
}

fn get(url: &str, roots: &RootCerts) -> Result<Value> {
    let https = check_url(url)?;
    let tls = TlsConfig::builder().unversioned_rustls_crypto_provider(crypto_provider());
    let tls = tls.root_certs(roots.clone()).build();
    let config =
        ureq::Agent::config_builder().tls_config(tls).https_only(https).timeout_global(Some(FETCH_LIMIT));
    let request = config.build().new_agent().get(url);
    let body = request.call().and_then(|mut response| response.body_mut().read_to_vec());
    serde_json::from_slice(&body.with_context(|| url.to_owned())?).with_context(|| {
        format!("{url} is not JSON: give the URL of a key set, or one that ends in /.well-known/openid-configuration")
    })
}

/// Returns whether it is https.
fn check_url(url: &str) -> Result<bool> {
    let uri: Uri = url.parse().with_context(|| format!("`{url}` is not a URL"))?;
    let https = uri.scheme_str() == Some("https");
    ensure!(
        https || uri.host().is_some_and(is_loopback),
        "a key set must come by https, and `{url}` does not"
    );
    Ok(https)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bug access-1961. The time of each fetch is set ahead, so that it stays fresh however slow the test is.
    #[test]
    fn a_key_is_refused_for_good_only_by_a_fetch_that_began_after_it_was_first_named() {
        let (set, asked) = KeySet::unfollowed(String::new());
        let begin = || set.begun.fetch_add(1, SeqCst);
        let end = || {
            let (at, number) = (Instant::now() + REFRESH_EVERY, set.begun.load(SeqCst));
            *set.fetched.lock().unwrap() =
                Some(Fetched { at, number, issuer: None, keys: Vec::new(), names: HashSet::new() });
        };
        let refusal = |id: &str| set.refuse_unknown(Some(id)).code;
        begin();
        end();
        assert_eq!([refusal("new"), refusal("new")], [ErrorCode::Unavailable; 2]);
        assert!(asked.try_recv().is_ok());
        begin();
        assert_eq!(refusal("newer"), ErrorCode::Unavailable);
        end();
        assert_eq!([refusal("new"), refusal("newer")], [ErrorCode::Unauthorized, ErrorCode::Unavailable]);
        (0..3 * MISSED_MAX).for_each(|made_up| _ = refusal(&made_up.to_string()));
        assert!(set.missed.lock().unwrap().len() <= MISSED_MAX);
    }
}
