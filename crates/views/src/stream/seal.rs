//! The part of a resume token that only gateways can read: the stream's aim, encrypted and authenticated.
//!
//! The aim holds the positions of followed rows, which a query may hide, so it is encrypted. Its authentication tag
//! covers the history, the caller, the frontier and a digest of the queries. A gateway therefore believes only what
//! some gateway told this very caller, and a doctored token can neither point a view elsewhere nor crash the code
//! that trusts it.
//!
//! The construction is a synthetic IV, as in RFC 5297: the tag of the plaintext is the IV for AES in counter mode,
//! so gateways need no nonces. The tag is a 64-bit SipHash, because every frame carries one.

use super::area::Reach;
use super::follow::{Anchor, Whereabouts};
use super::{Query, Request, Stream, Workbench};
use crate::plan::Plan;
use aes::Aes128;
use aes::cipher::{InnerIvInit, KeyInit, StreamCipher};
use bytes::Bytes;
use ctr::{Ctr128BE, CtrCore};
use serde::{Deserialize, Serialize};
use siphasher::sip::{SipHasher13, SipHasher24};
use smallvec::SmallVec;
use std::hash::Hasher;
use zonedb_model::planted::Bug;
use zonedb_model::{Frontier, HistoryId, Key, Point, RowId, Seq, ShardId, Stamp, codec, rare};
use zonedb_protocol::{Reset, Subscription, SubscriptionId};

/// The keys that protect tokens. They are the same on every gateway of a cluster.
pub struct TokenKeys {
    pub secret: [u8; 16],
    /// Whether plans' fingerprints are made with that secret.
    has_fingerprints: bool,
    authentication: [u8; 16],
    encryption: Aes128,
    admission: [u8; 16],
}

impl TokenKeys {
    /// Derives the keys from one secret. `configured` is the one that the gateway was started with.
    pub fn new(secret: &[u8; 16], configured: &[u8; 16]) -> Self {
        let derive =
            |purpose: &[u8]| siphasher::sip128::SipHasher24::new_with_key(secret).hash(purpose).as_bytes();
        Self {
            secret: *secret,
            has_fingerprints: secret == configured,
            admission: derive(b"admission"),
            authentication: derive(b"authentication"),
            encryption: Aes128::new(&derive(b"encryption").into()),
        }
    }

    /// Authenticates what a gateway tells an edge of a client's admission.
    pub fn tag_admission(&self, bytes: &[u8]) -> u64 {
        SipHasher24::new_with_key(&self.admission).hash(bytes)
    }

    #[inline]
    fn fingerprint(&self, plan: &Plan) -> u64 {
        match self.has_fingerprints {
            true => plan.fingerprint,
            false => SipHasher13::new_with_key(&self.secret).hash(&plan.definition),
        }
    }

    /// As earlier releases made it.
    fn earlier_fingerprint(&self, plan: &Plan) -> u64 {
        SipHasher13::new_with_key(&self.secret)
            .hash(plan.earlier_definition.as_ref().unwrap_or(&plan.definition))
    }
}

/// A seal for several queries ends with an *index*, by which the others can go on if one is no longer in the game. Each
/// entry has a query's fingerprint, the length of its aim, and the number of its reaches.
const INDEX_ENTRY_BYTES: usize = 8 + 2 + 1;

/// The plaintext of a seal. Whatever a query can hide has a fixed width, so that the length reveals nothing either.
#[derive(Serialize, Deserialize)]
struct Aim {
    queries_digest: [u8; 8],
    anchors: SmallVec<[SealedAnchor; 1]>,
    /// For each nearest K: the squared distance and the id of its K-th row.
    reaches: SmallVec<[Option<[[u8; 8]; 2]>; 2]>,
}

impl Aim {
    /// A stream relies on that. Only a seal that was forged with a leaked secret could lack one.
    fn has_anchors_of(&self, queries: &[(Subscription, Plan)]) -> bool {
        let has = |row| self.anchors.binary_search_by_key(&row, |anchor| anchor.row).is_ok();
        self.anchors.is_sorted_by_key(|anchor| anchor.row)
            && queries.iter().all(|(_, plan)| plan.anchors().all(has))
    }
}

