//! Reads the directory's checkpoints of folder formats 2 to 5.

use crate::backup::LogEnds;
use crate::checkpoint::directory::Checkpoint;
use crate::command::Command;
use std::borrow::Cow;
use zonedb_model::codec::{self, Malformed};

/// Layout 1 has the map, each recorded command, a separator, the starts of the logical clock and the ends of the logs. It may
/// end after any of those. The separator is a command without a map version.
pub fn read_layout_1(mut bytes: &[u8]) -> Result<Checkpoint<'static>, Malformed> {
    let (map, mut commands, mut starts) = (codec::take(&mut bytes)?, Vec::new(), Vec::new());
    let mut log_ends = LogEnds::new();
    while !bytes.is_empty() {
        let command: Command = codec::take(&mut bytes)?;
        if command.map_version == 0 {
            // In format 4 the separator has no name, and the retired marks of backups follow it.
            if !command.name.is_empty() {
                starts = codec::take(&mut bytes)?;
                if !bytes.is_empty() {
                    log_ends = codec::decode(bytes)?;
                }
            }
            break;
        }
        commands.push(command);
    }
    Ok(Checkpoint { map, commands: commands.into(), starts: starts.into(), log_ends: Cow::Owned(log_ends) })
}
