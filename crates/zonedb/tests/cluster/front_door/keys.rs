//! Each kind of key that may sign a JWT, and a key set that comes by HTTPS.

use super::sign_in::{REFUSED, caller, in_seconds};
use super::{Wire, hello};
use crate::harness::{Cluster, Process, Shape, eventually};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use rcgen::{CertifiedKey, KeyPair};
use serde_json::{Value as Json, json};
use std::sync::{Arc, Mutex};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::PrivateKeyDer;
use zonedb_model::Key;
use zonedb_protocol::{ClientMessage, ErrorCode, ServerMessage, Subscription, SubscriptionId};

/// A public key in both its forms, and a JWT for the player 7 that it verifies.
#[derive(serde::Deserialize)]
struct Signer {
    pem: String,
    jwk: Json,
    jwt: String,
}

/// Made with `openssl`, since ring makes no RSA keys. The private key was not kept, and the JWT lasts until 2200.
fn rsa() -> Signer {
    serde_json::from_str(include_str!("rsa.json")).unwrap()
}

fn ed25519() -> Signer {
    let key = KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let header = Header { kid: Some("ed".into()), ..Header::new(Algorithm::EdDSA) };
    let claims = json!({ "sub": "7", "aud": "driftmere", "exp": in_seconds(3600) });
    let x = BASE64_URL_SAFE_NO_PAD.encode(key.public_key_raw());
    Signer {
        pem: key.public_key_pem(),
        jwk: json!({ "kty": "OKP", "crv": "Ed25519", "kid": "ed", "x": x }),
        jwt: jsonwebtoken::encode(&header, &claims, &EncodingKey::from_ed_der(&key.serialize_der())).unwrap(),
    }
}

impl Signer {
    async fn assert_signs_in(&self, gateway: &Process) {
        let verdict = async |jwt: &str| {
            let attempt =
                async || Some(caller(gateway, jwt).await).filter(|it| *it != Err(ErrorCode::Unavailable));
            eventually("the gateway's keys", attempt).await
        };
        assert_eq!(verdict(&self.jwt).await, Ok(Key(7)));

        let mut parts: Vec<_> = self.jwt.split('.').map(String::from).collect();
        let claims = json!({ "sub": "8", "aud": "driftmere", "exp": in_seconds(3600) });
        parts[1] = BASE64_URL_SAFE_NO_PAD.encode(claims.to_string());
        assert_eq!(verdict(&parts.join(".")).await, REFUSED);
    }
}

/// `pem` is put in a file, which `flag` names.
async fn start_gateway<'a>(
    cluster: &'a mut Cluster,
    flag: &str,
    pem: &str,
    key_set: Option<&str>,
) -> &'a Process {
    let file = cluster.folder().join(format!("{}.pem", cluster.gateways.len()));
    std::fs::write(&file, pem).unwrap();
    let gateway = cluster.add_gateway();
    gateway.set(flag, file.display());
    gateway.set("--jwt-audience", "driftmere");
    // It is then ready even if it cannot fetch the keys.
    gateway.set("--guests", "on");
    key_set.into_iter().for_each(|url| gateway.set("--jwt-key-set", url));
    gateway.start();
    gateway.wait_ready().await;
    gateway
}

/// Answers every request with what `body` holds then. Returns its URL.
async fn serve_https(identity: &CertifiedKey<KeyPair>, body: Arc<Mutex<Json>>) -> String {
    let key = PrivateKeyDer::Pkcs8(identity.signing_key.serialize_der().into());
    #[allow(deprecated, reason = "ring is the only provider that is built")]
    let config = ServerConfig::builder()
        .with_no_client_auth()
        .with_single_cert(vec![identity.cert.der().clone()], key);
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config.unwrap()));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}/keys", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let Ok(mut stream) = acceptor.accept(socket).await else { continue };
            let mut request = BufReader::new(&mut stream).lines();
            while request.next_line().await.is_ok_and(|line| line.is_some_and(|line| !line.is_empty())) {}
            let body = body.lock().unwrap().to_string();
            let response = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len());
            _ = stream.write_all(response.as_bytes()).await;
            _ = stream.shutdown().await;
        }
    });
    url
}

#[tokio::test]
async fn rsa_and_ed25519_public_keys_sign_players_in() {
    let mut cluster = Cluster::start(Shape { gateways: 0, ..Shape::default() }).await;
    for (signer, other) in [(rsa(), ed25519()), (ed25519(), ed25519())] {
        let gateway = start_gateway(&mut cluster, "--jwt-public-key", &signer.pem, None).await;
        signer.assert_signs_in(gateway).await;
        assert_eq!(caller(gateway, &other.jwt).await, REFUSED);
    }
}

