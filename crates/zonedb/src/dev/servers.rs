//! The processes of a development cluster. One that dies is started again.

use super::Settings;
use crate::project::{BUILT_PAGE, PAGE, SHARED, uses_vite};
use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::process::{Child, ChildStderr, Command};
use tokio::time::{Instant, sleep, timeout};
use zonedb_server::dev_processes::{node_name, pid_file};
use zonedb_server::printing::one_line;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Long enough to see the world carry on without it.
const RESTART_AFTER: Duration = Duration::from_secs(2);
/// Servers log their troubles and the game's lines, unless `ZONEDB_LOG_LEVEL` says otherwise. They need not warn of a
/// gateway that they cannot reach: it is one of the last run, or one whose stop has been reported. Nor need a node
/// warn of other machines' clocks or silence, and advise what to do about them: all share this clock, which is accepted
/// whenever it moves, and a node that is away is being started. Guests are meant to be on beside the JWT secret.
const LOG_LEVEL: &str =
    "warn,game=info,zonedb_server::edge::network=error,zonedb_node::time=error,guests=error";

pub struct Servers(Vec<Server>);

struct Server {
    name: String,
    command: Command,
    /// Holds the id of the process while it runs.
    pid_file: PathBuf,
    state: State,
}

enum State {
    Running(Child),
    Down { until: Instant },
}

impl Servers {
    /// `folder` has the game's page, and the code that the page shares with the game.
    pub fn start(data: &Path, folder: &Path, settings: &Settings) -> Result<Self> {
        let mut servers = Vec::new();
        for ((address, monitor), id) in settings.join.iter().zip(&settings.monitors).zip(1..) {
            let name = node_name(id);
            // Nobody else runs these nodes, so their folders are the latest wherever they have been moved or copied.
            if let Err(error) =
                zonedb_storage::adopt(&data.join(&name), address, zonedb_storage::Adoption::WithAll)
            {
                tracing::debug!("{name} starts without being adopted: {error:#}");
            }
            let mut command = command("node", address, settings)?;
            command.args(["--id", &id.to_string(), "--machine", &name, "--data"]).arg(data.join(&name));
            command.args(["--http", &monitor.to_string(), "--exceptions-logged", &usize::MAX.to_string()]);
            servers.push(Server::start(name, command, data)?);
        }
        for (address, number) in settings.gateways.iter().zip(1..) {
            let mut command = command("gateway", &address.to_string(), settings)?;
            command.env("ZONEDB_JWT_SECRET", &settings.jwt_secret).args(["--threads", "1"]);
            let page = if uses_vite(folder) { BUILT_PAGE } else { PAGE };
            command.arg("--page").arg(folder.join(page)).arg("--page-shared").arg(folder.join(SHARED));
            command.arg("--dev-data").arg(data);
            command.args(["--page-gateways", &settings.gateway_urls().join(",")]);
            servers.push(Server::start(format!("gateway-{number}"), command, data)?);
        }
        Ok(Self(servers))
    }

    /// It returns only if a server refuses to run.
    pub async fn supervise(&mut self) -> Result<()> {
        loop {
            sleep(LOOK_EVERY).await;
            self.0.iter_mut().try_for_each(Server::look)?;
        }
    }

    /// There is nobody to hand over to, and all that was acknowledged is on disk, so they are just killed.
    pub async fn stop(self) {
        for server in self.0.into_iter().rev() {
            if let State::Running(mut child) = server.state {
                let _ = std::fs::remove_file(server.pid_file);
                let _ = child.kill().await;
            }
        }
    }
}

impl Server {
    fn start(name: String, command: Command, data: &Path) -> Result<Self> {
        let pid_file = pid_file(data, &name);
        let mut server = Self { name, command, pid_file, state: State::Down { until: Instant::now() } };
        server.look()?;
        Ok(server)
    }

