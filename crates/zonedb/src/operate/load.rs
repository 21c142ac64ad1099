//! `zonedb load`: fills a world from JSON lines, without running the game.
//!
//! The zones never forget how far the job of a file has come, so sending all its parts again is always safe.
//! A job is over in a world only if a run of it has reported success there, or has left its receipt there and then
//! reported success. Any other job that the world holds is taken up.

use crate::access::Access;
use anyhow::{Context, Result, anyhow, bail};
use indicatif::ProgressBar;
use ring::digest;
use serde_json::{Map, Value as Json};
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use zonedb_model::request::NewRow;
use zonedb_model::schema::Schema;
use zonedb_operator::{Error, LoadJob, Loaded, Operator};
use zonedb_protocol::json;

const FORMAT: &str = r#"Each line is one row. These two are for Driftmere:
  {"table": "player", "row": {"id": 7, "at": {"x": 10, "y": 20.5}, "gold": 100}}
  {"table": "item", "row": {"at": {"table": "player", "key": 7}, "payload": ""}}
Leave a key out to have one minted. An owned row without a key comes right after its owner.
The files that `zonedb export` writes can be loaded in any order, and their rows keep their keys.
A load is not one transaction, and loading a file twice makes its rows without keys twice.
If a load is interrupted, run the same command again: it creates just the rows that are missing. For that it keeps
FILE.resume, which stays afterwards in case the world is restored to the middle of the load.
Standard input and pipes cannot be resumed, so save a large load to a file first."#;

const INCOMPLETE: &str = "only some of the rows may have been loaded";
/// A run that was killed just after it had reported success leaves the same record as one that was killed just before.
const NOTHING_NEW: &str = "This run made no rows, because an earlier run had made them all. If you meant to load them a \
                           second time, run this again once it has succeeded.";

/// Goes before the line of a job that has made all its rows, but has not reported success.
const LOADED: &str = "loaded ";
/// Goes before the line of a job that has finished.
const FINISHED: &str = "finished ";

#[derive(clap::Args)]
#[command(after_help = FORMAT)]
pub struct Args {
    /// A file of JSON lines, or - for standard input.
    file: PathBuf,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let operator = super::reach(&args.access).await?;
    let map = operator.latest_map().await?;
    let (game, mut progress) = (&map.game, None);
    let open = || File::open(&args.file).with_context(|| format!("cannot read {}", args.file.display()));
    let input: Box<dyn BufRead> = if args.file.as_os_str() == "-" {
        Box::new(std::io::stdin().lock())
    } else {
        // A mistake is best found before anything has changed. A pipe cannot be read twice.
        if args.file.is_file() {
            let checked = operator.check_rows(rows(BufReader::new(open()?), &game.schema)).await;
            let keys = checked.context("nothing was loaded")?;
            progress = Progress::open(&args.file, &operator).await?;
            // Otherwise the game, or a row without a key, could be given the key of a row that has yet to be loaded.
            operator.reserve_keys(&map, keys).await.context("nothing was loaded")?;
        }
        Box::new(BufReader::new(open()?))
    };
    super::commands::record(&operator, "load", &args.file.display().to_string()).await;
    let spinner =
        ProgressBar::new_spinner().with_style(indicatif::ProgressStyle::with_template("{human_pos} rows")?);
    let job = progress.as_ref().map_or_else(|| LoadJob::new(&map), |progress| progress.job);
    let rows = spinner.wrap_iter(rows(input, &game.schema));
    let loaded = operator.try_load(job, rows).await;
    spinner.finish_and_clear();
    let Some(progress) = progress else {
        println!("Loaded {} rows.", loaded.context(INCOMPLETE)?.count);
        return Ok(());
    };
    let advice = match loaded {
        Err(Error::RowsRejected { .. }) => {
            "This file fails in the same way until what is in its way has gone. Put the rows that are still missing, which \
             `zonedb export` shows, in a new file, and load that"
        }
        _ => "Run this again with the same file, to load just the rest",
    };
    let Loaded { count, shards, has_made_rows } =
        loaded.with_context(|| format!("{INCOMPLETE}. {advice}"))?;
    let end = async {
        // A record that cannot be written must fail the load before it has reported success.
        progress.mark(LOADED, "")?;
        // Each run has a receipt of its own, because one that fails from here on may have left it too.
        let receipt = operator.leave_receipt(&shards).await?;
        if count > 0 && !has_made_rows {
            eprintln!("{NOTHING_NEW}");
        }
        // This comes first, or a command that was killed could have finished without saying so.
        println!("Loaded {count} rows.");
        progress.mark(FINISHED, &format!("receipt {receipt} zones {} ", shards.len()))
    };
    end.await.context(
        "all the rows were loaded, but the load has not finished. Run this again with the same file, which makes no row twice",
    )
}

