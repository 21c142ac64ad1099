//! A fuzz target for each parser. `testing/fuzz/run` gives them to libFuzzer, and `tests/seeds.rs` keeps them working.
//!
//! A target repairs whatever checksum or signature guards its parser, since no fuzzer would get past one.

mod clients;
mod files;
mod seeds;
mod servers;
mod stored;

/// A parser, with inputs to start from. No input may make it panic, hang or take much memory.
pub struct Target {
    pub name: &'static str,
    /// Returns whether the parser accepted the input.
    pub parse: fn(&[u8]) -> bool,
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub fn targets() -> impl Iterator<Item = &'static Target> {
    [clients::TARGETS, servers::TARGETS, stored::TARGETS, files::TARGETS].into_iter().flatten()
}

/// Stands between the messages of an input that has several. Unlike a length, it survives insertions.
const SEPARATOR: &[u8] = b"\xfe\xfd\xfc";

fn split(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut unread = Some(input);
    std::iter::from_fn(move || {
        let rest = unread?;
        let end = rest.windows(SEPARATOR.len()).position(|window| window == SEPARATOR);
        unread = end.map(|end| &rest[end + SEPARATOR.len()..]);
        Some(&rest[..end.unwrap_or(rest.len())])
    })
}

/// Decodes a value, and checks that its own encoding decodes too.
fn decodes<T: serde::Serialize + serde::de::DeserializeOwned>(bytes: &[u8]) -> bool {
    use zonedb_model::codec::{decode, encode};
    decode::<T>(bytes).is_ok_and(|value| {
        decode::<T>(&encode(&value)).expect("what has been read can be written and read again");
        true
    })
}
