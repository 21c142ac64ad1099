//! How many gateway processes the world has lately lost. `zonedb status --check` goes by that, so that a rolling restart
//! whose gateways do not come back is stopped before the last one.
//!
//! A gateway has a new id at each start, and may have a new URL or share one, so nothing says which replaces which. The
//! roster only counts: the map should have as many as have run at once. Every node keeps its own roster, since the
//! nodes are restarted in turn too.
//!
//! A dead process stays on the map for a while. A process is known to have run at some moment if this node heard it
//! then, and again later if that ended a silence, or if the directory still listed it well afterwards. Only the
//! directory's writer is sure to hear every gateway.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;
use zonedb_model::{GatewayId, LEASE, Moment, NodeId};

/// A gateway that has been off the map for this long was taken away on purpose.
const MISSED_FOR: Duration = Duration::from_secs(300);
/// A directory takes a dead gateway off the map within this time, if one node stays its writer.
const CLEARED_WITHIN: Duration = LEASE.saturating_mul(3);
/// The messages that have piled up during a pause are read within this time.
const BACKLOG_READ_WITHIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct GatewayRoster {
    processes: BTreeMap<GatewayId, Process>,
    /// The version of the map that `processes` follows.
    version: u64,
    /// The latest time through which one writer of the directory has kept confirming the node's map. Each new writer gives
    /// every gateway a new lease.
    confirmed: Option<(NodeId, Range<Moment>)>,
}

struct Process {
    /// It has none until it has been on the map.
    url: Option<String>,
    unlisted_since: Option<Moment>,
    /// When it is known to have run.
    life: Range<Moment>,
    heard_at: Option<Moment>,
    /// When its last silence ended. The messages that come then may have outlived it, so only a later one confirms them.
    silent_until: Option<Moment>,
}

impl Process {
    fn new(now: Moment) -> Self {
        Self { url: None, unlisted_since: Some(now), life: now..now, heard_at: None, silent_until: None }
    }

    fn is_remembered(&self, now: Moment) -> bool {
        self.unlisted_since.is_none_or(|since| now - since < MISSED_FOR)
    }
}

impl GatewayRoster {
    pub fn hear_gateway(&mut self, now: Moment, from: GatewayId) {
        let process = self.processes.entry(from.process()).or_insert_with(|| Process::new(now));
        let mut confirm = |at: Moment| process.life.end = process.life.end.max(at + Duration::from_micros(1));
        process
            .silent_until
            .take_if(|it| now - *it >= BACKLOG_READ_WITHIN)
            .into_iter()
            .for_each(&mut confirm);
        if process.heard_at.replace(now).is_some_and(|it| now - it >= BACKLOG_READ_WITHIN) {
            process.silent_until = Some(now);
        } else if process.silent_until.is_none() {
            confirm(now);
        }
    }

    /// The directory's writer has named the map's present version.
    pub fn hear_directory(&mut self, now: Moment, writer: NodeId, version: u64) {
        if version > self.version {
            return;
        }
        let unbroken = self.confirmed.take().filter(|(by, it)| *by == writer && now - it.end < LEASE);
        let since = unbroken.map_or(now, |(_, it)| it.start);
        self.confirmed = Some((writer, since..now));
        let Some(cleared) = (now - since).checked_sub(CLEARED_WITHIN) else { return };
        for process in self.processes.values_mut().filter(|it| it.unlisted_since.is_none()) {
            process.life.end = process.life.end.max(since + cleared);
        }
    }

    /// The directory's writer gave every gateway a new lease so long ago. It may be the same node as before, after a restart
    /// or a pause.
    pub fn hear_of_new_leases(&mut self, now: Moment, ago: Duration) {
        if let Some((_, span)) = &mut self.confirmed {
            span.start = span.start.max(Moment(now.0.saturating_sub(ago.as_micros() as u64)));
        }
    }

