//! Bytes: `postcard` for whole messages, and varints for the few formats that are packed by hand.

use serde::de::SeqAccess;
use serde::{Deserialize, Deserializer, Serialize};
use std::cell::Cell;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed or truncated bytes")]
pub struct Malformed;

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut out = Vec::new();
    append(value, &mut out);
    out
}

pub fn append<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appending(out)).expect("our own types can be written to memory");
}

struct Appending<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appending<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most pieces are short varints, for which a call to `memcpy` is far too dear.
    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            [a, b] => self.0.extend_from_slice(&[a, b]),
            [a, b, c] => self.0.extend_from_slice(&[a, b, c]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Reads a value that fills `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<T, Malformed> {
    let value = take(&mut bytes)?;
    if bytes.is_empty() { Ok(value) } else { Err(Malformed) }
}

/// Reads a value off the front of `bytes`.
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, Malformed> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| Malformed)?;
    *bytes = rest;
    Ok(value)
}

/// The same, but that `bytes` may have ended.
pub fn take_if_present<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<Option<T>, Malformed> {
    (!bytes.is_empty()).then(|| take(bytes)).transpose()
}

/// Reads the next part of a value whose first parts say which others follow.
pub fn next<'a, A: SeqAccess<'a>, T: Deserialize<'a>>(parts: &mut A) -> Result<T, A::Error> {
    parts.next_element()?.ok_or_else(|| serde::de::Error::custom(Malformed))
}

/// Reads values that were appended one after another. It ends after the first error.
pub fn each<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = Result<T, Malformed>> {
    std::iter::from_fn(move || (!bytes.is_empty()).then(|| take(&mut bytes).inspect_err(|_| bytes = &[])))
}

#[inline]
pub fn put_varint(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline(always)]
pub fn take_varint(bytes: &mut &[u8]) -> Result<u64, Malformed> {
    // Most are this short, and a client reads four for each op.
    let (number, rest) = match **bytes {
        [a @ ..0x80, ref rest @ ..] => (a.into(), rest),
        [a, b @ ..0x80, ref rest @ ..] => (low_bits(a) | low_bits(b) << 7, rest),
        [a, b, c @ ..0x80, ref rest @ ..] => (low_bits(a) | low_bits(b) << 7 | low_bits(c) << 14, rest),
        [a, b, c, d @ ..0x80, ref rest @ ..] => {
            (low_bits(a) | low_bits(b) << 7 | low_bits(c) << 14 | low_bits(d) << 21, rest)
        }
        _ => return take_long_varint(bytes),
    };
    *bytes = rest;
    Ok(number)
}

#[inline(always)]
fn low_bits(byte: u8) -> u64 {
    (byte & 0x7f).into()
}

/// Reads a varint of up to 63 bits without a loop, and returns it with its length. Random keys take all nine bytes.
#[inline]
pub(crate) fn read_wide_varint(&[ref first @ .., ninth]: &[u8; 9]) -> Option<(u64, usize)> {
    let word = u64::from_le_bytes(*first);
    let ends = !word & 0x8080_8080_8080_8080;
    let mut bits = word & (ends ^ ends.wrapping_sub(1)) & 0x7f7f_7f7f_7f7f_7f7f;
    bits = bits & 0x007f_007f_007f_007f | (bits & 0x7f00_7f00_7f00_7f00) >> 1;
    bits = bits & 0x0000_3fff_0000_3fff | (bits & 0x3fff_0000_3fff_0000) >> 2;
    bits = bits & 0x0fff_ffff | bits >> 32 << 28;
    let last = if ends == 0 { ninth } else { 0 };
    (last < 0x80).then_some((bits | u64::from(last) << 56, ends.trailing_zeros() as usize / 8 + 1))
}

#[test]
fn a_wide_varint_is_read_as_it_was_written_at_every_length() {
    for number in (1..64).flat_map(|shift| [u64::MAX, 1 << 63, 0x9e37_79b9_7f4a_7c15].map(|it| it >> shift)) {
        let mut bytes = Vec::new();
        put_varint(number, &mut bytes);
        let length = bytes.len();
        bytes.extend([0xa5, 0x5a].repeat(4));
        assert_eq!(read_wide_varint(bytes.first_chunk().unwrap()), Some((number, length)));
    }
    assert_eq!(read_wide_varint(&[0x80; 9]), None);
}

#[inline]
fn take_long_varint(bytes: &mut &[u8]) -> Result<u64, Malformed> {
    let mut number = 0;
    for (index, &byte) in bytes.iter().enumerate().take(10) {
        number |= low_bits(byte) << (7 * index);
        if byte < 0x80 {
            *bytes = &bytes[index + 1..];
            return Ok(number);
        }
    }
    Err(Malformed)
}

#[inline]
pub fn take_bytes<'a>(bytes: &mut &'a [u8], count: u64) -> Result<&'a [u8], Malformed> {
    bytes.split_off(..usize::try_from(count).map_err(|_| Malformed)?).ok_or(Malformed)
}

/// Values of recursive types nest at most this deep. A game's own limits are far lower.
const NESTING_MAX: u32 = 512;

/// Reads the field through which a type contains itself. Without a bound, a short input would overflow the stack.
pub fn nested<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<T, D::Error> {
    thread_local!(static DEPTH: Cell<u32> = const { Cell::new(0) });
    let depth = DEPTH.get();
    if depth == NESTING_MAX {
        return Err(serde::de::Error::custom("it is nested too deeply"));
    }
    DEPTH.set(depth + 1);
    let value = T::deserialize(deserializer);
    DEPTH.set(depth);
    value
}
