//! `zonedb test`: runs the `*.test.ts` files in a game's folder.

use super::{GridArgs, SHARED_TABLES, folder_of};
use anyhow::{Error, Result, anyhow, ensure};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use zonedb_protocol::json;
use zonedb_script::Sources;
use zonedb_testbed::{Outcome, Setup, TestFile};

const SUFFIX: &str = ".test.ts";
/// A failed test shows this many of the last lines that the game logged.
const LINES_SHOWN: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// The game's .ts file, or a folder with an index.ts.
    #[arg(default_value = ".")]
    game: PathBuf,
    /// Run only the tests that have this text in their names or their files' names.
    #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
    only: String,
    /// Show all that the game logs, also in tests that pass.
    #[arg(long)]
    show_log: bool,
    #[command(flatten)]
    grid: GridArgs,
}

pub fn run(args: Args) -> Result<()> {
    // What the servers say of themselves is of no use to a game's tests.
    let _quiet = tracing::subscriber::set_default(tracing::subscriber::NoSubscriber::new());
    let game = zonedb_script::compile(&Sources::read(&args.game)?, None).map_err(Error::msg)?;
    let folder = Path::new(".").join(folder_of(&args.game));
    let shared_tables = match zonedb_script::read_text(&folder.join(SHARED_TABLES)) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => None,
        read => Some(read.map_err(|error| anyhow!("cannot read {SHARED_TABLES}: {error}"))?),
    };
    if let Some(text) = &shared_tables {
        json::shared_contents(&game.schema, text).map_err(|why| anyhow!("{SHARED_TABLES}: {why}"))?;
    }
    let setup = Setup {
        shared_tables: shared_tables.map(Into::into),
        game: Arc::new(game),
        folder: folder.clone(),
        grid: args.grid.over(GridArgs::DEFAULT),
        time_limit: zonedb_server::node::RUN_LIMIT,
        sign_in: zonedb_server::gateway::admit_unsigned,
    };
    let (mut passed, mut failed) = (0, 0);
    for path in test_files(&folder)? {
        let title = path.strip_prefix(&folder)?.display().to_string();
        let file = TestFile::new(&Sources::read(&path)?, setup.clone()).map_err(Error::msg)?;
        let names = file.names().map_err(|why| Error::msg(format!("{title} does not load: {why}")))?;
        for (index, name) in names.iter().enumerate() {
            let name = format!("{title}: {name}");
            if name.contains(&args.only) {
                let outcome = file.run(index);
                *(if outcome.failure.is_none() { &mut passed } else { &mut failed }) += 1;
                print(&name, &outcome, args.show_log);
            }
        }
    }
    ensure!(passed + failed > 0, "no test was found: write them in files whose names end in {SUFFIX}");
    ensure!(failed == 0, "{failed} failed, and {passed} passed");
    println!("\nAll {passed} passed.");
    Ok(())
}

fn print(name: &str, Outcome { failure, log, lasted }: &Outcome, show_log: bool) {
    let verdict = if failure.is_none() { "ok    " } else { "FAILED" };
    println!("{verdict}  {name} ({:.1} s of virtual time)", lasted.as_secs_f64());
    let shown = if show_log { log.len() } else { usize::from(failure.is_some()) * LINES_SHOWN };
    let lines = log[log.len().saturating_sub(shown)..].iter().map(String::as_str);
    lines
        .chain(failure.iter().flat_map(|failure| failure.lines()))
        .for_each(|line| println!("        {line}"));
}

/// In the order of their paths. Packages and hidden folders are left out.
fn test_files(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in std::fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if entry.file_type()?.is_dir() && name != "node_modules" && !name.starts_with('.') {
            files.extend(test_files(&entry.path())?);
        } else if name.ends_with(SUFFIX) {
            files.push(entry.path());
        }
    }
    files.sort();
    Ok(files)
}