    /// Takes the id and the URL of each gateway thread on a new version of the map.
    pub fn follow<'a>(
        &mut self,
        now: Moment,
        version: u64,
        threads: impl Iterator<Item = (GatewayId, &'a str)>,
    ) {
        self.version = version;
        self.processes.retain(|_, process| process.is_remembered(now));
        for process in self.processes.values_mut() {
            process.unlisted_since.get_or_insert(now);
        }
        for (id, url) in threads {
            let process = self.processes.entry(id.process()).or_insert_with(|| Process::new(now));
            (process.url, process.unlisted_since) = (Some(url.into()), None);
        }
    }

    /// A URL for each process that the map is short of. They are those of the last to leave, and by preference ones that
    /// are no longer on the map.
    pub fn missing(&self, now: Moment) -> Box<[String]> {
        let all =
            Vec::from_iter(self.processes.values().filter(|it| it.url.is_some() && it.is_remembered(now)));
        let (listed, mut gone): (Vec<&Process>, Vec<&Process>) =
            all.iter().partition(|it| it.unlisted_since.is_none());
        // The check itself sees whether anybody serves a URL that is on the map.
        let urls = BTreeSet::from_iter(listed.iter().map(|it| &it.url));
        let lost = most_at_once(&all).saturating_sub(most_at_once(&listed).max(urls.len()));
        gone.sort_by_key(|it| (!urls.contains(&it.url), it.unlisted_since));
        gone[gone.len() - lost..].iter().filter_map(|it| it.url.clone()).collect()
    }
}

