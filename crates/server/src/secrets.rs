//! The secrets file, which a server reads again while it runs, so that secrets can be rotated.
//!
//! Each kind of secret is a list, and every entry is accepted. A rotation therefore adds the new secret on all servers,
//! and then removes the old one on all, and any two servers share a secret throughout.

use crate::access::{SECRET_BYTES_MIN, is_strong};
use crate::monitor::Monitor;
use anyhow::{Context, Result, anyhow, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock};
use std::time::Duration;
use zonedb_net::SECRETS_MAX;

const READ_EVERY: Duration = Duration::from_millis(500);

/// What a secrets file holds. A kind that it does not list is taken from the flag of the same name.
#[derive(Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct Secrets {
    /// The operator's own number for this edition of the file. Metrics show which edition each server has.
    pub version: u32,
    #[serde(deserialize_with = "one_or_more")]
    pub secret: Vec<String>,
    #[serde(deserialize_with = "one_or_more")]
    pub admin_token: Vec<String>,
    #[serde(deserialize_with = "one_or_more")]
    pub edge_secret: Vec<String>,
    #[serde(deserialize_with = "one_or_more")]
    pub signing_secret: Vec<String>,
    /// Former signing secrets, which still let their guests in, but are not believed for anything else.
    #[serde(deserialize_with = "one_or_more")]
    pub leaked_signing_secret: Vec<String>,
    #[serde(deserialize_with = "one_or_more")]
    pub jwt_secret: Vec<String>,
    /// Each is the text of a key in PEM.
    #[serde(deserialize_with = "one_or_more")]
    pub jwt_public_key: Vec<String>,
}

/// Which of a file's secrets a process uses. Several kinds of process may share one file.
#[derive(Clone, Copy, PartialEq)]
pub enum Uses {
    /// Every secret that the file lists.
    All,
    /// Only `secret` and `admin-token`.
    ClusterSecrets,
}

fn one_or_more<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<String>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "a secret is a string or a list of strings")]
    enum Listed {
        One(String),
        More(Vec<String>),
    }
    Ok(match Listed::deserialize(deserializer)? {
        Listed::One(secret) => vec![secret],
        Listed::More(secrets) => secrets,
    })
}

impl Secrets {
    fn read(path: &Path) -> Result<Self> {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let secrets: Self = parse_toml(path, &text)?;
        for (name, listed) in secrets.kinds() {
            ensure!(listed.len() <= SECRETS_MAX, "`{name}` may list {SECRETS_MAX} secrets at most");
            ensure!(
                listed.iter().all(|secret| is_strong(Some(secret))),
                "each `{name}` needs {SECRET_BYTES_MIN} characters or more. `openssl rand -hex 16` makes one"
            );
        }
        Ok(secrets)
    }

