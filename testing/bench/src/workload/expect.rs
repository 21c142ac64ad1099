//! What a run must achieve.

use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expect {
    pub metric: Metric,
    pub min: Option<f64>,
    pub max: Option<f64>,
    pub group: Option<String>,
    pub from: Option<String>,
    pub call: Option<CallClass>,
    pub window: Option<[f64; 2]>,
    #[serde(default)]
    pub spared: bool,
    pub stat: Option<Stat>,
}

impl Expect {
    /// Selects every sample of the metric in the default window.
    pub fn of(metric: Metric) -> Self {
        let (min, max, window, stat) = (None, None, None, None);
        Self { metric, min, max, group: None, from: None, call: None, window, spared: false, stat }
    }

    /// The metric and its selectors, in a few words.
    pub fn selection(&self) -> String {
        let parts = [
            Some(self.metric.name().to_owned()),
            self.group.as_ref().map(|group| format!("group={group}")),
            self.from.as_ref().map(|from| format!("from={from}")),
            self.call.map(|call| format!("call={}", call.name())),
            self.window.map(|[from, to]| format!("window=[{from},{to}]")),
            self.spared.then(|| "spared".to_owned()),
        ];
        parts.into_iter().flatten().collect::<Vec<_>>().join(" ")
    }
}

impl fmt::Display for Expect {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.selection())?;
        if self.metric.is_latency() {
            write!(f, " {}", self.stat.unwrap_or_default().name())?;
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    ViewMs,
    AckMs,
    SubscribeMs,
    ResumeMs,
    Commits,
    Resnapshots,
    Reconnects,
    Failed,
    DownKbps,
    MemoryMib,
}

impl Metric {
    pub fn name(self) -> &'static str {
        match self {
            Self::ViewMs => "view_ms",
            Self::AckMs => "ack_ms",
            Self::SubscribeMs => "subscribe_ms",
            Self::ResumeMs => "resume_ms",
            Self::Commits => "commits",
            Self::Resnapshots => "resnapshots",
            Self::Reconnects => "reconnects",
            Self::Failed => "failed",
            Self::DownKbps => "down_kbps",
            Self::MemoryMib => "memory_mib",
        }
    }

    pub fn is_latency(self) -> bool {
        matches!(self, Self::ViewMs | Self::AckMs | Self::SubscribeMs | Self::ResumeMs)
    }

    /// Whether each of its samples comes from one call.
    pub fn is_of_calls(self) -> bool {
        matches!(self, Self::ViewMs | Self::AckMs | Self::Commits | Self::Failed)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stat {
    P50,
    #[default]
    P99,
    P999,
    Max,
}

impl Stat {
    pub fn name(self) -> &'static str {
        ["p50", "p99", "p999", "max"][self as usize]
    }

    pub fn quantile(self) -> f64 {
        [0.5, 0.99, 0.999, 1.0][self as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CallClass {
    Move,
    Teleport,
    Say,
    Attack,
    PickUp,
    Drop,
    Give,
    /// A move or teleport that takes its player to another zone.
    Crossing,
}

impl CallClass {
    pub const ALL: [Self; 8] = [
        Self::Move,
        Self::Teleport,
        Self::Say,
        Self::Attack,
        Self::PickUp,
        Self::Drop,
        Self::Give,
        Self::Crossing,
    ];

    pub fn name(self) -> &'static str {
        ["move", "teleport", "say", "attack", "pick_up", "drop", "give", "crossing"][self as usize]
    }
}
