//! Keeps a game from having state outside its tables, which no replica would share and no undo restore.
//!
//! Freezing reaches objects, but not the variables that closures hide. So every scope with such variables
//! is made to report them when it is entered *while the game loads*: `js/sandbox.js` then freezes their
//! values, or refuses the game if a closure assigns to one. Scopes entered during a call die with it, and
//! pay only for the test of one global.

use crate::glances;
use crate::program::Module;
use crate::strip::locate;
use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::Statement;
use oxc::parser::Parser;
use oxc::semantic::{AstNode, ScopeId, Scoping, Semantic, SemanticBuilder};
use oxc::span::{GetSpan, SourceType, Span};
use std::collections::BTreeMap;

/// Text to insert at a byte of the JavaScript.
pub(crate) type Edit = (u32, String);
pub(crate) type Refusal = (Span, String);

pub(crate) fn enforce(name: &str, mut module: Module) -> Result<Module, String> {
    let place = |span: Span| format!("{name}:{}", module.source_line(locate(&module.code, span.start)));
    let allocator = Allocator::default();
    let program = Parser::new(&allocator, &module.code, SourceType::mjs()).parse().program;
    let semantic = SemanticBuilder::new().with_build_nodes(true).build(&program).semantic;

    let mut edits = Vec::new();
    check_syntax(&semantic, &mut edits)
        .and_then(|()| report_captures(&semantic, &place, &mut edits))
        .and_then(|()| glances::insert(&semantic, &mut edits))
        .map_err(|(span, reason)| format!("{}: {reason}", place(span)))?;
    edits.sort_by_key(|(offset, _)| *offset);
    edits.iter().rev().for_each(|(offset, text)| module.insert(*offset, text));
    Ok(module)
}

fn check_syntax(semantic: &Semantic, edits: &mut Vec<Edit>) -> Result<(), Refusal> {
    const WAITS: &str = "a transaction cannot wait: use ctx.send or ctx.setTimer, not async code";
    for node in semantic.nodes().iter() {
        let reason = match node.kind() {
            AstKind::Function(function) if function.r#async => WAITS,
            AstKind::ArrowFunctionExpression(function) if function.r#async => WAITS,
            AstKind::AwaitExpression(_) | AstKind::ImportExpression(_) => WAITS,
            AstKind::PrivateIdentifier(_) => "a #field cannot be frozen: use `private`",
            AstKind::BigIntLiteral(_) => "BigInt is not available: keys and integers are plain numbers",
            AstKind::WhileStatement(_) | AstKind::DoWhileStatement(_) | AstKind::ForStatement(_) => {
                // QuickJS notes its place at calls, so a loop that makes none would be blamed on an earlier line.
                let labels = semantic.nodes().ancestor_kinds(node.id());
                let labels = labels.take_while(|kind| matches!(kind, AstKind::LabeledStatement(_)));
                let span = labels.last().unwrap_or(node.kind()).span();
                edits.extend([(span.start, "{__zonedb_here();".into()), (span.end, "}".into())]);
                continue;
            }
            AstKind::ThisExpression(_) => {
                report_borrowed("this", semantic, node, edits);
                continue;
            }
            AstKind::IdentifierReference(variable) if variable.name == "arguments" => {
                report_borrowed("arguments", semantic, node, edits);
                continue;
            }
            AstKind::ThrowStatement(throw) => {
                // Only an `Error` knows where it was thrown.
                let span = throw.argument.span();
                edits.extend([(span.start, "__zonedb_thrown((".into()), (span.end, "))".into())]);
                continue;
            }
            _ => continue,
        };
        return Err((node.span(), reason.into()));
    }
    Ok(())
}

