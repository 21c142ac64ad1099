//! The views of the transactions that servers mark. The report joins them with the marks.

use super::Survey;
use crate::bots::diary::Diary;
use crate::part::marks::Transaction;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::Duration;
use zonedb_checker::ShardLog;
use zonedb_format::log::Cause;
use zonedb_model::{CallId, FastMap, Frontier, Moment, Position, ShardId, Timestamp};

/// One observer's sight of one marked transaction. Times are seconds from time 0.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SampledView {
    pub transaction: Transaction,
    pub watcher: u32,
    pub group: usize,
    /// The edge or gateway to which the watcher was connected.
    pub front: Option<SocketAddr>,
    pub weight: u64,
    pub scheduled: f32,
    /// In microseconds, by the writer's wall clock.
    pub ran_by_wall: u64,
    /// `None` if it never came.
    pub applied: Option<f32>,
    /// How late the caller made the call, and how long the frame waited for the watcher.
    pub bots_delays: [f32; 2],
}

/// A marked transaction that ran a call.
#[derive(Clone, Copy)]
pub(super) struct Run {
    shard: ShardId,
    position: Position,
    time: Timestamp,
}

impl Survey<'_> {
    /// By their deeds' indexes. A call that reaches another zone is seen in a later transaction, and so is left out.
    pub(super) fn marked_runs(&self) -> FastMap<u32, Run> {
        let (deeds, every) = (self.deeds.all(), self.plan.marks_every());
        let runs = self.recording.record.logs.par_iter().flat_map_iter(|log| marked_calls(log, every));
        let runs = runs.filter_map(|(call, run)| {
            let index = deeds.binary_search_by_key(&call, |deed| deed.call).ok()?;
            (!deeds[index].crossing && deeds[index].shards[..] == [run.shard]).then_some((index as u32, run))
        });
        runs.collect::<Vec<_>>().into_iter().collect()
    }
}

impl Run {
    /// `None` if the observer had passed this transaction at `from`, the frontier that its frame led from.
    pub(super) fn seen(
        self,
        (observer, weight, from): (&Diary, u64, &Frontier),
        zero: Moment,
        (scheduled, applied): (Moment, Option<Moment>),
        bots_delays: [Duration; 2],
    ) -> Option<SampledView> {
        let (seconds, last) = (|moment: Moment| (moment - zero).as_secs_f32(), applied.unwrap_or(scheduled));
        (from.get(self.shard)? < self.position).then(|| SampledView {
            transaction: (self.shard.0, self.position.0 as u32),
            watcher: observer.member.key.0 as u32,
            group: observer.member.group,
            front: observer.gateways_between(last, last).next(),
            weight,
            scheduled: seconds(scheduled),
            ran_by_wall: self.time.0,
            applied: applied.map(seconds),
            bots_delays: bots_delays.map(|delay| delay.as_secs_f32()),
        })
    }
}

fn marked_calls(log: &ShardLog, every: u64) -> impl Iterator<Item = (CallId, Run)> {
    let batches =
        log.batches.iter().filter(move |batch| batch.first.0.next_multiple_of(every) <= batch.last().0);
    let stories = batches.flat_map(|batch| (batch.first.0..).zip(batch.stories().flatten()));
    stories.filter(move |(position, _)| position.is_multiple_of(every)).filter_map(|(position, story)| {
        let Cause::Call { id, .. } = story.cause else { return None };
        Some((id, Run { shard: log.shard, position: Position(position), time: story.time }))
    })
}
