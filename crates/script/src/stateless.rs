//! Keeps a game from having state outside its tables, which no replica would share and no undo restore.
//!
//! Freezing reaches objects, but not the variables that closures hide. So every scope with such variables
//! is made to report them when it is entered *while the game loads*: `js/sandbox.js` then freezes their
//! values, or refuses the game if a closure assigns to one. Scopes entered during a call die with it, and
//! pay only for the test of one global.
//!
//! A closure here is any code that can run after the code around it has returned: a function, or the initializer
//! of an instance's field. It may also hold what no variable names, such as `this`, its class, or the object by
//! which `super` is found. Those are reported too.

use crate::glances;
use crate::module::{Module, locate};
use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::{AssignmentTarget, BindingPattern, Expression, Statement};
use oxc::parser::Parser;
use oxc::semantic::{AstNode, NodeId, ScopeId, Semantic, SemanticBuilder};
use oxc::span::{GetSpan, SourceType, Span};
use std::collections::{BTreeMap, BTreeSet};

/// The names of the globals and variables that are added to a game's code begin with this.
const RESERVED: &str = "__zonedb_";

/// Text to insert at a byte of the JavaScript.
pub(crate) type Edit = (u32, String);
pub(crate) type Refusal = (Span, String);

/// A function's text without the files and lines that [`enforce`] has put before the names of its captured variables.
pub(crate) fn without_places(text: &str) -> String {
    fn without_last_place(part: &str) -> Option<&str> {
        let (file, line) = part.strip_suffix(": `")?.rsplit_once(':')?;
        line.parse::<u32>().ok().and(file.rsplit_once('"')).map(|(before, _)| before)
    }
    text.split_inclusive(": `").map(|part| without_last_place(part).unwrap_or(part)).collect()
}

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
    keep_names(&semantic, &mut edits);
    edits.sort_by_key(|(offset, _)| *offset);
    edits.iter().rev().for_each(|(offset, text)| module.insert(*offset, text));
    Ok(module)
}

