//! How long a node takes from a request to its commit, by its own metrics.

use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// A node that is paused or down has no figure.
const PATIENCE: Duration = Duration::from_millis(100);

/// Totals since the node's start.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Answers {
    count: u64,
    microseconds: u64,
}

impl Answers {
    pub async fn ask(address: SocketAddr) -> Option<Self> {
        let mut page = String::new();
        let fetch = async {
            let mut socket = TcpStream::connect(address).await?;
            socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
            socket.read_to_string(&mut page).await
        };
        tokio::time::timeout(PATIENCE, fetch).await.ok()?.ok()?;
        let total = |name: &str| page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
        Some(Self {
            count: total("zonedb_answers_total")?,
            microseconds: total("zonedb_answer_microseconds_total")?,
        })
    }

    /// `None` if there were none, or the totals began again in between.
    pub fn mean_ms_since(self, earlier: Self) -> Option<f64> {
        let count = self.count.checked_sub(earlier.count).filter(|count| *count > 0)?;
        Some(self.microseconds.checked_sub(earlier.microseconds)? as f64 / count as f64 / 1000.0)
    }
}
