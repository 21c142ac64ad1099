use super::inlet::{self, Arrival};
use super::reading::{BYTES_A_TURN, PILED_BYTES_PAUSE};
use super::sources::{Limits, Network, Sources};
use super::*;
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::time::Instant;
use tokio_rustls::rustls::ServerConfig;
use zonedb_protocol::websocket::{Opcode, put_frame};
use zonedb_protocol::{Answer, Frame, Ops, Section, ServerMessage, Subprotocol, SubscriptionId};

/// Stands in for the listener, and hands WebSockets to one worker.
struct Door {
    listener: TcpListener,
    worker: inlet::Worker,
    sources: Sources,
}

impl Door {
    fn new(connections_max: usize) -> (Self, Sockets) {
        let (worker, inlet) = inlet::pair(connections_max).unwrap();
        let (listener, sources) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), Sources::new(Limits::default(), 1));
        (Self { listener, worker, sources }, Sockets::new(inlet).unwrap())
    }

    /// The listener has read `early_bytes`, and `unread` waits in the socket.
    fn connect(
        &self,
        subprotocol: Subprotocol,
        early_bytes: Vec<u8>,
        unread: &[u8],
        tls: Option<&Arc<ServerConfig>>,
    ) -> TcpStream {
        let mut client = TcpStream::connect(self.listener.local_addr().unwrap()).unwrap();
        let (socket, address) = self.listener.accept().unwrap();
        if !unread.is_empty() {
            client.write_all(unread).unwrap();
            socket.peek(&mut [0]).unwrap();
        }
        socket.set_nonblocking(true).unwrap();
        let (transport, address) =
            (Transport::new(mio::net::TcpStream::from_std(socket), tls).unwrap(), address.ip());
        let arrival = Arrival { transport, address, subprotocol, response: String::new(), early_bytes };
        self.worker.hand_over(arrival, self.sources.admit(Instant::now(), Network::of(address)).unwrap());
        client
    }

    /// Connects a client that has said hello in JSON.
    fn greet(&self, unread: &[u8], tls: Option<&Arc<ServerConfig>>) -> TcpStream {
        let mut hello = Vec::new();
        put_frame(Opcode::Text, Some([0; 4]), br#"{"type":"hello"}"#, &mut hello);
        self.connect(Subprotocol::JSON, hello, unread, tls)
    }
}

/// Takes turns until `is_wanted` says yes to an input, and has the client do `step` before each.
fn run_until<T>(sockets: &mut Sockets, mut step: impl FnMut(), is_wanted: impl Fn(Input) -> Option<T>) -> T {
    loop {
        step();
        sockets.read(Moment(0), Timestamp(0)).unwrap();
        sockets.flush();
        while let Some(input) = sockets.next_input() {
            assert!(!matches!(input, Input::Drained(_)), "it gave no sign of life until it had taken all");
            if let Some(found) = is_wanted(input) {
                return found;
            }
        }
    }
}

#[tokio::test]
async fn a_client_that_is_not_being_read_is_alive_while_it_takes_what_it_was_sent() {
    let (door, mut sockets) = Door::new(1);
    let mut client = door.greet(&[], None);
    let id = run_until(&mut sockets, || {}, |it| if let Input::Hello(id, ..) = it { Some(id) } else { None });
    sockets.send_raw(id, |out| out.resize(128 << 20, 0));
    run_until(&mut sockets, || {}, |it| matches!(it, Input::Blocked(_)).then_some(()));
    sockets.send_raw(id, |out| out.resize(out.len() + 2 * PILED_BYTES_PAUSE, 0));
    client.write_all(&[0]).unwrap();
    client.set_nonblocking(true).unwrap();
    let take = || _ = std::io::Read::read(&mut client, &mut [0; 1 << 16]);
    run_until(&mut sockets, take, |it| matches!(it, Input::Alive(_)).then_some(()));
}

/// The bug edges-723. On a slow link one record takes longer than a client may leave a ping unanswered.
#[tokio::test]
async fn part_of_a_tls_record_is_a_sign_of_life() {
    let identity = rcgen::generate_simple_self_signed(["edge".to_owned()]).unwrap();
    let (chain, key) = (vec![identity.cert.der().clone()], identity.signing_key.serialize_der());
    let tls = ServerConfig::builder_with_provider(crypto_provider()).with_safe_default_protocol_versions();
    let tls = tls.unwrap().with_no_client_auth().with_single_cert(chain, key.try_into().unwrap()).unwrap();
    let (door, mut sockets) = Door::new(1);
    // The header of a record of 4 KiB, and its first byte.
    let _client = door.greet(&[22, 3, 3, 16, 0, 1], Some(&tls.into()));
    sockets.read(Moment(0), Timestamp(0)).unwrap();
    assert!(matches!(sockets.next_input(), Some(Input::Hello(..))));
    assert!(matches!(sockets.next_input(), Some(Input::Alive(_))));
}

