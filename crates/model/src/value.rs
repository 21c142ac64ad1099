//! One column's content, and its packed form: a tag byte and what the tag calls for.

use crate::codec::{Malformed, put_varint, take_bytes, take_varint};
use crate::{Cells, CellsRef, Point, RowId, VariantId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Debug, Default, PartialEq)]
pub enum Value {
    #[default]
    Null,
    Bool(bool),
    /// Keys too.
    Int(i64),
    Float(f64),
    Text(String),
    Bytes(Vec<u8>),
    Point(Point),
    /// An owner.
    Row(RowId),
    /// None of its items is itself a list.
    List(Vec<Value>),
    /// A struct's fields, by their ids.
    Struct(Cells),
    /// An enum's variant, and that variant's fields.
    Variant(VariantId, Cells),
    /// A room, and a point in it.
    InRoom(RowId, Point),
}

const NULL: u8 = 0;
const FALSE: u8 = 1;
const TRUE: u8 = 2;
const INT: u8 = 3;
const FLOAT: u8 = 4;
const TEXT: u8 = 5;
const BYTES: u8 = 6;
pub(crate) const POINT: u8 = 7;
const ROW: u8 = 8;
const LIST: u8 = 9;
const STRUCT: u8 = 10;
const VARIANT: u8 = 11;
/// A row's mark, which is a varint, and then the cell's value. See [`crate::schema::Evolution`].
pub(crate) const MARKED: u8 = 12;
pub(crate) const IN_ROOM: u8 = 13;
/// This tag and those above it are themselves the numbers 0 to 127.
const SMALL: u8 = 0x80;

impl Value {
    /// How many lists, structs and enums may lie within one another. It bounds the stack that any input can take.
    pub const DEPTH_LIMIT: u32 = 8;

    pub fn as_int(&self) -> Option<i64> {
        if let Self::Int(number) = self { Some(*number) } else { None }
    }

    pub fn as_number(&self) -> Option<f64> {
        if let Self::Float(number) = self { Some(*number) } else { self.as_int().map(|int| int as f64) }
    }

    pub fn as_point(&self) -> Option<Point> {
        if let Self::Point(point) = self { Some(*point) } else { None }
    }

    pub fn pack(&self, out: &mut Vec<u8>) {
        let mut tagged = |tag: u8, number: u64, rest: &[u8]| {
            out.push(tag);
            put_varint(number, out);
            out.extend_from_slice(rest);
        };
        match self {
            Self::Null => out.push(NULL),
            Self::Bool(flag) => out.push(if *flag { TRUE } else { FALSE }),
            Self::Int(small @ 0..128) => out.push(SMALL | *small as u8),
            Self::Int(int) => tagged(INT, (int << 1 ^ int >> 63) as u64, &[]),
            Self::Text(text) => tagged(TEXT, text.len() as u64, text.as_bytes()),
            Self::Bytes(bytes) => tagged(BYTES, bytes.len() as u64, bytes),
            Self::Row(id) => tagged(ROW, (*id).into(), &[]),
            Self::Variant(id, cells) => tagged(VARIANT, id.0.into(), cells.view().bytes()),
            Self::Struct(cells) => {
                out.push(STRUCT);
                out.extend_from_slice(cells.view().bytes());
            }
            Self::Float(float) => {
                out.push(FLOAT);
                out.extend_from_slice(&float.to_le_bytes());
            }
            Self::Point(point) => {
                out.push(POINT);
                out.extend_from_slice(&point.x.to_le_bytes());
                out.extend_from_slice(&point.y.to_le_bytes());
            }
            Self::InRoom(room, point) => {
                tagged(IN_ROOM, (*room).into(), [point.x.to_le_bytes(), point.y.to_le_bytes()].as_flattened())
            }
            Self::List(items) => {
                tagged(LIST, items.len() as u64, &[]);
                for item in items {
                    assert!(!matches!(item, Self::List(_)), "lists do not nest");
                    item.pack(out);
                }
            }
        }
    }

    /// Reads a value off the front of `bytes`.
    #[inline]
    pub fn unpack(bytes: &mut &[u8]) -> Result<Self, Malformed> {
        let tag = *bytes.split_off_first().ok_or(Malformed)?;
        Ok(match tag {
            SMALL.. => Self::Int(i64::from(tag - SMALL)),
            NULL => Self::Null,
            FALSE | TRUE => Self::Bool(tag == TRUE),
            INT => {
                take_varint(bytes).map(|zigzag| Self::Int((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)))?
            }
            FLOAT => Self::Float(f64::from_bits(take_word(bytes)?)),
            TEXT => Self::Text(String::from_utf8_lossy(take_counted(bytes)?).into_owned()),
            BYTES => Self::Bytes(take_counted(bytes)?.to_vec()),
            POINT => Self::Point(take_point(bytes)?),
            ROW => Self::Row(take_varint(bytes)?.into()),
            _ => Self::unpack_nested(tag, bytes)?,
        })
    }

