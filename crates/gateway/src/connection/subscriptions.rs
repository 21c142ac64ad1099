//! A client's subscriptions: new ones, those that a token brings, and those that a new game redefines.

use super::Connection;
use crate::context::{Context, Services};
use crate::plan::{Plan, Planner};
use crate::stream::Sealer;
use std::sync::Arc;
use zonedb_model::rare;
use zonedb_model::schema::Schema;
use zonedb_protocol::{Error, ErrorCode, Reset, ServerMessage, Subscription, SubscriptionId, Token};

/// A client that takes no frames cannot be told of the subscriptions that it ends. After this many, new ones fail.
const ENDED_LIMIT: usize = 4096;

impl Connection {
    pub(super) fn subscribe(&mut self, cx: &mut Context, subscription: Subscription) -> Result<(), Error> {
        let id = subscription.id;
        if self.stream.subscriptions().any(|(other, _)| other.id == id) {
            return Err(Error::new(ErrorCode::Protocol, "that subscription id is in use"));
        }
        let limits = cx.config.limits;
        if self.stream.subscriptions().count() >= limits.subscriptions
            || self.stream.ended() >= ENDED_LIMIT
            || !self.subscribing.take(cx.now)
        {
            let why = "this connection has too many subscriptions, or makes them too fast";
            self.fail(cx, id, Error::new(ErrorCode::Limit, why));
        } else if let Some(plan) = self.plan(cx, &subscription) {
            let plans = self.stream.subscriptions().map(|(_, plan)| plan).chain([&plan]);
            if count_anchors(plans) <= limits.anchors && plan.anchors().all(|_| self.anchoring.take(cx.now)) {
                self.stream.subscribe(subscription, plan);
                self.is_urgent = true;
            } else {
                let why = "this connection follows too many rows, or changes them too fast";
                self.fail(cx, id, Error::new(ErrorCode::Limit, why));
            }
        }
        Ok(())
    }

    pub(super) fn resume(
        &mut self,
        cx: &mut Context,
        services: &mut Services,
        token: Token,
    ) -> Result<(), Error> {
        let Token { mut subscriptions, frontier, seal } = token;
        let count = subscriptions.len();
        subscriptions.sort_by_key(|subscription| subscription.id);
        subscriptions.dedup_by_key(|subscription| subscription.id);
        if subscriptions.len() < count || count > cx.config.limits.subscriptions {
            return Err(Error::new(
                ErrorCode::Protocol,
                "the token has too many subscriptions, or one of them twice",
            ));
        }
        let planned = subscriptions
            .into_iter()
            .filter_map(|subscription| self.plan(cx, &subscription).map(|plan| (subscription, plan)));
        let queries: Vec<_> = planned.collect();
        if count_anchors(queries.iter().map(|(_, plan)| plan)) > cx.config.limits.anchors {
            return Err(Error::new(ErrorCode::Protocol, "the token's queries follow too many rows"));
        }
        let sealer =
            Sealer { key: &cx.config.seal_key, history: cx.map().world.history, caller: self.caller };
        if self.stream.resume(&sealer, frontier, &seal, queries) {
            cx.metrics.resumes += 1;
        }
        self.stream.anchors().for_each(|(row, shard)| services.router.learn(cx.now, row, shard));
        self.is_urgent = true;
        Ok(())
    }

    pub fn on_new_game(&mut self, cx: &mut Context, schema: &Arc<Schema>) {
        let version = cx.map().game_version;
        cx.effects.tell(self.id, ServerMessage::Game { version, schema: schema.clone() });
        let old: Vec<_> = self
            .stream
            .subscriptions()
            .map(|(subscription, plan)| (subscription.clone(), plan.fingerprint))
            .collect();
        for (subscription, fingerprint) in old {
            let plan = self.plan(cx, &subscription);
            if plan.as_ref().is_some_and(|plan| plan.fingerprint == fingerprint) {
                continue;
            }
            rare!("gateway: a query is redefined");
            // One that has had no snapshot has nothing to take back.
            let was_live = self.stream.is_live(subscription.id);
            self.stream.remove(subscription.id);
            if was_live {
                self.stream.reset(Reset::Redefined);
            }
            if let Some(plan) = plan {
                self.stream.subscribe(subscription, plan);
            }
            self.is_urgent = true;
        }
    }

    /// If there can be no plan, the client is told why.
    fn plan(&self, cx: &mut Context, subscription: &Subscription) -> Option<Plan> {
        let (config, schema) = (&cx.config, &cx.map().game.schema);
        let planner = Planner {
            schema,
            grid: &cx.map().world.grid,
            limits: &config.limits,
            seal_key: &config.seal_key,
            caller: self.caller,
        };
        planner.plan(subscription).map_err(|error| self.fail(cx, subscription.id, error)).ok()
    }

    pub(super) fn fail(&self, cx: &mut Context, id: SubscriptionId, error: Error) {
        cx.effects.tell(self.id, ServerMessage::SubscriptionFailed { id, error });
    }
}

fn count_anchors<'a>(plans: impl Iterator<Item = &'a Plan>) -> usize {
    plans.flat_map(Plan::anchors).count()
}
