//! Credentials for those who hold the gateways' `--jwt-secret`: a game's own sign-in server, bots and tests.

use jsonwebtoken::{EncodingKey, Header};
use serde::Serialize;
use std::time::Duration;

#[derive(Serialize)]
struct Claims<'a> {
    sub: &'a str,
    exp: u64,
}

/// An HS256 JWT. A subject that is a decimal number below 2^51 is the caller's key, and any other is hashed.
pub fn sign_jwt(secret: &str, subject: &str, lifetime: Duration) -> String {
    let claims = Claims { sub: subject, exp: jsonwebtoken::get_current_timestamp() + lifetime.as_secs() };
    jsonwebtoken::encode(&Header::default(), &claims, &EncodingKey::from_secret(secret.as_bytes()))
        .expect("any secret can sign two claims")
}
