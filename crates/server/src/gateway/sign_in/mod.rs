//! Who a client is, and how much one identity or address may have.
//!
//! A caller's key comes only from here. Chosen keys are in three ranges that cannot meet: numbers that a
//! JWT's subject spells out, hashes of other subjects, and guests. Within the last two, the core has the world's
//! registry confirm that a key is nobody else's.

mod expiries;
mod guests;
#[cfg(test)]
mod issuer_tests;
mod issuers;
mod jwt;
mod key_set;
mod keys;
pub mod provided_keys;
#[cfg(test)]
mod provider_tests;
mod providers;
mod roles;
mod rules;
#[cfg(test)]
mod several_providers_tests;
mod subjects;

pub use guests::GatewayUrls;
pub use jwt::Validity;
pub use subjects::{account_fingerprint, is_oversized_number, key_of_subject, nameless_fingerprint};
pub use zonedb_gateway::OPERATOR_CLAIM;

use crate::access::{SECRET_BYTES_MIN, is_strong};
use crate::secrets::{Secrets, or_flag};
use anyhow::{Context, Result, bail, ensure};
use expiries::{Expiries, Expiry};
use jwt::{Verified, Verifier};
use keys::{KeyId, Keys};
use std::collections::HashMap;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, RwLock};
use std::time::Duration;
use zonedb_edge::{Payer, Places, household};
use zonedb_format::registry::{Claimant, Fingerprint, GUEST_KEYS};
use zonedb_gateway::{Admitted, ConnectionId};
use zonedb_model::{EdgeId, FastMap, Grid, Key, Moment, SessionId, ShardId, Timestamp};
use zonedb_protocol::guests::{Challenge, Credential};
use zonedb_protocol::{Error, ErrorCode, Hello};

const GUEST_CONNECTIONS: usize = 4;
/// How many keys are drawn for a new guest in search of one whose home answers.
const DRAWS_MAX: usize = 64;

#[derive(clap::Args)]
#[group(id = "sign_in")]
#[command(next_help_heading = "Signing in")]
pub struct Args {
    /// Whether a client without a credential gets a new identity [default: off if there is a provider of sign-in, that is a
    /// key set, a public key, an audience or an issuer for JWTs, and otherwise on]. A gateway that has only a --jwt-secret, and
    /// that other machines can reach, needs this flag.
    #[arg(long, env = "ZONEDB_GUESTS", value_parser = ["on", "off"])]
    guests: Option<String>,
    /// A URL at which guests reach this world or have done so, such as wss://play.example.com. It may be repeated. Guests follow
    /// the world from one of these to another, and are refused at any other [default: a guest stays with the URLs that it knows].
    #[arg(long, env = "ZONEDB_GUEST_URL", value_name = "URL", value_parser = guests::url)]
    guest_url: Vec<String>,
    /// Say that --guest-url has every URL at which guests have played. A player whose guest was handed out anywhere else, as by
    /// a stranger's server, then begins again as a new guest [default: that player is refused].
    #[arg(long, env = "ZONEDB_GUEST_URL_IS_COMPLETE")]
    guest_url_is_complete: bool,
    /// Signs guests' credentials and resume tokens. Set it to the old --secret before you change that [default: --secret].
    #[arg(long, env = "ZONEDB_SIGNING_SECRET", hide_env_values = true, value_name = "SECRET")]
    signing_secret: Option<String>,
    /// Start without the signing secret of this id, although the guests whose credentials it signed lose their characters.
    #[arg(long, env = "ZONEDB_ABANDON_GUESTS", value_name = "ID", value_parser = crate::access::secret_id)]
    abandon_guests: Option<u32>,
    /// Take JWTs that are signed with this secret (HS256, HS384 or HS512).
    #[arg(long, env = "ZONEDB_JWT_SECRET", hide_env_values = true, value_name = "SECRET")]
    jwt_secret: Option<String>,
    /// Take JWTs that this RSA, ECDSA or Ed25519 public key in PEM verifies.
    #[arg(long, env = "ZONEDB_JWT_PUBLIC_KEY", value_name = "FILE")]
    jwt_public_key: Option<PathBuf>,
    /// Take an OIDC provider's JWTs: the URL of its key set, or of its /.well-known/openid-configuration. It may be repeated.
    #[arg(long, env = "ZONEDB_JWT_KEY_SET", value_name = "URL")]
    jwt_key_set: Vec<String>,
    /// Certificates in PEM to trust for that URL, in place of the web's usual authorities.
    #[arg(long, env = "ZONEDB_JWT_KEY_SET_TRUST", value_name = "FILE")]
    jwt_key_set_trust: Option<PathBuf>,
    /// What a JWT's `aud` must name, or else its `client_id` or `azp`. It may be repeated [default: it must have no `aud`].
    #[arg(long, env = "ZONEDB_JWT_AUDIENCE", value_name = "AUD")]
    jwt_audience: Vec<String>,
    /// What a JWT's `iss` must be. It may be repeated [default: for a key of --jwt-key-set, the issuer that its discovery document names].
    #[arg(long, env = "ZONEDB_JWT_ISSUER", value_name = "ISS")]
    jwt_issuer: Vec<String>,
    /// Says that the issuer NEW has the same users as OLD, so a `sub` is one player under both. It may be repeated.
    #[arg(long, env = "ZONEDB_JWT_ISSUER_ALIAS", value_name = "NEW=OLD", value_parser = alias)]
    jwt_issuer_alias: Vec<(String, String)>,
    /// The issuer whose users --jwt-secret and --jwt-public-key sign in or have signed in, if --jwt-issuer does not say. Its
    /// users get the keys for which no issuer is on record. Keep it for good.
    #[arg(long, env = "ZONEDB_JWT_OWN_ISSUER", value_name = "ISS", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    jwt_own_issuer: Option<String>,
    /// The claim that has a player's roles. It may be a path, such as realm_access.roles. A JWT in which it is no role, list of
    /// roles or Zitadel's map of roles is refused [default: roles, if it is one of those].
    #[arg(long, env = "ZONEDB_JWT_ROLES_CLAIM", value_name = "NAME", value_parser = roles::claim_name)]
    jwt_roles_claim: Option<String>,
    /// The id of an organization in Zitadel whose grants of roles count. It may be repeated [default: none].
    #[arg(long, env = "ZONEDB_JWT_ROLES_ORGANIZATION", value_name = "ID")]
    jwt_roles_organization: Vec<String>,
    /// A provider with settings of its own, such as { key-set = "URL", audience = "APP", roles-claim = "roles" }. It may also have an
    /// `issuer`, a `key-set-trust`, a `roles-organization`, or a `public-key` in place of the key set. It may be repeated.
    #[arg(long, env = "ZONEDB_JWT_PROVIDER", value_name = "TABLE", value_parser = providers::settings)]
    jwt_provider: Vec<providers::Settings>,
    /// One more connection of an identity closes its oldest. A guest has at most 4.
    #[arg(long, env = "ZONEDB_CONNECTIONS_EACH", default_value_t = 32, value_name = "COUNT")]
    connections_each: usize,
    /// New guests that one address, other than loopback, may ask for in a minute.
    #[arg(long, env = "ZONEDB_GUESTS_A_MINUTE", default_value_t = 120, value_name = "COUNT")]
    guests_a_minute: u32,
}