/// An arrow function also closes over `this` and `arguments`, which belong to no scope.
fn report_borrowed(name: &str, semantic: &Semantic, node: &AstNode, edits: &mut Vec<Edit>) {
    let outwards = semantic.nodes().ancestor_kinds(node.id());
    let arrows = outwards
        .take_while(|kind| !matches!(kind, AstKind::Function(_) | AstKind::Class(_)))
        .filter(|kind| matches!(kind, AstKind::ArrowFunctionExpression(_)));
    if let Some(Span { start, end, .. }) = arrows.last().map(|arrow| arrow.span()) {
        edits.extend([(start, format!("(__zonedb_keep?.({{ {name}: () => {name} }}),")), (end, ")".into())]);
    }
}

#[derive(Default)]
struct Captured<'a> {
    getters: String,
    /// One that a closure assigns to.
    assigned: Option<&'a str>,
}

fn report_captures(
    semantic: &Semantic,
    place: &dyn Fn(Span) -> String,
    edits: &mut Vec<Edit>,
) -> Result<(), Refusal> {
    let scoping = semantic.scoping();
    let mut scopes = BTreeMap::<ScopeId, Captured>::new();
    for symbol in scoping.symbol_ids().filter(|symbol| !scoping.symbol_flags(*symbol).is_import()) {
        let (scope, name) = (scoping.symbol_scope_id(symbol), scoping.symbol_name(symbol));
        let home = function_of(scoping, scope);
        let uses =
            || scoping.get_resolved_references(symbol).filter(|r| function_of(scoping, r.scope_id()) != home);
        let top_level = scope == scoping.root_scope_id();
        let assigned = uses().any(|reference| reference.is_write());
        if assigned && top_level {
            let reason = format!("`{name}` would keep its value between calls: keep state in a table");
            return Err((scoping.symbol_span(symbol), reason));
        }
        if top_level || uses().next().is_some() {
            let captured = scopes.entry(scope).or_default();
            let label = format!("{}: `{name}`", place(scoping.symbol_span(symbol)));
            captured.getters += &format!("{label:?}: () => {name},");
            captured.assigned = captured.assigned.or(assigned.then_some(name));
        }
    }
    for (scope, Captured { getters, assigned }) in scopes {
        let report = format!("__zonedb_keep?.({{{getters}}}, {:?})", assigned.unwrap_or_default());
        on_entry(semantic.nodes().kind(scoping.get_node_id(scope)), &report, edits)?;
    }
    Ok(())
}

fn function_of(scoping: &Scoping, scope: ScopeId) -> Option<ScopeId> {
    scoping.scope_ancestors(scope).find(|scope| scoping.scope_flags(*scope).is_function())
}

/// Has `report` evaluated whenever the scope is entered, or the loop turns.
pub(crate) fn on_entry(scope: AstKind, report: &str, edits: &mut Vec<Edit>) -> Result<(), Refusal> {
    let first_in = |block: Span| vec![(block.start + 1, format!("{report};"))];
    let before =
        |body: &Statement| vec![(body.span().start, format!("{{{report};")), (body.span().end, "}".into())];
    edits.extend(match scope {
        AstKind::Program(program) => vec![(program.span.end, format!(";{report};"))],
        AstKind::Function(function) => function.body.iter().flat_map(|body| first_in(body.span)).collect(),
        AstKind::ArrowFunctionExpression(arrow) => match arrow.get_expression() {
            Some(body) => vec![(body.span().start, format!("({report},")), (body.span().end, ")".into())],
            None => first_in(arrow.body.span()),
        },
        AstKind::BlockStatement(block) => first_in(block.span),
        AstKind::CatchClause(clause) => first_in(clause.body.span),
        AstKind::WhileStatement(repeat) => before(&repeat.body),
        AstKind::DoWhileStatement(repeat) => before(&repeat.body),
        AstKind::ForStatement(repeat) => before(&repeat.body),
        AstKind::ForInStatement(repeat) => before(&repeat.body),
        AstKind::ForOfStatement(repeat) => before(&repeat.body),
        // Its only variable is the class, which its methods lead to anyway.
        AstKind::Class(_) => Vec::new(),
        _ => return Err((scope.span(), "a closure uses a variable declared here: put both in { }".into())),
    });
    Ok(())
}