#[derive(Serialize, Deserialize)]
struct SealedAnchor {
    row: RowId,
    shard: ShardId,
    /// One byte for a row that is in `shard` or does not exist.
    state: AnchorState,
    point: [[u8; 4]; 2],
}

#[derive(Serialize, Deserialize)]
enum AnchorState {
    Held,
    Gone,
    Leaving { to: ShardId, seq: Seq },
}

/// What release 0.1 put in a seal, in the clear: the digest, the anchors and the reaches. Its key was the secret itself.
type FirstAim = ([u8; 8], Vec<(RowId, FirstWhereabouts, Option<Point>)>, Vec<Option<Reach>>);

#[derive(Deserialize)]
enum FirstWhereabouts {
    Held(ShardId),
    Moving { from: ShardId, to: ShardId, seq: Seq },
    Gone(ShardId),
}

impl From<FirstAim> for Aim {
    fn from((queries_digest, anchors, reaches): FirstAim) -> Self {
        let anchor = |(row, whereabouts, point)| {
            let whereabouts = match whereabouts {
                FirstWhereabouts::Held(shard) => Whereabouts::Held(shard),
                FirstWhereabouts::Moving { from, to, seq } => Whereabouts::Moving { from, to, seq },
                FirstWhereabouts::Gone(shard) => Whereabouts::Gone(shard),
            };
            SealedAnchor::from(&Anchor { row, whereabouts, point })
        };
        let reaches = reaches.into_iter().map(|reach| reach.map(fixed_width)).collect();
        Self { queries_digest, anchors: anchors.into_iter().map(anchor).collect(), reaches }
    }
}

fn fixed_width((distance, row): Reach) -> [[u8; 8]; 2] {
    [distance, row.into()].map(u64::to_le_bytes)
}

/// Stands for a row that has no position. It is outside every world.
const NO_POINT: Point = Point { x: -1, y: -1 };

impl From<&Anchor> for SealedAnchor {
    fn from(anchor: &Anchor) -> Self {
        let (shard, state) = match anchor.whereabouts {
            Whereabouts::Held(shard) => (shard, AnchorState::Held),
            Whereabouts::Gone(shard) => (shard, AnchorState::Gone),
            Whereabouts::Moving { from, to, seq } => (from, AnchorState::Leaving { to, seq }),
        };
        let Point { x, y } = anchor.point.unwrap_or(NO_POINT);
        Self { row: anchor.row, shard, state, point: [x, y].map(i32::to_le_bytes) }
    }
}

impl From<SealedAnchor> for Anchor {
    fn from(SealedAnchor { row, shard, state, point }: SealedAnchor) -> Self {
        let whereabouts = match state {
            AnchorState::Held => Whereabouts::Held(shard),
            AnchorState::Gone => Whereabouts::Gone(shard),
            AnchorState::Leaving { to, seq } => Whereabouts::Moving { from: shard, to, seq },
        };
        let [x, y] = point.map(i32::from_le_bytes);
        Self { row, whereabouts, point: Some(Point { x, y }).filter(|point| *point != NO_POINT) }
    }
}

/// Makes and opens the seals of one caller's tokens.
#[derive(Clone, Copy)]
pub struct Sealer<'a> {
    pub keys: &'a TokenKeys,
    pub history: HistoryId,
    pub caller: Key,
}

