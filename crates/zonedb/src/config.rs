//! The config file, which gives new defaults to any verb's flags.
//!
//! A key at the top applies to every verb that has a flag of that name, and a key in a table such
//! as `[node]` to that verb alone. A key that no verb knows is an error, since it is likely a typo.
//! So is a list for a flag that takes one value, of which clap would keep the first item.
//!
//! clap does not count a default as given, so a flag that needs another must be checked after parsing. For the same
//! reason, conflicts between flags are settled here.

use anyhow::{Context, Result, bail, ensure};
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Command, Parser};
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use toml::{Table, Value};
use zonedb_server::secrets::{Secrets, parse_toml};

/// Where `zonedb dev` keeps its data unless told otherwise.
pub const DEV_DATA: &str = "zonedb-data";
/// In that folder: the addresses and secrets of the cluster, as a config file.
pub const DEV_CONFIG: &str = "config.toml";
/// These verbs make a cluster. All others use one, by default that of `zonedb dev` in this folder.
const SERVERS: [&str; 4] = ["dev", "node", "gateway", "edge"];
/// These verbs sign a JWT for `--as`.
const PLAYERS: [&str; 2] = ["call", "subscribe"];
/// This flag takes tables, so a table of that name is not a verb's.
const PROVIDER: &str = "jwt-provider";

pub fn parse<Cli: Parser>(words: Vec<OsString>) -> Result<Cli> {
    let mut command = Cli::command();
    let given = command.clone().ignore_errors(true).try_get_matches_from(&words).unwrap_or_default();
    if let Some((path, verbs)) = file(&given) {
        let about = || format!("in the config file {}", path.display());
        let mut table = parse_toml(&path, &std::fs::read_to_string(&path).with_context(about)?)?;
        if PLAYERS.contains(&verbs[0].as_str()) {
            share_jwt_settings(&mut table);
        }
        command = with_defaults(command, &table, Some(&verbs)).with_context(about)?;
        settle_conflicts(&mut command, &Cli::command(), &given).with_context(about)?;
    }
    Ok(Cli::from_arg_matches(&command.get_matches_from(words)).unwrap_or_else(|error| error.exit()))
}

/// A key gives way to a `given` flag that conflicts with it, and two keys that conflict are an error. `plain` is the
/// command without the file's defaults.
fn settle_conflicts(command: &mut Command, plain: &Command, given: &ArgMatches) -> Result<()> {
    if let Some((verb, flags)) = given.subcommand() {
        let both = command.find_subcommand_mut(verb).zip(plain.find_subcommand(verb));
        return both.map_or(Ok(()), |(command, plain)| settle_conflicts(command, plain, flags));
    }
    let excludes = |one: &Arg, other: &Arg| plain.get_arg_conflicts_with(one).contains(&other);
    let conflict = |one: &Arg, other: &Arg| excludes(one, other) || excludes(other, one);
    let is_given = |flag: &&Arg| given.value_source(flag.get_id().as_str()) > Some(ValueSource::DefaultValue);
    let is_in_file = |flag: &&Arg| {
        let mut defaults = command.get_arguments().filter(|it| it == flag).map(Arg::get_default_values);
        defaults.any(|it| {
            it != flag.get_default_values() && (flag.get_action().takes_values() || it != ["false"])
        })
    };
    let name = |flag: &Arg| flag.get_long().unwrap_or_default().to_owned();
    let mut kept = Vec::<&Arg>::new();
    for key in Vec::from_iter(plain.get_arguments().filter(is_in_file)) {
        if plain.get_arguments().filter(is_given).any(|flag| conflict(key, flag)) {
            *command = std::mem::take(command).mut_arg(key.get_id(), |_| key.clone());
        } else if let Some(other) = kept.iter().find(|other| conflict(key, other)) {
            bail!("`{}` cannot be used with `{}`", name(key), name(other));
        } else {
            kept.push(key);
        }
    }
    Ok(())
}

