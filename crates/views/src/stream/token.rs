//! The part of a resume token that only gateways can read: the *token state*, which AES-GCM-SIV makes into a seal.
//!
//! The token state is what changes seldom: the queries' fingerprints, the frontier's shards, where followed rows are,
//! what columns name and where limits end. A frame has a seal only if that has changed, or its horizon has passed.
//! Every frame has a *frontier tag*, a MAC of its positions that takes the place of the seal's last bytes. So a client
//! cannot alter its token's positions, and pair one zone's past with another's present.

use super::binding::{Binding, Target};
use super::follow::{Anchor, Whereabouts};
use super::live::LiveQueries;
use super::sealer::{Sealer, TokenKeys};
use super::{Query, Request, Stream, Workbench};
use crate::mirror::{PLANE, Room, Spot};
use crate::plan::{Plan, Requirement, Resolved};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zonedb_model::order::Rank;
use zonedb_model::planted::Bug;
use zonedb_model::{Frontier, Grid, Point, RowId, ShardId, Stamp, codec, rare};
use zonedb_protocol::{Reset, Subscription, SubscriptionId};

/// A seal's horizon is this many microseconds beyond the latest transaction of its frontier.
pub const SEAL_LASTS: u64 = 1_000_000;
/// This follows the bindings of a listener.
const LISTENER: u8 = 1;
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

    /// Whether either side is later than the other's.
    #[inline(always)]
    pub fn passes(self, other: Self) -> bool {
        (self.zones > other.zones) | (self.shared > other.shared)
    }

    pub fn raise(&mut self, shard: ShardId, grid: &Grid, to: Stamp) {
        let horizon = if shard == grid.shared_shard() { &mut self.shared } else { &mut self.zones };
        *horizon = to.max(*horizon);
    }

    /// A seal that has only one horizon has it for both sides.
    fn completed(self) -> Self {
        let latest = self.latest();
        if self.zones.min(self.shared) > Stamp(0) { self } else { Self { zones: latest, shared: latest } }
    }

    fn union(self, other: Self) -> Self {
        Self { zones: self.zones.max(other.zones), shared: self.shared.max(other.shared) }
    }
}

/// The plaintext of a seal. Whatever a query can hide has a fixed width, so that the length reveals nothing either.
/// [`ShardState::seal`] writes it, and then any [`Sealer::date`].
#[derive(Deserialize)]
struct TokenState {
    /// That of the sealed frame. A token's has the same shards, and is nowhere earlier.
    frontier: Frontier,
    horizons: Horizons,
    /// The frontier's latest transaction is exactly `SEAL_LASTS` before the later horizon.
    is_dated: bool,
    anchors: SmallVec<[SealedAnchor; 1]>,
    /// Each query has its own entry, so that the others can go on if one is no longer in the game.
    queries: SmallVec<[SealedQuery; 4]>,
    /// For each shard of the frontier, whether it is entangled.
    entangled: SmallVec<[bool; 8]>,
    /// The subscriptions that the token may lack.
    maybe_forgotten: Vec<SubscriptionId>,
}

/// The encoded `queries` and `maybe_forgotten` of a token state. They last from one seal to the next.
pub struct QueryState {
    bytes: Box<[u8]>,
    /// Where the second begins.
    split: usize,
}

/// The rest of a token state.
pub struct ShardState<'a> {
    pub frontier: &'a Frontier,
    pub horizons: Horizons,
    pub is_dated: bool,
    pub anchors: &'a [Anchor],
    pub entangled: SmallVec<[bool; 8]>,
}

impl ShardState<'_> {
    /// Returns the seal's id, and the seal with its frontier tag.
    pub fn seal(&self, QueryState { bytes, split }: &QueryState, sealer: &Sealer) -> (u64, Vec<u8>) {
        let anchors: SmallVec<[_; 1]> = self.anchors.iter().map(SealedAnchor::from).collect();
        let mut state = Vec::with_capacity(bytes.len() + 128);
        codec::append(&(self.frontier, self.horizons, self.is_dated, anchors), &mut state);
        state.extend_from_slice(&bytes[..*split]);
        codec::append(&self.entangled, &mut state);
        state.extend_from_slice(&bytes[*split..]);
        sealer.date.into_iter().for_each(|date| state.extend(date.to_le_bytes()));
        sealer.seal(self.frontier, state)
    }
}

