//! A client's subscriptions: new ones, those that a token brings, and those that a new game redefines.

use super::Connection;
use super::unfit::refuse_stand_in;
use crate::context::{Context, Services};
use crate::effects::Effect;
use std::collections::BTreeSet;
use std::sync::Arc;
use zonedb_model::rare;
use zonedb_model::schema::Schema;
use zonedb_protocol::{Error, ErrorCode, ServerMessage, Subscription, SubscriptionId, Token};
use zonedb_views::plan::Plan;
use zonedb_views::stream::{Query, Resumed};
use zonedb_views::work::Step;

/// A client that takes no frames cannot be told of the subscriptions that it ends. After this many, new ones fail.
const ENDED_LIMIT: usize = 4096;
const TOO_MANY: &str = "this connection has too many subscriptions, or its player makes them too fast";

/// A query's plan, and how many rows it follows by now.
fn usage(query: &Query) -> (&Plan, usize) {
    (&query.plan, query.anchor_count())
}

impl Connection {
    pub(super) fn subscribe(
        &mut self,
        cx: &mut Context,
        services: &mut Services,
        subscription: Subscription,
        refusal: Option<Error>,
    ) -> Result<(), Error> {
        let id = subscription.id;
        if self.stream.subscriptions().any(|other| other.subscription.id == id) {
            return Err(Error::new(ErrorCode::Protocol, "that subscription id is in use"));
        }
        let refusal = refusal.or_else(|| refuse_stand_in(&subscription.query));
        match refusal.map_or_else(|| self.admit_subscription(cx, services, &subscription), Err) {
            Ok(plan) => {
                self.stream.subscribe(subscription, plan);
                self.stream.starting.made_at.insert(id, cx.now);
                self.pace.snapshots_paid_at = self.player.with_rates(cx, |rates| rates.repaid_at());
                self.state.want_turn();
            }
            Err(error) => self.fail(cx, id, error),
        }
        Ok(())
    }

    fn admit_subscription(
        &self,
        cx: &Context,
        services: &mut Services,
        subscription: &Subscription,
    ) -> Result<Plan, Error> {
        let limits = cx.config.limits_of(self.player.is_guest);
        let is_paid_for = self.player.take_interrupted(cx, self.number, subscription);
        if self.stream.subscriptions().count() >= limits.subscriptions
            || self.stream.ended() >= ENDED_LIMIT
            || !(is_paid_for || self.player.take_rate(cx, |rates| &mut rates.subscriptions, 1))
        {
            return Err(Error::new(ErrorCode::Limit, TOO_MANY));
        }
        let plan = self.plan(cx, subscription, self.stream.subscriptions().map(usage))?;
        if !is_paid_for {
            services.feeds.work.add(Step::Lookup, plan.anchors().count());
            self.player.take_rates(cx, &plan)?;
        }
        Ok(plan)
    }

    /// Has the next frame list subscriptions as ended that this gateway never had.
    pub fn report_ended(&mut self, ids: &[SubscriptionId]) {
        self.stream.report_ended(ids);
        self.state.want_turn();
    }

    /// The connection is closing. If its edge brings the client back, it will repeat what is still starting.
    pub fn note_interrupted(&self, cx: &Context) {
        if self.stream.is_starting() {
            let limits = cx.config.limits_of(self.player.is_guest);
            self.player.with_rates(cx, |rates| rates.note_interrupted(self.stream.starting(), limits));
        }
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
        if subscriptions.len() < count || count > cx.config.limits_of(self.player.is_guest).subscriptions {
            return Err(Error::new(
                ErrorCode::Protocol,
                "the token has too many subscriptions, or one of them twice",
            ));
        }
        let paid_for = subscriptions
            .iter()
            .filter(|it| self.player.take_interrupted(cx, self.number, it))
            .map(|it| it.id)
            .collect::<Vec<_>>();
        let sealer = |keys| cx.sealer(keys, self.player.key);
        let mut keys = std::iter::once(&cx.token_keys).chain(&cx.other_token_keys);
        let opened = keys.find_map(|keys| sealer(keys).open(&frontier, &seal));
        // A made-up token's subscriptions count as new ones, before any is planned.
        let is_beyond_rate = |it: &mut Subscription| {
            opened.is_none()
                && !paid_for.contains(&it.id)
                && !self.player.take_rate(cx, |rates| &mut rates.subscriptions, 1)
        };
        let refused = subscriptions.extract_if(.., is_beyond_rate);
        let mut failed = Vec::from_iter(refused.map(|it| (it.id, Error::new(ErrorCode::Limit, TOO_MANY))));
        // The seal is for all the token's queries, so one whose role is gone is dropped only once that has been opened.
        let mut queries = Vec::new();
        let ids: Vec<_> = subscriptions.iter().map(|subscription| subscription.id).collect();
        for subscription in subscriptions {
            let (id, allowed) = (subscription.id, self.access.check_role(cx, &subscription));
            let plan = self.player.plan_for_anyone(
                cx,
                &subscription,
                queries.iter().map(|(_, plan): &(_, Plan)| (plan, plan.anchors().count())),
            );
            plan.iter().for_each(|plan| services.feeds.work.add(Step::Lookup, plan.anchors().count()));
            let planned = plan.map(|plan| queries.push((subscription, plan)));
            failed.extend(allowed.and(planned).err().map(|error| (id, error)));
        }
        let forbidden: Vec<_> = failed.iter().map(|(id, _)| *id).collect();
        // One that the token was not sealed for is new, so it may need a game that the gateway lacks (M2).
        let is_new = |it: &&Subscription| !opened.as_ref().is_some_and(|token| token.is_for(it));
        let new = BTreeSet::from_iter(queries.iter().map(|(it, _)| it).filter(is_new).map(|it| it.id));
        let mut stream = std::mem::take(&mut self.stream);
        // Anyone can send a bad token, so its snapshots count like those of new subscriptions.
        let resumed = stream.resume(opened, &cx.map().world.grid, &ids, queries, |subscription, plan| {
            !forbidden.contains(&subscription.id)
                && (paid_for.contains(&subscription.id)
                    || self
                        .player
                        .take_rates(cx, plan)
                        .map_err(|error| failed.push((subscription.id, error)))
                        .is_ok())
        });
        self.stream = stream;
        self.pace.snapshots_paid_at = self.player.with_rates(cx, |rates| rates.repaid_at());
        self.stream.remove_all(&forbidden);
        self.stream.starting.made_at =
            self.stream.starting().filter(|it| new.contains(&it.id)).map(|it| (it.id, cx.now)).collect();
        failed.into_iter().for_each(|(id, error)| self.fail(cx, id, error));
        cx.effects.0.extend((resumed == Resumed::ForOtherQueries).then_some(Effect::VouchForToken(self.id)));
        cx.metrics.resumes += u64::from(resumed == Resumed::Yes);
        services.feeds.work.add(Step::Message, count);
        services.feeds.work.add(Step::Lookup, self.stream.anchor_count());
        self.stream.anchors().for_each(|(row, shard)| services.router.learn(cx.now, row, shard));
        self.state.want_turn();
        Ok(())
    }