/// Makes what `[gateway]` asks of a JWT apply to the verbs that sign one.
fn share_jwt_settings(table: &mut Table) {
    for key in ["jwt-secret", "jwt-audience", "jwt-issuer", "jwt-roles-claim"] {
        let value = table.get("gateway").and_then(|gateway| gateway.get(key)).cloned();
        table.extend(value.map(|value| (key.to_owned(), value)));
    }
}

/// The config file, and the names that lead to the verb that is being run.
fn file(matches: &ArgMatches) -> Option<(PathBuf, Vec<String>)> {
    let (verb, flags) = matches.subcommand()?;
    let path = flags.get_one::<PathBuf>("config").cloned().or_else(|| {
        let dev = Path::new(DEV_DATA).join(DEV_CONFIG);
        (!SERVERS.contains(&verb) && dev.exists()).then_some(dev)
    })?;
    let verbs = std::iter::successors(Some((verb, flags)), |(_, flags)| flags.subcommand());
    Some((path, verbs.map(|(verb, _)| verb.to_owned()).collect()))
}

/// `verbs` leads from `command` to the verb that is being run. It is `None` if that verb is not under `command`.
pub fn with_defaults(mut command: Command, table: &Table, verbs: Option<&[String]>) -> Result<Command> {
    let (sections, flags): (Vec<_>, Vec<_>) =
        table.iter().partition(|(key, value)| value.is_table() && *key != PROVIDER);
    for (key, value) in flags {
        ensure!(key != "config", "a config file cannot name another");
        let known = set_default(&mut command, key, &texts(key, value)?, verbs)?;
        ensure!(known, "`{key}` is not a flag of `{}`: see its --help", command.get_name());
    }
    for (key, table) in sections.into_iter().filter_map(|(key, value)| Some((key, value.as_table()?))) {
        let verb = command.find_subcommand_mut(key).with_context(|| format!("`{key}` is not a verb"))?;
        *verb = with_defaults(std::mem::take(verb), table, below(verbs, key))?;
    }
    Ok(command)
}

fn below<'a>(verbs: Option<&'a [String]>, verb: &str) -> Option<&'a [String]> {
    verbs?.split_first().filter(|(first, _)| *first == verb).map(|(_, rest)| rest)
}

/// A value as it would be written after its flag, or one such text for each item of a list.
fn texts(key: &str, value: &Value) -> Result<Vec<String>> {
    let text = |value: &Value| match value {
        Value::String(text) => Ok(text.clone()),
        Value::Table(_) if key == PROVIDER => Ok(value.to_string()),
        Value::Array(_) | Value::Table(_) => bail!("the list `{key}` may hold only strings and numbers"),
        other => Ok(other.to_string()),
    };
    value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice).iter().map(text).collect()
}

/// Returns whether the command, or any verb under it, has such a flag.
///
/// A list is judged only by the verb that is being run, since a flag may take a list in one verb and not in another.
fn set_default(
    command: &mut Command,
    key: &str,
    values: &[String],
    verbs: Option<&[String]>,
) -> Result<bool> {
    let flag = command.get_arguments().find(|flag| flag.get_long() == Some(key));
    let mut known = flag.is_some();
    if let Some(flag) = flag {
        let (id, fits) =
            (flag.get_id().clone(), values.len() == 1 || matches!(flag.get_action(), ArgAction::Append));
        let is_secret = Secrets::default().kinds().iter().any(|(name, _)| *name == key);
        let advice = if is_secret { ". To rotate it, put the list in a --secrets-file" } else { "" };
        ensure!(
            fits || verbs.is_none(),
            "`{key}` takes one value, and is a list of {}{advice}",
            values.len()
        );
        *command = std::mem::take(command).mut_arg(id, |flag| {
            // --help must not print a secret.
            let takes_value = flag.get_action().takes_values();
            flag.default_values(values.to_vec()).hide_default_value(takes_value).required(false)
        });
    }
    for verb in command.get_subcommands_mut() {
        let verbs = below(verbs, verb.get_name());
        known |= set_default(verb, key, values, verbs)?;
    }
    Ok(known)
}

