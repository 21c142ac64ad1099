//! Measures how far a stream is behind what its gateway has mirrored.

use super::Stream;
use crate::Mirrors;
use std::time::Duration;
use zonedb_model::Stamp;

/// What the mirrors of a stream's shards have beyond its frontier.
pub struct Backlog {
    /// The logical time from the first real one to the time that every zone has reached.
    pub span: Duration,
    /// Those transactions' changes, whether they concern the stream or not. Catching up costs in proportion to them.
    pub changes: usize,
    /// The rows of the same mirrors. A snapshot costs in proportion to them.
    pub rows: usize,
}

impl Stream {
    /// `None` if it has no frontier, or if some mirror lacks its position.
    pub fn backlog(&self, mirrors: &dyn Mirrors) -> Option<Backlog> {
        let (mut first, mut closed, mut changes, mut rows) = (Stamp(u64::MAX), Stamp(u64::MAX), 0, 0);
        for (shard, position) in self.frontier.iter() {
            let mirror =
                mirrors.mirror(shard).filter(|it| (it.history.oldest()..=it.head()).contains(&position))?;
            let is_zone = shard != mirrors.grid().shared_shard();
            rows += mirror.row_count();
            changes += mirror.history.count(position, mirror.head());
            if is_zone {
                closed = closed.min(mirror.head_stamp());
            }
            if let Some((stamp, _)) = mirror.history.first_real_after(position).filter(|_| is_zone) {
                first = first.min(stamp);
            }
        }
        let span = Duration::from_micros(closed.0.saturating_sub(first.0));
        (!self.frontier.is_empty()).then_some(Backlog { span, changes, rows })
    }
}
