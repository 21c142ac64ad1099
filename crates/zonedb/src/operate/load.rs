//! `zonedb load`: fills a world from JSON lines or CSV, without running the game.
//!
//! The command means one thing: that the world is to have this job's rows once. Only the zones record how far a job has come.

use super::claims::{Accounts, CLAIMS_FILE, Claim, Claims, ONLY_CLAIMED};
use super::lags::{Lag, periods_by_zone};
use super::spent::{self, SPENT_FILE, Spent};
use super::spreadsheet::{Dialect, JSON_NOT_UTF_8, decode_json};
use super::timers::{self, ExportedTimer, Time};
use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::Value as Json;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;
use zonedb_format::map::Issuers;
use zonedb_model::family::Destination;
use zonedb_model::minting::{Minter, Source};
use zonedb_model::schema::{Game, Schema};
use zonedb_model::{HistoryId, Phase, Timestamp};
use zonedb_operator::{Error, FileRow, JobFile, Operator, ParsedRow};
use zonedb_protocol::json;
use zonedb_script::Handlers;
use zonedb_server::access::Access;
use zonedb_server::clock::Clock;

const FORMAT: &str = r#"Each line is one row. These two are for Driftmere:
  {"table": "player", "row": {"id": 7, "at": {"x": 10, "y": 20.5}, "gold": 100}}
  {"table": "item", "row": {"at": {"table": "player", "key": 7}, "payload": ""}}
A CSV file has the rows of one table, under headings such as id, at.x, at.y and gold.
Leave a key out to have one minted.
The files that `zonedb export` writes can be loaded in any order, and their rows keep their keys. A load runs no
migration, so it refuses an exported row that has had other migrations than its table. If the rows have or name the keys
of accounts that this world does not know, by the lines or by claims.ndjson beside the file, the load needs --accounts.
A line's `timers` are set along with its row, which needs a key. Those that are overdue fire at once, unless the game
is paused. If the line is of this world's own past, an overdue timer that does not repeat needs --fire-overdue.
Once a move has ended, that goes for every exported line.
Each is like {"handler": "end", "due": "2027-01-05T09:30:00Z", "args": {}}, with `interval_micros` if it repeats.
To move a whole world, publish its game with --for-load, so that nothing runs before all is there. Then first load
claims.ndjson itself with --accounts keep, which makes all its accounts known.
Every row is checked before the first is made, and is kept in TMPDIR meanwhile. If any is refused, none is made.
If a load is interrupted, run the same command again: it makes just the rows that are missing, and none once the job
has finished. To load the same rows a second time, or other rows from a file of the same name, give another --job.
Without that flag, a file is refused if a job of another name has had the same rows without keys."#;

/// In an export's folder: all the keys that its world has generated.
pub const KEYS_FILE: &str = "keys.ndjson";

const UNCHANGED: &str = "nothing was loaded";
const BYTE_ORDER_MARK: char = '\u{feff}';

#[derive(clap::Args)]
#[command(after_help = FORMAT)]
pub struct Args {
    /// A file of JSON lines or CSV, or - for standard input.
    file: PathBuf,
    /// The name by which the world remembers this load for good. Standard input and pipes have none by default, so each
    /// such load is a new one, and cannot be run again to finish it [default: the file's name, without its folder]
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    job: Option<String>,
    /// Migrations in which exported rows may differ from this world, because the rows fit the running game as they are.
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    ignore_migrations: Vec<String>,
    /// In a move: ticks that are really new, although the exported world had a tick that this game lacks.
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    new_ticks: Vec<String>,
    /// Take the rows of players who were online, although the game has no onDisconnect for them.
    #[arg(long)]
    ignore_online: bool,
    /// Set the overdue timers of lines from this world's own past, although they may have fired here since the export.
    #[arg(long)]
    fire_overdue: bool,
    /// Finish a job although a default has changed since it began. Its missing rows take the new one.
    #[arg(long)]
    new_defaults: bool,
    /// In a move: take exported lines that have no spent.ndjson beside them, as those of release 0.5.
    #[arg(long)]
    ignore_spent: bool,
    /// Make no rows, but claim keys: each line is the `sub` of a player whose rows have come without a claim.
    #[arg(long, conflicts_with_all = ["job", "ignore_migrations"])]
    subjects: bool,
    /// With --subjects: whose users they are. No other issuer's user then gets their keys. For an alias NEW=OLD, give OLD.
    #[arg(long, requires = "subjects", value_name = "ISS", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    issuer: Option<String>,
    /// What becomes of the accounts whose keys the exported rows have or name.
    #[arg(long, value_enum)]
    accounts: Option<Accounts>,
    #[command(flatten)]
    dialect: Dialect,
    #[command(flatten)]
    access: Access,
}

