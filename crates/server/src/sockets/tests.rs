use super::inlet::{self, Arrival};
use super::reading::{BYTES_A_TURN, PILED_BYTES_PAUSE};
use super::sources::{Limits, Network, Sources};
use super::*;
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::time::Instant;
use tokio_rustls::rustls::ServerConfig;
use zonedb_protocol::websocket::{Opcode, put_frame};
use zonedb_protocol::{Answer, Frame, ServerMessage, Subprotocol};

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
    let subscriptions = Holding { bytes: 80 << 20, is_signed_in: false, idle: Duration::ZERO };
    sockets.check(Moment(2_000_000), |id| (id == reader).then_some(subscriptions));
    assert!(matches!(sockets.next_input(), Some(Input::Gone(id)) if id == idler));
    assert_eq!(sockets.counts().open, 1);
}
