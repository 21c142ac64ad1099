//! How a client and a server agree on an encoding in the WebSocket handshake.

use crate::{Error, ErrorCode, binary, json};

/// A WebSocket subprotocol for which servers complete the handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subprotocol {
    pub name: &'static str,
    /// Whether messages are JSON text. Otherwise they are binary.
    pub is_json: bool,
}

impl Subprotocol {
    pub const BINARY: Self = Self { name: binary::SUBPROTOCOL, is_json: false };
    pub const JSON: Self = Self { name: json::SUBPROTOCOL, is_json: true };
    /// The subprotocols that servers speak.
    pub const SPOKEN: [Self; 2] = [Self::BINARY, Self::JSON];
    /// A client that offers only these is told to upgrade. It is told in a `Goodbye`, because a browser hides why a
    /// handshake has failed, and a client library would dial again for ever.
    const RETIRED: [Self; 3] = [
        Self { name: "zonedb.v2.binary", is_json: false },
        Self { name: "zonedb.v1.binary", is_json: false },
        Self { name: "zonedb.v1.json", is_json: true },
    ];

    /// The first of a client's offers that servers speak, or else the first that is retired.
    pub fn choose<'a>(offers: impl Iterator<Item = &'a str> + Clone) -> Option<Self> {
        let first_of = |known: &[Self]| {
            offers.clone().find_map(|offer| known.iter().copied().find(|it| it.name == offer))
        };
        first_of(&Self::SPOKEN).or_else(|| first_of(&Self::RETIRED))
    }

    pub fn is_retired(self) -> bool {
        !Self::SPOKEN.contains(&self)
    }

    /// The `Goodbye` that answers the first message of a client whose subprotocol is retired.
    pub fn demand_to_upgrade() -> Error {
        let [binary, json] = Self::SPOKEN.map(|it| it.name);
        let why = format!(
            "this client is too old for the server: upgrade its zonedb library, or speak {binary} or {json}"
        );
        Error::new(ErrorCode::Protocol, why)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spoken_offer_is_preferred_to_a_retired_one() {
        let chosen =
            |offers: &str| Subprotocol::choose(offers.split(", ")).map(|it| (it.name, it.is_retired()));
        assert_eq!(chosen("zonedb.v3.json, zonedb.v1.json, zonedb.v2.json"), Some(("zonedb.v2.json", false)));
        assert_eq!(chosen("zonedb.v2.binary, zonedb.v3.binary"), Some(("zonedb.v3.binary", false)));
        assert_eq!(chosen("zonedb.v2.binary, zonedb.v1.binary"), Some(("zonedb.v2.binary", true)));
        assert_eq!(chosen("zonedb.v4.binary"), None);
    }
}