    /// `bytes` follow the tag.
    fn unpack_nested(tag: u8, bytes: &mut &[u8]) -> Result<Self, Malformed> {
        skip_nested(tag, &mut { *bytes }, Self::DEPTH_LIMIT)?;
        Ok(match tag {
            LIST => {
                Self::List((0..take_varint(bytes)?).map(|_| Self::unpack(bytes)).collect::<Result<_, _>>()?)
            }
            IN_ROOM => Self::InRoom(take_varint(bytes)?.into(), take_point(bytes)?),
            MARKED => take_varint(bytes).and_then(|_| Self::unpack(bytes))?,
            STRUCT => Self::Struct(CellsRef::take(bytes)?.to_cells()),
            _ => Self::Variant(VariantId(take_varint(bytes)? as u16), CellsRef::take(bytes)?.to_cells()),
        })
    }
}

/// Takes one packed value off the front of `bytes` without building it.
#[inline(always)]
pub(crate) fn take_packed<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
    let start = *bytes;
    skip(bytes, Value::DEPTH_LIMIT)?;
    Ok(&start[..start.len() - bytes.len()])
}

/// `depth` is how many more levels may nest.
#[inline(always)]
fn skip(bytes: &mut &[u8], depth: u32) -> Result<(), Malformed> {
    match *bytes.split_off_first().ok_or(Malformed)? {
        SMALL.. | NULL | FALSE | TRUE => {}
        FLOAT | POINT => _ = take_word(bytes)?,
        INT | ROW => _ = take_varint(bytes)?,
        TEXT | BYTES => _ = take_counted(bytes)?,
        tag => {
            // The copy lets the caller keep `bytes` in registers.
            let mut rest = *bytes;
            skip_nested(tag, &mut rest, depth)?;
            *bytes = rest;
        }
    }
    Ok(())
}

#[inline(never)]
fn skip_nested(tag: u8, bytes: &mut &[u8], depth: u32) -> Result<(), Malformed> {
    if tag == MARKED && depth == Value::DEPTH_LIMIT {
        take_varint(bytes)?;
        return if bytes.first() == Some(&MARKED) { Err(Malformed) } else { skip(bytes, depth) };
    }
    if tag == IN_ROOM {
        return take_varint(bytes).and_then(|_| take_word(bytes)).map(drop);
    }
    let depth = depth.checked_sub(1).ok_or(Malformed)?;
    let count = match tag {
        LIST => take_varint(bytes)?,
        STRUCT => take_varint(bytes)?.count_ones().into(),
        VARIANT if take_varint(bytes)? <= u16::MAX.into() => take_varint(bytes)?.count_ones().into(),
        _ => return Err(Malformed),
    };
    for _ in 0..count {
        if tag == LIST && bytes.first() == Some(&LIST) {
            return Err(Malformed);
        }
        skip(bytes, depth)?;
    }
    Ok(())
}

#[inline]
fn take_word(bytes: &mut &[u8]) -> Result<u64, Malformed> {
    let (word, rest) = bytes.split_first_chunk().ok_or(Malformed)?;
    *bytes = rest;
    Ok(u64::from_le_bytes(*word))
}

#[inline]
fn take_point(bytes: &mut &[u8]) -> Result<Point, Malformed> {
    take_word(bytes).map(|xy| Point { x: xy as i32, y: (xy >> 32) as i32 })
}

#[inline]
fn take_counted<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
    let count = take_varint(bytes)?;
    take_bytes(bytes, count)
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if *self == Self::Null {
            // Most calls return nothing, and a writer encodes each outcome three times.
            return serializer.serialize_bytes(&[NULL]);
        }
        let mut packed = Vec::new();
        self.pack(&mut packed);
        serializer.serialize_bytes(&packed)
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::unpack(&mut <&[u8]>::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_nest_up_to_the_limit_and_no_further() {
        let nested = |depth| [[STRUCT, 1].repeat(depth), vec![SMALL]].concat();
        let (deepest, mut packed) = (nested(8), Vec::new());
        Value::unpack(&mut &deepest[..]).unwrap().pack(&mut packed);
        assert_eq!(packed, deepest);
        for bad in [
            nested(9),
            nested(1 << 20),
            vec![LIST, 1, LIST, 0],
            vec![MARKED, 1, MARKED, 1, NULL],
            vec![LIST, 1, MARKED, 1, NULL],
            vec![VARIANT, 0x80, 0x80, 4, 0],
            vec![IN_ROOM, 1, 0, 0, 0, 0, 0, 0, 0],
        ] {
            assert_eq!(Value::unpack(&mut &bad[..]), Err(Malformed));
            assert_eq!(take_packed(&mut &bad[..]), Err(Malformed));
        }
    }
}
