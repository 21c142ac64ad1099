//! RFC 6455's frames and handshake as pure functions over bytes.
//!
//! This is for loops that serve thousands of sockets from one buffer, where a library's buffers and
//! tasks for each connection would be most of the cost. No extension is ever agreed.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Opcode {
    Continuation = 0,
    Text = 1,
    Binary = 2,
    Close = 8,
    Ping = 9,
    Pong = 10,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Invalid(pub &'static str);

/// What comes before a frame's payload. A client masks its frames, and a server does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub opcode: Opcode,
    /// Whether this frame ends its message.
    pub last: bool,
    pub mask: Option<[u8; 4]>,
    pub length: usize,
}

impl Header {
    /// Takes a header off the front of `bytes`, or leaves them as they are if it has not all come.
    #[inline]
    pub fn take(bytes: &mut &[u8]) -> Result<Option<Self>, Invalid> {
        let Some((&[first, second], rest)) = bytes.split_first_chunk() else { return Ok(None) };
        let opcode = match first & 0x7f {
            0 => Opcode::Continuation,
            1 => Opcode::Text,
            2 => Opcode::Binary,
            8 => Opcode::Close,
            9 => Opcode::Ping,
            10 => Opcode::Pong,
            _ => return Err(Invalid("a WebSocket frame has an unknown opcode or a reserved bit")),
        };
        let (last, short) = (first & 0x80 != 0, second & 0x7f);
        if opcode as u8 >= Opcode::Close as u8 && (!last || short > 125) {
            return Err(Invalid("a WebSocket control frame is fragmented or too long"));
        }
        let length = match short {
            126 => rest.split_first_chunk().map(|(length, rest)| (u16::from_be_bytes(*length).into(), rest)),
            127 => rest.split_first_chunk().map(|(length, rest)| (u64::from_be_bytes(*length), rest)),
            _ => Some((short.into(), rest)),
        };
        let Some((length, rest)) = length else { return Ok(None) };
        let length = u32::try_from(length).map_err(|_| Invalid("a WebSocket frame is too long"))? as usize;
        let (mask, rest) = match rest.split_first_chunk() {
            _ if second & 0x80 == 0 => (None, rest),
            Some((mask, rest)) => (Some(*mask), rest),
            None => return Ok(None),
        };
        *bytes = rest;
        Ok(Some(Self { opcode, last, mask, length }))
    }

    #[inline]
    pub fn put(self, out: &mut Vec<u8>) {
        let masked = u8::from(self.mask.is_some()) << 7;
        out.push(u8::from(self.last) << 7 | self.opcode as u8);
        if self.length < 126 {
            out.push(masked | self.length as u8);
        } else if let Ok(length) = u16::try_from(self.length) {
            out.push(masked | 126);
            out.extend_from_slice(&length.to_be_bytes());
        } else {
            out.push(masked | 127);
            out.extend_from_slice(&(self.length as u64).to_be_bytes());
        }
        out.extend(self.mask.into_iter().flatten());
    }
}

/// Masks, or unmasks.
#[inline]
pub fn apply_mask(mask: [u8; 4], payload: &mut [u8]) {
    payload.iter_mut().enumerate().for_each(|(index, byte)| *byte ^= mask[index % 4]);
}

/// Appends a whole message as one frame.
#[inline]
pub fn put_frame(opcode: Opcode, mask: Option<[u8; 4]>, payload: &[u8], out: &mut Vec<u8>) {
    Header { opcode, last: true, mask, length: payload.len() }.put(out);
    let start = out.len();
    out.extend_from_slice(payload);
    if let Some(mask) = mask {
        apply_mask(mask, &mut out[start..]);
    }
}

/// Takes a frame off the front of `bytes`, or leaves them as they are if it has not all come.
/// The payload is still masked. A server never fragments a binary message.
#[inline]
pub fn take_frame<'a>(bytes: &mut &'a [u8]) -> Result<Option<(Header, &'a [u8])>, Invalid> {
    let mut rest = *bytes;
    let Some(header) = Header::take(&mut rest)? else { return Ok(None) };
    let Some((payload, rest)) = rest.split_at_checked(header.length) else { return Ok(None) };
    *bytes = rest;
    Ok(Some((header, payload)))
}

/// A client's half of the handshake. A gateway accepts frames straight after it.
pub fn request(host: &str, subprotocol: &str, nonce: [u8; 16]) -> String {
    request_for(host, "/", subprotocol, nonce)
}

