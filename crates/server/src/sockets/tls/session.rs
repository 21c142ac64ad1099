//! One connection's TLS, through rustls's unbuffered API.
//!
//! Records are decrypted and encrypted in one buffer for the whole thread. A session keeps bytes of its own
//! only when a record has come in part, or the socket has not taken all that was written.

use super::key_ranges::KeyRanges;
use crate::sockets::rate::{Bucket, Rate};
use std::cell::RefCell;
use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use tokio_rustls::rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, EncryptError, UnbufferedStatus, WriteTraffic,
};
use zonedb_model::preload;

/// How much is encrypted at once, for one write to the socket.
const WRITE_BYTES: usize = 16 << 10;
/// Bounds an unfinished record or handshake message. The largest record takes about half of it.
const UNPROCESSED_BYTES_MAX: usize = 32 << 10;
const SCRATCH_BYTES: usize = 2 * UNPROCESSED_BYTES_MAX;
const RECORD_HEADER_BYTES: usize = 5;
/// Records that carry no data, such as key updates, cost CPU that no limit on messages counts. A handshake
/// takes about five, and an honest client sends another once in gigabytes.
const RECORDS_WITHOUT_DATA: Rate = Rate { interval: Duration::from_secs(1), burst: 64 };

thread_local! {
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; SCRATCH_BYTES]);
}

/// The TLS state of one connection. Its methods take the socket, which must not block.
pub struct Session {
    connection: Box<UnbufferedServerConnection>,
    keys: KeyRanges,
    /// Bytes from the socket that rustls has seen and still needs.
    unprocessed: Vec<u8>,
    /// Where the first record that has not come whole starts in `unprocessed`.
    next_record: usize,
    /// Plaintext for which the reader had no room.
    unread: Vec<u8>,
    /// Records that the socket has not taken.
    unsent: Vec<u8>,
    records_without_data: Bucket,
    peer_closed: bool,
    failed: bool,
}

impl Session {
    pub fn new(config: Arc<ServerConfig>) -> io::Result<Self> {
        Ok(Self {
            connection: UnbufferedServerConnection::new(config).map_err(io::Error::other)?.into(),
            keys: KeyRanges::default(),
            unprocessed: Vec::new(),
            next_record: 0,
            unread: Vec::new(),
            unsent: Vec::new(),
            records_without_data: Bucket::default(),
            peer_closed: false,
            failed: false,
        })
    }

    pub fn is_handshaking(&self) -> bool {
        self.connection.is_handshaking()
    }

    /// Whether the next `read` will return something without the socket's help.
    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty() || self.peer_closed
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn held_bytes(&self) -> usize {
        self.unprocessed.capacity() + self.unread.capacity() + self.unsent.capacity()
    }

    /// Announces one `read` or `write` of a batch.
    #[inline]
    pub fn preload(&self) {
        preload(&*self.connection);
    }

    /// Announces the next `read`.
    pub fn prefetch_read(&self) {
        self.keys.decrypting.prefetch();
    }

    /// Announces the next `write`.
    pub fn prefetch_write(&self) {
        self.keys.encrypting.prefetch();
    }

    /// Reads the socket at most once. Returns the bytes of plaintext, and the bytes that the socket gave.
    /// Both are 0 at the end of the stream.
    pub fn read(&mut self, socket: &mut (impl Read + Write), into: &mut [u8]) -> io::Result<(usize, usize)> {
        if self.failed {
            return Err(ErrorKind::InvalidData.into());
        }
        if self.has_unread() {
            let count = self.unread.len().min(into.len());
            into[..count].copy_from_slice(&self.unread[..count]);
            self.unread = self.unread.split_off(count);
            return Ok((count, 0));
        }
        SCRATCH.with_borrow_mut(|scratch| {
            let kept = self.unprocessed.len();
            let received = socket.read(&mut scratch[kept..kept + into.len().min(UNPROCESSED_BYTES_MAX)])?;
            scratch[..kept].copy_from_slice(&self.unprocessed);
            let (outcome, keys) = self.keys.follow(|| self.receive(&mut scratch[..kept + received], into));
            (self.failed, self.keys) = (outcome.is_err(), keys);
            // The handshake's answer, or an alert. What does not fit goes at the next `flush`.
            _ = self.flush(socket);
            Ok((outcome?, received))
        })
    }

