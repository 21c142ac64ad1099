//! Checks JWTs. A token's header picks among our keys, but never how a key is used: a public key is
//! not tried as a shared secret, and nothing unsigned is taken.

use super::key_set::{KeySet, ProvidedKey};
use super::keys::{KeyId, Keys};
use super::{Args, unauthorized};
use anyhow::{Result, ensure};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use serde::Deserialize;
use serde_json::{Map, Value};
use std::time::Duration;
use zonedb_model::{Timestamp, access};
use zonedb_protocol::Error;

/// For clocks that disagree.
const LEEWAY_SECONDS: u64 = 30;
/// A gateway keeps each connection's claims, and may send them along with every call.
const CLAIMS_BYTES_MAX: usize = 16 << 10;
/// These claims are one string with spaces between its items, by RFC 8693 and by Microsoft's usage.
const SCOPE_CLAIMS: [&str; 2] = ["scope", "scp"];
const WRONG_SIGNATURE: &str = "has a wrong signature";

pub struct Verifier {
    key_set: Option<KeySet>,
    validation: Validation,
}

/// The claims that a gateway relies on.
///
/// `jsonwebtoken` skips the check of an optional claim that it cannot parse. Every claim that restricts a token is
/// therefore declared here with its type, so that a malformed one makes the whole token invalid.
#[derive(Deserialize)]
pub struct Claims {
    pub sub: String,
    exp: f64,
    nbf: Option<f64>,
    #[serde(rename = "aud")]
    _audience: Option<Audience>,
    /// The rest, which are for the game.
    #[serde(flatten)]
    others: Map<String, Value>,
}

#[derive(Deserialize)]
#[serde(untagged)]
#[expect(dead_code, reason = "only the type is checked here, and `jsonwebtoken` checks the value")]
enum Audience {
    One(String),
    Several(Vec<String>),
}

impl Claims {
    /// What the game may learn. `roles_claim` is the name of a claim or, failing that, a path with dots into one.
    /// Its value is a list of roles, or a string that is one role, whatever it holds. Only a scope is split.
    pub fn for_game(&self, roles_claim: &str) -> Result<access::Claims, Error> {
        let nested = || {
            let (name, path) = roles_claim.split_once('.')?;
            path.split('.').try_fold(self.others.get(name)?, |value, name| value.get(name))
        };
        let roles = match self.others.get(roles_claim).or_else(nested) {
            Some(Value::String(scope)) if SCOPE_CLAIMS.contains(&roles_claim) => {
                scope.split(' ').filter(|role| !role.is_empty()).map(String::from).collect()
            }
            Some(Value::String(role)) => vec![role.clone()],
            Some(Value::Array(roles)) => roles.iter().filter_map(Value::as_str).map(String::from).collect(),
            _ => Vec::new(),
        };
        let subject = Value::from(self.sub.as_str());
        let values =
            self.others.iter().map(|(name, value)| (name.as_str(), value)).chain([("sub", &subject)]);
        let values: Vec<(String, _)> = values.map(|(name, value)| (name.into(), value.to_string())).collect();
        if values.iter().map(|(name, json)| name.len() + json.len()).sum::<usize>() > CLAIMS_BYTES_MAX {
            return Err(unauthorized(format!("the JWT's claims take more than {CLAIMS_BYTES_MAX} bytes")));
        }
        Ok(access::Claims { roles, values })
    }

    /// How long it is from `wall` until this token would be refused.
    pub fn lasts(&self, wall: Timestamp) -> Duration {
        // It is taken for all of its last second.
        let end = self.exp.round() + (LEEWAY_SECONDS + 1) as f64;
        let now = (wall - Timestamp(0)).as_secs_f64();
        Duration::from_secs_f64((end - now).clamp(0.0, u32::MAX.into()))
    }
}

impl Verifier {
    pub fn new(args: &Args) -> Result<Self> {
        ensure!(
            args.jwt_key_set.is_none() || args.jwt_audience.is_some(),
            "--jwt-key-set needs --jwt-audience, or the provider's tokens for any other app would do"
        );
        ensure!(
            args.jwt_key_set_trust.is_none() || args.jwt_key_set.is_some(),
            "--jwt-key-set-trust needs --jwt-key-set"
        );
        let mut validation = Validation::default();
        (validation.leeway, validation.validate_nbf) = (LEEWAY_SECONDS, true);
        if let Some(audience) = &args.jwt_audience {
            validation.set_audience(&[audience]);
            validation.required_spec_claims.insert("aud".into());
        }
        if let Some(issuer) = &args.jwt_issuer {
            require_issuer(&mut validation, issuer);
        }
        let follow = |url| KeySet::follow(url, args.jwt_key_set_trust.as_deref());
        Ok(Self { key_set: args.jwt_key_set.clone().map(follow).transpose()?, validation })
    }

