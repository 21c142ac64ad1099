//! A game's JavaScript, as it is stored in the directory, with the way back to its TypeScript's lines.

mod phases;
mod stored;

pub use phases::{phase_of, with_phase};
pub use stored::with_edition;
pub(crate) use stored::{pack, unpack};

use crate::module::Module;
use crate::signatures::Signatures;
use crate::sources::{self, Links, Sources};
use crate::{callees, duplicates, stateless, strip};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use zonedb_model::logic::Edition;
use zonedb_model::schema::Game;

/// A game travels in the cluster's map, to every server.
const SOURCE_LIMIT_BYTES: usize = 1 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Program {
    pub entry: String,
    pub modules: BTreeMap<String, Module>,
    pub links: Links,
    pub edition: Edition,
}

/// What a game inherits from those that were published before it. It is stored after the [`Program`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    pub signatures: Signatures,
    /// The world has had a game from a version of zonedb that could misread a float constant's last digits.
    pub has_rounded_floats: bool,
}

/// A checksum of a game's own JavaScript. It is the same in every world, and in every phase.
pub fn code_checksum(game: &Game) -> Option<u32> {
    let (program, _) = unpack(&game.program).ok()?;
    let own = program.modules.iter().filter(|(name, _)| phases::is_games_own(name));
    Some(crc32fast::hash(&zonedb_model::codec::encode(&Vec::from_iter(own.map(|(_, it)| &it.code)))))
}

impl Program {
    pub fn build(sources: &Sources) -> Result<Self, String> {
        if sources.bytes() > SOURCE_LIMIT_BYTES + sources.wrapper_bytes {
            let advice = "keep data in tables, and import only the part of a package that the game uses";
            return Err(format!("a game's source may take {SOURCE_LIMIT_BYTES} bytes: {advice}"));
        }
        let mut modules = BTreeMap::new();
        for (name, text) in &sources.files {
            let module = strip::strip(name, text)?;
            duplicates::check(name, &module)?;
            crate::verdicts::check(name, &module)?;
            modules.insert(name.clone(), stateless::enforce(name, module)?);
        }
        Ok(Self {
            entry: sources.entry.clone(),
            modules,
            links: sources.links.clone(),
            edition: Edition::LATEST,
        })
    }

    pub fn resolve(&self, from: &str, import: &str) -> Option<String> {
        sources::resolve(&self.links, from, import, |name| self.modules.contains_key(name))
    }

    /// The innermost frame of a QuickJS stack trace that is the game's own, as `file.ts:line`.
    pub fn blame(&self, stack: &str) -> Option<String> {
        let (name, module, at) = stack.lines().find_map(|frame| self.place(frame))?;
        Some(format!("{name}:{}", module.source_line(at)))
    }

    /// What a trace's "not a function" is about, unless a built-in threw it.
    pub fn callees(&self, stack: &str) -> Option<String> {
        let (_, module, (line, column)) = self.place(stack.lines().next()?)?;
        let lines = module.code.split_inclusive('\n').take(line.checked_sub(1)? as usize);
        let offset = lines.map(str::len).sum::<usize>() as u32 + column.checked_sub(1)?;
        Some(callees::around(&module.code, offset).join(" or ")).filter(|names| !names.is_empty())
    }

    fn place<'a>(&self, frame: &'a str) -> Option<(&'a str, &Module, (u32, u32))> {
        let frame = frame.trim().trim_start_matches("at ").trim_end_matches(')');
        let mut parts = frame.rsplit('(').next()?.rsplitn(3, ':');
        let (column, line, name) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?, parts.next()?);
        Some((name, self.modules.get(name)?, (line, column)))
    }
}

/// A module and its imports as plain JavaScript, for code that runs outside a game's sandbox, such as its tests.
pub struct Bundle(Program);

impl Bundle {
    /// Strips the types. The error names the file and line.
    pub fn new(sources: &Sources) -> Result<Self, String> {
        let strip = |(name, text): (&String, &String)| Ok((name.clone(), strip::strip(name, text)?));
        let modules = sources.files.iter().map(strip).collect::<Result<_, String>>()?;
        Ok(Self(Program {
            entry: sources.entry.clone(),
            modules,
            links: sources.links.clone(),
            edition: Edition::LATEST,
        }))
    }

    /// The name of the module that `import` means in the module `from`.
    pub fn resolve(&self, from: &str, import: &str) -> Option<String> {
        self.0.resolve(from, import)
    }

    /// A module's JavaScript.
    pub fn code(&self, name: &str) -> Option<&str> {
        self.0.modules.get(name).map(|module| module.code.as_str())
    }

    /// The frames of a QuickJS stack trace that are in these modules, innermost first, each as `file.ts:line`.
    pub fn trace(&self, stack: &str) -> Vec<String> {
        stack.lines().filter_map(|frame| self.0.blame(frame)).collect()
    }
}
