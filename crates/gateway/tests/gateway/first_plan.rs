//! A new gateway whose map names only gateways that are gone, as after a power cut (bug peak-1).

use crate::rig::{EDGE, Rig};
use crate::steering::schema;
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_edge::Input;
use zonedb_format::feed::FeedRequest;
use zonedb_format::request::{Answer, Ask, Decline, Outcome};
use zonedb_format::versions::ClusterVersion;
use zonedb_model::{Cells, GatewayId, Position, ShardId, Value};
use zonedb_protocol::{ClientMessage, ServerMessage, Subscription, SubscriptionId};

const ZONES: u16 = 40;

/// Gateways 101 to 120 served two zones each. Its edge can use it and the `others`.
fn started(others: impl IntoIterator<Item = u64>) -> Rig {
    let servers = (0..ZONES).map(|zone| Some(GatewayId(101 + u64::from(zone / 2)))).collect();
    let mut rig = Rig::among(servers, schema(), |it| it.snapshots_at_once = 2 * usize::from(ZONES));
    tell_usable(&mut rig, others);
    rig
}

fn tell_usable(rig: &mut Rig, others: impl IntoIterator<Item = u64>) {
    let usable = [1].into_iter().chain(others).map(GatewayId).collect();
    rig.gateway.on_edge_input(rig.now, Input::Usable(EDGE, usable));
}

/// Each player stands in the zone of its number.
fn connect(rig: &mut Rig, players: impl IntoIterator<Item = u16>) {
    for player in players {
        let id = rig.connect(player.into(), None);
        let subscription = Subscription { id: SubscriptionId(1), query: "me".into(), args: Cells::default() };
        rig.gateway.on_client(rig.now, id, ClientMessage::Subscribe(subscription));
    }
}

/// The zones run, and the directory makes a new map twice a second.
fn pass(rig: &mut Rig, millis: u64) -> Vec<ServerMessage> {
    let mut told = Vec::new();
    for _ in 0..millis / 100 {
        if rig.now.0.is_multiple_of(500_000) {
            rig.publish(schema());
        }
        told.extend(pass_without_directory(rig, 100, true));
    }
    told
}

fn pass_without_directory(rig: &mut Rig, millis: u64, do_zones_commit: bool) -> Vec<ServerMessage> {
    rig.pass(Duration::from_millis(millis), |ask| {
        let shard = match ask {
            Ask::Locate(row) => ShardId(row.key().0 as u16),
            Ask::Head(zone) if do_zones_commit => *zone,
            _ => return Err(Decline::NotWriter(None)),
        };
        Ok(Answer::Done { shard, position: Position(1), outcome: Outcome::Committed(Value::Bool(true)) })
    })
}

fn fetched(rig: &Rig) -> BTreeSet<u16> {
    let zone =
        |it: &FeedRequest| if let FeedRequest::Open { feed, .. } = it { Some(feed.shard.0) } else { None };
    rig.feed_requests.iter().filter_map(zone).collect()
}

fn sent_to(told: &[ServerMessage]) -> Vec<&str> {
    told.iter()
        .filter_map(|it| if let ServerMessage::Redirect { url } = it { Some(&**url) } else { None })
        .collect()
}

#[test]
fn it_fetches_nothing_until_the_plan_comes_and_then_only_its_own_zones() {
    let mut rig = started(2..=20);
    connect(&mut rig, 0..ZONES);
    let told = pass(&mut rig, 1900);
    let stalled = told.iter().filter(|it| matches!(it, ServerMessage::Stalled(zones) if zones.len() == 1));
    assert_eq!((fetched(&rig), sent_to(&told).len(), stalled.count()), ([].into(), 0, ZONES.into()));

    rig.servers = (0..ZONES).map(|zone| Some(GatewayId(1 + u64::from(zone / 2)))).collect();
    rig.publish(schema());
    let told = pass(&mut rig, 200);
    assert_eq!((fetched(&rig), sent_to(&told).len()), ([0, 1].into(), 38));
}

#[test]
fn without_a_plan_it_shares_the_world_with_all_that_its_edge_can_use_after_twenty_seconds() {
    let mut rig = started(2..=4);
    connect(&mut rig, 0..ZONES);
    assert_eq!((sent_to(&pass(&mut rig, 19_900)).len(), fetched(&rig).len()), (0, 0));
    let told = pass(&mut rig, 300);
    assert_eq!(BTreeSet::from_iter(sent_to(&told)), ["2", "3", "4"].into());
    assert_eq!(sent_to(&told).len() + fetched(&rig).len(), usize::from(ZONES));
}

/// L3.
#[test]
fn one_that_has_run_beside_an_owner_never_waits() {
    let mut rig = started([101]);
    pass(&mut rig, 100);
    tell_usable(&mut rig, []);
    connect(&mut rig, 0..ZONES);
    pass(&mut rig, 100);
    assert!(!fetched(&rig).is_empty());
}

/// L3.
#[test]
fn a_stopped_directory_holds_up_no_stream_whose_zone_commits() {
    for (worked_for, millis) in [(0, 200), (2000, 1000)] {
        let mut rig = started(2..=4);
        connect(&mut rig, 0..ZONES);
        pass(&mut rig, worked_for);
        pass_without_directory(&mut rig, millis, true);
        assert!(!fetched(&rig).is_empty());
        assert!(!sent_to(&pass_without_directory(&mut rig, 4000, true)).is_empty());
    }
}

/// So it is after a power cut, until the directory has started the clock.
#[test]
fn it_fetches_nothing_while_no_zone_commits() {
    let mut rig = started(2..=4);
    connect(&mut rig, 0..ZONES);
    pass_without_directory(&mut rig, 10_000, false);
    assert_eq!(fetched(&rig), [].into());
}

/// L3.
#[test]
fn a_few_clients_are_served_without_a_plan() {
    let mut rig = started(2..=4);
    connect(&mut rig, [20, 30]);
    pass(&mut rig, 100);
    assert_eq!(fetched(&rig), [20, 30].into());
}

/// L3. The sender has given up waiting, and has been serving the client.
#[test]
fn a_client_that_another_gateway_sends_is_held_up_for_less_than_a_second() {
    let mut rig = started([2]);
    rig.are_redirected = true;
    connect(&mut rig, 0..ZONES);
    let told = pass(&mut rig, 1000);
    assert!(!told.iter().any(|it| matches!(it, ServerMessage::Stalled(_))));
    assert!(!fetched(&rig).is_empty());
}

#[test]
fn a_thread_tells_the_directory_while_its_own_zones_queue() {
    let [old, new] = [ClusterVersion::THIRD, ClusterVersion::FOURTH];
    for (zones, version, is_loading) in [(1, new, false), (ZONES, new, true), (ZONES, old, false)] {
        let mut rig =
            Rig::among(vec![Some(GatewayId(1)); ZONES.into()], schema(), |it| it.snapshots_at_once = 1);
        rig.cluster_version = version;
        rig.publish(schema());
        connect(&mut rig, 0..zones);
        pass(&mut rig, 2500);
        assert_eq!(rig.loading_reports > 0, is_loading);
    }
}
