//! All the timelines in one store, and how they read as one backup.
//!
//! A copy of a world's folders has the world's cluster id, but never its timeline. An agent writes only under its own, so it
//! cannot displace another's moments. A timeline *follows* an earlier one if it descends from it, and began with every
//! transaction that is stored of it. Times would not show that, because a copy may run while its original is down. The earlier
//! one must also have ended by then, because a copy of a running world lacks no transaction for as long as that is idle.
//!
//! A shard's disk may be away when a timeline begins, and come back whole. An agent then finds the last stored transaction in
//! the shard's log, and records that the timeline continues the earlier one all the same. Until the new timeline has any log
//! of that shard, it contradicts nothing, and follows the earlier one without that proof.

use crate::branches::{add_branches, listed_ids, trunk_of};
use crate::horizon::back;
use crate::restore::in_gap;
use crate::{Backup, Error, Restored, Result, Store, Target, Verified, show_time};
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_format::backup::objects::{self, Catalog, Landmark, Limit, Lineage, Segment};
use zonedb_format::backup::{TimelineStart, Tip};
use zonedb_format::command::Command;
use zonedb_format::map::Issuers;
use zonedb_model::{HistoryId, ShardId, Stamp, TimelineId, Timestamp};

/// Two agents' clocks may differ by this much, or by the length of a gap if that is more.
const CLOCKS_DIFFER: Duration = Duration::from_secs(10);

/// A store's timelines as they were when it was opened, of which one has been chosen.
pub struct Location<'a> {
    pub(crate) store: &'a dyn Store,
    /// The chosen timeline and those that it follows, newest first.
    pub(crate) chain: Vec<Timeline<'a>>,
    /// Those of other worlds with the same past, and those that came after the chosen one.
    pub(crate) others: Vec<Timeline<'a>>,
}

pub(crate) struct Timeline<'a> {
    pub backup: Backup<'a>,
    pub lineage: Lineage,
    pub catalog: Option<Catalog>,
    /// No moment of it has a later transaction.
    last_stamp: Stamp,
    /// The same by shard.
    limits: Vec<Limit>,
    /// The timelines that had begun well before its last moment, so that they cannot have come after it.
    outlasted: Vec<TimelineId>,
    /// The timelines whose worlds have been seen to have all that is stored of it.
    continued_by: Vec<TimelineId>,
    /// The same for single shards.
    shards_continued_by: BTreeSet<(TimelineId, usize)>,
    /// For each start in its lineage since the last whole moment: the shards of which some log has been stored since.
    active: BTreeMap<TimelineId, BTreeSet<usize>>,
}

/// An ancestor of the chosen timeline, whose last transactions were not seen in the logs at some start since.
pub struct Doubt {
    earlier: TimelineId,
    last_stamp: Stamp,
    /// Set if it is about one shard, of several that are in doubt.
    only: Option<usize>,
    /// The last stored transaction of each shard in doubt.
    pub tips: Vec<(ShardId, Tip)>,
}