/// A file beside the rows, with a line for each world into which a job is loading them. The shards know how far that
/// job has come. The line of a finished job is kept, because a backup may have that job unfinished.
struct Progress {
    path: PathBuf,
    /// How this world's line begins.
    world: String,
    job: LoadJob,
}

impl Progress {
    /// Takes up the unfinished job that was loading these rows into this world, or records a new one. Returns `None`
    /// if it cannot record a new one. It fails if the rows have changed since an unfinished job began.
    async fn open(rows: &Path, operator: &Operator) -> Result<Option<Self>> {
        let (mut path, map) = (rows.as_os_str().to_owned(), operator.map().await?);
        path.push(".resume");
        // A staging copy has its original's id, and jobs of its own.
        let history = operator.branch(&map).await?.history_for_clients(map.world.history);
        let (path, world) = (PathBuf::from(path), format!("world {} ", history.0));
        let (subject, lines) = (format!("rows {} job ", sha256(rows)?), read_lines(&path)?);
        let mut job = LoadJob { is_held: true, ..LoadJob::new(&map) };
        let unfinished = find_unfinished(&lines, &world, job, operator).await.with_context(|| {
            format!("nothing was loaded: cannot tell whether a load in {} is unfinished here", path.display())
        })?;
        let is_resumed = unfinished.is_some();
        if let Some(line) = unfinished {
            let Some(earlier) = job_in(line, job).filter(|_| line.contains(&subject)) else {
                bail!(
                    "nothing was loaded: {} has changed since an unfinished load of it, whose rows without keys \
                     would now be made a second time. Put it back as it was, or delete {} to load all of it anew",
                    rows.display(),
                    path.display()
                );
            };
            eprintln!("Continuing an unfinished load of these rows.");
            job = earlier;
            if without_loaded(line).starts_with(&world) {
                return Ok(Some(Self { path, world, job }));
            }
        }
        let line = format!("{world}{subject}{} part {}", job.id, job.rows_a_part);
        match update_lines(&path, |lines| lines.push(line)) {
            Ok(()) => Ok(Some(Self { path, world, job })),
            // Without a record this would be a new job, which would make the earlier one's rows again.
            Err(why) if is_resumed => Err(why.context("nothing was loaded")),
            Err(why) => {
                eprintln!("If this load is interrupted, it cannot be resumed: {why:#}");
                Ok(None)
            }
        }
    }

    /// Puts `stage` before the line of this job in this world, and `note` after the world, unless the job has finished.
    fn mark(&self, stage: &str, note: &str) -> Result<()> {
        update_lines(&self.path, |lines| {
            for line in lines {
                let is_this_job = job_in(line, self.job).is_some_and(|job| job.id == self.job.id);
                if is_this_job && let Some(rest) = without_loaded(line).strip_prefix(&self.world) {
                    *line = format!("{stage}{}{note}{rest}", self.world);
                }
            }
        })
    }
}

/// The line of a job that is unfinished in this world, whose own lines begin with `world`.
async fn find_unfinished<'a>(
    lines: &'a [String],
    world: &str,
    new: LoadJob,
    operator: &Operator,
) -> Result<Option<&'a String>> {
    if let Some(line) = lines.iter().find(|line| without_loaded(line).starts_with(world)) {
        return Ok(Some(line));
    }
    // A restored world has a new id, and the jobs and receipts of the world that it was restored from.
    let id_in = |line: &String| job_in(line, new).map(|job| job.id);
    let finished_here = lines.iter().filter(|line| line.starts_with(&format!("{FINISHED}{world}")));
    let mut ruled_out: BTreeSet<_> = finished_here.filter_map(id_in).collect();
    'jobs: for line in lines.iter().rev() {
        let Some(id) = id_in(line).filter(|id| ruled_out.insert(*id)) else { continue };
        if operator.count_holders(id).await? == 0 {
            continue;
        }
        let runs = lines.iter().filter(|line| id_in(line) == Some(id));
        for (receipt, zones) in runs.filter_map(|line| receipt_in(line)) {
            // Zones are restored by their own clocks, so one may have the receipt while another lacks rows.
            if operator.count_holders(receipt).await? >= zones {
                continue 'jobs;
            }
        }
        return Ok(Some(line));
    }
    Ok(None)
}

