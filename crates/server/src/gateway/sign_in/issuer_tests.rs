//! Every pair of signing key and issuer, under each way of setting up a gateway.

use super::jwt::{Verified, Verifier};
use super::keys::Keys;
use super::provider_tests::plainly;
use super::subjects::{account_fingerprint, nameless_fingerprint};
use clap::{Args as _, FromArgMatches};
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use rcgen::KeyPair;
use serde_json::{Value, json};
use std::time::Duration;
use zonedb_format::registry::Title;

const SECRET: &str = "the gateway's own secret";

/// The keys are those of the operator, the studio, and the providers A and B.
struct Stage {
    studio: KeyPair,
    /// Each with its address, which is also its issuer's name.
    providers: [(KeyPair, String); 2],
    pem: tempfile::NamedTempFile,
}

impl Stage {
    /// A provider's document at `/says/NAME` names the issuer of that name, and that at `/marked` has a key for one tenant.
    async fn start() -> Self {
        let key = || KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
        let listen = async || tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let listeners = [listen().await, listen().await];
        let providers =
            listeners.each_ref().map(|it| (key(), format!("http://{}", it.local_addr().unwrap())));
        let stage = Self { studio: key(), providers, pem: tempfile::NamedTempFile::new().unwrap() };
        std::fs::write(&stage.pem, stage.studio.public_key_pem()).unwrap();
        for (listener, (key, url)) in listeners.into_iter().zip(&stage.providers) {
            let naming = |issuer: &str, mark: Option<&str>| {
                let mut document = plainly(key);
                (document["issuer"], document["keys"][1]["issuer"]) = (json!(issuer), json!(mark));
                axum::routing::get(async move || document.to_string())
            };
            let mut routes = axum::Router::new()
                .route("/.well-known/openid-configuration", naming(url, None))
                .route("/common", naming("e/{tenantid}", Some("e/{tenantid}")))
                .route("/marked", naming("e/{tenantid}", Some("e/two")));
            for (name, issuer) in [("a", &*stage.providers[0].1), ("studio", "studio"), ("any", "{tenantid}")]
            {
                routes = routes.route(&format!("/says/{name}"), naming(issuer, None));
            }
            for path in ["/bare", "/.well-known/jwks.json"] {
                let bare = plainly(key).to_string();
                routes = routes.route(path, axum::routing::get(async move || bare));
            }
            tokio::spawn(axum::serve(listener, routes).into_future());
        }
        stage
    }

    fn spell(&self, text: &str) -> String {
        let text = text
            .replace("/oidc", "/.well-known/openid-configuration")
            .replace("PEM", self.pem.path().to_str().unwrap());
        text.replace("@A", &self.providers[0].1).replace("@B", &self.providers[1].1)
    }