impl<'a> Timeline<'a> {
    fn all(store: &'a dyn Store) -> Result<Vec<Self>> {
        let mut all = Vec::new();
        for id in listed_ids(store)?.into_iter().chain([TimelineId::NONE]) {
            let Some(backup) = Backup::find(store, id)? else { continue };
            let (lineage, catalog) = (backup.read(objects::LINEAGE)?.ok(), backup.catalog()?);
            let newest = catalog.as_ref().and_then(|it| it.newest);
            let limits = backup.newest_passing(newest, |it| Ok(backup.segment(it.segment)?.limits))?;
            // Format 1 has no limits, so nothing is known to follow it.
            let last_stamp = limits
                .as_ref()
                .map_or(Stamp(0), |all| all.iter().map(|it| it.stamp).max().unwrap_or(Stamp(u64::MAX)));
            if lineage.is_some() || backup.last.is_some() {
                let (lineage, limits) = (lineage.unwrap_or_default(), limits.unwrap_or_default());
                let (outlasted, continued_by, shards_continued_by, active) = Default::default();
                all.push(Self {
                    backup,
                    lineage,
                    catalog,
                    last_stamp,
                    limits,
                    outlasted,
                    continued_by,
                    shards_continued_by,
                    active,
                });
            }
        }
        let (mut beginnings, mut proofs, mut branches) = (Vec::new(), Vec::new(), Vec::new());
        let mut shard_proofs = Vec::new();
        for it in &all {
            let names = it.backup.store.list(objects::CONTINUED)?;
            shard_proofs
                .extend(names.iter().filter_map(|name| Some((it.backup.timeline(), shard_proof(name)?))));
            for name in it.backup.store.list(objects::CONTINUES)? {
                let proved = it.backup.read::<(TimelineId, Stamp)>(&name)?;
                proofs.extend(proved.map(|proved| (it.backup.timeline(), proved)));
            }
            // A branch begins once its trunk is closed, whatever their agents' clocks say.
            if let Some(trunk) = trunk_of(&it.lineage).filter(|trunk| *trunk != it.backup.timeline()) {
                branches.push((trunk, it.backup.timeline()));
                continue;
            }
            let slack = it.newest().map_or(CLOCKS_DIFFER, |newest| newest.reach.max(CLOCKS_DIFFER));
            beginnings.extend(it.began()?.map(|began| (it.backup.timeline(), began + slack)));
        }
        for index in 0..all.len() {
            let end = all[index].newest().map(|it| it.time);
            let outlasted = beginnings.iter().filter(|(_, began)| end > Some(*began));
            all[index].outlasted = outlasted.map(|(id, _)| *id).collect();
            let own = (all[index].backup.timeline(), all[index].last_stamp);
            all[index].continued_by =
                proofs.iter().filter(|(_, proved)| *proved == own).map(|(id, _)| *id).collect();
            let of_shards = shard_proofs.iter().filter(|(_, (proved, _))| *proved == own);
            all[index].shards_continued_by = of_shards.map(|(id, (_, shard))| (*id, *shard)).collect();
            let mut lineage = std::mem::take(&mut all[index].lineage);
            Self::complete(&mut lineage, &all);
            all[index].lineage = lineage;
        }
        all.iter_mut().for_each(|it| add_branches(&mut it.lineage, it.backup.timeline(), &branches));
        (0..all.len()).for_each(|index| all[index].active = all[index].find_active(&all));
        Ok(all)
    }

    fn find_active(&self, all: &[Self]) -> BTreeMap<TimelineId, BTreeSet<usize>> {
        let (mut active, mut shards) = (BTreeMap::new(), BTreeSet::new());
        for start in self.lineage.starts.iter().rev() {
            if let Some(it) = all.iter().find(|it| it.backup.timeline() == start.id) {
                if it.backup.has_expired() || it.may_have_moments() {
                    break;
                }
                let tips = it.catalog.iter().flat_map(|it| &it.tips).enumerate();
                shards.extend(tips.filter(|(_, tip)| tip.is_some()).map(|(shard, _)| shard));
            }
            active.insert(start.id, shards.clone());
        }
        active
    }

    /// Whether a later timeline has been seen to have a shard's log, although its start did not show that.
    pub fn was_continued(&self, shard: usize) -> bool {
        !self.continued_by.is_empty() || self.shards_continued_by.iter().any(|it| it.1 == shard)
    }

    /// Whether the store has nothing of a shard from this start of the lineage on.
    pub fn is_dormant(&self, start: &TimelineStart, shard: usize) -> bool {
        self.active.get(&start.id).is_some_and(|active| !active.contains(&shard))
    }

    /// The time of its first moment. If an earlier release stored that, this goes back from the oldest by the time covered.
    fn began(&self) -> Result<Option<Timestamp>> {
        let backup = &self.backup;
        if let Ok(began) = backup.read(objects::BEGAN)? {
            return Ok(Some(began));
        }
        let Some(newest) = self.newest() else { return Ok(None) };
        let landmark = |name: &str| Ok(backup.read::<Segment>(name)?.ok().and_then(|it| it.catalog.newest));
        let oldest = backup.first_found(backup.first..newest.segment, landmark)?.map_or(newest, |it| it.1);
        // An object that was passed over here is no concern of a restore.
        backup.unreadable().retain(|name, _| *name >= objects::segment_name(oldest.segment));
        Ok(Some(back(oldest.time, oldest.covered)))
    }