#[tokio::test]
async fn a_turn_decodes_only_one_of_many_long_messages_whose_last_bytes_come_together() {
    const CLIENTS: usize = 8;
    let (door, mut sockets) = Door::new(CLIENTS);
    let mut garbage = Vec::new();
    put_frame(Opcode::Binary, Some([0; 4]), &[0xff; BYTES_A_TURN], &mut garbage);
    let last_byte = garbage.pop().unwrap();
    let mut clients = Vec::new();
    for _ in 0..CLIENTS {
        clients.push(door.connect(Subprotocol::BINARY, garbage.clone(), &[last_byte], None));
    }
    for turn in 1..=CLIENTS {
        sockets.read(Moment(0), Timestamp(0)).unwrap();
        assert_eq!(sockets.counts().dismissed, turn as u64);
    }
}

#[tokio::test]
async fn an_answer_goes_past_the_frames_of_others_and_shares_a_write_with_its_own() {
    const CLIENTS: usize = 3 * writing::FRAMES_A_FLUSH;
    let (door, mut sockets) = Door::new(CLIENTS);
    let connect = |_| {
        let client = door.greet(&[], None);
        (
            client,
            run_until(&mut sockets, || {}, |it| if let Input::Hello(id, ..) = it { Some(id) } else { None }),
        )
    };
    let mut clients: Vec<_> = (0..CLIENTS).map(connect).collect();
    clients.iter().for_each(|(_, id)| sockets.tell(*id, &ServerMessage::Frame(Frame::default())));
    let (mut last, id) = clients.pop().unwrap();
    sockets.tell(id, &ServerMessage::Answer { number: 1, answer: Answer::Unknown });
    sockets.flush();
    assert_eq!(sockets.counts().writes as usize, 1 + writing::FRAMES_A_FLUSH);
    let mut bytes = [0; 1024];
    let count = std::io::Read::read(&mut last, &mut bytes).unwrap();
    let text = String::from_utf8_lossy(&bytes[..count]);
    assert!(text.find("frame").unwrap() < text.find("answer").unwrap(), "{text}");
    sockets.flush();
    sockets.flush();
    assert_eq!((sockets.counts().writes as usize, sockets.frame_backlog()), (CLIENTS, 0));
}

#[tokio::test]
async fn a_client_whose_frame_has_gone_with_an_answer_loses_its_place_in_line() {
    const CLIENTS: usize = 3 * writing::FRAMES_A_FLUSH;
    let (door, mut sockets) = Door::new(CLIENTS);
    let hello = |input| if let Input::Hello(id, ..) = input { Some(id) } else { None };
    let connect = |_| (door.greet(&[], None), run_until(&mut sockets, || {}, hello));
    let clients: Vec<_> = (0..CLIENTS).map(connect).collect();
    let frame = ServerMessage::Frame(Frame::default());
    clients.iter().for_each(|(_, id)| sockets.tell(*id, &frame));
    let (_, caller) = clients[writing::FRAMES_A_FLUSH];
    sockets.tell(caller, &ServerMessage::Answer { number: 1, answer: Answer::Unknown });
    sockets.flush();
    assert_eq!(sockets.unwritten_frames(), 2 * writing::FRAMES_A_FLUSH - 1);
    sockets.read(Moment(7000), Timestamp(0)).unwrap();
    sockets.tell(caller, &frame);
    assert_eq!(sockets.frame_wait(Moment(9000)), Duration::from_millis(9));
    sockets.flush();
    assert_eq!(sockets.frame_wait(Moment(9000)), Duration::ZERO, "the next flush takes the rest");
    sockets.flush();
    assert_eq!((sockets.counts().writes as usize, sockets.unwritten_frames()), (CLIENTS + 1, 0));
}

/// The bug stress-8.
#[tokio::test]
async fn a_client_that_reads_nothing_is_dropped_before_one_for_which_the_thread_holds_more() {
    let (door, mut sockets) = Door::new(2);
    let [(_idler, idler), (_reader, reader)] = [(); 2].map(|()| {
        let client = door.greet(&[], None);
        (
            client,
            run_until(&mut sockets, || {}, |it| if let Input::Hello(id, ..) = it { Some(id) } else { None }),
        )
    });
    sockets.held_bytes_max = 100 << 20;
    sockets.send_raw(idler, |out| out.resize(40 << 20, 0));
    run_until(&mut sockets, || {}, |it| matches!(it, Input::Blocked(_)).then_some(()));
    sockets.check(Moment(0), |_| None);
    assert_eq!(sockets.counts().open, 2);
    let subscriptions = Holding { bytes: 80 << 20, player: None, is_signed_in: false, idle: Duration::ZERO };
    sockets.check(Moment(2_000_000), |id| (id == reader).then_some(subscriptions));
    assert!(matches!(sockets.next_input(), Some(Input::Gone(id)) if id == idler));
    assert_eq!(sockets.counts().open, 1);
}

