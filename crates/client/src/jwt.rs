//! Credentials for those who hold the gateways' `--jwt-secret`: a game's own sign-in server, bots and tests.

use jsonwebtoken::{EncodingKey, Header};
use serde_json::{Value, json};
use std::time::Duration;

/// An HS256 JWT. A subject that is a decimal number below 2^51 is the caller's key, and any other is hashed.
pub fn sign_jwt(secret: &str, subject: &str, lifetime: Duration) -> String {
    sign_jwt_with(secret, subject, lifetime, json!({}))
}

/// The same with more claims, such as `json!({ "roles": ["gm"] })`.
///
/// # Panics
/// If `claims` is not an object.
pub fn sign_jwt_with(secret: &str, subject: &str, lifetime: Duration, mut claims: Value) -> String {
    claims["sub"] = subject.into();
    claims["exp"] = (jsonwebtoken::get_current_timestamp() + lifetime.as_secs()).into();
    jsonwebtoken::encode(&Header::default(), &claims, &EncodingKey::from_secret(secret.as_bytes()))
        .expect("any secret can sign JSON")
}
