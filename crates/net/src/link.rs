//! One connection, from its first queued message to its end.
//!
//! A link notices a dead peer without a clock and without heartbeats. Whoever receives and has nothing to
//! say answers with an empty frame within two checks, so a link that has spoken and then heard nothing for
//! many checks is dead. Counting checks means that a process which was itself paused blames nobody.

use crate::frame::{Inbox, Outbox};
use crate::handshake::Proved;
use crate::round_trip::RoundTrip;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use zonedb_format::handshake::Versions;
use zonedb_format::{Message, Peer};
use zonedb_model::{HistoryId, Spans};

/// Messages to a peer that is this far behind are dropped.
pub const QUEUE_BYTES_MAX: usize = 64 << 20;
pub(crate) const CHECK_EVERY: Duration = Duration::from_millis(250);
const SILENT_CHECKS_MAX: u32 = 12;
const IDLE_CHECKS_MAX: u32 = 240;
/// One peer's share of a turn.
const READ_BYTES_MAX: usize = 1 << 20;

pub(crate) trait Socket: AsyncRead + AsyncWrite + Send + Sync {}
impl<T: AsyncRead + AsyncWrite + Send + Sync> Socket for T {}
pub(crate) type Stream = Pin<Box<dyn Socket>>;

pub(crate) struct Link {
    /// Who is at the other end or, while dialling, who is wanted.
    pub peer: Peer,
    /// The cluster that the peer said it is of.
    pub history: Option<HistoryId>,
    /// What the peer has said of its release and its cluster. `None` while dialling.
    pub versions: Option<Versions>,
    pub proved: Proved,
    /// `None` while dialling.
    pub stream: Option<Stream>,
    pub outbox: Outbox,
    /// It is on the list for the next flush.
    pub listed: bool,
    /// The address, if this end made the connection.
    pub dialled: Option<String>,
    /// Where the connection came from, if the other end made it.
    pub accepted: Option<SocketAddr>,
    /// When its handshake ended.
    pub opened: Option<Instant>,
    inbox: Inbox,
    round_trip: RoundTrip,
    waker: Waker,
    owes_answer: bool,
    /// Since the first message that nothing has been heard after.
    silent_checks: Option<u32>,
    /// Since the last message either way.
    idle_checks: u32,
}

pub(crate) enum Condition {
    Well,
    Silent,
    Idle,
}

impl Link {
    pub fn new(peer: Peer, waker: Waker) -> Self {
        Self {
            peer,
            history: None,
            versions: None,
            proved: Proved::default(),
            stream: None,
            outbox: Outbox::default(),
            listed: false,
            dialled: None,
            accepted: None,
            opened: None,
            inbox: Inbox::default(),
            round_trip: RoundTrip::default(),
            waker,
            owes_answer: false,
            silent_checks: None,
            idle_checks: 0,
        }
    }

    /// Returns false if the message was dropped.
    pub fn queue(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> bool {
        (self.owes_answer, self.idle_checks) = (false, 0);
        self.silent_checks.get_or_insert(0);
        self.outbox.len() < QUEUE_BYTES_MAX && self.outbox.push(encode)
    }

    /// Writes what the socket takes, and returns how much that was. The link is woken for the rest.
    pub fn write(&mut self) -> io::Result<usize> {
        let Self { stream: Some(stream), outbox, waker, round_trip, .. } = self else { return Ok(0) };
        if outbox.len() > 0 {
            round_trip.add_marks(Instant::now, outbox);
        }
        let before = outbox.len();
        attempt(waker, |cx| {
            while outbox.len() > 0 {
                match ready!(stream.as_mut().poll_write(cx, outbox.unwritten()))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    count => outbox.advance(count),
                }
            }
            stream.as_mut().poll_flush(cx)
        })?;
        Ok(before - outbox.len())
    }

    /// Returns how much it read, and whether it stopped with more to read. If not, it is woken for more.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        round_trips: &mut Spans,
        mut deliver: impl FnMut(Message),
    ) -> io::Result<(usize, bool)> {
        let Self { stream: Some(stream), inbox, waker, peer, round_trip, .. } = self else {
            return Ok((0, false));
        };
        inbox.is_from_edge = matches!(peer, Peer::Edge(_));
        let (mut total, mut spoken_to) = (0, false);
        let more = attempt(waker, |cx| {
            while total < READ_BYTES_MAX {
                let mut buffer = ReadBuf::new(scratch);
                ready!(stream.as_mut().poll_read(cx, &mut buffer))?;
                if buffer.filled().is_empty() {
                    return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
                }
                total += buffer.filled().len();
                let taken = inbox.take(buffer.filled(), |message| {
                    spoken_to = true;
                    deliver(message);
                });
                taken.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
                let timed = inbox.marks.drain(..).filter_map(|mark| round_trip.on_mark(Instant::now(), mark));
                timed.for_each(|span| *round_trips += span);
            }
            Poll::Ready(Ok(()))
        })?;
        if total > 0 {
            self.silent_checks = None;
            if spoken_to || self.inbox.is_mid_frame() {
                (self.owes_answer, self.idle_checks) = (true, 0);
            }
        }
        Ok((total, more))
    }

    pub fn is_mid_large_frame(&self) -> bool {
        self.inbox.is_mid_large_frame()
    }

    /// It may leave an empty frame to be written.
    pub fn check(&mut self) -> Condition {
        if self.stream.is_none() {
            return Condition::Well;
        }
        if std::mem::take(&mut self.owes_answer) && self.outbox.len() == 0 {
            self.outbox.push(|_| {});
        }
        self.round_trip.is_due = true;
        self.idle_checks += 1;
        self.silent_checks = self.silent_checks.map(|checks| checks + 1);
        match (self.silent_checks, self.idle_checks) {
            (Some(SILENT_CHECKS_MAX..), _) => Condition::Silent,
            (_, IDLE_CHECKS_MAX..) => Condition::Idle,
            _ => Condition::Well,
        }
    }

    /// If the other end closes a link that is not in use, that is likely for being idle, and no news.
    pub fn is_in_use(&self) -> bool {
        self.idle_checks < IDLE_CHECKS_MAX / 2
    }
}

/// Polls once, and returns whether that finished. It is outside tokio's budget of 128 operations a
/// turn, which would leave the rest of a thousand links for later.
fn attempt(waker: &Waker, poll: impl FnMut(&mut Context<'_>) -> Poll<io::Result<()>>) -> io::Result<bool> {
    let polled = pin!(tokio::task::unconstrained(poll_fn(poll))).poll(&mut Context::from_waker(waker))?;
    Ok(polled.is_ready())
}
