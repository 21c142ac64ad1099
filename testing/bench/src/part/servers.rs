//! Watching the servers that run on this machine: what they use, what their own metrics say, and whether they live.

use super::footprint::Footprint;
use super::series::values_of;
use crate::bots::trusting;
use crate::certificate::SERVER_NAME;
use crate::cluster::{Cluster, Instance};
use crate::host;
use crate::plan::Plan;
use anyhow::Result;
use futures_util::future::join_all;
use std::cell::RefCell;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use zonedb_model::Moment;

/// A server that is paused or down has no reading.
const PATIENCE: Duration = Duration::from_millis(500);
const SECONDS_BETWEEN_READINGS: f64 = 5.0;
/// One more reading comes this long before the first fault, and closes the calm window.
const SECONDS_BEFORE_FAULT: f64 = 0.6;

pub struct ServerWatch {
    instances: Vec<Instance>,
    /// For a gateway that takes clients with TLS, and so serves its metrics with TLS too.
    connector: Option<TlsConnector>,
    /// A gateway that other machines can reach serves its metrics only with this.
    admin_token: String,
    /// When the metrics have yet to be read, in seconds from time 0. The report takes only those after the warm-up.
    readings_due: Vec<f64>,
    warmup: f64,
    pub footprints: Vec<Footprint>,
    /// Servers that ended by themselves.
    pub deaths: Vec<String>,
}

impl ServerWatch {
    pub fn new(plan: &Plan, cluster: &Cluster) -> Result<Self> {
        let here = cluster.servers.iter().filter_map(|server| cluster.topology.at(&server.address));
        let instances: Vec<_> = here.cloned().collect();
        let config =
            cluster.certificate.as_ref().map(|certificate| trusting(&certificate.der)).transpose()?;
        Ok(Self {
            footprints: instances.iter().map(Footprint::of_server).collect(),
            instances,
            connector: config.map(|config| Arc::new(config).into()),
            admin_token: cluster.secrets.admin_token.clone(),
            readings_due: reading_times(plan),
            warmup: plan.workload.warmup,
            deaths: Vec::new(),
        })
    }

    pub fn look_for_deaths(&mut self, cluster: &RefCell<Cluster>) {
        self.deaths.extend(cluster.borrow_mut().servers.iter_mut().filter_map(|server| server.death()));
    }

    pub async fn sample(&mut self, cluster: &RefCell<Cluster>, zero: Moment) {
        let zero_by_wall = host::epoch().0 + zero.0;
        let at = (host::now() - zero).as_secs_f64();
        self.look_for_deaths(cluster);
        for (footprint, server) in self.footprints.iter_mut().zip(&cluster.borrow().servers) {
            // A build from before marks writes none.
            let _ = footprint.marks.read(&server.file("marks"), zero_by_wall);
            footprint.sample(at, server.pid(), server.data().as_deref());
        }
        if self.readings_due.extract_if(.., |due| *due <= at).count() == 0 {
            return;
        }
        let fetches =
            self.instances.iter().map(|instance| tokio::time::timeout(PATIENCE, self.fetch(instance)));
        let pages = join_all(fetches).await;
        for ((footprint, server), page) in
            self.footprints.iter_mut().zip(&cluster.borrow().servers).zip(pages)
        {
            if let (Ok(Ok(page)), Some(pid)) = (page, server.pid()) {
                if at >= self.warmup {
                    footprint.read_metrics(at, pid, &page);
                }
                // These are only aids to whoever looks into a run afterwards.
                let _ = append_reading(&server.file("series"), at, &page, footprint);
                let _ = std::fs::write(server.file("metrics"), page);
            }
        }
    }

    async fn fetch(&self, instance: &Instance) -> Result<String> {
        let (address, is_secure) = instance.metrics_address();
        let socket = TcpStream::connect(address).await?;
        match self.connector.as_ref().filter(|_| is_secure) {
            Some(connector) => {
                get_metrics(connector.connect(SERVER_NAME.try_into()?, socket).await?, &self.admin_token)
                    .await
            }
            None => get_metrics(socket, &self.admin_token).await,
        }
    }
}

fn reading_times(plan: &Plan) -> Vec<f64> {
    let (warmup, duration) = (plan.workload.warmup, plan.workload.duration);
    let regular =
        (0..).map(|index| warmup % SECONDS_BETWEEN_READINGS + f64::from(index) * SECONDS_BETWEEN_READINGS);
    let first_fault =
        plan.machine_firings().map(|(_, (at, _))| at.as_secs_f64() - SECONDS_BEFORE_FAULT).reduce(f64::min);
    regular.take_while(|at| *at < duration).chain(first_fault).chain([duration]).collect()
}

/// Adds one line of JSON, with the server's metrics and its threads' times.
fn append_reading(path: &Path, at: f64, page: &str, footprint: &Footprint) -> Result<()> {
    let threads = Vec::from_iter(footprint.threads());
    let line = serde_json::json!({ "at": at, "metrics": values_of(page), "threads": threads });
    let mut file = std::fs::File::options().create(true).append(true).open(path)?;
    Ok(std::io::Write::write_all(&mut file, format!("{line}\n").as_bytes())?)
}

async fn get_metrics(mut socket: impl AsyncRead + AsyncWrite + Unpin, admin_token: &str) -> Result<String> {
    socket
        .write_all(format!("GET /metrics HTTP/1.0\r\nAuthorization: Bearer {admin_token}\r\n\r\n").as_bytes())
        .await?;
    socket.flush().await?;
    let mut page = Vec::new();
    // A server may close without TLS's own farewell, which is an error only if the page is missing.
    let ended = socket.read_to_end(&mut page).await;
    anyhow::ensure!(page.windows(7).any(|bytes| bytes == b"zonedb_"), "no metrics came: {ended:?}");
    Ok(String::from_utf8(page)?)
}
