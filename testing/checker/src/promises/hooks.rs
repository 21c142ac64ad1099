//! The game's connect and disconnect hooks, across all shards.

use crate::truth::{History, Hook};
use crate::{Promise, Verdict};

/// C10. Each row's hooks alternate, beginning with `onConnect`. This needs every shard's log in one record.
pub fn c10_hooks_alternate(history: &History, verdict: &mut Verdict) {
    if !history.is_whole() {
        return;
    }
    let of_each_shard =
        history.timelines().flat_map(|timeline| timeline.hooks.iter().map(move |hook| (timeline, hook)));
    let mut hooks: Vec<_> = of_each_shard.collect();
    hooks.sort_by_key(|(timeline, hook)| (hook.row, timeline.stamp(hook.position)));
    let has_whole_past = history.timelines().all(|timeline| timeline.base.0 == 0);
    for life in hooks.chunk_by(|(_, one), (_, other)| one.row == other.row) {
        let mut was_online = has_whole_past.then_some(false);
        for &(timeline, &Hook { row, position, connects }) in life {
            if was_online.replace(connects) == Some(connects) {
                let what = match connects {
                    true => "`onConnect` ran for a player who was online",
                    false => "`onDisconnect` ran for a player who was offline",
                };
                verdict.add(Promise::C10.broken(what).row(row).at(timeline.at(position)));
            }
        }
    }
}
