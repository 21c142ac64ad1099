//! The text of a long frame, written a slice at a time so that it does not hold up a server's other clients.

use super::{BookmarkText, ShownOp};
use crate::{Ops, Section};
use std::collections::VecDeque;
use std::sync::Arc;
use zonedb_model::schema::Schema;

/// A slice transcodes about this many bytes of packed rows, which takes a few hundred microseconds.
pub const SLICE_BYTES: usize = 8 << 10;

/// What is left to write of one frame. [`Translator::begin_long_frame`](super::Translator::begin_long_frame) makes it.
pub struct LongFrame {
    schema: Arc<Schema>,
    /// It comes before the sections, and is `None` once it has been written.
    token: Option<BookmarkText>,
    /// Each with the name of its query.
    sections: VecDeque<(Section, Option<String>)>,
    /// The text that comes before the next op or section.
    pending: Vec<u8>,
    /// Whether some of the first section has been written.
    is_in_section: bool,
}

impl LongFrame {
    /// `head` is the text of the frame without its token and its sections.
    pub(super) fn new(
        mut head: Vec<u8>,
        token: BookmarkText,
        sections: VecDeque<(Section, Option<String>)>,
        schema: Arc<Schema>,
    ) -> Self {
        assert_eq!(head.pop(), Some(b'}'), "a frame is an object");
        head.extend(br#","token":""#);
        Self { schema, token: Some(token), sections, pending: head, is_in_section: false }
    }

    /// Appends the next part of the text, which is valid UTF-8 by itself. Returns whether that was the last.
    pub fn write_slice(&mut self, out: &mut Vec<u8>) -> bool {
        out.append(&mut self.pending);
        if let Some(token) = &mut self.token {
            let mut text = String::new();
            let is_whole = token.write_slice(&mut text);
            out.extend(text.as_bytes());
            if !is_whole {
                return false;
            }
            out.extend(br#"","sections":["#);
            self.token = None;
        }
        let Some((Section { subscription, fresh, ops }, query)) = self.sections.front_mut() else {
            out.extend(b"]}");
            return true;
        };
        if !std::mem::replace(&mut self.is_in_section, true) {
            out.extend(format!(r#"{{"subscription":{},"fresh":{fresh},"ops":["#, subscription.0).bytes());
        }
        let (schema, slice) =
            (&*self.schema, ops.split_to(SLICE_BYTES).expect("the gateway packed these ops"));
        let query = query.as_ref().and_then(|name| schema.query_named(name));
        for (index, op) in slice.iter().flatten().enumerate() {
            out.extend((index > 0).then_some(b','));
            serde_json::to_writer(&mut *out, &ShownOp { schema, query, op })
                .expect("JSON can be written to memory");
        }
        if *ops == Ops::default() {
            out.extend(b"]}");
            self.sections.pop_front();
            self.is_in_section = false;
        }
        self.pending.extend((!self.sections.is_empty()).then_some(b','));
        false
    }

    /// The bytes of packed rows and of the token that are left.
    pub fn held_bytes(&self) -> usize {
        let ops = self.sections.iter().map(|(section, _)| section.ops.0.len());
        ops.chain(self.token.as_ref().map(BookmarkText::held_bytes)).sum()
    }
}
