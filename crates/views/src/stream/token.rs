//! The part of a resume token that only gateways can read: the *token state*, which AES-GCM-SIV makes into a seal.
//!
//! The token state is what changes seldom: the queries' fingerprints, the frontier's shards, where followed rows are,
//! what columns name and where limits end. A frame has a seal only if that has changed, or its horizon has passed.
//! Every frame has a *frontier tag*, a MAC of its positions that takes the place of the seal's last bytes. So a client
//! cannot alter its token's positions, and pair one zone's past with another's present.

use super::binding::{Binding, Target};
use super::follow::{Anchor, Whereabouts};
use super::sealer::{DATED, Sealer, TokenKeys, seal_id};
use super::{Query, Request, Stream, Workbench};
use crate::plan::{Plan, Requirement, Resolved};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use smallvec::SmallVec;
use zonedb_model::planted::Bug;
use zonedb_model::{Frontier, Grid, Point, RowId, ShardId, Stamp, codec, rare};
use zonedb_protocol::{Reset, Subscription, SubscriptionId};

/// A seal's horizon is this many microseconds beyond the latest transaction of its frontier.
pub const SEAL_LASTS: u64 = 1_000_000;
/// No mirror holds this many positions, so a claim of more than this beyond a seal is refused without reading any.
const CLAIM_MAX: u64 = 1 << 30;

/// A seal is good for no frontier with a later transaction than these. The shared shard has its own, since it takes no
/// part in a frame's time. Otherwise either side could take the horizon beyond a loss of transactions in the other.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Horizons {
    zones: Stamp,
    shared: Stamp,
}

impl Horizons {
    pub fn of(self, shard: ShardId, grid: &Grid) -> Stamp {
        if shard == grid.shared_shard() { self.shared } else { self.zones }
    }

    pub fn latest(self) -> Stamp {
        self.zones.max(self.shared)
    }

    fn raise(&mut self, shard: ShardId, grid: &Grid, to: Stamp) {
        let horizon = if shard == grid.shared_shard() { &mut self.shared } else { &mut self.zones };
        *horizon = to.max(*horizon);
    }

    fn union(self, other: Self) -> Self {
        Self { zones: self.zones.max(other.zones), shared: self.shared.max(other.shared) }
    }
}

/// The plaintext of a seal. Whatever a query can hide has a fixed width, so that the length reveals nothing either.
#[derive(Serialize, Deserialize)]
struct TokenState {
    /// That of the sealed frame. A token's has the same shards, and is nowhere earlier.
    frontier: Frontier,
    /// The later of its horizons.
    horizon: Stamp,
    anchors: SmallVec<[SealedAnchor; 1]>,
    /// Each query has its own entry, so that the others can go on if one is no longer in the game.
    queries: SmallVec<[SealedQuery; 4]>,
    /// For each shard of the frontier, whether it is entangled.
    entangled: SmallVec<[bool; 8]>,
}

#[derive(Serialize, Deserialize)]
struct SealedQuery {
    id: SubscriptionId,
    checksum: [u8; 4],
    fingerprint: [u8; 8],
    /// What its bindings have beyond what follows from its plan and the mirrors, and then any `Addendum`.
    bindings: SmallVec<[u8; 24]>,
}

/// What release 0.3 neither writes nor reads of a query. An empty one is left out.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Addendum {
    /// The fingerprint of the plan's meaning, unless that is its definition.
    meaning: Option<[u8; 8]>,
    requirements: Vec<Requirement>,
    /// The seal's, if it has two. Release 0.3 allows the token state no more fields, and any query may go on alone.
    horizons: Option<Horizons>,
}

impl SealedQuery {
    fn new(query: &Query, horizons: Option<Horizons>, keys: &TokenKeys, scratch: &mut Vec<u8>) -> Self {
        let Query { subscription, plan, checksum, .. } = query;
        let [fingerprint, meaning] = keys.fingerprints(plan);
        let meaning = (meaning != fingerprint).then_some(meaning);
        let addendum = Addendum { meaning, requirements: plan.requirements.clone(), horizons };
        scratch.clear();
        append_bindings(query, scratch);
        if addendum != Addendum::default() {
            codec::append(&addendum, scratch);
        }
        Self { id: subscription.id, checksum: *checksum, fingerprint, bindings: scratch[..].into() }
    }

