//! The config file, which gives new defaults to any verb's flags.
//!
//! A key at the top applies to every verb that has a flag of that name, and a key in a table such
//! as `[node]` to that verb alone. A key that no verb knows is an error, since it is likely a typo.
//!
//! clap does not count a default as given, so a flag that needs another must be checked after parsing.

use crate::secrets::parse_toml;
use anyhow::{Context, Result, bail};
use clap::{Command, Parser};
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use toml::{Table, Value};

/// Where `zonedb dev` keeps its data unless told otherwise.
pub const DEV_DATA: &str = "zonedb-data";
/// In that folder: the addresses and secrets of the cluster, as a config file.
pub const DEV_CONFIG: &str = "config.toml";
/// These verbs make a cluster. All others use one, by default that of `zonedb dev` in this folder.
const SERVERS: [&str; 4] = ["dev", "node", "gateway", "edge"];

pub fn parse<Cli: Parser>(words: Vec<OsString>) -> Result<Cli> {
    let mut command = Cli::command();
    if let Some(path) = file(&command, &words) {
        let about = || format!("in the config file {}", path.display());
        let table = parse_toml(&path, &std::fs::read_to_string(&path).with_context(about)?)?;
        command = with_defaults(command, &table).with_context(about)?;
    }
    Ok(Cli::from_arg_matches(&command.get_matches_from(words)).unwrap_or_else(|error| error.exit()))
}

fn file(command: &Command, words: &[OsString]) -> Option<PathBuf> {
    let matches = command.clone().ignore_errors(true).try_get_matches_from(words).ok()?;
    let (verb, flags) = matches.subcommand()?;
    flags.get_one::<PathBuf>("config").cloned().or_else(|| {
        let dev = Path::new(DEV_DATA).join(DEV_CONFIG);
        (!SERVERS.contains(&verb) && dev.exists()).then_some(dev)
    })
}

fn with_defaults(mut command: Command, table: &Table) -> Result<Command> {
    for (key, value) in table.iter().filter(|(_, value)| !value.is_table()) {
        if !set_default(&mut command, key, value) {
            bail!("`{key}` is not a flag of `{}`: see its --help", command.get_name());
        }
    }
    for (key, table) in table.iter().filter_map(|(key, value)| Some((key, value.as_table()?))) {
        let verb = command.find_subcommand_mut(key).with_context(|| format!("`{key}` is not a verb"))?;
        *verb = with_defaults(std::mem::take(verb), table)?;
    }
    Ok(command)
}

/// Returns whether the command, or any verb under it, has such a flag.
fn set_default(command: &mut Command, key: &str, value: &Value) -> bool {
    let text = |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let values = value.as_array().map_or_else(|| vec![text(value)], |list| list.iter().map(text).collect());
    let id =
        command.get_arguments().find(|flag| flag.get_long() == Some(key)).map(|flag| flag.get_id().clone());
    if let Some(id) = &id {
        *command = std::mem::take(command).mut_arg(id, |flag| {
            // --help must not print a secret.
            let takes_value = flag.get_action().takes_values();
            flag.default_values(values).hide_default_value(takes_value).required(false)
        });
    }
    let verbs = command.get_subcommands_mut().map(|verb| set_default(verb, key, value));
    verbs.filter(|&known| known).count() > 0 || id.is_some()
}