fn most_at_once(processes: &[&Process]) -> usize {
    let running_at = |moment: Moment| processes.iter().filter(|it| it.life.contains(&moment)).count();
    processes.iter().map(|it| running_at(it.life.start)).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each process is its URL and the seconds in which it runs. It stays on the map for ten more.
    fn missing_at(second: u64, processes: &[(&str, Range<u64>)]) -> String {
        missing_after_pause(0..0, second, processes)
    }

    /// The node gets the pings of its pause when that ends.
    fn missing_after_pause(pause: Range<u64>, second: u64, processes: &[(&str, Range<u64>)]) -> String {
        let mut roster = GatewayRoster::default();
        let numbered = || (1..).map(|it| GatewayId(it << 32)).zip(processes);
        let mut pings = Vec::new();
        for tenth in 0..=second * 10 {
            let (now, second) = (Moment(tenth * 100_000), tenth / 10);
            pings.extend(numbered().filter(|(_, (_, life))| life.contains(&second)).map(|(id, _)| id));
            if !pause.contains(&second) {
                let listed =
                    numbered().filter(|(_, (_, life))| (life.start..life.end + 10).contains(&second));
                roster.follow(now, tenth, listed.map(|(id, (url, _))| (id, *url)));
                roster.hear_directory(now, NodeId(1), tenth);
                pings.drain(..).for_each(|id| roster.hear_gateway(now, id));
            }
        }
        roster.missing(Moment(second * 1_000_000)).concat()
    }

    #[test]
    fn a_gateway_is_missed_until_it_is_replaced_or_five_minutes_have_passed() {
        let processes =
            [("a", 0..1), ("b", 0..1), ("c", 0..30), ("b", 20..40), ("d", 30..999), ("e", 30..999)];
        let missing = [0, 11, 20, 30, 40, 50, 349, 350].map(|second| missing_at(second, &processes));
        assert_eq!(missing, ["", "ab", "a", "", "", "b", "b", ""]);
    }

    #[test]
    fn a_gateway_that_died_before_the_node_started_is_not_missed() {
        assert_eq!([10, 60].map(|second| missing_at(second, &[("old", 0..0), ("new", 1..50)])), ["", "new"]);
    }

    /// Bug ops-14.
    #[test]
    fn a_gateway_that_restarts_twice_at_its_url_is_not_missed() {
        (0..20)
            .for_each(|second| assert_eq!(missing_at(second, &[("a", 1..2), ("a", 2..3), ("a", 3..99)]), ""));
    }

    /// Bugs crew-1 and knots-1.
    #[test]
    fn a_gateway_that_restarts_at_its_url_replaces_no_other() {
        for restart in 1..40 {
            let processes = [("dead", 0..20), ("a", 0..restart), ("a", restart..99)];
            assert_eq!([40, 60].map(|second| missing_at(second, &processes)), ["dead"; 2], "{restart}");
        }
    }

    /// Bug bolts-1.
    #[test]
    fn gateways_that_share_a_url_are_each_missed() {
        assert_eq!(missing_at(40, &[("a", 0..12), ("a", 0..12), ("a", 0..99)]), "aa");
    }

    #[test]
    fn a_paused_node_does_not_count_a_restarted_gateway_twice() {
        assert_eq!(missing_after_pause(5..15, 40, &[("a", 0..10), ("b", 10..99)]), "");
    }

    #[test]
    fn a_node_that_is_paused_briefly_does_not_count_a_restarted_gateway_twice() {
        for pause in [9..10, 9..11] {
            assert_eq!(missing_after_pause(pause, 40, &[("a", 0..10), ("b", 10..99)]), "");
        }
    }

    /// Bug x-changing-writers.
    #[test]
    fn a_dead_gateway_that_changing_writers_keep_on_the_map_is_not_missed() {
        let (mut roster, [dead, new]) = (GatewayRoster::default(), [1, 2].map(|it| GatewayId(it << 32)));
        roster.follow(Moment(0), 1, [(dead, "a"), (new, "a")].into_iter());
        for second in 0..40 {
            let now = Moment(u64::from(second) * 1_000_000);
            roster.hear_directory(now, NodeId(1 + second / 9), 1);
            roster.hear_gateway(now, new);
        }
        roster.follow(Moment(40_000_000), 2, [(new, "a")].into_iter());
        assert_eq!(roster.missing(Moment(40_000_000)).concat(), "");
    }

    /// Bug tide-3.
    #[test]
    fn a_dead_gateway_that_a_restarting_writer_keeps_on_the_map_is_not_missed() {
        let (mut roster, [dead, new]) = (GatewayRoster::default(), [1, 2].map(|it| GatewayId(it << 32)));
        roster.follow(Moment(0), 1, [(dead, "a"), (new, "a")].into_iter());
        for second in 0..40 {
            let now = Moment(second * 1_000_000);
            roster.hear_of_new_leases(now, Duration::from_secs(second % 6));
            roster.hear_directory(now, NodeId(1), 1);
            roster.hear_gateway(now, new);
        }
        roster.follow(Moment(40_000_000), 2, [(new, "a")].into_iter());
        assert_eq!(roster.missing(Moment(40_000_000)).concat(), "");
    }

    #[test]
    fn a_gateway_that_has_run_beside_another_for_a_moment_is_missed() {
        let (mut roster, [a, b]) = (GatewayRoster::default(), [1, 2].map(|it| GatewayId(it << 32)));
        roster.follow(Moment(0), 1, [(a, "a"), (b, "b")].into_iter());
        [a, b].into_iter().for_each(|id| roster.hear_gateway(Moment(100_000), id));
        roster.follow(Moment(200_000), 2, [(b, "b")].into_iter());
        assert_eq!(roster.missing(Moment(200_000)).concat(), "a");
    }

    #[test]
    fn a_gateway_that_has_run_beside_another_does_not_replace_it() {
        assert_eq!(missing_at(60, &[("a", 0..30), ("b", 10..999)]), "a");
    }

    #[test]
    fn gateways_that_ping_other_nodes_are_counted_by_the_map() {
        let mut roster = GatewayRoster::default();
        for second in 0..100 {
            let all = [(1, "dead", 0..50), (2, "a", 0..51), (3, "a", 41..100)].into_iter();
            let listed = all.filter(|it| it.2.contains(&second)).map(|it| (GatewayId(it.0 << 32), it.1));
            let now = Moment(second * 1_000_000);
            roster.follow(now, second, listed);
            roster.hear_directory(now, NodeId(1), second);
            assert_eq!(roster.missing(now).concat(), if second < 50 { "" } else { "dead" });
        }
    }
}
