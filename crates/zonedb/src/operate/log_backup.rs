//! `zonedb log --from`: prints the transactions in a backup, for one row or as a feed with a cursor.

use super::log_cursor::Bookmark;
use super::log_games::{Games, MissingGame, Names};
use super::log_json::NamedBy;
use super::log_selection::{NamedRow, NamedTables, Selection};
use super::{log_cursor, log_json, unless_reader_left};
use crate::backup::{self, Timeline, blocking, store};
use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use rayon::prelude::*;
use serde_json::{Value as Json, json};
use std::collections::BTreeSet;
use std::io::{BufWriter, Write, stdout};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};
use zonedb_backup::{Cursor, Error, Location, Page, Store, StoredBatch, show_time};
use zonedb_format::log::{Story, Txn};
use zonedb_model::{Position, ShardId, Stamp, Timestamp};
use zonedb_server::printing::json_line;

/// A follower looks for the next segment this often.
const POLL_EVERY: Duration = Duration::from_millis(200);
/// After so long without a segment, a follower lists the backup again. That takes many requests.
const REOPEN_AFTER: Duration = Duration::from_secs(5);
/// While segments keep coming, the cursor is saved this often. A restart repeats what was printed since.
const SAVE_EVERY: Duration = Duration::from_secs(1);
/// Making JSON takes most of the time, so several threads share about this many lines.
const LINES_AT_ONCE: usize = 4096;
const LINES_A_THREAD_MIN: usize = 256;

#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Reading a backup")]
pub struct Args {
    /// Read the backup in this folder or s3:// URL, and not the running cluster.
    #[arg(long, value_name = "LOCATION", conflicts_with_all = ["shards", "after", "picture"])]
    pub from: Option<String>,
    /// Print only the changes to this row and to the rows that it owns, in the order of their logical timestamps.
    #[arg(long, value_name = "TABLE:KEY", value_parser = NamedRow::parse, requires = "from")]
    row: Option<NamedRow>,
    /// Print only the changes to these tables and events, separated by commas.
    #[arg(long, value_delimiter = ',', value_name = "NAME", requires = "from")]
    tables: Vec<String>,
    /// Begin at this time, such as 2027-01-05T09:30:00Z, or so long ago, such as 24h [default: the backup's beginning]
    #[arg(long, value_name = "TIME", value_parser = time_or_age, requires = "from")]
    since: Option<Timestamp>,
    /// Keep the place in this file, and go on from there if it exists. --since then has no effect.
    #[arg(long, value_name = "FILE", requires = "from", conflicts_with = "row")]
    cursor: Option<PathBuf>,
    #[command(flatten)]
    timeline: Timeline,
}

fn time_or_age(text: &str) -> Result<Timestamp> {
    match humantime::parse_duration(text) {
        Ok(age) => Ok(Timestamp::default() + UNIX_EPOCH.elapsed()?.saturating_sub(age)),
        Err(_) => backup::time(text).ok().context("write it like 24h or 2027-01-05T09:30:00Z"),
    }
}

pub async fn run(location: &str, args: Args, follow: bool) -> Result<()> {
    let (location, has_cursor) = (location.to_owned(), args.cursor.is_some());
    let printed = blocking(move || print(&location, &args, follow)).await;
    // A feed whose reader has left has not been delivered.
    if has_cursor { printed } else { unless_reader_left(printed) }
}

fn print(location: &str, args: &Args, follow: bool) -> Result<()> {
    // A cursor shows that the location has had a backup, and is not mistyped.
    let has_been_read = args.cursor.as_ref().is_some_and(|path| path.exists());
    let is_unmounted = |_: &_| has_been_read && !location.contains("://") && !Path::new(location).exists();
    let store = &*patiently(|it| follow && is_unmounted(it), || store::open(location, false))?;
    let (location, mut printer) =
        patiently(|it| follow && is_outage(it, has_been_read.then_some(store)), || begin(store, args))?;
    let mut first = Some(location);
    let mut print_more = || {
        let location = first.take().map_or_else(|| args.timeline.open(store), Ok)?;
        location.check_cursor(&printer.cursor)?;
        printer.print_from(&location, follow)
    };
    let ended = loop {
        let ended = patiently(|it| follow && is_outage(it, Some(store)), &mut print_more);
        if !follow || ended.is_err() {
            break ended;
        }
    };
    // What came before a gap is printed too, and is not repeated by the next run.
    let finished = printer.release(printer.held.len()).and_then(|()| printer.save());
    ended.and(finished)
}