    fn look(&mut self) -> Result<()> {
        let name = &self.name;
        match &mut self.state {
            State::Running(child) => {
                let Some(status) = child.try_wait()? else { return Ok(()) };
                let _ = std::fs::remove_file(&self.pid_file);
                ensure!(status.code() != Some(1), "{name} cannot run, for the reason above");
                println!("{name} has stopped ({status}), and will be started again");
                self.state = State::Down { until: Instant::now() + RESTART_AFTER };
            }
            State::Down { until } if *until <= Instant::now() => {
                let mut child = self.command.spawn().with_context(|| format!("cannot start {name}"))?;
                std::fs::write(&self.pid_file, child.id().unwrap_or_default().to_string())?;
                tokio::spawn(relay(name.clone(), child.stderr.take().expect("it is piped")));
                self.state = State::Running(child);
            }
            State::Down { .. } => {}
        }
        Ok(())
    }
}

/// Secrets go by the environment, where other users cannot read them.
fn command(verb: &str, listen: &str, settings: &Settings) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    let ours = std::env::vars_os().filter(|(name, _)| name.to_string_lossy().starts_with("ZONEDB_"));
    for (name, _) in ours {
        command.env_remove(name);
    }
    command
        .args([verb, "--listen", listen, "--join", &settings.join.join(","), "--log-json"])
        .env("ZONEDB_LOG_LEVEL", std::env::var("ZONEDB_LOG_LEVEL").as_deref().unwrap_or(LOG_LEVEL))
        .env("ZONEDB_SECRET", &settings.secret)
        .env("ZONEDB_ADMIN_TOKEN", &settings.admin_token)
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        // Ctrl-C is for us alone.
        .process_group(0)
        .kill_on_drop(true);
    #[cfg(target_os = "linux")]
    // SAFETY: `prctl` is safe to call between `fork` and `exec`. It ends the child even if we are killed.
    unsafe {
        command.pre_exec(|| {
            _ = nix::sys::prctl::set_pdeathsig(Signal::SIGKILL);
            Ok(())
        });
    }
    Ok(command)
}

async fn relay(name: String, log: ChildStderr) {
    let mut lines = BufReader::new(log).lines();
    while let Ok(Some(line)) = lines.next_line().await {
        let event: serde_json::Value = serde_json::from_str(&line).unwrap_or_default();
        let message = event["message"].as_str().unwrap_or(&line);
        match event["shard"].as_str() {
            Some(shard) if event["target"] == "game" => println!("[zone {shard}] {message}"),
            _ => eprintln!("[{name}] {message}{}", particulars(&event)),
        }
    }
}

/// The fields that say what a server's message is about, such as the function that it throttles.
fn particulars(event: &serde_json::Value) -> String {
    let fields = event.as_object().into_iter().flatten();
    let fields =
        fields.filter(|(name, _)| !["timestamp", "level", "target", "message"].contains(&name.as_str()));
    let spell = |value: &serde_json::Value| value.as_str().map_or_else(|| value.to_string(), String::from);
    let fields = Vec::from_iter(fields.map(|(name, value)| format!("{name}: {}", spell(value))));
    if fields.is_empty() { String::new() } else { format!(" ({})", one_line(&fields.join(", "))) }
}

pub async fn wait_for_gateways(settings: &Settings, limit: Duration) -> Result<()> {
    for &gateway in &settings.gateways {
        let ready = async {
            while !is_ready(gateway).await.unwrap_or(false) {
                sleep(LOOK_EVERY).await;
            }
        };
        timeout(limit, ready).await.with_context(|| format!("the gateway at {gateway} is not ready"))?;
    }
    Ok(())
}

async fn is_ready(gateway: SocketAddr) -> std::io::Result<bool> {
    let mut socket = TcpStream::connect(gateway).await?;
    socket.write_all(format!("GET /ready HTTP/1.1\r\nHost: {gateway}\r\n\r\n").as_bytes()).await?;
    let mut status = [0; 12];
    socket.read_exact(&mut status).await?;
    Ok(status.ends_with(b" 200"))
}
