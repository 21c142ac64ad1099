//! Stands in for the edges. It takes every packet at once, and reads the frames in it.

use anyhow::{Result, anyhow};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::Write;
use std::time::Duration;
use zonedb_edge::{Down, Receiver};
use zonedb_format::edge::EdgeMessage;
use zonedb_model::{EdgeId, FastMap};
use zonedb_protocol::{ServerMessage, binary};

#[derive(Default)]
pub struct Edges {
    /// By each channel's edge and epoch.
    receivers: FastMap<(EdgeId, u64), Receiver>,
    pub digest: u64,
}

impl Edges {
    /// Makes a recorded packet acknowledge what this gateway has sent, in place of what the recorded one had.
    pub fn acknowledging(&self, mut message: EdgeMessage) -> EdgeMessage {
        if let EdgeMessage::Up(packet) = &mut message {
            let receiver = self.receivers.get(&(packet.channel.edge, packet.channel.epoch));
            let sent = receiver.map_or(0, |receiver| receiver.arrived);
            (packet.received, packet.acknowledged) = (sent, sent);
        }
        message
    }

    pub fn on_message(
        &mut self,
        at: Duration,
        message: EdgeMessage,
        mut listing: Option<&mut (dyn Write + '_)>,
    ) -> Result<()> {
        let EdgeMessage::Down(packet) = message else { return Ok(()) };
        let edge = packet.channel.edge;
        let receiver = self.receivers.entry((edge, packet.channel.epoch)).or_default();
        receiver.push(packet).map_err(|_| anyhow!("the gateway has started a channel again"))?;
        let mut encoded = Vec::new();
        while let Some(received) = receiver.next::<Down>() {
            encoded.clear();
            let route = match received?.record {
                Some(Down::Encoded(route, frame)) => {
                    encoded.extend_from_slice(&frame.bytes);
                    route
                }
                Some(Down::Message(route, ServerMessage::Frame(frame))) => {
                    binary::encode_frame(&frame, &mut encoded);
                    route
                }
                _ => continue,
            };
            let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((edge, route, &encoded));
            self.digest = self.digest.wrapping_add(hash);
            if let Some(listing) = &mut listing {
                let bytes: String = encoded.iter().map(|byte| format!("{byte:02x}")).collect();
                writeln!(
                    listing,
                    "{:x}/{}/{} {:010.3} {bytes}",
                    edge.0,
                    route.slot,
                    route.serial,
                    at.as_secs_f64()
                )?;
            }
        }
        Ok(())
    }
}
