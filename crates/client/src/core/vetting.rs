//! Keeps a guest's credential from every world but the one that has issued it. See [`zonedb_protocol::guests`].

use zonedb_model::Frontier;
use zonedb_protocol::guests::{Challenge, unsigned};
use zonedb_protocol::{ClientMessage, Error, ErrorCode, Features, Hello};

/// A guest's connection whose server has not proved itself.
pub(super) struct Vetting {
    /// The real `Hello`, which has not been sent.
    hello: Box<Hello>,
    /// The messages that wait behind it.
    pub held: Vec<ClientMessage>,
    url: String,
    /// The server's answer had no proof for this credential.
    has_failed: bool,
}

impl Vetting {
    /// Returns the first message of a connection, and a vetting if that message is a challenge.
    pub fn begin(hello: Box<Hello>, url: &str) -> (ClientMessage, Option<Self>) {
        let Some(unsigned) = unsigned(&hello.credential) else { return (ClientMessage::Hello(hello), None) };
        let challenge = bare(&hello, Challenge { unsigned, url }.to_string());
        (challenge, Some(Self { hello, held: Vec::new(), url: url.into(), has_failed: false }))
    }

    /// Whether the challenge has had no answer yet.
    pub fn is_pending(&self) -> bool {
        !self.has_failed
    }

    /// Returns what to send, and the vetting unless the server has passed. One that has failed is sent the credential without its
    /// secret. It then says whether it is another world, or a gateway that only lacks this world's secret.
    pub fn on_proofs(self, proofs: &str) -> (Vec<ClientMessage>, Option<Self>) {
        let Hello { credential, session, .. } = &*self.hello;
        let unsigned = unsigned(credential).expect("only a guest is vetted");
        let expected = Challenge { unsigned, url: &self.url }.proof(*session, credential);
        if proofs.split(' ').any(|proof| proof == expected) {
            return (std::iter::once(ClientMessage::Hello(self.hello)).chain(self.held).collect(), None);
        }
        (vec![bare(&self.hello, unsigned.into())], Some(Self { has_failed: true, ..self }))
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
