//! Copying each shard's log up to where the last survey found it, from a follower if one will do.
//!
//! A new timeline takes up each log where the earlier ones end, so that the history has no hole at a restart. The world may
//! be a copy that lacks those transactions, so such a tip enters the catalog only once a replica has shown that it has it.
//! Otherwise the shard's log begins at its first snapshot.

use super::{ANSWER_WITHIN, Agent, RETRY_AFTER};
use std::collections::BTreeMap;
use zonedb_format::backup::{BackupOrder, LogPage, Tip};
use zonedb_format::log::Batch;
use zonedb_model::{Moment, NodeId, ShardId, codec, rare};

/// Where one shard is read from.
#[derive(Default)]
pub struct Source {
    /// The nodes that had a replica at the last survey, the best first.
    pub holders: Vec<NodeId>,
    /// How far they had committed.
    pub committed: Tip,
    /// They had no writer among them. Replicas that are cut off from the rest may lack a log that the rest still have.
    pub is_in_doubt: bool,
    /// The last survey confirmed its writer.
    pub had_writer: bool,
    /// Where an earlier timeline's log ends, until a replica has shown whether it can be continued.
    pub earlier_tip: Option<Tip>,
    /// Where the new base's snapshot is, until the copied log has passed through there.
    pub snapshot: Option<Tip>,
    /// How often a node has had nothing to give since the copy was last up to date.
    pub misses: usize,
    /// The shard is not asked for again before this time.
    pub rest_until: Moment,
    /// The nodes that no longer have what follows the copied log.
    pub lost_at: Vec<NodeId>,
    /// A replica has been seen to have the last transaction that was stored.
    pub has_stored_log: bool,
    is_asked_for: bool,
}

/// A node's one outstanding request for logs.
pub struct LogRead {
    pub ticket: u64,
    pub deadline: Moment,
    shards: Vec<ShardId>,
}

impl Source {
    fn miss(&mut self, now: Moment) {
        (self.misses, self.rest_until) = (self.misses + 1, now + RETRY_AFTER);
    }
}

fn passes_through(batches: &[u8], tip: Tip) -> bool {
    let mut batches = codec::each::<Batch>(batches).map_while(Result::ok);
    batches.any(|batch| batch.count > 0 && Tip::new(batch.last(), batch.stamp) == tip)
}

impl Agent {
    /// Asks each node that is not busy for the shards that are to be read from it. Returns whether any log is behind.
    pub(super) fn read_logs(&mut self) -> bool {
        let now = self.now;
        for (_, read) in self.log_reads.extract_if(.., |_, read| now >= read.deadline) {
            for shard in read.shards {
                let source = &mut self.sources[usize::from(shard.0)];
                source.is_asked_for = false;
                source.miss(now);
            }
        }
        let (mut wanted, mut is_behind, has_room) = (BTreeMap::<_, Vec<_>>::new(), false, self.has_room());
        for ((shard, source), tip) in (0..).map(ShardId).zip(&mut self.sources).zip(&self.catalog.tips) {
            let tip = tip.or(source.earlier_tip);
            let Some(tip) = tip.filter(|tip| tip.position < source.committed.position) else { continue };
            let Some(node) = source.holders.get(source.misses % source.holders.len().max(1)) else {
                continue;
            };
            is_behind = true;
            if has_room
                && !source.is_asked_for
                && now >= source.rest_until
                && !self.log_reads.contains_key(node)
            {
                source.is_asked_for = true;
                wanted.entry(*node).or_default().push((shard, tip));
            }
        }
        for (node, tips) in wanted {
            let shards = tips.iter().map(|(shard, _)| *shard).collect();
            let ticket = self.order(node, BackupOrder::ReadLogs(self.trunk, tips));
            self.log_reads.insert(node, LogRead { ticket, deadline: now + ANSWER_WITHIN, shards });
        }
        is_behind
    }

    pub(super) fn on_logs(&mut self, node: NodeId, ticket: u64, pages: Vec<(ShardId, LogPage)>) {
        if self.log_reads.get(&node).is_none_or(|read| read.ticket != ticket) {
            return;
        }
        let asked = self.log_reads.remove(&node).expect("it was there just now").shards;
        asked.iter().for_each(|shard| self.sources[usize::from(shard.0)].is_asked_for = false);
        for (shard, (_, page)) in asked.into_iter().zip(pages).filter(|(asked, (shard, _))| asked == shard) {
            let source = &mut self.sources[usize::from(shard.0)];
            match page {
                LogPage::Batches { batches, tip } => {
                    let reached = source.snapshot.take_if(|it| it.position <= tip.position);
                    if reached.is_some_and(|it| it != tip && !passes_through(&batches, it)) {
                        return self.diverge(format!("shard {shard} has lost transactions of its snapshot"));
                    }
                    source.lost_at.clear();
                    (source.has_stored_log, source.earlier_tip) = (true, None);
                    if tip.position >= source.committed.position {
                        source.misses = 0;
                    }
                    self.catalog.tips[usize::from(shard.0)] = Some(tip);
                    self.catalog.log_bytes += batches.len() as u64;
                    self.log_bytes += batches.len();
                    self.logs.push((shard, batches));
                }
                LogPage::Nothing => source.miss(self.now),
                LogPage::Lost if source.is_in_doubt => source.miss(self.now),
                LogPage::Differs if source.earlier_tip.is_some() => source.earlier_tip = None,
                LogPage::Differs => {
                    return self
                        .diverge(format!("shard {shard} has another transaction where its stored log ends"));
                }
                LogPage::Lost => {
                    source.miss(self.now);
                    if !source.lost_at.contains(&node) {
                        source.lost_at.push(node);
                    }
                    let is_lost = source.holders.iter().all(|holder| source.lost_at.contains(holder));
                    if is_lost && source.earlier_tip.take().is_some() {
                        tracing::error!(
                            "no replica of shard {shard} has the log that follows the last timeline"
                        );
                        source.lost_at.clear();
                    } else if is_lost {
                        rare!("backup: a log was trimmed before it was copied");
                        return self
                            .start_over(format!("no replica of shard {shard} has the log that comes next"));
                    }
                }
            }
        }
    }
}
