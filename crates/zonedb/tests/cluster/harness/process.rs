//! One `zonedb` server, and all that can be done to it. It never outlives its test.

use super::{PATIENCE, eventually};
use nix::sys::signal::Signal;
use nix::unistd::Pid;
use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;

pub fn zonedb() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_zonedb"));
    command.env("RUST_BACKTRACE", "1");
    // Tests share the machine. Set the variable to run them all with more threads.
    command.env("ZONEDB_THREADS", std::env::var("ZONEDB_THREADS").unwrap_or("1".to_owned()));
    command
}

/// A free port that no other test will choose, even while its server is down: they all hold the UDP
/// port of the same number. It is below those that the system gives to outgoing connections.
/// The port after it is reserved with it, because `zonedb dev` puts its second gateway there.
pub struct Port {
    pub address: SocketAddr,
    _held: Vec<UdpSocket>,
}

impl Port {
    pub fn reserve() -> Self {
        loop {
            if let Some(port) = Self::reserve_at(10_000 + (zonedb_net::random() % 10_000) as u16) {
                return port;
            }
        }
    }

    /// The first of the eight ports that `zonedb dev` takes.
    pub fn reserve_for_dev() -> Self {
        loop {
            let mut first = Self::reserve();
            let rest = [2, 4, 6].into_iter().map(|offset| Self::reserve_at(first.address.port() + offset));
            if let Some(rest) = rest.collect::<Option<Vec<_>>>() {
                first._held.extend(rest.into_iter().flat_map(|port| port._held));
                return first;
            }
        }
    }

    fn reserve_at(number: u16) -> Option<Self> {
        let addresses = [number, number + 1].map(|number| SocketAddr::from((Ipv4Addr::LOCALHOST, number)));
        let held = vec![UdpSocket::bind(addresses[0]).ok()?, UdpSocket::bind(addresses[1]).ok()?];
        let are_free = addresses.into_iter().all(|address| probe(address).is_ok());
        are_free.then_some(Self { address: addresses[0], _held: held })
    }
}

/// Fails if something listens at `address`. It must not listen itself: a process that another test is starting
/// holds a copy of every socket until its `exec`, and a listener's copy would keep the port from its server.
fn probe(address: SocketAddr) -> std::io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

/// Bug checks-1900.
#[tokio::test]
async fn a_node_can_listen_on_its_ports_while_a_copy_of_their_probes_is_open() {
    let folder = tempfile::tempdir().unwrap();
    let mut node = Process::new("node", "node".to_owned(), folder.path());
    let _copies = [node.address, node.http].map(|address| probe(address).unwrap());
    node.set("--join", node.address);
    node.set("--secret", super::SECRET);
    node.set("--admin-token", super::ADMIN_TOKEN);
    node.start();
    let answers = async || {
        assert_eq!(node.exit_status(), None, "{}", node.log());
        node.log().contains("listening on").then_some(())
    };
    eventually("the node to listen", answers).await;
    eventually("the probe to find the node", async || probe(node.address).err()).await;
}

/// Bug checks-1900.
#[test]
fn the_port_of_the_second_gateway_of_dev_is_given_to_no_other_test() {
    let port = Port::reserve();
    assert!(Port::reserve_at(port.address.port() + 1).is_none());
}

pub struct Process {
    pub name: String,
    /// Those of its next start.
    pub args: Vec<String>,
    /// Added to the environment of its next start.
    pub environment: Vec<(&'static str, PathBuf)>,
    pub address: SocketAddr,
    /// Where `/metrics` and `/ready` are.
    pub http: SocketAddr,
    /// Its second port. A gateway takes edges' links there, if the cluster has edges.
    pub private: SocketAddr,
    /// A node's data folder.
    pub data: PathBuf,
    log: PathBuf,
    child: Option<Child>,
    _ports: [Port; 2],
}

impl Process {
    /// It is not started. `verb` is `node`, `gateway` or `edge`.
    pub fn new(verb: &str, name: String, folder: &Path) -> Self {
        let ports = [Port::reserve(), Port::reserve()];
        let (address, data) = (ports[0].address, folder.join(&name));
        let http = if verb == "gateway" { address } else { ports[1].address };
        let log = folder.join(format!("{name}.log"));
        let args = vec![verb.to_owned(), "--testing".to_owned()];
        let mut process = Self {
            name,
            args,
            environment: Vec::new(),
            address,
            http,
            private: ports[1].address,
            data,
            log,
            child: None,
            _ports: ports,
        };
        process.set("--listen", address);
        if verb == "node" {
            process.set("--http", http);
            process.set("--data", process.data.clone().display());
        }
        if verb == "edge" {
            process.set("--metrics", http);
        }
        process
    }

    /// Gives a flag a value from the next start on.
    pub fn set(&mut self, flag: &str, value: impl ToString) {
        match self.args.iter().position(|arg| arg == flag) {
            Some(at) => self.args[at + 1] = value.to_string(),
            None => self.args.extend([flag.to_owned(), value.to_string()]),
        }
    }

    pub fn start(&mut self) {
        self.spawn(zonedb());
    }

