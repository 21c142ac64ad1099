//! What the shards of a client's answers had heard of others, by the time that they were forgotten as `sources`.
//!
//! In a large world a zone depends on hundreds of others. So a stream shares each zone's list with its mirror, and reads
//! it only for a snapshot.

use std::sync::Arc;
use zonedb_model::{Frontier, Position, ShardId, rare};

/// More lists are merged into one.
const LISTS_MAX: usize = 4;

/// Each list after its zone, unless it has been merged from several.
#[derive(Default)]
pub struct Heard(Vec<(Option<ShardId>, Arc<Frontier>)>);

impl Heard {
    /// Takes a source's dependencies. They replace its earlier ones, since it has been settled for all its answers again.
    pub fn note(&mut self, source: ShardId, dependencies: Arc<Frontier>) {
        self.0.retain(|(other, _)| *other != Some(source));
        if self.0.len() == LISTS_MAX {
            rare!("gateway: the dependencies of many sources are merged");
            let all = self.0.drain(..).fold(Frontier::default(), |all, (_, list)| joined(&all, &list));
            self.0.push((None, all.into()));
        }
        self.0.extend((!dependencies.is_empty()).then_some((Some(source), dependencies)));
    }

    /// The position that a snapshot of this shard must pass.
    pub fn of(&self, shard: ShardId) -> Option<Position> {
        self.0.iter().filter_map(|(_, list)| list.get(shard)).max()
    }
}

/// The higher position of each shard that either has.
fn joined(one: &Frontier, other: &Frontier) -> Frontier {
    let (mut all, mut others) = (Vec::with_capacity(one.len() + other.len()), other.iter().peekable());
    for (shard, position) in one.iter() {
        all.extend(std::iter::from_fn(|| others.next_if(|(it, _)| *it < shard)));
        all.push((
            shard,
            others.next_if(|(it, _)| *it == shard).map_or(position, |(_, it)| it.max(position)),
        ));
    }
    // They are in order, which the sort notices in one pass.
    all.into_iter().chain(others).collect()
}

#[test]
fn merging_loses_no_position() {
    let mut heard = Heard::default();
    for source in 0..20 {
        let list = [(100 + source, 7), (99, 30 - source)].map(|(it, at)| (ShardId(it), Position(at.into())));
        heard.note(ShardId(source), Arc::new(Frontier::from_iter(list)));
    }
    assert!(heard.0.len() <= LISTS_MAX);
    assert_eq!(
        [99, 100, 119, 120].map(|it| heard.of(ShardId(it))),
        [Some(30), Some(7), Some(7), None].map(|it| it.map(Position))
    );
}