/// The receipt of the run that finished this line's job, and in how many zones it was left.
fn receipt_in(line: &str) -> Option<(u64, usize)> {
    let (receipt, rest) = line.split_once(" receipt ")?.1.split_once(" zones ")?;
    Some((receipt.parse().ok()?, rest.split_once(' ')?.0.parse().ok()?))
}

/// The line without [`LOADED`].
fn without_loaded(line: &str) -> &str {
    line.strip_prefix(LOADED).unwrap_or(line)
}

/// The job that a line names. Earlier releases did not write the size of a part, which was then that of a `new` job.
fn job_in(line: &str, new: LoadJob) -> Option<LoadJob> {
    let (_, job) = line.split_once(" job ")?;
    Some(match job.split_once(" part ") {
        Some((id, rows)) => LoadJob { id: id.parse().ok()?, rows_a_part: rows.parse().ok()?, ..new },
        None => LoadJob { id: job.parse().ok()?, ..new },
    })
}

fn read_lines(path: &Path) -> Result<Vec<String>> {
    match std::fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        text => {
            let text = text.with_context(|| format!("cannot read {}", path.display()))?;
            Ok(text.lines().map(str::to_owned).collect())
        }
    }
}

/// Locks the file that is at this path, which it creates if there is none.
fn lock(path: &Path) -> std::io::Result<File> {
    loop {
        // NFS locks only a file that is open for writing. Another user's file may be open only to reading.
        let file = File::options().append(true).create(true).open(path);
        let file = file.or_else(|why| File::open(path).map_err(|_| why))?;
        file.lock()?;
        // The lock's last holder may have replaced the file.
        if file.metadata()?.ino() == std::fs::metadata(path)?.ino() {
            return Ok(file);
        }
    }
}

/// Changes the file's latest lines under a lock, since loads into other worlds share it. The file is replaced in one
/// step, so a reader needs no lock.
fn update_lines(path: &Path, change: impl FnOnce(&mut Vec<String>)) -> Result<()> {
    let _lock = lock(path).with_context(|| format!("cannot update {}", path.display()))?;
    let mut lines = read_lines(path)?;
    change(&mut lines);
    let write = || {
        let temporary = path.with_extension("resume-new");
        let mut file = File::create(&temporary)?;
        writeln!(file, "{}", lines.join("\n"))?;
        file.sync_all()?;
        std::fs::rename(temporary, path)
    };
    write().with_context(|| format!("cannot update {}", path.display()))?;
    // The next run will read the new lines in any case, so this one must not go on as if it had not written them.
    if let Err(why) = File::open(path.with_file_name(".")).and_then(|folder| folder.sync_all()) {
        eprintln!(
            "A power cut may undo a change to {}, whose folder cannot be synced: {why}",
            path.display()
        );
    }
    Ok(())
}

fn sha256(path: &Path) -> std::io::Result<String> {
    let (mut file, mut hash) = (BufReader::new(File::open(path)?), digest::Context::new(&digest::SHA256));
    while let chunk @ [_, ..] = file.fill_buf()? {
        hash.update(chunk);
        let length = chunk.len();
        file.consume(length);
    }
    Ok(hash.finish().as_ref().iter().map(|byte| format!("{byte:02x}")).collect())
}

fn rows(input: impl BufRead, schema: &Schema) -> impl Iterator<Item = Result<NewRow, String>> {
    let lines = input.lines().filter(|line| !line.as_ref().is_ok_and(|line| line.trim().is_empty()));
    lines.map(move |line| {
        line.map_err(Into::into).and_then(|line| row(&line, schema)).map_err(|why| format!("{why:#}"))
    })
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    table: String,
    row: Map<String, Json>,
}

fn row(line: &str, schema: &Schema) -> Result<NewRow> {
    let Line { table, row } =
        serde_json::from_str(line).context("see `zonedb load --help` for the format")?;
    json::new_row(schema, &table, row).map_err(|why| anyhow!(why))
}
