//! The gateway processes whose reports say nothing of their speed, because they are fetching many mirrors.
//!
//! Such a process looks slow, and so does the resuming of its clients. Taking its zones away would throw that work away,
//! and would give the same work to another. An excuse is bounded, or a process that is truly slow would never be relieved.

use crate::news::News;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_model::{GatewayId, Moment};

/// Its streams catch up for about this long after its last mirror has come.
const CATCHING_UP: Duration = Duration::from_secs(5);
/// A process is excused for this long at most,
const EXCUSED_FOR: Duration = Duration::from_secs(40);
/// and again only after it has fetched little for this long.
const CALM: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Excuses {
    /// When each process was first and last heard to be loading, since it was last calm.
    spells: BTreeMap<GatewayId, (Moment, Moment)>,
}

impl Excuses {
    pub fn update(&mut self, now: Moment, news: &News) {
        for (thread, heard) in news.loading_gateways() {
            let (_, last) = self.spells.entry(thread.process()).or_insert((heard, heard));
            *last = heard.max(*last);
        }
        self.spells.retain(|_, (_, last)| now - *last < CALM);
    }

    pub fn covers(&self, now: Moment, thread: GatewayId) -> bool {
        let spell = self.spells.get(&thread.process());
        spell.is_some_and(|(first, last)| now - *first < EXCUSED_FOR && now - *last < CATCHING_UP)
    }
}
