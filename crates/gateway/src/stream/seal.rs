//! The part of a token that only gateways read: the stream's aim, and a signature.
//!
//! The signature covers the history, the caller, the frontier and the aim, and the aim names its queries
//! by fingerprint. So a gateway believes only what some gateway told this very caller, and a doctored
//! token can neither point a view elsewhere nor crash the code that trusts it.

use super::area::Reach;
use super::follow::Anchor;
use super::{Query, Stream};
use crate::plan::Plan;
use siphasher::sip::{SipHasher13, SipHasher24};
use smallvec::SmallVec;
use std::hash::Hasher;
use zonedb_model::planted::Bug;
use zonedb_model::{Frontier, HistoryId, Key, codec, rare};
use zonedb_protocol::{Reset, Subscription, SubscriptionId};

/// A digest of the queries, the anchors, and the reach of each nearest K.
type Aim = ([u8; 8], SmallVec<[Anchor; 1]>, SmallVec<[Option<Reach>; 2]>);

pub struct Sealer<'a> {
    pub key: &'a [u8; 16],
    pub history: HistoryId,
    pub caller: Key,
}

impl Sealer<'_> {
    pub(super) fn seal<'s>(&self, stream: &Stream, scratch: &'s mut Vec<u8>) -> &'s [u8] {
        let reaches = stream.live.iter().flat_map(|query| query.plan.selections.iter().zip(&query.reaches));
        let reaches: SmallVec<[_; 2]> =
            reaches.filter(|(selection, _)| selection.nearest().is_some()).map(|(_, reach)| *reach).collect();
        let digest = self.digest(stream.live.iter().map(|query| (query.subscription.id, &query.plan)));
        scratch.clear();
        codec::append(&(digest, &stream.anchors, reaches), scratch);
        let signature = self.sign(&stream.frontier, scratch);
        scratch.extend_from_slice(&signature);
        scratch
    }

    fn open(&self, frontier: &Frontier, seal: &[u8]) -> Option<Aim> {
        let (aim, signature) = seal.split_last_chunk()?;
        (u64::from_le_bytes(*signature) == u64::from_le_bytes(self.sign(frontier, aim)))
            .then(|| codec::decode(aim).ok())?
    }

    fn sign(&self, frontier: &Frontier, aim: &[u8]) -> [u8; 8] {
        let mut hasher = SipHasher24::new_with_key(self.key);
        let entries = frontier.iter().flat_map(|(shard, position)| [shard.0.into(), position.0]);
        [self.history.0, self.caller.0, frontier.len() as u64]
            .into_iter()
            .chain(entries)
            .for_each(|word| hasher.write_u64(word.to_le()));
        hasher.write(aim);
        hasher.finish().to_le_bytes()
    }

    /// Clients see it and choose the ids, so without a key they could find other queries with the same one.
    fn digest<'a>(&self, queries: impl Iterator<Item = (SubscriptionId, &'a Plan)>) -> [u8; 8] {
        let mut hasher = SipHasher13::new_with_key(self.key);
        let words = queries.flat_map(|(id, plan)| [id.0.into(), plan.fingerprint]);
        words.for_each(|word: u64| hasher.write_u64(word.to_le()));
        hasher.finish().to_le_bytes()
    }
}

impl Stream {
    /// Takes up a token. If it is not good for these queries, the stream is reset instead, and says why.
    pub fn resume(
        &mut self,
        sealer: &Sealer,
        frontier: Frontier,
        seal: &[u8],
        mut queries: Vec<(Subscription, Plan)>,
    ) -> bool {
        queries.sort_by_key(|(subscription, _)| subscription.id);
        let aim = sealer.open(&frontier, seal);
        if aim.is_some() {
            self.frontier = frontier;
        }
        let expected = sealer.digest(queries.iter().map(|(subscription, plan)| (subscription.id, plan)));
        let Some((_, anchors, reaches)) = aim.filter(|(digest, _, _)| *digest == expected) else {
            rare!("gateway: a bad token");
            queries.into_iter().for_each(|(subscription, plan)| self.subscribe(subscription, plan));
            self.reset(Reset::BadToken);
            return false;
        };
        let mut reaches = reaches.into_iter();
        for (subscription, plan) in queries {
            let reaches = plan
                .selections
                .iter()
                .map(|selection| selection.nearest().and_then(|_| reaches.next()?))
                .collect();
            self.live.push(Query { subscription, plan, reaches });
        }
        if Bug::ResumeOffByOne.is_planted() {
            self.frontier = self.frontier.iter().map(|(shard, position)| (shard, position.next())).collect();
        }
        (self.anchors, self.may_shrink, self.owes_frame) = (anchors, true, true);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_digest_of_queries_takes_the_key_to_compute() {
        let plan = Plan { selections: Vec::new(), fingerprint: 7, is_fixed: true };
        let digest = |key, id| {
            let sealer = Sealer { key: &[key; 16], history: HistoryId(1), caller: Key(1) };
            sealer.digest([(SubscriptionId(id), &plan)].into_iter())
        };
        assert_eq!(digest(1, 1), digest(1, 1));
        assert_ne!(digest(1, 1), digest(2, 1));
        assert_ne!(digest(1, 1), digest(1, 2));
    }
}
