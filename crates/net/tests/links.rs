//! Nets talking over loopback, some through a relay that can meddle.

use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, timeout};
use zonedb_format::rehearsal::{self, NEXT, Novelty, play_in_thread};
use zonedb_format::versions::{ClusterVersion, Release, Unsupported};
use zonedb_format::{Message, Peer};
use zonedb_model::{GatewayId, HistoryId, NodeId};
use zonedb_net::{Config, Encryption, Event, Fault, Net, QUEUE_BYTES_MAX, Refusal, Secret};

const PATIENCE: Duration = Duration::from_secs(60);
const ONE: Peer = Peer::Node(NodeId(1));
const TWO: Peer = Peer::Node(NodeId(2));
const GATEWAY: Peer = Peer::Gateway(GatewayId(7));
const OPERATOR: Peer = Peer::Operator(9);

fn config(me: Peer) -> Config {
    let (cluster_secret, admin_token) = (Secret::new("secret"), Secret::new("token"));
    Config {
        me,
        seeds: Vec::new(),
        cluster_secret,
        admin_token,
        encryption: Encryption::Remote,
        edge_links: Default::default(),
    }
}

async fn bind() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

async fn node(config: Config) -> (Net, String) {
    let ((listener, address), mut net) = (bind().await, Net::new(config));
    net.listen(listener);
    (net, address)
}

fn dialler(config: Config, address_of_one: &str) -> Net {
    let mut net = Net::new(config);
    net.set_address(NodeId(1), address_of_one);
    net
}

fn numbered(have: u64) -> Message {
    Message::MapWanted { have }
}

/// Drives both until the first has `count` events. Returns those of both.
async fn hear(count: usize, net: &mut Net, other: &mut Net) -> (Vec<Event>, Vec<Event>) {
    let (mut events, mut others) = (Vec::new(), Vec::new());
    let both = async {
        while events.len() < count {
            tokio::select! {
                () = net.receive(&mut events) => {}
                () = other.receive(&mut others) => {}
            }
        }
    };
    timeout(PATIENCE, both).await.expect("the events come");
    (events, others)
}

/// Passes one connection on, and records what the dialler sends.
async fn eavesdrop(target: String) -> (String, Arc<Mutex<Vec<u8>>>) {
    let ((listener, address), heard) = (bind().await, Arc::new(Mutex::new(Vec::new())));
    let record = heard.clone();
    tokio::spawn(async move {
        let (mut from_dialler, mut to_dialler) = listener.accept().await.unwrap().0.into_split();
        let (mut from_node, mut to_node) = TcpStream::connect(target).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_node, &mut to_dialler).await });
        let mut buffer = [0; 4096];
        while let Ok(count @ 1..) = from_dialler.read(&mut buffer).await {
            record.lock().unwrap().extend_from_slice(&buffer[..count]);
            to_node.write_all(&buffer[..count]).await.unwrap();
        }
    });
    (address, heard)
}

#[tokio::test]
async fn messages_keep_their_order_and_are_answered_on_the_same_connection() {
    for encryption in [Encryption::Never, Encryption::Always] {
        let (mut one, address) = node(Config { encryption, ..config(ONE) }).await;
        let mut gateway = Net::new(Config { encryption, seeds: vec![address], ..config(GATEWAY) });
        let large = Message::Replication(vec![5; 20 << 20].into());
        let sent: Vec<_> = (0..50_000).map(numbered).chain([large, Message::Ping(None)]).collect();
        sent.iter().for_each(|message| gateway.send(Peer::Seed(0), message));
        let (got, _) = hear(sent.len(), &mut one, &mut gateway).await;
        assert!(got.into_iter().eq(sent.into_iter().map(|message| Event::Message(GATEWAY, message))));

        one.send(GATEWAY, &numbered(1));
        assert_eq!(hear(1, &mut gateway, &mut one).await.0, [Event::Message(ONE, numbered(1))]);
        gateway.send(ONE, &numbered(2));
        assert_eq!(hear(1, &mut one, &mut gateway).await.0, [Event::Message(GATEWAY, numbered(2))]);
        assert_eq!(gateway.traffic().links, 1);
    }
}