#[derive(Serialize, Deserialize)]
struct SealedQuery {
    id: SubscriptionId,
    checksum: [u8; 8],
    fingerprint: [u8; 8],
    requirements: Vec<Requirement>,
    /// What its bindings have beyond what follows from its plan and the mirrors.
    bindings: SmallVec<[u8; 24]>,
}

impl SealedQuery {
    fn new(query: &Query, keys: &TokenKeys, scratch: &mut Vec<u8>) -> Self {
        let Query { subscription, plan, .. } = query;
        let checksum = keys.checksum(subscription, scratch);
        scratch.clear();
        append_bindings(query, scratch);
        scratch.extend(query.is_listener.then_some(LISTENER));
        Self {
            id: subscription.id,
            checksum,
            fingerprint: keys.fingerprint(plan),
            requirements: plan.requirements.clone(),
            bindings: scratch[..].into(),
        }
    }

    fn is_for(&self, subscription: &Subscription, keys: &TokenKeys) -> bool {
        self.id == subscription.id && self.checksum == keys.checksum(subscription, &mut Vec::new())
    }

    /// Returns the query's bindings and whether it is a listener, and gives `plan` its requirements, unless that plan
    /// means something else.
    fn resume(
        &self,
        plan: &mut Plan,
        keys: &TokenKeys,
        anchors: &[Anchor],
        grid: &Grid,
    ) -> Option<(Vec<Binding>, bool)> {
        let mut bytes = &self.bindings[..];
        let bindings = take_bindings(plan, &mut bytes, anchors, grid)?;
        if !matches!(bytes, [] | [LISTENER]) || self.fingerprint != keys.fingerprint(plan) {
            return None;
        }
        let requirements =
            if self.requirements.is_empty() { &plan.least_requirements } else { &self.requirements };
        if *requirements != plan.requirements {
            plan.require(requirements.clone(), &keys.secret);
        }
        Some((bindings, bytes == [LISTENER]))
    }
}

#[derive(Serialize, Deserialize)]
struct SealedAnchor {
    row: RowId,
    whereabouts: Whereabouts,
    /// The row may have moved since. This only tells the next gateway which part of a zone to mirror first.
    /// For a row in a room, it stands for that room instead.
    point: [[u8; 4]; 2],
}

/// Stands for a row that has no position. It is outside every world.
const NO_POINT: Point = Point { x: -1, y: -1 };

impl From<&Anchor> for SealedAnchor {
    fn from(&Anchor { row, whereabouts, point, room }: &Anchor) -> Self {
        let Point { x, y } = room.map(|room| Spot::with(room.id()).point()).or(point).unwrap_or(NO_POINT);
        Self { row, whereabouts, point: [x, y].map(i32::to_le_bytes) }
    }
}

impl From<&SealedAnchor> for Anchor {
    fn from(&SealedAnchor { row, whereabouts, point }: &SealedAnchor) -> Self {
        let [x, y] = point.map(i32::from_le_bytes);
        let room = Spot::at(Point { x, y }).owner().map(Room::new);
        let point = if room.is_some() {
            Some(PLANE.min)
        } else {
            Some(Point { x, y }).filter(|it| it.x >= 0 && it.y >= 0)
        };
        Self { row, whereabouts, point, room }
    }
}

/// A token whose seal some gateway made for this caller, and whose frontier may follow from that seal.
pub struct OpenedToken<'a> {
    state: TokenState,
    frontier: Frontier,
    keys: &'a TokenKeys,
    /// The [`Sealer::date`] with which it was sealed.
    pub date: Option<u32>,
}

