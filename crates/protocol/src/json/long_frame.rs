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
    /// The size of all its packed rows. A section's buffer is freed only when its last op has been written.
    ops_bytes: usize,
}

impl LongFrame {
    /// `head` is the text of the frame without its token and its sections.
    pub(super) fn new(
        mut head: Vec<u8>,
        token: BookmarkText,
        mut sections: VecDeque<(Section, Option<String>)>,
        schema: Arc<Schema>,
    ) -> Self {
        assert_eq!(head.pop(), Some(b'}'), "a frame is an object");
        head.extend(br#","token":""#);
        let mut ops_bytes = 0;
        for (Section { ops, .. }, _) in &mut sections {
            // A slice of a packet would keep all of that packet.
            *ops = Ops(bytes::Bytes::copy_from_slice(&ops.0));
            ops_bytes += ops.0.len();
        }
        Self { schema, token: Some(token), sections, pending: head, is_in_section: false, ops_bytes }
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

    /// The most memory that it keeps from being freed.
    pub fn held_bytes(&self) -> usize {
        self.ops_bytes + self.pending.capacity() + self.token.as_ref().map_or(0, BookmarkText::held_bytes)
    }
}

/// The bug stress-3.
#[test]
fn a_frame_counts_all_its_rows_to_its_end_and_keeps_no_more_of_their_packet() {
    let packet = bytes::Bytes::from(vec![0; 1 << 20]);
    let ops = Ops(packet.slice(..100_000));
    let sections = [(Section { subscription: crate::SubscriptionId(1), fresh: true, ops }, None)].into();
    let token = BookmarkText::new(super::Bookmark { known: None, floors: Default::default(), token: None });
    let mut frame = LongFrame::new(b"{}".into(), token, sections, Arc::default());
    frame.sections[0].0.ops.0.truncate(1);
    assert!(frame.held_bytes() >= 100_000 && packet.is_unique());
}
