//! Guests' credentials, and how a client learns that it may send one to a server. See "Credentials" in `docs/protocol.md`.
//!
//! A credential is `guest.KEY.SIGNATURE`. Only the guest and its world know the signature, so a hash of it shows which world
//! answers at an address. That is not enough, because a stranger's server can pass a challenge on to the real world. So a client
//! keeps each credential with its *homes*, the addresses at which it has used it. Anywhere else, the world must also vouch that
//! both that address and one of the homes are its own.

use ring::digest::{SHA256, digest};
use std::fmt::{self, Display, Formatter};
use zonedb_model::{Key, SessionId};

/// Every guest's credential begins with this.
pub const GUEST_PREFIX: &str = "guest.";
/// Stands among the proofs of a world whose operator has called its list of URLs complete, if none of those is a home of the guest.
pub const DISOWNED: &str = "disowned";
/// Stands for the homes that a guest had before its client kept any. Each world that has its secret takes this for its own.
pub const EARLIER_HOMES: &str = "earlier";
/// A guest forgets its oldest homes beyond this many.
const HOMES_MAX: usize = 128;

/// What the credential of a `Hello` is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Credential<'a> {
    /// The client asks to become a guest.
    NewGuest,
    /// The client asks whether this is its guest's world.
    Challenge(Challenge<'a>),
    /// No proof has fitted, and the client asks why. Its edge adds who made those proofs.
    Unproved(Option<Prover>),
    /// A guest's credential, which has not been verified.
    Guest(Guest<'a>),
    /// Any other text.
    Jwt(&'a str),
}

impl<'a> Credential<'a> {
    /// Every text is one of the kinds.
    pub fn parse(text: &'a str) -> Self {
        if !text.starts_with(GUEST_PREFIX) {
            return if text.is_empty() { Self::NewGuest } else { Self::Jwt(text) };
        }
        if let Some((guest, url)) = text.split_once('?') {
            let Guest { credential: unsigned, homes } = Guest::split(guest);
            return Self::Challenge(Challenge { unsigned, homes, url });
        }
        match text.rsplit_once('.').map(|(_, signature)| (signature, Prover::parse(signature))) {
            Some(("", _)) => Self::Unproved(None),
            Some((_, Some(prover))) => Self::Unproved(Some(prover)),
            _ => Self::Guest(Guest::split(text)),
        }
    }
}

/// A guest as a client keeps it: `guest.KEY.SIGNATURE@HOME,HOME`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Guest<'a> {
    /// What its world has issued.
    pub credential: &'a str,
    /// The [`address`] of each home, with commas between them. A guest that release 0.5 or an earlier one kept has none.
    pub homes: &'a str,
}

impl<'a> Guest<'a> {
    /// Returns `None` for any other kind of credential.
    pub fn parse(text: &'a str) -> Option<Self> {
        text.starts_with(GUEST_PREFIX).then(|| Self::split(text))
    }

    fn split(text: &'a str) -> Self {
        let (credential, homes) = text.split_once('@').unwrap_or((text, ""));
        Self { credential, homes }
    }

    /// The credential without its secret.
    pub fn unsigned(self) -> &'a str {
        &self.credential[..=self.credential.rfind('.').expect("the prefix has a dot")]
    }

    /// Whether the credential has the form that a world issues, and is this caller's.
    pub fn is_of(self, caller: Key) -> bool {
        let is_base64 = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        let signature = self.credential.strip_prefix(&format!("{GUEST_PREFIX}{}.", caller.0));
        signature.is_some_and(|it| (1..=256).contains(&it.len()) && it.bytes().all(is_base64))
    }

    /// Whether it has homes, and none is among these URLs.
    pub fn is_away(self, urls: &[String]) -> bool {
        !self.homes.is_empty() && !urls.iter().any(|url| self.homes.contains(&address(url)))
    }

    /// The text to keep, once these URLs have become its homes too.
    pub fn at_home_in(self, urls: &[String]) -> String {
        let mut homes = Vec::from_iter(self.homes.split(',').filter(|it| !it.is_empty()).map(String::from));
        for home in urls.iter().map(|url| address(url)) {
            homes.extend((!homes.contains(&home)).then_some(home));
        }
        let forgotten = homes.len().saturating_sub(HOMES_MAX);
        homes.extract_if(..forgotten, |home| home != EARLIER_HOMES).for_each(drop);
        format!("{}@{}", self.credential, homes.join(","))
    }
}

