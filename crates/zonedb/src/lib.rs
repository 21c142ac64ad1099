//! The `zonedb` command line, with one module for each verb. The servers themselves are in `zonedb-server`.

mod backup;
pub mod config;
mod dev;
mod environment;
pub mod operate;
mod play;
mod project;
mod sql;

use clap::{Parser, Subcommand};
use std::path::PathBuf;
use std::process::ExitCode;
use zonedb_server::{edge, gateway, logging, node};

#[derive(Parser)]
#[command(name = "zonedb", version, about)]
pub struct Cli {
    /// A TOML file whose keys are the names of flags. Flags and the environment override it.
    #[arg(long, global = true, env = "ZONEDB_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    logging: logging::Args,
    #[command(flatten)]
    marks: zonedb_server::marks::Args,
    #[command(subcommand)]
    verb: Verb,
}

#[derive(Subcommand)]
enum Verb {
    /// Run a whole cluster on this machine, with a game that is published again on every save.
    Dev(dev::Args),
    /// Make a small game to start from, with a page and the types for an editor.
    Init(project::init::Args),
    /// Write a game's calls and queries as TypeScript, C# or Rust types, for its clients.
    Generate(project::generate::Args),
    /// Run a game's own tests, on a cluster in this process and in virtual time.
    Test(project::test::Args),
    /// Hold replicas of shards and of the directory.
    Node(node::Args),
    /// Serve clients: take their calls, and keep their queries live.
    Gateway(Box<gateway::Args>),
    /// Face the internet: hold each player's connection, and carry it to whichever gateway serves the player.
    Edge(Box<edge::Args>),
    /// Make one of the game's calls, as a player.
    Call(play::CallArgs),
    /// Watch one of the game's queries, as a player: a line of JSON for each row and each change.
    Subscribe(play::SubscribeArgs),
    /// Make a cluster of the running nodes that --join lists. It is done once.
    Found(operate::found::Args),
    /// Swap the game's logic, without dropping a player.
    Publish(operate::publish::Args),
    /// Load many rows from JSON lines or CSV.
    Load(operate::load::Args),
    /// Set the rows of shared tables from a file.
    Share(operate::share::Args),
    /// Show the machines, the gateways, the hottest zones and whatever is wrong.
    Status(operate::status::Args),
    /// Show which of the game's functions are busy, slow or failing.
    Top(operate::top::Args),
    /// Print committed transactions as JSON lines, from the running cluster or from a backup.
    Log(operate::log::Args),
    /// Print the messages that nobody would take, or clear them.
    DeadLetters(operate::dead_letters::Args),
    /// Keep a continuous backup, or check one.
    #[command(subcommand)]
    Backup(backup::Verb),
    /// Make a cluster of the new nodes that --join lists, from a moment in a backup or from old data folders.
    Restore(backup::restore::Args),
    /// Write the tables as JSON lines, as they are now or as they were at a moment in a backup.
    Export(backup::export::Args),
    /// Run a SQL statement that reads the world, as it is now or as it was at a moment in a backup.
    Sql(sql::Args),
    /// List publishes and operators' other commands, with their times.
    Commands(operate::commands::Args),
    /// Move everything off a node, so that it can be taken away.
    Drain(operate::drain::Args),
    /// End an upgrade, once every server runs this release. No server can go back afterwards.
    Finalize(operate::finalize::Args),
    /// Declare that a world from before release 0.4 has had only one issuer of JWTs.
    SoleIssuer(operate::sole_issuer::Args),
    /// Let a world go on after most of its clocks have stepped, a suspension, or over a day switched off.
    AcceptTime(operate::accept_time::Args),
    /// Let restarted replicas go on without nodes that are gone for good. It can lose calls if a disk was restored.
    StopWaiting(operate::stop_waiting::Args),
    /// Say that a stopped node's folder is its latest, though it has been moved or copied. An older one can lose calls.
    Adopt(operate::adopt::Args),
}