/// Repeats an attempt for as long as its error may pass.
fn patiently<T>(
    may_pass: impl Fn(&anyhow::Error) -> bool,
    mut attempt: impl FnMut() -> Result<T>,
) -> Result<T> {
    loop {
        match attempt() {
            Err(error) if may_pass(&error) => eprintln!("warning: {error}. Trying again."),
            other => return other,
        }
        std::thread::sleep(REOPEN_AFTER);
    }
}

/// Whether the store has failed, or has yet to be given a game. A store that has had a backup may also seem empty for a while,
/// as a folder does that is not mounted.
fn is_outage(error: &anyhow::Error, known: Option<&dyn Store>) -> bool {
    let has_nothing = |store: &dyn Store| store.list("").map_or(true, |names| names.is_empty());
    match error.downcast_ref() {
        Some(Error::Store(_)) => true,
        Some(_) => known.is_some_and(has_nothing),
        None => error.is::<MissingGame>(),
    }
}

/// Opens the backup, and finds where to begin. It prints no line.
fn begin<'a>(store: &'a dyn Store, args: &'a Args) -> Result<(Location<'a>, Printer<'a>)> {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {percent}% {eta}")?;
    let progress = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
    progress.set_message("Reading the snapshots");
    let location = args.timeline.open(store)?;
    let saved = args.cursor.as_deref().map(log_cursor::load).transpose()?.flatten();
    saved.iter().try_for_each(|it| location.check_cursor(&it.cursor))?;
    let (newest, mut games) = (location.newest_game_version()?, Games::default());
    // A cursor of release 0.5 does not say which tables its names stood for, so the game at the cursor decides.
    let earlier =
        |it: &Bookmark| it.tables.clone().unwrap_or(NamedTables::from_game(it.cursor.game_version()));
    let mut tables = saved.as_ref().map_or(NamedTables::from_game(newest), earlier);
    tables.choose(&args.tables);
    let first = tables.game_version.min(newest);
    for note in games.look_up(&location, &mut tables, first, newest)? {
        progress.suspend(|| eprintln!("{note}"));
    }
    tables.check(&games.get(newest).schema)?;
    let mut selection = Selection::new(tables, args.row.as_ref(), &games.get(newest).schema)?;
    let (cursor, described) = match saved {
        Some(saved) => (saved.cursor, saved.described),
        None => {
            let (cursor, time, owned) = location.start_log(args.since, |shard| selection.owned_in(shard))?;
            selection.start_with(owned.into_iter().flatten());
            if args.since.is_none() {
                progress.suspend(|| eprintln!("The backup begins at {}.", show_time(time)));
            }
            (cursor, BTreeSet::new())
        }
    };
    progress.set_length(location.segments_after(&cursor)?);
    let (held, saved) = Default::default();
    let mut printer = Printer { args, selection, cursor, described, saved, games, held, progress };
    printer.save()?;
    Ok((location, printer))
}

/// A transaction with only the changes that are to be printed.
struct Selected<'a> {
    stored: &'a StoredBatch,
    position: Position,
    txn: Txn,
    story: Story,
    /// Where each of those changes is among all of the transaction's.
    numbers: Vec<usize>,
    /// The games that its line describes.
    games: Vec<Json>,
}