fn alias(text: &str) -> Result<(String, String), &'static str> {
    let names = text.split_once('=').filter(|(new, old)| !new.is_empty() && !old.is_empty());
    names.map(|(new, old)| (new.into(), old.into())).ok_or("write the two issuers as NEW=OLD")
}

impl Args {
    /// Fails unless the secrets are fit for a gateway that other machines reach at `address`.
    pub fn check_for_public(&self, address: &str) -> Result<()> {
        for (name, secret) in [("jwt-secret", &self.jwt_secret), ("signing-secret", &self.signing_secret)] {
            ensure!(
                secret.is_none() || is_strong(secret.as_deref()),
                "other machines can reach {address}, so --{name} needs {SECRET_BYTES_MIN} characters or more"
            );
        }
        Ok(())
    }

    /// Never empty. Unless one is given it is the cluster's secret, which then cannot be rotated.
    pub fn signing_secrets(&self, file: &Secrets, cluster_secrets: Vec<String>) -> Result<Vec<String>> {
        let given = or_flag(&file.signing_secret, &self.signing_secret);
        ensure!(
            !given.is_empty() || cluster_secrets.len() == 1,
            "guests' credentials and resume tokens are signed with the old `secret`, and must stay good when that is \
             gone: set `signing-secret` to it"
        );
        Ok(if given.is_empty() { cluster_secrets } else { given })
    }

    /// A JWT secret alone is no provider, since operators and a game's own services use one beside guests.
    fn takes_guests(&self, keys: &Keys) -> bool {
        let has_provider = !self.jwt_key_set.is_empty()
            || !self.jwt_provider.is_empty()
            || !keys.jwt_public_keys.is_empty()
            || !self.jwt_audience.is_empty()
            || !self.jwt_issuer.is_empty();
        self.guests.as_deref().map_or(!has_provider, |guests| guests == "on")
    }

    fn keys(&self, file: &Secrets, cluster_secrets: Vec<String>) -> Result<Keys> {
        let read = |path: &PathBuf| {
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let public_key = self.jwt_public_key.as_ref().map(read).transpose()?;
        let (signing, leaked) = (self.signing_secrets(file, cluster_secrets)?, &file.leaked_signing_secret);
        ensure!(
            !signing.iter().any(|secret| leaked.contains(secret)),
            "a `leaked-signing-secret` is still in use for signing: list only others under `signing-secret`"
        );
        Keys::new(
            &signing,
            leaked,
            &or_flag(&file.jwt_secret, &self.jwt_secret),
            &or_flag(&file.jwt_public_key, &public_key),
        )
    }
}

pub struct Pass {
    pub admitted: Admitted,
    /// A guest's never does.
    expires: Option<Expiry>,
    basis: Basis,
}

/// The keys on which a connection depends.
#[derive(Clone, Copy)]
struct Basis {
    /// The key that has verified the credential in its `Hello`.
    verified_by: KeyId,
    /// For a guest: the key that has signed the credential which it holds once it is welcomed.
    signed_by: Option<KeyId>,
}

impl Args {
    /// How many connections one identity may have.
    pub fn most_connections(&self, is_guest: bool) -> usize {
        self.connections_each.min(if is_guest { GUEST_CONNECTIONS } else { usize::MAX })
    }
}

/// What a change of keys means for the open connections.
#[derive(Default)]
pub struct Outdated {
    /// The key that let these in has been removed.
    pub revoked: Vec<ConnectionId>,
    /// These guests need a new credential before the key that signed theirs is removed.
    pub stale: Vec<ConnectionId>,
}

impl Pass {
    fn identity(&self) -> Identity {
        (self.admitted.caller, self.admitted.account.map(|it| it.fingerprint).or(self.admitted.subject()))
    }

