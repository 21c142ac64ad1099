//! Tells a group that is changing its writer from one that has none.
//!
//! The nodes report at slightly different moments, and in a large world the directory is nearly always moving some writer. So
//! one look often finds a healthy group without a writer, short of a follower or written in the wrong place. Such a group is
//! looked at again, and counts as it is once it has settled. Trouble that outlasts any hand-over is reported as it was found.

use crate::status::answer_limit;
use crate::troubles::why_unsettled;
use crate::{Operator, Result, Status};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{Instant, sleep};
use zonedb_format::map::{Group, Placement};
use zonedb_format::operator::{NodeReport, Order, Response, Role};
use zonedb_model::NodeId;

/// A hand-over that succeeds is over by then.
const SETTLED_WITHIN: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(100);

impl Status {
    /// The status for a person or an alert, which no hand-over of a writer shows in.
    pub async fn past_handovers(operator: &Operator) -> Result<Self> {
        let mut status = operator.status().await?;
        let until = Instant::now() + SETTLED_WITHIN;
        loop {
            let nodes = status.nodes_in_handovers();
            if nodes.is_empty() || Instant::now() >= until {
                return Ok(status);
            }
            sleep(LOOK_EVERY).await;
            let orders = nodes.into_iter().map(|node| (node, Order::Status));
            let responses = operator.order_each(orders, answer_limit(&status.map)).await;
            let reports = responses.into_iter().filter_map(|(node, response)| match response? {
                Response::Report(report) => Some((node, *report)),
                _ => None,
            });
            status.take_settled_groups(reports.collect());
        }
    }

    pub(crate) fn nodes_in_handovers(&self) -> BTreeSet<NodeId> {
        self.handovers().flat_map(|(_, placement)| placement.nodes()).collect()
    }

    /// Takes from later reports what they say of the groups whose hand-overs have ended.
    pub(crate) fn take_settled_groups(&mut self, reports: BTreeMap<NodeId, NodeReport>) {
        let later = Self::new(self.map.clone(), reports, None);
        let settled = self.handovers().filter(|(group, placement)| later.is_settled(*group, placement));
        for group in Vec::from_iter(settled.map(|(group, _)| group)) {
            self.replicas.insert(group, later.replicas(group).to_vec());
        }
    }

    /// The groups that have all their replicas in place and up to date, and are unsettled all the same.
    fn handovers(&self) -> impl Iterator<Item = (Group, &Placement)> {
        self.map.groups().filter(|(group, placement)| {
            let is_fit = |node| {
                self.replicas(*group).iter().any(|(holder, replica)| {
                    *holder == node && matches!(replica.role, Role::Writer | Role::Follower | Role::Electing)
                })
            };
            !self.is_settled(*group, placement)
                && placement.leaving.is_empty()
                && placement.nodes().all(is_fit)
                && self.stall(*group).is_none()
                && self.misplacement(*group).is_none()
        })
    }

    fn is_settled(&self, group: Group, placement: &Placement) -> bool {
        self.writer(group).is_some() && why_unsettled(self, group, placement).is_none()
    }
}