impl Selected<'_> {
    fn line(self, names: &Names) -> Line {
        let (shard, position) = (self.stored.shard, self.position);
        let is_own = names.version == self.stored.game_version;
        let mut json = log_json::transaction(
            &names.schema,
            &names.signatures,
            if is_own { NamedBy::ItsGame } else { NamedBy::AnyLater },
            (shard, position),
            &self.txn,
            &self.story,
        );
        (json["game"], json["numbers"]) = (json!(names.version), json!(self.numbers));
        if !self.games.is_empty() {
            json["games"] = self.games.into();
        }
        Line { shard, position, stamp: self.txn.stamp, text: json_line(json) }
    }
}

struct Line {
    shard: ShardId,
    position: Position,
    stamp: Stamp,
    text: String,
}

struct Printer<'a> {
    args: &'a Args,
    selection: Selection,
    /// Every line before it has been flushed, or is in `held`.
    cursor: Cursor,
    /// The versions of the games that those lines have described.
    described: BTreeSet<u64>,
    /// What the cursor's file holds, and when it was saved.
    saved: Option<(Bookmark, Instant)>,
    games: Games,
    /// The lines that wait for their causes in other shards. Only those of `--row` do, which has no cursor file.
    held: Vec<Line>,
    progress: ProgressBar,
}

impl Printer<'_> {
    /// Prints to the end of the backup. A follower goes on until no segment has come for a while.
    fn print_from(&mut self, location: &Location, follow: bool) -> Result<()> {
        let mut last_read = Instant::now();
        loop {
            let pages = location.read_log(&self.cursor, follow)?;
            if pages.is_empty() {
                self.progress.finish_and_clear();
                // The next run may have another reader. It repeats no line of this one, so it can describe its games again.
                if !follow {
                    self.described.clear();
                }
                self.save()?;
                if !follow || last_read.elapsed() > REOPEN_AFTER {
                    return Ok(());
                }
                std::thread::sleep(POLL_EVERY);
            }
            for page in pages {
                self.print_page(location, page)?;
                last_read = Instant::now();
                if self.saved.as_ref().is_some_and(|(_, when)| when.elapsed() > SAVE_EVERY) {
                    self.save()?;
                }
            }
        }
    }

    /// It changes nothing if the store fails, so the page can be read again.
    fn print_page(&mut self, location: &Location, page: Page) -> Result<()> {
        let before = self.cursor.game_version();
        let latest = page.game_version.max(page.cursor.game_version());
        let tables = &mut self.selection.tables;
        for note in self.games.look_up(location, tables, tables.game_version + 1, latest)? {
            self.progress.suspend(|| eprintln!("{note}"));
        }
        self.games.make_room();
        for version in page.batches.iter().flat_map(|it| [it.game_version, before, latest]) {
            self.games.fetch(location, version)?;
        }
        let (mut selected, mut described) = (Vec::new(), self.described.clone());
        // A publish that changes the selected tables is told at once, even if no row of theirs changes.
        let mut has_news = !page.batches.is_empty() && self.changes_tables(before, latest);
        for (index, stored) in page.batches.iter().enumerate() {
            let context = || format!("shard {}'s log cannot be read at {}", stored.shard, stored.batch.first);
            let count = selected.len();
            select(stored, &mut self.selection, has_news, &mut selected).with_context(context)?;
            if let Some(first) = selected.get_mut(count).filter(|_| !self.selection.follows_a_row()) {
                let games = [before, stored.game_version, latest].into_iter().filter(|version| *version > 0);
                let games = games.map(|version| self.games.get(version));
                first.games = games.filter(|it| described.insert(it.version)).map(Names::describe).collect();
                has_news = false;
            }
            if selected.len() >= LINES_AT_ONCE || index + 1 == page.batches.len() {
                let line = |it: Selected| {
                    let names = self.games.get(it.stored.game_version);
                    it.line(names)
                };
                self.held.par_extend(selected.par_drain(..).with_min_len(LINES_A_THREAD_MIN).map(line));
                if !self.selection.follows_a_row() {
                    self.release(self.held.len())?;
                }
            }
        }
        let ready = sort(&mut self.held, &page.settled);
        self.release(ready)?;
        (self.cursor, self.described) = (page.cursor, described);
        self.progress
            .set_message(page.time.map(|it| format!("Reading {}", show_time(it))).unwrap_or_default());
        self.progress.inc(1);
        Ok(())
    }

    /// Whether the `latest` game has yet to be described, and the selected tables were different in the one `before`.
    fn changes_tables(&self, before: u64, latest: u64) -> bool {
        let tables = |version| self.games.get(version).describe_for(&self.selection.tables);
        (1..latest).contains(&before)
            && !self.selection.follows_a_row()
            && !self.described.contains(&self.games.get(latest).version)
            && tables(before) != tables(latest)
    }

    /// Prints so many of the lines that are held, and flushes them.
    fn release(&mut self, count: usize) -> Result<()> {
        if count == 0 {
            return Ok(());
        }
        let mut out = BufWriter::with_capacity(1 << 16, stdout().lock());
        let mut write = || {
            self.held
                .drain(..count)
                .try_for_each(|line| writeln!(out, "{}", line.text))
                .and_then(|()| out.flush())
        };
        Ok(self.progress.suspend(&mut write)?)
    }

    fn save(&mut self) -> Result<()> {
        let Some(path) = &self.args.cursor else { return Ok(()) };
        let (cursor, described) = (self.cursor.clone(), self.described.clone());
        let bookmark = Bookmark { cursor, tables: Some(self.selection.tables.clone()), described };
        if self.saved.as_ref().is_none_or(|(saved, _)| *saved != bookmark) {
            log_cursor::save(path, &bookmark)?;
            self.saved = Some((bookmark, Instant::now()));
        }
        Ok(())
    }
}