    /// Returns the query's bindings and gives `plan` its requirements, unless that plan means something else.
    /// It also sets `horizons`, if it has them.
    fn resume(
        &self,
        plan: &mut Plan,
        keys: &TokenKeys,
        anchors: &[Anchor],
        grid: &Grid,
        horizons: &mut Horizons,
    ) -> Option<Vec<Binding>> {
        let mut bytes = &self.bindings[..];
        let bindings = take_bindings(plan, &mut bytes, anchors, grid)?;
        let addendum = if bytes.is_empty() { Addendum::default() } else { codec::decode(bytes).ok()? };
        *horizons = addendum.horizons.unwrap_or(*horizons);
        let [fingerprint, meaning] = keys.fingerprints(plan);
        (self.fingerprint == fingerprint || addendum.meaning.unwrap_or(self.fingerprint) == meaning).then(
            || {
                let sealed = Some(addendum.requirements).filter(|it| !it.is_empty());
                let requirements = sealed.unwrap_or_else(|| plan.least_requirements.clone());
                if requirements != plan.requirements {
                    plan.require(requirements, &keys.secret);
                }
                bindings
            },
        )
    }
}

#[derive(Serialize, Deserialize)]
struct SealedAnchor {
    row: RowId,
    whereabouts: Whereabouts,
    /// The row may have moved since. This only tells the next gateway which part of a zone to mirror first.
    point: [[u8; 4]; 2],
}

/// Stands for a row that has no position. It is outside every world.
const NO_POINT: Point = Point { x: -1, y: -1 };

impl From<&Anchor> for SealedAnchor {
    fn from(&Anchor { row, whereabouts, point }: &Anchor) -> Self {
        let Point { x, y } = point.unwrap_or(NO_POINT);
        Self { row, whereabouts, point: [x, y].map(i32::to_le_bytes) }
    }
}

impl From<&SealedAnchor> for Anchor {
    fn from(&SealedAnchor { row, whereabouts, point }: &SealedAnchor) -> Self {
        let [x, y] = point.map(i32::from_le_bytes);
        Self { row, whereabouts, point: Some(Point { x, y }).filter(|point| *point != NO_POINT) }
    }
}

/// A token whose seal some gateway made for this caller, and whose frontier may follow from that seal.
pub struct OpenedToken<'a> {
    state: TokenState,
    /// The subscriptions that the token may lack. If there are any, they follow the token state. Release 0.3 could not read
    /// that, but no result is dropped while it runs.
    maybe_forgotten: Vec<SubscriptionId>,
    is_dated: bool,
    frontier: Frontier,
    keys: &'a TokenKeys,
}

impl OpenedToken<'_> {
    /// Whether it was sealed for this subscription, with this query and these arguments.
    pub fn is_for(&self, subscription: &Subscription) -> bool {
        self.state.queries.iter().any(|it| it.id == subscription.id && it.checksum == checksum(subscription))
    }
}

/// It needs no key, since a client that finds a collision only gets a snapshot.
pub(super) fn checksum(subscription: &Subscription) -> [u8; 4] {
    (SipHasher13::new().hash(&codec::encode(subscription)) as u32).to_le_bytes()
}

impl<'a> Sealer<'a> {
    pub fn open(&self, frontier: &Frontier, seal: &[u8]) -> Option<OpenedToken<'a>> {
        let mut rest = &self.decrypt(frontier, seal)?[..];
        let state: TokenState = codec::take(&mut rest).ok()?;
        let maybe_forgotten = if rest.is_empty() { Vec::new() } else { codec::decode(rest).ok()? };
        let follows = frontier.shards().eq(state.frontier.shards())
            && frontier
                .iter()
                .zip(state.frontier.iter())
                .all(|((_, claimed), (_, sealed))| (sealed.0..sealed.0 + CLAIM_MAX).contains(&claimed.0));
        follows.then(|| OpenedToken {
            state,
            maybe_forgotten,
            is_dated: seal[0] == DATED,
            frontier: frontier.clone(),
            keys: self.keys,
        })
    }
}

