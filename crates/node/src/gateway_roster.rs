//! The gateway processes that have lately left the map and have not been replaced. `zonedb status --check` goes by them,
//! so that a rolling restart whose gateways do not come back is stopped before the last one.
//!
//! A gateway has a new id at each start, and may have a new address, so any later arrival counts as a replacement. Every
//! node keeps its own roster, since the nodes are restarted in turn too.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use zonedb_model::{GatewayId, LEASE, Moment};

/// A gateway that has been missing for this long was taken away on purpose.
const MISSED_FOR: Duration = Duration::from_secs(300);
/// Gateways that arrive within this time were started together, and neither in order to replace the other.
const TOGETHER_WITHIN: Duration = Duration::from_secs(3);
/// A directory that has just started takes dead gateways off the map within this time.
const CLEARED_WITHIN: Duration = LEASE.saturating_mul(2);

#[derive(Default)]
pub struct GatewayRoster {
    listed: BTreeMap<GatewayId, Listed>,
    /// The URL of each missing process, and when it left, oldest first.
    missing: VecDeque<(String, Moment)>,
    /// When this process first heard the directory, and the map's version then.
    first_heard: Option<(Moment, u64)>,
}

struct Listed {
    url: String,
    since: Moment,
    has_replaced_one: bool,
    /// It was listed before this process heard the directory, so it may have been dead all along.
    is_inherited: bool,
}

impl GatewayRoster {
    /// The directory's writer has named the map's present version.
    pub fn hear_directory(&mut self, now: Moment, version: u64) {
        self.first_heard.get_or_insert((now, version));
    }

    /// Takes the id and the URL of each gateway thread on this version of the map.
    pub fn follow<'a>(
        &mut self,
        now: Moment,
        version: u64,
        threads: impl Iterator<Item = (GatewayId, &'a str)>,
    ) {
        let processes = BTreeMap::from_iter(threads.map(|(id, url)| (id.process(), url)));
        let is_clearing = self.first_heard.is_none_or(|(heard, _)| now - heard < CLEARED_WITHIN);
        self.missing.retain(|(_, left)| now - *left < MISSED_FOR);
        for (_, gone) in Vec::from_iter(self.listed.extract_if(.., |id, _| !processes.contains_key(id))) {
            let successors = self.listed.values_mut().filter(|it| {
                let is_newcomer = it.since - gone.since > TOGETHER_WITHIN && now - it.since < MISSED_FOR;
                // Only one process serves a URL, so it succeeds all that had it before.
                it.url == gone.url || is_newcomer && !it.has_replaced_one
            });
            match successors.max_by_key(|it| (it.url == gone.url, it.since)) {
                Some(successor) => successor.has_replaced_one = true,
                None if gone.is_inherited && is_clearing => {}
                None => self.missing.push_back((gone.url, now)),
            }
        }
        for (id, url) in processes {
            let is_restart = self.listed.values().any(|it| it.url == url);
            self.listed.entry(id).or_insert_with(|| {
                let replaced =
                    self.missing.iter().position(|(other, _)| other == url).or((!is_restart).then_some(0));
                Listed {
                    url: url.into(),
                    since: now,
                    is_inherited: self.first_heard.is_none_or(|(_, first)| version <= first),
                    has_replaced_one: replaced.and_then(|it| self.missing.remove(it)).is_some(),
                }
            });
        }
    }

    pub fn missing(&self, now: Moment) -> Box<[String]> {
        self.missing.iter().filter(|(_, left)| now - *left < MISSED_FOR).map(|(url, _)| url.clone()).collect()
    }
}

#[test]
fn a_gateway_is_missed_until_it_is_replaced_or_five_minutes_have_passed() {
    let mut roster = GatewayRoster::default();
    roster.hear_directory(Moment(0), 0);
    let mut missing_at = |seconds: u64, urls: &[&str]| {
        let id = |url: &str| GatewayId(u64::from(url.as_bytes()[0]) << 32);
        roster.follow(Moment(seconds * 1_000_000), seconds + 1, urls.iter().map(|url| (id(url), *url)));
        roster.missing(Moment(seconds * 1_000_000)).concat()
    };
    assert_eq!(missing_at(0, &["a", "b", "c"]), "");
    assert_eq!(missing_at(10, &["c"]), "ab");
    assert_eq!(missing_at(20, &["b", "c"]), "a");
    assert_eq!(missing_at(30, &["b", "c", "d", "e"]), "");
    assert_eq!(missing_at(40, &["b", "d", "e"]), "", "its replacement came first");
    assert_eq!(missing_at(50, &["d", "e"]), "b");
    assert_eq!(missing_at(350, &["d", "e"]), "");
}

#[test]
fn a_gateway_that_died_before_the_node_started_is_not_missed() {
    let (mut roster, at) = (GatewayRoster::default(), |seconds: u64| Moment(seconds * 1_000_000));
    let [old, new] = [(GatewayId(1 << 32), "old"), (GatewayId(2 << 32), "new")];
    roster.follow(at(0), 1, [old].into_iter());
    roster.hear_directory(at(1), 2);
    roster.follow(at(1), 2, [old, new].into_iter());
    roster.follow(at(5), 3, [new].into_iter());
    assert_eq!(roster.missing(at(5)).concat(), "");
    roster.follow(at(60), 4, [].into_iter());
    assert_eq!(roster.missing(at(60)).concat(), "new");
}

/// Bug ops-14.
#[test]
fn a_gateway_that_restarts_twice_at_its_url_is_not_missed() {
    let mut roster = GatewayRoster::default();
    roster.hear_directory(Moment(0), 0);
    for (version, starts) in (1..).zip([&[1][..], &[1, 2], &[1, 2, 3], &[2, 3], &[3]]) {
        roster.follow(
            Moment(version * 1_000_000),
            version,
            starts.iter().map(|it| (GatewayId(it << 32), "a")),
        );
    }
    assert_eq!(roster.missing(Moment(9_000_000)).concat(), "");
}

/// Bug crew-1.
#[test]
fn a_gateway_that_restarts_at_its_url_replaces_no_other() {
    let mut roster = GatewayRoster::default();
    roster.hear_directory(Moment(0), 0);
    let maps = [&[(1, "dead"), (2, "a")][..], &[(2, "a")], &[(2, "a"), (3, "a")], &[(3, "a")]];
    for (version, listed) in (1..).zip(maps) {
        let threads = listed.iter().map(|(start, url)| (GatewayId(start << 32), *url));
        roster.follow(Moment(version * 10_000_000), version, threads);
    }
    assert_eq!(roster.missing(Moment(50_000_000)).concat(), "dead");
}
