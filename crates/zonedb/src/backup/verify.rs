//! `zonedb backup verify`: restores every moment of a backup in memory, and says what the backup covers.

use super::{LOCATIONS, Timeline, blocking, store};
use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;
use std::cell::Cell;
use std::time::Duration;
use zonedb_backup::{Verified, show_time};
use zonedb_model::HistoryId;

/// Without a terminal, the progress is printed this often.
const PROGRESS_EVERY: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[command(after_help = LOCATIONS)]
pub struct Args {
    /// Where the backup is.
    #[arg(long, env = "ZONEDB_BACKUP", value_name = "LOCATION")]
    from: String,
    /// Print one JSON object, with every moment that can be restored.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    timeline: Timeline,
}

pub async fn run(args: Args) -> Result<()> {
    let store = store::open(&args.from, false)?;
    let style = ProgressStyle::with_template("Verifying {wide_bar} {percent}% {eta}")?;
    let verify = move || {
        let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
        let (backup, said) = (args.timeline.open(&*store)?, Cell::new(Duration::ZERO));
        let verified = backup.verify_with_progress(|done, all| {
            bar.set_length(all);
            bar.set_position(done);
            if bar.is_hidden() && bar.elapsed() >= said.get() + PROGRESS_EVERY {
                said.set(bar.elapsed());
                eprintln!("Verified about {done} of {all} segments.");
            }
        });
        verified.map(|verified| (backup.cluster(), verified))
    };
    let (cluster, verified) = blocking(verify).await?;
    verified.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    println!("{}", if args.json { as_json(cluster, &verified) } else { as_text(cluster, &verified) });
    Ok(())
}

fn as_json(cluster: HistoryId, Verified { moments, gaps, rows, warnings, partial, .. }: &Verified) -> String {
    let moments: Vec<_> = moments.iter().copied().map(show_time).collect();
    let gaps: Vec<_> =
        gaps.iter().map(|gap| json!({ "from": show_time(gap.from), "to": show_time(gap.to) })).collect();
    json!({ "cluster": cluster, "moments": moments, "gaps": gaps, "rows": rows, "warnings": warnings, "partial": partial })
        .to_string()
}

fn as_text(cluster: HistoryId, Verified { moments, gaps, rows, partial, .. }: &Verified) -> String {
    let [oldest, newest] = [0, moments.len() - 1].map(|index| show_time(moments[index]));
    let gaps =
        gaps.iter().map(|gap| format!("\nGAP: from {} to {}.", show_time(gap.from), show_time(gap.to)));
    format!(
        "The backup of cluster {cluster} is sound. All its {} moments were restored, from {oldest} to {newest}. \
         The newest has {rows} rows.{}",
        moments.len(),
        gaps.chain(partial.iter().map(|it| format!("\n{it}"))).collect::<String>()
    )
}
