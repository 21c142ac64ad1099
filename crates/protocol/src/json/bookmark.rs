//! A JSON client's token: everything that it needs in order to resume, as one string.

use super::long_frame::SLICE_BYTES;
use crate::messages::{HELLO_LIST_LIMIT, short_list};
use crate::{Known, Subscription, Token};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::Deserialize;
use zonedb_model::{Frontier, codec};

/// What a JSON token holds. A checksum follows it, since the seal does not cover the floors.
#[derive(Deserialize)]
pub struct Bookmark {
    pub known: Option<Known>,
    #[serde(deserialize_with = "short_list::<HELLO_LIST_LIMIT, _, _, _>")]
    pub floors: Frontier,
    pub token: Option<Token>,
}

impl Bookmark {
    pub fn parse(text: &str) -> Option<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        let (body, checksum) = bytes.split_last_chunk()?;
        (crc32fast::hash(body).to_le_bytes() == *checksum).then(|| codec::decode(body).ok())?
    }
}

/// What is left to write of a bookmark's text. It has the arguments of every subscription, which may take megabytes.
pub struct BookmarkText {
    /// Encoded, and not yet written in base64.
    pending: Vec<u8>,
    subscriptions: std::vec::IntoIter<Subscription>,
    /// What follows the subscriptions, before the checksum.
    tail: Vec<u8>,
    /// Of all that has left `pending`.
    checksum: crc32fast::Hasher,
}

impl BookmarkText {
    pub fn new(Bookmark { known, floors, token }: Bookmark) -> Self {
        let count = token.as_ref().map(|token| token.subscriptions.len());
        let (subscriptions, tail) = token
            .map(|Token { subscriptions, frontier, seal }| (subscriptions, codec::encode(&(frontier, seal))))
            .unwrap_or_default();
        let pending = codec::encode(&(known, floors, count));
        Self { pending, subscriptions: subscriptions.into_iter(), tail, checksum: Default::default() }
    }

    /// Appends the next part of the text. Returns whether that was the last.
    pub fn write_slice(&mut self, out: &mut String) -> bool {
        while self.pending.len() < SLICE_BYTES
            && let Some(subscription) = self.subscriptions.next()
        {
            codec::append(&subscription, &mut self.pending);
        }
        let is_last = self.subscriptions.len() == 0;
        if is_last {
            self.pending.append(&mut self.tail);
        }
        // Base64 turns three bytes into four, so only the last slice may have a remainder.
        let rest =
            self.pending.split_off(self.pending.len() - if is_last { 0 } else { self.pending.len() % 3 });
        let mut bytes = std::mem::replace(&mut self.pending, rest);
        self.checksum.update(&bytes);
        if is_last {
            bytes.extend(self.checksum.clone().finalize().to_le_bytes());
        }
        BASE64_URL_SAFE_NO_PAD.encode_string(bytes, out);
        is_last
    }

    pub fn into_string(mut self) -> String {
        let mut text = String::new();
        while !self.write_slice(&mut text) {}
        text
    }

    /// About how much memory it takes. It shares the arguments, but may be the last to have them.
    pub fn held_bytes(&self) -> usize {
        let subscriptions =
            self.subscriptions.as_slice().iter().map(|it| size_of_val(it) + it.args.view().bytes().len());
        self.pending.len() + self.tail.len() + subscriptions.sum::<usize>()
    }
}

#[test]
fn a_token_with_more_floors_than_any_world_has_shards_is_not_decoded() {
    for (count, is_decoded) in [(zonedb_model::ShardId::LIMIT, true), (1 << 20, false)] {
        let mut bytes = codec::encode(&(None::<Known>, vec![(1u16, 1u64); count], None::<Token>));
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        assert_eq!(Bookmark::parse(&BASE64_URL_SAFE_NO_PAD.encode(bytes)).is_some(), is_decoded);
    }
}
