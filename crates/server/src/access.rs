//! The flags that say where a cluster is and prove the right to talk to it.

use crate::secrets::{Secrets, SecretsFile, or_flag};
use anyhow::{Context, Result, ensure};
use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use ring::digest::{SHA256, digest};
use ring::hmac;
use std::net::SocketAddr;
use zonedb_format::Peer;
use zonedb_net::{Config, Encryption, Secret};

/// A shorter secret could be guessed from one recorded handshake.
pub const SECRET_BYTES_MIN: usize = 16;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Reaching the cluster")]
pub struct Access {
    /// Addresses of some of the cluster's nodes, separated by commas.
    #[arg(long, env = "ZONEDB_JOIN", value_delimiter = ',', value_name = "HOST:PORT")]
    pub join: Vec<String>,
    /// What nodes and gateways prove to each other that they know.
    #[arg(long, env = "ZONEDB_SECRET", hide_env_values = true)]
    pub secret: Option<String>,
    /// What an operator needs in order to publish, inspect or change the cluster.
    #[arg(long, env = "ZONEDB_ADMIN_TOKEN", hide_env_values = true, value_name = "TOKEN")]
    pub admin_token: Option<String>,
    #[command(flatten)]
    pub secrets_file: SecretsFile,
    /// Which connections to and between nodes use TLS: always, remote (all but loopback) or never.
    #[arg(long, env = "ZONEDB_ENCRYPT", default_value = "remote", value_name = "WHEN")]
    pub encrypt: Encryption,
}

impl Access {
    pub fn net_config(&self, me: Peer) -> Config {
        let (for_servers, for_operators, nobodys) = (self.clone(), self.clone(), zonedb_net::random_secret());
        // With a secret and no token nobody is an operator, rather than everybody.
        let lacking =
            if self.secrets(&self.secrets_file.current()) == [""] { String::new() } else { nobodys };
        let admin_tokens = move || match for_operators.admin_tokens() {
            tokens if tokens.is_empty() => vec![lacking.clone()],
            tokens => tokens,
        };
        Config {
            me,
            seeds: self.join.clone(),
            cluster_secret: Secret::rotating(move || {
                for_servers.secrets(&for_servers.secrets_file.current())
            }),
            admin_token: Secret::rotating(admin_tokens),
            encryption: self.encrypt,
            edge_links: Default::default(),
        }
    }

    /// The cluster's secrets, given what the secrets file holds. A cluster without one has the empty secret.
    pub fn secrets(&self, file: &Secrets) -> Vec<String> {
        or_flag(&file.secret, &Some(self.secret.clone().unwrap_or_default()))
    }

    /// The admin tokens that are in force now.
    pub fn admin_tokens(&self) -> Vec<String> {
        self.admin_tokens_in(&self.secrets_file.current())
    }

    /// Whether an HTTP request bears one of them.
    pub(crate) fn is_admin(&self, headers: &HeaderMap) -> bool {
        let given = headers.get(AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
        // Digests, so that how long a comparison takes says nothing about the token.
        let same = |a: &[u8], b: &[u8]| digest(&SHA256, a).as_ref() == digest(&SHA256, b).as_ref();
        let is_given =
            |token: &String| !token.is_empty() && given.is_some_and(|it| same(it, token.as_bytes()));
        self.admin_tokens().iter().any(is_given)
    }

    /// The admin tokens, given what the secrets file holds.
    pub fn admin_tokens_in(&self, file: &Secrets) -> Vec<String> {
        or_flag(&file.admin_token, &self.admin_token)
    }

    /// Tells the cluster's secrets from others. A fingerprint is too short to give its secret away.
    pub fn secret_fingerprints(&self) -> Vec<u32> {
        self.secrets(&self.secrets_file.current())
            .iter()
            .map(|it| fingerprint(it, "zonedb data folder"))
            .collect()
    }

    /// Only a server that nobody else can reach may go without secrets.
    pub fn check_for_listening(&self, address: SocketAddr) -> Result<()> {
        if address.ip().is_loopback() { Ok(()) } else { self.check_for_public(&address.to_string()) }
    }

    /// Fails unless the secrets are fit for a server that other machines reach at `address`.
    pub fn check_for_public(&self, address: &str) -> Result<()> {
        let are_strong = |secrets: Vec<String>| is_strong(secrets.first().map(String::as_str));
        ensure!(
            are_strong(self.secrets(&self.secrets_file.current())) && are_strong(self.admin_tokens()),
            "other machines can reach {address}, so it needs --secret and --admin-token (or ZONEDB_SECRET and \
             ZONEDB_ADMIN_TOKEN), each of {SECRET_BYTES_MIN} characters or more and the same on every server. \
             `openssl rand -hex 16` makes one"
        );
        Ok(())
    }
}

/// Whether a secret is long enough for a server that other machines can reach.
pub fn is_strong(secret: Option<&str>) -> bool {
    secret.is_some_and(|text| text.len() >= SECRET_BYTES_MIN)
}

/// Tells a secret from others, and is too short to give it away.
pub fn fingerprint(secret: &str, purpose: &str) -> u32 {
    u32::from_le_bytes(*derive_key(secret, purpose).as_ref().first_chunk().expect("a tag has 32 bytes"))
}

/// Reads a fingerprint as errors print it.
pub fn secret_id(text: &str) -> Result<u32> {
    u32::from_str_radix(text, 16).context("it has eight hexadecimal digits")
}

/// A key that is the same wherever the secret is, and of no use for any other purpose.
pub fn derive_key(secret: &str, purpose: &str) -> hmac::Tag {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes()), purpose.as_bytes())
}

/// The secret of a server's TLS session tickets. It is empty, which means a random one, if `secret` could be guessed.
pub fn ticket_secret(secret: &str) -> Vec<u8> {
    if is_strong(Some(secret)) { derive_key(secret, "TLS tickets").as_ref().to_vec() } else { Vec::new() }
}

#[test]
fn no_ticket_key_is_derived_from_a_secret_that_anybody_knows() {
    assert!(ticket_secret("").is_empty() && !ticket_secret("a secret that is long enough").is_empty());
}