impl Sealer<'_> {
    fn seal<'s>(&self, stream: &Stream, scratch: &'s mut Vec<u8>) -> &'s [u8] {
        let reaches = stream.live.iter().flat_map(|query| query.plan.selections.iter().zip(&query.reaches));
        let aim = Aim {
            queries_digest: self.digest(
                &self.keys.authentication,
                stream.live.iter().map(|query| (query.subscription.id, self.keys.fingerprint(&query.plan))),
            ),
            anchors: stream.anchors.iter().map(SealedAnchor::from).collect(),
            reaches: reaches
                .filter(|(selection, _)| selection.nearest().is_some())
                .map(|(_, reach)| reach.map(fixed_width))
                .collect(),
        };
        scratch.clear();
        codec::append(&aim, scratch);
        let mut lengths = SmallVec::<[_; 8]>::new();
        for query in &stream.live {
            let start = scratch.len();
            append_aim_of(&query.plan, scratch);
            lengths.push(scratch.len() - start);
        }
        scratch.extend_from_slice(&stream.horizon.to_le_bytes());
        stream.append_entangled(scratch);
        if stream.live.len() > 1 {
            self.append_index(&stream.live, &lengths, scratch);
        }
        let tag = self.tag(&self.keys.authentication, &stream.frontier, scratch);
        self.apply_keystream(tag, scratch);
        scratch.extend_from_slice(&tag.to_le_bytes());
        scratch
    }

    /// Appends an entry for each query, given the lengths of their aims, or none at all if one would not fit.
    fn append_index(&self, queries: &[Query], lengths: &[usize], out: &mut Vec<u8>) {
        let start = out.len();
        for (Query { plan, .. }, length) in queries.iter().zip(lengths) {
            let reaches = plan.selections.iter().filter(|selection| selection.nearest().is_some()).count();
            let (Ok(length), Ok(reaches)) = (u16::try_from(*length), u8::try_from(reaches)) else {
                return out.truncate(start);
            };
            out.extend(self.keys.fingerprint(plan).to_le_bytes());
            out.extend(length.to_le_bytes());
            out.push(reaches);
        }
    }

    /// Takes the index off an opened seal for the subscriptions `ids`, and leaves the seal as if it had been made for
    /// only those that `is_kept`. An index is known by matching the digest. A seal without one is left as it is.
    fn narrow(
        &self,
        (aim, rest, key): &mut (Aim, Vec<u8>, &[u8; 16]),
        ids: &[SubscriptionId],
        is_kept: impl Fn(SubscriptionId) -> bool,
    ) -> Option<()> {
        let (mut body, index) = rest.split_at(rest.len().checked_sub(ids.len() * INDEX_ENTRY_BYTES)?);
        let entries = ids.iter().zip(index.as_chunks::<INDEX_ENTRY_BYTES>().0).map(|(id, entry)| {
            let [fingerprint @ .., low, high, reaches] = *entry;
            (*id, u64::from_le_bytes(fingerprint), u16::from_le_bytes([low, high]), reaches)
        });
        let fingerprints = entries.clone().map(|(id, fingerprint, ..)| (id, fingerprint));
        if self.digest(key, fingerprints.clone()) != aim.queries_digest {
            return None;
        }
        let (mut sealed_reaches, mut aims, mut reaches) = (&aim.reaches[..], Vec::new(), SmallVec::new());
        for (id, _, length, count) in entries {
            let (its_aim, its_reaches) =
                (body.split_off(..usize::from(length))?, sealed_reaches.split_off(..usize::from(count))?);
            if is_kept(id) {
                aims.extend_from_slice(its_aim);
                reaches.extend_from_slice(its_reaches);
            }
        }
        aim.queries_digest = self.digest(key, fingerprints.filter(|(id, _)| is_kept(*id)));
        (aim.reaches, *rest) = (reaches, [&aims, body].concat());
        Some(())
    }

    /// Whether some gateway made this seal with these keys, for this caller and this frontier.
    pub fn is_authentic(&self, frontier: &Frontier, seal: &[u8]) -> bool {
        self.open(frontier, seal).is_some()
    }

    /// Returns the aim, what was written after it, and the key of its digest.
    fn open(&self, frontier: &Frontier, seal: &[u8]) -> Option<(Aim, Vec<u8>, &[u8; 16])> {
        let TokenKeys { secret, authentication, .. } = self.keys;
        let (ciphertext, tag) = seal.split_last_chunk()?;
        let (mut aim, tag) = (ciphertext.to_vec(), u64::from_le_bytes(*tag));
        self.apply_keystream(tag, &mut aim);
        if tag == self.tag(authentication, frontier, &aim) {
            let mut rest = &aim[..];
            return Some((codec::take(&mut rest).ok()?, rest.to_vec(), authentication));
        }
        let first = Some(ciphertext).filter(|aim| tag == self.tag(secret, frontier, aim))?;
        Some((codec::decode::<FirstAim>(first).ok()?.into(), Vec::new(), secret))
    }

    fn tag(&self, key: &[u8; 16], frontier: &Frontier, aim: &[u8]) -> u64 {
        let mut hasher = SipHasher24::new_with_key(key);
        let entries = frontier.iter().flat_map(|(shard, position)| [shard.0.into(), position.0]);
        [self.history.0, self.caller.0, frontier.len() as u64]
            .into_iter()
            .chain(entries)
            .for_each(|word| hasher.write_u64(word.to_le()));
        hasher.write(aim);
        hasher.finish()
    }

    /// The IV includes the caller, so that equal tags of different callers, which a large world does produce, do
    /// not share a keystream. A key has 53 bits, which leaves the low 11 to the block counter.
    fn apply_keystream(&self, tag: u64, bytes: &mut [u8]) {
        let iv = u128::from(tag) << 64 | u128::from(self.caller.0) << 11;
        let core = CtrCore::inner_iv_init(&self.keys.encryption, &iv.to_be_bytes().into());
        Ctr128BE::<&Aes128>::from_core(core).apply_keystream(bytes);
    }

    /// Clients choose the ids, so the digest is keyed. Otherwise they could find other queries with the same one.
    fn digest(&self, key: &[u8; 16], queries: impl Iterator<Item = (SubscriptionId, u64)>) -> [u8; 8] {
        let mut hasher = SipHasher13::new_with_key(key);
        let words = queries.flat_map(|(id, fingerprint)| [id.0.into(), fingerprint]);
        words.for_each(|word: u64| hasher.write_u64(word.to_le()));
        hasher.finish().to_le_bytes()
    }
}

