//! An OIDC provider's keys, kept fresh by a thread of their own, so that no sign-in waits for the web.
//!
//! While the provider cannot be reached, the last keys stay in use.

use super::keys::KeyId;
use super::unauthorized;
use crate::sockets::{crypto_provider, is_loopback};
use anyhow::{Context, Result, ensure};
use axum::http::Uri;
use jsonwebtoken::DecodingKey;
use jsonwebtoken::jwk::{AlgorithmParameters, Jwk};
use serde_json::Value;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use ureq::tls::{PemItem, RootCerts, TlsConfig};
use zonedb_protocol::{Error, ErrorCode};

const REFRESH_EVERY: Duration = Duration::from_secs(600);
/// However many tokens name unknown keys, the provider is asked no more often.
const REFRESH_AT_MOST_EVERY: Duration = Duration::from_secs(5);
const FETCH_LIMIT: Duration = Duration::from_secs(10);

pub struct KeySet {
    fetched: Arc<Mutex<Option<Fetched>>>,
    refresh: SyncSender<()>,
}

struct Fetched {
    at: Instant,
    /// Which of the attempts to fetch them this was, from 1.
    number: u64,
    /// Each with the provider's name for it.
    keys: Vec<(Option<String>, (KeyId, DecodingKey))>,
}

impl KeySet {
    pub fn follow(url: String, trusted: Option<&Path>) -> Result<Self> {
        check_url(&url)?;
        let roots = trusted.map_or(Ok(RootCerts::WebPki), read_roots)?;
        let (fetched, (refresh, asked)) = (Arc::new(Mutex::new(None)), mpsc::sync_channel(1));
        let shared = fetched.clone();
        std::thread::spawn(move || {
            for number in 1.. {
                match fetch(&url, &roots, number) {
                    Ok(keys) => *shared.lock().expect("no holder of this lock panics") = Some(keys),
                    Err(error) => tracing::warn!(url, "cannot fetch the key set: {error:#}"),
                }
                std::thread::sleep(REFRESH_AT_MOST_EVERY);
                if asked.recv_timeout(REFRESH_EVERY) == Err(RecvTimeoutError::Disconnected) {
                    return;
                }
            }
        });
        Ok(Self { fetched, refresh })
    }

    /// The number of the last fetch that succeeded, and the keys that it brought.
    pub fn listed(&self) -> (u64, Vec<KeyId>) {
        let fetched = self.fetched.lock().expect("no holder of this lock panics");
        fetched
            .as_ref()
            .map(|it| (it.number, it.keys.iter().map(|(_, (id, _))| *id).collect()))
            .unwrap_or_default()
    }

    /// An unknown key may be one that the provider has just begun to use. Unless we have just looked, the
    /// client is told to try again.
    pub fn key(&self, id: Option<&str>) -> Result<(KeyId, DecodingKey), Error> {
        let fetched = self.fetched.lock().expect("no holder of this lock panics");
        let mut keys = fetched.iter().flat_map(|fetched| &fetched.keys);
        if let Some((_, key)) = keys.find(|(other, _)| other.as_deref() == id) {
            return Ok(key.clone());
        }
        if fetched.as_ref().is_some_and(|fetched| fetched.at.elapsed() < REFRESH_AT_MOST_EVERY) {
            return Err(unauthorized("the JWT is signed with a key that its provider does not list"));
        }
        let _ = self.refresh.try_send(());
        Err(Error::new(ErrorCode::Unavailable, "the gateway is fetching the provider's keys"))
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
    if let Some(url) = document["jwks_uri"].as_str() {
        document = get(url, roots)?;
    }
    let listed = document["keys"].as_array().context("it lists no `keys`")?;
    // A set may hold kinds of key that are of no use here, and a secret that is published is none.
    let keys = listed.iter().filter_map(|key| {
        let key: Jwk = serde_json::from_value(key.clone()).ok()?;
        let public = !matches!(key.algorithm, AlgorithmParameters::OctetKey(_));
        let id = KeyId::of(&serde_json::to_string(&key.algorithm).ok()?, "JWT key id");
        Some((key.common.key_id.clone(), (id, DecodingKey::from_jwk(&key).ok().filter(|_| public)?)))
    });
    Ok(Fetched { at: Instant::now(), number, keys: keys.collect() })
}

fn get(url: &str, roots: &RootCerts) -> Result<Value> {
    let https = check_url(url)?;
    let tls = TlsConfig::builder().unversioned_rustls_crypto_provider(crypto_provider());
    let tls = tls.root_certs(roots.clone()).build();
    let config =
        ureq::Agent::config_builder().tls_config(tls).https_only(https).timeout_global(Some(FETCH_LIMIT));
    let request = config.build().new_agent().get(url);
    Ok(serde_json::from_slice(&request.call()?.body_mut().read_to_vec()?)?)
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
