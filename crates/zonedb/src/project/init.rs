//! `zonedb init`: a small game that works as it is, with a page and the types for an editor.

use super::{BUILT_PAGE, generate, unpack, write};
use anyhow::{Result, ensure};
use include_dir::{Dir, include_dir};
use std::path::{Path, PathBuf};

static FIREFLIES: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../games/fireflies");
/// It replaces the page of Fireflies, and its `tsconfig.json`.
static REACT_TEMPLATE: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../clients/react/template");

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
    /// What the game's page is made with.
    #[arg(long, value_enum, default_value = "plain")]
    template: Template,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Template {
    /// TypeScript and a canvas, which need no Node.
    Plain,
    /// React and Vite.
    React,
}

pub fn run(Args { folder, template }: Args) -> Result<()> {
    let is_react = template == Template::React;
    let entries = FIREFLIES.entries().iter().chain(if is_react { REACT_TEMPLATE.entries() } else { &[] });
    let ours = entries.map(|entry| entry.path()).chain([Path::new("tsconfig.json")]);
    for path in ours.map(|name| folder.join(name)) {
        ensure!(
            !path.exists(),
            "{} exists already: name a new folder, as in `zonedb init my-game`",
            path.display()
        );
    }
    if is_react {
        FIREFLIES.files().try_for_each(|file| write(&folder.join(file.path()), file.contents()))?;
        unpack(&REACT_TEMPLATE, &folder)?;
        generate::write_packages(&folder)?;
    } else {
        unpack(&FIREFLIES, &folder)?;
        write(&folder.join("tsconfig.json"), TSCONFIG)?;
    }
    if !folder.join(".gitignore").exists() {
        write(
            &folder.join(".gitignore"),
            format!("/{}\n/{BUILT_PAGE}\nnode_modules\n", crate::config::DEV_DATA),
        )?;
    }
    generate::write_types(&folder)?;
    generate::write_bindings(&folder, None)?;

    let enter = if folder == Path::new(".") { String::new() } else { format!("cd {} && ", folder.display()) };
    println!("Made a game in {}.\n", folder.display());
    println!("  index.ts        its tables, calls and queries");
    println!("  index.test.ts   its tests, which `zonedb test` runs");
    if is_react {
        println!("  page/Meadow.tsx its browser client\n");
        println!("Run `{enter}npm install && zonedb dev`, and `npm run dev` in a second terminal.");
        println!("Then open the address that Vite prints in two tabs.");
    } else {
        println!("  page/main.ts    its browser client\n");
        println!("Run it with `{enter}zonedb dev`, and open the address that it prints in two tabs.");
    }
    Ok(())
}
