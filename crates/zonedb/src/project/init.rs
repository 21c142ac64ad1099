//! `zonedb init`: a small game that works as it is, with a page and the types for an editor.

use super::{generate, unpack, write};
use anyhow::{Result, ensure};
use include_dir::{Dir, include_dir};
use std::path::{Path, PathBuf};

static FIREFLIES: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../games/fireflies");

const TSCONFIG: &str = r#"{
  "compilerOptions": {
    "target": "es2022",
    "module": "preserve",
    "strict": true,
    "noEmit": true,
    "paths": { "zonedb-client": ["./.zonedb/client/index.ts"] }
  },
  "include": ["**/*.ts", ".zonedb/*.d.ts"]
}
"#;

#[derive(clap::Args)]
pub struct Args {
    /// The folder to make the game in.
    #[arg(default_value = ".")]
    folder: PathBuf,
}

pub fn run(Args { folder }: Args) -> Result<()> {
    let ours = FIREFLIES.entries().iter().map(|entry| entry.path()).chain([Path::new("tsconfig.json")]);
    for path in ours.map(|name| folder.join(name)) {
        ensure!(
            !path.exists(),
            "{} exists already: name a new folder, as in `zonedb init my-game`",
            path.display()
        );
    }
    unpack(&FIREFLIES, &folder)?;
    write(&folder.join("tsconfig.json"), TSCONFIG)?;
    if !folder.join(".gitignore").exists() {
        write(&folder.join(".gitignore"), format!("/{}\nnode_modules\n", crate::config::DEV_DATA))?;
    }
    generate::write_types(&folder)?;
    generate::write_bindings(&folder, None)?;

    let enter = if folder == Path::new(".") { String::new() } else { format!("cd {} && ", folder.display()) };
    println!("Made a game in {}.\n", folder.display());
    println!("  index.ts        its tables, calls and queries");
    println!("  index.test.ts   its tests, which `zonedb test` runs");
    println!("  page/main.ts    its browser client\n");
    println!("Run it with `{enter}zonedb dev`, and open the address that it prints in two tabs.");
    Ok(())
}
