//! What a JWT must claim once a key has verified it, and which roles it then gives.

use super::provided_keys::{ProvidedKey, TENANT};
use super::{Args, roles, unauthorized};
use serde_json::{Map, Value};
use zonedb_protocol::Error;

/// The rules of one provider, or of the gateway's own keys.
pub struct Rules {
    pub audiences: Vec<String>,
    pub issuers: Vec<String>,
    /// Whether other providers have the same `issuers`. The list then only narrows what a provider's own document names.
    pub shares_issuers: bool,
    /// Whether this is one of several providers, of which none may speak for another's users.
    pub has_rivals: bool,
    pub roles: Roles,
}

/// Where a token's roles are.
pub enum Roles {
    /// The provider gives none.
    Nowhere,
    /// In the claim of the usual name, if that has roles.
    Usual,
    Named(String),
}

impl Rules {
    pub fn of_flags(args: &Args) -> Self {
        Self {
            audiences: args.jwt_audience.clone(),
            issuers: args.jwt_issuer.clone(),
            shares_issuers: false,
            has_rivals: false,
            roles: args.jwt_roles_claim.clone().map_or(Roles::Usual, Roles::Named),
        }
    }

    /// Returns the issuer, unless none is asked for and the key is the operator's own, which may speak for any player.
    pub fn check(
        &self,
        claims: &Map<String, Value>,
        key: Option<&ProvidedKey>,
    ) -> Result<Option<String>, Error> {
        self.check_audience(claims)?;
        self.check_issuer(claims, key)
    }

    pub fn roles(&self, claims: &Map<String, Value>) -> Result<Vec<String>, Error> {
        match &self.roles {
            Roles::Nowhere => Ok(Vec::new()),
            Roles::Usual => roles::read(claims, None).map_err(unauthorized),
            Roles::Named(name) => roles::read(claims, Some(name)).map_err(unauthorized),
        }
    }

    /// A token without `aud` is for the app that it was issued to, which Cognito names in `client_id` and others in `azp`.
    fn check_audience(&self, claims: &Map<String, Value>) -> Result<(), Error> {
        let app = ["client_id", "azp"].iter().find_map(|name| claims.get(*name));
        let audience = claims.get("aud").filter(|audience| !audience.is_null());
        match audience.or(app.filter(|_| !self.audiences.is_empty())) {
            None if self.audiences.is_empty() => Ok(()),
            None => Err(unauthorized("the JWT has no `aud`, `client_id` or `azp` to match --jwt-audience")),
            Some(audience) if names_any(audience, &self.audiences) => Ok(()),
            Some(audience) => {
                Err(unauthorized(format!("the JWT is for another audience: {audience} is no --jwt-audience")))
            }
        }
    }

    /// The operator's choice of issuers for one provider overrides the one that the provider has named.
    fn check_issuer(
        &self,
        claims: &Map<String, Value>,
        key: Option<&ProvidedKey>,
    ) -> Result<Option<String>, Error> {
        let chosen = (!self.issuers.is_empty()).then(|| issuer_among(&self.issuers, claims)).transpose()?;
        let Some(key) = key.filter(|_| chosen.is_none() || self.shares_issuers) else { return Ok(chosen) };
        match &key.issuer {
            Some(issuer) => issuer_among(std::slice::from_ref(issuer), claims).map(Some),
            None if self.has_rivals => Err(unauthorized(
                "one of this gateway's key sets names no issuer, and so could speak for another provider's users: give \
                 the URL of its discovery document, or make it a `jwt-provider` with an `issuer`",
            )),
            None => Ok(claims.get("iss").and_then(Value::as_str).map(Into::into)),
        }
    }
}

/// The one of `allowed` that the token names.
pub fn issuer_among(allowed: &[String], claims: &Map<String, Value>) -> Result<String, Error> {
    let named = claims.get("iss").unwrap_or(&Value::Null);
    let tenant = claims.get("tid").and_then(Value::as_str).unwrap_or(TENANT);
    let issuers = Vec::from_iter(allowed.iter().map(|issuer| issuer.replace(TENANT, tenant)));
    issuers.iter().find(|issuer| names_any(named, std::slice::from_ref(issuer))).cloned().ok_or_else(|| {
        unauthorized(format!(
            "the JWT is from another issuer: its `iss` is {named}, and --jwt-issuer is {issuers:?}"
        ))
    })
}

/// Whether a claim, which is a string or a list of strings, has one of `wanted`.
fn names_any(claim: &Value, wanted: &[String]) -> bool {
    let names = claim.as_array().map_or(std::slice::from_ref(claim), Vec::as_slice);
    names.iter().all(Value::is_string) && names.iter().any(|name| wanted.iter().any(|other| name == other))
}
