//! `zonedb gateway`: the process around a gateway's cores.
//!
//! `sign_in` says who a client is, and `driver` is the loop that joins a core to the edges that bring its clients.
//! Each thread has its own of both. `links` has what the threads share: the links to nodes and to edges, the metrics
//! and the signals.

mod driver;
mod http_calls;
mod links;
mod metrics;
mod monitoring;
mod recorder;
mod sign_in;

#[doc(hidden)]
pub use sign_in::provided_keys;
pub use sign_in::{
    Args as SignInArgs, OPERATOR_CLAIM, SignIn, account_fingerprint, admit_unsigned, is_oversized_number,
    key_of_subject, nameless_fingerprint,
};

use crate::access::{Access, ticket_secret};
use crate::clock::Clock;
use crate::edge::clients::Clients;
use crate::edge::network::{EdgeSecret, Network, derived};
use crate::monitor::Monitor;
use crate::secrets::{Secrets, Uses};
use crate::signals::Stop;
use crate::sockets::{self, Inlet, Listener, Sockets};
use crate::switches::Switches;
use crate::workers::{self, Port};
use anyhow::{Context, Result, ensure};
use axum::http::Uri;
use driver::Driver;
use links::Links;
use recorder::Recorder;
use sign_in::Authenticator;
use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;
use tokio::net::TcpListener;
use zonedb_edge::{Edge, EdgeLinks};
use zonedb_format::Peer;
use zonedb_format::map::GatewayEntry;
use zonedb_format::memory::Memory;
use zonedb_gateway::tape::Record;
use zonedb_gateway::{Config, Gateway, HISTORY_BYTES_A_THREAD, HistoryBudget};
use zonedb_model::{EdgeId, GatewayId};
use zonedb_net::{Net, Secret};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    sockets: sockets::Args,
    #[command(flatten)]
    threads: workers::Args,
    /// Where to take links from edges, and from other gateways [default: any free port, at the IP of --listen].
    #[arg(long, env = "ZONEDB_EDGE_LISTEN", value_name = "HOST:PORT")]
    edge_listen: Option<String>,
    /// Where they reach that port [default: --edge-listen, or the host of --url if that is 0.0.0.0].
    #[arg(long, env = "ZONEDB_EDGE_ADVERTISE", value_name = "HOST:PORT")]
    edge_advertise: Option<String>,
    /// A private address at which to serve /metrics, /health and /ready. At --listen, /metrics needs the admin token,
    /// unless this is left out and no other machine can reach the gateway.
    #[arg(long, env = "ZONEDB_METRICS", value_name = "IP:PORT", value_parser = crate::listen_address::parse)]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    edge_secret: EdgeSecret,
    /// The longest that a change waits for its frame while the gateway keeps up [default: 72, or --shortest-tick if that is more].
    #[arg(long, env = "ZONEDB_LONGEST_TICK", value_name = "MS")]
    longest_tick: Option<u64>,
    /// The least time between a client's frames. Raise it where the network runs out of packets before the gateway does of CPU.
    #[arg(long, env = "ZONEDB_SHORTEST_TICK", value_name = "MS")]
    shortest_tick: Option<u64>,
    // It saves a packet a call, and gave 2 to 6% more frames on a busy machine. It is off because it delays answers:
    // their median went from 13 to 26 ms there, and from about 15 to 49 ms at full load. Turn it on where the network
    // runs out of packets first, as in the largest runs. See journal/overload.md and journal/gateway-regression.md.
    /// Send each answer with the client's next frame, however far off that is. It saves packets, and answers come up to a tick later.
    #[arg(long, env = "ZONEDB_ANSWERS_WAIT")]
    answers_wait: bool,
    /// Whether a client of --listen that belongs to another gateway is sent to that one's --url. If off, it keeps
    /// its connection, and this gateway forwards for it as an edge does.
    #[arg(long, env = "ZONEDB_REDIRECTS", default_value = "on", value_parser = ["on", "off"])]
    redirects: String,
    /// Whether each client is served by the gateway of its region. If off, every gateway may mirror every zone.
    #[arg(long, env = "ZONEDB_STEER", default_value = "on", value_parser = ["on", "off"])]
    steer: String,
    /// The most zones that a connection's queries may overlap, added up. The gateway mirrors them all [default: 256].
    #[arg(long, env = "ZONEDB_QUERY_ZONES", value_name = "N")]
    query_zones: Option<usize>,
    /// The same for a guest, who never gets more than others [default: 64].
    #[arg(long, env = "ZONEDB_GUEST_ZONES", value_name = "N")]
    guest_zones: Option<usize>,
    /// The memory for the history of all its mirrors. Beyond it they give up their oldest, and clients that are that far
    /// behind wait while it is fetched from nodes [default: 1024 a thread, or a quarter of all memory if that is less].
    #[arg(long, env = "ZONEDB_HISTORY_MEMORY", value_name = "MIB")]
    history_memory: Option<u32>,
    // See `Config::warm_mirrors` for what it gains and why it is off, and journal/warm-standbys.md.
    /// While a thread has time and fewer mirrors than this, it also mirrors the zones that it would take over from a failed
    /// gateway. That shortens their players' wait, and costs memory and traffic from the nodes. Try 70 [default: 0].
    #[arg(long, env = "ZONEDB_WARM_MIRRORS", value_name = "N")]
    warm_mirrors: Option<usize>,
    // It lets a test inject real faults into the binary that is shipped. It is off because the process then obeys its
    // standard input, and exits when that closes. Turn it on only in tests and benchmarks. It is not for speed, and no
    // gain was measured. See journal/test-switches.md.
    /// Take faults from the standard input, and end when it does.
    #[arg(long, hide = true)]
    testing: bool,
    // It gains nothing by itself, and is off because a tape holds players' data, their credentials and the keys of resume
    // tokens. Turn it on only in a benchmark's cluster, to work on the gateway's speed. See journal/replay.md.
    /// Record each thread's inputs in this folder, for `zonedb-replay`.
    #[arg(long, env = "ZONEDB_TAPE", hide = true, requires = "testing", value_name = "FOLDER")]
    tape: Option<PathBuf>,
    #[command(flatten)]
    sign_in: sign_in::Args,
    #[command(flatten)]
    site: crate::site::Args,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let wanted = args.sockets.address()?;
    let public_address = args.sockets.public_address()?;
    public_address.iter().try_for_each(|address| check_for_public(&args, address))?;
    ensure!(!args.access.join.is_empty(), "a gateway needs --join, with the address of one or more nodes");
    args.sockets.require_url()?;
    let threads = args.threads.count()?;
    let edge_listener = listen_for_edges(&args, wanted).await?;

    let (id, clock, monitor) =
        (GatewayId::from_random(zonedb_net::random()), Clock::start(), Monitor::default());
    crate::memory::watch(monitor.clone())?;
    if let Some(address) = args.metrics {
        monitor.listen(address).await?;
    }
    let (access, edge_secret) = (args.access.clone(), args.edge_secret.clone());
    let file = access.secrets_file.current();
    let connections =
        [false, true].map(|is_guest| args.sign_in.most_connections(is_guest).clamp(1, 1 << 16) as u32);
    let sign_in = SignIn::new(args.sign_in, &file, access.secrets(&file))?;
    let edge_links = zonedb_net::EdgeLinks {
        gateway_secret: rotating_gateway_secret(access.clone()),
        is_public: public_address.is_some(),
        has_weak_keys: sign_in.has_weak_keys(&file, access.secrets(&file))?,
    };
    let (edge_address, authenticator) = (edge_listener.local_addr()?, sign_in.authenticator());
    let is_public = public_address.is_some() || !edge_address.ip().is_loopback();
    // An edge or a proxy on this machine may still bring the public here.
    if !is_public && let Err(advice) = authenticator.check_guests(&file) {
        tracing::warn!(target: "guests", "{advice}");
    }
    let tickets = {
        let (access, authenticator) = (access.clone(), authenticator.clone());
        move || {
            let file = access.secrets_file.current();
            ticket_secret(&authenticator.signing_secret(&file, access.secrets(&file)).unwrap_or_default())
        }
    };
    follow_secrets(access, edge_secret, (edge_address, is_public), authenticator, &monitor)?;
    let (call_route, http_calls) = http_calls::routes(sign_in.authenticator());
    let (node_news, known_nodes) = tokio::sync::watch::channel(None);
    let routes = |url: &str| {
        let is_local = public_address.is_none() && args.metrics.is_none();
        monitoring::routes(&monitor, &args.access, is_local).merge(call_route).merge(crate::site::routes(
            args.site,
            &args.access,
            url,
            known_nodes,
        ))
    };
    let (listener, inlets) = Listener::start(args.sockets, threads, tickets, routes)?;
    let (address, url) = (listener.address(), listener.url().to_owned());
    let seal_key = sign_in.seal_keys()[0];
    let mut config = Config::new(id, url.clone(), args.access.join.len().try_into()?, seal_key);
    config.edge_address = args
        .edge_advertise
        .map_or_else(|| advertised(edge_listener.local_addr()?, &url, args.edge_listen.is_some()), Ok)?;
    config.shortest_tick = args.shortest_tick.map_or(config.shortest_tick, Duration::from_millis);
    let usual_longest = config.longest_tick.max(config.shortest_tick);
    config.longest_tick = args.longest_tick.map_or(usual_longest, Duration::from_millis);
    anyhow::ensure!(!config.longest_tick.is_zero(), "--longest-tick must be at least 1");
    anyhow::ensure!(config.shortest_tick <= config.longest_tick, "--shortest-tick is above --longest-tick");
    config.limits.zones = args.query_zones.unwrap_or(config.limits.zones);
    config.guest_limits.zones =
        args.guest_zones.unwrap_or(config.guest_limits.zones).min(config.limits.zones);
    [config.limits.connections, config.guest_limits.connections] = connections;
    config.history = HistoryBudget::new(history_bytes(args.history_memory, threads, crate::memory::latest()));
    monitor.gauge("gateway_history_budget_bytes", "See --history-memory", config.history.bytes as f64);
    config.warm_mirrors = args.warm_mirrors.unwrap_or(config.warm_mirrors);
    config.answers_wait = args.answers_wait;
    config.steers = args.steer == "on";
    let worker = |(thread, inlet)| Worker {
        config: Config { id: id.thread(thread), ..config.clone() },
        redirects: args.redirects == "on",
        inlet,
        sign_in: sign_in.for_worker(thread),
        tape: args.tape.clone(),
        clock,
    };
    let workers = inlets.into_iter().enumerate().map(worker).collect();
    let net = Net::new(args.access.net_config(Peer::Gateway(id)));
    let metrics = metrics::Metrics::new(monitor.clone(), listener, threads);
    let unsupported = net.unsupported().clone();
    let edge_secret = rotating_edge_secret(args.edge_secret, args.access.clone());
    let mut edges =
        Network::new(Peer::Gateway(id), threads, Vec::new(), edge_secret, edge_links, args.access.encrypt);
    edges.net.listen(edge_listener);
    let stop = Stop::watch()?;

    tracing::info!(%address, url, edges = config.edge_address, %id, threads, "the gateway is listening");
    let _ = writeln!(std::io::stdout(), "listening on {url}");
    // Only now, because with --testing the process ends as soon as its standard input does.
    let links = Links::new(
        threads,
        (net, edges),
        (http_calls, node_news),
        stop,
        Switches::new(args.testing),
        metrics,
        clock,
    );
    let diverged = links.diverged();
    workers::run("gateway", monitor, links, workers, Worker::run).await?;
    unsupported.get().copied().map_or(Ok(()), Err)?;
    match diverged.get() {
        None => Ok(()),
        Some(shard) => anyhow::bail!(
            "HISTORY LOST: shard {shard} lacks transactions that this gateway has read from it. Its nodes have been started \
             from old copies of their folders. Restore the world from its backup, or with `zonedb restore --from-folders`"
        ),
    }
}

