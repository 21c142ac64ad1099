//! `zonedb edge`: the process that faces the internet, and holds each player's one connection.
//!
//! Each thread has an edge core and its own sockets, which `clients` joins. The threads share one link to each
//! gateway, which `network` drives. A gateway uses both modules too, for the clients that come to it directly.

pub mod clients;
mod driver;
mod metrics;
pub mod network;
pub mod stages;
mod storm;

use crate::access::ticket_secret;
use crate::clock::Clock;
use crate::monitor::Monitor;
use crate::secrets::{Secrets, SecretsFile, Uses};
use crate::signals::Stop;
use crate::sockets::{self, Inlet, Listener, Sockets};
use crate::switches::Switches;
use crate::workers::{self, Port};
use anyhow::{Result, ensure};
use clients::Clients;
use driver::{Driver, Hub};
use metrics::Metrics;
use network::{EdgeSecret, Network};
use std::io::Write;
use std::net::SocketAddr;
use zonedb_edge::{Config, Edge, Limits};
use zonedb_format::Peer;
use zonedb_model::EdgeId;
use zonedb_net::{EdgeLinks, Encryption, Secret};

#[derive(clap::Args)]
pub struct Args {
    /// The --edge-listen addresses of some gateways, separated by commas. The edge learns the rest from them.
    #[arg(long, env = "ZONEDB_GATEWAYS", required = true, value_delimiter = ',', value_name = "HOST:PORT")]
    gateways: Vec<String>,
    #[command(flatten)]
    secret: EdgeSecret,
    #[command(flatten)]
    secrets_file: SecretsFile,
    /// Which connections to gateways use TLS: always, remote (all but loopback) or never.
    #[arg(long, env = "ZONEDB_ENCRYPT", default_value = "remote", value_name = "WHEN")]
    encrypt: Encryption,
    #[command(flatten)]
    threads: workers::Args,
    // It fills an edge that has come back, which otherwise gets only new clients. It is off because only the operator
    // knows which URLs may be trusted with clients' credentials. Turn it on wherever edges may be over 70% busy after
    // one has failed. See journal/edge-storms.md.
    /// While this edge is busy, it moves clients to an emptier edge whose --url is one of these, separated by commas.
    #[arg(long, env = "ZONEDB_REBALANCE_TO", value_delimiter = ',', value_name = "URL", value_parser = websocket_url)]
    rebalance_to: Vec<String>,
    /// A private address at which to serve /metrics, /health and /ready.
    #[arg(long, env = "ZONEDB_METRICS", value_name = "IP:PORT", value_parser = crate::listen_address::parse)]
    metrics: Option<SocketAddr>,
    // It lets a test inject real faults into the binary that is shipped. It is off because the process then obeys its
    // standard input, and exits when that closes. Turn it on only in tests and benchmarks. It is not for speed, and no
    // gain was measured. See journal/test-switches.md.
    /// Take faults from the standard input, and end when it does.
    #[arg(long, hide = true)]
    testing: bool,
    #[command(flatten)]
    sockets: sockets::Args,
    #[command(flatten)]
    page: crate::site::Page,
}

pub async fn run(args: Args) -> Result<()> {
    let (file, threads) = (args.secrets_file.clone(), args.threads.count()?);
    check_secrets(&file.current())?;
    args.secret.check(args.sockets.address()?, &file.current(), &[])?;
    let tickets = {
        let (secret, file) = (args.secret.clone(), file.clone());
        move || ticket_secret(secret.given(&file.current()).first().map_or("", String::as_str))
    };
    let links = EdgeLinks { is_public: args.sockets.public_address()?.is_some(), ..EdgeLinks::default() };
    // Without an edge secret, it can join only the gateways of a cluster that has no secret either.
    let keys = move || args.secret.keys(&file.current(), &[String::new()]);
    let (id, clock, monitor) =
        (EdgeId::from_random(zonedb_net::random()), Clock::start(), Monitor::default());
    crate::memory::watch(monitor.clone())?;
    if let Some(address) = args.metrics {
        monitor.listen(address).await?;
    }
    args.secrets_file.follow(monitor.clone(), Uses::All, check_secrets)?;
    let (listener, inlets) = Listener::start(args.sockets, threads, tickets, |url| args.page.routes(url))?;

    let urls = (listener.url().to_owned(), args.rebalance_to);
    let seeds = args.gateways.len().try_into()?;
    let config = |thread| Config {
        id: id.thread(thread),
        seeds,
        home: None,
        redirects: false,
        limits: Limits::default(),
    };
    let workers =
        (0..).zip(inlets).map(|(thread, inlet)| (config(thread), urls.clone(), inlet, clock)).collect();
    let stop = Stop::watch()?;
    tracing::info!(address = %listener.address(), %id, threads, "the edge is listening");
    let _ = writeln!(std::io::stdout(), "listening on {}", listener.url());
    // Only now, because with --testing the process ends as soon as its standard input does.
    let switches = Switches::new(args.testing);
    let hub = Hub {
        network: Network::new(
            Peer::Edge(id),
            threads,
            args.gateways,
            Secret::rotating(keys),
            links,
            args.encrypt,
        ),
        listener,
        stop,
        switches,
        metrics: Metrics::new(monitor.clone(), threads),
        clock,
    };
    let unsupported = hub.network.net.unsupported().clone();
    workers::run("edge", monitor, hub, workers, work).await?;
    Ok(unsupported.get().copied().map_or(Ok(()), Err)?)
}

fn websocket_url(url: &str) -> Result<String> {
    ensure!(url.starts_with("ws://") || url.starts_with("wss://"), "it must start with ws:// or wss://");
    Ok(url.to_owned())
}

/// An edge faces the internet, so it refuses a file that was meant for nodes and gateways.
fn check_secrets(file: &Secrets) -> Result<()> {
    for (name, listed) in file.kinds() {
        ensure!(
            name == "edge-secret" || listed.is_empty(),
            "an edge must not hold `{name}`: give it a secrets file of its own"
        );
    }
    Ok(())
}

async fn work(
    (config, (own_url, allowed_urls), inlet, clock): (Config, (String, Vec<String>), Inlet, Clock),
    hub: Port<Hub>,
) -> Result<()> {
    let mut core = Edge::new(config, clock.now());
    core.set_urls(own_url, allowed_urls);
    let clients = Clients::new(core, Sockets::new(inlet)?);
    Driver::new(clients, hub, clock).run().await
}
