//! What a socket's first HTTP request asks for, and whether the page that made it may ask.

use super::forwarding::{Proxies, Visitor};
use axum::http::Uri;
use std::net::{IpAddr, SocketAddr};
use zonedb_protocol::{Subprotocol, websocket};

/// It has room for a JWT with the most claims, which take a third more in base64.
pub(super) const REQUEST_BYTES_MAX: usize = 32 << 10;
/// A chain of proxies can add dozens.
const HEADERS_MAX: usize = 256;

#[derive(Debug, PartialEq)]
pub enum Request {
    /// It took the first `length` bytes.
    WebSocket {
        response: String,
        subprotocol: Subprotocol,
        length: usize,
    },
    Http,
    Refused {
        response: String,
    },
}

/// Returns `None` while the request's headers are incomplete.
pub fn parse(bytes: &[u8], origins: &Origins, proxies: &Proxies, peer: IpAddr) -> Option<(Request, Visitor)> {
    let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
    let mut request = httparse::Request::new(&mut headers);
    let refusal = match request.parse(bytes) {
        Ok(httparse::Status::Complete(length)) => match proxies.visitor(peer, request.headers) {
            Ok(visitor) => return Some((classify(&request, length, origins), visitor)),
            Err(why) => refuse("400 Bad Request", why),
        },
        Ok(_) if bytes.len() < REQUEST_BYTES_MAX => return None,
        Ok(_) => refuse("431 Request Header Fields Too Large", "the request's head is over 32 KiB"),
        Err(_) => refuse("400 Bad Request", "this is not an HTTP request"),
    };
    Some((refusal, Visitor { address: peer, is_secure: None }))
}

fn classify(request: &httparse::Request, length: usize, origins: &Origins) -> Request {
    let all = |name: &'static str| {
        let named = request.headers.iter().filter(move |header| header.name.eq_ignore_ascii_case(name));
        named.map(|header| str::from_utf8(header.value).unwrap_or_default())
    };
    let first = |name| all(name).next();
    if first("origin").is_some_and(|origin| !origins.admit(origin, first("host").unwrap_or_default())) {
        return refuse(
            "403 Forbidden",
            "pages of this origin may not connect: see the gateway's --allow-origin",
        );
    }
    if !first("upgrade").is_some_and(|upgrade| upgrade.eq_ignore_ascii_case("websocket")) {
        return Request::Http;
    }
    let version = (request.method, first("sec-websocket-version"));
    let (Some(key), (Some("GET"), Some("13"))) = (first("sec-websocket-key"), version) else {
        return refuse("400 Bad Request", "this is not a handshake of WebSocket version 13");
    };
    let offered = all("sec-websocket-protocol").flat_map(|list| list.split(',')).map(str::trim);
    let Some(subprotocol) = Subprotocol::choose(offered) else {
        let why = format!("ask for the subprotocol {}", Subprotocol::SPOKEN.map(|it| it.name).join(" or "));
        return refuse("400 Bad Request", &why);
    };
    Request::WebSocket { response: websocket::response(key, subprotocol.name), subprotocol, length }
}

fn refuse(status: &str, why: &str) -> Request {
    Request::Refused { response: refusal(status, why) }
}

/// The whole response to a request that is not served.
pub fn refusal(status: &str, why: &str) -> String {
    let length = why.len() + 1;
    format!("HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n{why}\n")
}

/// The pages that may use a gateway. A request with no origin is not a page's, and is not checked.
pub struct Origins {
    listed: Vec<String>,
    own_host: Option<String>,
    loopback: bool,
}

impl Origins {
    pub fn new(listed: Vec<String>, listening: SocketAddr, url: &str) -> Self {
        Self { listed, own_host: host_of(url), loopback: listening.ip().is_loopback() }
    }

    fn admit(&self, origin: &str, host_header: &str) -> bool {
        let listed =
            |allowed: &String| allowed == "*" || allowed.trim_end_matches('/').eq_ignore_ascii_case(origin);
        if self.listed.iter().any(listed) {
            return true;
        }
        let Some(host) = host_of(origin) else { return false };
        // Any site can point a name of its own at 127.0.0.1, so there the `Host` header proves nothing.
        let own =
            if self.loopback { is_loopback(&host) } else { host_of(host_header).as_ref() == Some(&host) };
        own || self.own_host == Some(host)
    }
}

fn host_of(url: &str) -> Option<String> {
    Some(url.parse::<Uri>().ok()?.host()?.to_ascii_lowercase())
}

pub fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn origins(listed: &[&str], listening: &str, url: &str) -> Origins {
        Origins::new(
            listed.iter().map(|origin| origin.to_string()).collect(),
            listening.parse().unwrap(),
            url,
        )
    }

    #[test]
    fn a_head_has_room_for_the_headers_of_several_proxies() {
        let origins = origins(&[], "127.0.0.1:7420", "ws://127.0.0.1:7420");
        let read = |count| {
            let head = format!("GET / HTTP/1.1\r\n{}\r\n", "Via: a\r\n".repeat(count));
            parse(head.as_bytes(), &origins, &Proxies(Vec::new()), [127, 0, 0, 1].into()).unwrap().0
        };
        assert_eq!(read(200), Request::Http);
    }

    /// The bug leads-22.
    #[test]
    fn a_head_has_room_for_a_jwt_with_the_most_claims() {
        let origins = origins(&[], "127.0.0.1:7420", "ws://127.0.0.1:7420");
        let unfinished =
            |bytes| format!("POST / HTTP/1.1\r\nAuthorization: Bearer {}\r\n", "a".repeat(bytes));
        let read =
            |head: String| parse(head.as_bytes(), &origins, &Proxies::default(), [127, 0, 0, 1].into());
        assert_eq!(read(unfinished(24 << 10)), None);
        assert!(matches!(read(unfinished(32 << 10)), Some((Request::Refused { .. }, _))));
    }

    #[test]
    fn on_loopback_only_local_pages_may_connect() {
        let origins = origins(&[], "127.0.0.1:7420", "ws://127.0.0.1:7420");
        for origin in ["http://localhost:5173", "http://127.0.0.1:7420", "http://[::1]:80"] {
            assert!(origins.admit(origin, "127.0.0.1:7420"), "{origin}");
        }
        for origin in ["http://evil.example:7420", "http://localhost.evil.example", "null", ""] {
            assert!(!origins.admit(origin, "evil.example:7420"), "{origin}");
        }
    }

    #[test]
    fn elsewhere_the_hosts_own_pages_and_those_listed_may() {
        let origins = origins(&["https://play.example/"], "0.0.0.0:443", "wss://g1.example");
        for origin in ["https://play.example", "https://g1.example", "https://all.example"] {
            assert!(origins.admit(origin, "all.example"), "{origin}");
        }
        for origin in ["http://play.example", "https://evil.example", "http://localhost"] {
            assert!(!origins.admit(origin, "all.example"), "{origin}");
        }
    }
}
