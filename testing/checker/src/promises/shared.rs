//! The versions of the shared tables that the shared shard made, and that the zones used.

use crate::truth::{Held, History, Timeline};
use crate::{Promise, Verdict};
use zonedb_model::Position;

/// D1. Every version that a zone used is one that the shared shard made, and none falls within an operator's change.
pub fn d1_whole_versions(history: &History, timeline: &Timeline, verdict: &mut Verdict) {
    let Some(shared) = history.timeline(history.setting.grid.shared_shard()) else { return };
    let is_load = |position| shared.loads.binary_search(&position).is_ok();
    for &(position, version) in &timeline.shared_versions {
        let what = if timeline.shard == shared.shard {
            // A change is staged before it is applied, so two loads in a row are steps of one change.
            (is_load(position) && is_load(position.next())).then_some("it made a version of half a change")
        } else if (shared.base.next()..=shared.last()).contains(&version) {
            verdict.counts.shared_reads += 1;
            let is_made = shared.shared_versions.binary_search(&(version, version)).is_ok();
            (!is_made).then_some("it read the shared tables at a position that is no version")
        } else {
            None
        };
        what.into_iter().for_each(|what| verdict.add(Promise::D1.broken(what).at(timeline.at(position))));
    }
}

/// D2. A zone never goes back to an older version, whichever node writes it.
pub fn d2_never_back(timeline: &Timeline, verdict: &mut Verdict) {
    for pair in timeline.shared_versions.windows(2).filter(|pair| pair[1].1 < pair[0].1) {
        let what = format!("its shared tables went back from version {} to {}", pair[0].1, pair[1].1);
        verdict.add(Promise::D2.broken(what).at(timeline.at(pair[1].0)));
    }
}

/// D3. No row or message reaches a zone whose version is older than its sender's was.
pub fn d3_never_ahead(history: &History, timeline: &Timeline, verdict: &mut Verdict) {
    let mut compare = |from: &Timeline, sent: Position, to: &Timeline, taken: Position| {
        if let Some((had, found)) = version_at(from, sent).zip(version_at(to, taken))
            && found < had
        {
            let what = format!("what had seen version {had} of the shared tables arrived at version {found}");
            verdict.add(Promise::D3.broken(what).at(from.at(sent)).at(to.at(taken)));
        }
    };
    if !timeline.shared_versions.is_empty() {
        for version in timeline.versions.iter().filter(|version| version.made_by().is_some()) {
            if let Some(landed) = history.landing(Held { timeline, version }) {
                compare(timeline, version.from, landed.timeline, landed.version.from);
            }
        }
    }
    for &(row_message, shard, taken) in &timeline.row_messages_taken {
        let Some(source) = history.timeline(shard).filter(|it| !it.shared_versions.is_empty()) else {
            continue;
        };
        let sendings = source.row_messages_sent.get(&(row_message, timeline.shard)).into_iter().flatten();
        if let Some(&sent) = sendings.filter(|sent| source.stamp(**sent) < timeline.stamp(taken)).max() {
            compare(source, sent, timeline, taken);
        }
    }
}

/// The version that a zone had reached after a transaction. `None` if that was set before the record begins.
fn version_at(timeline: &Timeline, position: Position) -> Option<Position> {
    let logged = &timeline.shared_versions;
    let latest = logged[..logged.partition_point(|(at, _)| *at <= position)].last();
    latest.map(|(_, version)| *version).or((timeline.base == Position(0)).then_some(Position(0)))
}
