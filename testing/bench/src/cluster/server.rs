//! One server's process, and the faults that it is suffering.
//!
//! Faults may overlap. So a server keeps the list of those in force, and is brought into line with it.

use crate::host::{self, Process};
use crate::workload::{Direction, Fault};
use anyhow::Result;
use nix::sys::signal::Signal;
use std::fs::{File, OpenOptions};
use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

/// How long a server may take to drop its unsynced writes.
const POWER_LOSS_LIMIT: Duration = Duration::from_secs(20);
pub const STOP_LIMIT: Duration = Duration::from_secs(60);

pub struct Launch {
    pub program: PathBuf,
    pub args: Vec<String>,
    pub environment: Vec<(&'static str, String)>,
    pub cores: Vec<usize>,
    /// For its log, its output and its process id.
    pub folder: PathBuf,
    /// Only a node has any.
    pub data: Option<PathBuf>,
}

pub struct Server {
    pub name: String,
    /// As on the map: a node's address, or the URL of a gateway or an edge.
    pub address: String,
    launch: Launch,
    process: Option<Process>,
    /// Its process is frozen for good, with its sockets open.
    powerless: bool,
    faults: Vec<Fault>,
}

impl Server {
    pub fn start(name: String, address: String, launch: Launch) -> Result<Self> {
        let mut server = Self { name, address, launch, process: None, powerless: false, faults: Vec::new() };
        server.spawn()?;
        Ok(server)
    }

    pub fn data(&self) -> Option<PathBuf> {
        self.launch.data.clone()
    }

    fn is_down(&self) -> bool {
        self.faults.iter().any(|fault| fault.ends_the_process())
    }

    pub fn pid(&self) -> Option<u32> {
        self.process.as_ref().map(|process| process.0.id())
    }

    pub fn has_said(&self, words: &str) -> bool {
        std::fs::read_to_string(self.file("out")).is_ok_and(|said| said.contains(words))
    }

    /// Says so, once, if its process has ended by itself.
    pub fn death(&mut self) -> Option<String> {
        let status = self.process.as_mut()?.0.try_wait().ok()??;
        self.process = None;
        if status.success() && self.faults.contains(&Fault::Restart {}) {
            return None;
        }
        let log = std::fs::read_to_string(self.file("log")).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let from =
            lines.iter().rposition(|line| line.contains("panicked")).unwrap_or(lines.len().saturating_sub(2));
        Some(format!(
            "{} stopped by itself ({status}): {}",
            self.name,
            lines[from..lines.len().min(from + 2)].join(" ")
        ))
    }

    pub fn begin(&mut self, fault: Fault) -> Result<()> {
        self.faults.push(fault);
        match fault {
            Fault::Crash {} => self.kill(),
            Fault::Restart {} => self.signal(Signal::SIGTERM),
            Fault::Wipe {} => {
                self.kill();
                self.launch.data.iter().filter(|data| data.exists()).try_for_each(std::fs::remove_dir_all)?;
            }
            Fault::PowerLoss {} if !self.powerless => {
                self.switch("power_loss");
                self.signal(Signal::SIGCONT);
                self.powerless = self.process.is_some();
            }
            _ => self.conform(fault),
        }
        Ok(())
    }

    pub fn end(&mut self, fault: Fault) -> Result<()> {
        let was_down = self.is_down();
        if let Some(index) = self.faults.iter().position(|other| *other == fault) {
            self.faults.remove(index);
        }
        if was_down && !self.is_down() {
            self.kill();
            self.spawn()?;
            self.faults.clone().into_iter().for_each(|fault| self.conform(fault));
        }
        self.conform(fault);
        Ok(())
    }

    /// Sets whatever switch `like` is about, as all the faults in force together require.
    fn conform(&mut self, like: Fault) {
        let total =
            |ms: fn(&Fault) -> Option<f64>| self.faults.iter().filter_map(ms).fold(0.0, |sum, ms| sum + ms);
        let cut = |way| {
            [way, Direction::Both]
                .iter()
                .any(|&direction| self.faults.contains(&Fault::Isolate { direction }))
        };
        let line = match like {
            _ if self.is_down() => return,
            Fault::Crash {} | Fault::PowerLoss {} | Fault::Wipe {} | Fault::Restart {} => return,
            // A `Strike` applies these itself.
            Fault::SlowCpu { .. } | Fault::CutLink {} => return,
            Fault::Pause {} => {
                return self.signal(if self.faults.contains(&like) {
                    Signal::SIGSTOP
                } else {
                    Signal::SIGCONT
                });
            }
            Fault::Isolate { .. } => match (cut(Direction::In), cut(Direction::Out)) {
                (true, true) => "isolate both".to_owned(),
                (true, false) => "isolate in".to_owned(),
                (false, true) => "isolate out".to_owned(),
                (false, false) => "isolate off".to_owned(),
            },
            Fault::SlowDisk { .. } => format!(
                "slow_disk {}",
                total(|fault| if let Fault::SlowDisk { ms } = fault { Some(*ms) } else { None })
            ),
            Fault::SlowNet { .. } => format!(
                "slow_net {}",
                total(|fault| if let Fault::SlowNet { ms } = fault { Some(*ms) } else { None })
            ),
            Fault::DiskFull {} => {
                format!("disk_full {}", if self.faults.contains(&like) { "on" } else { "off" })
            }
        };
        self.switch(&line);
    }

    pub fn switch(&mut self, line: &str) {
        if let Some(stdin) = self.process.as_mut().and_then(|process| process.0.stdin.as_mut()) {
            // It fails only if the process has ended, which `death` tells of.
            let _ = stdin.write_all(format!("{line}\n").as_bytes());
        }
    }

    /// Sends SIGTERM, and waits until the process has ended.
    pub fn stop(&mut self) -> Result<()> {
        self.signal(Signal::SIGTERM);
        let deadline = host::now() + STOP_LIMIT;
        while self.process.is_some() && self.death().is_none() {
            anyhow::ensure!(host::now() < deadline, "{} did not stop when it was told to", self.name);
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }

    fn signal(&self, signal: Signal) {
        self.process.iter().for_each(|process| process.signal(signal));
    }

    fn kill(&mut self) {
        let deadline = host::now() + POWER_LOSS_LIMIT;
        while self.powerless && !self.has_said("powerless") && host::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
        (self.process, self.powerless) = (None, false);
    }

    fn spawn(&mut self) -> Result<()> {
        let mut command = Command::new(&self.launch.program);
        command
            .args(&self.launch.args)
            .current_dir(&self.launch.folder)
            .env("NO_COLOR", "1")
            .env("ZONEDB_MARKS_FILE", format!("{}.marks", self.name))
            .envs(self.launch.environment.iter().cloned())
            .stdin(Stdio::piped());
        command.stdout(File::create(self.file("out"))?);
        command.stderr(OpenOptions::new().create(true).append(true).open(self.file("log"))?);
        let process = self.process.insert(Process::start(&mut command, &self.launch.cores)?);
        let pid = process.0.id();
        Ok(std::fs::write(self.file("pid"), format!("{pid}\n"))?)
    }

    /// One of its files, such as its `log`.
    pub fn file(&self, extension: &str) -> PathBuf {
        self.launch.folder.join(format!("{}.{extension}", self.name))
    }
}
