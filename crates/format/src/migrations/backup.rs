//! The objects of backups in formats 1 and 2.

use crate::backup::objects::{Catalog, LOG, Limit, Point};
use bytes::Bytes;
use zonedb_model::codec::{self, Malformed};
use zonedb_model::{ShardId, Timestamp};

/// The body of the object `name`, which was written in `version`, in format 3. Only segments have changed.
pub fn upgrade(version: u32, name: &str, body: Vec<u8>) -> Result<Vec<u8>, Malformed> {
    if version >= 3 || !name.starts_with(LOG) {
        return Ok(body);
    }
    let mut rest = &body[..];
    let (catalog, point, logs): (Catalog, Option<Point>, Vec<(ShardId, Bytes)>) = codec::take(&mut rest)?;
    let limits: Vec<Limit> = if version == 1 { Vec::new() } else { codec::take(&mut rest)? };
    // A retired field may follow in format 2.
    let ticks_from: Option<Timestamp> = None;
    Ok(codec::encode(&(catalog, point, logs, limits, ticks_from)))
}