impl OpenedToken<'_> {
    /// No transaction of its frontier is later than this, and the latest is mostly within a second of it.
    pub fn horizon(&self) -> Stamp {
        self.state.horizons.latest()
    }

    /// Whether it was sealed for this subscription, with this query and these arguments.
    pub fn is_for(&self, subscription: &Subscription) -> bool {
        self.state.queries.iter().any(|it| it.is_for(subscription, self.keys))
    }
}

impl<'a> Sealer<'a> {
    pub fn open(&self, frontier: &Frontier, seal: &[u8]) -> Option<OpenedToken<'a>> {
        let mut plaintext = &self.decrypt(frontier, seal)?[..];
        let state: TokenState = codec::take(&mut plaintext).ok()?;
        let date =
            if plaintext.is_empty() { None } else { Some(u32::from_le_bytes(plaintext.try_into().ok()?)) };
        let follows = frontier.shards().eq(state.frontier.shards())
            && frontier
                .iter()
                .zip(state.frontier.iter())
                .all(|((_, claimed), (_, sealed))| (sealed.0..sealed.0 + CLAIM_MAX).contains(&claimed.0));
        follows.then(|| OpenedToken { state, frontier: frontier.clone(), keys: self.keys, date })
    }
}

/// Where a limit ends. Release 0.5 knows only the first two variants, and orders long strings by their beginnings.
/// So a result that ends at a long string gets a snapshot if it passes between that release and this one.
#[derive(Serialize, Deserialize)]
enum SealedCutoff<R> {
    NotFull,
    At(R),
    AtLongText(R),
}

impl<'r> From<Option<&'r Rank>> for SealedCutoff<&'r Rank> {
    fn from(cutoff: Option<&'r Rank>) -> Self {
        cutoff.map_or(
            Self::NotFull,
            |it| if it.is_of_long_text() { Self::AtLongText(it) } else { Self::At(it) },
        )
    }
}

impl SealedCutoff<Rank> {
    /// The outer `None` says that the result was ordered in the other way.
    fn open(self) -> Option<Option<Rank>> {
        match self {
            Self::NotFull => Some(None),
            Self::At(rank) if rank.is_of_long_text() => None,
            Self::At(rank) | Self::AtLongText(rank) => Some(Some(rank)),
        }
    }
}

/// Appends where a query's limits end, and what its columns name.
///
/// Neither has a fixed width. A cutoff is of a row and a column that the client sees, and the length of the rest
/// reveals little more than how many keys a column holds.
fn append_bindings(query: &Query, out: &mut Vec<u8>) {
    for (selection, binding) in query.plan.selections.iter().zip(&query.bindings) {
        selection.limit.iter().for_each(|_| codec::append(&SealedCutoff::from(binding.cutoff.as_ref()), out));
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
            cutoff = codec::take::<SealedCutoff<Rank>>(bytes).ok()?.open()?;
        }
        if selection.reads_columns() {
            let sealed: Resolved = codec::take(bytes).ok()?;
            named = Some(Resolved { aimed: selection.aimed(&sealed.keys, Vec::new()), ..sealed });
        }
        let aimed = named.as_ref().and_then(|named| named.aimed.as_deref()).unwrap_or(selection);
        let keys = named.as_ref().map_or(&[][..], |named| &named.keys);
        let target = Target::new(aimed, |row| anchor(row)?.site(), None, keys, grid);
        let binding = Binding { target, cutoff, named: named.map(Into::into) };
        let is_whole = binding.anchors(selection).all(|row| anchor(row).is_some());
        is_whole.then_some(binding)
    });
    bindings.collect()
}

/// What a stream remembers of the last seal that its client was sent.
#[derive(Default)]
pub(super) struct LastSeal {
    /// The horizons that it was made with.
    pub(super) horizons: Horizons,
    /// The sealed frontier's latest transaction was exactly `SEAL_LASTS` before the later one.
    pub(super) is_dated: bool,
    /// The id of the keys that made it, once there is one.
    issued_with: Option<u32>,
    /// The same, unless the token state has changed since.
    pub(super) sealed_with: Option<u32>,
    /// A part of that state, if the stream has been parked since. It is unset with `sealed_with`.
    pub(super) query_state: Option<QueryState>,
    /// Frontier tags refer to the seal by this.
    pub(super) id: u64,
    /// The shards of the frontier that the stream could not leave without reading them.
    pub(super) entangled: SmallVec<[ShardId; 4]>,
}

