//! The addresses on the map that lead to another world.
//!
//! A copy of a world has the original's id, and its map lists the original's nodes until its directory has replaced them.
//! The cluster's secret keeps servers apart, but an operator proves only the admin token, which both worlds may have. So a
//! node tells an operator before each `Pong` which of the listed addresses are foreign, and the operator does not dial those.

use super::Net;
use crate::handshake::{Failure, Identity};
use crate::{Refusal, random};
use std::cmp::Ordering;
use std::task::{Context, Poll};
use tokio::task::JoinSet;
use zonedb_format::fencing::Fencing;
use zonedb_format::{Message, Peer};
use zonedb_model::{FastMap, FastSet, NodeId, codec};

/// What an operator has been told.
#[derive(Default)]
pub struct ForeignAddresses {
    /// The lists whose `Pong` has yet to come.
    unfinished: FastMap<Peer, Vec<String>>,
    map_version: u64,
    addresses: Vec<String>,
    /// Those of earlier versions, until the operator has the latest map.
    earlier: Vec<String>,
}

impl ForeignAddresses {
    pub fn on_list(&mut self, from: Peer, list: Vec<(NodeId, String)>) {
        self.unfinished.insert(from, list.into_iter().map(|(_, address)| address).collect());
    }

    /// The nodes with the latest map must agree, because a node with a wrong secret finds all the others foreign.
    pub fn on_pong(&mut self, from: Peer, map_version: u64) {
        let list = self.unfinished.remove(&from).unwrap_or_default();
        match map_version.cmp(&self.map_version) {
            Ordering::Greater => {
                self.map_version = map_version;
                self.earlier.extend(std::mem::replace(&mut self.addresses, list));
            }
            Ordering::Equal => self.addresses.retain(|address| list.contains(address)),
            Ordering::Less => {}
        }
    }

    /// What to avoid from now on, with a map of this version.
    pub fn on_map(&mut self, version: u64) -> impl Iterator<Item = &String> + Clone {
        if version >= self.map_version {
            self.earlier.clear();
        }
        self.addresses.iter().chain(&self.earlier)
    }
}

/// Which addresses lead to this node's own world.
#[derive(Default)]
pub(super) struct Proofs {
    /// See [`Net::set_may_be_copy`].
    are_needed: bool,
    /// The addresses at which a node has proved the cluster's secret.
    proved: FastSet<String>,
    probed: FastSet<String>,
    probes: JoinSet<(String, Result<(), Failure>)>,
}

impl Net {
    /// A node whose world may be a copy vouches only for the addresses at which its secret has been proved.
    pub fn set_may_be_copy(&mut self, may_be_copy: bool) {
        if std::mem::replace(&mut self.proofs.are_needed, may_be_copy) != may_be_copy {
            self.probe_addresses();
        }
    }

    fn is_foreign(&self, address: &String) -> bool {
        self.avoided.contains(address) || self.with_other_secret.contains(address)
    }

    fn is_unproved(&self, address: &String) -> bool {
        self.proofs.are_needed && !self.proofs.proved.contains(address)
    }

    /// Makes a handshake at each unproved address, since a large cluster's nodes do not all meet. It goes by a random name,
    /// so that the connection becomes no route.
    pub(super) fn probe_addresses(&mut self) {
        for (_, address) in &self.listed {
            if self.is_unproved(address)
                && !self.is_foreign(address)
                && self.proofs.probed.insert(address.clone())
            {
                let identity = Identity { dials_as: Peer::Starting(random()), ..self.identity.clone() };
                let address = address.clone();
                self.proofs.probes.spawn(async move {
                    (address.clone(), identity.dial(address, Peer::Seed(0)).await.map(drop))
                });
            }
        }
    }

    pub(super) fn poll_probes(&mut self, cx: &mut Context<'_>) {
        while let Poll::Ready(Some(joined)) = self.proofs.probes.poll_join_next(cx) {
            let (address, result) = joined.expect("a handshake does not panic");
            self.proofs.probed.remove(&address);
            self.note_handshake(address, result.as_ref().err());
        }
    }

    /// Takes the outcome of a handshake that this process has begun.
    pub(super) fn note_handshake(&mut self, address: String, failure: Option<&Failure>) {
        match failure {
            None | Some(Failure::Myself) => {
                self.with_other_secret.remove(&address);
                self.proofs.proved.insert(address);
            }
            Some(Failure::Refused(Refusal::Secret)) => _ = self.with_other_secret.insert(address),
            Some(_) => {}
        }
    }

    /// Names the listed addresses that this node's cluster has left, at which its secret was refused, or that are unproved.
    pub(super) fn tell_foreign_addresses(&mut self, operator: Peer) {
        self.probe_addresses();
        let list = Vec::from_iter(
            self.listed
                .iter()
                .filter(|(_, address)| self.is_foreign(address) || self.is_unproved(address))
                .cloned(),
        );
        if !list.is_empty() {
            self.queue(operator, |out| codec::append(&Message::Fencing(Fencing::Vacated(list)), out));
        }
    }
}