/// History may grow to twice its budget while clients are reading it, so the default leaves half of the memory for the rest.
fn history_bytes(chosen_mib: Option<u32>, threads: usize, memory: Memory) -> usize {
    let most = if memory.is_known() { memory.limit as usize / 4 } else { usize::MAX };
    chosen_mib.map_or(most.min(threads * HISTORY_BYTES_A_THREAD), |mib| (mib as usize) << 20)
}

fn check_for_public(args: &Args, address: &str) -> Result<()> {
    args.access.check_for_public(address)?;
    args.sign_in.check_for_public(address)
}

/// Checks the edge secret now and at each change of the secrets file, and takes up the changes that pass.
fn follow_secrets(
    access: Access,
    edge_secret: EdgeSecret,
    (edge_address, is_public): (SocketAddr, bool),
    authenticator: Authenticator,
    monitor: &Monitor,
) -> Result<()> {
    let secrets_file = access.secrets_file.clone();
    let accept = move |file: &Secrets| {
        let mut others =
            vec![("secret", access.secrets(file)), ("admin-token", access.admin_tokens_in(file))];
        others.extend(authenticator.secrets(file));
        edge_secret.check_differs(file, &others)?;
        edge_secret.check(edge_address, file, &access.secrets(file))?;
        if is_public {
            authenticator.check_guests(file)?;
        }
        authenticator.replace_keys(file, access.secrets(file))
    };
    accept(&secrets_file.current())?;
    secrets_file.follow(monitor.clone(), Uses::All, accept)
}

