//! The providers of sign-in, each with its own keys and rules.

use super::key_set::KeySet;
use super::keys::{KeyId, public_key};
use super::provided_keys::{ProvidedKey, TENANT};
use super::rules::{Roles, Rules, issuer_among, with_tenant};
use super::subjects::plain_issuer;
use super::{Args, roles};
use crate::sockets::is_loopback;
use anyhow::{Context, Result, bail, ensure};
use axum::http::Uri;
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
    roles_organization: Option<Names>,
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

/// What Entra's addresses have in place of a tenant, for the documents that serve many.
const ANY_TENANT: [&str; 2] = ["common", "organizations"];

pub struct Provider {
    keys: Source,
    pub rules: Rules,
    /// Whether its rules are those of the `jwt-` flags, which the gateway's own keys have too.
    pub has_flags: bool,
    /// Whether other providers have the same list of issuers. The list then only narrows what each one's document names.
    pub shares_issuers: bool,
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
        let of_flags = args.jwt_key_set.iter().map(|url| {
            let keys = Source::Followed(KeySet::follow(url.clone(), args.jwt_key_set_trust.as_deref())?);
            let shares_issuers = args.jwt_key_set.len() > 1;
            Ok(Self { keys, rules: Rules::of_flags(args), has_flags: true, shares_issuers })
        });
        let of_tables = args.jwt_provider.iter().zip(1..).map(|(settings, number): (_, u32)| {
            Self::new(settings).with_context(|| format!("in `jwt-provider` number {number}"))
        });
        of_flags.chain(of_tables).collect()
    }

    fn new(settings: &Settings) -> Result<Self> {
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
                Source::Fixed(ProvidedKey { kid: None, id, key, issuer: None, only_for: None })
            }
            _ => bail!("give either a `key-set` or a `public-key`"),
        };
        let rules = Rules { audiences, issuers, roles, organizations: listed(&settings.roles_organization) };
        Ok(Self { keys, rules, has_flags: false, shares_issuers: false })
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
        let issuers = &self.rules.issuers;
        let named =
            self.key_set().and_then(KeySet::issuer).filter(|_| issuers.is_empty() || self.shares_issuers);
        let allows = |allowed: &[String]| allowed.is_empty() || issuer_among(allowed, stated).is_ok();
        allows(issuers) && allows(named.as_slice())
    }

    /// The address of its keys, which is empty for a file.
    fn url(&self) -> &str {
        self.key_set().map_or("", KeySet::url)
    }

    /// Whether the operator has tied it to this issuer, by its list or by its address. No document can change that.
    pub fn is_sure_of(&self, issuer: &str, claims: &Map<String, Value>) -> bool {
        !self.shares_issuers && self.rules.lists(issuer, claims) || self.is_at(issuer, claims)
    }

    /// Whether its address is one of this issuer's well-known ones, as OIDC requires of a discovery document.
    pub fn is_at(&self, issuer: &str, claims: &Map<String, Value>) -> bool {
        let Some((base, _)) = self.url().split_once("/.well-known/") else { return false };
        let for_tenants =
            ANY_TENANT.map(|word| base.replacen(&format!("/{word}/"), &format!("/{TENANT}/"), 1));
        let is_issuer = |base: &str| plain_issuer(&with_tenant(base, claims)) == plain_issuer(issuer);
        is_issuer(base) || for_tenants.iter().any(|base| is_issuer(base))
    }

    /// Whether its address is on this issuer's host. One on loopback is the operator's own relay, and may be of any issuer.
    pub fn is_on_host_of(&self, issuer: &str) -> bool {
        let [own, other] = [self.url(), issuer].map(|url| url.parse::<Uri>().ok()?.authority().cloned());
        own.is_some_and(|own| is_loopback(own.host()) || Some(own) == other)
    }

    /// Whether it is at this issuer's address, or is on that host and names the issuer in its document.
    pub fn presents(&self, issuer: &str, claims: &Map<String, Value>) -> bool {
        let named = self.key_set().and_then(KeySet::issuer).map(|named| with_tenant(&named, claims));
        let names_it = named.is_some_and(|named| plain_issuer(&named) == plain_issuer(issuer));
        self.is_at(issuer, claims) || names_it && self.is_on_host_of(issuer)
    }
}

#[test]
fn only_its_address_bears_a_provider_out() {
    let claims = Map::from_iter([("tid".into(), "7".into())]);
    for (base, issuer, is_at, is_on_host) in [
        ("https://id.example", "https://id.example/", true, true),
        ("https://id.example", "id.example", true, true),
        ("https://id.example/realms/a", "https://id.example/realms/b", false, true),
        ("https://id.example/realms/a", "https://id.example", false, true),
        ("https://id.example/common/v2.0", "https://id.example/7/v2.0", true, true),
        ("https://id.example/common/v2.0", "https://id.example/8/v2.0", false, true),
        ("https://id.example", "https://id.example.org", false, false),
        ("https://id.example:8443", "https://id.example", false, false),
        ("https://id.example", "https://staff.example", false, false),
        ("https://id.example", "staff", false, false),
        ("http://127.0.0.1:1", "https://staff.example", false, true),
    ] {
        let keys = Source::Followed(KeySet::unfollowed(format!("{base}/.well-known/openid-configuration")).0);
        let rules =
            Rules { audiences: vec![], issuers: vec![], roles: Roles::Nowhere, organizations: vec![] };
        let provider = Provider { keys, rules, has_flags: false, shares_issuers: false };
        assert_eq!(
            (provider.is_at(issuer, &claims), provider.is_on_host_of(issuer)),
            (is_at, is_on_host),
            "{base} {issuer}"
        );
    }
}
