//! R7 needs one logical clock. A node that has missed a roll call may keep an earlier one, but must commit nothing by it.

use std::collections::BTreeMap;
use zonedb_format::replica::GroupId;
use zonedb_model::TimelineId;
use zonedb_node::Node;

#[derive(Default)]
pub struct Timelines {
    /// That of the latest clock to have started.
    latest: TimelineId,
    /// The last index that any running node had in each group's log at that time.
    ends: BTreeMap<GroupId, u64>,
}

impl Timelines {
    /// Call it after each of a node's turns. `running` has all the nodes that run, and that one too.
    pub fn check<'a>(&mut self, node: &Node, running: impl Iterator<Item = &'a Node>) -> Result<(), String> {
        let Some(timeline) = node.timeline().filter(|it| *it != self.latest) else { return Ok(()) };
        if timeline > self.latest {
            (self.latest, self.ends) = (timeline, BTreeMap::new());
            for log in running.flat_map(Node::logs) {
                let end = self.ends.entry(log.group).or_default();
                *end = log.end().index.max(*end);
            }
            return Ok(());
        }
        let mut led = node.logs().filter(|log| log.is_leader && log.group != GroupId::DIRECTORY);
        match led.find(|log| self.ends.get(&log.group).is_none_or(|end| log.committed > *end)) {
            Some(log) => Err(format!("has committed by an earlier logical clock (R7): {log}")),
            None => Ok(()),
        }
    }
}
