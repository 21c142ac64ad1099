//! `zonedb gateway`: the process around a gateway's core.
//!
//! `sockets` turns bytes into messages and back, `sign_in` says who a client is, and `driver` is the one
//! loop that joins them, the core and the links to nodes. Plain HTTP on the same port goes to `http`.

mod driver;
mod drops;
mod http;
mod metrics;
mod sign_in;
mod sockets;

use crate::access::Access;
use crate::clock::Clock;
use crate::monitor::Monitor;
use crate::signals::Stop;
use crate::switches::Switches;
use anyhow::{Context, Result, ensure};
use driver::Driver;
use ring::hmac;
use sign_in::SignIn;
use sockets::{Origins, Sockets};
use std::io::Write;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::time::Duration;
use zonedb_gateway::{Config, Gateway};
use zonedb_model::{GatewayId, Peer};
use zonedb_net::Net;

const FILES_SET_ASIDE: usize = 1000;

#[derive(clap::Args)]
pub struct Args {
    /// Where to take clients, and HTTP for /health, /ready and /metrics.
    #[arg(long, env = "ZONEDB_LISTEN", default_value = "127.0.0.1:7420", value_name = "HOST:PORT")]
    listen: String,
    /// Where clients reach this very gateway, for others to send them here [default: from --listen].
    #[arg(long, env = "ZONEDB_URL", value_name = "ws[s]://HOST:PORT")]
    url: Option<String>,
    /// Pages that may connect, such as https://play.example.com, or * for all [default: this host's own].
    #[arg(long, env = "ZONEDB_ALLOW_ORIGIN", value_delimiter = ',', value_name = "ORIGIN")]
    allow_origin: Vec<String>,
    /// A certificate chain in PEM. With it, clients must use wss and https.
    #[arg(long, env = "ZONEDB_TLS_CERT", requires = "tls_key", value_name = "FILE")]
    tls_cert: Option<PathBuf>,
    /// Its private key in PEM.
    #[arg(long, env = "ZONEDB_TLS_KEY", requires = "tls_cert", value_name = "FILE")]
    tls_key: Option<PathBuf>,
    /// More clients than this are turned away. Each takes one of the process's open files.
    #[arg(long, env = "ZONEDB_CONNECTIONS", default_value_t = 19_000, value_name = "COUNT")]
    connections: usize,
    /// The longest that a change waits for its frame while the gateway keeps up.
    #[arg(long, env = "ZONEDB_LONGEST_TICK", value_name = "MS")]
    longest_tick: Option<u64>,
    /// The least time between a client's frames. Raise it where the network runs out of packets before the gateway does of CPU.
    #[arg(long, env = "ZONEDB_SHORTEST_TICK", value_name = "MS")]
    shortest_tick: Option<u64>,
    /// Send each answer with the client's next frame. It saves a packet a call, and answers come half a tick later.
    #[arg(long, env = "ZONEDB_ANSWERS_WAIT")]
    answers_wait: bool,
    /// Whether to send each client to the gateway of its region. Each must be reachable by its --url.
    #[arg(long, env = "ZONEDB_STEER", default_value = "on", value_parser = ["on", "off"])]
    steer: String,
    /// The most zones that a connection's queries may overlap, added up. The gateway mirrors them all [default: 256].
    #[arg(long, env = "ZONEDB_QUERY_ZONES", value_name = "N")]
    query_zones: Option<usize>,
    /// The same for a guest, who never gets more than others [default: 64].
    #[arg(long, env = "ZONEDB_GUEST_ZONES", value_name = "N")]
    guest_zones: Option<usize>,
    /// Take faults from the standard input, and end when it does.
    #[arg(long, hide = true)]
    testing: bool,
    #[command(flatten)]
    sign_in: sign_in::Args,
    #[command(flatten)]
    site: crate::site::Args,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let wanted = args.listen.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    let wanted = wanted.with_context(|| format!("--listen takes HOST:PORT, not `{}`", args.listen))?;
    args.access.check_for_listening(wanted)?;
    args.sign_in.check_for_listening(wanted)?;
    ensure!(!args.access.join.is_empty(), "a gateway needs --join, with the address of one or more nodes");
    let tls = args.tls_cert.as_deref().zip(args.tls_key.as_deref());
    let tls = tls.map(|(chain, key)| sockets::tls_config(chain, key)).transpose()?;
    let listener = sockets::listen(wanted).with_context(|| format!("cannot listen on {wanted}"))?;
    let address = listener.local_addr()?;
    let url = public_url(args.url, address, tls.is_some())?;