#[tokio::test]
async fn a_seed_is_reached_on_the_link_that_already_leads_to_its_address() {
    let (mut one, address) = node(config(ONE)).await;
    let mut gateway = dialler(Config { seeds: vec![address.clone()], ..config(GATEWAY) }, &address);
    for to in [ONE, Peer::Seed(0)] {
        gateway.send(to, &Message::Ping(None));
        hear(1, &mut one, &mut gateway).await;
    }
    assert_eq!(one.traffic().links, 1);
}

#[tokio::test]
async fn an_owner_that_is_too_busy_to_wait_still_hears_a_peer_with_much_to_say() {
    let (mut one, address) = node(config(ONE)).await;
    let mut gateway = dialler(config(GATEWAY), &address);
    gateway.send(ONE, &Message::Ping(None));
    hear(1, &mut one, &mut gateway).await;
    (0..40).for_each(|_| one.send(GATEWAY, &Message::Replication(vec![5; 1 << 20].into())));
    let (mut events, mut unexpected, deadline) = (Vec::new(), Vec::new(), Instant::now() + PATIENCE);
    while events.len() < 40 {
        assert!(Instant::now() < deadline, "it heard only {} messages", events.len());
        tokio::task::yield_now().await;
        tokio::select! {
            biased;
            () = one.receive(&mut unexpected) => {}
            () = gateway.receive(&mut events) => {}
            () = std::future::ready(()) => {}
        }
    }
}

#[tokio::test]
async fn two_nodes_that_dial_each_other_at_once_lose_and_double_nothing() {
    let ((mut one, address_of_one), (mut two, address_of_two)) =
        (node(config(ONE)).await, node(config(TWO)).await);
    one.set_address(NodeId(2), &address_of_two);
    two.set_address(NodeId(1), &address_of_one);
    for round in 0..20 {
        one.send(TWO, &numbered(round));
        two.send(ONE, &numbered(round));
        let (at_one, mut at_two) = hear(1, &mut one, &mut two).await;
        at_two.extend(hear(1 - at_two.len(), &mut two, &mut one).await.0);
        assert_eq!(at_one, [Event::Message(TWO, numbered(round))]);
        assert_eq!(at_two, [Event::Message(ONE, numbered(round))]);
    }
}

#[tokio::test]
async fn two_nodes_that_dial_each_other_at_once_settle_on_one_connection() {
    let ((mut one, address_of_one), (mut two, address_of_two)) =
        (node(config(ONE)).await, node(config(TWO)).await);
    let ((to_one, dialled_by_two), (to_two, dialled_by_one)) =
        (eavesdrop(address_of_one).await, eavesdrop(address_of_two).await);
    one.set_address(NodeId(2), &to_two);
    two.set_address(NodeId(1), &to_one);
    for message in std::iter::repeat_n(numbered(0), 20).chain([Message::Replication(vec![5; 9000].into())]) {
        one.send(TWO, &message);
        two.send(ONE, &message);
        let (_, at_two) = hear(1, &mut one, &mut two).await;
        hear(1 - at_two.len(), &mut two, &mut one).await;
    }
    let has_large = [dialled_by_one, dialled_by_two].map(|sent| sent.lock().unwrap().len() > 9000);
    assert_eq!(has_large, [true, false]);
}

#[tokio::test]
async fn a_new_message_brings_its_version_and_old_peers_are_shut_out_before_it_is_delivered() {
    play_in_thread(Some(NEXT));
    let (mut one, address) = node(config(ONE)).await;
    let mut two = dialler(config(TWO), &address);
    play_in_thread(None);
    let mut old = dialler(config(GATEWAY), &address);
    play_in_thread(Some(NEXT));
    for net in [&mut one, &mut two, &mut old] {
        net.set_history(HistoryId(5));
        net.raise_cluster_version(ClusterVersion::NEWEST);
    }
    for net in [&mut two, &mut old] {
        net.send(ONE, &numbered(1));
        hear(1, &mut one, net).await;
    }

    let new = Message::Rehearsal(Novelty::allowed_at(rehearsal::VERSION).unwrap());
    two.raise_cluster_version(rehearsal::VERSION);
    two.send(ONE, &new);
    let why = Unsupported { release: Release::BUILT, cluster: rehearsal::VERSION };
    let expected = [Event::Message(TWO, new), Event::Refused(GATEWAY, Refusal::PeerUnsupported(why))];
    assert_eq!(hear(1, &mut one, &mut two).await.0, expected);
    assert_eq!(one.cluster_version(), Some(rehearsal::VERSION));

    assert_eq!(hear(1, &mut old, &mut one).await.0, [Event::Broken(ONE)]);
    old.send(ONE, &numbered(2));
    assert_eq!(
        hear(1, &mut old, &mut one).await,
        (vec![Event::Refused(ONE, Refusal::Unsupported(why))], vec![])
    );
    assert_eq!((old.unsupported().get(), one.unsupported().get()), (Some(&why), None));
}

