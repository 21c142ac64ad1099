//! TypeScript to JavaScript. Types are dropped, not checked: that is the editor's job.

use crate::module::{Mark, Module, locate};
use crate::typescript;
use oxc::allocator::Allocator;
use oxc::codegen::{Codegen, CodegenOptions};
use oxc::diagnostics::OxcDiagnostic;
use oxc::parser::Parser;
use oxc::semantic::SemanticBuilder;
use oxc::span::SourceType;
use oxc::transformer::{TransformOptions, Transformer};
use std::path::Path;

#[derive(Clone, Copy, PartialEq)]
enum Pass {
    /// Nothing is refused but errors, since a page is compiled as it is served, when nobody can mend it.
    Page,
    Game,
    /// The second pass over a game's file, after [`typescript::protected`].
    ProtectedGame,
}

/// One file as a browser can run it.
pub fn to_javascript(name: &str, text: &str) -> Result<String, String> {
    Ok(translate(name, text, Pass::Page)?.code)
}

pub(crate) fn strip(name: &str, text: &str) -> Result<Module, String> {
    translate(name, text, Pass::Game)
}

fn translate(name: &str, text: &str, pass: Pass) -> Result<Module, String> {
    if name.ends_with(".json") {
        return json_module(name, text);
    }
    let allocator = Allocator::default();
    let parsed = Parser::new(&allocator, text, source_type(name)).parse();
    report(name, text, parsed.diagnostics.errors().next())?;
    let mut program = parsed.program;

    let analysed =
        SemanticBuilder::new_compiler().with_build_nodes(true).with_enum_eval(true).build(&program);
    if pass != Pass::ProtectedGame {
        report(name, text, analysed.diagnostics.errors().next())?;
    }
    if pass == Pass::Game {
        report(name, text, typescript::unsupported(&analysed.semantic).as_ref())?;
        if let Some(protected) = typescript::protected(&analysed.semantic) {
            return translate(name, &protected, Pass::ProtectedGame);
        }
    }
    let scoping = analysed.semantic.into_scoping();
    let transformer = Transformer::new(&allocator, Path::new(name), &TransformOptions::default());
    // Its warnings count too, since each says that the output differs from what TypeScript defines.
    let said = transformer.build_with_scoping(scoping, &mut program).diagnostics;
    report(name, text, if pass == Pass::Page { said.errors().next() } else { said.iter().next() })?;

    let options = CodegenOptions { source_map_path: Some(name.into()), ..CodegenOptions::default() };
    let printed = Codegen::new().with_options(options).build(&program);
    let marks = printed.map.iter().flat_map(|map| map.get_tokens()).map(|token| Mark {
        at: (token.get_dst_line() + 1, token.get_dst_col() + 1),
        source_line: token.get_src_line() + 1,
    });
    let mut marks: Vec<_> = marks.collect();
    marks.dedup_by_key(|mark| mark.source_line);
    Ok(Module { code: printed.code.replace(typescript::PLACEHOLDER, ""), marks })
}

pub(crate) fn source_type(name: &str) -> SourceType {
    let is_javascript = [".js", ".mjs", ".cjs"].iter().any(|extension| name.ends_with(extension));
    if is_javascript { SourceType::mjs() } else { SourceType::ts().with_module(true) }
}

/// A module whose default export is the file's value.
fn json_module(name: &str, text: &str) -> Result<Module, String> {
    serde_json::from_str::<serde::de::IgnoredAny>(text)
        .map_err(|error| format!("{name}:{}: this is not valid JSON: {error}", error.line()))?;
    let literal = serde_json::Value::from(text);
    let code = format!("const value = JSON.parse({literal}); export {{ value as default }};\n");
    Ok(Module { code, marks: Vec::new() })
}

fn report(name: &str, text: &str, error: Option<&OxcDiagnostic>) -> Result<(), String> {
    let Some(error) = error else { return Ok(()) };
    let (line, _) = locate(text, error.labels.iter().map(|label| label.offset()).max().unwrap_or(0));
    let source = text.lines().nth(line as usize - 1).unwrap_or_default().trim();
    let help = error.help.as_ref().map(|help| format!(". {help}")).unwrap_or_default();
    Err(format!("{name}:{line}: {}{help}\n    {source}", error.message))
}