/// Appends where a query's limits end, and what its columns name.
///
/// Neither has a fixed width. A cutoff is of a row and a column that the client sees, and the length of the rest
/// reveals little more than how many keys a column holds.
fn append_bindings(query: &Query, out: &mut Vec<u8>) {
    for (selection, binding) in query.plan.selections.iter().zip(&query.bindings) {
        selection.limit.iter().for_each(|_| codec::append(&binding.cutoff, out));
        binding.named.iter().for_each(|named| codec::append(&**named, out));
    }
}

/// Reads what `append_bindings` wrote, if it was for the same plan. The anchors must have every row that the
/// bindings follow. Only a seal that was forged with a leaked secret could lack one.
fn take_bindings(plan: &Plan, bytes: &mut &[u8], anchors: &[Anchor], grid: &Grid) -> Option<Vec<Binding>> {
    let anchor =
        |row| anchors.binary_search_by_key(&row, |anchor| anchor.row).ok().map(|index| anchors[index]);
    let bindings = plan.selections.iter().map(|selection| {
        let (mut cutoff, mut named) = (None, None::<Resolved>);
        if selection.limit.is_some() {
            cutoff = codec::take(bytes).ok()?;
        }
        if selection.reference.is_some() {
            named = Some(codec::take(bytes).ok()?);
        }
        let keys = named.as_ref().map_or(&[][..], |named| &named.keys);
        let target = Target::new(selection, |row| anchor(row)?.point, None, keys, grid);
        let binding = Binding { target, cutoff, named: named.map(Into::into) };
        let is_whole = binding.anchors(selection).all(|row| anchor(row).is_some());
        is_whole.then_some(binding)
    });
    bindings.collect()
}

impl Stream {
    /// The `seal` of a frame that ends where the stream now is: a frontier tag, or a whole seal.
    #[inline]
    pub(super) fn seal(&mut self, request: &Request, workbench: &mut Workbench) -> Bytes {
        let (Request { mirrors, sealer, .. }, out) = (request, &mut workbench.scratch);
        let (grid, mut renewed) = (mirrors.grid(), None::<Horizons>);
        let (mut is_certain, mut has_passed) = (true, false);
        for (shard, position) in self.frontier.iter().filter(|_| !self.is_unverified) {
            let history =
                mirrors.mirror(shard).filter(|_| !self.unchecked.contains(&shard)).map(|it| &it.history);
            let history = history.filter(|it| (it.oldest()..=it.head()).contains(&position));
            if let Some(stamp) = history.map(|it| it.highest_stamp_at(position)) {
                renewed.get_or_insert_default().raise(shard, grid, Stamp(stamp.0 + SEAL_LASTS));
                has_passed |= stamp > self.horizons.of(shard, grid);
            }
            is_certain &= history.is_some_and(|it| it.before_blanks(position) == position);
        }
        if renewed.is_some() {
            self.find_entangled(*mirrors);
        }
        out.clear();
        if self.sealed_with != Some(sealer.keys.id) || has_passed {
            self.is_dated = is_certain && renewed.is_some();
            let renewed = renewed.unwrap_or_default();
            self.horizons = if self.is_dated { renewed } else { renewed.union(self.horizons) };
            let state = self.token_state(sealer.keys, out);
            match Vec::from_iter(self.maybe_forgotten.iter().filter(|id| self.is_live(**id))) {
                none if none.is_empty() => sealer.encrypt(&state, self.is_dated, out),
                maybe_forgotten => sealer.encrypt(&(state, maybe_forgotten), self.is_dated, out),
            }
            self.sealed_with = Some(sealer.keys.id);
            self.seal_id = seal_id(out).expect("a seal ends with the cipher's tag");
        }
        out.extend(sealer.keys.tag_frontier(self.seal_id, &self.frontier).to_le_bytes());
        workbench.shelf.put(out)
    }

    /// Call it when the token state changes. The next frame then has a whole seal.
    pub(super) fn outdate_seal(&mut self) {
        self.sealed_with = None;
    }