#[tokio::test]
async fn a_key_set_comes_by_https_and_only_from_a_server_that_is_trusted() {
    let signers = [rsa(), ed25519()];
    let [provider, stranger] =
        [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
    let url =
        serve_https(&provider, Mutex::new(json!({ "keys": [signers[0].jwk, signers[1].jwk] })).into()).await;
    let mut cluster = Cluster::start(Shape { gateways: 0, ..Shape::default() }).await;

    let gateway = start_gateway(&mut cluster, "--jwt-key-set-trust", &provider.cert.pem(), Some(&url)).await;
    for signer in &signers {
        signer.assert_signs_in(gateway).await;
    }

    let gateway = start_gateway(&mut cluster, "--jwt-key-set-trust", &stranger.cert.pem(), Some(&url)).await;
    eventually("the refusal", async || gateway.log().contains("invalid peer certificate").then_some(()))
        .await;
    assert_eq!(caller(gateway, &signers[0].jwt).await, Err(ErrorCode::Unavailable));
}

#[tokio::test]
async fn a_key_that_the_provider_withdraws_ends_its_connections_and_no_others() {
    let (withdrawn, kept, mut added) = (rsa(), ed25519(), ed25519());
    let provider = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let listed = Arc::new(Mutex::new(json!({ "keys": [withdrawn.jwk, kept.jwk] })));
    let url = serve_https(&provider, listed.clone()).await;
    let mut cluster = Cluster::start(Shape { gateways: 0, ..Shape::default() }).await;
    let gateway = start_gateway(&mut cluster, "--jwt-key-set-trust", &provider.cert.pem(), Some(&url)).await;
    withdrawn.assert_signs_in(gateway).await;
    let (mut thief, _) = Wire::greet(gateway, hello(&withdrawn.jwt)).await.unwrap();
    let (mut honest, _) = Wire::greet(gateway, hello(&kept.jwt)).await.unwrap();

    // A JWT that names an unknown key makes the gateway ask the provider again.
    *listed.lock().unwrap() = json!({ "keys": [kept.jwk] });
    let header = BASE64_URL_SAFE_NO_PAD.encode(json!({ "alg": "EdDSA", "kid": "new" }).to_string());
    added.jwt.replace_range(..added.jwt.find('.').unwrap(), &header);
    let is_withdrawn = async || {
        _ = caller(gateway, &added.jwt).await;
        caller(gateway, &withdrawn.jwt).await.err()
    };
    eventually("the key to be withdrawn", is_withdrawn).await;
    assert_eq!(thief.goodbye().await, ErrorCode::Expired);
    honest.send(ClientMessage::Hello(hello("").into())).await;
    assert_eq!(honest.goodbye().await, ErrorCode::Protocol, "it was still open");
}

#[tokio::test]
async fn a_public_key_is_rotated_through_the_secrets_file() {
    let mut cluster = Cluster::start(Shape { gateways: 0, ..Shape::default() }).await;
    let (old, new, file) = (rsa(), ed25519(), cluster.folder().join("0.pem"));
    let listing = |keys: &[&Signer]| {
        format!("jwt-public-key = {:?}", keys.iter().map(|key| &key.pem).collect::<Vec<_>>())
    };
    let gateway = start_gateway(&mut cluster, "--secrets-file", &listing(&[&old]), None).await;
    let (mut early, _) = Wire::greet(gateway, hello(&old.jwt)).await.unwrap();
    assert_eq!(caller(gateway, &new.jwt).await, REFUSED);

    std::fs::write(&file, listing(&[&new, &old])).unwrap();
    let (mut late, _) =
        eventually("the new key", async || Wire::greet(gateway, hello(&new.jwt)).await.ok()).await;
    old.assert_signs_in(gateway).await;

    std::fs::write(&file, listing(&[&new])).unwrap();
    assert_eq!(early.goodbye().await, ErrorCode::Expired);
    assert_eq!(caller(gateway, &old.jwt).await, REFUSED);
    late.send(ClientMessage::Subscribe(Subscription {
        id: SubscriptionId(1),
        query: "inventory".into(),
        args: Default::default(),
    }))
    .await;
    late.find(|message| matches!(message, ServerMessage::Frame(_)).then_some(())).await;
}