    /// Adds the starts that the directory had forgotten by then, from the lineages of its ancestors that have not expired.
    fn complete(lineage: &mut Lineage, all: &[Self]) {
        let mut unused =
            Vec::from_iter(all.iter().filter(|it| !it.backup.has_expired()).map(|it| &it.lineage));
        while let Some(first) = lineage.starts.first() {
            let parent_in = |it: &Lineage| it.starts.iter().position(|start| start.id == first.parent);
            let found = unused.iter().enumerate().filter_map(|(index, it)| Some((parent_in(it)?, index)));
            let Some((parent, index)) = found.max() else { return };
            let Lineage { starts, log_ends, .. } = unused.swap_remove(index);
            let starts = &starts[..=parent];
            lineage.starts.splice(..0, starts.iter().copied());
            lineage
                .log_ends
                .extend(starts.iter().filter_map(|it| Some((it.id, log_ends.get(&it.id)?.clone()))));
        }
    }

    /// How many starts of the world lie between this timeline and a later one, if that follows it.
    fn distance_to(&self, later: &Self) -> Option<usize> {
        self.distance_without(&later.lineage, |start, shard| later.is_dormant(start, shard))
    }

    /// The same for a lineage, at whose starts some shards need not have been seen.
    fn distance_without(
        &self,
        later: &Lineage,
        is_excused: impl Fn(&TimelineStart, usize) -> bool,
    ) -> Option<usize> {
        let (mut is_proved, mut proved) = (false, BTreeSet::new());
        for (distance, start) in later.starts.iter().rev().enumerate() {
            is_proved |= self.continued_by.contains(&start.id);
            proved.extend(self.shards_continued_by.iter().filter(|it| it.0 == start.id).map(|it| it.1));
            let is_excused = |start, shard| proved.contains(&shard) || is_excused(start, shard);
            if self.outlasted.contains(&start.id)
                || !is_proved && self.unseen_at(start, later).any(|shard| !is_excused(start, shard))
            {
                return None;
            }
            if start.parent == self.backup.timeline() {
                let is_below =
                    |(shard, it): (usize, &Limit)| it.stamp < start.floor || is_excused(start, shard);
                let is_above_the_rest =
                    !self.limits.is_empty() && self.limits.iter().enumerate().all(is_below);
                return (is_proved || start.floor > self.last_stamp || is_above_the_rest).then_some(distance);
            }
        }
        None
    }

    /// The shards whose last stored transactions were in no log that answered at this start of a lineage.
    fn unseen_at(&self, start: &TimelineStart, lineage: &Lineage) -> impl Iterator<Item = usize> {
        let ends = lineage.log_ends.get(&start.id);
        (0..self.limits.len()).filter(move |shard| {
            let stored = self.limits[*shard].stamp;
            match ends {
                Some(ends) => ends.get(*shard).copied().unwrap_or_default() < stored,
                None => start.parent == self.backup.timeline() && start.floor <= stored,
            }
        })
    }

    fn follows_all(&self, all: &[Self]) -> bool {
        let is_other =
            |it: &&Self| it.backup.timeline() != self.backup.timeline() && !it.backup.has_expired();
        all.iter().filter(is_other).all(|other| other.distance_to(self).is_some())
    }

    pub fn covered(&self) -> Duration {
        self.newest().map_or(Duration::ZERO, |it| it.covered)
    }

    pub fn newest(&self) -> Option<Landmark> {
        self.catalog.as_ref()?.newest
    }

    pub fn oldest(&self) -> Result<Option<Timestamp>> {
        Ok(self.backup.first_whole(self.backup.first)?.map(|(time, _)| time))
    }

    /// Where a gap before it ends. That does not move as its own moments expire, or the gap would be counted again.
    pub fn start(&self) -> Result<Option<Timestamp>> {
        if self.backup.first > 0 { self.began() } else { self.oldest() }
    }

