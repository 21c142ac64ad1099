//! What a JWT must claim once a key has verified it, and which roles it then gives.

use super::provided_keys::TENANT;
use super::subjects::plain_issuer;
use super::{Args, roles, unauthorized};
use serde_json::{Map, Value};
use zonedb_protocol::Error;

/// The rules of one provider, or of the gateway's own keys.
pub struct Rules {
    pub audiences: Vec<String>,
    pub issuers: Vec<String>,
    pub roles: Roles,
    /// The ids of Zitadel's organizations whose grants of roles count.
    pub organizations: Vec<String>,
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
            roles: args.jwt_roles_claim.clone().map_or(Roles::Usual, Roles::Named),
            organizations: args.jwt_roles_organization.clone(),
        }
    }

    /// Returns the issuer, if the operator has listed any.
    pub fn check(&self, claims: &Map<String, Value>) -> Result<Option<String>, Error> {
        self.check_audience(claims)?;
        (!self.issuers.is_empty()).then(|| issuer_among(&self.issuers, claims)).transpose()
    }

    pub fn lists(&self, issuer: &str, claims: &Map<String, Value>) -> bool {
        self.issuers.iter().any(|listed| plain_issuer(&with_tenant(listed, claims)) == plain_issuer(issuer))
    }

    /// Whether an issuer gets in only as one of any tenants. `named` is the issuer that its provider has named.
    pub fn is_unnamed_tenant(&self, issuer: &str, named: Option<&str>) -> bool {
        let (patterns, tenants): (Vec<_>, Vec<_>) = self.issuers.iter().partition(|it| it.contains(TENANT));
        (!patterns.is_empty() || named.is_some_and(|it| it.contains(TENANT)))
            && !tenants.iter().any(|it| *it == issuer)
    }

    pub fn roles(&self, claims: &Map<String, Value>) -> Result<Vec<String>, Error> {
        match &self.roles {
            Roles::Nowhere => Ok(Vec::new()),
            Roles::Usual => roles::read(claims, None, &self.organizations).map_err(unauthorized),
            Roles::Named(name) => roles::read(claims, Some(name), &self.organizations).map_err(unauthorized),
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
}

/// An issuer's name, with the token's tenant in place of [`TENANT`].
pub fn with_tenant(issuer: &str, claims: &Map<String, Value>) -> String {
    issuer.replace(TENANT, claims.get("tid").and_then(Value::as_str).unwrap_or(TENANT))
}

/// The one of `allowed` that the token names.
pub fn issuer_among(allowed: &[String], claims: &Map<String, Value>) -> Result<String, Error> {
    let named = claims.get("iss").unwrap_or(&Value::Null);
    let issuers = Vec::from_iter(allowed.iter().map(|issuer| with_tenant(issuer, claims)));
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