#[tokio::test]
async fn neither_a_stranger_nor_another_cluster_can_tell_a_server_that_it_is_too_old() {
    for (secret, history, refusal) in [("another", 5, Refusal::Secret), ("secret", 6, Refusal::OtherCluster)]
    {
        play_in_thread(Some(NEXT));
        let (mut other, address) = node(Config { cluster_secret: Secret::new(secret), ..config(ONE) }).await;
        other.set_history(HistoryId(history));
        other.raise_cluster_version(rehearsal::VERSION);
        play_in_thread(None);
        let mut old = dialler(config(GATEWAY), &address);
        old.set_history(HistoryId(5));
        old.send(ONE, &numbered(1));
        assert_eq!(hear(1, &mut old, &mut other).await.0, [Event::Refused(ONE, refusal)]);
        assert_eq!((old.unsupported().get(), old.cluster_version()), (None, None));
    }
}

#[tokio::test]
async fn each_kind_of_stranger_is_refused_unheard() {
    let (secret, token) = (Secret::new("secret"), Secret::new("token"));
    let strangers = [
        (Config { cluster_secret: token, ..config(TWO) }, 5, Refusal::Secret),
        (Config { cluster_secret: Secret::new(""), ..config(GATEWAY) }, 5, Refusal::Secret),
        (Config { admin_token: secret, ..config(OPERATOR) }, 5, Refusal::AdminToken),
        (config(TWO), 6, Refusal::OtherCluster),
        (config(ONE), 5, Refusal::SameId),
    ];
    let (mut one, address) = node(config(ONE)).await;
    one.set_history(HistoryId(5));
    for (config, history, refusal) in strangers {
        let mut stranger = dialler(config, &address);
        stranger.set_history(HistoryId(history));
        stranger.send(ONE, &Message::Ping(None));
        assert_eq!(hear(1, &mut stranger, &mut one).await, (vec![Event::Refused(ONE, refusal)], vec![]));
    }

    let mut misled = Net::new(config(GATEWAY));
    misled.set_address(NodeId(2), &address);
    misled.send(TWO, &Message::Ping(None));
    let refused = Event::Refused(TWO, Refusal::OtherNode(NodeId(1)));
    assert_eq!(hear(1, &mut misled, &mut one).await, (vec![refused], vec![]));
}

#[tokio::test]
async fn one_secret_in_common_is_enough_and_a_link_ends_when_its_secrets_are_removed() {
    let holding = |me, secrets: &[&str]| {
        let secrets = Arc::new(Mutex::new(secrets.iter().map(|it| it.to_string()).collect::<Vec<_>>()));
        let held = secrets.clone();
        (
            Config { cluster_secret: Secret::rotating(move || held.lock().unwrap().clone()), ..config(me) },
            secrets,
        )
    };
    let (both, secrets) = holding(ONE, &["new", "old"]);
    let (mut one, address) = node(both).await;
    let mut thief = dialler(holding(GATEWAY, &["guess", "old"]).0, &address);
    let mut two = dialler(holding(TWO, &["old", "a", "b", "new"]).0, &address);
    for (net, name) in [(&mut thief, GATEWAY), (&mut two, TWO)] {
        net.send(ONE, &Message::Ping(None));
        assert_eq!(hear(1, &mut one, net).await.0, [Event::Message(name, Message::Ping(None))]);
    }

    secrets.lock().unwrap().pop();
    assert_eq!(hear(1, &mut thief, &mut one).await.0, [Event::Broken(ONE)]);
    thief.send(ONE, &Message::Ping(None));
    assert_eq!(hear(1, &mut thief, &mut one).await.0, [Event::Refused(ONE, Refusal::Secret)]);
    one.send(TWO, &Message::Ping(None));
    assert_eq!(hear(1, &mut two, &mut one).await.0, [Event::Message(ONE, Message::Ping(None))]);
}