    /// A guest claims its key only when that has just been drawn.
    fn is_new_guest(&self) -> bool {
        self.admitted.is_guest && self.admitted.claimant.is_some()
    }

    fn guest(caller: Key, credential: Option<String>, verified_by: KeyId, keys: &Keys) -> Self {
        let (claimant, account, claims, edge) = Default::default();
        let signed_by = Some(if credential.is_some() { keys.guests[0].0 } else { verified_by });
        Self {
            admitted: Admitted { caller, claimant, account, is_guest: true, credential, claims, edge },
            expires: None,
            basis: Basis { verified_by, signed_by },
        }
    }

    /// With a credential that the first signing secret has signed.
    fn signed_guest(caller: Key, keys: &Keys) -> Self {
        let (id, key) = &keys.guests[0];
        Self::guest(caller, Some(guests::credential(caller, key)), *id, keys)
    }

    /// Its key has just been drawn.
    fn new_guest(caller: Key, keys: &Keys) -> Self {
        let mut pass = Self::signed_guest(caller, keys);
        let random = u128::from(zonedb_net::random()) << 64 | u128::from(zonedb_net::random());
        pass.admitted.claimant =
            Some(Claimant { fingerprint: Fingerprint(random.to_le_bytes()), second_key: None });
        pass
    }
}

/// One worker's view of who is signed in. The limits count the connections of the whole process.
pub struct SignIn {
    shared: Arc<Shared>,
    worker: usize,
    callers: FastMap<ConnectionId, (Identity, Basis)>,
    /// The shared keys, as of the last `take_outdated`.
    checked_keys: Arc<Keys>,
    /// How often the provider's key set had been fetched then.
    checked_fetches: u64,
    /// A provider that changes its document later must not take every gateway out of service.
    has_had_provider: bool,
    silent_homes: Option<(Grid, Vec<ShardId>)>,
    expiries: Expiries,
    /// The id of the signing secret that the world has on record, as this worker last heard, and as of the last `take_outdated`.
    recorded: Option<u32>,
    checked_record: Option<u32>,
}

/// Credentials are verified outside the lock.
struct Shared {
    args: Args,
    takes_guests: bool,
    verifier: Verifier,
    keys: RwLock<Arc<Keys>>,
    usage: Mutex<Usage>,
    /// The id of the signing secret that any worker has last found on record.
    recorded: Mutex<Option<u32>>,
}

/// What each address and identity has.
#[derive(Default)]
struct Usage {
    /// New guests by address since `minute_began`.
    new_guests: HashMap<IpAddr, u32>,
    minute_began: Moment,
    /// Oldest first, each with its session and its number in that session.
    connections: FastMap<Identity, Vec<(WorkerConnection, SessionId, u64)>>,
}

/// Two subjects may hash to one key, and two issuers may have one subject.
type Identity = (Key, Option<Fingerprint>);

/// A worker's index, and one of its connections.
pub type WorkerConnection = (usize, ConnectionId);

impl Shared {
    fn keys(&self) -> Arc<Keys> {
        self.keys.read().expect("no holder of this lock panics").clone()
    }

    /// Who a JWT names, when it may be used, and which key has verified it.
    fn identify(&self, jwt: &str) -> Result<(Admitted, Validity, KeyId), Error> {
        let Verified { claims, key, roles, account } = self.verifier.verify(jwt, &self.keys())?;
        Ok((Admitted { account, ..named_by(&claims, roles)? }, claims.validity(), key))
    }

    fn recorded(&self) -> MutexGuard<'_, Option<u32>> {
        self.recorded.lock().expect("no holder of this lock panics")
    }

    fn usage(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock().expect("no holder of this lock panics")
    }
}

/// What any thread may do: check the JWT of a request that comes without a connection, and replace the keys.
#[derive(Clone)]
pub struct Authenticator(Arc<Shared>);

impl Authenticator {
    /// The caller counts only once the nodes' time has passed the check of its validity.
    pub fn identify(&self, jwt: &str) -> Result<(Admitted, Validity), Error> {
        self.0.identify(jwt).map(|(admitted, validity, _)| (admitted, validity))
    }

    /// The secret that signs, given what the secrets file holds.
    pub fn signing_secret(&self, file: &Secrets, cluster_secrets: Vec<String>) -> Option<String> {
        self.0.args.signing_secrets(file, cluster_secrets).ok()?.into_iter().next()
    }

