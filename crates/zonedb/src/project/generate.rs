//! `zonedb generate`: a game's calls and queries as TypeScript, C# or Rust types. The client reads the schema
//! from the gateway, so bindings hold no ids and need no cluster.

mod csharp;
mod names;
mod rust;
mod typescript;

use super::{PAGE, folder_of, unpack, write};
use anyhow::{Error, Result, ensure};
use include_dir::{Dir, include_dir};
use std::path::{Path, PathBuf};
use zonedb_model::schema::Schema;
use zonedb_script::Sources;

const BINDINGS: &str = "bindings.ts";
/// Every release has begun its bindings with these words, in every language.
const OWN_MARK: &str = "Written by `zonedb generate";
const TYPES: &str = ".zonedb";

static REACT_HOOKS: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../clients/react/src");

#[derive(clap::Args)]
pub struct Args {
    /// The game's .ts file, or a folder with an index.ts.
    #[arg(default_value = ".")]
    game: PathBuf,
    /// Where to write the bindings [default: page/bindings.ts, Bindings.cs or bindings.rs, in the game's folder]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// The language of the client that will use the bindings.
    #[arg(long, value_enum, default_value = "typescript")]
    lang: Language,
    /// The namespace of C# bindings.
    #[arg(long, value_name = "NAME", default_value = "ZoneDb.Bindings")]
    namespace: String,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Language {
    Typescript,
    Csharp,
    Rust,
}

pub fn run(Args { game, out, lang, namespace }: Args) -> Result<()> {
    let (schema, folder) = (schema_of(&game)?, folder_of(&game));
    let (usual, text) = match lang {
        Language::Typescript => (usual_place(&game), typescript::bindings(&schema)),
        Language::Csharp => (folder.join(csharp::FILE), csharp::bindings(&schema, &namespace)?),
        Language::Rust => (folder.join(rust::FILE), rust::bindings(&schema)),
    };
    let out = out.unwrap_or(usual);
    ensure!(
        may_overwrite(&out),
        "{} was not written by `zonedb generate`, so it is left alone: delete it, or choose another --out",
        out.display()
    );
    write(&out, text)?;
    println!("Wrote {}.", out.display());
    if lang != Language::Typescript {
        return Ok(());
    }
    if folder.join(TYPES).join("react").exists() {
        write_packages(folder)?;
    }
    if folder.join(TYPES).exists() { write_types(folder) } else { Ok(()) }
}

pub fn write_bindings(game: &Path, out: Option<PathBuf>) -> Result<PathBuf> {
    let out = out.unwrap_or_else(|| usual_place(game));
    write(&out, typescript::bindings(&schema_of(game)?)).map(|()| out)
}

fn schema_of(game: &Path) -> Result<Schema> {
    Ok(zonedb_script::compile(&Sources::read(game)?, None).map_err(Error::msg)?.schema)
}

/// Keeps a game's bindings up to date, if it has any.
pub fn refresh(game: &Path) -> Result<()> {
    let place = usual_place(game);
    if place.exists() && may_overwrite(&place) { write_bindings(game, None).map(drop) } else { Ok(()) }
}

/// Whether nothing is there but earlier bindings. A licence or a linter's comment may have been put above their mark.
fn may_overwrite(path: &Path) -> bool {
    let is_own = |text: String| text.trim().is_empty() || begins_with_mark(&text);
    !path.is_file() || zonedb_script::read_text(path).is_ok_and(is_own)
}

/// Whether the mark begins a comment that comes before any code. Users' own files may mention it beside an import.
fn begins_with_mark(text: &str) -> bool {
    let mut rest = text.trim_start();
    loop {
        let end = match rest.strip_prefix("//") {
            Some(comment) if comment.trim_start_matches(['!', ' ']).starts_with(OWN_MARK) => return true,
            Some(_) => "\n",
            None if rest.starts_with("/*") => "*/",
            // A linter's directive in Rust or C#.
            None if rest.starts_with('#') => "\n",
            None => return false,
        };
        rest = rest.split_once(end).map_or("", |(_, rest)| rest.trim_start());
    }
}

fn usual_place(game: &Path) -> PathBuf {
    folder_of(game).join(PAGE).join(BINDINGS)
}

/// What an editor or a bundler needs for the modules `zonedb`, `zonedb/test` and `zonedb-client`.
pub fn write_types(folder: &Path) -> Result<()> {
    write(&folder.join(TYPES).join("zonedb.d.ts"), zonedb_script::TYPES)?;
    write(&folder.join(TYPES).join("test.d.ts"), zonedb_testbed::TYPES)?;
    unpack(&zonedb_server::site::CLIENT, &folder.join(TYPES).join("client"))
}

/// Adds the React hooks to what `write_types` writes, and makes them and the client packages that npm can install from
/// their folders. So a project needs neither from a registry, and has the versions that fit this binary.
pub fn write_packages(folder: &Path) -> Result<()> {
    unpack(&REACT_HOOKS, &folder.join(TYPES).join("react"))?;
    ["client", "react"].into_iter().try_for_each(|name| {
        let manifest = serde_json::json!({
            "name": format!("zonedb-{name}"),
            "version": env!("CARGO_PKG_VERSION"),
            "type": "module",
            "exports": "./index.ts",
        });
        write(&folder.join(TYPES).join(name).join("package.json"), format!("{manifest:#}\n"))
    })
}

/// The bug reed-6.
#[test]
fn only_a_mark_before_all_code_is_that_of_bindings() {
    for (before, is_own) in [
        ("", true),
        ("/* A licence\r\nof two lines */\r\n// eslint-disable\r\n#nullable disable\r\n", true),
        ("import { connect } from './bindings.js'; ", false),
        ("import React from 'react';\n", false),
        ("// The next file is ", false),
    ] {
        assert_eq!(
            begins_with_mark(&format!("{before}// Written by `zonedb generate`.\n")),
            is_own,
            "{before}"
        );
    }
}