#[test]
fn no_item_of_a_list_is_dropped() {
    let read = |verb: &str, text: &str| {
        let command = <crate::Cli as clap::CommandFactory>::command();
        let command = with_defaults(command, &text.parse().unwrap(), Some(&[verb.into()]));
        command.map(|command| command.get_matches_from(["zonedb", verb])).map_err(|error| error.to_string())
    };
    for text in [
        "signing-secret = ['new', 'old']",
        "[gateway]\njwt-roles-claim = ['one', 'other']",
        "guests = []",
        "log-json = [true, false]",
        "join = [['a:1', 'b:1']]",
        "config = 'other.toml'",
    ] {
        assert!(read("gateway", text).is_err(), "{text}");
    }
    assert!(read("gateway", "secret = ['new', 'old']").unwrap_err().contains("--secrets-file"));
    let status =
        read("status", "join = ['a:1', 'b:1']\nsecret = ['one']\njwt-roles-claim = ['one', 'other']")
            .unwrap();
    assert_eq!(status.subcommand().unwrap().1.get_many::<String>("join").unwrap().len(), 2);
}

/// Bug ops-6.
#[test]
fn a_key_gives_way_to_a_flag_that_conflicts_with_it() {
    let has = |text: &str, flags: &str, id: &str| {
        let plain = <crate::Cli as clap::CommandFactory>::command();
        let words = Vec::from_iter(["zonedb", "restore"].into_iter().chain(flags.split(' ')));
        let given = plain.clone().ignore_errors(true).get_matches_from(&words);
        let mut command =
            with_defaults(plain.clone(), &text.parse().unwrap(), Some(&["restore".into()])).unwrap();
        settle_conflicts(&mut command, &plain, &given).ok()?;
        Some(command.get_matches_from(words).subcommand().unwrap().1.contains_id(id))
    };
    let at = "at = '2027-01-05T09:30:00Z'";
    assert_eq!(has(at, "--from a", "at"), Some(true));
    assert_eq!(has(at, "--from a --before-publish 2", "at"), Some(false));
    assert_eq!(has(at, "--from-folders a", "at"), Some(false));
    assert_eq!(has("from-folders = ['b']", "--from a", "from_folders"), Some(false));
    assert_eq!(has(&format!("{at}\nbefore-publish = 2"), "--from a", "at"), None);
}

/// The bug tenon-3 is open for the operator's verbs.
#[test]
#[should_panic(expected = "MissingRequiredArgument")]
fn a_flag_finds_the_one_that_it_requires_in_the_file() {
    let command = <crate::Cli as clap::CommandFactory>::command();
    let command = with_defaults(command, &"from = 'a'".parse().unwrap(), Some(&["restore".into()])).unwrap();
    command.try_get_matches_from(["zonedb", "restore", "--at", "2027-01-05T09:30:00Z"]).unwrap();
}

#[test]
fn each_table_of_a_provider_is_one_value() {
    let count = |text: &str| {
        let command = <crate::Cli as clap::CommandFactory>::command();
        let command = with_defaults(command, &text.parse().unwrap(), Some(&["gateway".into()])).unwrap();
        let given = command
            .try_get_matches_from(["zonedb", "gateway", "--join", "a:1"])
            .map_err(|it| it.to_string())?;
        Ok::<_, String>(given.subcommand().unwrap().1.get_raw("jwt_provider").unwrap().len())
    };
    let guide = include_str!("../../../docs/guides/sign-in.md").split("```toml\n");
    let example =
        guide.filter_map(|it| it.split("```").next()).find(|it| it.starts_with("[[gateway.jwt-provider]]"));
    assert_eq!(count(example.unwrap()), Ok(3));
    assert_eq!(count("[gateway.jwt-provider]\nkey-set = 'https://a'\naudience = ['a', 'b']"), Ok(1));
    assert!(
        count("[[gateway.jwt-provider]]\nkeyset = 'https://a'")
            .unwrap_err()
            .contains("unknown field `keyset`")
    );
}
