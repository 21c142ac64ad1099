//! What a file imports, as far as it can be parsed.

use crate::strip;
use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::{CallExpression, Expression, ImportDeclarationSpecifier, Program, Statement};
use oxc::parser::{ParseOptions, Parser};
use oxc::semantic::SemanticBuilder;
use oxc::span::{GetSpan, SourceType, Span};
use oxc::syntax::module_record::{ExportImportName, ImportImportName};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Format {
    EsModule,
    /// JavaScript with no `import` and no `export`.
    CommonJs,
    Json,
}

/// A file's format, and what it imports or requires other than types.
pub(super) fn of(name: &str, text: &str) -> (Format, BTreeSet<String>) {
    if name.ends_with(".json") {
        return (Format::Json, BTreeSet::new());
    }
    let allocator = Allocator::default();
    let parsed = Parser::new(&allocator, text, strip::source_type(name)).parse();
    if !parsed.module_record.has_module_syntax && (name.ends_with(".js") || name.ends_with(".cjs")) {
        return (
            Format::CommonJs,
            required_by(&parsed.program).into_iter().map(|(import, _)| import).collect(),
        );
    }
    let requests = parsed.module_record.requested_modules.iter();
    let for_values = requests.filter(|(_, uses)| uses.iter().any(|it| !it.is_type));
    (Format::EsModule, for_values.map(|(import, _)| import.to_string()).collect())
}

/// What each `export * from` of a module's JavaScript names.
pub(crate) fn starred_by(code: &str) -> Vec<String> {
    let allocator = Allocator::default();
    let record = Parser::new(&allocator, code, SourceType::mjs()).parse().module_record;
    record
        .star_export_entries
        .iter()
        .filter_map(|it| Some(it.module_request.as_ref()?.name.to_string()))
        .collect()
}

/// What a CommonJS file may require after it has run.
pub(super) fn required_in_functions(text: &str) -> BTreeSet<String> {
    let allocator = Allocator::default();
    let program = Parser::new(&allocator, text, SourceType::mjs()).parse().program;
    required_by(&program).into_iter().filter_map(|(import, is_nested)| is_nested.then_some(import)).collect()
}

/// Each `require` of a constant, and whether it is inside a function or a class.
fn required_by(program: &Program) -> Vec<(String, bool)> {
    let semantic = SemanticBuilder::new().with_build_nodes(true).build(program).semantic;
    let required = |kind: AstKind| {
        constant_in(kind.as_call_expression().filter(|call| call.callee.is_specific_id("require"))?)
    };
    let nodes = semantic.nodes();
    let is_nested = |id| nodes.ancestor_kinds(id).any(|it| it.is_function_like() || it.as_class().is_some());
    nodes.iter().filter_map(|node| Some((required(node.kind())?, is_nested(node.id())))).collect()
}

fn constant_in(call: &CallExpression) -> Option<String> {
    match call.arguments.first()?.as_expression()? {
        Expression::StringLiteral(import) => Some(import.value.to_string()),
        Expression::TemplateLiteral(import) => Some(import.single_quasi()?.to_string()),
        _ => None,
    }
}

/// How a CommonJS file asks about its surroundings.
#[derive(Default)]
pub(super) struct Probes {
    /// The constants that it gives to `require.resolve` or `module.require`.
    pub names: BTreeSet<String>,
    /// The variables whose `typeof` it takes, and the members of `module` or its parent that it uses as conditions.
    pub tested: BTreeSet<String>,
    /// One `try` requires both Node's `path` and a computed name, so the lack of the first would hide the second.
    pub tries_to_build_a_name: bool,
}