    /// How often the provider's key set has been fetched, and the keys that it listed the last time.
    pub fn provided_keys(&self) -> (u64, Vec<KeyId>) {
        self.key_set.as_ref().map(KeySet::listed).unwrap_or_default()
    }

    /// Also returns which key has verified the token: one of `keys`, or of the provider's key set.
    pub fn claims(&self, token: &str, keys: &Keys) -> Result<(Claims, KeyId), Error> {
        let header = jsonwebtoken::decode_header(token);
        let header = header.map_err(|_| unauthorized("the credential is not a signed JWT"))?;
        let shared = matches!(header.alg, Algorithm::HS256 | Algorithm::HS384 | Algorithm::HS512);
        let mut refusal = None;
        for (id, key) in if shared { &keys.jwt_secrets } else { &keys.jwt_public_keys } {
            match self.check(token, header.alg, key, None) {
                Ok(claims) => return Ok((claims, *id)),
                // The key that fits has more to say than those that do not.
                Err(error) if error.message.ends_with(WRONG_SIGNATURE) => _ = refusal.get_or_insert(error),
                Err(error) => refusal = Some(error),
            }
        }
        if let Some(key_set) = self.key_set.as_ref().filter(|_| !shared) {
            let ProvidedKey { id, key, issuer } = key_set.key(header.kid.as_deref())?;
            return Ok((self.check(token, header.alg, &key, issuer.as_deref())?, id));
        }
        Err(refusal
            .unwrap_or_else(|| unauthorized(format!("this gateway has no key for {:?} JWTs", header.alg))))
    }

    /// `issuer` is the one that the key's provider has named. The operator's own choice overrides it.
    fn check(
        &self,
        token: &str,
        algorithm: Algorithm,
        key: &DecodingKey,
        issuer: Option<&str>,
    ) -> Result<Claims, Error> {
        let mut validation = self.validation.clone();
        if let Some(issuer) = issuer.filter(|_| validation.iss.is_none()) {
            require_issuer(&mut validation, issuer);
        }
        validation.algorithms = vec![algorithm];
        let why = match jsonwebtoken::decode::<Claims>(token, key, &validation) {
            Ok(token) if token.claims.sub.is_empty() => "has an empty `sub`",
            // This also catches an `nbf` that is too large for `jsonwebtoken` to parse.
            Ok(token) if token.claims.nbf > Some(token.claims.exp) => "is never valid",
            Ok(token) => return Ok(token.claims),
            Err(error) => match error.kind() {
                ErrorKind::ExpiredSignature => "has expired",
                ErrorKind::ImmatureSignature => "is not valid yet",
                ErrorKind::InvalidAudience => "is for another audience",
                ErrorKind::InvalidIssuer => "is from another issuer",
                ErrorKind::MissingRequiredClaim(_) | ErrorKind::Json(_) => {
                    "lacks `sub`, `exp`, `aud` or `iss`, or has a claim of the wrong type"
                }
                _ => WRONG_SIGNATURE,
            },
        };
        Err(unauthorized(format!("the JWT {why}")))
    }
}

fn require_issuer(validation: &mut Validation, issuer: &str) {
    validation.set_issuer(&[issuer]);
    validation.required_spec_claims.insert("iss".into());
}

#[test]
fn a_string_is_one_role_unless_the_claim_is_a_scope() {
    let claims = serde_json::json!({
        "sub": "7", "exp": 0, "roles": "former gm", "realm": { "roles": "not\tgm" }, "groups": ["former gm", "ops"],
        "scope": "play  gm",
    });
    let claims: Claims = serde_json::from_value(claims).unwrap();
    let roles = |claim| claims.for_game(claim).unwrap().roles;
    assert_eq!(roles("roles"), ["former gm"]);
    assert_eq!(roles("realm.roles"), ["not\tgm"]);
    assert_eq!(roles("groups"), ["former gm", "ops"]);
    assert_eq!(roles("scope"), ["play", "gm"]);
}