    /// One whose last segment is damaged may have had moments, so no reader passes over it.
    pub fn may_have_moments(&self) -> bool {
        let is_damaged = |last| self.backup.segment(last).is_err();
        !self.backup.has_expired() && (self.newest().is_some() || self.backup.last.is_some_and(is_damaged))
    }

    pub fn describe(&self) -> Result<String> {
        let period = match self.oldest()?.zip(self.newest()) {
            Some((oldest, newest)) => format!("from {} to {}", show_time(oldest), show_time(newest.time)),
            None => "with no moment".into(),
        };
        let addresses = self.lineage.addresses.join(", ");
        let source = if addresses.is_empty() { "unknown nodes" } else { &addresses };
        Ok(format!("timeline {}, {period}, taken from {source}", self.backup.timeline()))
    }
}

/// The earlier timeline, its last logical timestamp and the shard, from the name of a proof.
fn shard_proof(name: &str) -> Option<((TimelineId, Stamp), usize)> {
    let mut numbers = name.rsplit('/').next()?.split('-').map(|it| it.parse::<u64>().ok());
    Some(((TimelineId(numbers.next()??), Stamp(numbers.next()??)), numbers.next()?? as usize))
}

/// The error for timelines of which none follows all the others.
fn fork<'a, 'b: 'a>(timelines: impl Iterator<Item = &'a Timeline<'b>>) -> Result<Error> {
    let mut kept = Vec::from_iter(timelines.filter(|it| !it.backup.has_expired()));
    kept.sort_by_key(|it| it.newest().map(|newest| newest.time));
    kept.into_iter().map(|it| Ok(format!("\n  {}", it.describe()?))).collect::<Result<_>>().map(Error::Forked)
}

impl<'a> Location<'a> {
    /// Opens the `wanted` timeline with those that it follows. Without one, it fails unless one follows all the others.
    pub fn open(store: &'a dyn Store, wanted: Option<TimelineId>) -> Result<Self> {
        let mut all = Timeline::all(store)?;
        let is_chosen =
            |it: &Timeline| wanted.map_or_else(|| it.follows_all(&all), |id| it.backup.timeline() == id);
        let Some(index) = all.iter().position(|it| !it.backup.has_expired() && is_chosen(it)) else {
            return Err(match wanted {
                _ if all.is_empty() => Error::Unusable("there is no zonedb backup in that place".into()),
                Some(id) => Error::Unusable(format!("the backup has no timeline {id}, or that has expired")),
                None => fork(all.iter())?,
            });
        };
        let chosen = all.swap_remove(index);
        let (mut chain, others): (Vec<_>, _) =
            all.into_iter().partition(|it| it.distance_to(&chosen).is_some());
        chain.sort_by_key(|it| it.distance_to(&chosen));
        chain.insert(0, chosen);
        Ok(Self { store, chain, others })
    }

    /// Fails unless the chosen timeline follows all the others.
    pub fn check_is_unforked(&self) -> Result<()> {
        match self.chain[0].follows_all(&self.others) {
            true => Ok(()),
            false => Err(fork(self.chain.iter().chain(&self.others))?),
        }
    }

    /// How many of the timelines that the chosen one follows still have moments.
    pub fn earlier_timelines(&self) -> usize {
        self.chain[1..].iter().filter(|it| it.newest().is_some()).count()
    }

    /// The cluster that this is a backup of.
    pub fn cluster(&self) -> HistoryId {
        self.chain[0].backup.cluster()
    }

    /// The time of the newest moment that has been stored.
    pub fn newest(&self) -> Option<Timestamp> {
        self.chain.iter().find_map(Timeline::newest).map(|it| it.time)
    }

