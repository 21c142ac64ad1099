//! The part of a resume token that only gateways can read: the *token state*, encrypted and authenticated as a seal.
//!
//! That state holds the queries' fingerprints, their bindings, and the positions of followed rows, which a query may
//! hide. Its authentication tag also covers the history, the caller and the frontier.
//! A gateway therefore believes only what
//! some gateway told this very caller, and a doctored token can neither point a view elsewhere nor crash the code
//! that trusts it.
//!
//! The construction is a synthetic IV, as in RFC 5297: the tag of the plaintext is the IV for AES in counter mode,
//! so gateways need no nonces. The tag is a 64-bit SipHash, because every frame carries one.

use super::binding::{Binding, Target};
use super::follow::{Anchor, Whereabouts};
use super::{Query, Request, Stream, Workbench};
use crate::plan::{Plan, Resolved};
use aes::Aes128;
use aes::cipher::{InnerIvInit, KeyInit, StreamCipher};
use bytes::Bytes;
use ctr::{Ctr128BE, CtrCore};
use serde::{Deserialize, Serialize};
use siphasher::sip::{SipHasher13, SipHasher24};
use smallvec::SmallVec;
use std::hash::Hasher;
use zonedb_model::planted::Bug;
use zonedb_model::{Frontier, Grid, HistoryId, Key, Point, RowId, Seq, ShardId, Stamp, codec, rare};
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
            // The label changes with the layout of the token state, so that no other layout is ever opened.
            authentication: derive(b"authentication 2"),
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
}

/// The plaintext of a seal. Whatever a query can hide has a fixed width, so that the length reveals nothing either.
/// The bits of the entangled shards follow it.
#[derive(Serialize, Deserialize)]
struct TokenState {
    anchors: SmallVec<[SealedAnchor; 1]>,
    /// Each query has its own entry, so that the others can go on if one is no longer in the game.
    queries: SmallVec<[SealedQuery; 4]>,
    horizon: [u8; 4],
}

#[derive(Serialize, Deserialize)]
struct SealedQuery {
    id: SubscriptionId,
    fingerprint: [u8; 8],
    /// What its bindings have beyond what follows from its plan and the anchors.
    bindings: SmallVec<[u8; 24]>,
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
        let queries = stream.live.iter().map(|query| {
            scratch.clear();
            append_bindings(query, scratch);
            let fingerprint = self.keys.fingerprint(&query.plan).to_le_bytes();
            SealedQuery { id: query.subscription.id, fingerprint, bindings: scratch[..].into() }
        });
        let anchors = stream.anchors.iter().map(SealedAnchor::from).collect();
        let state = TokenState { anchors, queries: queries.collect(), horizon: stream.horizon.to_le_bytes() };
        scratch.clear();
        codec::append(&state, scratch);
        stream.append_entangled(scratch);
        let tag = self.tag(&stream.frontier, scratch);
        self.apply_keystream(tag, scratch);
        scratch.extend_from_slice(&tag.to_le_bytes());
        scratch
    }

    /// Whether some gateway made this seal with these keys, for this caller and this frontier.
    pub fn is_authentic(&self, frontier: &Frontier, seal: &[u8]) -> bool {
        self.open(frontier, seal).is_some()
    }

    /// Returns the token state, and what was written after it.
    fn open(&self, frontier: &Frontier, seal: &[u8]) -> Option<(TokenState, Vec<u8>)> {
        let (ciphertext, tag) = seal.split_last_chunk()?;
        let (mut plaintext, tag) = (ciphertext.to_vec(), u64::from_le_bytes(*tag));
        self.apply_keystream(tag, &mut plaintext);
        let mut rest = (tag == self.tag(frontier, &plaintext)).then_some(&plaintext[..])?;
        Some((codec::take(&mut rest).ok()?, rest.to_vec()))
    }

    fn tag(&self, frontier: &Frontier, plaintext: &[u8]) -> u64 {
        let mut hasher = SipHasher24::new_with_key(&self.keys.authentication);
        let entries = frontier.iter().flat_map(|(shard, position)| [shard.0.into(), position.0]);
        [self.history.0, self.caller.0, frontier.len() as u64]
            .into_iter()
            .chain(entries)
            .for_each(|word| hasher.write_u64(word.to_le()));
        hasher.write(plaintext);
        hasher.finish()
    }

    /// The IV includes the caller, so that equal tags of different callers, which a large world does produce, do
    /// not share a keystream. A key has 53 bits, which leaves the low 11 to the block counter.
    fn apply_keystream(&self, tag: u64, bytes: &mut [u8]) {
        let iv = u128::from(tag) << 64 | u128::from(self.caller.0) << 11;
        let core = CtrCore::inner_iv_init(&self.keys.encryption, &iv.to_be_bytes().into());
        Ctr128BE::<&Aes128>::from_core(core).apply_keystream(bytes);
    }
}

