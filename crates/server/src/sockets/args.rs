//! The flags of a process that takes clients.

use super::{forwarding, is_loopback};
use anyhow::{Context, Result, ensure};
use axum::http::Uri;
use ipnet::IpNet;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

/// Where and how to take clients' connections.
#[derive(clap::Args)]
#[group(id = "sockets")]
pub struct Args {
    /// Where to take clients, and plain HTTP requests.
    #[arg(long, env = "ZONEDB_LISTEN", default_value = "127.0.0.1:7420", value_name = "HOST:PORT")]
    listen: String,
    /// Where clients reach this very process [default: from --listen].
    #[arg(long, env = "ZONEDB_URL", value_name = "ws[s]://HOST:PORT")]
    url: Option<String>,
    /// Pages that may connect, such as https://play.example.com, or * for all [default: this host's own].
    #[arg(long, env = "ZONEDB_ALLOW_ORIGIN", value_delimiter = ',', value_name = "ORIGIN")]
    pub(super) allow_origin: Vec<String>,
    /// A certificate chain in PEM. With it, clients must use wss and https. It is reloaded when it changes, and on SIGHUP.
    #[arg(long, env = "ZONEDB_TLS_CERT", value_name = "FILE")]
    pub(super) tls_cert: Option<PathBuf>,
    /// Its private key in PEM.
    #[arg(long, env = "ZONEDB_TLS_KEY", value_name = "FILE")]
    pub(super) tls_key: Option<PathBuf>,
    /// More clients than this are turned away. Each takes one of the process's open files.
    #[arg(long, env = "ZONEDB_CONNECTIONS", default_value_t = 19_000, value_name = "COUNT")]
    pub(super) connections: usize,
    /// The most connections from one IPv4 address or IPv6 /64, or 0 for no limit [default: 1000, and no limit for loopback and private addresses].
    #[arg(long, env = "ZONEDB_ADDRESS_CONNECTIONS", value_name = "COUNT")]
    pub(super) address_connections: Option<u32>,
    /// The most new connections a second from one address, after a burst of 20 times as many, or 0 for no limit [default: 50, and no limit for loopback and private addresses].
    #[arg(long, env = "ZONEDB_ADDRESS_RATE", value_name = "COUNT")]
    pub(super) address_rate: Option<u32>,
    // It lets the limits on addresses and guests see each client's own address behind a load balancer. It is off
    // because a connection without the header is refused. Turn it on only behind a balancer that sends it. It is not for speed, and its
    // cost was not measured. journal/listener.md explains those limits, and no entry is about this switch itself.
    /// Require a PROXY header, version 1 or 2, and take connections only from a --trusted-proxy, or without one from loopback.
    #[arg(long, env = "ZONEDB_PROXY_PROTOCOL")]
    pub(super) proxy_protocol: bool,
    // It lets the limits on addresses and guests see each client's own address, and whether it used TLS, behind a balancer
    // that ends HTTP. It is empty because those headers are believed, and behind NAT every player has a private address
    // and could claim any other. List only balancers that write them. It is not for speed, and its cost was not
    // measured. See journal/reach.md.
    /// The addresses or networks of balancers. Their PROXY header, X-Forwarded-For and X-Forwarded-Proto are believed, and nobody else's.
    #[arg(long, env = "ZONEDB_TRUSTED_PROXY", value_delimiter = ',', value_name = "ADDRESS[/BITS]", value_parser = forwarding::network)]
    pub(super) trusted_proxy: Vec<IpNet>,
    // It lets several edges on one machine share a port, and so serve more clients than one process may have open
    // files. It is off because a process that was started by mistake would then take clients instead of failing. Turn
    // it on when `ulimit -n` is what limits an edge, and never for gateways that redirect. Its gain was not measured.
    // journal/listener.md describes the listener, and no entry is about this switch itself.
    /// Share the port with this user's other processes that have this flag (SO_REUSEPORT).
    #[arg(long, env = "ZONEDB_REUSE_PORT")]
    pub(super) reuse_port: bool,
}

impl Args {
    /// The address that `--listen` names. Its port may be 0.
    pub fn address(&self) -> Result<SocketAddr> {
        let address = self.listen.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
        address.with_context(|| format!("--listen takes HOST:PORT, not `{}`", self.listen))
    }

    /// Where other machines reach this process as clients, if they do: directly, or through a proxy on this machine.
    pub fn public_address(&self) -> Result<Option<String>> {
        let address = self.address()?;
        let is_local = |url: &String| url.parse().is_ok_and(|url: Uri| url.host().is_some_and(is_loopback));
        let is_proxied = self.proxy_protocol || !self.trusted_proxy.is_empty();
        Ok(match is_proxied || !address.ip().is_loopback() {
            true => Some(address.to_string()),
            false => self.url.clone().filter(|url| !is_local(url)),
        })
    }

    /// The files of the certificate chain and of its key, if clients must use TLS.
    pub(super) fn tls_files(&self) -> Result<Option<(PathBuf, PathBuf)>> {
        ensure!(
            self.tls_cert.is_some() == self.tls_key.is_some(),
            "give both --tls-cert and --tls-key, or neither"
        );
        Ok(self.tls_cert.clone().zip(self.tls_key.clone()))
    }

    /// The proxies that are believed.
    pub(super) fn proxies(&self) -> Result<forwarding::Proxies> {
        ensure!(
            !self.proxy_protocol || !self.trusted_proxy.is_empty() || self.address()?.ip().is_loopback(),
            "--proxy-protocol needs --trusted-proxy, with the balancers' addresses, or any client could claim any address"
        );
        Ok(forwarding::Proxies(self.trusted_proxy.clone()))
    }

    /// Fails unless the process will have a URL to which others can send clients.
    pub fn require_url(&self) -> Result<()> {
        let address = self.address()?;
        ensure!(
            self.url.is_some() || !address.ip().is_unspecified(),
            "clients cannot be sent to {address}: add --url, with the address at which they reach this gateway"
        );
        Ok(())
    }

    pub(super) fn url(&self, bound: SocketAddr) -> Result<String> {
        let scheme = if self.tls_cert.is_some() { "wss" } else { "ws" };
        let url = self.url.clone().unwrap_or_else(|| format!("{scheme}://{bound}"));
        ensure!(
            url.starts_with("ws://") || url.starts_with("wss://"),
            "--url must start with ws:// or wss://"
        );
        Ok(url)
    }
}