#[tokio::test]
async fn a_recorded_connection_cannot_be_replayed_and_with_tls_cannot_be_read() {
    let words = b"the player's private words";
    for (encryption, readable) in [(Encryption::Never, true), (Encryption::Always, false)] {
        let (mut one, address) = node(config(ONE)).await;
        let (relay, heard) = eavesdrop(address.clone()).await;
        let mut gateway = dialler(Config { encryption, ..config(GATEWAY) }, &relay);
        gateway.send(ONE, &Message::Replication(words[..].into()));
        hear(1, &mut one, &mut gateway).await;
        let heard = heard.lock().unwrap().clone();
        assert_eq!(heard.windows(words.len()).any(|window| window == words), readable);
        assert_unheard(&mut one, &address, &heard).await;
    }
}

#[tokio::test]
async fn damaged_handshakes_are_closed_unheard() {
    let (mut one, address) = node(config(ONE)).await;
    let (relay, heard) = eavesdrop(address.clone()).await;
    let mut gateway = dialler(config(GATEWAY), &relay);
    gateway.send(ONE, &Message::Ping(None));
    hear(1, &mut one, &mut gateway).await;
    let valid = heard.lock().unwrap().clone();
    for (at, flip) in (0..valid.len()).flat_map(|at| [(at, 0x01), (at, 0x80), (at, 0x6c)]) {
        let mut damaged = valid.clone();
        damaged[at] ^= flip;
        assert_unheard(&mut one, &address, &damaged).await;
    }
}

async fn assert_unheard(net: &mut Net, address: &str, bytes: &[u8]) {
    let mut events = Vec::new();
    let attack = async {
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.write_all(bytes).await.unwrap();
        let _ = socket.shutdown().await;
        let _ = socket.read_to_end(&mut Vec::new()).await;
    };
    tokio::select! {
        closed = timeout(PATIENCE, attack) => closed.expect("the node hangs up"),
        () = net.receive(&mut events) => {}
    }
    assert_eq!(events, []);
}

#[tokio::test]
async fn a_peer_that_falls_silent_is_given_up_and_one_that_only_listens_is_not() {
    let (mut one, address) = node(config(ONE)).await;
    let (mut two, address_of_two) = node(config(TWO)).await;
    let mut gateway = dialler(config(GATEWAY), &address);
    gateway.set_address(NodeId(2), &address_of_two);
    gateway.send(TWO, &Message::Ping(None));
    hear(1, &mut two, &mut gateway).await;
    gateway.send(ONE, &numbered(1));
    hear(1, &mut one, &mut gateway).await;

    // Node 1 keeps its sockets and never runs again. Node 2, which was spoken to first, never says a word.
    gateway.send(ONE, &numbered(2));
    assert_eq!(hear(1, &mut gateway, &mut two).await.0, [Event::Broken(ONE)]);
    assert_eq!(gateway.traffic().links, 1);

    let (mut replacement, address) = node(config(ONE)).await;
    gateway.set_address(NodeId(1), &address);
    gateway.send(ONE, &numbered(3));
    assert_eq!(hear(1, &mut replacement, &mut gateway).await.0, [Event::Message(GATEWAY, numbered(3))]);
}

#[tokio::test]
async fn an_idle_link_is_closed_without_a_word() {
    let (mut one, address) = node(config(ONE)).await;
    let mut gateway = dialler(config(GATEWAY), &address);
    gateway.send(ONE, &Message::Ping(None));
    hear(1, &mut one, &mut gateway).await;
    one.send(GATEWAY, &Message::Ping(None));
    hear(1, &mut gateway, &mut one).await;

    tokio::time::pause();
    let (mut events, mut others) = (Vec::new(), Vec::new());
    let both = async { tokio::join!(one.receive(&mut events), gateway.receive(&mut others)) };
    timeout(Duration::from_secs(90), both).await.unwrap_err();
    assert_eq!((events, others, one.traffic().links, gateway.traffic().links), (vec![], vec![], 0, 0));
}

#[tokio::test]
async fn the_queue_to_a_peer_that_does_not_read_is_bounded() {
    let (_never_driven, address) = node(config(ONE)).await;
    let mut gateway = dialler(config(GATEWAY), &address);
    let (message, fit) = (Message::Replication(vec![0; 1 << 20].into()), QUEUE_BYTES_MAX >> 20);
    (0..fit + 10).for_each(|_| gateway.send(ONE, &message));
    assert_eq!(gateway.traffic().dropped_messages, 10);
}