/// A gateway takes any path, but a proxy in front of it may not.
pub fn request_for(host: &str, path: &str, subprotocol: &str, nonce: [u8; 16]) -> String {
    format!(
        "GET {path} HTTP/1.1\r\nHost: {host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {}\r\nSec-WebSocket-Protocol: {subprotocol}\r\n\r\n",
        BASE64_STANDARD.encode(nonce)
    )
}

/// A server's half, for the client's `Sec-WebSocket-Key`.
pub fn response(key: &str, subprotocol: &str) -> String {
    let mut hash = sha1_smol::Sha1::from(key);
    hash.update(b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11");
    format!(
        "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         Sec-WebSocket-Accept: {}\r\nSec-WebSocket-Protocol: {subprotocol}\r\n\r\n",
        BASE64_STANDARD.encode(hash.digest().bytes())
    )
}

/// Takes the server's half off the front of `bytes`. Returns false if it has not all come.
pub fn take_response(bytes: &mut &[u8]) -> Result<bool, Invalid> {
    let mut headers = [httparse::EMPTY_HEADER; 32];
    let mut response = httparse::Response::new(&mut headers);
    match response.parse(bytes) {
        Ok(httparse::Status::Partial) => Ok(false),
        Ok(httparse::Status::Complete(length)) if response.code == Some(101) => {
            *bytes = &bytes[length..];
            Ok(true)
        }
        _ => Err(Invalid("the server did not accept the WebSocket handshake")),
    }
}

/// Turns the bytes of one connection into whole messages. It holds memory only while one is incomplete.
#[derive(Debug, Default)]
pub struct Reader {
    /// The start of a frame.
    partial: Vec<u8>,
    /// The start of a fragmented message.
    fragments: Option<(Opcode, Vec<u8>)>,
}

/// What a `Reader` expects of the other end.
#[derive(Clone, Copy, Debug)]
pub struct Sender {
    pub masks: bool,
    pub message_limit_bytes: usize,
}

impl Reader {
    pub fn held_bytes(&self) -> usize {
        self.partial.capacity() + self.fragments.as_ref().map_or(0, |(_, bytes)| bytes.capacity())
    }

    /// Gives `each` every message and control frame that `fresh` completes. After an error, read no more.
    #[inline]
    pub fn read(
        &mut self,
        fresh: &mut [u8],
        sender: Sender,
        mut each: impl FnMut(Opcode, &[u8]),
    ) -> Result<(), Invalid> {
        let mut held = std::mem::take(&mut self.partial);
        if held.is_empty() {
            let used = self.read_frames(fresh, sender, &mut each)?;
            self.partial = fresh[used..].to_vec();
        } else {
            held.extend_from_slice(fresh);
            let used = self.read_frames(&mut held, sender, &mut each)?;
            self.partial = if used == 0 { held } else { held[used..].to_vec() };
        }
        Ok(())
    }

    /// Returns how many bytes the whole frames took.
    #[inline]
    fn read_frames(
        &mut self,
        bytes: &mut [u8],
        sender: Sender,
        each: &mut impl FnMut(Opcode, &[u8]),
    ) -> Result<usize, Invalid> {
        let mut used = 0;
        loop {
            let mut rest = &bytes[used..];
            let Some(header) = Header::take(&mut rest)? else { return Ok(used) };
            let start = bytes.len() - rest.len();
            let so_far = self.fragments.as_ref().map_or(0, |(_, bytes)| bytes.len());
            if so_far + header.length > sender.message_limit_bytes {
                return Err(Invalid("a message is too long"));
            }
            if header.mask.is_some() != sender.masks {
                return Err(Invalid("a client must mask its WebSocket frames, and a server must not"));
            }
            let Some(payload) = bytes.get_mut(start..start + header.length) else { return Ok(used) };
            if let Some(mask) = header.mask {
                apply_mask(mask, payload);
            }
            self.join(header, payload, each)?;
            used = start + header.length;
        }
    }

    #[inline]
    fn join(
        &mut self,
        header: Header,
        payload: &[u8],
        each: &mut impl FnMut(Opcode, &[u8]),
    ) -> Result<(), Invalid> {
        match (header.opcode, &mut self.fragments) {
            (Opcode::Close | Opcode::Ping | Opcode::Pong, _) => each(header.opcode, payload),
            (Opcode::Text | Opcode::Binary, None) if header.last => each(header.opcode, payload),
            (Opcode::Text | Opcode::Binary, None) => self.fragments = Some((header.opcode, payload.to_vec())),
            (Opcode::Continuation, Some((opcode, bytes))) => {
                bytes.extend_from_slice(payload);
                if header.last {
                    each(*opcode, bytes);
                    self.fragments = None;
                }
            }
            _ => return Err(Invalid("WebSocket fragments are out of order")),
        }
        Ok(())
    }
}
