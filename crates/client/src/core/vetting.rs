//! Keeps a guest's credential from every server but those of the world that has issued it. See [`zonedb_protocol::guests`].

use zonedb_model::{Frontier, Key};
use zonedb_protocol::guests::{Challenge, DISOWNED, EARLIER_HOMES, Guest};
use zonedb_protocol::{ClientMessage, Error, ErrorCode, Features, Hello};

const NOT_VOUCHED_FOR: &str = "this guest has played in this world at another address, so this server may only be forwarding to it. \
    If the world has moved, list both URLs in its --guest-url, or give the client both";
const IS_DISOWNED: &str =
    "this guest was given at an address that is not among the world's --guest-url, so a stranger may have it";

/// A guest's connection whose server has not proved itself.
pub(super) struct Vetting {
    /// The real `Hello`, which has not been sent.
    hello: Box<Hello>,
    /// The messages that wait behind it.
    pub held: Vec<ClientMessage>,
    url: String,
    /// The guest's homes, if it is away from them.
    homes: String,
    /// The server's answer had no proof for this credential.
    has_failed: bool,
}

impl Vetting {
    /// Returns the first message of a connection, and a vetting if that message is a challenge. `url` is the one of the
    /// application's `urls` by which the client has come.
    pub fn begin(mut hello: Box<Hello>, url: &str, urls: &[String]) -> (ClientMessage, Option<Self>) {
        let Some(guest) = Guest::parse(&hello.credential) else { return (ClientMessage::Hello(hello), None) };
        let homes = if guest.is_away(urls) { guest.homes.into() } else { String::new() };
        hello.credential.truncate(guest.credential.len());
        let vetting = Self { hello, held: Vec::new(), url: url.into(), homes, has_failed: false };
        (bare(&vetting.hello, vetting.challenge().to_string()), Some(vetting))
    }

    fn challenge(&self) -> Challenge<'_> {
        let unsigned = Guest { credential: &self.hello.credential, homes: "" }.unsigned();
        Challenge { unsigned, homes: &self.homes, url: &self.url }
    }

    /// Whether the challenge has had no answer yet.
    pub fn is_pending(&self) -> bool {
        !self.has_failed
    }

    /// Returns what to send, and the vetting unless the server has passed. One that has failed is sent the credential without its
    /// secret. It then says whether it is another world, or a gateway that only lacks this world's secret.
    /// On `Err` the guest's own world has answered, but not for this address.
    pub fn on_proofs(self, proofs: &str) -> Result<(Vec<ClientMessage>, Option<Self>), Error> {
        let (Hello { credential, session, .. }, challenge) = (&*self.hello, self.challenge());
        let has = |expected: &str| proofs.split(' ').any(|word| word == expected);
        if !has(&challenge.proof(*session, credential)) {
            let unproved = bare(&self.hello, challenge.unsigned.into());
            return Ok((vec![unproved], Some(Self { has_failed: true, ..self })));
        }
        if self.homes.is_empty() || has(&challenge.proof_of_move(*session, credential)) {
            return Ok((std::iter::once(ClientMessage::Hello(self.hello)).chain(self.held).collect(), None));
        }
        Err(match has(DISOWNED) {
            true => Error::new(ErrorCode::Unauthorized, IS_DISOWNED),
            false => Error::new(ErrorCode::Forbidden, NOT_VOUCHED_FOR),
        })
    }

    /// An earlier release refuses the challenge itself. That must not pass for another world's word, or the guest would be replaced.
    pub fn interpret(&self, error: Error) -> Error {
        match error.code {
            ErrorCode::Unauthorized if self.is_pending() => Error::new(
                ErrorCode::Protocol,
                "the server is too old for this client: upgrade it to zonedb 0.5",
            ),
            _ => error,
        }
    }
}

/// The credential to keep after a `Welcome` for `caller`, which may have `issued` one. A guest is at home in `urls` from now on.
/// Returns `None` for a `Welcome` that would make the player somebody else, or plant a text in its storage.
pub(super) fn accepted(offered: &str, issued: Option<&str>, caller: Key, urls: &[String]) -> Option<String> {
    let guest = Guest::parse(offered);
    let Some(credential) = issued.or(guest.map(|it| it.credential)) else { return Some(offered.into()) };
    let homes = guest.map_or("", |it| if it.homes.is_empty() { EARLIER_HOMES } else { it.homes });
    let kept = Guest { credential, homes };
    let is_same_player = guest.map_or(offered.is_empty(), |it| it.is_of(caller));
    (is_same_player && kept.is_of(caller)).then(|| kept.at_home_in(urls))
}

/// A `Hello` that tells nothing of the client's past.
fn bare(hello: &Hello, credential: String) -> ClientMessage {
    ClientMessage::Hello(Box::new(Hello {
        credential,
        session: hello.session,
        connection: 0,
        redirected: hello.redirected,
        known: None,
        floors: Frontier::default(),
        answered: Frontier::default(),
        token: None,
        features: Features::default(),
    }))
}