    /// Each kind's name, with its secrets.
    pub fn kinds(&self) -> [(&'static str, &[String]); 7] {
        [
            ("secret", &self.secret),
            ("admin-token", &self.admin_token),
            ("edge-secret", &self.edge_secret),
            ("signing-secret", &self.signing_secret),
            ("leaked-signing-secret", &self.leaked_signing_secret),
            ("jwt-secret", &self.jwt_secret),
            ("jwt-public-key", &self.jwt_public_key),
        ]
    }

    /// A file that is half written must not leave a server without a secret that it uses.
    fn check_follows(&self, earlier: &Self, uses: Uses) -> Result<()> {
        for ((name, now), (_, before)) in self.kinds().into_iter().zip(earlier.kinds()) {
            let is_used = uses == Uses::All && name != "leaked-signing-secret"
                || ["secret", "admin-token"].contains(&name);
            ensure!(
                !(is_used && now.is_empty()) || before.is_empty(),
                "`{name}` is gone, which takes a restart"
            );
        }
        Ok(())
    }
}

/// Parses the text of a file that may hold secrets. The library's own error would quote a line, and so print one.
pub fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T> {
    toml::from_str(text).map_err(|error| {
        let line = error.span().map_or(0, |span| text[..span.start].matches('\n').count()) + 1;
        // A complaint of the form "invalid type: integer `123`, expected a string" quotes the value.
        match error.message().rsplit_once(", expected ").filter(|(found, _)| found.starts_with("invalid ")) {
            Some((_, wanted)) => anyhow!("{}:{line}: invalid value, expected {wanted}", path.display()),
            None => anyhow!("{}:{line}: {}", path.display(), error.message()),
        }
    })
}

/// The secrets that the file lists of one kind or, if it lists none, the value of that kind's flag.
pub fn or_flag(listed: &[String], flag: &Option<String>) -> Vec<String> {
    if listed.is_empty() { flag.iter().cloned().collect() } else { listed.to_vec() }
}

/// The flag `--secrets-file`. Clones see the same reloads.
#[derive(Clone, clap::Args)]
pub struct SecretsFile {
    /// A TOML file of secrets, which override their flags. A server takes up changes to it within a second.
    #[arg(long, env = "ZONEDB_SECRETS_FILE", value_name = "FILE", value_parser = Loaded::new)]
    secrets_file: Option<Loaded>,
}

#[derive(Clone)]
struct Loaded {
    path: PathBuf,
    current: Arc<RwLock<Arc<Secrets>>>,
}

impl Loaded {
    fn new(path: &str) -> Result<Self, String> {
        let secrets = Secrets::read(path.as_ref()).map_err(|error| format!("{error:#}"))?;
        Ok(Self { path: path.into(), current: RwLock::new(secrets.into()).into() })
    }

    fn current(&self) -> Arc<Secrets> {
        self.current.read().expect("no holder of this lock panics").clone()
    }

    fn reload(&self, uses: Uses, accept: &mut impl FnMut(&Secrets) -> Result<()>) -> Result<()> {
        let (secrets, earlier) = (Secrets::read(&self.path)?, self.current());
        if secrets != *earlier {
            secrets.check_follows(&earlier, uses)?;
            accept(&secrets)?;
            let version = secrets.version;
            *self.current.write().expect("no holder of this lock panics") = secrets.into();
            tracing::info!(version, "using new secrets");
        }
        Ok(())
    }
}

impl SecretsFile {
    /// The secrets in force. Without a file, there are none.
    pub fn current(&self) -> Arc<Secrets> {
        self.secrets_file.as_ref().map(Loaded::current).unwrap_or_default()
    }

    /// Starts a thread that takes up each change of the file, unless the file is faulty or `accept` refuses it.
    pub fn follow(
        &self,
        monitor: Monitor,
        uses: Uses,
        mut accept: impl FnMut(&Secrets) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let Some(file) = self.secrets_file.clone() else { return Ok(()) };
        let follow = move || {
            let mut logged = None;
            loop {
                let failure = file.reload(uses, &mut accept).err().map(|error| format!("{error:#}"));
                if let Some(why) = failure.as_ref().filter(|_| failure != logged) {
                    tracing::warn!("keeping the old secrets: {why}");
                }
                let help = "1 while the secrets file is faulty, and the server keeps the secrets that it had";
                monitor.gauge("secrets_refused", help, u8::from(failure.is_some()).into());
                let help = "The `version` of the secrets file that is in force";
                monitor.gauge("secrets_version", help, file.current().version.into());
                logged = failure;
                std::thread::sleep(READ_EVERY);
            }
        };
        std::thread::Builder::new().name("secrets".into()).spawn(follow)?;
        Ok(())
    }
}

#[test]
fn a_secret_that_is_taken_for_a_value_of_the_wrong_type_is_not_printed() {
    let (path, secret) = (Path::new("file"), "1234567890123456789012");
    let in_config = parse_toml::<toml::Table>(path, &format!("secret = {secret}")).err();
    let in_secrets = parse_toml::<Secrets>(path, &format!("version = '{secret}'")).err();
    for error in [in_config, in_secrets].map(|error| error.unwrap().to_string()) {
        assert!(error.starts_with("file:1: ") && !error.contains(secret), "{error}");
    }
}