    /// The secrets that credentials may rest on, by the names of their flags, given what the secrets file holds.
    pub fn secrets(&self, file: &Secrets) -> [(&'static str, Vec<String>); 3] {
        let Args { signing_secret, jwt_secret, .. } = &self.0.args;
        [
            ("signing-secret", or_flag(&file.signing_secret, signing_secret)),
            ("leaked-signing-secret", file.leaked_signing_secret.clone()),
            ("jwt-secret", or_flag(&file.jwt_secret, jwt_secret)),
        ]
    }

    /// Fails if a gateway that other machines reach would take guests beside the players of a `jwt-secret`, unasked. Nothing
    /// shows whether that secret signs players in, who could evade a ban as guests, or serves only operators.
    pub fn check_guests(&self, file: &Secrets) -> Result<()> {
        let args = &self.0.args;
        let has_secret = or_flag(&file.jwt_secret, &args.jwt_secret).iter().any(|secret| !secret.is_empty());
        ensure!(
            !(has_secret && self.0.takes_guests && args.guests.is_none()),
            "beside a `jwt-secret` alone, say whether this gateway takes guests: give --guests off if your players sign in, \
             or a banned player can return as a guest. Otherwise give --guests on"
        );
        Ok(())
    }

    /// Takes up a new secrets file, or changes nothing.
    pub fn replace_keys(&self, file: &Secrets, cluster_secrets: Vec<String>) -> Result<()> {
        let keys = self.0.args.keys(file, cluster_secrets)?;
        ensure!(
            self.0.args.takes_guests(&keys) == self.0.takes_guests,
            "whether there is a `jwt-public-key` decides whether guests get in: restart with --guests on or off first"
        );
        // Other gateways may sign with the recorded secret, or this one may have yet to put its own on record.
        let (present, recorded) = (self.0.keys(), *self.0.recorded());
        for id in
            recorded.filter(|id| present.signing_ids.contains(id)).into_iter().chain([present.signing_ids[0]])
        {
            ensure!(
                keys.signing_ids.contains(&id) || self.0.args.abandon_guests == Some(id),
                "this would lock every guest out: keep the secret that signs their credentials, whose id is {id:08x}, \
                 under `signing-secret` until another has been first in that list"
            );
        }
        *self.0.keys.write().expect("no holder of this lock panics") = keys.into();
        Ok(())
    }
}

impl SignIn {
    pub fn authenticator(&self) -> Authenticator {
        Authenticator(self.shared.clone())
    }

    /// Why it is not ready, if it takes no guests and has never been able to let any provider's users in.
    pub fn awaits_provider(&mut self) -> Option<&'static str> {
        if self.shared.takes_guests || self.has_had_provider {
            return None;
        }
        let why = self.shared.verifier.why_no_provider_serves(&self.checked_keys);
        self.has_had_provider = why.is_none();
        why
    }

    /// Makes the first worker's.
    pub fn new(args: Args, file: &Secrets, cluster_secrets: Vec<String>) -> Result<Self> {
        // The parser cannot check this, since it does not count a config file's keys as given.
        ensure!(
            !args.guest_url_is_complete || !args.guest_url.is_empty(),
            "--guest-url-is-complete needs at least one --guest-url"
        );
        let (verifier, keys) = (Verifier::new(&args)?, args.keys(file, cluster_secrets)?);
        let takes_guests = args.takes_guests(&keys);
        if !takes_guests && args.guests.is_none() {
            tracing::info!("guests are off, since there is a provider of sign-in: --guests on lets them in");
        }
        let (keys, (usage, recorded)) = (RwLock::new(keys.into()), Default::default());
        Ok(Self::of(Arc::new(Shared { args, takes_guests, verifier, keys, usage, recorded }), 0))
    }

    /// Makes another worker's.
    pub fn for_worker(&self, worker: usize) -> Self {
        Self::of(self.shared.clone(), worker)
    }

    fn of(shared: Arc<Shared>, worker: usize) -> Self {
        let (callers, expiries) = Default::default();
        Self {
            checked_keys: shared.keys(),
            checked_fetches: 0,
            has_had_provider: false,
            silent_homes: None,
            shared,
            worker,
            callers,
            expiries,
            recorded: None,
            checked_record: None,
        }
    }

    /// `time` is the nodes'. `None` stands for a guest's credential that none of this gateway's secrets has signed. Only the
    /// world's record can tell whether that is another world's.
    pub fn admit(
        &mut self,
        now: Moment,
        time: Timestamp,
        address: IpAddr,
        credential: &str,
    ) -> Result<Option<Pass>, Error> {
        let keys = self.shared.keys();
        match Credential::parse(credential) {
            Credential::Jwt(jwt) => {
                let (admitted, validity, verified_by) = self.shared.identify(jwt)?;
                let (lasts, basis) = (validity.check(time)?, Basis { verified_by, signed_by: None });
                Ok(Some(Pass { admitted, expires: Some((now + lasts, time + lasts)), basis }))
            }
            guest if !self.shared.takes_guests => {
                // To a guest, `Unauthorized` says that this is another world, in which it should become a new guest.
                let code = if guest == Credential::NewGuest {
                    ErrorCode::Unauthorized
                } else {
                    ErrorCode::Forbidden
                };
                Err(Error::new(code, "guests are not allowed: bring a JWT"))
            }
            // The core holds a new guest back until the first of the keys that it has been told of is on record.
            Credential::NewGuest => {
                Ok(Some(Pass::new_guest(self.new_guest(now, address)?, &self.checked_keys)))
            }
            Credential::Guest(guest) => Ok(old_guest(guest.credential, &keys, self.recorded)),
            // The proofs may have failed only for want of a secret that this gateway has.
            Credential::Unproved(Some(prover)) if prover != guests::prover(&keys) => {
                let why = "this world's gateways differ in their signing secrets: try again";
                Err(Error::new(ErrorCode::Unavailable, why))
            }
            Credential::Unproved(_) | Credential::Challenge(_) => Ok(None),
        }
    }

