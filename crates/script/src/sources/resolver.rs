//! Finds the file that an import means on the disk, as a bundler does.

use super::imports::Format;
use oxc_resolver::{ResolveOptions, Resolver};
use std::path::{Path, PathBuf};

/// The conditions of `exports`, and the other fields of `package.json`, that lead to one form of a package.
/// A game is neither Node nor a browser, so it meets no condition of theirs.
type Form = (&'static [&'static str], &'static [&'static str]);
const ES_MODULE: Form = (&["module", "import"], &["module", "main"]);
const COMMONJS: Form = (&["require"], &["main"]);
const MODULE_EXTENSIONS: [&str; 5] = ["ts", "js", "mjs", "cjs", "json"];

/// It caches what it reads, so it serves one reading of a game.
pub(super) struct DiskResolver(Resolver);

impl DiskResolver {
    pub fn new() -> Self {
        Self(Resolver::new(ResolveOptions::default()))
    }

    /// The module that `import` means in a file of `folder`, which prefers a package's form that has its own `format`.
    /// A file that `is_compiled` prefers JavaScript to TypeScript.
    pub fn find(&self, folder: &Path, import: &str, format: Format, is_compiled: bool) -> Option<PathBuf> {
        let texts = |texts: &[&str]| texts.iter().map(ToString::to_string).collect();
        let forms = if format == Format::CommonJs { [COMMONJS, ES_MODULE] } else { [ES_MODULE, COMMONJS] };
        let extensions = if is_compiled { [".js", ".json", ".ts"] } else { [".ts", ".js", ".json"] };
        let resolve = |(conditions, fields): Form| {
            let options = ResolveOptions {
                condition_names: texts(conditions),
                extensions: texts(&extensions),
                extension_alias: vec![(".js".into(), texts(&[".js", ".ts"]))],
                main_fields: texts(fields),
                node_path: false,
                ..ResolveOptions::default()
            };
            self.0.clone_with_options(options).resolve(folder, import).ok()
        };
        let path = forms.into_iter().find_map(resolve)?.into_path_buf();
        MODULE_EXTENSIONS.contains(&path.extension()?.to_str()?).then_some(path)
    }
}