/// Connects clients that ask for compression, and gives each a snapshot that does not shrink.
fn with_snapshots(door: &Door, sockets: &mut Sockets, sizes: &[usize]) -> Vec<(TcpStream, ConnectionId)> {
    let (mut hello, mut early_bytes) = (Vec::new(), Vec::new());
    let (credential, floors, answered) = Default::default();
    let message = Hello {
        credential,
        session: SessionId(1),
        connection: 1,
        redirected: false,
        known: None,
        floors,
        answered,
        token: None,
        features: zonedb_protocol::Features::DEFLATE,
    };
    zonedb_protocol::binary::encode(&ClientMessage::Hello(message.into()), &mut hello);
    put_frame(Opcode::Binary, Some([0; 4]), &hello, &mut early_bytes);
    let clients = Vec::from_iter(sizes.iter().map(|_| {
        let client = door.connect(Subprotocol::BINARY, early_bytes.clone(), &[], None);
        client.set_nonblocking(true).unwrap();
        (client, run_until(sockets, || {}, |it| if let Input::Hello(id, ..) = it { Some(id) } else { None }))
    }));
    for ((_, id), size) in clients.iter().zip(sizes) {
        let ops = Ops((0..size / 8).flat_map(|_| zonedb_net::random().to_le_bytes()).collect());
        let sections = [Section { subscription: SubscriptionId(1), fresh: true, ops }].into_iter().collect();
        sockets.tell(*id, &ServerMessage::Frame(Frame { sections, ..Frame::default() }));
    }
    clients
}

fn take_all(client: &mut TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    _ = std::io::Read::read_to_end(client, &mut bytes);
    bytes
}

/// The bug stress-1.
#[tokio::test]
async fn few_long_frames_are_begun_at_once_and_the_clients_of_the_others_get_heartbeats() {
    const HEARTBEAT: [u8; 3] = [0x82, 1, 2];
    let (door, mut sockets) = Door::new(21);
    let mut clients = with_snapshots(&door, &mut sockets, &[vec![130_000; 20], vec![20_000]].concat());
    sockets.flush();
    assert_eq!(sockets.counts().writes, 3, "two large frames are begun, and the small one does not wait");
    assert!(sockets.transcoding_backlog() > 18 * 130_000);
    (0..HEARTBEAT_CHECKS).for_each(|_| sockets.check(Moment(0), |_| None));
    let mut taken = vec![Vec::new(); clients.len()];
    while taken[..20].iter().any(|bytes| bytes.len() < 130_000) {
        sockets.read(Moment(0), Timestamp(0)).unwrap();
        sockets.flush();
        clients.iter_mut().zip(&mut taken).for_each(|((client, _), bytes)| bytes.extend(take_all(client)));
    }
    assert!(taken[2..20].iter().all(|bytes| bytes.starts_with(&HEARTBEAT)));
    assert_eq!(sockets.transcoding_backlog(), 0);
}

/// The bug stress-4.
#[tokio::test]
async fn a_closing_socket_is_kept_while_it_takes_its_last_frame_and_no_longer() {
    let (door, mut sockets) = Door::new(1);
    let mut client = door.greet(&[], None);
    let id = run_until(&mut sockets, || {}, |it| if let Input::Hello(id, ..) = it { Some(id) } else { None });
    sockets.send_raw(id, |out| out.resize(128 << 20, 0));
    run_until(&mut sockets, || {}, |it| matches!(it, Input::Blocked(_)).then_some(()));
    sockets.close(Moment(0), id);
    client.set_nonblocking(true).unwrap();
    for checks in 0..1000 {
        let (now, sent) = (Moment(checks * 100_000), sockets.counts().sent_bytes);
        assert!(checks > 400 || sockets.counts().open == 1, "it was cut after {checks} checks");
        while checks <= 400 && checks % 100 == 0 && sockets.counts().sent_bytes == sent {
            take_all(&mut client);
            sockets.read(now, Timestamp(0)).unwrap();
            sockets.flush();
        }
        sockets.check(now, |_| None);
    }
    assert_eq!(sockets.counts().open, 0);
}

/// The bug gates-2.
#[tokio::test]
async fn a_kicked_players_socket_is_cut_although_it_still_reads() {
    let (door, mut sockets) = Door::new(1);
    let mut client = door.greet(&[], None);
    let id = run_until(&mut sockets, || {}, |it| if let Input::Hello(id, ..) = it { Some(id) } else { None });
    sockets.send_raw(id, |out| out.resize(128 << 20, 0));
    run_until(&mut sockets, || {}, |it| matches!(it, Input::Blocked(_)).then_some(()));
    sockets.dismiss(Moment(0), id, Error::new(ErrorCode::Forbidden, "out"));
    client.set_nonblocking(true).unwrap();
    let sent = sockets.counts().sent_bytes;
    while sockets.counts().sent_bytes == sent {
        take_all(&mut client);
        sockets.read(Moment(0), Timestamp(0)).unwrap();
        sockets.flush();
    }
    sockets.check(Moment(1) + PATIENCE, |_| None);
    assert_eq!(sockets.counts().open, 0);
}
