//! Whether a starting node is wanted by the nodes that it was told to join.
//!
//! A node with the wrong secret, or another cluster's folder, should stop and say so rather than sit there.
//! But one stranger among its seeds must not stop a good node, so it gives up only if nobody has it.

use anyhow::{Context, Result, bail};
use std::path::Path;
use std::time::Duration;
use tokio::task::JoinSet;
use zonedb_format::versions::Release;
use zonedb_format::{Message, Peer};
use zonedb_model::Moment;
use zonedb_net::{Config, Event, Net, Refusal, ask_admission};
use zonedb_storage::Marks;

const PATIENCE: Duration = Duration::from_secs(2);
const WARN_EVERY: Duration = Duration::from_secs(60);
/// The longest that silent seeds delay a start, unless the folder is to be converted.
const ASK_WITHIN: Duration = Duration::from_millis(500);

/// Fails if this release must not open the folder, by its marks or by what the seeds say. It changes nothing.
pub async fn check_release(folder: &Path, config: Config) -> Result<()> {
    let unchanged = || format!("this node has not started, and {} is unchanged", folder.display());
    let marks = Marks::read(folder)?;
    let cluster = marks.as_ref().and_then(Marks::cluster);
    cluster.map_or(Ok(()), |(_, version)| Release::running().check(version)).with_context(unchanged)?;
    let ask = |seed: &String| ask_admission(config.clone(), cluster, seed.clone());
    let answers = JoinSet::from_iter(config.seeds.iter().map(ask));
    if marks.is_some_and(|marks| marks.needs_conversion()) {
        check_conversion(answers.join_all().await.into_iter().flatten().collect())
    } else {
        tokio::time::timeout(ASK_WITHIN, check_age(answers)).await.unwrap_or(Ok(()))
    }
    .with_context(unchanged)
}

/// There is no way back from a conversion. If no seed answers, the whole cluster has been stopped for it.
fn check_conversion(answers: Vec<Result<(), Refusal>>) -> Result<()> {
    let is_earlier = |answer: &Result<(), Refusal>| match answer {
        Err(Refusal::PeerUnsupported(why)) => why.is_too_old(),
        Err(Refusal::Unsupported(why)) => !why.is_too_old(),
        _ => *answer == Err(Refusal::Version),
    };
    if answers.iter().any(is_earlier) {
        bail!(
            "a node of an earlier release is running, which cannot work with this one: stop every server first"
        );
    }
    Ok(answers.into_iter().reduce(Result::or).unwrap_or(Ok(()))?)
}

/// Finds out whether an upgrade was finalized while this node was away.
async fn check_age(mut answers: JoinSet<Option<Result<(), Refusal>>>) -> Result<()> {
    while let Some(answer) = answers.join_next().await {
        match answer? {
            Some(Ok(())) => break,
            Some(Err(Refusal::Unsupported(why))) if why.is_too_old() => return Err(why.into()),
            _ => {}
        }
    }
    Ok(())
}

#[derive(Default)]
pub struct Welcome {
    accepted: bool,
    refused: Option<(Moment, Refusal)>,
    /// When to say next that a map is being ignored.
    warn_at: Option<Moment>,
}

impl Welcome {
    pub fn observe(&mut self, now: Moment, event: &Event) {
        match *event {
            Event::Message(Peer::Node(_), _) => self.accepted = true,
            Event::Refused(peer, refusal) => {
                tracing::warn!(?peer, "cannot connect: {refusal}");
                if matches!(peer, Peer::Seed(_)) {
                    self.refused.get_or_insert((now, refusal));
                }
            }
            Event::Message(..) | Event::Broken(_) => {}
        }
    }

    /// A cluster that the seeds may not belong to has sent its map, as one does that has had a node at this address. A seed
    /// may yet send the same map, so the first time is not logged.
    pub fn note_stranger(&mut self, now: Moment, peer: Peer) {
        if now >= *self.warn_at.get_or_insert(now + PATIENCE) {
            self.warn_at = Some(now + WARN_EVERY);
            tracing::warn!(
                ?peer,
                "ignoring the map of a cluster that --join does not name. To join it, list one of its running nodes"
            );
        }
    }

    /// Greets the seeds until a node has answered.
    pub fn check(&self, now: Moment, seeds: u16, net: &mut Net) -> Result<()> {
        match self.refused {
            _ if self.accepted => {}
            Some((since, refusal)) if now - since >= PATIENCE => bail!("cannot join the cluster: {refusal}"),
            _ => (0..seeds).for_each(|seed| net.send(Peer::Seed(seed), &Message::Ping(None))),
        }
        Ok(())
    }
}

#[test]
fn no_folder_is_converted_beside_a_node_of_release_0_4_although_another_seed_is_upgraded() {
    use zonedb_format::versions::{ClusterVersion, Unsupported};
    let earlier =
        Release { number: [0, 4, 0], oldest: ClusterVersion::FIRST, newest: ClusterVersion::SECOND };
    let ours = Unsupported { release: Release::BUILT, cluster: ClusterVersion::SECOND };
    let theirs = Unsupported { release: earlier, cluster: ClusterVersion::THIRD };
    for refusal in [Refusal::Unsupported(ours), Refusal::PeerUnsupported(theirs)] {
        let error = check_conversion(vec![Ok(()), Err(refusal)]).unwrap_err();
        assert!(error.to_string().contains("stop every server first"), "{error}");
    }
    assert!(check_conversion(vec![Ok(()), Err(Refusal::Secret)]).is_ok());
}
