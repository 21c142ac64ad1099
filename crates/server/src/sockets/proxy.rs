//! The PROXY protocol, versions 1 and 2, by which a TCP load balancer says who its client is.

use ppp::{v1, v2};
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

const V1_BYTES_MAX: usize = 107;
/// The part of a version 2 header that comes before the addresses, and ends with the length of the rest.
const V2_FIXED_BYTES: usize = 16;
/// Leaves room for the extensions that clouds' balancers add.
const HEADER_BYTES_MAX: usize = 2048;

/// Takes the header from the socket, and not a byte more. Returns `None` if it names no client, as a balancer's
/// own health check does.
pub async fn read_header(socket: &mut TcpStream) -> io::Result<Option<IpAddr>> {
    let (mut bytes, mut taken) = (vec![0; HEADER_BYTES_MAX], 0);
    loop {
        let seen = taken + socket.peek(&mut bytes[taken..]).await?;
        if seen == taken {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let length = header_length(&bytes[..seen])?;
        socket.read_exact(&mut bytes[taken..length.unwrap_or(seen)]).await?;
        match length {
            Some(length) => return client(&bytes[..length]),
            None => taken = seen,
        }
    }
}

/// Returns `None` until the whole header has come.
pub fn header_length(bytes: &[u8]) -> io::Result<Option<usize>> {
    let may_start_with = |prefix: &[u8]| bytes.iter().zip(prefix).all(|(byte, wanted)| byte == wanted);
    let (length, limit) = if may_start_with(v2::PROTOCOL_PREFIX) {
        let rest = |&[.., high, low]: &[u8; V2_FIXED_BYTES]| usize::from(u16::from_be_bytes([high, low]));
        (bytes.first_chunk().map(|fixed| V2_FIXED_BYTES + rest(fixed)), HEADER_BYTES_MAX)
    } else if may_start_with(b"PROXY ") {
        (bytes.iter().position(|&byte| byte == b'\n').map(|at| at + 1), V1_BYTES_MAX)
    } else {
        return Err(invalid("the connection does not start with a PROXY header"));
    };
    if length.unwrap_or(bytes.len() + 1) > limit {
        return Err(invalid("the PROXY header is too long"));
    }
    Ok(length.filter(|&length| length <= bytes.len()))
}

/// Returns `None` if the header names no client.
pub fn client(header: &[u8]) -> io::Result<Option<IpAddr>> {
    if header.starts_with(v2::PROTOCOL_PREFIX) {
        let header = v2::Header::try_from(header).map_err(invalid)?;
        return Ok(match (header.command, header.addresses) {
            (v2::Command::Proxy, v2::Addresses::IPv4(ends)) => Some(ends.source_address.into()),
            (v2::Command::Proxy, v2::Addresses::IPv6(ends)) => Some(ends.source_address.into()),
            _ => None,
        });
    }
    Ok(match v1::Header::try_from(header).map_err(invalid)?.addresses {
        v1::Addresses::Tcp4(ends) => Some(ends.source_address.into()),
        v1::Addresses::Tcp6(ends) => Some(ends.source_address.into()),
        v1::Addresses::Unknown => None,
    })
}

fn invalid(why: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    const HEADERS: [(&[u8], Option<&str>); 6] = [
        (b"PROXY TCP4 203.0.113.7 10.0.0.1 5000 443\r\n", Some("203.0.113.7")),
        (b"PROXY TCP6 2001:db8::7 ::1 5000 443\r\n", Some("2001:db8::7")),
        (b"PROXY UNKNOWN\r\n", None),
        (
            b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c\xcb\0\x71\x07\x0a\0\0\x01\x13\x88\x01\xbb",
            Some("203.0.113.7"),
        ),
        (
            b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x10\xcb\0\x71\x07\x0a\0\0\x01\x13\x88\x01\xbb\x04\0\x01\0",
            Some("203.0.113.7"),
        ),
        (b"\r\n\r\n\0\r\nQUIT\n\x20\0\0\0", None),
    ];

    #[test]
    fn a_header_is_known_at_its_last_byte_whatever_follows() {
        for (header, expected) in HEADERS {
            let stream = [header, b"\x16\x03\x01\xff\r\n"].concat();
            for end in 1..=stream.len() {
                assert_eq!(
                    header_length(&stream[..end]).unwrap(),
                    (end >= header.len()).then_some(header.len())
                );
            }
            assert_eq!(client(header).unwrap(), expected.map(|address| address.parse().unwrap()));
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn damaged_headers_panic_nothing(
            which in 0..HEADERS.len(),
            edits in prop::collection::vec((0..50_usize, 0..6_usize, "[\r\n é€a1]{0,3}", any::<Option<u8>>()), 1..4),
        ) {
            let mut bytes = HEADERS[which].0.to_vec();
            for (at, removed, text, byte) in edits {
                let range = at.min(bytes.len())..(at + removed).min(bytes.len());
                bytes.splice(range, text.bytes().chain(byte));
            }
            if let Ok(Some(length)) = header_length(&bytes) {
                _ = client(&bytes[..length]);
            }
        }
    }
}
