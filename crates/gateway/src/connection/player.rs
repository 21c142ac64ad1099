//! Who is on a connection, and the limits that go by that.

use crate::allowance::Allowance;
use crate::context::Context;
use crate::rates::Rates;
use zonedb_model::Key;
use zonedb_protocol::{Error, ErrorCode, ForeignIds, Subscription};
use zonedb_views::plan::{Plan, Planner};

pub struct Player {
    pub key: Key,
    pub is_guest: bool,
    /// Its `Hello` named another history.
    pub foreign_ids: Option<ForeignIds>,
}

impl Player {
    pub fn check_ids(&self, args: &zonedb_model::Cells) -> Result<(), Error> {
        self.foreign_ids.and_then(|ids| ids.refuse_query(args)).map_or(Ok(()), Err)
    }

    pub fn with_rates<T>(&self, cx: &Context, work: impl FnOnce(&mut Rates) -> T) -> T {
        cx.config.rates.with(self.key, cx.config.limits_of(self.is_guest), work)
    }

    /// A client that comes from another history asks for everything again on its next connection, with this one's ids.
    /// That may exceed a rate, and its snapshots then wait for the rate instead of failing.
    pub fn take_rate(&self, cx: &Context, rate: fn(&mut Rates) -> &mut Allowance, count: usize) -> bool {
        self.with_rates(cx, |rates| rate(rates).take_or_borrow(cx.now, count, self.foreign_ids.is_some()))
    }

    /// Counts the rows that a new snapshot must find, and the zones that it must mirror, against its identity's rates.
    pub fn take_rates(&self, cx: &Context, plan: &Plan) -> Result<(), Error> {
        let (anchors, zones) = (plan.anchors().count(), plan.most_zones(&cx.map().world.grid));
        let what = if !self.take_rate(cx, |rates| &mut rates.anchors, anchors) {
            "rows that it follows"
        } else if !self.take_rate(cx, |rates| &mut rates.zones, zones) {
            "zones that it watches"
        } else {
            return Ok(());
        };
        Err(Error::new(ErrorCode::Limit, format!("this player changes the {what} too fast")))
    }

    pub fn plan_for_anyone<'a>(
        &self,
        cx: &Context,
        subscription: &Subscription,
        others: impl Iterator<Item = (&'a Plan, usize)>,
    ) -> Result<Plan, Error> {
        self.check_ids(&subscription.args)?;
        let (limits, map) = (cx.config.limits_of(self.is_guest), cx.map());
        let planner = Planner {
            schema: &map.game.schema,
            limits: limits.of_views(),
            seal_key: &cx.config.seal_key,
            caller: self.key,
        };
        let plan = planner.plan(subscription)?;
        let add = |(zones, anchors), (plan, rows): (&Plan, usize)| {
            (zones + plan.most_zones(&map.world.grid), anchors + rows)
        };
        let (zones, anchors) = add(others.fold((0, 0), add), (&plan, plan.anchors().count()));
        let limit = if zones > limits.zones {
            format!("overlap at most {} zones", limits.zones)
        } else if anchors > limits.anchors {
            format!("follow at most {} rows", limits.anchors)
        } else {
            return Ok(plan);
        };
        let whose = if self.is_guest { "a guest's" } else { "a connection's" };
        Err(Error::new(ErrorCode::Limit, format!("{whose} queries together may {limit}")))
    }

    /// Whether an edge is repeating a subscription that was charged for, and got no snapshot.
    pub fn take_interrupted(&self, cx: &Context, connection: u64, subscription: &Subscription) -> bool {
        zonedb_edge::is_move(connection)
            && self.with_rates(cx, |rates| {
                rates.interrupted.extract_if(.., |paid| paid == subscription).next().is_some()
            })
    }
}
