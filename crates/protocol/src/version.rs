//! The protocol's versions, and how a client and a server agree on one in the WebSocket handshake.
//!
//! Version 2 only adds to version 1. A game that uses none of the additions is sent as the same bytes in both, so the
//! version decides only which games a client may join.

use crate::{Error, ErrorCode, binary, json};
use zonedb_model::schema::Schema;

/// A version of the client protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Version {
    V1,
    V2,
}

impl Version {
    /// Checks that a client of this version can decode all that this game may send it. The error is its `Goodbye`.
    pub fn admit(self, schema: &Schema) -> Result<(), Error> {
        if self == Self::V1
            && let Some(feature) = schema.version_2_feature()
        {
            let why =
                format!("this game uses {feature}, so it needs version 2 of the protocol: update the client");
            return Err(Error::new(ErrorCode::Protocol, why));
        }
        Ok(())
    }
}

/// A WebSocket subprotocol that servers accept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subprotocol {
    pub name: &'static str,
    pub version: Version,
    /// Whether messages are JSON text. Otherwise they are binary.
    pub is_json: bool,
}

impl Subprotocol {
    /// Every subprotocol that servers accept, the newest first.
    pub const ALL: [Self; 4] = [
        Self { name: binary::SUBPROTOCOL, version: Version::V2, is_json: false },
        Self { name: json::SUBPROTOCOL, version: Version::V2, is_json: true },
        Self { name: binary::SUBPROTOCOL_V1, version: Version::V1, is_json: false },
        Self { name: json::SUBPROTOCOL_V1, version: Version::V1, is_json: true },
    ];

    /// The first of a client's offers that servers accept.
    pub fn choose<'a>(offers: impl IntoIterator<Item = &'a str>) -> Option<Self> {
        offers.into_iter().find_map(|offer| Self::ALL.into_iter().find(|known| known.name == offer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_known_offer_is_chosen() {
        let chosen =
            |offers: &str| Subprotocol::choose(offers.split(", ")).map(|it| (it.version, it.is_json));
        assert_eq!(chosen(binary::OFFER), Some((Version::V2, false)));
        assert_eq!(chosen("zonedb.v3.json, zonedb.v1.json, zonedb.v2.json"), Some((Version::V1, true)));
        assert_eq!(chosen("zonedb.v3.binary"), None);
    }
}
