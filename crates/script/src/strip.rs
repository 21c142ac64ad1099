//! TypeScript to JavaScript. Types are dropped, not checked: that is the editor's job.

use crate::program::{Mark, Module};
use oxc::allocator::Allocator;
use oxc::codegen::{Codegen, CodegenOptions};
use oxc::diagnostics::Diagnostics;
use oxc::parser::Parser;
use oxc::semantic::SemanticBuilder;
use oxc::span::SourceType;
use oxc::transformer::{TransformOptions, Transformer};
use std::path::Path;

/// One file as a browser can run it.
pub fn to_javascript(name: &str, text: &str) -> Result<String, String> {
    Ok(strip(name, text)?.code)
}

pub(crate) fn strip(name: &str, text: &str) -> Result<Module, String> {
    let allocator = Allocator::default();
    let parsed = Parser::new(&allocator, text, SourceType::ts().with_module(true)).parse();
    report(name, text, &parsed.diagnostics)?;
    let mut program = parsed.program;

    let analysed = SemanticBuilder::new_compiler().with_enum_eval(true).build(&program);
    report(name, text, &analysed.diagnostics)?;
    let scoping = analysed.semantic.into_scoping();
    let transformer = Transformer::new(&allocator, Path::new(name), &TransformOptions::default());
    report(name, text, &transformer.build_with_scoping(scoping, &mut program).diagnostics)?;

    let options = CodegenOptions { source_map_path: Some(name.into()), ..CodegenOptions::default() };
    let printed = Codegen::new().with_options(options).build(&program);
    let marks = printed.map.iter().flat_map(|map| map.get_tokens()).map(|token| Mark {
        at: (token.get_dst_line() + 1, token.get_dst_col() + 1),
        source_line: token.get_src_line() + 1,
    });
    let mut marks: Vec<_> = marks.collect();
    marks.dedup_by_key(|mark| mark.source_line);
    Ok(Module { code: printed.code, marks })
}

/// What a file imports, as far as it can be parsed.
pub(crate) fn imports(text: &str) -> Vec<String> {
    let allocator = Allocator::default();
    let parsed = Parser::new(&allocator, text, SourceType::ts().with_module(true)).parse();
    parsed.module_record.requested_modules.keys().map(ToString::to_string).collect()
}

/// The line and column of a byte, both from 1.
pub(crate) fn locate(text: &str, offset: u32) -> (u32, u32) {
    let before = &text[..text.floor_char_boundary(offset as usize)];
    let line = before.rsplit('\n').next().unwrap_or_default();
    (before.matches('\n').count() as u32 + 1, line.chars().count() as u32 + 1)
}

fn report(name: &str, text: &str, diagnostics: &Diagnostics) -> Result<(), String> {
    let Some(error) = diagnostics.errors().next() else { return Ok(()) };
    let (line, _) = locate(text, error.labels.iter().map(|label| label.offset()).max().unwrap_or(0));
    let source = text.lines().nth(line as usize - 1).unwrap_or_default().trim();
    let help = error.help.as_ref().map(|help| format!(". {help}")).unwrap_or_default();
    Err(format!("{name}:{line}: {}{help}\n    {source}", error.message))
}