impl LastSeal {
    /// Call it when the token state changes. The next frame then has a whole seal.
    pub(super) fn outdate(&mut self) {
        (self.sealed_with, self.query_state) = (None, None);
    }
}

impl LiveQueries {
    pub(super) fn encode(&self, maybe_forgotten: &[SubscriptionId], keys: &TokenKeys) -> QueryState {
        let (mut bytes, mut scratch) = (Vec::with_capacity(128), Vec::with_capacity(64));
        let queries: SmallVec<[_; 4]> =
            self.iter().map(|it| SealedQuery::new(it, keys, &mut scratch)).collect();
        codec::append(&queries, &mut bytes);
        let split = bytes.len();
        codec::append(&Vec::from_iter(maybe_forgotten.iter().filter(|id| self.has(**id))), &mut bytes);
        QueryState { bytes: bytes[..].into(), split }
    }
}

/// Has a stream owe a frame if its client's token is sealed with other keys, which the gateways may soon no longer have.
pub fn renew_seal(stream: &mut Stream, keys: &TokenKeys) {
    stream.owes_frame |= stream.last_seal.issued_with.is_some_and(|id| id != keys.id);
}

/// The id that a stream's seal had at the last look, if its client had results.
#[derive(Default)]
pub struct SealWatch(Option<u64>);

impl SealWatch {
    /// If the stream still has that seal, it will make a frame with a new one, even if nothing has changed.
    pub fn renew_if_unchanged(&mut self, stream: &mut Stream) {
        let LastSeal { id, issued_with, .. } = stream.last_seal;
        let present = (issued_with.is_some() && !stream.frontier.is_empty()).then_some(id);
        if std::mem::replace(&mut self.0, present) == present && present.is_some() {
            rare!("gateway: a quiet stream's seal is renewed");
            stream.last_seal.outdate();
            stream.owes_frame = true;
        }
    }
}

