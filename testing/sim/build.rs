//! Lists every `rare!` mark in the cores, so that the simulator can report those that it never reached.

use std::collections::BTreeSet;
use std::path::Path;
use std::{env, fs, io};

const CORES: [&str; 7] = ["backup", "client", "directory", "edge", "gateway", "node", "shard"];

fn collect(path: &Path, names: &mut BTreeSet<String>) -> io::Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| collect(&entry?.path(), names));
    }
    let source = fs::read_to_string(path)?;
    names.extend(source.split("rare!(").skip(1).filter_map(|rest| rest.split('"').nth(1)).map(str::to_owned));
    Ok(())
}

fn main() -> io::Result<()> {
    let mut names = BTreeSet::new();
    for core in CORES {
        let folder = format!("../../crates/{core}/src");
        println!("cargo::rerun-if-changed={folder}");
        collect(Path::new(&folder), &mut names)?;
    }
    let out = env::var("OUT_DIR").map_err(io::Error::other)?;
    fs::write(Path::new(&out).join("rare_paths.rs"), format!("&{:?}", Vec::from_iter(names)))
}