impl Verb {
    async fn run(self) -> anyhow::Result<()> {
        if matches!(self, Self::Node(_) | Self::Gateway(_) | Self::Edge(_)) {
            zonedb_server::signals::survive_hangups()?;
        }
        match self {
            Self::Dev(args) => dev::run(args).await,
            Self::Init(args) => project::init::run(args),
            Self::Generate(args) => project::generate::run(args),
            Self::Test(args) => project::test::run(args),
            Self::Node(args) => node::run(args).await,
            Self::Gateway(args) => gateway::run(*args).await,
            Self::Edge(args) => edge::run(*args).await,
            Self::Call(args) => play::call(args).await,
            Self::Subscribe(args) => play::subscribe(args).await,
            Self::Found(args) => operate::found::run(args).await,
            Self::Publish(args) => operate::publish::run(args).await,
            Self::Load(args) => operate::load::run(args).await,
            Self::Share(args) => operate::share::run(args).await,
            Self::Status(args) => operate::status::run(args).await,
            Self::Top(args) => operate::top::run(args).await,
            Self::Log(args) => operate::log::run(args).await,
            Self::DeadLetters(args) => operate::dead_letters::run(args).await,
            Self::Backup(verb) => verb.run().await,
            Self::Restore(args) => backup::restore::run(args).await,
            Self::Export(args) => backup::export::run(args).await,
            Self::Sql(args) => sql::run(args).await,
            Self::Commands(args) => operate::commands::run(args).await,
            Self::Drain(args) => operate::drain::run(args).await,
            Self::Finalize(args) => operate::finalize::run(args).await,
            Self::SoleIssuer(args) => operate::sole_issuer::run(args).await,
            Self::Adopt(args) => operate::adopt::run(&args),
            Self::AcceptTime(args) => operate::accept_time::run(args).await,
            Self::StopWaiting(args) => operate::stop_waiting::run(args).await,
        }
    }
}

pub fn main() -> ExitCode {
    match run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            // Some errors have several lines of their own, and any may quote a row.
            let text = format!("{error:#}");
            eprintln!(
                "error: {}",
                Vec::from_iter(text.lines().map(zonedb_server::printing::one_line)).join("\n")
            );
            ExitCode::FAILURE
        }
    }
}

/// Lets a test start this build as a later release.
#[cfg(debug_assertions)]
fn take_rehearsed_role() {
    use zonedb_format::rehearsal::{AFTER_NEXT, NEXT, play_in_process};
    match std::env::var("ZONEDB_REHEARSE").as_deref() {
        Ok("next") => play_in_process(NEXT),
        Ok("after-next") => play_in_process(AFTER_NEXT),
        _ => {}
    }
}

fn run() -> anyhow::Result<()> {
    #[cfg(debug_assertions)]
    take_rehearsed_role();
    // A misspelt variable may be why the flags are refused, so this comes first.
    let names = std::env::vars_os().map(|(name, _)| name.to_string_lossy().into_owned());
    for warning in environment::warnings(&<Cli as clap::CommandFactory>::command(), names) {
        eprintln!("warning: {warning}");
    }
    let cli: Cli = config::parse(std::env::args_os().collect())?;
    // A game's tests must repeat from run to run, and no player reaches them.
    if !matches!(cli.verb, Verb::Test(_)) {
        let is_seeded = zonedb_model::seed_tables([zonedb_net::random(), zonedb_net::random()]);
        assert!(is_seeded, "a hash table was used before it had a seed");
    }
    logging::start(&cli.logging)?;
    zonedb_server::marks::start(&cli.marks)?;
    // One thread for a core and its sockets: a process is meant to have one processor.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(tokio::task::LocalSet::new().run_until(cli.verb.run()));
    runtime.shutdown_background();
    result
}

#[cfg(test)]
mod tests {
    use super::Cli;
    use clap::{Command, CommandFactory};

    /// The full names of the commands that can be run, such as `zonedb backup run`.
    fn full_names(command: &Command) -> Vec<String> {
        let name = command.get_name();
        if !command.has_subcommands() {
            return vec![name.to_owned()];
        }
        command.get_subcommands().flat_map(full_names).map(|rest| format!("{name} {rest}")).collect()
    }

    #[test]
    fn the_reference_has_one_row_for_each_command() {
        let lines = include_str!("../../../docs/commands.md").lines();
        let mut documented =
            Vec::from_iter(lines.filter_map(|line| line.strip_prefix("| `")?.split('`').next()));
        let mut actual = full_names(&Cli::command());
        documented.sort_unstable();
        actual.sort_unstable();
        assert_eq!(documented, actual);
    }
}
