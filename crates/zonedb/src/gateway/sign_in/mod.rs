//! Who a client is, and how much one identity or address may have.
//!
//! A caller's key comes only from here. Chosen keys are in three ranges that cannot meet: numbers that a
//! JWT's subject spells out, hashes of other subjects, and guests.

mod expiries;
mod jwt;
mod key_set;

use anyhow::{Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use expiries::{Expiries, Expiry};
use jwt::Verifier;
use ring::{digest, hmac};
use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use zonedb_gateway::{Admitted, ConnectionId};
use zonedb_model::access::Claims;
use zonedb_model::{EdgeId, FastMap, Key, Moment, SessionId, Timestamp};
use zonedb_protocol::{Error, ErrorCode, Hello};

const FIRST_HASHED: u64 = 1 << 51;
const RANGE: u64 = 1 << 50;
const FIRST_GUEST: u64 = FIRST_HASHED + RANGE;
const GUEST_PREFIX: &str = "guest.";
const GUEST_CONNECTIONS: usize = 4;
const JWT_SECRET_BYTES_MIN: usize = 16;

#[derive(clap::Args)]
#[group(id = "sign_in")]
#[command(next_help_heading = "Signing in")]
pub struct Args {
    /// Whether a client without a credential gets a new identity.
    #[arg(long, env = "ZONEDB_GUESTS", default_value = "on", value_parser = ["on", "off"])]
    guests: String,
    /// Take JWTs that are signed with this secret (HS256, HS384 or HS512).
    #[arg(long, env = "ZONEDB_JWT_SECRET", hide_env_values = true, value_name = "SECRET")]
    jwt_secret: Option<String>,
    /// Take JWTs that this RSA, ECDSA or Ed25519 public key in PEM verifies.
    #[arg(long, env = "ZONEDB_JWT_PUBLIC_KEY", value_name = "FILE")]
    jwt_public_key: Option<PathBuf>,
    /// Take an OIDC provider's JWTs: the URL of its key set, or of its /.well-known/openid-configuration.
    #[arg(long, env = "ZONEDB_JWT_KEY_SET", requires = "jwt_audience", value_name = "URL")]
    jwt_key_set: Option<String>,
    /// Certificates in PEM to trust for that URL, in place of the web's usual authorities.
    #[arg(long, env = "ZONEDB_JWT_KEY_SET_TRUST", requires = "jwt_key_set", value_name = "FILE")]
    jwt_key_set_trust: Option<PathBuf>,
    /// What a JWT's `aud` must name. Without this, a provider's tokens for any other app would do.
    #[arg(long, env = "ZONEDB_JWT_AUDIENCE", value_name = "AUD")]
    jwt_audience: Option<String>,
    /// What a JWT's `iss` must be.
    #[arg(long, env = "ZONEDB_JWT_ISSUER", value_name = "ISS")]
    jwt_issuer: Option<String>,
    /// The claim that lists a player's roles. It may be a path, such as realm_access.roles.
    #[arg(long, env = "ZONEDB_JWT_ROLES_CLAIM", default_value = "roles", value_name = "NAME")]
    jwt_roles_claim: String,
    /// One more connection of an identity closes its oldest. A guest has at most 4.
    #[arg(long, env = "ZONEDB_CONNECTIONS_EACH", default_value_t = 32, value_name = "COUNT")]
    connections_each: usize,
    /// New guests that one address, other than loopback, may ask for in a minute.
    #[arg(long, env = "ZONEDB_GUESTS_A_MINUTE", default_value_t = 120, value_name = "COUNT")]
    guests_a_minute: u32,
}

impl Args {
    pub fn check_for_listening(&self, address: SocketAddr) -> Result<()> {
        let weak = self.jwt_secret.as_ref().is_some_and(|secret| secret.len() < JWT_SECRET_BYTES_MIN);
        ensure!(
            address.ip().is_loopback() || !weak,
            "other machines can reach {address}, so --jwt-secret needs {JWT_SECRET_BYTES_MIN} characters or more"
        );
        Ok(())
    }
}

pub struct Pass {
    pub admitted: Admitted,
    /// A guest's never does.
    expires: Option<Expiry>,
}

impl Pass {
    fn guest(caller: Key, credential: Option<String>) -> Self {
        Self {
            admitted: Admitted {
                caller,
                is_guest: true,
                credential,
                claims: Arc::default(),
                edge: EdgeId::default(),
            },
            expires: None,
        }
    }
}

/// One worker's view of who is signed in. The limits count the connections of the whole process.
pub struct SignIn {
    shared: Arc<Shared>,
    worker: usize,
    callers: FastMap<ConnectionId, Key>,
    expiries: Expiries,
}

/// Credentials are verified outside the lock.
struct Shared {
    args: Args,
    verifier: Verifier,
    guest_key: hmac::Key,
    usage: Mutex<Usage>,
}

/// What each address and identity has.
#[derive(Default)]
struct Usage {
    /// New guests by address since `minute_began`.
    new_guests: HashMap<IpAddr, u32>,
    minute_began: Moment,
    /// Oldest first, each with its session and its number in that session.
    connections: FastMap<Key, Vec<(WorkerConnection, SessionId, u64)>>,
}

/// A worker's index, and one of its connections.
pub type WorkerConnection = (usize, ConnectionId);

impl Shared {
    fn usage(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock().expect("no holder of this lock panics")
    }
}

/// Checks the JWTs of requests that come without a connection, on any thread.
#[derive(Clone)]
pub struct Authenticator(Arc<Shared>);

impl Authenticator {
    pub fn identify(&self, jwt: &str) -> Result<(Key, Claims), Error> {
        let claims = self.0.verifier.claims(jwt)?;
        Ok((key_of_subject(&claims.sub), claims.for_game(&self.0.args.jwt_roles_claim)?))
    }
}

impl SignIn {
    pub fn authenticator(&self) -> Authenticator {
        Authenticator(self.shared.clone())
    }

    /// Makes the first worker's.
    pub fn new(args: Args, guest_key: &[u8]) -> Result<Self> {
        let (verifier, guest_key) = (Verifier::new(&args)?, hmac::Key::new(hmac::HMAC_SHA256, guest_key));
        let shared = Arc::new(Shared { args, verifier, guest_key, usage: Mutex::default() });
        Ok(Self { shared, worker: 0, callers: FastMap::default(), expiries: Expiries::default() })
    }

    /// Makes another worker's.
    pub fn for_worker(&self, worker: usize) -> Self {
        Self {
            shared: self.shared.clone(),
            worker,
            callers: FastMap::default(),
            expiries: Expiries::default(),
        }
    }

    pub fn admit(
        &mut self,
        now: Moment,
        wall: Timestamp,
        address: IpAddr,
        credential: &str,
    ) -> Result<Pass, Error> {
        match credential.strip_prefix(GUEST_PREFIX) {
            None if !credential.is_empty() => {
                let claims = self.shared.verifier.claims(credential)?;
                let admitted = Admitted {
                    caller: key_of_subject(&claims.sub),
                    is_guest: false,
                    credential: None,
                    claims: claims.for_game(&self.shared.args.jwt_roles_claim)?.into(),
                    edge: EdgeId::default(),
                };
                let lasts = claims.lasts(wall);
                Ok(Pass { admitted, expires: Some((now + lasts, wall + lasts)) })
            }
            _ if self.shared.args.guests == "off" => Err(unauthorized("guests are not allowed: bring a JWT")),
            None => self.new_guest(now, address),
            Some(signed) => self.old_guest(signed).map(|caller| Pass::guest(caller, None)).ok_or_else(|| {
                unauthorized("this guest's credential is not from this cluster: leave it out to get another")
            }),
        }
    }

    /// Returns a connection of that caller to close, if it now has too many. The newest is kept, since
    /// the others may be dead without our knowing. One that the newest replaces goes before the oldest.
    pub fn remember(&mut self, id: ConnectionId, pass: &Pass, hello: &Hello) -> Option<WorkerConnection> {
        let Admitted { caller, is_guest, .. } = pass.admitted;
        self.callers.insert(id, caller);
        pass.expires.into_iter().for_each(|expires| self.expiries.insert(id, expires));
        let mut usage = self.shared.usage();
        let connections = usage.connections.entry(caller).or_default();
        let is_replaced = |&(_, session, number): &_| session == hello.session && number < hello.connection;
        let first_to_go = connections.iter().position(is_replaced).unwrap_or(0);
        connections.push(((self.worker, id), hello.session, hello.connection));
        let most =
            self.shared.args.connections_each.min(if is_guest { GUEST_CONNECTIONS } else { usize::MAX });
        (connections.len() > most).then(|| connections.remove(first_to_go).0)
    }

    /// A connection to close, because its JWT has expired.
    pub fn next_expired(&mut self, now: Moment, wall: Timestamp) -> Option<ConnectionId> {
        self.expiries.take_due(now, wall)
    }

    pub fn forget(&mut self, id: ConnectionId) {
        let Some(caller) = self.callers.remove(&id) else { return };
        self.expiries.remove(id);
        let mut usage = self.shared.usage();
        let connections = usage.connections.entry(caller).or_default();
        connections.retain(|(other, ..)| *other != (self.worker, id));
        if connections.is_empty() {
            usage.connections.remove(&caller);
        }
    }

    fn new_guest(&mut self, now: Moment, address: IpAddr) -> Result<Pass, Error> {
        let mut usage = self.shared.usage();
        if now - usage.minute_began > Duration::from_secs(60) {
            (usage.minute_began, usage.new_guests) = (now, HashMap::new());
        }
        let count = usage.new_guests.entry(household(address)).or_default();
        if *count >= self.shared.args.guests_a_minute && !address.to_canonical().is_loopback() {
            return Err(Error::new(ErrorCode::Limit, "too many new guests from this address"));
        }
        *count += 1;
        drop(usage);
        let caller = Key(FIRST_GUEST + zonedb_net::random() % RANGE);
        let signature =
            BASE64_URL_SAFE_NO_PAD.encode(hmac::sign(&self.shared.guest_key, &caller.0.to_le_bytes()));
        Ok(Pass::guest(caller, Some(format!("{GUEST_PREFIX}{caller}.{signature}"))))
    }

    fn old_guest(&self, signed: &str) -> Option<Key> {
        let (key, signature) = signed.split_once('.')?;
        let key = key.parse().ok().filter(|key| (FIRST_GUEST..FIRST_GUEST + RANGE).contains(key))?;
        hmac::verify(
            &self.shared.guest_key,
            &u64::to_le_bytes(key),
            &BASE64_URL_SAFE_NO_PAD.decode(signature).ok()?,
        )
        .ok()?;
        Some(Key(key))
    }
}

/// Who a JWT with these claims would name, for a game's tests, which sign nothing.
pub fn admit_unsigned(mut claims: serde_json::Map<String, serde_json::Value>) -> Result<Admitted, Error> {
    claims.insert("exp".into(), 0.into());
    let claims: jwt::Claims = serde_json::from_value(claims.into())
        .map_err(|error| unauthorized(format!("a claim is wrong: {error}")))?;
    let (caller, claims) = (key_of_subject(&claims.sub), claims.for_game("roles")?.into());
    Ok(Admitted { caller, is_guest: false, credential: None, claims, edge: EdgeId::default() })
}

/// One subscriber has a whole /64 of IPv6.
fn household(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

fn key_of_subject(subject: &str) -> Key {
    let spelt =
        subject.parse().ok().filter(|number: &u64| *number < FIRST_HASHED && number.to_string() == subject);
    Key(spelt.unwrap_or_else(|| {
        let hash = digest::digest(&digest::SHA256, subject.as_bytes());
        FIRST_HASHED + u64::from_be_bytes(*hash.as_ref().first_chunk().expect("a hash is 32 bytes")) % RANGE
    }))
}

fn unauthorized(why: impl Into<String>) -> Error {
    Error::new(ErrorCode::Unauthorized, why)
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::Parser;

    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        args: Args,
    }

    #[test]
    fn only_the_plain_spelling_of_a_number_is_that_key() {
        assert_eq!(key_of_subject("7"), Key(7));
        for subject in ["07", "+7", "7 ", "alice", &FIRST_HASHED.to_string(), &FIRST_GUEST.to_string()] {
            assert!((FIRST_HASHED..FIRST_GUEST).contains(&key_of_subject(subject).0), "{subject}");
        }
    }

    #[test]
    fn an_address_gets_only_so_many_guests_a_minute() {
        let mut sign_in = SignIn::new(Flags::parse_from(["", "--guests-a-minute=2"]).args, b"key").unwrap();
        let mut ask = |seconds: u64, address: &str| {
            sign_in.admit(Moment(seconds * 1_000_000), Timestamp(0), address.parse().unwrap(), "").is_ok()
        };
        assert!(ask(0, "2001:db8::1") && ask(1, "2001:db8::2"));
        assert!(!ask(2, "2001:db8::3"));
        assert!(ask(3, "2001:db8:1::3"));
        assert!(ask(61, "2001:db8::3"));
    }
}
