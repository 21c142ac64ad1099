//! The gateway processes that have lately left the map and have not been replaced. `zonedb status --check` goes by them,
//! so that a rolling restart whose gateways do not come back is stopped before the last one.
//!
//! A gateway has a new id at each start, and may have a new address, so any later arrival counts as a replacement. Every
//! node keeps its own roster, since the nodes are restarted in turn too.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use zonedb_model::{GatewayId, Moment};

/// A gateway that has been missing for this long was taken away on purpose.
const MISSED_FOR: Duration = Duration::from_secs(300);
/// Gateways that arrive within this time were started together, and neither in order to replace the other.
const TOGETHER_WITHIN: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct GatewayRoster {
    listed: BTreeMap<GatewayId, Listed>,
    /// The URL of each missing process, and when it left, oldest first.
    missing: VecDeque<(String, Moment)>,
    has_seen_a_map: bool,
}

struct Listed {
    url: String,
    /// `None` if it was on the node's first map, and so may have been there for any time.
    since: Option<Moment>,
    has_replaced_one: bool,
}

impl GatewayRoster {
    /// Takes the id and the URL of each gateway thread on the map.
    pub fn follow<'a>(&mut self, now: Moment, threads: impl Iterator<Item = (GatewayId, &'a str)>) {
        let processes = BTreeMap::from_iter(threads.map(|(id, url)| (id.process(), url)));
        self.missing.retain(|(_, left)| now - *left < MISSED_FOR);
        for (_, gone) in Vec::from_iter(self.listed.extract_if(.., |id, _| !processes.contains_key(id))) {
            let successors = self.listed.values_mut().filter(|it| {
                let is_newcomer = it.since.is_some_and(|since| {
                    now - since < MISSED_FOR
                        && gone.since.is_none_or(|earlier| since - earlier > TOGETHER_WITHIN)
                });
                !it.has_replaced_one && (it.url == gone.url || is_newcomer)
            });
            match successors.max_by_key(|it| (it.url == gone.url, it.since)) {
                Some(successor) => successor.has_replaced_one = true,
                None => self.missing.push_back((gone.url, now)),
            }
        }
        let since = std::mem::replace(&mut self.has_seen_a_map, true).then_some(now);
        for (id, url) in processes {
            self.listed.entry(id).or_insert_with(|| {
                let replaced = self.missing.iter().position(|(other, _)| other == url).unwrap_or(0);
                Listed { url: url.into(), since, has_replaced_one: self.missing.remove(replaced).is_some() }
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
    let mut missing_at = |seconds: u64, urls: &[&str]| {
        let id = |url: &str| GatewayId(u64::from(url.as_bytes()[0]) << 32);
        roster.follow(Moment(seconds * 1_000_000), urls.iter().map(|url| (id(url), *url)));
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
fn a_gateway_that_starts_with_the_node_replaces_one_of_its_stored_map() {
    let (mut roster, second) = (GatewayRoster::default(), 1_000_000);
    let [old, new] = [(GatewayId(1 << 32), "old"), (GatewayId(2 << 32), "new")];
    for (seconds, gateways) in (0..).zip([&[old][..], &[old, new], &[new]]) {
        roster.follow(Moment(seconds * second), gateways.iter().copied());
    }
    assert!(roster.missing(Moment(2 * second)).is_empty());
}
