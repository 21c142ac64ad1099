//! A game's TypeScript files, and how one of them names another.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::path::Path;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sources {
    /// The file whose exports are the game.
    pub entry: String,
    /// By their paths from the game's folder, with `/` between the parts.
    pub files: BTreeMap<String, String>,
}

impl Sources {
    const ENTRY: &str = "index.ts";

    /// A game of one file, `index.ts`.
    pub fn single(text: &str) -> Self {
        Self { entry: Self::ENTRY.into(), files: [(Self::ENTRY.into(), text.into())].into() }
    }

    /// Reads a `.ts` file, or a folder's `index.ts`, and whatever it imports.
    pub fn read(path: &Path) -> io::Result<Self> {
        let entry = if path.is_dir() { path.join(Self::ENTRY) } else { path.to_owned() };
        let folder = entry.parent().unwrap_or(Path::new("."));
        let name = entry.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let text = std::fs::read_to_string(&entry).map_err(|error| {
            let advice = "give a game's .ts file, or a folder with an index.ts; `zonedb init` makes one";
            io::Error::new(error.kind(), format!("cannot read {}: {error}; {advice}", entry.display()))
        })?;
        let mut sources = Self { entry: name.clone(), files: BTreeMap::new() };
        let mut unread = vec![(name, text)];
        while let Some((name, text)) = unread.pop() {
            let imports = crate::strip::imports(&text);
            sources.files.insert(name.clone(), text);
            // What cannot be found is left for `compile` to report.
            for import in imports {
                let mut found = candidates(&name, &import)
                    .filter_map(|name| Some((std::fs::read_to_string(folder.join(&name)).ok()?, name)));
                if let Some((text, name)) = found.next().filter(|(_, name)| !sources.files.contains_key(name))
                {
                    unread.push((name, text));
                }
            }
        }
        Ok(sources)
    }
}

/// The files that `import`, written in the file `from`, may mean. None is outside the game's folder.
pub(crate) fn candidates(from: &str, import: &str) -> impl Iterator<Item = String> + use<> {
    let stem = || {
        let mut parts: Vec<_> = from.split('/').collect();
        parts.pop().filter(|_| import.starts_with('.'))?;
        for part in import.split('/') {
            match part {
                "." | "" => {}
                ".." => _ = parts.pop()?,
                _ => parts.push(part),
            }
        }
        Some(parts.join("/").trim_end_matches(".ts").trim_end_matches(".js").to_owned())
    };
    stem().into_iter().flat_map(|stem| [format!("{stem}.ts"), format!("{stem}/index.ts")])
}
