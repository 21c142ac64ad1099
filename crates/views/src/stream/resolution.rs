//! Shard resolution: which of the shards that a frame has read stay in the stream's next frontier.

use super::Stream;
use super::binding::{Binding, Target};
use super::cut::Cut;
use super::draft::Draft;
use super::follow::{Anchor, Whereabouts};
use super::part::Part;
use super::request::Stop;
use super::wants::Reads;
use crate::Want;
use crate::plan::Selection;
use crate::work::Step;
use smallvec::SmallVec;
use zonedb_format::FeedFilter;
use zonedb_format::log::Transit;
use zonedb_model::planted::Bug;
use zonedb_model::{Frontier, Grid, Place, ShardId, rare};

/// Where the stream will be after a frame.
pub struct Resolution {
    pub frontier: Frontier,
    /// It is `None` if no anchor has changed.
    pub anchors: Option<SmallVec<[Anchor; 1]>>,
    /// Whether the frontier has a shard only for the sake of a row in transit, or of one that is apart from its owner.
    pub may_shrink: bool,
}

impl Resolution {
    /// For a draft whose parts have all been walked.
    pub fn new(stream: &Stream, draft: &Draft, end: &Cut, grid: &Grid) -> Result<Self, Stop> {
        let walks = || draft.parts.iter().flat_map(|part| &part.walks);
        let is_settled = !stream.may_shrink
            && draft.start.len() == draft.end.len()
            && !draft.parts.iter().any(|part| part.is_snapshot)
            && !walks().any(|walk| walk.is_stirred);
        let anchors =
            (!is_settled || walks().any(|walk| walk.has_moved)).then(|| Self::anchors_of(&draft.parts));
        let has_travelled = |new: &[Anchor]| {
            !new.iter().map(|it| it.whereabouts).eq(stream.anchors.iter().map(|it| it.whereabouts))
        };
        let Some(new) = anchors.as_deref().filter(|new| !is_settled || has_travelled(new)) else {
            return Ok(Self { frontier: draft.end.clone(), anchors, may_shrink: false });
        };

        let has_strays = walks().any(|walk| {
            let owner = walk.anchors().find(|anchor| Some(anchor.row) == walk.binding.target.owner());
            owner.is_some_and(|owner| walk.owned.iter().any(|place| owner.whereabouts != *place))
        });
        let sources = if draft.parts.iter().any(|part| part.is_snapshot) { &stream.sources[..] } else { &[] };
        let bindings = draft.parts.iter().flat_map(|part| part.bindings(stream));
        let owned = walks().flat_map(|walk| walk.owned.iter().copied());
        let (shards, has_passing) = needed_shards((bindings, new), (owned, sources), end, grid);
        let may_shrink = has_strays || has_passing;
        let is_whole = |shard: &ShardId| {
            end.get(*shard).is_some_and(|(mirror, _)| mirror.feed_filter == FeedFilter::ALL)
        };
        if !shards.iter().all(is_whole) {
            let reads = Reads::new(draft.parts.iter().flat_map(|part| part.bindings(stream)), new, grid);
            let wants =
                shards.iter().map(|&shard| Want { shard, since: None, feed_filter: reads.filter(shard) });
            let is_missing = |want: &Want| {
                end.get(want.shard).is_none_or(|(it, _)| !it.feed_filter.includes(want.feed_filter))
            };
            let missing: Vec<_> = wants.filter(is_missing).collect();
            if !missing.is_empty() {
                return Err(Stop::Lacks { mirrors: missing, rows: Vec::new() });
            }
        }
        let frontier = shards.iter().map(|shard| (*shard, end.at(*shard).1)).collect();
        Ok(Self { frontier, anchors, may_shrink })
    }

    /// The rows that the parts follow, in order and each once.
    pub fn anchors_of(parts: &[Part]) -> SmallVec<[Anchor; 1]> {
        let mut anchors = SmallVec::<[Anchor; 1]>::new();
        parts.iter().flat_map(|part| &part.walks).flat_map(|walk| walk.anchors()).for_each(|anchor| {
            if anchors.last().is_none_or(|last| last.row != anchor.row) {
                anchors.push(anchor);
            }
        });
        anchors.sort_by_key(|anchor| anchor.row);
        anchors.dedup_by_key(|anchor| anchor.row);
        anchors
    }
}

type Shards = SmallVec<[ShardId; 8]>;

fn tidy(shards: &mut Shards) {
    shards.sort_unstable();
    shards.dedup();
}

/// The shards that the queries touch at the frame's end, in order, and whether some of those are needed only for now.
/// `owned` has the places of rows that may be apart from their owners, and `sources` are those that its snapshots read.
pub(super) fn needed_shards<'s>(
    (bindings, anchors): (impl Iterator<Item = (&'s Selection, &'s Binding)> + Clone, &[Anchor]),
    (owned, sources): (impl Iterator<Item = Whereabouts>, &[ShardId]),
    end: &Cut,
    grid: &Grid,
) -> (Shards, bool) {
    let areas: SmallVec<[_; 4]> =
        bindings.clone().filter_map(|(it, binding)| Some((it, binding.whole_region(it, grid)?))).collect();
    let mut shards: Shards = areas.iter().flat_map(|(_, region)| region.zones(grid)).collect();
    shards.extend(anchors.iter().flat_map(|anchor| anchor.whereabouts.shards(anchor.row, grid)));
    shards.extend(bindings.clone().any(|(_, it)| it.target == Target::Shared).then(|| grid.shared_shard()));
    tidy(&mut shards);
    let lasting = shards.len();

    for place in owned {
        let (Whereabouts::Held(from) | Whereabouts::Moving { from, .. } | Whereabouts::Gone(from)) = place;
        shards.extend([from, place.shard()]);
    }
    for expected in end.iter().flat_map(|(mirror, position)| mirror.expected_at(position)) {
        if bindings.clone().any(|(_, binding)| binding.target.owner() == Some(expected.owner))
            && !Bug::ForgetSourceOfLargeOwner.is_planted()
        {
            rare!("gateway: a shard is kept for the rows of a large owner");
            shards.push(expected.from);
        }
    }
    tidy(&mut shards);
    let is_in_area = |Transit { row, .. }: &Transit| {
        areas.iter().any(|(it, area)| {
            it.reads(row.id) && area.holds(row.id, &row.cells) && it.passes_filters(row.id, &row.cells)
        })
    };
    let is_owned = |Transit { row, .. }: &Transit| {
        let owner = if let Place::With(owner) = row.cells.place() { Some(owner) } else { return false };
        bindings
            .clone()
            .any(|(selection, binding)| selection.reads(row.id) && binding.target.owner() == owner)
    };
    let has_row_in_view = |source: &ShardId| match sources.contains(source) {
        true => end.transits_from(*source).any(|transit| is_in_area(transit) || is_owned(transit)),
        false => end.transits_with(*source, None).any(is_in_area),
    };
    let others = end.frontier.shards().filter(|shard| shards.binary_search(shard).is_err());
    let kept: Shards = others
        .filter(has_row_in_view)
        .inspect(|_| rare!("gateway: a shard is kept for a row in transit"))
        .collect();
    shards.extend(kept);
    tidy(&mut shards);
    end.work.add(Step::Change, 2 * anchors.len() + 4 * shards.len());
    let has_passing = shards.len() > lasting;
    (shards, has_passing)
}