pub async fn run(mut args: Args) -> Result<()> {
    let (input, file_name): (Box<dyn Read>, _) = if args.file.as_os_str() == "-" {
        (Box::new(std::io::stdin().lock()), None)
    } else {
        let file = File::open(&args.file).with_context(|| format!("cannot read {}", args.file.display()))?;
        // Such a path names a descriptor, whatever file is behind it.
        let is_descriptor = ["/dev/stdin", "/dev/fd", "/proc"].iter().any(|it| args.file.starts_with(it));
        (Box::new(file), args.file.file_name().filter(|_| args.file.is_file() && !is_descriptor))
    };
    let job_file = JobFile::new(&args.dialect.fingerprint(), args.ignore_migrations.clone());
    let input = job_file.reader(input);
    let job = args.job.clone().or(file_name.map(|name| name.to_string_lossy().into_owned()));
    let operator = super::reach(&args.access).await?;
    let map = operator.latest_map().await?;
    if args.subjects || file_name.is_some_and(|name| name == CLAIMS_FILE) {
        let claims = match args.subjects {
            true => Claims::of_subjects(args.dialect.decode(input), args.issuer.as_deref()),
            false => Claims::of_file(&args.file),
        };
        let mut claims = claims.context(UNCHANGED)?;
        if args.accounts == Some(Accounts::Release) {
            let (free, all) = claims.release(&operator).await?;
            println!("{free} of {all} keys are free for any issuer's user, with any rows under them.");
            return Ok(());
        }
        // A list of subjects has accounts only if the operator has named their issuer.
        let accounts = args.accounts.or(args.subjects.then_some(Accounts::Keep));
        claims.check(&operator, accounts).await.context(UNCHANGED)?;
        claims.make(&operator).await?;
        if let Some(issuer) =
            args.issuer.filter(|_| map.issuers != Issuers::Settled && accounts == Some(Accounts::Keep))
        {
            super::sole_issuer::open_keys(&operator, &format!("the subjects of {issuer} are listed")).await?;
        }
        println!("{} subjects have their keys.", claims.count());
        return Ok(());
    }
    if args.accounts == Some(Accounts::Release) {
        bail!(
            "the loads of other files may rely on the same keys. If none of the exported world's accounts is to sign in \
             here, give --accounts release with its {CLAIMS_FILE}"
        );
    }
    if file_name.is_some_and(|name| {
        [KEYS_FILE, SPENT_FILE, super::dead_letters::EXPORTED_FILE].iter().any(|it| name == *it)
    }) {
        bail!(
            "that file has no rows. A load reads {KEYS_FILE} and {SPENT_FILE} from beside a table's file, and dead letters \
             are only to be read"
        );
    }
    let (mut notes, mut sources) = (Notes::default(), BTreeSet::new());
    let (handlers, phase) = (Handlers::of(&map.game), zonedb_script::phase_of(&map.game));
    let mut spent =
        if file_name.is_some() { Spent::beside(&args.file, phase).context(UNCHANGED)? } else { Vec::new() };
    let game = spent::with_spent(&map.game, &spent);
    let spinner = ProgressBar::new_spinner()
        .with_style(ProgressStyle::with_template("{msg} {human_pos} rows {spinner}")?)
        .with_finish(ProgressFinish::AndClear);
    spinner.enable_steady_tick(Duration::from_millis(200));
    spinner.set_message("Checking");
    // Only the rows with which a job began are taken under its name, so former names cannot be misread.
    let has_begun =
        map.game.schema.has_former_names() && operator.has_begun(job.as_deref()).await.context(UNCHANGED)?;
    let (schema, destination) =
        (&game.schema, Destination { has_begun, ..destination(&operator, &map.game).await? });
    args.dialect.takes_former_names = has_begun;
    let rows: Box<dyn Iterator<Item = _>> =
        match args.dialect.table_of(&args.file, schema).context(UNCHANGED)? {
            Some(table) => {
                let mut sheet =
                    args.dialect.rows(args.dialect.decode(input), schema, table).context(UNCHANGED)?;
                let job_file = &job_file;
                let rows = std::iter::from_fn(move || {
                    let row = sheet.next();
                    if row.is_none() {
                        job_file.note_reading(&sheet.reading());
                    }
                    row
                });
                Box::new(rows.fuse().map(|(line, row)| (line, row.map(FileRow::from))))
            }
            None => Box::new(json_lines(
                decode_json(input),
                (schema, &handlers),
                &args.ignore_migrations,
                destination,
                &mut notes,
            )),
        };
    let (mut without_hook, mut overdue, now) = (0, BTreeMap::<_, usize>::new(), Clock::start().wall());
    let rows = rows.map(|(line, mut row)| {
        spinner.inc(1);
        if let Ok(FileRow { row, source: Some(source), timers, .. }) = &mut row {
            sources.insert(source.cluster);
            *overdue.entry(source.cluster).or_default() += timers::overdue(timers, now);
            // This world has had its own hooks for the players of its own past.
            source.online &= !source.cluster.is_related_to(map.world.history);
            without_hook +=
                u64::from(source.online && !(handlers.has_disconnect && schema.presence == Some(row.table)));
        }
        (line, row)
    });
    let mut load =
        operator.check_load_of(job.as_deref(), Some(&job_file), phase, rows).await.context(UNCHANGED)?;
    let Notes { mut claims, mut ticks, lags, is_incomplete, awaits_issuers, ignored } = notes;
    let is_export = !sources.is_empty();
    if load.missing > 0 {
        // The files of a move may have the names of the exported world's own jobs.
        if let Some(job) = job.as_deref().filter(|_| !is_export || phase != Phase::Moving)
            && operator.is_former_job(job).await.context(UNCHANGED)?
        {
            ensure!(
                operator.has_begun(Some(job)).await.context(UNCHANGED)?
                    || operator.has_taken_over(&sources).await.context(UNCHANGED)?,
                "{UNCHANGED}: the job `{job}` ran before this world was moved, and the rows that it made have come along. \
                 If it was unfinished then, load just the rows that `zonedb export` lacks. To load these rows anyway, give \
                 them another name with --job"
            );
        }
        ensure!(
            args.job.is_some() || job.is_none() || !operator.repeats_a_job(&load).await.context(UNCHANGED)?,
            "{UNCHANGED}: a job of another name has had these very rows, and those without keys would be made a second \
             time. To finish that job, give its name with --job: `zonedb commands` lists the files of earlier loads. To load \
             the rows again, give a new name with --job"
        );
        ensure!(
            args.new_defaults || load.changed_defaults.is_empty(),
            "{UNCHANGED}: the default of `{}` has changed since this job began, so its {} missing rows could get another \
             value than the others got. Publish the earlier default until the job has finished, or give --new-defaults",
            load.changed_defaults.join("`, `"),
            load.missing
        );
        for (cluster, overdue) in overdue.into_iter().filter(|(_, count)| *count > 0 && !args.fire_overdue) {
            ensure!(
                !timers::may_have_fired(&operator, &map, cluster).await.context(UNCHANGED)?
                    || operator.has_begun(job.as_deref()).await.context(UNCHANGED)?,
                "{UNCHANGED}: {overdue} timers of these lines have come due since the export, and may have fired in this \
                 world already. Delete those that have from the lines. To have the others fire, give --fire-overdue"
            );
        }
        ensure!(
            !is_incomplete || phase != Phase::Moving,
            "{UNCHANGED}: these lines are marked `incomplete`, because their world had work that no file carries. Export it \
             without --tables, which says what to do, or with --rows-only to give that work up"
        );
        ensure!(
            without_hook == 0 || phase == Phase::Playing || args.ignore_online,
            "{UNCHANGED}: {without_hook} of these players were online at the export, and this game has no `onDisconnect` \
             for their table. Publish a game that has it, or give --ignore-online"
        );
        if let Some(ticks) = ticks.as_mut().filter(|_| phase == Phase::Moving) {
            check_ticks(schema, ticks, &args.new_ticks).context(UNCHANGED)?;
            ticks.extend(spent.iter().filter_map(Spent::last_period));
        }
        spent::check_renamed_ticks(&map.game, &spent, &args.new_ticks).context(UNCHANGED)?;
        if phase == Phase::Playing && !load.online.is_empty() {
            ensure!(
                !operator.was_moved().await.context(UNCHANGED)?,
                "{UNCHANGED}: {} of these players were online at the export and are owed their `onDisconnect`, but this \
                 world's game has been published since --for-load. Run `zonedb publish --pause`, finish the loads, and \
                 publish again. If the hook has run for them here, delete `online` from their lines",
                load.online.len()
            );
            load.online.clear();
        }
        // A row that joins a world in play is owed nothing for the time before, unless it comes late to that world's move.
        if phase != Phase::Moving
            && !load.turns.is_empty()
            && !operator.has_taken_over(&sources).await.context(UNCHANGED)?
        {
            load.turns.clear();
        }
        let is_beside_export = is_export && file_name.is_some() && phase == Phase::Moving;
        // A move that has begun without the list may be finished without it.
        ensure!(
            !(is_export && phase == Phase::Moving)
                || is_beside_export && args.file.with_file_name(SPENT_FILE).exists()
                || args.ignore_spent
                || operator.has_taken_over(&sources).await.context(UNCHANGED)?,
            "{UNCHANGED}: these lines have no {SPENT_FILE} beside them, so the exported world's start hooks, migrations \
             and loads could run again here. Load the file in its export's folder. If that has no such list, export that \
             world with this release's command, which reads release 0.5's clusters and backups too. \
             To do without that list, give --ignore-spent"
        );
        let minted = if is_beside_export {
            lines_beside(&args.file, KEYS_FILE).context(UNCHANGED)?
        } else {
            Vec::new()
        };
        if is_export && file_name.is_some() {
            claims.add_beside(&args.file).context(UNCHANGED)?;
        }
        claims.check(&operator, args.accounts).await.context(UNCHANGED)?;
        if is_export || !ignored.is_empty() {
            spent.extend(
                ignored.iter().flat_map(|(table, had)| Spent::ignored(table, had, &args.ignore_migrations)),
            );
            spent::record(&operator, &spent).await.context(UNCHANGED)?;
        }
        // No row may be there before its claim.
        if awaits_issuers && args.accounts != Some(Accounts::Drop) {
            super::sole_issuer::close_keys(&operator).await.context(UNCHANGED)?;
        }
        claims.make(&operator).await?;
        operator.begin_load(&load).await.context(if claims.count() > 0 {
            ONLY_CLAIMED
        } else {
            UNCHANGED
        })?;
        if phase == Phase::Moving {
            spent::record_in_zones(&operator, &spent).await.context("no row was loaded: run this again")?;
            let ticks = ticks.map(|latest| periods_by_zone(map.world.grid, &latest, &lags));
            operator
                .take_over(&sources, ticks, &minted)
                .await
                .context("no row was loaded: run this again")?;
        }
        super::commands::record(&operator, "load", &args.file.display().to_string()).await;
        spinner.set_message("Loading");
        operator.finish_load(&load).await.map_err(|error| {
            let advice = advice(&error, job.is_some());
            anyhow!(error).context(format!("only some of the rows may have been loaded. {advice}"))
        })?;
    }
    spinner.finish_and_clear();
    println!("Loaded {} rows.", load.missing);
    if let (1.., timers @ 1..) = (load.missing, load.timers.values().map(Vec::len).sum::<usize>()) {
        eprintln!("The file's rows have {timers} timers.");
    }
    if let (Some(job), earlier @ 1..) = (job, load.count - load.missing) {
        eprintln!(
            "Earlier runs of the job `{job}` had made {earlier} of its rows. To load them again, give another --job."
        );
    }
    Ok(())
}