fn rotating_gateway_secret(access: Access) -> Secret {
    Secret::rotating(move || derived(&access.secrets(&access.secrets_file.current()), "gateways"))
}

fn rotating_edge_secret(edge_secret: EdgeSecret, access: Access) -> Secret {
    Secret::rotating(move || {
        let file = access.secrets_file.current();
        edge_secret.keys(&file, &access.secrets(&file))
    })
}

async fn listen_for_edges(args: &Args, for_clients: SocketAddr) -> Result<TcpListener> {
    let wanted = args.edge_listen.clone().unwrap_or_else(|| SocketAddr::new(for_clients.ip(), 0).to_string());
    let listener = TcpListener::bind(&wanted).await;
    let listener = listener.with_context(|| format!("cannot listen on {wanted}, for --edge-listen"))?;
    let address = listener.local_addr()?;
    if !address.ip().is_loopback() {
        check_for_public(args, &address.to_string())?;
    }
    Ok(listener)
}

/// Where other machines reach a port of the gateway whose clients use `url`.
/// `is_chosen` says that the operator named that port, and so means edges to use it.
fn advertised(bound: SocketAddr, url: &str, is_chosen: bool) -> Result<String> {
    if !bound.ip().is_unspecified() {
        return Ok(bound.to_string());
    }
    let url: Uri = url.parse().context("--url is not a URL")?;
    let host = url.host().context("--url has no host")?;
    ensure!(
        !is_chosen || !sockets::is_loopback(host),
        "edges on other machines cannot be sent to {host}: add --edge-advertise, with the address at which they reach \
         --edge-listen"
    );
    Ok(format!("{host}:{}", bound.port()))
}