    /// The places that a client may wait in. They are as many as its payer could use if all its clients were let in.
    pub fn places(&self, pass: &Pass, address: IpAddr) -> Places {
        let args = &self.shared.args;
        if pass.is_new_guest() {
            let most = if address.to_canonical().is_loopback() { u32::MAX } else { args.guests_a_minute };
            return Places { payer: Payer::Address(household(address)), most };
        }
        let (key, fingerprint) = pass.identity();
        let most = args.most_connections(pass.admitted.is_guest).try_into().unwrap_or(u32::MAX);
        Places { payer: Payer::Identity(key, fingerprint), most }
    }

    /// Undoes what `admit` has charged for a client that must wait, since it is admitted again when its turn comes.
    pub fn give_back(&mut self, payer: Payer) {
        if let Payer::Address(address) = payer
            && let Some(count) = self.shared.usage().new_guests.get_mut(&address)
        {
            *count = count.saturating_sub(1);
        }
    }

    /// The proofs that answer a guest's challenge, given the URLs of the world's gateways.
    pub fn answer(
        &self,
        challenge: Challenge,
        session: SessionId,
        gateways: &GatewayUrls,
    ) -> Result<String, Error> {
        let args = &self.shared.args;
        let listed = guests::Listed { urls: &args.guest_url, is_complete: args.guest_url_is_complete };
        guests::answer(challenge, session, (listed, gateways), &self.shared.keys())
    }

    /// Whether this process has found a signing secret on record that it does not have.
    pub fn lacks_recorded_secret(&self) -> bool {
        let recorded = *self.shared.recorded();
        recorded.is_some_and(|id| !self.signing_ids().contains(&id))
    }

    /// Returns a connection of that caller to close, if it now has too many. The newest is kept, since
    /// the others may be dead without our knowing. One that the newest replaces goes before the oldest.
    pub fn remember(&mut self, id: ConnectionId, pass: &Pass, hello: &Hello) -> Option<WorkerConnection> {
        let (caller, is_guest) = (pass.identity(), pass.admitted.is_guest);
        self.callers.insert(id, (caller, pass.basis));
        pass.expires.into_iter().for_each(|expires| self.expiries.insert(id, expires));
        let mut usage = self.shared.usage();
        let connections = usage.connections.entry(caller).or_default();
        let is_replaced = |&(_, session, number): &_| session == hello.session && number < hello.connection;
        let first_to_go = connections.iter().position(is_replaced).unwrap_or(0);
        connections.push(((self.worker, id), hello.session, hello.connection));
        let most = self.shared.args.most_connections(is_guest);
        (connections.len() > most).then(|| connections.remove(first_to_go).0)
    }

    /// A connection to close, because its JWT has expired.
    pub fn next_expired(&mut self, now: Moment, wall: Timestamp) -> Option<ConnectionId> {
        self.expiries.take_due(now, wall)
    }

    /// The connections that are affected by what has changed of the keys since the last call.
    pub fn take_outdated(&mut self) -> Outdated {
        let (keys, (fetches, provided)) = (self.shared.keys(), self.shared.verifier.provided_keys());
        let mut outdated = Outdated::default();
        if Arc::ptr_eq(&keys, &self.checked_keys)
            && (fetches, self.recorded) == (self.checked_fetches, self.checked_record)
        {
            return outdated;
        }
        for (&id, (_, Basis { verified_by, signed_by })) in &self.callers {
            if !keys.has(*verified_by) && !provided.contains(verified_by) {
                outdated.revoked.push(id);
            } else if keys.may_sign(self.recorded) && signed_by.is_some_and(|key| key != keys.guests[0].0) {
                outdated.stale.push(id);
            }
        }
        (self.checked_keys, self.checked_fetches, self.checked_record) = (keys, fetches, self.recorded);
        outdated
    }

    /// The keys of resume tokens, as of the last `take_outdated`. There is at least one.
    pub fn seal_keys(&self) -> &[[u8; 16]] {
        &self.checked_keys.seals
    }

    /// The ids of the secrets that the world may have on record, as of the last `take_outdated`. The first signs.
    pub fn signing_ids(&self) -> Vec<u32> {
        let args = &self.shared.args;
        let ids = self.checked_keys.signing_ids.iter().copied().chain(args.abandon_guests);
        ids.filter(|_| self.shared.takes_guests).collect()
    }

    /// Takes the id that the world has on record. On `Err` the gateway must stop, since it has lacked the guests' secret
    /// from its start. One that has `found_none` earlier may only have missed a rotation.
    pub fn take_record(&mut self, recorded: Option<u32>, found_none: bool) -> Result<()> {
        let Some(id) = recorded.filter(|_| recorded != self.recorded) else { return Ok(()) };
        let (place, mut known) =
            (self.signing_ids().iter().position(|own| *own == id), self.shared.recorded());
        let id = format!("{id:08x}");
        match place {
            Some(0) => tracing::info!(id, "the world has recorded which secret signs its guests"),
            Some(_) => {}
            None if known.is_some() || found_none => tracing::warn!(
                id,
                "the world has recorded a secret that this gateway lacks, and guests are sent elsewhere while that lasts: \
                 list that secret under `signing-secret`"
            ),
            None => bail!(
                "this world's guests have credentials that were signed with another secret, and would all lose their \
                 characters. Give that secret as --signing-secret, which is --secret unless it is set, or list it under \
                 `signing-secret` in the --secrets-file. To give those guests up, add --abandon-guests {id}"
            ),
        }
        (self.recorded, *known) = (recorded, recorded);
        Ok(())
    }

