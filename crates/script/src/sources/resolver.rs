//! Finds the file that an import means on the disk, as a bundler does.

use oxc_resolver::{ResolveOptions, Resolver};
use std::path::{Path, PathBuf};

/// A game is neither Node nor a browser. It takes a package's ES module, or else its CommonJS one.
const CONDITIONS: [&[&str]; 2] = [&["module", "import"], &["require"]];
const MODULE_EXTENSIONS: [&str; 5] = ["ts", "js", "mjs", "cjs", "json"];

/// It caches what it reads, so it serves one reading of a game.
pub(super) struct DiskResolver([Resolver; 2]);

impl DiskResolver {
    pub fn new() -> Self {
        let texts = |texts: &[&str]| texts.iter().map(ToString::to_string).collect();
        Self(CONDITIONS.map(|conditions| {
            Resolver::new(ResolveOptions {
                condition_names: texts(conditions),
                extensions: texts(&[".ts", ".js", ".json"]),
                extension_alias: vec![(".js".into(), texts(&[".js", ".ts"]))],
                main_fields: texts(&["module", "main"]),
                node_path: false,
                ..ResolveOptions::default()
            })
        }))
    }

    /// The module that `import` means in a file of `folder`.
    pub fn find(&self, folder: &Path, import: &str) -> Option<PathBuf> {
        let path = self.0.iter().find_map(|resolver| resolver.resolve(folder, import).ok())?.into_path_buf();
        MODULE_EXTENSIONS.contains(&path.extension()?.to_str()?).then_some(path)
    }
}
