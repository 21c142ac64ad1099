//! Writes a frame that has only changes straight into its full form, with no [`Frame`] in between.

use super::{FRAME, decode_server};
use crate::{FRONTIER_TAG_BYTES, Frame, ServerMessage, SubscriptionId};
use bytes::Bytes;
use zonedb_model::Frontier;
use zonedb_model::codec::put_varint;

/// All that comes before the seal. Frames with the same end share it.
#[derive(Default)]
pub struct FrameHead(Vec<u8>);

/// Where a frame is in its buffer. It has the bytes that [`encode_frame`](super::encode_frame) would give it.
#[derive(Clone, Copy, Debug)]
pub struct WrittenFrame {
    start: usize,
    end: usize,
    /// How many of its bytes come before the sections, and how many are ops.
    pub head_bytes: u32,
    pub op_bytes: u32,
    /// Whether it has a whole seal, and not only a frontier tag.
    pub is_sealed: bool,
}

/// A frame that lacks some of its sections.
pub struct FrameWriter<'o> {
    out: &'o mut Vec<u8>,
    frame: WrittenFrame,
}

impl FrameHead {
    pub fn set(&mut self, frontier: &Frontier) {
        self.0.clear();
        let (no_reset, none_left) = (0, 0);
        self.0.extend_from_slice(&[FRAME, no_reset]);
        put_varint(frontier.len() as u64, &mut self.0);
        for (shard, position) in frontier.iter() {
            put_varint(shard.0.into(), &mut self.0);
            put_varint(position.0, &mut self.0);
        }
        self.0.push(none_left);
    }

    /// Begins a frame with so many sections at the end of `out`. It has a frontier tag, or a whole seal.
    #[inline(always)]
    pub fn begin<'o>(&self, seal: &[u8], sections: usize, out: &'o mut Vec<u8>) -> FrameWriter<'o> {
        let (start, is_sealed) = (out.len(), seal.len() > FRONTIER_TAG_BYTES);
        out.extend_from_slice(&self.0);
        put_varint(seal.len() as u64, out);
        match seal.as_array::<FRONTIER_TAG_BYTES>() {
            Some(tag) => out.extend_from_slice(tag),
            None => out.extend_from_slice(seal),
        }
        let head_bytes = (out.len() - start) as u32;
        put_varint(sections as u64, out);
        FrameWriter { out, frame: WrittenFrame { start, end: start, head_bytes, op_bytes: 0, is_sealed } }
    }
}

impl FrameWriter<'_> {
    /// Adds a section with the ops that `put_ops` appends.
    #[inline(always)]
    pub fn section(&mut self, id: SubscriptionId, put_ops: impl FnOnce(&mut Vec<u8>)) {
        let (is_fresh, short_length) = (0, 0);
        put_varint(id.0.into(), self.out);
        self.out.extend_from_slice(&[is_fresh, short_length]);
        let start = self.out.len();
        put_ops(self.out);
        let length = self.out.len() - start;
        self.frame.op_bytes += length as u32;
        // The low seven bits of the length have their byte already, and most sections need no more.
        self.out[start - 1] = length as u8;
        if length >> 7 > 0 {
            self.out[start - 1] |= 0x80;
            put_varint(length as u64 >> 7, self.out);
            let more = self.out.len() - start - length;
            self.out[start..].rotate_right(more);
        }
    }

    #[inline(always)]
    pub fn finish(self) -> WrittenFrame {
        let ended = 0;
        self.out.push(ended);
        WrittenFrame { end: self.out.len(), ..self.frame }
    }
}

impl WrittenFrame {
    #[inline(always)]
    pub fn bytes(self, buffer: &[u8]) -> &[u8] {
        &buffer[self.start..self.end]
    }

    pub fn decode(self, buffer: &[u8]) -> Frame {
        match decode_server(&Bytes::copy_from_slice(self.bytes(buffer))) {
            Ok(ServerMessage::Frame(frame)) => frame,
            _ => unreachable!("a frame has been written there"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Ops, Section};
    use zonedb_model::{Position, ShardId};

    #[test]
    fn a_frame_has_the_bytes_of_the_general_encoder_at_any_length() {
        let frontier = Frontier::from_iter([(ShardId(3), Position(5)), (ShardId(300), Position(1 << 40))]);
        let (mut head, mut out) = (FrameHead::default(), vec![7]);
        head.set(&frontier);
        let all = [&[][..], &[1], &[127, 128, 129], &[255, 256], &[16_383, 16_384, 70_000]];
        let seals = [FRONTIER_TAG_BYTES, 127, 128].map(|length| vec![9; length]);
        for (lengths, tag) in all.into_iter().flat_map(|it| seals.iter().map(move |seal| (it, seal))) {
            let section = |(index, length): (u32, &usize)| Section {
                subscription: SubscriptionId(100 * index),
                fresh: false,
                ops: Ops((0..*length).map(|byte| byte as u8).collect()),
            };
            let (frontier, seal) = (frontier.clone(), Bytes::copy_from_slice(tag));
            let frame = Frame {
                frontier,
                seal,
                sections: (0..).zip(lengths).map(section).collect(),
                ..Frame::default()
            };
            let (mut writer, mut expected) = (head.begin(tag, lengths.len(), &mut out), Vec::new());
            frame.sections.iter().for_each(|it| writer.section(it.subscription, |out| out.extend(&it.ops.0)));
            let (written, head_bytes) = (writer.finish(), crate::binary::encode_frame(&frame, &mut expected));
            assert_eq!(written.bytes(&out), expected);
            assert_eq!(
                (written.head_bytes as usize, written.op_bytes as usize),
                (head_bytes, lengths.iter().sum())
            );
            assert_eq!(written.decode(&out), frame);
            assert_eq!(written.is_sealed, tag.len() > FRONTIER_TAG_BYTES);
        }
    }
}
