//! The settings of `docs/guides/sign-in.md`, against mocks that spell keys and tokens as each provider does.

use super::jwt::Verifier;
use super::keys::Keys;
use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD};
use clap::{Args as _, FromArgMatches};
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use rcgen::KeyPair;
use serde_json::{Value, json};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use zonedb_protocol::{Error, ErrorCode};

struct Mock {
    key: KeyPair,
    document: Arc<Mutex<Value>>,
    /// How often the document has been served.
    requests: Arc<AtomicUsize>,
    verifier: Verifier,
}

fn key_set(key: &KeyPair, spell: impl Fn(&[u8]) -> String) -> Value {
    let [x, y] = [1..33, 33..65].map(|half| spell(&key.public_key_raw()[half]));
    let others = json!({ "kty": "RSA", "use": "enc", "alg": "RSA-OAEP", "kid": "k" });
    json!({ "keys": [others, { "kty": "EC", "crv": "P-256", "kid": "k", "x": x, "y": y }] })
}

pub fn plainly(key: &KeyPair) -> Value {
    key_set(key, |bytes| BASE64_URL_SAFE_NO_PAD.encode(bytes))
}

impl Mock {
    async fn start(issuer: &str, flags: &str, publish: impl Fn(&KeyPair) -> Value) -> Self {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, key) = (
            format!("http://{}/", listener.local_addr().unwrap()),
            KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap(),
        );
        let discovery = json!({ "issuer": issuer, "jwks_uri": format!("{url}keys") });
        let document = Arc::new(Mutex::new(publish(&key)));
        let requests = Arc::new(AtomicUsize::new(0));
        let (served, count) = (document.clone(), requests.clone());
        let serve = async move || {
            let text = served.lock().unwrap().to_string();
            count.fetch_add(1, SeqCst);
            text
        };
        let routes = axum::Router::new()
            .route("/", axum::routing::get(async move || discovery.to_string()))
            .route("/keys", axum::routing::get(serve));
        tokio::spawn(axum::serve(listener, routes).into_future());
        let words = ["", "--jwt-key-set", &url].into_iter().chain(flags.split(' '));
        let matches = super::Args::augment_args(clap::Command::new("gateway")).get_matches_from(words);
        Self {
            key,
            document,
            requests,
            verifier: Verifier::new(&super::Args::from_arg_matches(&matches).unwrap()).unwrap(),
        }
    }

    fn verify(&self, kid: Option<&str>, mut claims: Value) -> Result<(), Error> {
        (claims["sub"], claims["exp"]) = (json!("auth0|7"), json!(u32::MAX));
        let header = Header { kid: kid.map(Into::into), ..Header::new(Algorithm::ES256) };
        let jwt =
            jsonwebtoken::encode(&header, &claims, &EncodingKey::from_ec_der(&self.key.serialize_der()));
        let (jwt, keys) = (jwt.unwrap(), Keys::new(&["secret".into()], &[], &[], &[]).unwrap());
        self.verifier.verify(&jwt, &keys).map(drop)
    }

    /// Tries again when it is told to, as a client does. Returns the refusal, or "welcomed".
    async fn sign_in(&self, kid: Option<&str>, claims: Value) -> String {
        for _ in 0..6000 {
            match self.verify(kid, claims.clone()) {
                Ok(_) => return "welcomed".into(),
                Err(error) if error.code != ErrorCode::Unavailable => return error.message,
                Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
        panic!("the key set never came")
    }
}

#[tokio::test]
async fn each_providers_tokens_get_in_and_those_for_other_apps_do_not() {
    for (provider, issuer, flags, good, bad, reason) in [
        (
            "Auth0",
            "a/",
            "--jwt-audience api",
            r#"{"iss":"a/","aud":["api","a/userinfo"]}"#,
            r#"{"iss":"a/","aud":"other","azp":"api"}"#,
            r#""other" is no"#,
        ),
        (
            "Cognito",
            "c",
            "--jwt-audience app",
            r#"{"iss":"c","client_id":"app"}"#,
            r#"{"iss":"c","client_id":"other"}"#,
            "another audience",
        ),
        (
            "Keycloak",
            "k",
            "--jwt-audience game",
            r#"{"iss":"k","azp":"game"}"#,
            r#"{"iss":"k"}"#,
            "has no `aud`",
        ),
        (
            "Clerk",
            "c",
            "--jwt-issuer c",
            r#"{"iss":"c","azp":"https://page"}"#,
            r#"{"iss":"c","aud":"other"}"#,
            "another audience",
        ),
        ("Clerk", "c", "--jwt-issuer c", r#"{"iss":"c"}"#, r#"{"iss":"c/"}"#, r#"`iss` is "c/""#),
        (
            "Entra",
            "e/{tenantid}/v2.0",
            "--jwt-audience id",
            r#"{"iss":"e/1/v2.0","tid":"1","aud":"id"}"#,
            r#"{"iss":"e/1/v2.0","tid":"2","aud":"id"}"#,
            "another issuer",
        ),
        (
            "Google",
            "https://g",
            "--jwt-audience web --jwt-audience ios --jwt-issuer g --jwt-issuer https://g",
            r#"{"iss":"g","aud":"ios"}"#,
            r#"{"aud":"web"}"#,
            "another issuer",
        ),
    ] {
        let mock = Mock::start(issuer, flags, plainly).await;
        let [good, bad] = [good, bad].map(|claims| serde_json::from_str(claims).unwrap());
        assert_eq!(mock.sign_in(Some("k"), good).await, "welcomed", "{provider}");
        let refusal = mock.sign_in(Some("k"), bad).await;
        assert!(refusal.contains(reason), "{provider}: {refusal}");
    }
}

#[tokio::test]
async fn a_key_is_taken_however_it_is_spelt_and_named() {
    let as_java_does: fn(&KeyPair) -> Value =
        |key| key_set(key, |bytes| BASE64_STANDARD.encode([&[0, 0], bytes].concat()));
    let as_firebase_does =
        |key: &KeyPair| json!({ "k": rcgen::CertificateParams::default().self_signed(key).unwrap().pem() });
    for publish in [as_java_does, as_firebase_does] {
        let mock = Mock::start("i", "--jwt-issuer i", publish).await;
        for kid in [Some("k"), None] {
            assert_eq!(mock.sign_in(kid, json!({ "iss": "i" })).await, "welcomed");
        }
    }
}

#[tokio::test]
async fn a_new_key_under_an_old_name_is_fetched() {
    let mut mock = Mock::start("i", "--jwt-issuer i", plainly).await;
    assert_eq!(mock.sign_in(Some("k"), json!({ "iss": "i" })).await, "welcomed");
    mock.key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    *mock.document.lock().unwrap() = plainly(&mock.key);
    assert_eq!(mock.sign_in(Some("k"), json!({ "iss": "i" })).await, "welcomed");
}

/// The bug sockets-2. No token asks for the keys, since no player is sent to a gateway that is not ready.
#[tokio::test]
async fn a_fetch_that_has_failed_is_repeated_unasked() {
    let mock = Mock::start("a", "--jwt-issuer a", |_| json!({})).await;
    for _ in 0..6000 {
        if !mock.verifier.awaits_providers() {
            return;
        }
        if mock.requests.load(SeqCst) > 0 {
            *mock.document.lock().unwrap() = plainly(&mock.key);
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    panic!("the key set never came")
}

/// The bug access-1961. The provider withdraws the key `k`, and signs with `next` without listing it.
#[tokio::test]
async fn a_fresh_token_is_not_refused_for_good_for_a_key_that_has_never_been_listed() {
    let mock = Mock::start("a", "--jwt-issuer a", plainly).await;
    let issued = |ago: u64| json!({ "iss": "a", "iat": jsonwebtoken::get_current_timestamp() - ago });
    assert_eq!(mock.sign_in(Some("k"), issued(0)).await, "welcomed");
    *mock.document.lock().unwrap() = json!({ "keys": [] });
    let refusal = |kid| mock.verify(Some(kid), issued(0)).unwrap_err();
    assert!(mock.sign_in(Some("next"), issued(700)).await.ends_with("does not list"));
    assert_eq!(refusal("next").code, ErrorCode::Unavailable);
    assert!(refusal("k") != refusal("next"), "a withdrawn key is not awaited");
}