/// Puts a row's lines in order, and returns how many of them no later page can precede.
///
/// The agent copies each shard at its own pace, so a change may be stored before an earlier one in the zone that the row left.
fn sort(lines: &mut [Line], settled: &[Position]) -> usize {
    lines.sort_by_key(|line| line.stamp);
    let is_settled = |line: &Line| settled.get(usize::from(line.shard.0)) >= Some(&line.position);
    lines.iter().rposition(is_settled).map_or(0, |last| last + 1)
}

/// Adds each transaction of a batch that is to be printed. With `needs_one`, the first is printed whatever it changes.
fn select<'a>(
    stored: &'a StoredBatch,
    selection: &mut Selection,
    mut needs_one: bool,
    selected: &mut Vec<Selected<'a>>,
) -> Result<()> {
    let StoredBatch { shard, batch, wanted_from, .. } = stored;
    if batch.last() < *wanted_from && !selection.follows_a_row() {
        return Ok(());
    }
    // Stories are decoded only as far as the last transaction that is printed.
    let mut stories = (batch.first.0..).zip(batch.stories());
    for (position, txn) in (batch.first.0..).map(Position).zip(batch.txns()) {
        let mut txn = txn?;
        let numbers = selection.select(*shard, &mut txn);
        if position < *wanted_from || numbers.is_empty() && !selection.is_everything() && !needs_one {
            continue;
        }
        needs_one = false;
        let (_, story) = stories.find(|(at, _)| *at == position.0).context("a transaction has no cause")?;
        selected.push(Selected { stored, position, txn, story: story?, numbers, games: Vec::new() });
    }
    Ok(())
}

#[test]
fn a_change_waits_for_the_earlier_one_in_a_shard_that_is_copied_later() {
    let line = |shard, position, stamp| Line {
        shard: ShardId(shard),
        position: Position(position),
        stamp: Stamp(stamp),
        text: String::new(),
    };
    let mut lines = vec![line(1, 7, 30)];
    assert_eq!(sort(&mut lines, &[]), 0);
    assert_eq!(sort(&mut lines, &[Position(3), Position(6)]), 0);
    lines.extend([line(0, 4, 20), line(1, 9, 40)]);
    assert_eq!(sort(&mut lines, &[Position(3), Position(8)]), 2);
    assert_eq!(Vec::from_iter(lines.iter().map(|it| it.stamp.0)), [20, 30, 40]);
}
