//! Who a process is, and what it knows that lets it in.

use ring::rand::SystemRandom;
use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;
use std::sync::Arc;
use zonedb_format::Peer;

#[derive(Clone, Debug)]
pub struct Config {
    pub me: Peer,
    /// The addresses of `Peer::Seed(0)` and up.
    pub seeds: Vec<String>,
    /// Proved by nodes and gateways. On the network between edges and gateways it is the edge secret.
    pub cluster_secret: Secret,
    /// Proved by operators, and by nodes to them.
    pub admin_token: Secret,
    pub encryption: Encryption,
    pub edge_links: EdgeLinks,
}

/// What matters only on the network between edges and gateways.
#[derive(Clone, Debug)]
pub struct EdgeLinks {
    /// Proved between gateways, where one forwards its clients to another. Edges do not know it, so one that has been
    /// taken over cannot pass for a gateway.
    pub gateway_secret: Secret,
    /// Other machines can reach this process as clients. It then uses no gateway that has weak keys.
    pub is_public: bool,
    /// This is a gateway whose clients' credentials anybody could forge.
    pub has_weak_keys: bool,
}

impl Default for EdgeLinks {
    fn default() -> Self {
        Self { gateway_secret: Secret::new(&random_secret()), is_public: false, has_weak_keys: false }
    }
}

impl Config {
    /// For an operator's tool, under a new name.
    pub fn operator(seeds: Vec<String>, admin_token: &str) -> Self {
        Self {
            me: Peer::Operator(random()),
            seeds,
            cluster_secret: Secret::new(&random_secret()),
            admin_token: Secret::new(admin_token),
            encryption: Encryption::Remote,
            edge_links: EdgeLinks::default(),
        }
    }
}

/// The most secrets of one kind that a process may hold at once. Their proofs must fit in a handshake's note.
pub const SECRETS_MAX: usize = 4;

/// One kind of secret, of which there are several while it is rotated. It is never sent and never printed.
#[derive(Clone)]
pub struct Secret(Arc<dyn Fn() -> Vec<String> + Send + Sync>);

impl Secret {
    /// A secret that never changes.
    pub fn new(text: &str) -> Self {
        let text = text.to_owned();
        Self::rotating(move || vec![text.clone()])
    }

    /// `current` gives the secrets that are in force, and is asked several times a second. Two ends need one in
    /// common. A link is closed once none of those that its peer has proved is in force.
    pub fn rotating(current: impl Fn() -> Vec<String> + Send + Sync + 'static) -> Self {
        Self(Arc::new(current))
    }

    pub(crate) fn current(&self) -> Vec<String> {
        self.0().into_iter().take(SECRETS_MAX).collect()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}

/// Which connections a process makes with TLS, and refuses without.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encryption {
    Always,
    /// All but those over loopback.
    Remote,
    Never,
}

impl Encryption {
    pub(crate) fn covers(self, peer: IpAddr) -> bool {
        self == Self::Always || self == Self::Remote && !peer.to_canonical().is_loopback()
    }
}

impl FromStr for Encryption {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "always" => Ok(Self::Always),
            "remote" => Ok(Self::Remote),
            "never" => Ok(Self::Never),
            _ => Err("say always, remote or never"),
        }
    }
}

/// From the operating system: fit for names and secrets.
pub fn random() -> u64 {
    u64::from_le_bytes(
        ring::rand::generate(&SystemRandom::new()).expect("the system has randomness").expose(),
    )
}

pub fn random_secret() -> String {
    format!("{:016x}{:016x}", random(), random())
}
