//! Latencies by zone and time. A world's p99 hides a zone that is badly served for a while.

use super::SLICE;
use crate::latencies::Latencies;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use zonedb_model::{FastMap, ShardId};

/// Fewer samples than this have no p99.
const SAMPLES_MIN: u64 = 100;

/// Samples by zone, and by the `SLICE` in which their calls were scheduled.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ByZone(FastMap<(ShardId, u64), Latencies>);

/// Two slices in a row of one zone.
#[derive(Debug, PartialEq)]
pub struct Spell {
    pub zone: ShardId,
    pub from: Duration,
    pub p99_ms: f64,
    pub samples: u64,
}

impl ByZone {
    /// `scheduled` counts from time 0.
    pub fn record(&mut self, zone: ShardId, scheduled: Duration, latency: Option<Duration>, weight: u64) {
        let slice = scheduled.as_secs() / SLICE.as_secs();
        self.0.entry((zone, slice)).or_insert_with(Latencies::rough).record(latency, weight);
    }

    pub fn absorb(&mut self, other: Self) {
        for (key, theirs) in other.0 {
            self.0.entry(key).and_modify(|mine| mine.absorb(&theirs)).or_insert(theirs);
        }
    }

    /// The spell with the highest p99, among those that end by `until`. Of equals it is the earliest.
    pub fn worst(&self, until: Duration) -> Option<Spell> {
        let spells = self.0.iter().filter_map(|(&(zone, slice), first)| {
            let (from, mut both) = (SLICE * slice as u32, first.clone());
            self.0.get(&(zone, slice + 1)).into_iter().for_each(|second| both.absorb(second));
            let spell = Spell { zone, from, p99_ms: both.quantile(0.99)?, samples: both.samples };
            (spell.samples >= SAMPLES_MIN && from + 2 * SLICE <= until).then_some(spell)
        });
        spells.max_by(|a, b| a.p99_ms.total_cmp(&b.p99_ms).then((b.from, b.zone).cmp(&(a.from, a.zone))))
    }
}

#[test]
fn the_worst_spell_is_found_over_parts_and_a_few_samples_make_none() {
    let (seconds, mut parts) = (Duration::from_secs, [ByZone::default(), ByZone::default()]);
    for (zone, second, call) in
        (0..50).flat_map(|z| (0..40).flat_map(move |s| (0..12).map(move |c| (z, s, c))))
    {
        let ms = if (zone, second) == (7, 27) { 900 } else { 20 };
        parts[call % 2].record(ShardId(zone), seconds(second), Some(Duration::from_millis(ms)), 1);
    }
    let [mut all, other] = parts;
    all.absorb(other);
    all.record(ShardId(50), seconds(3), None, 1);
    let spell = Spell { zone: ShardId(7), from: seconds(20), p99_ms: 900.0, samples: 120 };
    assert_eq!(all.worst(Duration::MAX), Some(spell));
    assert_eq!(all.worst(seconds(29)).map(|spell| spell.p99_ms), Some(20.0));
}
