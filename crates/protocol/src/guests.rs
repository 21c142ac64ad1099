//! How a world proves that it has issued a guest's credential, before a client sends that credential to it.
//!
//! A credential is `guest.KEY.SIGNATURE`. Only the guest and its world know the signature, so a hash of it shows which world is
//! at an address. The hash also covers the client's session, so that no proof can be fetched ahead, and the URL that the client
//! has dialled, so that a world which knows its own URLs can refuse a challenge that another has passed on.

use ring::digest::{SHA256, digest};
use zonedb_model::SessionId;

/// Every guest's credential begins with this.
pub const GUEST_PREFIX: &str = "guest.";

/// A guest's credential without its secret, which every world refuses. Any other kind of credential gives `None`.
pub fn unsigned(credential: &str) -> Option<&str> {
    let end = credential.rfind('.').filter(|_| credential.starts_with(GUEST_PREFIX))?;
    Some(&credential[..=end])
}

/// A client's request for a proof. It takes the place of the credential in a `Hello`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Challenge<'a> {
    /// See [`unsigned`].
    pub unsigned: &'a str,
    /// The URL that the client has dialled.
    pub url: &'a str,
}

impl<'a> Challenge<'a> {
    /// Reads the credential of a `Hello`, if that is a challenge.
    pub fn parse(text: &'a str) -> Option<Self> {
        let (unsigned, url) = text.split_once('?').filter(|_| text.starts_with(GUEST_PREFIX))?;
        Some(Self { unsigned, url })
    }

    /// The answer of a world that would accept `credential`, in hexadecimal. The secret comes last, so extending the hash gains nothing.
    pub fn proof(self, session: SessionId, credential: &str) -> String {
        let hash = digest(&SHA256, format!("{} {} {credential}", session.0, self.url).as_bytes());
        hash.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
    }
}

impl std::fmt::Display for Challenge<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}?{}", self.unsigned, self.url)
    }
}