    /// Give each to [`Location::settle`] once the chosen timeline's world is seen to have its transactions.
    /// A shard that is back has one to itself too, so that it does not wait for one that is lost.
    pub fn doubts(&self) -> Vec<Doubt> {
        let (chosen, lineage) = (&self.chain[0], &self.chain[0].lineage);
        let doubts = |other: &Timeline| {
            let (earlier, own) = (other.backup.timeline(), chosen.backup.timeline());
            let starts = lineage.starts.iter().skip_while(|it| it.parent != earlier);
            let unseen = Vec::from_iter(
                starts.flat_map(|start| other.unseen_at(start, lineage).map(move |it| (start, it))),
            );
            if unseen.is_empty() || other.continued_by.contains(&own) {
                return Vec::new();
            }
            let open =
                || unseen.iter().filter(|(_, shard)| !other.shards_continued_by.contains(&(own, *shard)));
            let all = BTreeSet::from_iter(open().map(|it| it.1));
            let back = open().filter(|(start, shard)| all.len() > 1 && !chosen.is_dormant(start, *shard));
            let doubt = |only: Option<usize>| {
                let tip = |&shard: &usize| {
                    (ShardId(shard as u16), Tip::new(other.limits[shard].position, other.limits[shard].stamp))
                };
                let tips = all.iter().filter(|it| only.is_none_or(|only| only == **it)).map(tip).collect();
                Doubt { earlier, last_stamp: other.last_stamp, only, tips }
            };
            BTreeSet::from_iter(back.map(|it| Some(it.1))).into_iter().chain([None]).map(doubt).collect()
        };
        let unproved =
            self.chain[1..].iter().filter(|it| it.distance_without(lineage, |_, _| false).is_none());
        self.others.iter().chain(unproved).flat_map(doubts).collect()
    }

    /// Records that the chosen timeline lacks none of the transactions that were in doubt.
    pub fn settle(&self, doubt: &Doubt) -> Result<()> {
        let name = match doubt.only {
            Some(shard) => format!("{}/{}-{}-{shard}", objects::CONTINUED, doubt.earlier, doubt.last_stamp.0),
            None => format!("{}/{}", objects::CONTINUES, doubt.earlier),
        };
        self.chain[0]
            .backup
            .store
            .put(&name, objects::encode(&name, self.cluster(), &(doubt.earlier, doubt.last_stamp)))
    }