fn check_syntax(semantic: &Semantic, edits: &mut Vec<Edit>) -> Result<(), Refusal> {
    const WAITS: &str = "a transaction cannot wait: use ctx.send or ctx.setTimer, not async code";
    const OURS: &str = "a name that begins with `__zonedb_` is zonedb's own: choose another";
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
            AstKind::Super(_) => {
                report_borrowed("this", semantic, node, edits);
                report_home_object(semantic, node, edits);
                continue;
            }
            AstKind::NewTarget(_) => {
                report_borrowed("new.target", semantic, node, edits);
                continue;
            }
            AstKind::ImportMeta(_) => {
                let end = semantic.source_text().len() as u32;
                edits.push((end, r#";__zonedb_keep?.({ "import.meta": () => import.meta });"#.into()));
                continue;
            }
            AstKind::Class(class) => {
                // A method can be kept without its class, and still reach it by name or by `super`.
                let report = r#"static { __zonedb_keep?.({ "a class": () => this }); }"#;
                edits.push((class.body.span.start + 1, report.into()));
                continue;
            }
            AstKind::IdentifierReference(variable) if variable.name.starts_with(RESERVED) => OURS,
            AstKind::BindingIdentifier(variable) if variable.name.starts_with(RESERVED) => OURS,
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

/// An arrow function also closes over `this`, `arguments` and `new.target`, which belong to no scope.
fn report_borrowed(name: &str, semantic: &Semantic, node: &AstNode, edits: &mut Vec<Edit>) {
    let outwards = semantic.nodes().ancestor_kinds(node.id());
    let arrows = outwards
        .take_while(|kind| !binds_this(kind, node.span()))
        .filter(|kind| matches!(kind, AstKind::ArrowFunctionExpression(_)));
    if let Some(arrow) = arrows.last() {
        before(arrow.span(), &format!("__zonedb_keep?.({{ {name:?}: () => {name} }})"), edits);
    }
}

/// A method that uses `super` holds the object literal that it was written in. A class reports itself.
fn report_home_object(semantic: &Semantic, node: &AstNode, edits: &mut Vec<Edit>) {
    let outwards = semantic.nodes().ancestor_kinds(node.id());
    let home = outwards
        .skip_while(|kind| !binds_this(kind, node.span()))
        .find(|kind| matches!(kind, AstKind::ObjectExpression(_) | AstKind::Class(_)));
    if let Some(AstKind::ObjectExpression(object)) = home {
        edits.extend([(object.span.start, "__zonedb_home(".into()), (object.span.end, ")".into())]);
    }
}

/// Whether `outer` gives the code at `inner` its `this`. A class's `extends` clause and computed keys use that around it.
fn binds_this(outer: &AstKind, inner: Span) -> bool {
    let is_in =
        |value: &Option<Expression>| value.as_ref().is_some_and(|it| it.span().contains_inclusive(inner));
    match outer {
        AstKind::Function(_) | AstKind::StaticBlock(_) => true,
        AstKind::PropertyDefinition(field) => is_in(&field.value),
        AstKind::AccessorProperty(field) => is_in(&field.value),
        _ => false,
    }
}

/// Has `report` evaluated before an expression is.
fn before(expression: Span, report: &str, edits: &mut Vec<Edit>) {
    edits.extend([(expression.start, format!("({report},")), (expression.end, ")".into())]);
}

/// A function takes its name from what it is assigned to, unless an edit has put it inside another expression.
fn keep_names(semantic: &Semantic, edits: &mut Vec<Edit>) {
    let wrapped =
        BTreeSet::from_iter(edits.iter().filter(|(_, text)| text.starts_with('(')).map(|(at, _)| *at));
    let mut outermost = Vec::new();
    for node in semantic.nodes().iter() {
        let bound = |pattern: &BindingPattern| pattern.get_identifier_name().map(|it| it.to_string());
        let assigned = |target: &AssignmentTarget| match target {
            AssignmentTarget::AssignmentTargetIdentifier(variable) => Some(variable.name.to_string()),
            _ => None,
        };
        let (name, value) = match node.kind() {
            AstKind::VariableDeclarator(it) => (bound(&it.id), it.init.as_ref()),
            AstKind::FormalParameter(it) => (bound(&it.pattern), it.initializer.as_deref()),
            AstKind::AssignmentPattern(it) => (bound(&it.left), Some(&it.right)),
            AstKind::PropertyDefinition(it) => (it.key.static_name().map(String::from), it.value.as_ref()),
            AstKind::ObjectProperty(it) => (it.key.static_name().map(String::from), Some(&it.value)),
            AstKind::AssignmentExpression(it) => (assigned(&it.left), Some(&it.right)),
            AstKind::AssignmentTargetWithDefault(it) => (assigned(&it.binding), Some(&it.init)),
            AstKind::AssignmentTargetPropertyIdentifier(it) => {
                (Some(it.binding.name.to_string()), it.init.as_ref())
            }
            _ => continue,
        };
        if let (Some(name), Some(value)) = (name, value)
            && value.is_anonymous_function_definition()
            && wrapped.contains(&value.span().start)
        {
            let name = serde_json::Value::from(name);
            // A class may have a static member of that name.
            let naming = format!(
                "((f) => f.name !== '' ? f : ({{}}).constructor.defineProperty(f, 'name', {{ value: {name} }}))("
            );
            outermost.push((value.span().start, naming));
            outermost.push((value.span().end, ")".into()));
        }
    }
    edits.splice(..0, outermost);
}

#[derive(Default)]
struct Captured<'a> {
    getters: String,
    /// One that a closure assigns to.
    assigned: Option<&'a str>,
    /// The closures that are made ahead of the scope's body, which may then never be entered.
    early: BTreeSet<Span>,
}

fn report_captures(
    semantic: &Semantic,
    place: &dyn Fn(Span) -> String,
    edits: &mut Vec<Edit>,
) -> Result<(), Refusal> {
    let scoping = semantic.scoping();
    let mut scopes = BTreeMap::<ScopeId, Captured>::new();
    for symbol in scoping.symbol_ids() {
        let (scope, name) = (scoping.symbol_scope_id(symbol), scoping.symbol_name(symbol));
        let scope_node = scoping.get_node_id(scope);
        let home = if scoping.scope_flags(scope).is_function() {
            Some(scope_node)
        } else {
            closure_around(semantic, scope_node)
        };
        let uses = || {
            scoping.get_resolved_references(symbol).filter(|r| closure_around(semantic, r.node_id()) != home)
        };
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
            captured.early.extend(uses().filter_map(|r| early_closure(semantic, scope_node, r.node_id())));
        }
    }
    for (scope, Captured { getters, assigned, early }) in scopes {
        let report = format!("__zonedb_keep?.({{{getters}}}, {:?})", assigned.unwrap_or_default());
        on_entry(semantic.nodes().kind(scoping.get_node_id(scope)), &report, edits)?;
        early.into_iter().for_each(|closure| before(closure, &report, edits));
    }
    Ok(())
}

/// The innermost function or instance field whose code includes `node`.
fn closure_around(semantic: &Semantic, node: NodeId) -> Option<NodeId> {
    let span = semantic.nodes().kind(node).span();
    let is_in =
        |value: &Option<Expression>| value.as_ref().is_some_and(|it| it.span().contains_inclusive(span));
    semantic.nodes().ancestor_ids(node).find(|id| match semantic.nodes().kind(*id) {
        AstKind::Function(_) | AstKind::ArrowFunctionExpression(_) => true,
        AstKind::PropertyDefinition(field) => !field.r#static && is_in(&field.value),
        AstKind::AccessorProperty(field) => !field.r#static && is_in(&field.value),
        _ => false,
    })
}

/// If `node` is in the parameters of `scope`, or in the head of its loop: the expression that makes its closure.
fn early_closure(semantic: &Semantic, scope: NodeId, node: NodeId) -> Option<Span> {
    let nodes = semantic.nodes();
    let body = match nodes.kind(scope) {
        AstKind::Function(function) => function.body.as_ref()?.span,
        AstKind::ArrowFunctionExpression(arrow) => arrow.body.span(),
        AstKind::CatchClause(clause) => clause.body.span,
        AstKind::ForStatement(repeat) => repeat.body.span(),
        AstKind::ForInStatement(repeat) => repeat.body.span(),
        AstKind::ForOfStatement(repeat) => repeat.body.span(),
        _ => return None,
    };
    let outwards = nodes.ancestor_ids(node).take_while(|id| *id != scope).map(|id| nodes.kind(id));
    let makers = outwards.filter(|kind| {
        matches!(
            kind,
            AstKind::Function(_)
                | AstKind::ArrowFunctionExpression(_)
                | AstKind::Class(_)
                | AstKind::ObjectExpression(_)
        )
    });
    makers.last().map(|maker| maker.span()).filter(|maker| maker.end <= body.start)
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
        // Its only variable is the class, which reports itself.
        AstKind::Class(_) => Vec::new(),
        _ => return Err((scope.span(), "a closure uses a variable declared here: put both in { }".into())),
    });
    Ok(())
}
