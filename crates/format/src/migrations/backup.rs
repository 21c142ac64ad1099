//! The objects of backups in formats 1 and 2.

use crate::backup::objects::{Catalog, LOG, Point, Segment};
use bytes::Bytes;
use zonedb_model::ShardId;
use zonedb_model::codec::{self, Malformed};

/// The body of the object `name`, which was written in `version`, in the current format. Only segments have changed.
pub fn upgrade(version: u32, name: &str, body: Vec<u8>) -> Result<Vec<u8>, Malformed> {
    if version >= 3 || !name.starts_with(LOG) {
        return Ok(body);
    }
    let mut rest = &body[..];
    let (catalog, point, logs): (Catalog, Option<Point>, Vec<(ShardId, Bytes)>) = codec::take(&mut rest)?;
    let limits = if version == 1 { Vec::new() } else { codec::take(&mut rest)? };
    // A retired field may follow in format 2.
    Ok(codec::encode(&Segment {
        catalog,
        point,
        logs,
        limits,
        ticks_from: None,
        cluster_version: Default::default(),
    }))
}
