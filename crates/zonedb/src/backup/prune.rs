//! `zonedb backup prune`: shows what a backup holds beyond its retention, and deletes that if asked to.

use super::{LOCATIONS, blocking, store};
use anyhow::{Context, Result};
use std::time::Duration;
use zonedb_backup::{Cut, Location, Settings, show_time};

#[derive(clap::Args)]
#[command(after_help = LOCATIONS)]
pub struct Args {
    /// Where the backup is.
    #[arg(long, env = "ZONEDB_BACKUP", value_name = "LOCATION")]
    from: String,
    /// How far back it must still be possible to restore, over all timelines. Gaps do not count [default: the longest
    /// --keep that the backup was written with, or 7d]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    keep: Option<Duration>,
    /// Delete what is listed, for good. Without this, nothing changes.
    #[arg(long)]
    delete: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let store = store::open(&args.from, false)?;
    blocking(move || {
        let plan = || {
            let location = Location::open(&*store, None)?;
            let keep = args.keep.or(location.longest_keep()?).unwrap_or(Settings::default().keep);
            location.plan_pruning(keep).map(|cuts| (location, keep, cuts))
        };
        let (mut location, keep, cuts) = plan().context("nothing was deleted")?;
        let keep = humantime::format_duration(keep);
        if cuts.is_empty() {
            println!("The backup holds nothing beyond its last {keep}.");
            return Ok(());
        }
        println!("Beyond its last {keep}, the backup holds:");
        cuts.iter().for_each(|cut| println!("  {}", describe(cut)));
        if !args.delete {
            println!("Nothing was deleted. If no world needs these moments, run this again with --delete.");
            return Ok(());
        }
        location.prune(&cuts).context("not all of that was deleted: run this again")?;
        println!("Deleted {} objects.", cuts.iter().map(|cut| cut.objects).sum::<usize>());
        Ok(())
    })
    .await
}

fn describe(Cut { description, keeps_from, objects, .. }: &Cut) -> String {
    let part =
        keeps_from.map_or("all the moments".into(), |time| format!("the moments before {}", show_time(time)));
    format!("{objects} objects with {part} of {description}")
}