/// Appends what a plan's references name and where its limits end. Other plans add nothing to a seal.
///
/// These have no fixed width. A cutoff is of a row and a column that the client sees, and the length of the rest
/// reveals little more than how many keys a column holds.
fn append_aim_of(plan: &Plan, out: &mut Vec<u8>) {
    for selection in &plan.selections {
        selection.reference.iter().for_each(|reference| codec::append(&reference.found, out));
        selection.limit.iter().for_each(|limit| codec::append(&limit.cutoff, out));
    }
}

/// Reads what `append_aim_of` wrote for a plan with the same fingerprint.
fn take_aim_of(plan: &mut Plan, bytes: &mut &[u8]) -> Result<(), codec::Malformed> {
    for selection in &mut plan.selections {
        if selection.reference.is_some() {
            selection.aim_at(codec::take(bytes)?);
        }
        if let Some(limit) = &mut selection.limit {
            limit.cutoff = codec::take(bytes)?;
        }
    }
    Ok(())
}

impl Stream {
    /// The seal of a frame that ends where the stream now is.
    pub(super) fn seal(&mut self, request: &Request, workbench: &mut Workbench) -> Bytes {
        if !self.is_unverified {
            self.raise_horizon(request.feeds);
            self.find_entangled(request.feeds);
        }
        self.untold = Stamp(0);
        workbench.shelf.put(request.sealer.seal(self, &mut workbench.bytes))
    }

