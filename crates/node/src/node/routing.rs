//! Takes each message to the replica that it is for, and answers for those that are not here.

use super::Node;
use crate::accounts::REQUEST_OVERHEAD;
use crate::context::NodeContext;
use crate::parcel::Detail;
use crate::replica::{Replica, Versions};
use crate::replicas::Replicas;
use zonedb_format::feed::{Ending, FeedEvent, FeedId, FeedRequest};
use zonedb_format::map::MapUpdate;
use zonedb_format::members::{GroupMember, NO_REPLICA};
use zonedb_format::rehearsal::Novelty;
use zonedb_format::replica::GroupId;
use zonedb_format::replication::{ClockMessage, Header, Item, ReplicaMessage};
use zonedb_format::request::{Ask, Decline, Reply, Request, RowsSent};
use zonedb_format::watchers::Watchers;
use zonedb_format::{Message, Peer};
use zonedb_model::usage::Cost;
use zonedb_model::{NodeId, Position, ReplicaId, ShardId, codec, rare};
use zonedb_shard::BorderPost;
use zonedb_shard::Envelope;

impl Node {
    pub(super) fn route(&mut self, from: Peer, message: Message) {
        match (message, from) {
            (Message::Request(request), _) => _ = self.on_request(from, &request),
            (Message::Replication(packet), Peer::Node(from)) => self.on_packet(from, &packet),
            (Message::Busy, Peer::Node(from)) => self.context.peers.on_progress(from),
            (Message::FeedRequest(request), _) => self.on_feed_request(from, request),
            (Message::Ping(told), _) => {
                if let Peer::Gateway(gateway) = from {
                    self.audience.insert(gateway, self.context.now);
                    self.cluster.gateway_roster.hear_gateway(self.context.now, gateway);
                    told.into_iter()
                        .for_each(|told| self.context.with_time(|time| time.hear_confirmed(from, told)));
                }
                let (map_version, time) = (self.context.atlas.version(), self.context.time.confirmed());
                self.context.send(from, Message::Pong { map_version, time });
                if let Some(novelty) = self.map().and_then(|map| Novelty::allowed_at(map.cluster_version)) {
                    self.context.send(from, Message::Rehearsal(novelty));
                }
            }
            (Message::Checkup { gateway, sent }, _) => {
                let (is_stranded, is_full) = (self.is_stranded(), self.is_full);
                self.context.send(from, Message::CheckedUp { gateway, sent, is_stranded, is_full })
            }
            (Message::MapWanted { have }, _) => {
                if let Some(mut update) = self.context.atlas.since(have) {
                    // The directory has yet to dismiss these gateways, which may be those of a copy's original.
                    if let (MapUpdate::Whole(map), Peer::Operator(_)) = (&mut update, from)
                        && self.context.lists_vacated_replicas()
                    {
                        map.gateways.clear();
                        map.regions.clear();
                    }
                    self.context.send(from, Message::Map(update));
                }
            }
            (Message::Map(update), Peer::Node(_)) => {
                self.context.learn(update);
                self.follow_map();
            }
            (Message::Pong { map_version, .. }, Peer::Node(from)) => {
                self.context.search.census.iter_mut().for_each(|census| census.on_pong(from));
                self.cluster.ask_for_map(&mut self.context, from, map_version)
            }
            (
                Message::ReportTaken { map_version, is_stalled, stopped, weight, capacities },
                Peer::Node(from),
            ) => {
                self.context.gateway_capacities = *capacities.unwrap_or_default();
                self.slowness.set_weight(weight);
                self.row_search().set_stopped(stopped);
                self.cluster.on_report_taken(&mut self.context, from, map_version, is_stalled)
            }
            (Message::LeasesRenewed(ago), Peer::Node(_)) => {
                self.cluster.gateway_roster.hear_of_new_leases(self.context.now, ago)
            }
            (Message::GatewayCapacities(capacities), Peer::Node(_)) => {
                self.context.gateway_capacities = *capacities
            }
            (Message::Response { response, .. }, Peer::Node(from)) => {
                self.cluster.on_response(&mut self.context, from, response)
            }
            (Message::NodeReport(report), Peer::Node(from)) => {
                if let Some(exists) = self.backup.answer(&self.context).filter(|_| report.backup.is_none()) {
                    self.context.send(Peer::Node(from), Message::BackedUp(exists));
                }
                self.report_taker().on_node_report(from, *report)
            }
            (Message::BackedUp(exists), Peer::Node(_)) => self.backup.learn(exists),
            (Message::GatewayReport(report), _) => {
                self.cluster.gateway_roster.hear_gateway(self.context.now, report.id);
                self.report_taker().on_gateway_report(from, report);
            }
            (Message::GatewayGame { gateway, game_version }, _) => {
                self.report_taker().on_gateway_game(from, gateway, game_version)
            }
            (Message::GatewayLoading(gateway), _) => self.report_taker().on_gateway_loading(from, gateway),
            (Message::Watchers(reports), _) => reports
                .into_iter()
                .for_each(|it| take_watchers(&mut self.context, &mut self.replicas, from, it)),
            (Message::GatewayStalls(gateway, count), _) => {
                self.report_taker().on_gateway_stalls(from, gateway, count)
            }
            (Message::FindRows(rows), _) => self.row_search().on_find_rows(from, &rows),
            (Message::RowsFound(found), Peer::Node(_)) => self.row_search().on_rows_found(&found),
            (Message::PresenceReport(report), Peer::Gateway(_)) => {
                let ack = self.on_presence_report(report, None);
                self.context.send(from, Message::PresenceAck(ack));
            }
            (Message::Relay(relay), _) => self.on_relay(from, relay),
            (Message::KicksTaken { gateway, kicks }, Peer::Gateway(_)) => {
                self.context.gateways.on_kicks_taken(gateway, &kicks)
            }
            (Message::Order { ticket, order }, _) => self.on_order(from, ticket, order),
            (Message::Shared(message), Peer::Node(from)) if self.map().is_some() => {
                self.context.on_shared_message(from, message)
            }
            (Message::Fencing(message), _) => self.on_fencing(from, message),
            _ => {}
        }
    }