#[tokio::test]
async fn faults_lose_or_delay_messages_but_spare_operators() {
    let (mut one, address) = node(config(ONE)).await;
    let (mut gateway, mut operator) =
        (dialler(config(GATEWAY), &address), dialler(config(OPERATOR), &address));
    gateway.inject(Fault::Isolate { inbound: false, outbound: true });
    gateway.send(ONE, &numbered(1));
    gateway.inject(Fault::Isolate { inbound: false, outbound: false });
    gateway.inject(Fault::Delay(Duration::from_millis(200)));
    let sent = Instant::now();
    gateway.send(ONE, &numbered(2));
    gateway.inject(Fault::Delay(Duration::ZERO));
    gateway.send(ONE, &numbered(3));
    let (got, _) = hear(2, &mut one, &mut gateway).await;
    assert_eq!(got, [2, 3].map(|number| Event::Message(GATEWAY, numbered(number))));
    assert!(sent.elapsed() >= Duration::from_millis(200));

    one.inject(Fault::Isolate { inbound: true, outbound: true });
    gateway.send(ONE, &numbered(4));
    gateway.flush();
    operator.send(ONE, &numbered(5));
    assert_eq!(hear(1, &mut one, &mut operator).await.0, [Event::Message(OPERATOR, numbered(5))]);
    one.send(OPERATOR, &numbered(6));
    assert_eq!(hear(1, &mut operator, &mut one).await, (vec![Event::Message(ONE, numbered(6))], vec![]));
}

#[tokio::test]
async fn a_peer_is_absent_from_a_refused_redial_until_it_connects_again() {
    let (mut one, address) = node(config(ONE)).await;
    let (mut two, address_of_two) = node(config(TWO)).await;
    two.set_address(NodeId(1), &address);
    two.send(ONE, &numbered(1));
    hear(1, &mut one, &mut two).await;

    one = Net::new(config(ONE));
    for is_absent in [false, true] {
        assert_eq!(hear(1, &mut two, &mut one).await.0, [Event::Broken(ONE)]);
        assert_eq!(two.check_absence(ONE), is_absent);
    }
    one.set_address(NodeId(2), &address_of_two);
    one.send(TWO, &numbered(2));
    hear(1, &mut two, &mut one).await;
    assert!(!two.check_absence(ONE));
}

/// Whether messages reach the process at a node's listed address within `limit`, while another that is a seed goes on answering.
async fn changes_over(me: Peer, knew_the_former: bool, is_foreign: bool, limit: Duration) -> bool {
    let ((mut old, former), (mut new, listed)) = (node(config(ONE)).await, node(config(ONE)).await);
    let mut asker = Net::new(Config { seeds: vec![former.clone()], ..config(me) });
    if knew_the_former {
        asker.set_address(NodeId(1), &former);
    }
    asker.avoid(is_foreign.then_some(&*listed).into_iter());
    asker.send(Peer::Seed(0), &Message::Ping(None));
    let (mut ticks, mut events) =
        (tokio::time::interval(Duration::from_millis(20)), [(); 3].map(|()| Vec::new()));
    let [of_old, of_new, of_asker] = &mut events;
    let until_the_new_one_hears = async {
        while of_new.is_empty() {
            tokio::select! {
                _ = ticks.tick(), if !of_old.is_empty() => {
                    asker.set_address(NodeId(1), &listed);
                    asker.send(ONE, &Message::Ping(None));
                }
                () = old.receive(of_old) => {}
                () = new.receive(of_new) => {}
                () = asker.receive(of_asker) => {}
            }
        }
    };
    timeout(limit, until_the_new_one_hears).await.is_ok()
}

/// Bug disks-12.
#[tokio::test]
async fn messages_go_to_the_process_at_a_nodes_listed_address_although_an_older_one_still_answers() {
    for (me, knew_the_former) in
        [(GATEWAY, true), (GATEWAY, false), (Peer::Operator(1), true), (Peer::Operator(1), false)]
    {
        assert!(changes_over(me, knew_the_former, false, PATIENCE).await);
    }
}

/// The seed is a staging copy, whose map still lists the live node.
#[tokio::test]
async fn an_operator_keeps_to_a_seed_whose_listed_address_is_foreign() {
    assert!(!changes_over(Peer::Operator(1), false, true, Duration::from_secs(3)).await);
}
