//! Several providers at one gateway: each has its own keys, audience and roles, and speaks only for its own users.

use super::jwt::{Verified, Verifier};
use super::keys::Keys;
use super::provider_tests::plainly;
use clap::{Args as _, FromArgMatches};
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use rcgen::KeyPair;
use serde_json::{Value, json};
use std::time::Duration;
use zonedb_protocol::{Error, ErrorCode};

struct Mock {
    url: String,
    key: KeyPair,
}

impl Mock {
    /// Its discovery document is at `url`, and its bare key set at `keys` below that.
    async fn start(issuer: &str) -> Self {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, key) = (
            format!("http://{}/", listener.local_addr().unwrap()),
            KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap(),
        );
        let (discovery, keys) =
            (json!({ "issuer": issuer, "jwks_uri": format!("{url}keys") }), plainly(&key));
        let routes = axum::Router::new()
            .route("/", axum::routing::get(async move || discovery.to_string()))
            .route("/keys", axum::routing::get(async move || keys.to_string()));
        tokio::spawn(axum::serve(listener, routes).into_future());
        Self { url, key }
    }

    fn sign(&self, mut claims: Value) -> String {
        (claims["sub"], claims["exp"]) = (json!("7"), json!(u32::MAX));
        let key = EncodingKey::from_ec_der(&self.key.serialize_der());
        jsonwebtoken::encode(&Header::new(Algorithm::ES256), &claims, &key).unwrap()
    }

    /// Tries again while it is told to. Returns the roles, or why it was refused.
    async fn sign_in(&self, verifier: &Verifier, claims: Value) -> Result<Vec<String>, String> {
        let jwt = self.sign(claims);
        for _ in 0..6000 {
            match verify(verifier, &jwt) {
                Err(error) if error.code == ErrorCode::Unavailable => {
                    tokio::time::sleep(Duration::from_millis(20)).await
                }
                outcome => return outcome.map(|it| it.roles).map_err(|it| it.message),
            }
        }
        panic!("the key set never came")
    }
}

fn verify(verifier: &Verifier, jwt: &str) -> Result<Verified, Error> {
    verifier.verify(jwt, &Keys::new(&["secret".into()], &[], &[], &[]).unwrap())
}

fn verifier(flags: &[(&str, &str)]) -> anyhow::Result<Verifier> {
    let words = flags.iter().map(|(name, value)| format!("--jwt-{name}={value}"));
    let command = super::Args::augment_args(clap::Command::new("gateway").no_binary_name(true));
    Verifier::new(&super::Args::from_arg_matches(&command.try_get_matches_from(words)?)?)
}

#[tokio::test]
async fn each_provider_has_its_own_keys_audience_and_roles() {
    let (apple, staff, own) = (Mock::start("apple").await, Mock::start("staff").await, Mock::start("").await);
    let pem = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&pem, own.key.public_key_pem()).unwrap();
    let verifier = verifier(&[
        ("provider", &format!("{{ key-set = '{}', audience = ['phone', 'pad'] }}", apple.url)),
        ("provider", &format!("{{ key-set = '{}', audience = 'desk', roles-claim = 'groups' }}", staff.url)),
        ("provider", &format!("{{ public-key = '{}', issuer = 'own' }}", pem.path().display())),
    ])
    .unwrap();
    let claims =
        |iss, aud: Option<&str>| json!({ "iss": iss, "aud": aud, "roles": ["admin"], "groups": ["gm"] });
    assert_eq!(apple.sign_in(&verifier, claims("apple", Some("pad"))).await, Ok(Vec::new()));
    assert_eq!(staff.sign_in(&verifier, claims("staff", Some("desk"))).await, Ok(vec!["gm".into()]));
    assert_eq!(own.sign_in(&verifier, claims("own", None)).await, Ok(Vec::new()));
    for (signer, claims, why) in [
        (&apple, claims("apple", Some("desk")), "another audience"),
        (&apple, claims("staff", Some("desk")), "does not list"),
        (&apple, claims("own", None), "wrong signature"),
        (&own, claims("third", None), "no provider has"),
    ] {
        let refusal = signer.sign_in(&verifier, claims).await.unwrap_err();
        assert!(refusal.contains(why), "{refusal}");
    }
    let account =
        |mock: &Mock, claims| verify(&verifier, &mock.sign(claims)).unwrap().account.unwrap().fingerprint;
    assert_ne!(account(&apple, claims("apple", Some("pad"))), account(&staff, claims("staff", Some("desk"))));
}

#[tokio::test]
async fn key_sets_that_share_their_flags_do_not_speak_for_each_other() {
    let (one, other, bare) = (Mock::start("one").await, Mock::start("other").await, Mock::start("").await);
    let sets = [one.url.clone(), other.url.clone(), format!("{}keys", bare.url)];
    let mut flags = vec![("issuer", "one"), ("issuer", "other")];
    flags.extend(sets.iter().map(|url| ("key-set", url.as_str())));
    let verifier = verifier(&flags).unwrap();
    assert!(one.sign_in(&verifier, json!({ "iss": "one" })).await.is_ok());
    assert!(other.sign_in(&verifier, json!({ "iss": "other" })).await.is_ok());
    assert!(other.sign_in(&verifier, json!({ "iss": "one" })).await.is_err());
    assert!(bare.sign_in(&verifier, json!({ "iss": "one" })).await.unwrap_err().contains("names no issuer"));
}

#[tokio::test]
async fn a_provider_that_is_down_keeps_out_only_its_own_users() {
    let (up, silent) = (Mock::start("up").await, std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let down = format!("http://{}/", silent.local_addr().unwrap());
    let verifier = verifier(&[("key-set", &down), ("key-set", &up.url), ("audience", "game")]).unwrap();
    assert!(up.sign_in(&verifier, json!({ "iss": "up", "aud": "game" })).await.is_ok());
    assert!(!verifier.awaits_providers());
    let refusal = verify(&verifier, &up.sign(json!({ "iss": "down", "aud": "game" }))).err().unwrap();
    assert_eq!(refusal.code, ErrorCode::Unavailable);
}

#[test]
fn a_provider_that_could_let_strangers_in_is_refused() {
    for (table, why) in [
        ("{ key-set = 'http://127.0.0.1:1/' }", "give an `audience`"),
        ("{ public-key = 'key.pem', audience = 'game' }", "needs an `issuer`"),
        ("{ audience = 'game' }", "either a `key-set` or"),
        ("{ key-set = 'http://127.0.0.1:1/', audience = 7 }", "a list of strings"),
        ("https://example.com", "Write a table"),
    ] {
        let refusal = format!("{:#}", verifier(&[("provider", table)]).err().unwrap());
        assert!(refusal.contains(why), "{refusal}");
    }
}