    /// Returns what the request cost, which has been charged to its zone and its caller.
    pub(super) fn on_request(&mut self, from: Peer, request: &Request) -> Cost {
        let Some(group) = group_of(request.shard) else { return Cost::default() };
        if matches!(
            request.ask,
            Ask::Load(_) | Ask::Upload(_) | Ask::AroundLoad(_) | Ask::DeadLetters { .. } | Ask::Lookup(_)
        ) && !matches!(from, Peer::Operator(_))
        {
            return Cost::default();
        }
        self.context.metrics.requests += 1;
        let in_time = self.context.check_arrival(request);
        // Until its batch may be sealed, the replica has nothing to do about a request but run it.
        let taken = match self.replicas.touch_at_round(group) {
            Some(replica) => in_time.and_then(|()| {
                if let Ask::Close(_, stamp) = request.ask {
                    replica.feeds.hasten(from, stamp);
                }
                replica.writing_or_decline(&self.context)?.on_request(&mut self.context, from, request)
            }),
            None => Err(Decline::NotWriter(self.replicas.hint(&self.context, group))),
        };
        let bytes = taken.unwrap_or_else(|decline| {
            self.decline(from, request, decline);
            0
        });
        self.context.charge(request.shard, request.identity(), Cost { time: REQUEST_OVERHEAD, bytes })
    }

    pub(super) fn decline(&mut self, asker: Peer, request: &Request, why: Decline) {
        if let Some(replica) = group_of(request.shard).and_then(|it| self.replicas.get_mut(it)) {
            // A zone that has no writer, or no majority, still owes a call that is sent again its first answer (C5).
            if let (Ask::Call(call), Decline::NotWriter(_)) = (&request.ask, &why)
                && let Some(answer) = replica.shard().and_then(|shard| shard.committed_answer(call))
            {
                let reply =
                    Reply { sent: RowsSent::UnknownToFollower, ..Reply::new(request.ticket, Ok(answer)) };
                return self.context.send(asker, Message::Reply(reply));
            }
            replica.note_declined();
        }
        self.context.metrics.declined += 1;
        self.context.metrics.overloaded += u64::from(why == Decline::Overloaded);
        self.context.send(asker, Message::Reply(Reply::new(request.ticket, Err(why))));
    }

    fn on_feed_request(&mut self, reader: Peer, request: FeedRequest) {
        let group = |feed: FeedId| group_of(feed.shard);
        match request {
            FeedRequest::Open { feed, start, stories, feed_filter } => {
                match group(feed).and_then(|it| self.replicas.touch(it)) {
                    Some(replica) => replica.open_feed(
                        &mut self.context,
                        reader,
                        feed,
                        start,
                        Detail { stories, feed_filter },
                    ),
                    None => deny_feed(&mut self.context, &self.replicas, reader, feed),
                }
            }
            FeedRequest::Close(feed) => {
                if let Some(replica) = group(feed).and_then(|group| self.replicas.get_mut(group)) {
                    replica.feeds.close(&mut self.context, reader, feed);
                }
            }
            FeedRequest::Renew(feeds) => {
                let mut sent = Vec::with_capacity(feeds.len());
                for feed in feeds {
                    let replica = group(feed).and_then(|group| self.replicas.get_mut(group));
                    match replica.and_then(|replica| replica.feeds.renew(self.context.now, reader, feed)) {
                        Some(position) => sent.push((feed, position)),
                        None => deny_feed(&mut self.context, &self.replicas, reader, feed),
                    }
                }
                self.context.send(reader, Message::FeedEvent(FeedEvent::Sent(sent)));
            }
        }
    }

