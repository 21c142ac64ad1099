//! Accepting a time to which the nodes' clocks have stepped.

use crate::orders::{ANSWER_WITHIN, failure};
use crate::{Operator, Result};
use std::collections::BTreeMap;
use zonedb_format::operator::{Order, Response};
use zonedb_model::clocks::ClockDoubt;
use zonedb_model::{NodeId, Timestamp};

/// What the nodes that answered have made of [`Operator::accept_time`].
#[derive(Debug, Default)]
pub struct Acceptance {
    /// The nodes whose steps it has cleared, with what their clocks read. Others may then be confirmed by these.
    pub accepted: BTreeMap<NodeId, Timestamp>,
    /// The nodes that still may not write.
    pub doubts: BTreeMap<NodeId, ClockDoubt>,
}

impl Operator {
    /// Vouches for the clock of every node that has stepped, if enough other machines' clocks agree with it.
    pub async fn accept_time(&self) -> Result<Acceptance> {
        let map = self.map().await?;
        let orders = map.nodes.keys().map(|node| (*node, Order::AcceptTime));
        let mut acceptance = Acceptance::default();
        for (node, response) in self.order_each(orders, ANSWER_WITHIN).await {
            match response {
                Some(Response::Clock { accepted, doubt }) => {
                    acceptance.accepted.extend(accepted.map(|time| (node, time)));
                    acceptance.doubts.extend(doubt.map(|doubt| (node, doubt)));
                }
                Some(other) => return Err(failure(other)),
                None => {}
            }
        }
        Ok(acceptance)
    }
}
