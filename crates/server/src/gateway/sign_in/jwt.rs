//! Checks JWTs. A token's header picks among our keys, but never how a key is used: a public key is
//! not tried as a shared secret, and nothing unsigned is taken.

use super::issuers::{Signers, Voucher};
use super::keys::{KeyId, Keys};
use super::providers::Provider;
use super::rules::Rules;
use super::{Args, unauthorized};
use anyhow::Result;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, Header, Validation};
use serde::Deserialize;
use serde_json::{Map, Number, Value};
use std::time::Duration;
use zonedb_format::registry::Account;
use zonedb_gateway::OPERATOR_CLAIM;
use zonedb_model::{Timestamp, access};
use zonedb_protocol::{Error, ErrorCode};

/// For clocks that disagree.
const LEEWAY_SECONDS: f64 = 30.0;
/// A gateway keeps each connection's claims, and may send them along with every call.
const CLAIMS_BYTES_MAX: usize = 16 << 10;

pub struct Verifier(Signers);

/// The claims that a gateway relies on. A malformed one makes the whole token invalid.
#[derive(Deserialize)]
pub struct Claims {
    pub sub: String,
    exp: Number,
    nbf: Option<Number>,
    #[serde(flatten)]
    pub others: Map<String, Value>,
}

/// A token that is good in all but its times, which `Validity` judges.
pub struct Verified {
    pub claims: Claims,
    /// The key that has verified it: one of the gateway's own, or a provider's.
    pub key: KeyId,
    pub roles: Vec<String>,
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
    /// What the game may learn.
    pub fn for_game(&self, roles: Vec<String>) -> Result<access::Claims, Error> {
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
        Signers::new(args).map(Self)
    }

    /// How often the providers' key sets have been fetched, and the keys that they listed the last time.
    pub fn provided_keys(&self) -> (u64, Vec<KeyId>) {
        let (fetches, keys): (Vec<_>, Vec<_>) = self.0.providers.iter().map(Provider::listed).unzip();
        (fetches.iter().sum(), keys.concat())
    }

    /// Whether there are providers, and none of their keys is known yet.
    pub fn awaits_providers(&self) -> bool {
        !self.0.providers.is_empty() && self.0.providers.iter().all(Provider::is_awaited)
    }

    /// Why no provider's users can sign in, if there are providers and that is so.
    pub fn why_no_provider_serves(&self, keys: &Keys) -> Option<&'static str> {
        let is_useless = |provider: &Provider| provider.is_awaited() || self.0.disbelieves(provider, keys);
        if self.awaits_providers() {
            return Some("waiting for the sign-in provider's keys");
        }
        (!self.0.providers.is_empty() && self.0.providers.iter().all(is_useless)).then_some(
            "the sign-in provider's discovery document is not at the address of the issuer that it names: if that issuer \
             is right, make it a `jwt-provider` with that `issuer`",
        )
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
        for (id, key) in own {
            if let Some(claims) = decode(token, header.alg, key)? {
                let voucher = self.0.vouch_by_own_key(&claims.others, &claims.sub, shared)?;
                return accept(claims, *id, voucher, &self.0.own);
            }
        }
        if shared || self.0.providers.is_empty() {
            return Err(unauthorized(match own.is_empty() {
                true => format!("this gateway has no key for {:?} JWTs", header.alg),
                false => "the JWT has a wrong signature".into(),
            }));
        }
        let stated = unverified_claims(token).unwrap_or_default();
        let mut refusal: Option<Error> = None;
        let is_sole = self.0.providers.len() == 1;
        for provider in
            self.0.providers.iter().filter(|provider| is_sole || provider.may_have_issued(&stated))
        {
            match self.verify_by(provider, token, &header, &stated, keys) {
                Ok(verified) => return Ok(verified),
                // While any provider may yet turn out to have the key, the client should try again.
                Err(error) => {
                    refusal = refusal.filter(|it| it.code == ErrorCode::Unavailable).or(Some(error))
                }
            }
        }
        let named = stated.get("iss").unwrap_or(&Value::Null).to_string();
        Err(refusal.unwrap_or_else(|| {
            unauthorized(format!(
                "the JWT is from another issuer: its `iss` is {named:.200}, which no provider has"
            ))
        }))
    }

    fn verify_by(
        &self,
        provider: &Provider,
        token: &str,
        header: &Header,
        stated: &Map<String, Value>,
        keys: &Keys,
    ) -> Result<Verified, Error> {
        let kid = header.kid.as_deref();
        let candidates = provider.candidates(kid);
        for provided in &candidates {
            if let Some(claims) = decode(token, header.alg, &provided.key)? {
                let voucher =
                    self.0.vouch_by_provider((provider, provided), &claims.others, &claims.sub, keys)?;
                return accept(claims, provided.id, voucher, &provider.rules);
            }
        }
        let Some(key_set) = provider.key_set() else {
            return Err(unauthorized("the JWT has a wrong signature"));
        };
        let issued = stated.get("iat").and_then(Value::as_f64);
        if kid.zip(issued).is_some_and(|(kid, issued)| key_set.may_be_listed_soon(kid, issued)) {
            return Err(key_set.await_listing());
        }
        // A provider may put a new key under an old name. Then only the token stands for that key.
        Err(key_set.refuse_unknown(if candidates.is_empty() { kid } else { Some(token) }))
    }
}

fn accept(mut claims: Claims, key: KeyId, voucher: Voucher, rules: &Rules) -> Result<Verified, Error> {
    let mut roles = rules.roles(&claims.others);
    if voucher.is_unnamed_tenant {
        if roles.as_ref().is_ok_and(|roles| !roles.is_empty()) {
            static WARNING: std::sync::Once = std::sync::Once::new();
            WARNING.call_once(|| {
                tracing::warn!(
                    "a JWT's roles do not count, since --jwt-issuer does not list its tenant's issuer by name"
                )
            });
        }
        roles = Ok(Vec::new());
        claims.others.remove(OPERATOR_CLAIM);
    }
    Ok(Verified { roles: roles?, claims, key, account: voucher.account })
}

/// What a token claims, whoever has signed it.
fn unverified_claims(token: &str) -> Option<Map<String, Value>> {
    serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(token.split('.').nth(1)?).ok()?).ok()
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
