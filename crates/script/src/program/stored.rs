//! The bytes of `Game::program`: a marker, the [`Program`] and its [`Lineage`].

use super::{Lineage, Program};
use crate::sources::Links;
use zonedb_model::codec::{self, Malformed, take_if_present};
use zonedb_model::logic::Edition;
use zonedb_model::schema::Game;

/// A program of a release before 0.5 begins with the length of its entry's name.
const MARKER: u8 = 0;

pub(crate) fn pack(program: &Program, lineage: Option<&Lineage>) -> Vec<u8> {
    codec::encode(&(MARKER, program, lineage))
}

/// Only a game of the first edition has no lineage.
pub(crate) fn unpack(bytes: &[u8]) -> Result<(Program, Option<Lineage>), String> {
    let unpacked = if let [MARKER, fields @ ..] = bytes { codec::decode(fields) } else { read_former(bytes) };
    unpacked.map_err(|_| "the game was not compiled by this version of zonedb: publish it again".to_owned())
}

/// Earlier releases each added a part at the end.
fn read_former(mut bytes: &[u8]) -> Result<(Program, Option<Lineage>), Malformed> {
    let (entry, modules) = codec::take(&mut bytes)?;
    let lineage = take_if_present(&mut bytes)?;
    let links = take_if_present(&mut bytes)?.unwrap_or_default();
    let (is_strict, has_former_rules) = (take_if_present(&mut bytes)?, take_if_present(&mut bytes)?);
    let edition = match (&lineage, is_strict, has_former_rules) {
        _ if !bytes.is_empty() => return Err(Malformed),
        (None, ..) => Edition::First,
        (_, None | Some(false), _) => Edition::Lenient,
        (_, _, None | Some(true)) => Edition::Strict,
        _ => Edition::Release04,
    };
    Ok((Program { entry, modules, links, edition }, lineage))
}

/// A compiled game as if an earlier release had published it. Only tests use this.
pub fn with_edition(game: &Game, edition: Edition) -> Game {
    let (mut program, mut lineage) = unpack(&game.program).expect("it has been compiled");
    program.edition = edition;
    if edition == Edition::First {
        (program.links, lineage) = (Links::default(), None);
    }
    Game { schema: game.schema.clone(), program: pack(&program, lineage.as_ref()).into() }
}

#[test]
fn the_parts_that_an_earlier_program_has_tell_its_edition() {
    let (program, lineage) = unpack(&crate::driftmere().program).unwrap();
    let mut stored = Vec::new();
    for (part, edition) in [
        (codec::encode(&(&program.entry, &program.modules)), Edition::First),
        (codec::encode(&lineage.unwrap()), Edition::Lenient),
        (codec::encode(&program.links), Edition::Lenient),
        (codec::encode(&true), Edition::Strict),
        (codec::encode(&false), Edition::Release04),
    ] {
        stored.extend(part);
        let (read, lineage) = unpack(&stored).unwrap();
        assert_eq!((read.edition, lineage.is_some()), (edition, edition > Edition::First));
        assert!(read.entry == program.entry && read.modules.keys().eq(program.modules.keys()));
    }
}