/// What one thread starts from.
struct Worker {
    config: Config,
    redirects: bool,
    inlet: Inlet,
    sign_in: SignIn,
    tape: Option<PathBuf>,
    clock: Clock,
}

impl Worker {
    async fn run(self, hub: Port<Links>) -> Result<()> {
        let Self { config, redirects, inlet, sign_in, tape, clock } = self;
        let (id, now) = (config.id, clock.now());
        let entry = GatewayEntry { url: config.url.clone(), edge_address: config.edge_address.clone() };
        let mut recorder = tape.map_or_else(|| Ok(Recorder::default()), |it| Recorder::create(&it, id))?;
        let Config { seeds, seal_key, .. } = config;
        recorder.record(|| Record::Start { id, entry: entry.clone(), seeds, seal_key, now });
        let limits = zonedb_edge::Limits::default();
        let edge = zonedb_edge::Config {
            id: EdgeId(id.0),
            seeds: 0,
            home: Some((id, entry.clone())),
            redirects,
            limits,
        };
        let own_edge = Clients::new(Edge::new(edge, now), Sockets::new(inlet)?);
        let sign_in = (sign_in, sign_in::GatewayUrls::new(&config.url));
        let (core, edges) = (Gateway::new(config, now), EdgeLinks::new(id, entry, limits));
        Driver::new((id, core), edges, own_edge, hub, sign_in, recorder, clock).run().await
    }
}
