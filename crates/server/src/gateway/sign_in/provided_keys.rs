//! Reads a provider's document of keys, in the spellings that providers really use.

use super::keys::KeyId;
use anyhow::{Context, Result, bail};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use jsonwebtoken::DecodingKey;
use serde_json::Value;

#[derive(Clone)]
pub struct ProvidedKey {
    /// The provider's name for it.
    pub kid: Option<String>,
    pub id: KeyId,
    pub key: DecodingKey,
    /// The issuer that the discovery document names. A provider's tenants may share keys, and differ only in this.
    pub issuer: Option<String>,
    /// The issuer with which the key set marks this key, as Entra's does.
    pub only_for: Option<String>,
}

/// In Entra's documents for many tenants, this part of the issuer stands for a token's `tid`.
pub const TENANT: &str = "{tenantid}";

/// The keys that can verify a JWT. `document` is a JWK set, or certificates by their names, as Firebase has them.
pub fn read(document: &Value, issuer: Option<&str>) -> Result<Vec<ProvidedKey>> {
    let read: Vec<_> = match document["keys"].as_array() {
        Some(jwks) => {
            let signing = jwks.iter().filter(|jwk| jwk["use"] != "enc");
            signing.map(|jwk| (jwk["kid"].as_str(), jwk["issuer"].as_str(), from_jwk(jwk))).collect()
        }
        None => {
            let certificates = document.as_object().into_iter().flatten().filter_map(|(kid, pem)| {
                let pem = pem.as_str().filter(|pem| pem.starts_with("-----BEGIN CERTIFICATE"))?;
                Some((Some(kid.as_str()), None, super::keys::public_key(pem)))
            });
            Some(Vec::from_iter(certificates)).filter(|all| !all.is_empty()).context("it lists no `keys`")?
        }
    };
    let usable = read.into_iter().filter_map(|(kid, own_issuer, key)| {
        let (id, key) =
            key.inspect_err(|why| tracing::warn!(kid, "a provider's key is of no use: {why:#}")).ok()?;
        let [kid, issuer, only_for] = [kid, issuer, own_issuer].map(|name| name.map(String::from));
        Some(ProvidedKey { kid, id, key, issuer, only_for })
    });
    Ok(usable.collect())
}

fn from_jwk(jwk: &Value) -> Result<(KeyId, DecodingKey)> {
    let bytes = |name: &str| {
        let text = jwk[name].as_str().with_context(|| format!("it has no `{name}`"))?;
        let url_safe = text.trim_end_matches('=').replace('+', "-").replace('/', "_");
        BASE64_URL_SAFE_NO_PAD.decode(url_safe).with_context(|| format!("its `{name}` is not base64"))
    };
    // Java puts a zero before a number for its sign, and other libraries drop the zeros that a coordinate needs.
    let number = |name: &str, width: usize| {
        let digits = Vec::from_iter(bytes(name)?.into_iter().skip_while(|byte| *byte == 0));
        anyhow::Ok(
            BASE64_URL_SAFE_NO_PAD.encode([vec![0; width.saturating_sub(digits.len())], digits].concat()),
        )
    };
    let id = |parts: &[&str]| KeyId::of(&parts.join("."), "JWT key id");
    Ok(match (jwk["kty"].as_str(), jwk["crv"].as_str()) {
        (Some("RSA"), _) => {
            let (n, e) = (number("n", 0)?, number("e", 0)?);
            (id(&[&n, &e]), DecodingKey::from_rsa_components(&n, &e)?)
        }
        (Some("EC"), Some(curve @ ("P-256" | "P-384"))) => {
            let width = if curve == "P-256" { 32 } else { 48 };
            let (x, y) = (number("x", width)?, number("y", width)?);
            (id(&[&x, &y]), DecodingKey::from_ec_components(&x, &y)?)
        }
        (Some("OKP"), Some("Ed25519")) => {
            let x = BASE64_URL_SAFE_NO_PAD.encode(bytes("x")?);
            (id(&[&x]), DecodingKey::from_ed_components(&x)?)
        }
        _ => bail!("only public keys of RSA, P-256, P-384 and Ed25519 are supported"),
    })
}