    /// `flags` are separated by semicolons. The gateway has its own keys if they include `own`.
    async fn gateway(&self, flags: &str) -> (Verifier, Keys) {
        let (own, flags): (Vec<_>, Vec<_>) = flags.split("; ").partition(|flag| *flag == "own");
        let command = super::Args::augment_args(clap::Command::new("gateway").no_binary_name(true));
        let words = flags
            .iter()
            .map(|flag| format!("{}{}", if flag.starts_with("--") { "" } else { "--jwt-" }, self.spell(flag)))
            .chain(["--jwt-audience=game".into()]);
        let verifier =
            Verifier::new(&super::Args::from_arg_matches(&command.get_matches_from(words)).unwrap()).unwrap();
        let key_sets = flags.iter().filter(|flag| flag.contains("key-set")).count() as u64;
        while verifier.provided_keys().0 < key_sets {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        let [secrets, public] = [SECRET.into(), self.studio.public_key_pem()].map(|key| vec![key; own.len()]);
        (verifier, Keys::new(&["signing".into()], &[], &secrets, &public).unwrap())
    }

    fn verify(
        &self,
        (verifier, keys): &(Verifier, Keys),
        signer: &str,
        mut claims: Value,
    ) -> Option<Verified> {
        (claims["sub"], claims["exp"], claims["aud"]) = (json!("7"), json!(u32::MAX), json!("game"));
        let by = |key: &KeyPair| (Algorithm::ES256, EncodingKey::from_ec_der(&key.serialize_der()));
        if signer == "operator" {
            claims[super::OPERATOR_CLAIM] = true.into();
        }
        let (algorithm, key) = match signer {
            "operator" | "secret" => (Algorithm::HS256, EncodingKey::from_secret(SECRET.as_bytes())),
            "studio" => by(&self.studio),
            _ => by(&self.providers[usize::from(signer == "B")].0),
        };
        verifier.verify(&jsonwebtoken::encode(&Header::new(algorithm), &claims, &key).unwrap(), keys).ok()
    }

    /// A letter for whose account a token is: `s`, `a` or `b` for an issuer, and `n` for the issuer
    /// without a name. A capital has the keys for which no issuer is on record. `*` may be any player, and `-` is refused.
    fn letter(&self, verified: Option<Verified>) -> char {
        let Some(verified) = verified else { return '-' };
        let Some(account) = verified.account else { return '*' };
        let named = [('s', "studio"), ('a', "@A"), ('b', "@B")];
        let named = named.map(|(letter, issuer)| (letter, account_fingerprint(&self.spell(issuer), "7")));
        let mut all = named.into_iter().chain([('n', nameless_fingerprint("7"))]);
        let (letter, _) = all.find(|(_, fingerprint)| *fingerprint == account.fingerprint).unwrap();
        assert_eq!(account.former, (letter != 'n').then(|| nameless_fingerprint("7")));
        if account.title == Title::Unused { letter } else { letter.to_ascii_uppercase() }
    }
}

/// The bugs sockets-6 and sockets-8. The groups are for the operator's token, the secret, the studio's public key, A and B.
/// In each group, the token has no `iss`, the studio's, A's and B's.
#[tokio::test]
async fn each_key_speaks_only_for_its_own_issuers() {
    let stage = Stage::start().await;
    let table = |url: &str| format!("provider={{ key-set = '{url}', audience = 'game' }}");
    let listed_a = "provider={ key-set = '@A/bare', audience = 'game', issuer = '@A' }";
    let studio = "provider={ public-key = 'PEM', audience = 'game', issuer = 'studio' }";
    for (flags, expected) in [
        ("own; --guests=on".into(), "**** **** NNNN ---- ----"),
        ("own; --guests=off".into(), "**** NNNN NNNN ---- ----"),
        ("own".into(), "**** NNNN NNNN ---- ----"),
        ("own; issuer=studio".into(), "-*-- -S-- -S-- ---- ----"),
        ("own; issuer=studio; issuer=@A".into(), "-**- -sa- -sa- ---- ----"),
        ("own; own-issuer=studio".into(), "**** SSSS SSSS ---- ----"),
        ("own; key-set=@A/oidc".into(), "**** NNAN NNNN --a- ----"),
        ("own; key-set=@A/oidc; own-issuer=@A".into(), "**** AAAA AAAA --A- ----"),
        ("own; key-set=@A/oidc; issuer=@A".into(), "--*- --A- --A- --a- ----"),
        ("own; key-set=@A/oidc; issuer=@A; issuer=studio".into(), "-**- -sa- -s-- --a- ----"),
        ("own; key-set=@A/says/studio; own-issuer=studio".into(), "**** SSSS SSSS ---- ----"),
        (format!("own; issuer=studio; {}", table("@A/says/studio")), "-*-- -S-- -S-- ---- ----"),
        ("own; key-set=@A/bare".into(), "**** NNNN NNNN Nsab ----"),
        ("key-set=@A/bare".into(), "---- ---- ---- Nsab ----"),
        ("key-set=@A/oidc; issuer=@B".into(), "---- ---- ---- ---b ----"),
        ("key-set=@A/oidc; key-set=@B/oidc".into(), "---- ---- ---- --a- ---b"),
        ("key-set=@A/oidc; key-set=@B/oidc; issuer=@B".into(), "---- ---- ---- ---- ---b"),
        ("key-set=@A/oidc; key-set=@B/bare".into(), "---- ---- ---- --a- ----"),
        ("key-set=@A/oidc; key-set=@B/says/a".into(), "---- ---- ---- --a- ----"),
        ("key-set=@A/says/studio; key-set=@B/says/studio".into(), "---- ---- ---- ---- ----"),
        (format!("{listed_a}; {}", table("@B/says/a")), "---- ---- ---- --a- ----"),
        (format!("{listed_a}; {studio}; {}", table("@B/says/any")), "---- ---- -s-- --a- ---b"),
        (format!("{studio}; {}; own-issuer=studio", table("@A/oidc")), "---- ---- -S-- --a- ----"),
        ("key-set=@A/oidc; key-set=@B/oidc; issuer-alias=@B=@A".into(), "---- ---- ---- --a- ---a"),
    ] {
        let gateway = stage.gateway(&flags).await;
        let groups = ["operator", "secret", "studio", "A", "B"].map(|signer| {
            let issuers =
                [None, Some("studio"), Some("@A"), Some("@B")].map(|it| it.map(|it| stage.spell(it)));
            String::from_iter(
                issuers
                    .map(|it| stage.letter(stage.verify(&gateway, signer, json!({ "iss": it, "tid": it })))),
            )
        });
        assert_eq!(groups.join(" "), expected, "{flags}");
    }
}

/// The bug latch-3. The operator has said that its backend signs for A's players. A's tokens name A, and then B.
#[tokio::test]
async fn a_provider_whose_issuer_is_also_the_gateways_own_signs_for_that_issuer_alone() {
    let stage = Stage::start().await;
    for provider in [
        "key-set=@A/.well-known/jwks.json",
        "provider={ key-set = '@A/bare', audience = 'game', issuer = '@A' }",
        "provider={ key-set = '@A/says/a', audience = 'game', issuer = '@A' }",
    ] {
        let gateway = stage.gateway(&format!("own; own-issuer=@A; {provider}")).await;
        let letter =
            |issuer| stage.letter(stage.verify(&gateway, "A", json!({ "iss": stage.spell(issuer) })));
        assert_eq!(["@A", "@B"].map(letter), ['A', '-'], "{provider}");
    }
}

/// The bug latch-3. The document at `/says/a` is on its issuer's host, but not at its address.
#[tokio::test]
async fn a_gateway_is_ready_only_if_it_lets_its_providers_users_in() {
    let stage = Stage::start().await;
    for (flags, serves) in [
        ("own; own-issuer=@A; key-set=@A/says/a", false),
        ("own; own-issuer=@A; key-set=@A/oidc", true),
        ("own; key-set=@A/says/a", true),
        ("own; issuer=@A; key-set=@A/says/a", true),
        ("own; own-issuer=@A; provider={ key-set = '@A/says/a', audience = 'game', issuer = '@A' }", true),
        ("key-set=@A/oidc; key-set=@B/says/a", true),
    ] {
        let gateway = stage.gateway(flags).await;
        let is_verified = stage.verify(&gateway, "A", json!({ "iss": stage.spell("@A") })).is_some();
        assert_eq!(
            (is_verified, gateway.0.why_no_provider_serves(&gateway.1).is_none()),
            (serves, serves),
            "{flags}"
        );
    }
}

/// The bugs reports-8 and reports-10. For the tenants one and two: whether the user has its role, or `None` if it is refused.
#[tokio::test]
async fn a_tenant_gives_roles_only_if_it_is_named_and_a_marked_key_signs_only_for_its_own() {
    let stage = Stage::start().await;
    for (flags, expected) in [
        ("key-set=@A/common", [Some(false), Some(false)]),
        ("key-set=@A/common; issuer=e/one", [Some(true), None]),
        ("key-set=@A/common; issuer=e/{tenantid}; issuer=e/one", [Some(true), Some(false)]),
        ("own; key-set=@A/common; issuer=e/{tenantid}; issuer=e/one", [Some(true), Some(false)]),
        ("key-set=@A/marked", [None, Some(false)]),
        ("key-set=@A/marked; issuer=e/one; issuer=e/two", [None, Some(true)]),
        ("provider={ key-set = '@A/marked', audience = 'game', issuer = 'e/one' }", [None, None]),
    ] {
        let gateway = stage.gateway(flags).await;
        let outcomes = ["one", "two"].map(|tenant| {
            let claims = json!({ "iss": format!("e/{tenant}"), "tid": tenant, "roles": ["gm"], super::OPERATOR_CLAIM: true });
            let Verified { roles, claims, .. } = stage.verify(&gateway, "A", claims)?;
            assert_eq!(claims.others.contains_key(super::OPERATOR_CLAIM), !roles.is_empty());
            Some(roles == ["gm"])
        });
        assert_eq!(outcomes, expected, "{flags}");
    }
}