    /// Every timeline, whether or not the chosen one follows it.
    pub(crate) fn backups(&self) -> impl Iterator<Item = &Backup<'a>> {
        self.chain.iter().chain(&self.others).map(|it| &it.backup)
    }

    /// The timelines that readers look in, newest first. There is at least one.
    pub(crate) fn readable(&self) -> Vec<&Timeline<'a>> {
        let some = Vec::from_iter(self.chain.iter().filter(|it| it.may_have_moments()));
        if some.is_empty() { vec![&self.chain[0]] } else { some }
    }

    /// Rebuilds the world in memory. If that cannot be done, the error names the newest moment for which it can.
    pub fn restore(&self, target: Target) -> Result<Restored> {
        let mut restored = self.rebuild(target)?;
        if restored.issuers != Issuers::Unexamined {
            return Ok(restored);
        }
        // Only the commands tell a world that release 0.4 upgraded from one that it founded.
        match self.commands() {
            Ok(mut commands) => {
                commands.retain(|it| it.name != Command::ISSUERS || it.time <= restored.time);
                restored.issuers = Issuers::examined(&commands);
            }
            Err(error) => {
                restored.issuers = Issuers::Awaited;
                restored.warnings.push(format!(
                "{error}, so the world may have begun before release 0.4. If it has issuers, see `zonedb sole-issuer --help`"
            ));
            }
        }
        Ok(restored)
    }

    fn rebuild(&self, target: Target) -> Result<Restored> {
        let (chain, mut found) = (self.readable(), Vec::new());
        if let Target::Latest | Target::Mended = target {
            let newest = || {
                let mut restored = chain[0].backup.restore(target)?;
                restored.warnings.extend(self.unstored_timeline());
                Ok(restored)
            };
            let partial = self.restore_partial(target == Target::Mended);
            return partial
                .and_then(|it| it.map_or_else(newest, Ok))
                .or_else(|error| advise(error, &chain, 0));
        }
        for (index, Timeline { backup, .. }) in chain.iter().enumerate() {
            found.extend(match target {
                Target::At(time) => backup.newest_at(time)?.map(|it| (time - it.time, index)),
                Target::BeforeGame(version) => {
                    let before = backup.newest_where(|it| it.game_versions[1] < version)?;
                    // The timeline's first moment may be the last before the publish, which only its cut can show.
                    if before.is_none() && found.is_empty() && index + 1 < chain.len() {
                        let next_to_it = backup.restore_next_to_publish(version);
                        if let Some(mut restored) =
                            next_to_it.or_else(|error| advise(error, &chain, index))?
                        {
                            backup.mention_unreadable(&mut restored.warnings);
                            return Ok(restored);
                        }
                    }
                    before.map(|_| (Duration::ZERO, index))
                }
                Target::Latest | Target::Mended => None,
            });
        }
        let index = found.into_iter().min().map_or(chain.len() - 1, |(_, index)| index);
        let next = index.checked_sub(1).map(|next| chain[next]);
        restore_from(chain[index], next, target).or_else(|error| advise(error, &chain, index))
    }

    /// Reads every object that a restore may need, and replays the whole backup.
    pub fn verify(&self) -> Result<Verified> {
        self.verify_with_progress(|_, _| {})
    }

    /// The same. After each segment, `report` is told about how many have been replayed, and of how many.
    pub fn verify_with_progress(&self, report: impl Fn(u64, u64)) -> Result<Verified> {
        let (chain, mut verified, done) = (self.readable(), Verified::default(), Cell::new(0));
        let all = chain.iter().map(|it| it.backup.segment_count().saturating_sub(it.backup.first)).sum();
        // The segments that were stored while a base was being taken are replayed twice.
        let on_segment = || report((done.replace(done.get() + 1) + 1).min(all), all);
        for (index, timeline) in chain.iter().enumerate().rev() {
            timeline
                .backup
                .verify(&mut verified, &on_segment)
                .or_else(|error| advise(error, &chain, index))?;
        }
        self.verify_partial(&mut verified).or_else(|error| advise(error, &chain, 0))?;
        Ok(verified)
    }

    /// Every publish and other command that an agent has seen, oldest first. They never expire.
    pub fn commands(&self) -> Result<Vec<Command>> {
        let mut commands =
            self.chain.iter().map(|it| it.backup.commands()).collect::<Result<Vec<_>>>()?.concat();
        commands.sort_by_key(|command| (command.time, command.map_version, command.id));
        commands.dedup();
        Ok(commands)
    }
}

/// A target that lies between a timeline's last moment and the `next` one's first means that last moment.
fn restore_from(timeline: &Timeline, next: Option<&Timeline>, target: Target) -> Result<Restored> {
    let is_before_target = |end: &Landmark| match target {
        Target::At(time) => end.time < time,
        Target::BeforeGame(version) => end.game_versions[1] < version,
        Target::Latest | Target::Mended => false,
    };
    let Some((end, next)) = timeline.newest().filter(is_before_target).zip(next) else {
        return timeline.backup.restore(target);
    };
    let is_gap = next.oldest()?.is_none_or(|first| first < end.time || first - end.time > end.reach);
    if is_gap && let Target::At(time) = target {
        return Err(Error::Refused {
            why: in_gap(time),
            newest: None,
            earlier: timeline.backup.newest_moment()?,
        });
    }
    let mut restored = timeline.backup.restore(Target::Latest)?;
    let from = show_time(end.time);
    restored.warnings.extend(is_gap.then(|| format!("the publish came in or just after a gap, from {from}")));
    Ok(restored)
}

/// Makes the advice in a refusal by one timeline true of the whole chain.
fn advise<T>(error: Error, chain: &[&Timeline], index: usize) -> Result<T> {
    let Error::Refused { why, newest, earlier } = error else { return Err(error) };
    let newest_in =
        |part: &[&Timeline]| part.iter().find_map(|it| it.backup.newest_moment().transpose()).transpose();
    let earlier = if earlier.is_some() { earlier } else { newest_in(&chain[index + 1..])? };
    let why =
        if chain.len() > 1 { format!("in timeline {}, {why}", chain[index].backup.timeline()) } else { why };
    Err(Error::Refused { why, newest: newest_in(&chain[..index])?.or(newest).or(earlier), earlier })
}