    /// Whether anybody could forge a credential or a resume token, by guessing a secret.
    pub fn has_weak_keys(&self, file: &Secrets, cluster_secrets: Vec<String>) -> Result<bool> {
        let args = &self.shared.args;
        let jwt_secrets = or_flag(&file.jwt_secret, &args.jwt_secret).into_iter().filter(|it| !it.is_empty());
        let mut secrets = args.signing_secrets(file, cluster_secrets)?.into_iter().chain(jwt_secrets);
        Ok(secrets.any(|secret| !is_strong(Some(&secret))))
    }

    pub fn forget(&mut self, id: ConnectionId) {
        let Some((caller, _)) = self.callers.remove(&id) else { return };
        self.expiries.remove(id);
        let mut usage = self.shared.usage();
        let connections = usage.connections.entry(caller).or_default();
        connections.retain(|(other, ..)| *other != (self.worker, id));
        if connections.is_empty() {
            usage.connections.remove(&caller);
        }
    }

    fn new_guest(&mut self, now: Moment, address: IpAddr) -> Result<Key, Error> {
        let mut usage = self.shared.usage();
        if now - usage.minute_began > Duration::from_secs(60) {
            (usage.minute_began, usage.new_guests) = (now, HashMap::new());
        }
        let count = usage.new_guests.entry(household(address)).or_default();
        if *count >= self.shared.args.guests_a_minute && !address.to_canonical().is_loopback() {
            return Err(Error::new(ErrorCode::Limit, "too many new guests from this address"));
        }
        *count += 1;
        let draw = || Key(GUEST_KEYS.start + zonedb_net::random() % (GUEST_KEYS.end - GUEST_KEYS.start));
        let is_silent =
            |key| self.silent_homes.as_ref().is_some_and(|(grid, homes)| homes.contains(&grid.home(key)));
        Ok(std::iter::repeat_with(draw).take(DRAWS_MAX).find(|key| !is_silent(*key)).unwrap_or_else(draw))
    }

    /// New guests get keys with other homes, since a home must confirm its key.
    pub fn avoid_homes(&mut self, grid: Grid, homes: impl Iterator<Item = ShardId>) {
        self.silent_homes = Some((grid, homes.collect()));
    }
}

/// A guest whose credential is not signed with the first key is given one that is, once that key is on record.
fn old_guest(credential: &str, keys: &Keys, recorded: Option<u32>) -> Option<Pass> {
    let (caller, index) = guests::verify(credential, keys)?;
    let renewed = (index > 0 && keys.may_sign(recorded))
        .then(|| Pass::signed_guest(caller, keys).admitted.credential)
        .flatten();
    Some(Pass::guest(caller, renewed, keys.guests[index].0, keys))
}

/// Who a JWT with these claims would name, for a game's tests, which sign nothing.
pub fn admit_unsigned(mut claims: serde_json::Map<String, serde_json::Value>) -> Result<Admitted, Error> {
    claims.entry("exp").or_insert(u32::MAX.into());
    let claims: jwt::Claims = serde_json::from_value(claims.into())
        .map_err(|error| unauthorized(format!("a claim is wrong: {error}")))?;
    named_by(&claims, roles::read(&claims.others, None, &[]).map_err(unauthorized)?)
}

fn named_by(claims: &jwt::Claims, roles: Vec<String>) -> Result<Admitted, Error> {
    let ((caller, claimant), claims) = (key_of_subject(&claims.sub), claims.for_game(roles)?.into());
    Ok(Admitted {
        caller,
        claimant,
        account: None,
        is_guest: false,
        credential: None,
        claims,
        edge: EdgeId::default(),
    })
}