impl Stream {
    /// The `seal` of a frame that ends where the stream now is: a frontier tag, or a whole seal.
    #[inline]
    pub fn seal(&mut self, request: &Request, workbench: &mut Workbench) -> Bytes {
        let Request { mirrors, sealer, .. } = request;
        let (grid, mut renewed) = (mirrors.grid(), None::<Horizons>);
        let (mut is_certain, mut has_passed) = (true, false);
        for (shard, position) in self.frontier.iter().filter(|_| !self.is_unverified) {
            let history =
                mirrors.mirror(shard).filter(|_| !self.unchecked.contains(&shard)).map(|it| &it.history);
            let history = history.filter(|it| (it.oldest()..=it.head()).contains(&position));
            if let Some(stamp) = history.map(|it| it.stamp_at(position)) {
                renewed.get_or_insert_default().raise(shard, grid, Stamp(stamp.0 + SEAL_LASTS));
                has_passed |= stamp > self.last_seal.horizons.of(shard, grid);
            }
            is_certain &= history.is_some();
        }
        if renewed.is_some() {
            self.find_entangled(*mirrors);
        }
        if self.last_seal.sealed_with == Some(sealer.keys.id) && !has_passed {
            return workbench
                .shelf
                .put(&sealer.keys.tag_frontier(self.last_seal.id, &self.frontier).to_le_bytes());
        }
        self.last_seal.outdate();
        self.last_seal.is_dated = is_certain && renewed.is_some();
        let renewed = renewed.unwrap_or_default();
        self.last_seal.horizons =
            if self.last_seal.is_dated { renewed } else { renewed.union(self.last_seal.horizons) };
        let state = ShardState {
            frontier: &self.frontier,
            horizons: self.last_seal.horizons,
            is_dated: self.last_seal.is_dated,
            anchors: &self.anchors,
            entangled: self
                .frontier
                .shards()
                .map(|it| self.last_seal.entangled.binary_search(&it).is_ok())
                .collect(),
        };
        let (id, seal) = state.seal(&self.live.encode(&self.maybe_forgotten, sealer.keys), sealer);
        (self.last_seal.id, self.last_seal.sealed_with) = (id, Some(sealer.keys.id));
        self.last_seal.issued_with = self.last_seal.sealed_with;
        seal.into()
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
        let taken = token.and_then(|OpenedToken { mut state, frontier, keys, .. }| {
            (self.frontier, self.last_seal.is_dated) = (frontier, state.is_dated);
            (self.last_seal.horizons, self.maybe_forgotten) =
                (state.horizons.completed(), std::mem::take(&mut state.maybe_forgotten));
            let anchors: SmallVec<[Anchor; 1]> = state.anchors.iter().map(Anchor::from).collect();
            let is_accounted_for = |id| ids.contains(&id) || self.maybe_forgotten.contains(&id);
            let is_for_these = state.queries.iter().all(|query| is_accounted_for(query.id))
                && (ids.is_empty() || !state.queries.is_empty());
            let bindings = queries.iter_mut().map(|(subscription, plan)| {
                let sealed = state.queries.iter().find(|it| it.id == subscription.id)?;
                let bindings = sealed.resume(plan, keys, &anchors, grid);
                let bindings =
                    bindings.filter(|(_, is_listener)| !is_listener || self.takes_events_without_rows);
                let may_be_replaced = self.takes_partial_resets && sealed.is_for(subscription, keys);
                (bindings.is_some() || may_be_replaced).then_some(bindings)
            });
            let bindings = bindings.collect::<Option<Vec<_>>>().filter(|_| is_for_these)?;
            anchors.is_sorted_by_key(|anchor| anchor.row).then_some((anchors, bindings, state))
        });
        let Some((anchors, bindings, state)) = taken else {
            rare!("gateway: a bad token");
            self.last_seal.horizons = Horizons::default();
            self.cut.extend(queries.iter().map(|(subscription, _)| subscription.id));
            queries.retain(|(subscription, plan)| admits(subscription, plan));
            queries.into_iter().for_each(|(subscription, plan)| self.start(subscription, plan));
            self.reset(Reset::BadToken);
            return if is_authentic { Resumed::ForOtherQueries } else { Resumed::Forged };
        };
        let shards = self.frontier.shards().zip(state.entangled);
        self.last_seal.entangled =
            shards.filter_map(|(shard, is_entangled)| is_entangled.then_some(shard)).collect();
        for ((subscription, plan), bindings) in queries.into_iter().zip(bindings) {
            if let Some((bindings, is_listener)) = bindings {
                if is_listener {
                    if !admits(&subscription, &plan) {
                        continue;
                    }
                    self.start(subscription.clone(), plan.clone());
                }
                self.live.push(Query { is_listener, ..Query::new(subscription, plan, bindings) });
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

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::Value;
    use zonedb_model::order::SortKey;

    /// Release 0.5 seals an `Option<Rank>`.
    #[test]
    fn only_a_cutoff_that_both_releases_read_alike_passes_between_them() {
        let key = SortKey { column: None, descending: true };
        for (length, passes) in [(63, true), (64, false), (60_000, false)] {
            let cutoff = Some(key.rank_of_value(&Value::Text("x".repeat(length)), RowId::default()));
            let open = |bytes: &[u8]| codec::decode::<SealedCutoff<Rank>>(bytes).unwrap().open();
            let sealed = codec::encode(&SealedCutoff::from(cutoff.as_ref()));
            assert_eq!(open(&sealed), Some(cutoff.clone()));
            assert_eq!(codec::decode::<Option<Rank>>(&sealed).ok(), passes.then(|| cutoff.clone()));
            assert_eq!(open(&codec::encode(&cutoff)), passes.then_some(cutoff));
        }
    }
}
