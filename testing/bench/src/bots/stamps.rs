//! When bytes came to an observer's socket, by the kernel's own stamps. From then on they wait only for the bot.

use crate::host;
use mio::net::TcpStream;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeSpec;
use std::io::{self, IoSliceMut};
use std::os::fd::AsRawFd;
use std::time::{Duration, SystemTime};
use zonedb_model::Moment;

/// The latest moments at which the bytes of one read can have come. The kernel stamps only the last of them.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub first: Moment,
    pub last: Moment,
}

impl Arrival {
    pub fn later_by(self, delay: Duration) -> Self {
        Self { first: self.first + delay, last: self.last + delay }
    }
}

pub struct Stamps {
    /// When the loop last learned that the socket had bytes.
    announced: Moment,
    last_read: Moment,
}

impl Stamps {
    pub fn new(stream: &TcpStream) -> io::Result<Self> {
        setsockopt(stream, sockopt::ReceiveTimestampns, &true)?;
        Ok(Self { announced: Moment(0), last_read: Moment(0) })
    }

    pub fn announce(&mut self, polled: Moment) {
        self.announced = polled;
    }

    pub fn read(&mut self, stream: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, Option<Arrival>)> {
        let (mut slices, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(TimeSpec));
        let read = recvmsg::<()>(stream.as_raw_fd(), &mut slices, Some(&mut control), MsgFlags::empty())?;
        let stamp = read.cmsgs()?.find_map(|message| match message {
            ControlMessageOwned::ScmTimestampns(stamp) => {
                Some(SystemTime::UNIX_EPOCH + Duration::from(stamp))
            }
            _ => None,
        });
        // Stamps are by the wall clock. It is read first, so that a pause in between never lengthens a wait.
        let (age, now) = (stamp.and_then(|stamp| stamp.elapsed().ok()), host::now());
        let last = age.map(|age| Moment(now.0.saturating_sub(age.as_micros() as u64)));
        let unread_since = (self.announced > self.last_read).then_some(self.announced);
        self.last_read = now;
        Ok((read.bytes, last.map(|last| Arrival { first: last.min(unread_since.unwrap_or(last)), last })))
    }
}

#[test]
fn bytes_are_dated_by_their_arrival_and_not_by_their_reading() {
    use std::io::Write;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let stream = TcpStream::from_std(std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap());
    let (mut stamps, mut server) = (Stamps::new(&stream).unwrap(), listener.accept().unwrap().0);
    let mut send = || {
        let before = host::now();
        server.write_all(b"frame").unwrap();
        std::thread::sleep(Duration::from_millis(50));
        before
    };
    // The kernel begins to stamp a little after it is first asked to.
    assert!((0..100).any(|_| {
        send();
        stamps.read(&stream, &mut [0; 64]).unwrap().1.is_some()
    }));
    send();
    let polled = host::now();
    stamps.announce(polled);
    std::thread::sleep(Duration::from_millis(5));
    let second = send();
    let Arrival { first, last } = stamps.read(&stream, &mut [0; 64]).unwrap().1.unwrap();
    assert_eq!(first, polled);
    assert!(last + Duration::from_millis(1) >= second && last + Duration::from_millis(49) <= host::now());
}
