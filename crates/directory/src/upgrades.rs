//! Which release each server runs, and whether the cluster's version may rise.
//!
//! This check keeps a finalizing from stopping servers. It is not what protects data: a server that it has missed is refused
//! by its peers before they send it anything new.

use crate::news::{News, SILENT_AFTER};
use crate::orders::Verdict;
use std::collections::BTreeSet;
use zonedb_format::map::{EdgeReport, Edit, Map};
use zonedb_format::operator::Response;
use zonedb_format::versions::{ClusterVersion, Release};
use zonedb_model::Moment;
use zonedb_model::planted::Bug;

/// A server that is in use.
struct Server {
    name: String,
    /// Its release, and when that was last reported. `None` if this planner has not heard it.
    report: Option<(Release, Moment)>,
}

/// Leaves out the silent nodes that hold nothing, and the gateways that are stopping.
fn servers(now: Moment, map: &Map, news: &News) -> Vec<Server> {
    let mut servers = Vec::new();
    let mut add = |name, report| servers.push(Server { name, report });
    let holders = BTreeSet::from_iter(map.groups().flat_map(|(_, placement)| placement.nodes()));
    for (id, member) in map.nodes.iter().filter(|(id, _)| holders.contains(id) || news.hears(now, **id)) {
        add(format!("node {id} at {}", member.address), news.node_release(*id));
    }
    for (_, entry) in map.gateways.iter().filter(|(id, _)| !news.has_heard(**id)) {
        add(format!("gateway {}", entry.url), None);
    }
    for (heard, report) in news.gateway_reports().filter(|(_, report)| !report.url.is_empty()) {
        add(format!("gateway {}", report.url), Some((report.release, *heard)));
        for EdgeReport { url, release, .. } in &report.edges {
            add(format!("edge {}", url.escape_debug()), Some((*release, *heard)));
        }
    }
    servers
}

const BACKUP_AGENT: &str = "the backup agent";

/// The name and the release of each server that has lately been heard.
pub fn releases(now: Moment, map: &Map, news: &News) -> Vec<(String, Release)> {
    let heard = servers(now, map, news).into_iter().filter_map(|Server { name, report }| {
        report.filter(|(_, heard)| now - *heard <= SILENT_AFTER).map(|(release, _)| (name, release))
    });
    let agent = news.backup_release(now).map(|(release, _)| (BACKUP_AGENT.to_owned(), release));
    BTreeSet::from_iter(heard.chain(agent)).into_iter().collect()
}

/// An operator's attempt to finalize. Only reports that come after its start count, since a server may just have gone back.
#[derive(Default)]
pub struct Finalizing {
    /// When the attempt began, and when its order was last judged.
    span: Option<(Moment, Moment)>,
}

impl Finalizing {
    pub fn judge(&mut self, now: Moment, map: &Map, news: &News, version: ClusterVersion) -> Verdict {
        let began = self.span.take().filter(|(_, last)| now - *last <= SILENT_AFTER).map_or(now, |it| it.0);
        if map.cluster_version >= version {
            return Verdict::Answer(Response::Done { map_version: map.version });
        }
        // An agent may report too seldom to be waited for, so only one that was too old when it last did is.
        let agent = news.backup_release(now).filter(|(release, _)| release.check(version).is_err());
        let agent = agent.map(|report| Server { name: BACKUP_AGENT.into(), report: Some(report) });
        for Server { name, report } in servers(now, map, news).into_iter().chain(agent) {
            let fresh = report.filter(|(_, heard)| *heard > began && now - *heard <= SILENT_AFTER);
            match fresh.map(|(release, _)| release.check(version)) {
                Some(Ok(())) => {}
                Some(Err(why)) => return Verdict::Answer(Response::Failed(format!("on {name}, {why}"))),
                None if Bug::FinalizeWithoutSilentServers.is_planted() => {}
                None => {
                    self.span = Some((began, now));
                    return Verdict::Wait(format!(
                        "{name} has not said which release it runs. Start it, or drain it if it is a node that is gone for good"
                    ));
                }
            }
        }
        self.span = Some((began, now));
        Verdict::Needs(Edit::ClusterVersion(version))
    }
}
