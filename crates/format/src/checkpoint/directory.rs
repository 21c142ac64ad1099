//! The directory's checkpoint: the map, each recorded command, a separator, and the starts of the logical clock.
//! The ends of the logs at those starts follow, if there are any.

use crate::backup::{LogEnds, TimelineStart};
use crate::command::Command;
use crate::map::Map;
use crate::migrations::folder::precedes_retired_marks;
use zonedb_model::codec::{self, Malformed};

/// The separator is a command of this name. Unlike a recorded command, it has no map version.
const STARTS: &str = "starts";

pub fn encode(map: &Map, commands: &[Command], starts: &[TimelineStart], log_ends: &LogEnds) -> Vec<u8> {
    let mut checkpoint = codec::encode(map);
    commands.iter().for_each(|command| codec::append(command, &mut checkpoint));
    codec::append(&(Command::new(0, STARTS, ""), starts), &mut checkpoint);
    if !log_ends.is_empty() {
        codec::append(log_ends, &mut checkpoint);
    }
    checkpoint
}

pub fn decode(mut checkpoint: &[u8]) -> Result<(Map, Vec<Command>, Vec<TimelineStart>, LogEnds), Malformed> {
    let (map, mut commands, mut starts) = (codec::take(&mut checkpoint)?, Vec::new(), Vec::new());
    let mut log_ends = LogEnds::new();
    while !checkpoint.is_empty() {
        let command: Command = codec::take(&mut checkpoint)?;
        if command.map_version == 0 {
            if !precedes_retired_marks(&command) {
                starts = codec::take(&mut checkpoint)?;
                if !checkpoint.is_empty() {
                    log_ends = codec::decode(checkpoint)?;
                }
            }
            break;
        }
        commands.push(command);
    }
    Ok((map, commands, starts, log_ends))
}