/// Appends where a query's nearest K and limits end, and what its columns name.
///
/// The last two have no fixed width. A cutoff is of a row and a column that the client sees, and the length of the rest
/// reveals little more than how many keys a column holds.
fn append_bindings(query: &Query, out: &mut Vec<u8>) {
    for (selection, binding) in query.plan.selections.iter().zip(&query.bindings) {
        if selection.nearest().is_some() {
            let reach = binding.target.region().reach();
            codec::append(&reach.map(|(squared, row)| [squared, row.into()].map(u64::to_le_bytes)), out);
        }
        selection.limit.iter().for_each(|_| codec::append(&binding.cutoff, out));
        binding.named.iter().for_each(|named| codec::append(&**named, out));
    }
}

/// Reads what `append_bindings` wrote for a plan with the same fingerprint. The anchors must have every row that the
/// bindings follow. Only a seal that was forged with a leaked secret could lack one.
fn take_bindings(plan: &Plan, mut bytes: &[u8], anchors: &[Anchor], grid: &Grid) -> Option<Vec<Binding>> {
    let anchor =
        |row| anchors.binary_search_by_key(&row, |anchor| anchor.row).ok().map(|index| anchors[index]);
    let bindings = plan.selections.iter().map(|selection| {
        let (mut reach, mut cutoff, mut named) = (None::<[[u8; 8]; 2]>, None, None::<Resolved>);
        if selection.nearest().is_some() {
            reach = codec::take(&mut bytes).ok()?;
        }
        if selection.limit.is_some() {
            cutoff = codec::take(&mut bytes).ok()?;
        }
        if selection.reference.is_some() {
            named = Some(codec::take(&mut bytes).ok()?);
        }
        let reach =
            reach.map(|it| it.map(u64::from_le_bytes)).map(|[squared, row]| (squared, RowId::from(row)));
        let keys = named.as_ref().map_or(&[][..], |named| &named.keys);
        let target = Target::new(selection, |row| anchor(row)?.point, reach, keys, grid);
        let binding = Binding { target, cutoff, named: named.map(Into::into) };
        let is_whole = binding.anchors(selection).all(|row| anchor(row).is_some());
        is_whole.then_some(binding)
    });
    bindings.collect()
}

impl Stream {
    /// The seal of a frame that ends where the stream now is.
    pub(super) fn seal(&mut self, request: &Request, workbench: &mut Workbench) -> Bytes {
        if !self.is_unverified {
            self.raise_horizon(request.mirrors);
            self.find_entangled(request.mirrors);
        }
        self.unsent_until = Stamp(0);
        workbench.shelf.put(request.sealer.seal(self, &mut workbench.scratch))
    }

    /// Takes up a token. If it is not good for these queries, the stream is reset instead, and says why. It
    /// then begins only those that `admits` allows. `ids` are all the token's subscriptions, in order, and `queries`
    /// are those of them that can still be planned.
    pub fn resume(
        &mut self,
        sealer: &Sealer,
        grid: &Grid,
        (frontier, seal): (Frontier, &[u8]),
        ids: &[SubscriptionId],
        mut queries: Vec<(Subscription, Plan)>,
        mut admits: impl FnMut(&Subscription, &Plan) -> bool,
    ) -> Resumed {
        queries.sort_by_key(|(subscription, _)| subscription.id);
        let opened = sealer.open(&frontier, seal);
        let is_authentic = opened.is_some();
        if is_authentic {
            self.frontier = frontier;
        }
        let taken = opened.and_then(|(state, rest)| {
            let anchors: SmallVec<[Anchor; 1]> = state.anchors.into_iter().map(Anchor::from).collect();
            let is_for_these = state.queries.iter().all(|query| ids.contains(&query.id))
                && queries.is_empty() == state.queries.is_empty();
            let bindings = queries.iter().map(|(subscription, plan)| {
                let fingerprint = sealer.keys.fingerprint(plan).to_le_bytes();
                let sealed = state
                    .queries
                    .iter()
                    .find(|it| (it.id, it.fingerprint) == (subscription.id, fingerprint))?;
                take_bindings(plan, &sealed.bindings, &anchors, grid)
            });
            let bindings = bindings.collect::<Option<Vec<_>>>().filter(|_| is_for_these)?;
            anchors.is_sorted_by_key(|anchor| anchor.row).then_some((anchors, bindings, state.horizon, rest))
        });
        let Some((anchors, bindings, horizon, rest)) = taken else {
            rare!("gateway: a bad token");
            self.cut.extend(queries.iter().map(|(subscription, _)| subscription.id));
            queries.retain(|(subscription, plan)| admits(subscription, plan));
            queries.into_iter().for_each(|(subscription, plan)| self.start(subscription, plan));
            self.reset(Reset::BadToken);
            return if is_authentic { Resumed::ForOtherQueries } else { Resumed::Forged };
        };
        self.read_entangled(&rest);
        for ((subscription, plan), bindings) in queries.into_iter().zip(bindings) {
            self.live.push(Query { subscription, plan, bindings, answered: None });
        }
        if Bug::ResumeOffByOne.is_planted() {
            self.frontier = self.frontier.iter().map(|(shard, position)| (shard, position.next())).collect();
        }
        self.anchors = anchors;
        if self.live.len() < ids.len() {
            self.drop_unused_anchors();
        }
        (self.may_shrink, self.owes_frame) = (true, true);
        (self.horizon, self.is_unverified) = (u32::from_le_bytes(horizon), true);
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
