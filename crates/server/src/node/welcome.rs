//! Whether a starting node is wanted by the nodes that it was told to join.
//!
//! A node with the wrong secret, or another cluster's folder, should stop and say so rather than sit there.
//! But one stranger among its seeds must not stop a good node, so it gives up only if nobody has it.

use anyhow::{Result, bail};
use std::time::Duration;
use zonedb_format::{Message, Peer};
use zonedb_model::Moment;
use zonedb_net::{Event, Net, Refusal};

const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Welcome {
    accepted: bool,
    refused: Option<(Moment, Refusal)>,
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
