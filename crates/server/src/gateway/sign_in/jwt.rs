//! Checks JWTs. A token's header picks among our keys, but never how a key is used: a public key is
//! not tried as a shared secret, and nothing unsigned is taken.

use super::key_set::KeySet;
use super::keys::{KeyId, Keys};
use super::provided_keys::{ProvidedKey, TENANT};
use super::subjects::{account_fingerprint, plain_issuer};
use super::{Args, unauthorized};
use anyhow::{Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use serde::Deserialize;
use serde_json::{Map, Number, Value};
use std::time::Duration;
use zonedb_format::registry::Account;
use zonedb_gateway::OPERATOR_CLAIM;
use zonedb_model::{Timestamp, access};
use zonedb_protocol::Error;

/// For clocks that disagree.
const LEEWAY_SECONDS: f64 = 30.0;
/// A gateway keeps each connection's claims, and may send them along with every call.
const CLAIMS_BYTES_MAX: usize = 16 << 10;

pub struct Verifier {
    key_set: Option<KeySet>,
    audiences: Vec<String>,
    issuers: Vec<String>,
    /// Each issuer that has the same users as another, with that other.
    aliases: Vec<(String, String)>,
}

/// The claims that a gateway relies on. A malformed one makes the whole token invalid.
#[derive(Deserialize)]
pub struct Claims {
    pub sub: String,
    exp: Number,
    nbf: Option<Number>,
    #[serde(flatten)]
    others: Map<String, Value>,
}

/// A token that is good in all but its times, which `Validity` judges.
pub struct Verified {
    pub claims: Claims,
    /// The key that has verified it: one of the gateway's own, or of the provider's key set.
    pub key: KeyId,
    pub account: Option<Account>,
}

/// When a token may be used, in seconds since 1970.
#[derive(Clone, Copy, Default)]
pub struct Validity {
    start: f64,
    end: f64,
}

impl Validity {
    /// How long the token lasts from `time`, which is the nodes' and never this machine's. Nothing else judges a JWT's times.
    pub fn check(self, time: Timestamp) -> Result<Duration, Error> {
        let now = (time - Timestamp(0)).as_secs_f64();
        if now >= self.end {
            Err(unauthorized("the JWT has expired"))
        } else if now < self.start {
            Err(unauthorized("the JWT is not valid yet"))
        } else {
            Ok(Duration::from_secs_f64((self.end - now).min(u32::MAX.into())))
        }
    }
}

impl Claims {
    /// What the game may learn. `roles_claim` is the one that the operator has named, if any.
    pub fn for_game(&self, roles_claim: Option<&str>) -> Result<access::Claims, Error> {
        let roles = super::roles::read(&self.others, roles_claim).map_err(unauthorized)?;
        let others = self.others.iter().map(|(name, value)| (name.clone(), value.to_string()));
        let mut values = Vec::from_iter(others);
        values.push(("sub".into(), Value::from(self.sub.as_str()).to_string()));
        values.push(("exp".into(), self.exp.to_string()));
        values.extend(self.nbf.iter().map(|nbf| ("nbf".into(), nbf.to_string())));
        if values.iter().map(|(name, json)| name.len() + json.len()).sum::<usize>() > CLAIMS_BYTES_MAX {
            return Err(unauthorized(format!("the JWT's claims take more than {CLAIMS_BYTES_MAX} bytes")));
        }
        Ok(access::Claims { roles, values })
    }

    pub fn validity(&self) -> Validity {
        let (nbf, exp) = self.times();
        // It is taken for all of its last second.
        Validity { start: nbf.round() - LEEWAY_SECONDS, end: exp.round() + LEEWAY_SECONDS + 1.0 }
    }

    /// `nbf` and `exp`.
    fn times(&self) -> (f64, f64) {
        let nbf = self.nbf.as_ref().map_or(f64::MIN, |nbf| nbf.as_f64().unwrap_or(f64::MAX));
        (nbf, self.exp.as_f64().unwrap_or_default())
    }
}

impl Verifier {
    pub fn new(args: &Args) -> Result<Self> {
        ensure!(
            args.jwt_key_set.is_none() || !args.jwt_audience.is_empty() || !args.jwt_issuer.is_empty(),
            "--jwt-key-set needs --jwt-audience, or the provider's tokens for any other app would do. If its tokens \
             have no `aud` and are all for your game, give --jwt-issuer instead"
        );
        ensure!(
            args.jwt_key_set_trust.is_none() || args.jwt_key_set.is_some(),
            "--jwt-key-set-trust needs --jwt-key-set"
        );
        let aliases = args.jwt_issuer_alias.clone();
        for (alias, issuer) in &aliases {
            let named =
                |name: &str| aliases.iter().filter(|(it, _)| plain_issuer(it) == plain_issuer(name)).count();
            ensure!(
                (named(alias), named(issuer)) == (1, 0),
                "--jwt-issuer-alias {alias}={issuer} is ambiguous: give each alias once, for an issuer that is no alias"
            );
        }
        let follow = |url| KeySet::follow(url, args.jwt_key_set_trust.as_deref());
        let key_set = args.jwt_key_set.clone().map(follow).transpose()?;
        Ok(Self { key_set, audiences: args.jwt_audience.clone(), issuers: args.jwt_issuer.clone(), aliases })
    }

    /// How often the provider's key set has been fetched, and the keys that it listed the last time.
    pub fn provided_keys(&self) -> (u64, Vec<KeyId>) {
        self.key_set.as_ref().map(KeySet::listed).unwrap_or_default()
    }

    pub fn verify(&self, token: &str, keys: &Keys) -> Result<Verified, Error> {
        let header = jsonwebtoken::decode_header(token).map_err(|_| {
            unauthorized(
                "the credential is not a signed JWT: it may be opaque or encrypted, begin with `Bearer`, or use an \
                 algorithm other than HS*, RS*, PS*, ES256, ES384 and EdDSA",
            )
        })?;
        let shared = matches!(header.alg, Algorithm::HS256 | Algorithm::HS384 | Algorithm::HS512);
        let own = if shared { &keys.jwt_secrets } else { &keys.jwt_public_keys };
        let (key_set, kid) = (self.key_set.as_ref().filter(|_| !shared), header.kid.as_deref());
        let provided = key_set.map(|key_set| key_set.candidates(kid)).unwrap_or_default();
        let candidates = (own.iter().map(|(id, key)| (*id, key, None)))
            .chain(provided.iter().map(|it| (it.id, &it.key, Some(it))));
        for (id, key, provided) in candidates {
            if let Some(claims) = decode(token, header.alg, key)? {
                self.check_audience(&claims)?;
                // An operator who acts as a player is no issuer's user, and so claims no key for one.
                let is_operators = shared && claims.others.get(OPERATOR_CLAIM) == Some(&Value::Bool(true));
                let account = self.check_issuer(&claims, provided)?.filter(|_| !is_operators);
                return Ok(Verified { claims, key: id, account });
            }
        }
        if let Some((key_set, kid)) = key_set.zip(kid)
            && unverified_time_of_issue(token).is_some_and(|issued| key_set.may_be_listed_soon(kid, issued))
        {
            return Err(key_set.await_listing());
        }
        Err(match key_set {
            // A provider may put a new key under an old name. Then only the token stands for that key.
            Some(key_set) => key_set.refuse_unknown(if provided.is_empty() { kid } else { Some(token) }),
            None if own.is_empty() => {
                unauthorized(format!("this gateway has no key for {:?} JWTs", header.alg))
            }
            None => unauthorized("the JWT has a wrong signature"),
        })
    }

    /// A token without `aud` is for the app that it was issued to, which Cognito names in `client_id` and others in `azp`.
    fn check_audience(&self, claims: &Claims) -> Result<(), Error> {
        let app = ["client_id", "azp"].iter().find_map(|name| claims.others.get(*name));
        let audience = claims.others.get("aud").filter(|audience| !audience.is_null());
        match audience.or(app.filter(|_| !self.audiences.is_empty())) {
            None if self.audiences.is_empty() => Ok(()),
            None => Err(unauthorized("the JWT has no `aud`, `client_id` or `azp` to match --jwt-audience")),
            Some(audience) if names_any(audience, &self.audiences) => Ok(()),
            Some(audience) => {
                Err(unauthorized(format!("the JWT is for another audience: {audience} is no --jwt-audience")))
            }
        }
    }

    /// The operator's choice of issuers overrides the one that the key's provider has named. Returns the account, unless
    /// no issuer is asked for and the key is the operator's own, which may speak for any player.
    fn check_issuer(
        &self,
        claims: &Claims,
        provided: Option<&ProvidedKey>,
    ) -> Result<Option<Account>, Error> {
        let named = claims.others.get("iss").unwrap_or(&Value::Null);
        let account =
            |issuer| Account { fingerprint: account_fingerprint(self.unaliased(issuer), &claims.sub) };
        let allowed = match (&self.issuers[..], provided) {
            ([], None) => return Ok(None),
            ([], Some(ProvidedKey { issuer: None, .. })) => {
                return Ok(named.as_str().map(account));
            }
            ([], Some(key)) => key.issuer.as_slice(),
            (issuers, _) => issuers,
        };
        let tenant = claims.others.get("tid").and_then(Value::as_str).unwrap_or(TENANT);
        let issuers = Vec::from_iter(allowed.iter().map(|issuer| issuer.replace(TENANT, tenant)));
        let Some(issuer) = issuers.iter().find(|issuer| names_any(named, std::slice::from_ref(issuer)))
        else {
            return Err(unauthorized(format!(
                "the JWT is from another issuer: its `iss` is {named}, and --jwt-issuer is {issuers:?}"
            )));
        };
        Ok(Some(account(issuer)))
    }

    /// The name under which the registry knows an issuer's accounts.
    fn unaliased<'a>(&'a self, issuer: &'a str) -> &'a str {
        let alias = self.aliases.iter().find(|(alias, _)| plain_issuer(alias) == plain_issuer(issuer));
        plain_issuer(alias.map_or(issuer, |(_, issuer)| issuer))
    }
}

/// Whether a claim, which is a string or a list of strings, has one of `wanted`.
fn names_any(claim: &Value, wanted: &[String]) -> bool {
    let names = claim.as_array().map_or(std::slice::from_ref(claim), Vec::as_slice);
    names.iter().all(Value::is_string) && names.iter().any(|name| wanted.iter().any(|other| name == other))
}

/// What a token gives as its `iat`, whoever has signed it.
fn unverified_time_of_issue(token: &str) -> Option<f64> {
    #[derive(Deserialize)]
    struct Issued {
        iat: f64,
    }
    let claims = BASE64_URL_SAFE_NO_PAD.decode(token.split('.').nth(1)?).ok()?;
    serde_json::from_slice(&claims).ok().map(|Issued { iat }| iat)
}

/// Checks the signature. Returns `None` if this key has not signed the token.
fn decode(token: &str, algorithm: Algorithm, key: &DecodingKey) -> Result<Option<Claims>, Error> {
    let mut validation = Validation::new(algorithm);
    // The library would go by this machine's clock.
    (validation.validate_exp, validation.validate_nbf, validation.validate_aud) = (false, false, false);
    let why = match jsonwebtoken::decode::<Claims>(token, key, &validation) {
        Ok(token) if token.claims.sub.is_empty() => "has an empty `sub`",
        Ok(token) if matches!(token.claims.times(), (nbf, exp) if nbf > exp) => "is never valid",
        Ok(token) => return Ok(Some(token.claims)),
        Err(error) => match error.kind() {
            ErrorKind::MissingRequiredClaim(_) | ErrorKind::Json(_) => {
                "needs a `sub` that is a string, and an `exp` that is a number, as any `nbf` must be"
            }
            _ => return Ok(None),
        },
    };
    Err(unauthorized(format!("the JWT {why}")))
}