    /// Starts it without `--machine`, on a host of this name, as in a container.
    #[cfg(target_os = "linux")]
    pub fn start_as_host(&mut self, name: &str) {
        if let Some(at) = self.args.iter().position(|arg| arg == "--machine") {
            self.args.drain(at..at + 2);
        }
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--uts", "sh", "-c", r#"hostname "$0" && exec "$@""#, name]);
        command.arg(zonedb().get_program());
        self.spawn(command);
    }

    fn spawn(&mut self, mut command: Command) {
        assert!(self.child.is_none(), "{} is running already", self.name);
        let log = File::options().create(true).append(true).open(&self.log).unwrap();
        command.envs(self.environment.iter().cloned());
        command.args(&self.args).stdin(Stdio::piped()).stdout(log.try_clone().unwrap()).stderr(log);
        self.child = Some(command.spawn().unwrap());
    }

    /// SIGKILL. It fails if the process had ended by itself.
    pub fn kill(&mut self) {
        assert_eq!(self.exit_status(), None, "{} had ended by itself", self.name);
        let mut child = self.child.take().expect("it is running");
        child.kill().unwrap();
        child.wait().unwrap();
    }

    /// SIGTERM, after which it must exit cleanly.
    pub async fn terminate(&mut self) {
        self.signal(Signal::SIGTERM);
        let status = self.wait().await;
        assert!(status.success(), "{} ended with {status}", self.name);
    }

    /// Until it ends by itself.
    pub async fn wait(&mut self) -> ExitStatus {
        let status = eventually("a process to end", async || self.exit_status()).await;
        self.child = None;
        status
    }

    pub fn pause(&self) {
        self.signal(Signal::SIGSTOP);
    }

    pub fn resume(&self) {
        self.signal(Signal::SIGCONT);
    }

    /// Such as `isolate both`, `slow_net 50`, `slow_disk 200` or `disk_full on`.
    pub fn switch(&mut self, line: &str) {
        writeln!(
            self.child.as_mut().and_then(|child| child.stdin.as_mut()).expect("it is running"),
            "{line}"
        )
        .unwrap();
    }

    /// The same, and returns once it has taken effect.
    pub async fn switch_now(&mut self, line: &str) {
        self.switch_until(line, "a switch is thrown").await;
    }

    /// Returns once unsynced writes are gone. The process stays frozen, with its sockets open, until killed.
    pub async fn power_loss(&mut self) {
        self.switch_until("power_loss", "powerless\n").await;
    }

    /// Kills it and erases its disk.
    pub fn wipe(&mut self) {
        self.kill();
        fs::remove_dir_all(&self.data).unwrap();
    }

    pub fn is_running(&self) -> bool {
        self.child.is_some()
    }

    /// `Some` if it has ended by itself.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.as_mut()?.try_wait().unwrap()
    }

    pub fn pid(&self) -> u32 {
        self.child.as_ref().expect("it is running").id()
    }

    /// The memory that it has in RAM.
    pub fn resident_bytes(&self) -> usize {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid())).unwrap();
        let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.trim().strip_suffix(" kB"));
        kib.unwrap().parse::<usize>().unwrap() << 10
    }

    /// All that it has printed, in all its runs.
    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into_owned()
    }

    pub async fn wait_for_log(&self, text: &str) {
        let what = format!("{} to say `{text}`", self.name);
        eventually(&what, async || self.log().contains(text).then_some(())).await;
    }

    /// The status and the body, or `None` if it does not answer.
    pub async fn get(&self, path: &str) -> Option<(u16, String)> {
        get(self.http, path).await
    }

    pub async fn wait_ready(&self) {
        let what = format!("{} to be ready", self.name);
        eventually(&what, async || self.get("/ready").await.filter(|(status, _)| *status == 200)).await;
    }

    /// `name` is without its `zonedb_`.
    pub async fn metric(&self, name: &str) -> Option<f64> {
        let (text, prefix) = (self.get("/metrics").await?.1, format!("zonedb_{name} "));
        text.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
    }

    async fn switch_until(&mut self, line: &str, answer: &str) {
        let before = self.log().matches(answer).count();
        self.switch(line);
        eventually(line, async || (self.log().matches(answer).count() > before).then_some(())).await;
    }

    fn signal(&self, signal: Signal) {
        send_signal(self.pid(), signal);
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

pub fn send_signal(pid: u32, signal: Signal) {
    nix::sys::signal::kill(Pid::from_raw(pid as i32), signal).unwrap();
}

/// The status and the body, or `None` if nothing answers.
pub async fn get(address: SocketAddr, path: &str) -> Option<(u16, String)> {
    get_with(address, path, "").await
}

/// The same with more headers, each of which ends its line.
pub async fn get_with(address: SocketAddr, path: &str, headers: &str) -> Option<(u16, String)> {
    let exchange = async {
        let mut socket = tokio::net::TcpStream::connect(address).await.ok()?;
        let request = format!("GET {path} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n{headers}\r\n");
        socket.write_all(request.as_bytes()).await.ok()?;
        let mut response = String::new();
        socket.read_to_string(&mut response).await.ok()?;
        Some((response.get(9..12)?.parse().ok()?, response.split_once("\r\n\r\n")?.1.to_owned()))
    };
    tokio::time::timeout(PATIENCE, exchange).await.ok()?
}
