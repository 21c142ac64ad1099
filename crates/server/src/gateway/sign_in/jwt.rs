//! Checks JWTs. A token's header picks among our keys, but never how a key is used: a public key is
//! not tried as a shared secret, and nothing unsigned is taken.

use super::key_set::KeySet;
use super::keys::{KeyId, Keys};
use super::provided_keys::TENANT;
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

pub struct Verifier {
    key_set: Option<KeySet>,
    audiences: Vec<String>,
    issuers: Vec<String>,
}

/// The claims that a gateway relies on.
///
/// `jsonwebtoken` skips the check of an optional claim that it cannot parse. So `nbf` is declared here
/// with its type, so that a malformed one makes the whole token invalid.
#[derive(Deserialize)]
pub struct Claims {
    pub sub: String,
    exp: f64,
    nbf: Option<f64>,
    aud: Option<Value>,
    /// The rest, which are for the game.
    #[serde(flatten)]
    others: Map<String, Value>,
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
            args.jwt_key_set.is_none() || !args.jwt_audience.is_empty() || !args.jwt_issuer.is_empty(),
            "--jwt-key-set needs --jwt-audience, or the provider's tokens for any other app would do. If its tokens \
             have no `aud` and are all for your game, give --jwt-issuer instead"
        );
        ensure!(
            args.jwt_key_set_trust.is_none() || args.jwt_key_set.is_some(),
            "--jwt-key-set-trust needs --jwt-key-set"
        );
        let follow = |url| KeySet::follow(url, args.jwt_key_set_trust.as_deref());
        let key_set = args.jwt_key_set.clone().map(follow).transpose()?;
        Ok(Self { key_set, audiences: args.jwt_audience.clone(), issuers: args.jwt_issuer.clone() })
    }

    /// How often the provider's key set has been fetched, and the keys that it listed the last time.
    pub fn provided_keys(&self) -> (u64, Vec<KeyId>) {
        self.key_set.as_ref().map(KeySet::listed).unwrap_or_default()
    }

    /// Also returns which key has verified the token: one of `keys`, or of the provider's key set.
    pub fn claims(&self, token: &str, keys: &Keys) -> Result<(Claims, KeyId), Error> {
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
            .chain(provided.iter().map(|it| (it.id, &it.key, it.issuer.as_deref())));
        for (id, key, issuer) in candidates {
            if let Some(claims) = decode(token, header.alg, key)? {
                self.check_audience(&claims)?;
                self.check_issuer(&claims, issuer)?;
                return Ok((claims, id));
            }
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
        match claims.aud.as_ref().or(app.filter(|_| !self.audiences.is_empty())) {
            None if self.audiences.is_empty() => Ok(()),
            None => Err(unauthorized("the JWT has no `aud`, `client_id` or `azp` to match --jwt-audience")),
            Some(audience) if names_any(audience, &self.audiences) => Ok(()),
            Some(audience) => {
                Err(unauthorized(format!("the JWT is for another audience: {audience} is no --jwt-audience")))
            }
        }
    }

    /// `provided` is the issuer that the key's provider has named. The operator's own choice overrides it.
    fn check_issuer(&self, claims: &Claims, provided: Option<&str>) -> Result<(), Error> {
        let tenant = claims.others.get("tid").and_then(Value::as_str).unwrap_or(TENANT);
        let issuers =
            self.issuers.iter().map(String::as_str).chain(provided.filter(|_| self.issuers.is_empty()));
        let issuers = Vec::from_iter(issuers.map(|issuer| issuer.replace(TENANT, tenant)));
        match claims.others.get("iss").unwrap_or(&Value::Null) {
            issuer if issuers.is_empty() || names_any(issuer, &issuers) => Ok(()),
            issuer => Err(unauthorized(format!(
                "the JWT is from another issuer: its `iss` is {issuer}, and --jwt-issuer is {issuers:?}"
            ))),
        }
    }
}

/// Whether a claim, which is a string or a list of strings, has one of `wanted`.
fn names_any(claim: &Value, wanted: &[String]) -> bool {
    let names = claim.as_array().map_or(std::slice::from_ref(claim), Vec::as_slice);
    names.iter().all(Value::is_string) && names.iter().any(|name| wanted.iter().any(|other| name == other))
}

/// Checks the signature and the times. Returns `None` if this key has not signed the token.
fn decode(token: &str, algorithm: Algorithm, key: &DecodingKey) -> Result<Option<Claims>, Error> {
    let mut validation = Validation::new(algorithm);
    (validation.leeway, validation.validate_nbf, validation.validate_aud) = (LEEWAY_SECONDS, true, false);
    let why = match jsonwebtoken::decode::<Claims>(token, key, &validation) {
        Ok(token) if token.claims.sub.is_empty() => "has an empty `sub`",
        // This also catches an `nbf` that is too large for `jsonwebtoken` to parse.
        Ok(token) if token.claims.nbf > Some(token.claims.exp) => "is never valid",
        Ok(token) => return Ok(Some(token.claims)),
        Err(error) => match error.kind() {
            ErrorKind::ExpiredSignature => "has expired",
            ErrorKind::ImmatureSignature => "is not valid yet",
            ErrorKind::MissingRequiredClaim(_) | ErrorKind::Json(_) => {
                "needs a `sub` that is a string, and an `exp` that is a number, as any `nbf` must be"
            }
            _ => return Ok(None),
        },
    };
    Err(unauthorized(format!("the JWT {why}")))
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