    /// Gives rustls one record at a time, to tell which of them carry no data.
    fn receive(&mut self, bytes: &mut [u8], into: &mut [u8]) -> io::Result<usize> {
        let (mut start, mut end, mut room) = (0, self.next_record, &mut *into);
        while end < bytes.len() && !self.peer_closed {
            // rustls sees an unfinished record too, so that it rejects a bad header at once.
            let length = whole_record_bytes(&bytes[end..]);
            let offered = length.map_or(bytes.len(), |length| end + length);
            let (consumed, had_data) = self.process(&mut bytes[start..offered], &mut room)?;
            start += consumed;
            let Some(length) = length else { break };
            end += length;
            if !had_data && !self.records_without_data.take(Instant::now(), RECORDS_WITHOUT_DATA) {
                return Err(io::Error::new(ErrorKind::InvalidData, "too many TLS records carry no data"));
            }
        }
        if bytes.len() - start > UNPROCESSED_BYTES_MAX {
            return Err(io::Error::new(ErrorKind::InvalidData, "a TLS message is too long"));
        }
        (self.unprocessed, self.next_record) = (bytes[start..].to_vec(), end.saturating_sub(start));
        let left = room.len();
        Ok(into.len() - left)
    }

    /// Returns how many of `bytes` rustls is done with, and whether they held data.
    fn process(&mut self, bytes: &mut [u8], room: &mut &mut [u8]) -> io::Result<(usize, bool)> {
        let (mut consumed, mut had_data) = (0, false);
        loop {
            let UnbufferedStatus { discard, state } =
                self.connection.process_tls_records(&mut bytes[consumed..]);
            consumed += discard;
            match state {
                Ok(ConnectionState::ReadTraffic(mut traffic)) => {
                    while let Some(record) = traffic.next_record() {
                        let record = record.map_err(invalid)?;
                        let taken = room.write(record.payload)?;
                        self.unread.extend_from_slice(&record.payload[taken..]);
                        consumed += record.discard;
                        had_data |= !record.payload.is_empty();
                    }
                }
                Ok(ConnectionState::EncodeTlsData(record)) => append(record, &mut self.unsent),
                Ok(ConnectionState::TransmitTlsData(records)) => records.done(),
                Ok(ConnectionState::PeerClosed | ConnectionState::Closed) => {
                    self.peer_closed = true;
                    return Ok((consumed, had_data));
                }
                Ok(_) => return Ok((consumed, had_data)),
                Err(error) => {
                    self.queue_alert();
                    return Err(invalid(error));
                }
            }
        }
    }

    fn queue_alert(&mut self) {
        while self.connection.wants_write()
            && let Ok(ConnectionState::EncodeTlsData(record)) =
                self.connection.process_tls_records(&mut []).state
        {
            append(record, &mut self.unsent);
        }
    }

    /// Returns how many bytes it took. It may keep them back, encrypted, until `flush`.
    pub fn write(&mut self, socket: &mut impl Write, bytes: &[u8]) -> io::Result<usize> {
        let bytes = &bytes[..bytes.len().min(WRITE_BYTES)];
        self.send(socket, |traffic, out| traffic.encrypt(bytes, out)).map(|()| bytes.len())
    }

    /// Tells the peer that no more data will come. Only the first call sends anything.
    pub fn close(&mut self, socket: &mut impl Write) -> io::Result<()> {
        self.send(socket, |traffic, out| traffic.queue_close_notify(out))
    }

    #[inline]
    fn send(
        &mut self,
        socket: &mut impl Write,
        encrypt: impl FnOnce(&mut WriteTraffic<ServerConnectionData>, &mut [u8]) -> Result<usize, EncryptError>,
    ) -> io::Result<()> {
        self.flush(socket)?;
        if self.failed {
            return Err(ErrorKind::InvalidData.into());
        }
        // rustls has seen all of `unprocessed` before, so this only asks for its state.
        let Ok(ConnectionState::WriteTraffic(mut traffic)) =
            self.connection.process_tls_records(&mut self.unprocessed).state
        else {
            return Err(ErrorKind::NotConnected.into());
        };
        SCRATCH.with_borrow_mut(|scratch| {
            let length = encrypt(&mut traffic, scratch).map_err(io::Error::other)?;
            let written = match socket.write(&scratch[..length]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                outcome => outcome?,
            };
            self.unsent.extend_from_slice(&scratch[written..length]);
            Ok(())
        })
    }

    /// Writes what was kept back.
    #[inline]
    pub fn flush(&mut self, socket: &mut impl Write) -> io::Result<()> {
        while self.has_unsent() {
            let written = socket.write(&self.unsent)?;
            self.unsent = self.unsent.split_off(written);
        }
        Ok(())
    }
}

/// The length of the record that `bytes` start with, if all of it is there.
fn whole_record_bytes(bytes: &[u8]) -> Option<usize> {
    let [.., high, low] = *bytes.first_chunk::<RECORD_HEADER_BYTES>()?;
    Some(RECORD_HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]))).filter(|&all| all <= bytes.len())
}

fn append(mut record: EncodeTlsData<ServerConnectionData>, out: &mut Vec<u8>) {
    if let Err(EncodeError::InsufficientSize(size)) = record.encode(&mut []) {
        let start = out.len();
        out.resize(start + size.required_size, 0);
        record.encode(&mut out[start..]).expect("there is the room that rustls asked for");
    }
}

fn invalid(error: tokio_rustls::rustls::Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}

#[cfg(test)]
#[path = "session_tests.rs"]
mod tests;