/// Stands for a URL, so that a challenge tells a stranger's server nothing of where else the player has been.
///
/// Only a query, a last slash, a default port and the case of the scheme and the host make no difference. Nothing is resolved
/// or decoded, so no client can dial another place than the one that a server reads into the URL.
pub fn address(url: &str) -> String {
    let url = url.split_once('?').map_or(url, |(url, _)| url);
    let url = url.strip_suffix('/').unwrap_or(url);
    let (origin, path) = url.split_at(url.match_indices('/').nth(2).map_or(url.len(), |(at, _)| at));
    let origin = origin.to_ascii_lowercase();
    let default_port = if origin.starts_with("wss:") { ":443" } else { ":80" };
    sha256(&format!("{}{path}", origin.strip_suffix(default_port).unwrap_or(&origin)))[..32].into()
}

fn sha256(text: &str) -> String {
    const DIGITS: &[u8; 16] = b"0123456789abcdef";
    let hash = digest(&SHA256, text.as_bytes());
    hash.as_ref()
        .iter()
        .flat_map(|byte| [byte >> 4, byte & 15])
        .map(|it| char::from(DIGITS[usize::from(it)]))
        .collect()
}

/// A client's request for a proof. It takes the place of the credential in a `Hello`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Challenge<'a> {
    /// See [`Guest::unsigned`].
    pub unsigned: &'a str,
    /// The guest's homes, if it is away from them. Otherwise this is empty.
    pub homes: &'a str,
    /// The URL that the application has given, and by which the client has come. Redirects do not change it.
    pub url: &'a str,
}

impl Challenge<'_> {
    /// The answer of a world that would accept `credential`, in hexadecimal. It covers the session, so that none can be fetched
    /// ahead. The secret comes last, so extending the hash gains nothing.
    pub fn proof(self, session: SessionId, credential: &str) -> String {
        sha256(&format!("{} {} {credential}", session.0, self.url))
    }

    /// The further answer of such a world, if both the URL and one of the homes are its own.
    pub fn proof_of_move(self, session: SessionId, credential: &str) -> String {
        sha256(&format!("moved {} {self} {credential}", session.0))
    }
}

impl Display for Challenge<'_> {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        let at = if self.homes.is_empty() { "" } else { "@" };
        write!(formatter, "{}{at}{}?{}", self.unsigned, self.homes, self.url)
    }
}

/// Stands for the signing secrets with which a gateway has made its proofs. Only a gateway that has the same ones can tell why
/// none has fitted. It is a word among the proofs, which an edge passes on in place of the missing signature.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Prover(pub u32);

impl Prover {
    /// Finds it in the answer to a challenge. A gateway of release 0.5 names none.
    pub fn among(proofs: &str) -> Option<Self> {
        proofs.split(' ').find_map(Self::parse)
    }

    fn parse(word: &str) -> Option<Self> {
        u32::from_str_radix(word.strip_prefix("secrets:")?, 16).ok().map(Self)
    }
}

impl Display for Prover {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        write!(formatter, "secrets:{:08x}", self.0)
    }
}

#[test]
fn each_kind_of_credential_is_told_from_the_others() {
    let challenge = |homes| Challenge { unsigned: "guest.7.", homes, url: "ws://a.b/c@d?e." };
    let guest = |homes| Credential::Guest(Guest { credential: "guest.7.x", homes });
    for (text, kind) in [
        (String::new(), Credential::NewGuest),
        ("a.b.c?".into(), Credential::Jwt("a.b.c?")),
        (challenge("").to_string(), Credential::Challenge(challenge(""))),
        (challenge("1,2").to_string(), Credential::Challenge(challenge("1,2"))),
        ("guest.7.".into(), Credential::Unproved(None)),
        (format!("guest.7.{}", Prover(9)), Credential::Unproved(Some(Prover(9)))),
        ("guest.7.x".into(), guest("")),
        ("guest.7.x@1,2".into(), guest("1,2")),
    ] {
        assert_eq!(Credential::parse(&text), kind);
    }
}