    fn on_packet(&mut self, from: NodeId, packet: &[u8]) {
        let Ok((header, items)) = Header::read(packet) else { return };
        if from == self.context.me() || self.map().is_some_and(|map| map.world.history != header.history) {
            return;
        }
        if self.map().is_some() && !self.claimant().admit(from, header.incarnation) {
            return;
        }
        self.cluster.ask_for_map(&mut self.context, from, header.map_version);
        if self.map().is_some() {
            let answer = self.disk_judge().exchange_versions(from, &header);
            self.context.peers.on_header(from, &header, answer, self.context.time.age_of(header.echo));
            header.clock.into_iter().for_each(|reading| self.clock_seeker().on_clock_reading(from, reading));
            self.context.with_time(|time| time.hear(from, header.time, header.echo));
            for item in codec::each(items).flatten() {
                if let Item::ReplicaMessage { vector, .. } | Item::Clock(ClockMessage::Lacking { vector, .. }) =
                    &item
                    && !self.claimant().merge(from, vector)
                {
                    return;
                }
                self.on_item(from, item);
            }
        }
    }

    pub(super) fn route_loopback(&mut self) {
        for item in std::mem::take(&mut self.context.loopback) {
            self.on_item(self.context.me(), item);
        }
    }

    fn on_item(&mut self, sender: NodeId, item: Item) {
        let zones = self.context.map().world.grid.zone_count();
        let exist = |from: ShardId, to: ShardId| usize::from(from.max(to).0) < zones;
        match item {
            Item::ReplicaMessage { group, from, to, replica_message, .. }
                if from != to && from != NO_REPLICA =>
            {
                self.on_replica_message(
                    group,
                    GroupMember { replica: from, node: sender },
                    to,
                    replica_message,
                );
            }
            Item::Envelopes { from, to, game_version, shared_version, previous, envelopes }
                if exist(from, to) =>
            {
                if shared_version.position > Position(0) {
                    self.context.learn_of_shared(sender, shared_version.position);
                }
                self.on_envelopes(
                    sender,
                    from,
                    to,
                    Versions { game: game_version, shared: shared_version },
                    previous,
                    &envelopes,
                )
            }
            Item::Preload(game) => self.games.preload(&self.context, sender, &game),
            Item::Stopping => self.context.peers.on_stopping(sender),
            Item::Named(names) => self.context.on_names(names),
            Item::WholeDiskHeard(version) => self.disk_judge().on_whole_disk_heard(version),
            Item::CaughtUp(version, groups) => self.context.trust.on_caught_up(sender, version, groups),
            Item::CaughtUpHeard(version, group) => self.disk_judge().on_caught_up_heard(version, group),
            // Until it has recovered its replicas, it does not know the stamps in their logs.
            Item::Clock(ClockMessage::Wanted { .. }) if !self.cluster.unclaimed.is_empty() => {}
            Item::Clock(replica_message) => self.clock_seeker().on_clock_message(sender, replica_message),
            Item::Preloading => self.games.on_preloading(&self.context),
            Item::QuotaViolations(quota_violations) => {
                self.context.quota_violations.hear(self.context.now, &quota_violations)
            }
            Item::Ack(ack) if exist(ack.from, ack.to) => {
                self.context.writers.insert(ack.from.into(), sender);
                if let Some(mut writing) = self.replicas.touch(ack.to.into()).and_then(Replica::writing) {
                    writing.on_ack(&mut self.context, ack);
                    writing.on_writer_found(&mut self.context, sender, ack.from);
                }
            }
            Item::WriterWanted { from, to } if exist(from, to) => self.on_writer_wanted(sender, from, to),
            Item::WriterFound { from, to } if exist(from, to) => {
                self.context.writers.insert(to.into(), sender);
                if let Some(mut writing) = self.replicas.touch(from.into()).and_then(Replica::writing) {
                    writing.on_writer_found(&mut self.context, sender, to);
                }
            }
            Item::Border(update) if exist(update.from, update.to) => {
                self.replicas.on_border_post(&mut self.context, sender, BorderPost { update, part: None })
            }
            Item::BorderPart(update, part) if exist(update.from, update.to) => self.replicas.on_border_post(
                &mut self.context,
                sender,
                BorderPost { update, part: Some(part) },
            ),
            Item::BorderWanted { from, to, is_for_silence } if exist(from, to) => {
                let writing = self.replicas.get_mut(to.into()).and_then(Replica::writing);
                if writing.is_some_and(|mut it| {
                    it.on_border_wanted(&mut self.context, sender, from, is_for_silence)
                }) {
                    self.replicas.touch(to.into());
                }
            }
            Item::Redirect { from, to, writer } if exist(from, to) => {
                if let Some(replica) = self.replicas.touch(from.into()) {
                    replica.on_redirect(&mut self.context, sender, to, writer);
                }
            }
            _ => {}
        }
    }