fn unauthorized(why: impl Into<String>) -> Error {
    Error::new(ErrorCode::Unauthorized, why)
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::Parser;
    use serde_json::json;

    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        args: Args,
    }

    /// The bug clients-725. At `Unauthorized` a client tries its next credential, and at last asks for a new guest.
    #[test]
    fn a_guest_is_not_told_that_it_is_of_another_world_while_guests_are_off() {
        let admit = |guests: &str, credential: &str| {
            let file = crate::secrets::parse_toml("file".as_ref(), "signing-secret = 'one'").unwrap();
            let args = Flags::parse_from(["", "--guests", guests]).args;
            let mut sign_in = SignIn::new(args, &file, vec!["key".into()]).unwrap();
            let pass = sign_in.admit(Moment(0), Timestamp(0), [127, 0, 0, 1].into(), credential);
            pass.map(|pass| pass.unwrap().admitted.credential).map_err(|error| error.code)
        };
        let credential = admit("on", "").unwrap().unwrap();
        assert_eq!(admit("off", &credential), Err(ErrorCode::Forbidden));
        assert_eq!(admit("off", ""), Err(ErrorCode::Unauthorized));
    }

    #[test]
    fn guests_are_off_beside_a_provider_unless_they_are_asked_for() {
        let key = format!("jwt-public-key = {:?}", rcgen::KeyPair::generate().unwrap().public_key_pem());
        let file = |text: &str| crate::secrets::parse_toml("file".as_ref(), text).unwrap();
        let start = |flags: &str, text: &str| {
            let args = Flags::parse_from(format!("gateway {flags}").split_whitespace()).args;
            SignIn::new(args, &file(text), vec!["key".into()]).unwrap()
        };
        let admits = |flags: &str, text: &str| {
            start(flags, text).admit(Moment(0), Timestamp(0), [127, 0, 0, 1].into(), "").is_ok()
        };
        assert!(admits("", "") && admits("--jwt-secret s", ""));
        for (flags, text) in [("--jwt-secret s --jwt-audience a", ""), ("--jwt-issuer i", ""), ("", &key)] {
            assert!(!admits(flags, text), "{flags} {text}");
            assert!(admits(&format!("{flags} --guests on"), text), "{flags} {text}");
        }
        let changes = |flags, before, after| {
            start(flags, before).authenticator().replace_keys(&file(after), vec!["key".into()]).is_ok()
        };
        assert!(!changes("", "", &key) && !changes("", &key, "") && changes("--guests on", "", &key));
    }

    /// The bug edges-541: a leaked secret could not be kept for its guests without also opening forged resume tokens.
    #[test]
    fn a_leaked_signing_secret_lets_its_guests_in_and_opens_no_token() {
        let start = |file: &str| {
            let file = crate::secrets::parse_toml("file".as_ref(), file)?;
            SignIn::new(Flags::parse_from([""]).args, &file, vec!["key".into()])
        };
        let admit = |sign_in: &mut SignIn, credential: &str| {
            sign_in
                .admit(Moment(0), Timestamp(0), [127, 0, 0, 1].into(), credential)
                .unwrap()
                .unwrap()
                .admitted
        };
        let guest = admit(&mut start("signing-secret = 'old'").unwrap(), "");
        let mut later = start("signing-secret = 'new'\nleaked-signing-secret = 'old'").unwrap();
        let credential = guest.credential.unwrap();
        assert_eq!(admit(&mut later, &credential).credential, None, "the new secret is not on record yet");
        later.take_record(Some(later.signing_ids()[0]), false).unwrap();
        let again = admit(&mut later, &credential);
        let mut last = start("signing-secret = 'new'").unwrap();
        assert_eq!(admit(&mut last, &again.credential.unwrap()).caller, guest.caller);
        assert_eq!(later.seal_keys(), last.seal_keys());
        assert!(start("signing-secret = ['new', 'old']\nleaked-signing-secret = 'old'").is_err());
    }

    /// The bug tenon-3. A config file's keys become their flags' defaults.
    #[test]
    fn a_list_of_urls_that_is_said_to_be_complete_may_come_from_the_config_file() {
        use clap::{CommandFactory, FromArgMatches};
        for urls in [&["ws://a"][..], &[]] {
            let command = Flags::command().mut_arg("guest_url", |flag| flag.default_values(urls));
            let given = command.try_get_matches_from(["", "--guest-url-is-complete"]).unwrap();
            let args = Flags::from_arg_matches(&given).unwrap().args;
            assert_eq!(SignIn::new(args, &Secrets::default(), vec!["key".into()]).is_err(), urls.is_empty());
        }
    }

    /// The bug logins-2.
    #[test]
    fn a_new_guest_waits_at_its_addresss_cost_and_is_counted_once() {
        let args = Flags::parse_from(["", "--guests-a-minute", "1"]).args;
        let file = crate::secrets::parse_toml("file".as_ref(), "").unwrap();
        let mut sign_in = SignIn::new(args, &file, vec!["key".into()]).unwrap();
        let address: IpAddr = "2001:db8::7".parse().unwrap();
        let admit = |sign_in: &mut SignIn, credential: &str| {
            sign_in.admit(Moment(0), Timestamp(0), address, credential).map(Option::unwrap)
        };
        let screened = admit(&mut sign_in, "").unwrap();
        let places = sign_in.places(&screened, address);
        assert_eq!(places, Places { payer: Payer::Address(household(address)), most: 1 });
        assert_eq!(sign_in.places(&screened, [127, 0, 0, 1].into()).most, u32::MAX);
        sign_in.give_back(places.payer);
        let guest = admit(&mut sign_in, "").unwrap().admitted;

        let again = admit(&mut sign_in, &guest.credential.unwrap()).unwrap();
        let places = sign_in.places(&again, address);
        assert_eq!(places, Places { payer: Payer::Identity(guest.caller, None), most: 4 });
        sign_in.give_back(places.payer);
        assert_eq!(admit(&mut sign_in, "").err().map(|it| it.code), Some(ErrorCode::Limit));
    }

    /// The bug door-1.
    #[test]
    fn a_change_of_secrets_must_keep_the_one_that_signs_and_the_one_on_record() {
        let file = |text: &str| {
            crate::secrets::parse_toml("file".as_ref(), &format!("signing-secret = {text}")).unwrap()
        };
        for (before, recorded, after, is_taken) in [
            ("['old', 'new']", 0, "['new']", false),
            ("['new', 'old']", 0, "['old']", false),
            ("['new', 'old']", 1, "['new']", false),
            ("'new'\nleaked-signing-secret = 'old'", 0, "'other'\nleaked-signing-secret = 'old'", false),
            ("['new', 'old']", 0, "['new']", true),
            ("'old'", 0, "'new'\nleaked-signing-secret = 'old'", true),
        ] {
            let mut sign_in =
                SignIn::new(Flags::parse_from([""]).args, &file(before), vec!["key".into()]).unwrap();
            sign_in.take_record(Some(sign_in.signing_ids()[recorded]), false).unwrap();
            let change = sign_in.authenticator().replace_keys(&file(after), vec!["key".into()]);
            assert_eq!(change.is_ok(), is_taken, "from {before} to {after}");
        }
    }

    fn admit_jwt(flags: &str, claims: serde_json::Value, seconds: u64) -> Result<Admitted, String> {
        let args = Flags::parse_from(format!("gateway --jwt-secret jwt {flags}").split_whitespace()).args;
        let key = jsonwebtoken::EncodingKey::from_secret(b"jwt");
        let jwt = jsonwebtoken::encode(&Default::default(), &claims, &key).unwrap();
        let mut sign_in = SignIn::new(args, &Secrets::default(), vec!["key".into()]).unwrap();
        let pass = sign_in.admit(Moment(0), Timestamp(seconds * 1_000_000), [127, 0, 0, 1].into(), &jwt);
        pass.map(|pass| pass.unwrap().admitted).map_err(|error| error.message)
    }

    /// The bug x-sign-in.
    #[test]
    fn a_new_guest_gets_a_key_whose_home_answers_if_there_is_one() {
        let mut sign_in =
            SignIn::new(Flags::parse_from(["gateway"]).args, &Secrets::default(), vec!["key".into()])
                .unwrap();
        let grid = Grid { columns: 2, rows: 1, zone_mm: 1 };
        for (silent, expected) in [(&[0][..], &[1][..]), (&[0, 1], &[0, 1]), (&[], &[0, 1])] {
            sign_in.avoid_homes(grid, silent.iter().copied().map(ShardId));
            let keys = (0..100).map(|_| sign_in.new_guest(Moment(0), [127, 0, 0, 1].into()).unwrap());
            let homes = std::collections::BTreeSet::from_iter(keys.map(|key| grid.home(key).0));
            assert_eq!(Vec::from_iter(homes), expected);
        }
    }

    /// The bug door-6.
    #[test]
    fn a_jwts_times_are_judged_by_the_nodes_clock_alone() {
        for start in [1_000, 9_000_000_000_u64] {
            let claims = json!({ "sub": "7", "nbf": start, "exp": start + 100 });
            let refusal = |time| admit_jwt("", claims.clone(), time).err().unwrap_or_default();
            let refusals = [start - 31, start - 30, start + 130, start + 131].map(refusal);
            assert_eq!(refusals, ["the JWT is not valid yet", "", "", "the JWT has expired"]);
        }
    }

    /// The bug apps-4.
    #[test]
    fn the_game_is_given_every_claim() {
        let claims = json!({ "sub": "7", "aud": ["app"], "nbf": 0.5, "exp": 9_000_000_000_u64, "iss": "i", "level": 3 });
        let admitted = admit_jwt("--jwt-audience app", claims.clone(), 1).unwrap();
        let given = admitted.claims.values.iter().map(|(name, json)| (name.clone(), json.parse().unwrap()));
        assert_eq!(serde_json::Value::Object(given.collect()), claims);
    }

    #[test]
    fn an_account_is_its_subject_and_its_issuer_under_any_of_that_issuers_names() {
        let account = |flags: &str, issuer: &str| {
            let claims = json!({ "sub": "7", "exp": 100, "iss": issuer, "tid": issuer });
            admit_jwt(flags, claims, 1).unwrap().account.map(|it| it.fingerprint)
        };
        let own = account("--jwt-issuer a", "a").unwrap();
        assert_eq!(account("--jwt-issuer a --jwt-issuer https://a/", "https://a/"), Some(own));
        assert_eq!(account("--jwt-issuer a --jwt-issuer b --jwt-issuer-alias b=a", "b"), Some(own));
        for flags in ["--jwt-issuer a --jwt-issuer b", "--jwt-issuer {tenantid}"] {
            assert_eq!(account(flags, "a"), Some(own));
            assert_ne!(account(flags, "b").unwrap(), own);
        }
        assert_eq!(account("", "a"), None);
    }

    #[test]
    fn an_address_gets_only_so_many_guests_a_minute() {
        let args = Flags::parse_from(["", "--guests-a-minute=2"]).args;
        let mut sign_in = SignIn::new(args, &Secrets::default(), vec!["key".into()]).unwrap();
        let mut ask = |seconds: u64, address: &str| {
            sign_in.admit(Moment(seconds * 1_000_000), Timestamp(0), address.parse().unwrap(), "").is_ok()
        };
        assert!(ask(0, "2001:db8::1") && ask(1, "2001:db8::2"));
        assert!(!ask(2, "2001:db8::3"));
        assert!(ask(3, "2001:db8:1::3"));
        assert!(ask(61, "2001:db8::3"));
    }
}