pub(super) fn probes(text: &str) -> Probes {
    let (allocator, mut probes) = (Allocator::default(), Probes::default());
    let options = ParseOptions { preserve_parens: false, ..ParseOptions::default() };
    let program = Parser::new(&allocator, text, SourceType::mjs()).with_options(options).parse().program;
    let semantic = SemanticBuilder::new().with_build_nodes(true).build(&program).semantic;
    let [mut with_path, mut with_computed] = [const { BTreeSet::new() }; 2];
    for node in semantic.nodes().iter() {
        match (node.kind(), semantic.nodes().parent_kind(node.id())) {
            (AstKind::CallExpression(call), _) if call.callee.is_specific_id("require") => {
                let tries = semantic.nodes().ancestor_kinds(node.id()).filter_map(|it| it.as_try_statement());
                let nearest = tries.map(|it| it.block.span).find(|it| it.contains_inclusive(call.span));
                match constant_in(call).as_deref() {
                    Some("path" | "node:path") => with_path.extend(nearest),
                    Some(_) => {}
                    None => with_computed.extend(nearest),
                }
            }
            (AstKind::CallExpression(call), _)
                if call.callee.is_specific_member_access("require", "resolve")
                    || call.callee.is_specific_member_access("module", "require") =>
            {
                probes.names.extend(constant_in(call));
            }
            (AstKind::IdentifierReference(variable), AstKind::UnaryExpression(it))
                if it.operator.is_typeof() =>
            {
                probes.tested.insert(variable.name.to_string());
            }
            (
                AstKind::StaticMemberExpression(member),
                AstKind::UnaryExpression(_)
                | AstKind::LogicalExpression(_)
                | AstKind::ConditionalExpression(_)
                | AstKind::IfStatement(_),
            ) if member.object.is_specific_id("module")
                || member.object.is_specific_member_access("module", "parent") =>
            {
                probes.tested.insert(format!(".{}", member.property.name));
            }
            _ => {}
        }
    }
    Probes { tries_to_build_a_name: !with_path.is_disjoint(&with_computed), ..probes }
}

/// Something that an ES module takes from another module.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Taken {
    Name(String),
    /// By `import * as` or `export * as`.
    Namespace,
    /// By `export * from`.
    EveryName,
}

/// What an ES module takes by each of its imports, once its types are gone.
pub(super) fn taken_by(name: &str, text: &str) -> BTreeMap<String, Vec<Taken>> {
    let (allocator, code) = (Allocator::default(), strip::to_javascript(name, text).unwrap_or_default());
    let record = Parser::new(&allocator, &code, strip::source_type(name)).parse().module_record;
    let imported = record.import_entries.iter().filter_map(|entry| match &entry.import_name {
        ImportImportName::Name(binding) => {
            Some((&entry.module_request, Taken::Name(binding.name.to_string())))
        }
        ImportImportName::NamespaceObject => Some((&entry.module_request, Taken::Namespace)),
        ImportImportName::Default(_) => None,
    });
    let exports = record.indirect_export_entries.iter().chain(&record.star_export_entries);
    let passed_on = exports.filter_map(|entry| {
        let taken = match &entry.import_name {
            ExportImportName::Name(binding) => Taken::Name(binding.name.to_string()),
            ExportImportName::All => Taken::Namespace,
            ExportImportName::AllButDefault => Taken::EveryName,
            ExportImportName::Null => return None,
        };
        Some((entry.module_request.as_ref()?, taken))
    });
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for (import, taken) in imported.chain(passed_on) {
        all.entry(import.name.to_string()).or_default().push(taken);
    }
    all
}

/// Turns `* as name` into `{ export as name }` in the imports that `is_chosen` accepts. Lines stay where they were.
pub(super) fn replace_namespaces(
    name: &str,
    text: &str,
    export: &str,
    is_chosen: impl Fn(&str) -> bool,
) -> String {
    let allocator = Allocator::default();
    let program = Parser::new(&allocator, text, strip::source_type(name)).parse().program;
    let mut replaced = text.to_owned();
    for statement in program.body.iter().rev() {
        let (keyword, whole, binding) = match statement {
            Statement::ImportDeclaration(import)
                if is_chosen(&import.source.value)
                    && let Some(ImportDeclarationSpecifier::ImportNamespaceSpecifier(all)) =
                        import.specifiers.as_ref().and_then(|specifiers| specifiers.last()) =>
            {
                ("", all.span, all.local.span)
            }
            Statement::ExportAllDeclaration(all)
                if is_chosen(&all.source.value)
                    && all.export_kind.is_value()
                    && let Some(binding) = &all.exported =>
            {
                ("export", Span::new(all.span.start, binding.span().end), binding.span())
            }
            _ => continue,
        };
        let breaks: String = text[whole].matches('\n').collect();
        let clause = format!("{keyword}{{ {export} as {} {breaks}}}", &text[binding]);
        replaced.replace_range(whole.start as usize..whole.end as usize, &clause);
    }
    replaced
}