    pub(super) fn on_replica_message(
        &mut self,
        group: GroupId,
        from: GroupMember,
        to: ReplicaId,
        replica_message: ReplicaMessage,
    ) {
        if matches!(replica_message, ReplicaMessage::Inquiry { .. }) {
            if self.claimant().defer_inquiry(group, from, to, &replica_message) {
                return;
            }
            self.disk_judge().tell_of_later_disks(from.node, group);
            self.context.pass_on_names(from.node);
        }
        if self.replicas.get(group).is_some_and(|replica| replica.id == to) {
            self.replicas.give(group, self.context.now, |replica| {
                replica.on_replica_message(&mut self.context, from, replica_message)
            });
        } else if let ReplicaMessage::Inquiry { nonce, .. } = replica_message
            && !self.context.is_retired(group, to)
        {
            // This node's map is too old to list the replica, and its disk may be too.
            rare!("node: asked about a replica that it knows nothing of");
            let replica_message =
                ReplicaMessage::RecoveryResponse { nonce, recovery_response: Box::default() };
            let vector = self.context.incarnations.vector();
            self.context.post(
                from.node,
                Item::ReplicaMessage { group, from: to, to: from.replica, replica_message, vector },
            );
        }
    }

    fn on_writer_wanted(&mut self, sender: NodeId, from: ShardId, to: ShardId) {
        self.context.writers.insert(from.into(), sender);
        let answer = match self.replicas.touch(to.into()).map(|replica| replica.check_open(&self.context)) {
            Some(Ok(())) => Item::WriterFound { from, to },
            Some(Err(Decline::NotWriter(writer))) => Item::Redirect { from, to, writer },
            None => Item::Redirect { from, to, writer: self.replicas.hint(&self.context, to.into()) },
            Some(Err(_)) => return,
        };
        self.context.post(sender, answer);
    }

    fn on_envelopes(
        &mut self,
        sender: NodeId,
        from: ShardId,
        to: ShardId,
        versions: Versions,
        previous: Option<zonedb_model::Stamp>,
        envelopes: &[Envelope],
    ) {
        if envelopes.iter().any(|envelope| (envelope.from, envelope.to) != (from, to)) {
            return;
        }
        self.context.writers.insert(from.into(), sender);
        let replica: Option<&mut Replica> = self.replicas.touch(to.into());
        let taken = replica.map(|replica| {
            replica.writing_or_decline(&self.context)?.on_envelopes(
                &mut self.context,
                versions,
                previous,
                envelopes,
            )
        });
        let writer = match taken {
            Some(Err(Decline::NotWriter(writer))) => writer,
            None => self.replicas.hint(&self.context, to.into()),
            Some(_) => return,
        };
        self.context.post(sender, Item::Redirect { from, to, writer });
    }
}

/// `None` for a shard that no world has, whose number might be taken for the directory's.
pub(super) fn group_of(shard: ShardId) -> Option<GroupId> {
    (usize::from(shard.0) < ShardId::LIMIT).then(|| shard.into())
}

/// A gateway that sends a zone no calls may never learn of its new writer, so another replica passes its report on.
fn take_watchers(node: &mut NodeContext, replicas: &mut Replicas, from: Peer, watchers: Watchers) {
    let Some(replica) = group_of(watchers.zone).and_then(|group| replicas.get_mut(group)) else { return };
    match (replica.writing_or_decline(node), from) {
        (Ok(mut writing), _) => writing.on_watchers(node, watchers),
        (Err(Decline::NotWriter(Some(writer))), Peer::Gateway(_)) => {
            node.send(Peer::Node(writer), Message::Watchers(vec![watchers]))
        }
        (Err(_), _) => {}
    }
}

fn deny_feed(node: &mut NodeContext, replicas: &Replicas, reader: Peer, feed: FeedId) {
    let why = Ending::NotHere(group_of(feed.shard).and_then(|group| replicas.hint(node, group)));
    node.send(reader, Message::FeedEvent(FeedEvent::Ended { feed, why }));
}