/// Fails if one of the game's ticks may be one that the exported world has run under another name.
fn check_ticks(schema: &Schema, ran: &[(String, Timestamp)], new_ticks: &[String]) -> Result<()> {
    let ticks = Vec::from_iter(schema.ticks().filter(|it| it.schedule.period().is_some()).map(|it| &it.name));
    let Some((gone, _)) = ran.iter().find(|(name, _)| !ticks.contains(&name)) else { return Ok(()) };
    let is_new = |tick: &&str| ran.iter().all(|(name, _)| name != tick);
    let added = Vec::from_iter(ticks.iter().map(|name| name.as_str()).filter(is_new));
    match added.iter().find(|name| new_ticks.iter().all(|named| named != *name)) {
        Some(name) => bail!(
            "the exported world has run the tick `{gone}`, which this game lacks, and has not run `{name}`. If that is a \
             rename, its work could be done twice in the current period: publish a game that keeps the name, with \
             --for-load --new-ticks {gone}. If it is meant to run once the move ends, load with --new-ticks {}",
            added.join(",")
        ),
        None => Ok(()),
    }
}

/// The lines of the export's file of this name, if there is one beside `file`.
pub fn lines_beside<T: serde::de::DeserializeOwned>(file: &Path, name: &str) -> Result<Vec<T>> {
    let path = file.with_file_name(name);
    let read = || {
        let text = if path.try_exists()? { zonedb_script::read_text(&path)? } else { String::new() };
        anyhow::Ok(serde_json::Deserializer::from_str(&text).into_iter().collect::<Result<_, _>>()?)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// The world that runs this game, as an export is compared with it.
pub async fn destination(operator: &Operator, game: &Game) -> Result<Destination> {
    Ok(Destination {
        family: operator.family().await?,
        game: zonedb_script::code_checksum(game),
        has_begun: false,
    })
}

/// What to do about a load that has failed after its rows were checked.
fn advice(error: &Error, has_name: bool) -> &'static str {
    match (error, has_name) {
        (Error::RowsRejected { .. }, true) => {
            "The world has changed since they were checked. Run this again once what is in the way has gone, or load a \
             new file with the rows that are still missing, which `zonedb export` shows"
        }
        (_, true) => "Run this again with the same rows, to load just the rest",
        (_, false) => "A load without a --job cannot be finished: `zonedb export` shows which rows are there",
    }
}

/// What the lines of a file say of their world.
#[derive(Default)]
pub struct Notes {
    claims: Claims,
    /// The period in which each tick last ran, if any line says so.
    ticks: Option<Vec<(String, Timestamp)>>,
    lags: Vec<Lag>,
    /// The world had work that the export lacks.
    is_incomplete: bool,
    /// The world's operator had yet to say whose its unclaimed keys are.
    awaits_issuers: bool,
    /// Each table with the migrations that its lines list, where the operator has named some of those.
    ignored: BTreeSet<(String, Vec<String>)>,
}

/// The rows of a file of JSON lines, each with its line. `ignored` is what `--ignore-migrations` names.
pub fn json_lines(
    input: impl BufRead,
    game: (&Schema, &Handlers),
    ignored: &[String],
    destination: Destination,
    notes: &mut Notes,
) -> impl Iterator<Item = (u64, ParsedRow)> {
    (1..).zip(input.lines()).filter_map(move |(number, line)| {
        // Files that were joined have a mark in the middle too.
        let parsed = match line.as_deref().map(|line| line.trim_start_matches(BYTE_ORDER_MARK).trim()) {
            Ok("") => return None,
            Ok(line) => row(line, game, ignored, destination, notes).map_err(|why| format!("{why:#}")),
            Err(error) if error.kind() == ErrorKind::InvalidData => Err(JSON_NOT_UTF_8.into()),
            Err(error) => Err(error.to_string()),
        };
        Some((number, parsed))
    })
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    table: String,
    row: json::Unambiguous,
    cluster: Option<HistoryId>,
    #[serde(default)]
    ancestors: Vec<HistoryId>,
    #[serde(default)]
    minters: BTreeSet<Minter>,
    #[serde(default)]
    has_unknown_family: bool,
    game: Option<u32>,
    #[serde(default)]
    online: bool,
    migrations: Option<Vec<String>>,
    claim: Option<Claim>,
    #[serde(default)]
    timers: Vec<ExportedTimer>,
    ticks: Option<BTreeMap<String, Time>>,
    #[serde(default)]
    lags: Vec<Lag>,
    #[serde(default)]
    turns: BTreeMap<String, Time>,
    #[serde(default)]
    incomplete: bool,
    #[serde(default)]
    awaits_issuers: bool,
}

/// Gives a line's table and members their present names. A member that the row has under both stays, and is refused.
fn update_names(schema: &Schema, name: &mut String, row: &mut Json) {
    let table = schema.table_named(name).or_else(|| schema.table_formerly_named(name));
    let (Some(table), Json::Object(members)) = (table, row) else { return };
    name.clone_from(&table.name);
    for (former, present) in schema.former_members(table) {
        if !members.contains_key(&present)
            && let Some(value) = members.remove(&former)
        {
            members.insert(present, value);
        }
    }
}

fn row(
    line: &str,
    (schema, handlers): (&Schema, &Handlers),
    ignored: &[String],
    destination: Destination,
    notes: &mut Notes,
) -> Result<FileRow> {
    let Line {
        mut table,
        mut row,
        cluster,
        ancestors,
        minters,
        has_unknown_family,
        game,
        online,
        migrations,
        claim,
        timers,
        ticks,
        lags,
        turns,
        incomplete,
        awaits_issuers,
    } = serde_json::from_str(line).map_err(|why| {
        anyhow!(
            "{}: see `zonedb load --help` for the format",
            why.to_string().replace(" at line 1 column ", " at character ")
        )
    })?;
    if destination.has_begun {
        update_names(schema, &mut table, &mut row.0);
    }
    let source =
        cluster.map(|cluster| Source { cluster, ancestors, minters, has_unknown_family, game, online });
    if let Some(table) = schema.table_named(&table).filter(|_| cluster.is_some() || migrations.is_some()) {
        let (has_member, had) = (|name: &str| row.0.get(name).is_some(), migrations.unwrap_or_default());
        if had.iter().any(|name| ignored.contains(name)) {
            notes.ignored.insert((table.name.clone(), had.clone()));
        }
        schema
            .check_exported(table.id, has_member, &had, ignored, destination.origin_of(source.as_ref()))
            .map_err(|why| {
                anyhow!(
                    "{why}. Once the rows fit the running game, name that migration with --ignore-migrations"
                )
            })?;
    }
    let Json::Object(row) = row.0 else {
        bail!("`row` must be an object: see `zonedb load --help` for the format")
    };
    let row = json::new_row(schema, &table, row).map_err(|why| anyhow!(why))?;
    let timers = timers::read(schema, handlers, timers)?;
    let timers_keys = timers::keys_in(handlers, &timers);
    let periods = |all: BTreeMap<String, Time>| all.into_iter().map(|(name, it)| (name, it.0)).collect();
    notes.is_incomplete |= incomplete;
    notes.awaits_issuers |= awaits_issuers;
    if notes.ticks.is_none() {
        (notes.ticks, notes.lags) = (ticks.map(periods), lags);
    }
    row.key.zip(claim).map_or(Ok(()), |(key, claim)| notes.claims.add(key, claim))?;
    if let Some(table) = schema.table(row.table).filter(|_| cluster.is_some()) {
        notes.claims.note_named(table, &row, &timers_keys);
    }
    Ok(FileRow { row, source, timers, timers_keys, turns: periods(turns) })
}
