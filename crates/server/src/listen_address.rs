//! Reads the flags that say where to listen.

use std::net::{AddrParseError, Ipv6Addr, SocketAddr};

/// Puts a bare IPv6 address in brackets. A template such as Kubernetes' `$(POD_IP):7500` cannot, since it serves both families.
/// The port is never optional, so it is what follows the last colon.
pub fn with_brackets(text: &str) -> String {
    match text.rsplit_once(':').filter(|(host, _)| host.parse::<Ipv6Addr>().is_ok()) {
        Some((host, port)) => format!("[{host}]:{port}"),
        None => text.into(),
    }
}

/// Reads `IP:PORT`.
pub fn parse(text: &str) -> Result<SocketAddr, AddrParseError> {
    with_brackets(text).parse()
}

#[test]
fn an_ipv6_address_needs_no_brackets() {
    for (text, address) in
        [("fd00::1:7500", "[fd00::1]:7500"), ("[::]:1", "[::]:1"), ("10.0.0.1:1", "10.0.0.1:1")]
    {
        assert_eq!(parse(text), address.parse());
    }
    assert!(parse("::1").is_err() && parse("fd00::1").is_err());
    assert_eq!(with_brackets("localhost:1"), "localhost:1");
}
