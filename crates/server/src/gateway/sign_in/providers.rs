//! The providers of sign-in, each with its own keys and rules.

use super::key_set::KeySet;
use super::keys::{KeyId, public_key};
use super::provided_keys::ProvidedKey;
use super::rules::{Roles, Rules, issuer_among};
use super::{Args, roles};
use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::{Map, Value};
use std::path::PathBuf;

/// One `--jwt-provider`.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
pub struct Settings {
    key_set: Option<String>,
    key_set_trust: Option<PathBuf>,
    public_key: Option<PathBuf>,
    audience: Option<Names>,
    issuer: Option<Names>,
    roles_claim: Option<String>,
}

#[derive(Clone, Deserialize)]
#[serde(untagged, expecting = "expected a string or a list of strings")]
enum Names {
    One(String),
    Many(Vec<String>),
}

fn listed(names: &Option<Names>) -> Vec<String> {
    match names {
        None => Vec::new(),
        Some(Names::One(name)) => vec![name.clone()],
        Some(Names::Many(names)) => names.clone(),
    }
}

/// Reads a `--jwt-provider`, which is an inline table of TOML.
pub fn settings(text: &str) -> Result<Settings, String> {
    let table = toml::de::ValueDeserializer::parse(text).and_then(Settings::deserialize);
    table.map_err(|error| {
        format!(r#"{}. Write a table, such as {{ key-set = "URL", audience = "APP" }}"#, error.message())
    })
}

pub struct Provider {
    keys: Source,
    pub rules: Rules,
}

enum Source {
    Followed(KeySet),
    Fixed(ProvidedKey),
}

impl Provider {
    /// One for each `--jwt-key-set`, with the rules of the other flags, and one for each `--jwt-provider`.
    pub fn all(args: &Args) -> Result<Vec<Self>> {
        ensure!(
            args.jwt_key_set.is_empty() || !args.jwt_audience.is_empty() || !args.jwt_issuer.is_empty(),
            "--jwt-key-set needs --jwt-audience, or the provider's tokens for any other app would do. If its tokens \
             have no `aud` and are all for your game, give --jwt-issuer instead"
        );
        ensure!(
            args.jwt_key_set_trust.is_none() || !args.jwt_key_set.is_empty(),
            "--jwt-key-set-trust needs --jwt-key-set"
        );
        let has_rivals = args.jwt_key_set.len() + args.jwt_provider.len() > 1;
        let of_flags = args.jwt_key_set.iter().map(|url| {
            let keys = Source::Followed(KeySet::follow(url.clone(), args.jwt_key_set_trust.as_deref())?);
            let shares_issuers = args.jwt_key_set.len() > 1;
            Ok(Self { keys, rules: Rules { shares_issuers, has_rivals, ..Rules::of_flags(args) } })
        });
        let of_tables = args.jwt_provider.iter().zip(1..).map(|(settings, number): (_, u32)| {
            Self::new(settings, has_rivals).with_context(|| format!("in `jwt-provider` number {number}"))
        });
        of_flags.chain(of_tables).collect()
    }

    fn new(settings: &Settings, has_rivals: bool) -> Result<Self> {
        let (audiences, issuers) = (listed(&settings.audience), listed(&settings.issuer));
        let claim = settings.roles_claim.as_deref().map(roles::claim_name).transpose();
        let roles =
            claim.map_err(anyhow::Error::msg).context("`roles-claim`")?.map_or(Roles::Nowhere, Roles::Named);
        let keys = match (&settings.key_set, &settings.public_key) {
            (Some(url), None) => {
                ensure!(
                    !audiences.is_empty() || !issuers.is_empty(),
                    "give an `audience`, or the provider's tokens for any other app would do. If its tokens have no \
                     `aud` and are all for your game, give an `issuer` instead"
                );
                Source::Followed(KeySet::follow(url.clone(), settings.key_set_trust.as_deref())?)
            }
            (None, Some(path)) => {
                ensure!(
                    !issuers.is_empty(),
                    "a `public-key` needs an `issuer`, for whose users it may speak"
                );
                ensure!(settings.key_set_trust.is_none(), "`key-set-trust` needs `key-set`");
                let pem = std::fs::read_to_string(path)
                    .with_context(|| format!("cannot read {}", path.display()))?;
                let (id, key) = public_key(&pem)?;
                Source::Fixed(ProvidedKey { kid: None, id, key, issuer: None })
            }
            _ => bail!("give either a `key-set` or a `public-key`"),
        };
        Ok(Self { keys, rules: Rules { audiences, issuers, shares_issuers: false, has_rivals, roles } })
    }

    pub fn key_set(&self) -> Option<&KeySet> {
        match &self.keys {
            Source::Followed(key_set) => Some(key_set),
            Source::Fixed(_) => None,
        }
    }

    /// The number of the last fetch that succeeded, and the keys that are known.
    pub fn listed(&self) -> (u64, Vec<KeyId>) {
        match &self.keys {
            Source::Followed(key_set) => key_set.listed(),
            Source::Fixed(key) => (0, vec![key.id]),
        }
    }

    /// Whether its keys have never been fetched.
    pub fn is_awaited(&self) -> bool {
        self.key_set().is_some_and(|key_set| key_set.listed().0 == 0)
    }

    /// The keys that a JWT with this `kid` may be signed with.
    pub fn candidates(&self, kid: Option<&str>) -> Vec<ProvidedKey> {
        match &self.keys {
            Source::Followed(key_set) => key_set.candidates(kid),
            Source::Fixed(key) => vec![key.clone()],
        }
    }

    /// Whether a token with these claims could be this provider's. It only chooses whose keys to try and to fetch
    /// again, so that one provider's outage or slowness decides nothing about another's users.
    pub fn may_have_issued(&self, stated: &Map<String, Value>) -> bool {
        let Rules { issuers, shares_issuers, has_rivals, .. } = &self.rules;
        let named = self.key_set().and_then(KeySet::issuer).filter(|_| issuers.is_empty() || *shares_issuers);
        let allows = |allowed: &[String]| allowed.is_empty() || issuer_among(allowed, stated).is_ok();
        !has_rivals || allows(issuers) && allows(named.as_slice())
    }
}