    let secret = args.access.secret.as_deref().unwrap_or_default();
    let (id, clock, monitor) = (GatewayId(zonedb_net::random()), Clock::start(), Monitor::default());
    let seal_key = derive_key(secret, "resume tokens").as_ref()[..16].try_into()?;
    let mut config = Config::new(id, url.clone(), args.access.join.len().try_into()?, seal_key);
    config.longest_tick = args.longest_tick.map_or(config.longest_tick, Duration::from_millis);
    config.shortest_tick = args.shortest_tick.map_or(config.shortest_tick, Duration::from_millis);
    anyhow::ensure!(config.shortest_tick <= config.longest_tick, "--shortest-tick is above --longest-tick");
    config.limits.zones = args.query_zones.unwrap_or(config.limits.zones);
    config.guest_limits.zones =
        args.guest_zones.unwrap_or(config.guest_limits.zones).min(config.limits.zones);
    config.answers_wait = args.answers_wait;
    config.steers = args.steer == "on";
    let origins = Origins::new(args.allow_origin, address, &url);
    let http = http::Http::new(monitor.routes().merge(crate::site::routes(args.site, &args.access, &url)));
    let driver = Driver::new(
        Gateway::new(config, clock.now()),
        Net::new(args.access.net_config(Peer::Gateway(id))),
        Sockets::new(
            listener,
            sockets::Config { tls, origins, connections_max: fit_to_open_files(args.connections) },
            http,
        )?,
        SignIn::new(args.sign_in, derive_key(secret, "guests").as_ref())?,
        metrics::Metrics::new(monitor),
        clock,
    );

    let stop = Stop::watch()?;
    tracing::info!(%address, url, %id, "the gateway is listening");
    let _ = writeln!(std::io::stdout(), "listening on {url}");
    driver.run(stop, Switches::new(args.testing)).await
}

fn public_url(given: Option<String>, address: SocketAddr, tls: bool) -> Result<String> {
    if let Some(url) = given {
        ensure!(
            url.starts_with("ws://") || url.starts_with("wss://"),
            "--url must start with ws:// or wss://"
        );
        return Ok(url);
    }
    ensure!(
        !address.ip().is_unspecified(),
        "clients cannot be sent to {address}: add --url, with the address at which they reach this gateway"
    );
    Ok(format!("{}://{address}", if tls { "wss" } else { "ws" }))
}

/// Clients must not take the files that are needed to reach nodes, and to answer `/health`.
fn fit_to_open_files(connections: usize) -> usize {
    use nix::sys::resource::{Resource, getrlimit};
    let limit = getrlimit(Resource::RLIMIT_NOFILE).ok();
    let files = limit.and_then(|(soft, _)| usize::try_from(soft).ok()).unwrap_or(usize::MAX);
    let room = files.saturating_sub(FILES_SET_ASIDE).max(files / 2);
    if room < connections {
        tracing::info!("the limit on open files, `ulimit -n`, leaves room for only {room} clients");
    }
    room.min(connections)
}

/// The same on every gateway of a cluster, and of no use for any other purpose.
fn derive_key(cluster_secret: &str, purpose: &str) -> hmac::Tag {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, cluster_secret.as_bytes()), purpose.as_bytes())
}
