//! The directory's checkpoint: the map, each recorded command, a separator, and the starts of the logical clock.

use crate::backup::TimelineStart;
use crate::command::Command;
use crate::map::Map;
use crate::migrations::folder::precedes_retired_marks;
use zonedb_model::codec::{self, Malformed};

/// The separator is a command of this name. Unlike a recorded command, it has no map version.
const STARTS: &str = "starts";

pub fn encode(map: &Map, commands: &[Command], starts: &[TimelineStart]) -> Vec<u8> {
    let mut checkpoint = codec::encode(map);
    commands.iter().for_each(|command| codec::append(command, &mut checkpoint));
    codec::append(&(Command::new(0, STARTS, ""), starts), &mut checkpoint);
    checkpoint
}

pub fn decode(mut checkpoint: &[u8]) -> Result<(Map, Vec<Command>, Vec<TimelineStart>), Malformed> {
    let (map, mut commands, mut starts) = (codec::take(&mut checkpoint)?, Vec::new(), Vec::new());
    while !checkpoint.is_empty() {
        let command: Command = codec::take(&mut checkpoint)?;
        if command.map_version == 0 {
            if !precedes_retired_marks(&command) {
                starts = codec::decode(checkpoint)?;
            }
            break;
        }
        commands.push(command);
    }
    Ok((map, commands, starts))
}