    pub fn on_new_game(&mut self, cx: &mut Context, schema: &Arc<Schema>) {
        let version = cx.map().game_version;
        cx.effects.tell(self.id, ServerMessage::Game { version, schema: schema.clone() });
        let is_changed = |query: &&Query| {
            let plan = self.plan(cx, &query.subscription, std::iter::empty());
            !plan.is_ok_and(|plan| plan.meaning.fingerprint == query.plan.meaning.fingerprint)
        };
        let changed =
            Vec::from_iter(self.stream.subscriptions().filter(is_changed).map(|it| it.subscription.clone()));
        // The plans that are about to be replaced do not count towards the limits.
        let mut outdated: BTreeSet<_> = changed.iter().map(|subscription| subscription.id).collect();
        for subscription in changed {
            let others =
                self.stream.subscriptions().filter(|other| !outdated.contains(&other.subscription.id));
            let plan = self.plan(cx, &subscription, others.map(usage));
            let plan = plan.map_err(|error| self.fail(cx, subscription.id, error)).ok();
            outdated.remove(&subscription.id);
            rare!("gateway: a query is redefined");
            if let Some(plan) = plan {
                let (id, made_at) =
                    (subscription.id, self.stream.starting.made_at.get(&subscription.id).copied());
                self.stream.redefine(subscription, plan, (&cx.map().game.schema, &cx.map().world.grid));
                self.stream.starting.made_at.extend(made_at.map(|made| (id, made)));
            } else {
                // The next frame ends a result that has failed, without listing it. The others go on.
                if self.stream.is_live(subscription.id) {
                    self.stream.report_ended(&[]);
                }
                self.stream.remove(subscription.id);
            }
            self.state.want_turn();
        }
        self.require_new_migrations(cx);
    }

    /// The subscriptions that have yet to have a snapshot may have been made since the publish (M2).
    fn require_new_migrations(&mut self, cx: &Context) {
        let renewed = Vec::from_iter(self.stream.subscriptions().filter_map(|query| {
            let made_at = *self.stream.starting.made_at.get(&query.subscription.id)?;
            let plan = self.plan(cx, &query.subscription, std::iter::empty()).ok()?;
            (plan.requirements != query.plan.requirements)
                .then(|| (query.subscription.clone(), plan, made_at))
        }));
        for (subscription, plan, made_at) in renewed {
            let id = subscription.id;
            self.stream.redefine(subscription, plan, (&cx.map().game.schema, &cx.map().world.grid));
            self.stream.starting.made_at.insert(id, made_at);
            self.state.want_turn();
        }
    }

    /// A plan that fits within the connection's limits, beside the `others` that it has.
    pub(super) fn plan<'a>(
        &self,
        cx: &Context,
        subscription: &Subscription,
        others: impl Iterator<Item = (&'a Plan, usize)>,
    ) -> Result<Plan, Error> {
        self.access.check_role(cx, subscription)?;
        self.player.plan_for_anyone(cx, subscription, others)
    }

    pub(super) fn fail(&mut self, cx: &mut Context, id: SubscriptionId, error: Error) {
        self.handles.forget(id);
        cx.effects.tell(self.id, ServerMessage::SubscriptionFailed { id, error });
    }
}