    fn token_state(&self, keys: &TokenKeys, scratch: &mut Vec<u8>) -> TokenState {
        let horizons = Some(self.horizons).filter(|it| it.zones.min(it.shared) > Stamp(0));
        let queries = self.live.iter().map(|query| SealedQuery::new(query, horizons, keys, scratch));
        TokenState {
            frontier: self.frontier.clone(),
            horizon: self.horizons.latest(),
            anchors: self.anchors.iter().map(SealedAnchor::from).collect(),
            queries: queries.collect(),
            entangled: self.frontier.shards().map(|it| self.entangled.binary_search(&it).is_ok()).collect(),
        }
    }

    /// Takes up a token, which is `None` if it could not be opened. If it is not good for these queries, the stream is
    /// reset instead, and says why. A query that the game has redefined may get a snapshot by itself. Only those that `admits`
    /// allows get one. `ids` are all the token's subscriptions, in order, and `queries` are those of them that can still be planned.
    pub fn resume(
        &mut self,
        token: Option<OpenedToken>,
        grid: &Grid,
        ids: &[SubscriptionId],
        mut queries: Vec<(Subscription, Plan)>,
        mut admits: impl FnMut(&Subscription, &Plan) -> bool,
    ) -> Resumed {
        queries.sort_by_key(|(subscription, _)| subscription.id);
        let is_authentic = token.is_some();
        let taken = token.and_then(|OpenedToken { state, maybe_forgotten, is_dated, frontier, keys }| {
            (self.frontier, self.is_dated, self.maybe_forgotten) = (frontier, is_dated, maybe_forgotten);
            self.horizons = Horizons { zones: state.horizon, shared: state.horizon };
            let anchors: SmallVec<[Anchor; 1]> = state.anchors.iter().map(Anchor::from).collect();
            let is_accounted_for = |id| ids.contains(&id) || self.maybe_forgotten.contains(&id);
            let is_for_these = state.queries.iter().all(|query| is_accounted_for(query.id))
                && (ids.is_empty() || !state.queries.is_empty());
            let bindings = queries.iter_mut().map(|(subscription, plan)| {
                let sealed = state.queries.iter().find(|it| it.id == subscription.id)?;
                let bindings = sealed.resume(plan, keys, &anchors, grid, &mut self.horizons);
                let may_be_replaced = self.takes_partial_resets && sealed.checksum == checksum(subscription);
                (bindings.is_some() || may_be_replaced).then_some(bindings)
            });
            let bindings = bindings.collect::<Option<Vec<_>>>().filter(|_| is_for_these)?;
            anchors.is_sorted_by_key(|anchor| anchor.row).then_some((anchors, bindings, state))
        });
        let Some((anchors, bindings, state)) = taken else {
            rare!("gateway: a bad token");
            self.horizons = Horizons::default();
            self.cut.extend(queries.iter().map(|(subscription, _)| subscription.id));
            queries.retain(|(subscription, plan)| admits(subscription, plan));
            queries.into_iter().for_each(|(subscription, plan)| self.start(subscription, plan));
            self.reset(Reset::BadToken);
            return if is_authentic { Resumed::ForOtherQueries } else { Resumed::Forged };
        };
        let shards = self.frontier.shards().zip(state.entangled);
        self.entangled = shards.filter_map(|(shard, is_entangled)| is_entangled.then_some(shard)).collect();
        for ((subscription, plan), bindings) in queries.into_iter().zip(bindings) {
            if let Some(bindings) = bindings {
                self.live.push(Query::new(subscription, plan, bindings));
            } else if admits(&subscription, &plan) {
                rare!("gateway: a token has a query that has been redefined");
                self.cut.push(subscription.id);
                self.start(subscription, plan);
            }
        }
        if Bug::ResumeOffByOne.is_planted() {
            self.frontier = self.frontier.iter().map(|(shard, position)| (shard, position.next())).collect();
        }
        self.anchors = anchors;
        if self.live.len() < state.queries.len() {
            self.drop_unused_anchors();
        }
        (self.may_shrink, self.owes_frame) = (true, true);
        (self.is_unverified, self.unchecked) = (true, self.frontier.shards().collect());
        Resumed::Yes
    }
}

/// What became of a token.
#[derive(PartialEq)]
pub enum Resumed {
    Yes,
    /// A gateway sealed it for this caller, so its positions are those of this history, but the stream is reset.
    ForOtherQueries,
    /// It is corrupt, forged, or of another caller or history. The stream is reset.
    Forged,
}
