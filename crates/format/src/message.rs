//! Everything that servers say to each other. Any message may be lost or late.

use crate::edge::EdgeMessage;
use crate::feed::{FeedEvent, FeedRequest};
use crate::fencing::Fencing;
use crate::map::{GatewayReport, MapUpdate};
use crate::operator::{NodeReport, Order, Response};
use crate::request::{PresenceAck, PresenceReport, Relay, Reply, Request};
use crate::shared::CopyMessage;
use crate::watchers::Watchers;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zonedb_model::access::{Kick, KickId};
use zonedb_model::{GatewayId, Key, RowId, SessionId, ShardId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    Request(Request),
    Reply(Reply),
    FeedRequest(FeedRequest),
    FeedEvent(FeedEvent),
    /// Between nodes, in the node crate's own format.
    Replication(Bytes),
    /// To a node, which answers `Pong`. A gateway adds the time that pongs have told it, by which a node learns of a pause.
    Ping(Option<zonedb_model::Timestamp>),
    Pong {
        map_version: u64,
        /// The node's wall clock, if that is confirmed.
        time: Option<zonedb_model::Timestamp>,
    },
    /// To a node, which answers `Map` if it has a later version. 0 means none.
    MapWanted {
        have: u64,
    },
    Map(MapUpdate),
    /// A hint from a node to the gateways: it has just become the writer of these shards.
    Writing(Vec<ShardId>),
    /// To every node, from a gateway or node whose usual way to these rows leads through a shard that does not answer.
    FindRows(Vec<RowId>),
    /// A hint in answer to `FindRows`: requests for these rows would run in these shards, which the sender writes,
    /// or the rows are in transit from them.
    /// It is not sent empty.
    RowsFound(Vec<(RowId, ShardId)>),
    GatewayReport(GatewayReport),
    /// From every gateway to every node, twice a second while the game has hooks. The node answers `PresenceAck`.
    PresenceReport(PresenceReport),
    PresenceAck(PresenceAck),
    /// To the directory's writer, which answers `ReportTaken`.
    NodeReport(Box<NodeReport>),
    ReportTaken {
        map_version: u64,
        /// The directory has a gateway to put on the map, and cannot commit that.
        is_stalled: bool,
        /// The shards whose writers have not reported lately, in ascending order.
        stopped: Vec<ShardId>,
        /// The reporting node's, if the directory has weighed it.
        weight: Option<crate::operator::Weight>,
        /// Only for a replica of the directory, which may become its next writer.
        capacities: Option<Box<crate::map::GatewayCapacities>>,
    },
    Order {
        ticket: u64,
        order: Order,
    },
    Response {
        ticket: u64,
        response: Response,
    },
    Fencing(Fencing),
    /// A heartbeat from a node's watchdog to other nodes: the process is running, and its loop is in a long turn.
    Busy,
    /// Between an edge and a gateway, on a network of their own.
    Edge(EdgeMessage),
    /// From a shard's writer to every gateway process. Each of its threads answers `KicksTaken`.
    Kicks(Vec<Kick>),
    KicksTaken {
        /// The thread that answers.
        gateway: GatewayId,
        kicks: Vec<KickId>,
    },
    /// Between nodes, about their copies of the shared tables.
    Shared(CopyMessage),
    /// From a gateway or a node to a third party, which passes it on once.
    Relay(Relay),
    /// A hint from a node to a gateway that has a lease of this session: it has made a connection of this number to
    /// another. One with a lower number is probably half-open, and would keep the player online.
    Reconnected {
        player: Key,
        session: SessionId,
        number: u64,
    },
    /// The sender's cluster has this version. It comes before anything of that version, and the network itself takes it.
    ClusterVersion(zonedb_model::HistoryId, crate::versions::ClusterVersion),
    /// Reserved for tests of upgrades. It asks nothing of its receiver.
    Rehearsal(crate::rehearsal::Novelty),
    Detour(crate::detour::Detour),
    /// From a gateway's thread to a node, which answers `CheckedUp`. `sent` is by the gateway's steady clock, in microseconds.
    Checkup {
        gateway: GatewayId,
        sent: u64,
    },
    CheckedUp {
        gateway: GatewayId,
        sent: u64,
        /// The node is in touch with no group's leader, as on the losing side of a partition.
        is_stranded: bool,
        /// It has no time for more players.
        is_full: bool,
    },
    /// From a gateway's thread to any node, which passes it to the directory. It takes cluster version 2.
    GatewayGame {
        gateway: GatewayId,
        game_version: u64,
    },
    /// From the directory's writer to a node that has heard no backup agent since it started: whether the world has a backup,
    /// for which the node is to keep its logs. It takes cluster version 4.
    BackedUp(bool),
    /// Goes the same way, before a `GatewayReport` whose thread has lately been fetching many of its zones' mirrors. That
    /// report says nothing of its speed. It takes cluster version 4.
    GatewayLoading(GatewayId),
    /// From a gateway's thread to the writer of these zones. Another replica passes it on once. It takes cluster version 4.
    Watchers(Vec<Watchers>),
    /// Goes as `GatewayLoading` does, if the thread has told any clients that their streams are stalled: how many. It takes
    /// cluster version 4.
    GatewayStalls(GatewayId, u32),
    /// From the directory's writer, before each `ReportTaken` for a while after it has given every gateway a new lease: how long
    /// ago that was. It takes cluster version 4.
    LeasesRenewed(std::time::Duration),
    /// From the directory's writer to its followers, before it proposes a plan that rests on these. It takes
    /// cluster version 4.
    GatewayCapacities(Box<crate::map::GatewayCapacities>),
}

#[test]
fn only_a_later_release_decodes_the_new_record_and_message() {
    use crate::map::Edit;
    use crate::rehearsal::{NEXT, Novelty, VERSION, play_in_thread};
    use crate::versions::ClusterVersion;
    use zonedb_model::codec::{Malformed, decode, encode};
    play_in_thread(Some(NEXT));
    assert_eq!(Novelty::allowed_at(ClusterVersion::NEWEST), None);
    let novelty = Novelty::allowed_at(VERSION).unwrap();
    let (edit, message) = (encode(&Edit::Rehearsal(novelty)), encode(&Message::Rehearsal(novelty)));
    assert!(decode::<Edit>(&edit).is_ok() && decode::<Message>(&message).is_ok());
    play_in_thread(None);
    assert_eq!((decode::<Edit>(&edit), decode::<Message>(&message)), (Err(Malformed), Err(Malformed)));
    assert_eq!(Novelty::allowed_at(VERSION), None);
}
