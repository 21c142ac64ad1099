//! What `zonedb status` and the metrics say of the backup.

use crate::monitor::Monitor;
use serde::Serialize;
use zonedb_backup::show_time;
use zonedb_format::backup::{BackupReport, BackupStatus, Gap};
use zonedb_model::HistoryId;

/// The name of the gauge of the backup's age.
pub const AGE: &str = "backup_age_seconds";

/// The metrics that the agent and every node have.
pub fn publish_status(monitor: &Monitor, status: &BackupStatus) {
    let help = "How old the newest moment is that the backup can restore";
    monitor.gauge(AGE, help, status.age.as_secs_f64());
    monitor.counter(
        "backup_gaps_total",
        "Periods that the backup cannot restore, since it began",
        status.gap_count,
    );
    let help = "1 if the agent cannot delete what has expired";
    monitor.gauge("backup_cannot_expire", help, f64::from(u8::from(status.cannot_expire.is_some())));
}

/// How the backup stands.
#[derive(Serialize)]
pub struct BackupSummary {
    location: String,
    /// The newest moment that can be restored.
    newest: Option<String>,
    age_seconds: f64,
    /// False while a gap is growing.
    is_current: bool,
    /// The start and end of each recent gap.
    gaps: Vec<[String; 2]>,
    trouble: Option<String>,
    /// Why what has expired cannot be deleted.
    cannot_expire: Option<String>,
    earlier_timelines: usize,
}

impl BackupSummary {
    pub fn of(BackupReport { status, silence }: &BackupReport) -> Self {
        let silent = format!("`zonedb backup run` has not been heard from for {} s", silence.as_secs());
        Self {
            location: status.location.clone(),
            newest: status.newest.map(show_time),
            age_seconds: status.age.as_secs_f64(),
            is_current: status.is_current(),
            gaps: status.gaps.iter().map(|&Gap { from, to }| [from, to].map(show_time)).collect(),
            trouble: if *silence > status.age_limit / 2 { Some(silent) } else { status.trouble.clone() },
            cannot_expire: status.cannot_expire.clone(),
            earlier_timelines: status.earlier_timelines,
        }
    }

    pub fn text(summary: Option<&Self>, cluster: HistoryId) -> String {
        let Some(Self {
            location,
            newest,
            age_seconds,
            is_current,
            gaps,
            trouble,
            cannot_expire,
            earlier_timelines,
        }) = summary
        else {
            return format!(
                "No backup of cluster {cluster} has reported: start one with `zonedb backup run`."
            );
        };
        let state = match (newest, is_current) {
            (None, _) => "has NOTHING TO RESTORE yet".into(),
            (Some(time), true) => format!("can restore {time}, {age_seconds:.1} s ago"),
            (Some(time), false) => {
                format!("is BEHIND. It can restore nothing after {time}, {age_seconds:.0} s ago")
            }
        };
        let trouble = trouble.as_ref().map(|why| format!(": {why}")).unwrap_or_default();
        let gaps: String = gaps.iter().map(|[from, to]| format!("\n  GAP: from {from} to {to}")).collect();
        let mut text = format!("The backup of cluster {cluster} in {location} {state}{trouble}.{gaps}");
        text.extend(
            cannot_expire.as_ref().map(|why| format!("\n  CANNOT EXPIRE, so it keeps growing: {why}")),
        );
        text.extend((*earlier_timelines > 0).then(|| {
            format!("\n  Earlier timelines: {earlier_timelines}. Only `zonedb backup prune` deletes those.")
        }));
        text
    }
}
