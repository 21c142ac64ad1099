//! What a balancer that ends HTTP says of its client, which is believed only from the proxies that the operator names.
//!
//! Only `X-Forwarded-For` and `X-Forwarded-Proto` are read. A proxy that writes those passes on any other header as
//! the client wrote it, so to read a second kind would let clients choose their own address.

use ipnet::IpNet;
use std::net::{IpAddr, SocketAddr};

/// The networks of `--trusted-proxy`.
#[derive(Default)]
pub struct Proxies(pub Vec<IpNet>);

/// The client for which a request was made.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Visitor {
    /// Its address, as the limits count it.
    pub address: IpAddr,
    /// Whether it has used TLS to reach a proxy. It is `None` unless a trusted proxy has said so.
    pub is_secure: Option<bool>,
}

/// Reads a `--trusted-proxy`.
pub fn network(text: &str) -> Result<IpNet, &'static str> {
    let text = text.trim();
    let network = text.parse().or_else(|_| text.parse::<IpAddr>().map(|it| it.to_canonical().into()));
    match network {
        Ok(network) if IpNet::prefix_len(&network) == 0 => {
            Err("that would let every client choose its own address: name only the proxies' network")
        }
        Ok(network) => Ok(network),
        Err(_) => Err("write an address or a network, such as 10.0.0.7 or 10.0.0.0/24"),
    }
}

impl Proxies {
    pub fn has(&self, address: IpAddr) -> bool {
        self.0.iter().any(|network| network.contains(&address))
    }

    /// Whether this peer's PROXY header is believed. Only a process that listens on loopback may leave the list empty.
    pub fn may_send_header(&self, peer: IpAddr) -> bool {
        self.has(peer) || self.0.is_empty() && peer.is_loopback()
    }

    /// Each proxy adds its own peer to the end of the list. So the client is the last address that is no proxy's,
    /// and all before it is that client's own word.
    pub fn visitor(&self, peer: IpAddr, headers: &[httparse::Header]) -> Result<Visitor, &'static str> {
        let mut address = peer;
        for hop in items(headers, "x-forwarded-for").rev() {
            if !self.has(address) {
                break;
            }
            address = address_of(hop).ok_or("the proxy's X-Forwarded-For does not end in an address")?;
        }
        let scheme = items(headers, "x-forwarded-proto").next().filter(|_| self.has(peer));
        let is_secure =
            |scheme: &[u8]| [&b"https"[..], b"wss"].iter().any(|it| scheme.eq_ignore_ascii_case(it));
        Ok(Visitor { address, is_secure: scheme.map(is_secure) })
    }
}

/// The items of a list, which may be spread over several headers of one name.
fn items<'a>(headers: &'a [httparse::Header], name: &'a str) -> impl DoubleEndedIterator<Item = &'a [u8]> {
    let named = headers.iter().filter(move |header| header.name.eq_ignore_ascii_case(name));
    named.flat_map(|header| header.value.split(|&byte| byte == b',')).map(<[u8]>::trim_ascii)
}

/// Some balancers add the client's port.
fn address_of(hop: &[u8]) -> Option<IpAddr> {
    let hop = str::from_utf8(hop).ok()?;
    let bare = hop.trim_matches(['[', ']']).parse::<IpAddr>();
    Some(bare.or_else(|_| hop.parse().map(|it: SocketAddr| it.ip())).ok()?.to_canonical())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn visitor(peer: &str, headers: &[(&str, &[u8])]) -> Result<Visitor, &'static str> {
        let proxies = Proxies(["10.0.0.0/24", "fd00::7"].map(|it| network(it).unwrap()).into());
        let headers = Vec::from_iter(headers.iter().map(|&(name, value)| httparse::Header { name, value }));
        proxies.visitor(peer.parse().unwrap(), &headers)
    }

    #[test]
    fn the_client_is_the_last_address_that_is_no_proxys() {
        for (peer, lists, client) in [
            ("10.0.0.1", &[&b"203.0.113.7"[..]][..], "203.0.113.7"),
            ("10.0.0.1", &[b"127.0.0.1, 203.0.113.7,10.0.0.2"], "203.0.113.7"),
            ("10.0.0.1", &[b"127.0.0.1", b"203.0.113.7:5000"], "203.0.113.7"),
            ("10.0.0.1", &[b"\xff not an address, ::ffff:203.0.113.7"], "203.0.113.7"),
            ("fd00::7", &[b"[2001:db8::1]:443"], "2001:db8::1"),
            ("10.0.0.1", &[], "10.0.0.1"),
            ("10.0.1.1", &[b"203.0.113.7"], "10.0.1.1"),
            ("10.0.1.1", &[b"unknown"], "10.0.1.1"),
        ] {
            let headers = Vec::from_iter(lists.iter().map(|list| ("X-Forwarded-For", *list)));
            assert_eq!(visitor(peer, &headers).unwrap().address.to_string(), client);
        }
        assert!(visitor("10.0.0.1", &[("X-Forwarded-For", b"127.0.0.1, unknown")]).is_err());
    }

    #[test]
    fn only_a_proxy_says_which_scheme_was_used() {
        let said = |peer, scheme| visitor(peer, &[("x-forwarded-proto", scheme)]).unwrap().is_secure;
        assert_eq!(said("10.0.0.1", b"HTTPS, http"), Some(true));
        assert_eq!(said("10.0.0.1", b"http"), Some(false));
        assert_eq!(said("10.0.1.1", b"https"), None);
    }

    #[test]
    fn a_network_of_everybody_is_refused() {
        for text in ["0.0.0.0/0", "::/0", "*", "proxy.example", ""] {
            assert!(network(text).is_err(), "{text}");
        }
    }
}