    /// Takes up a token. If it is not good for these queries, the stream is reset instead, and says why. It
    /// then begins only those that `admits` allows. `ids` are all the token's subscriptions, in order, and `queries`
    /// are those of them that can still be planned.
    pub fn resume(
        &mut self,
        sealer: &Sealer,
        frontier: Frontier,
        seal: &[u8],
        ids: &[SubscriptionId],
        mut queries: Vec<(Subscription, Plan)>,
        mut admits: impl FnMut(&Subscription, &Plan) -> bool,
    ) -> Resumed {
        queries.sort_by_key(|(subscription, _)| subscription.id);
        let mut aim = sealer.open(&frontier, seal);
        let is_planned = |id| queries.binary_search_by_key(&id, |(subscription, _)| subscription.id).is_ok();
        aim.as_mut().and_then(|opened| sealer.narrow(opened, ids, is_planned));
        let is_authentic = aim.is_some();
        if is_authentic {
            self.frontier = frontier;
        }
        let mut horizon = 0;
        let aim = aim.filter(|(aim, rest, key)| {
            let is_digest_by = |fingerprint: fn(&TokenKeys, &Plan) -> u64| {
                let words = queries.iter().map(|(it, plan)| (it.id, fingerprint(sealer.keys, plan)));
                aim.queries_digest == sealer.digest(key, words)
            };
            let mut rest = &rest[..];
            let is_for_these = (is_digest_by(TokenKeys::fingerprint)
                || is_digest_by(TokenKeys::earlier_fingerprint))
                && queries.iter_mut().all(|(_, plan)| take_aim_of(plan, &mut rest).is_ok());
            // The seals of earlier releases have no horizon.
            horizon = rest.first_chunk().map_or(u32::MAX, |bytes| u32::from_le_bytes(*bytes));
            self.read_entangled(rest.get(size_of::<u32>()..).unwrap_or_default());
            is_for_these && aim.has_anchors_of(&queries)
        });
        let Some((Aim { anchors, reaches, .. }, ..)) = aim else {
            rare!("gateway: a bad token");
            self.cut.extend(queries.iter().map(|(subscription, _)| subscription.id));
            queries.retain(|(subscription, plan)| admits(subscription, plan));
            queries.into_iter().for_each(|(subscription, plan)| self.start(subscription, plan));
            self.reset(Reset::BadToken);
            return if is_authentic { Resumed::ForOtherQueries } else { Resumed::Forged };
        };
        let reach = |[distance, row]: [[u8; 8]; 2]| {
            (u64::from_le_bytes(distance), RowId::from(u64::from_le_bytes(row)))
        };
        let mut reaches = reaches.into_iter().map(|sealed| sealed.map(reach));
        for (subscription, plan) in queries {
            let reaches = plan
                .selections
                .iter()
                .map(|selection| selection.nearest().and_then(|_| reaches.next()?))
                .collect();
            self.live.push(Query { subscription, plan, reaches, answered: None });
        }
        if Bug::ResumeOffByOne.is_planted() {
            self.frontier = self.frontier.iter().map(|(shard, position)| (shard, position.next())).collect();
        }
        self.anchors = anchors.into_iter().map(Anchor::from).collect();
        if self.live.len() < ids.len() {
            self.drop_unused_anchors();
        }
        (self.may_shrink, self.owes_frame) = (true, true);
        (self.horizon, self.is_unverified) = (horizon, true);
        Resumed::Yes
    }
}

/// What became of a token.
#[derive(PartialEq)]
pub enum Resumed {
    Yes,
    /// A gateway sealed it for this caller, so its positions are true, but the stream is reset.
    ForOtherQueries,
    /// It is corrupt, forged, or of another caller or history. The stream is reset.
    Forged,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_digest_of_queries_takes_the_key_to_compute() {
        let digest = |key, id| {
            let sealer = Sealer {
                keys: &TokenKeys::new(&[key; 16], &[key; 16]),
                history: HistoryId(1),
                caller: Key(1),
            };
            sealer.digest(&sealer.keys.authentication, [(SubscriptionId(id), 7)].into_iter())
        };
        assert_eq!(digest(1, 1), digest(1, 1));
        assert_ne!(digest(1, 1), digest(2, 1));
        assert_ne!(digest(1, 1), digest(1, 2));
    }
}
