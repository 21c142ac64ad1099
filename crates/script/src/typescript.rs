//! Finds the code that the compiler or QuickJS would turn into something else than the language defines, with no warning.

use oxc::ast::AstKind;
use oxc::ast::ast::{TSEnumDeclaration, TSEnumMember};
use oxc::diagnostics::OxcDiagnostic;
use oxc::semantic::{Reference, Semantic, SymbolFlags, SymbolId};
use oxc::span::{GetSpan, Span};

/// It keeps the printer from escaping `</script` in a template's raw text, and must be removed from the output.
pub(crate) const PLACEHOLDER: &str = "__zonedb_placeholder";

pub(crate) fn unsupported(semantic: &Semantic) -> Option<OxcDiagnostic> {
    let mut enums = semantic.nodes().iter().filter_map(|node| node.kind().as_ts_enum_declaration());
    let judge = |symbol| second_block(semantic, symbol).or_else(|| changing_parameter(semantic, symbol));
    semantic
        .scoping()
        .symbol_ids()
        .find_map(judge)
        .or_else(|| enums.find_map(|declared| member_with_its_enums_name(semantic, declared)))
}

/// The blocks of a namespace would not see each other's exports.
fn second_block(semantic: &Semantic, symbol: SymbolId) -> Option<OxcDiagnostic> {
    let has_values = |flags: SymbolFlags| {
        flags.contains(SymbolFlags::ValueModule) && !flags.contains(SymbolFlags::Ambient)
    };
    let blocks = semantic.scoping().symbol_redeclarations(symbol).iter();
    let second = blocks.filter(|block| has_values(block.flags)).nth(1)?;
    let name = semantic.scoping().symbol_name(symbol);
    let error = OxcDiagnostic::error(format!("the namespace `{name}` has a second block with values"));
    Some(error.with_help("Put them in one block, or in a file of their own").with_label(second.span))
}

/// QuickJS gives a function's defaults and its body each a copy of a parameter.
fn changing_parameter(semantic: &Semantic, symbol: SymbolId) -> Option<OxcDiagnostic> {
    let (scoping, nodes) = (semantic.scoping(), semantic.nodes());
    let function = scoping.get_node_id(scoping.symbol_scope_id(symbol));
    let parameters = match nodes.kind(function) {
        AstKind::Function(it) => it.params.span,
        AstKind::ArrowFunctionExpression(it) => it.params.span,
        _ => return None,
    };
    let uses = || scoping.get_resolved_references(symbol).filter(|it| it.is_value());
    let is_in_default = |it: &Reference| parameters.contains_inclusive(nodes.kind(it.node_id()).span());
    let is_in_closure = |it: &Reference| {
        let mut around = nodes.ancestor_ids(it.node_id()).take_while(|id| *id != function);
        around.any(|id| nodes.kind(id).is_function_like() || nodes.kind(id).as_class().is_some())
    };
    let is_property = matches!(semantic.symbol_declaration(symbol).kind(), AstKind::FormalParameter(it) if it.has_modifier());
    let misses_a_write = uses().any(|it| it.is_write() && is_in_default(it))
        && (is_property || !uses().all(is_in_default))
        || uses().any(|it| it.is_write() && !is_in_default(it))
            && uses().any(|it| is_in_default(it) && is_in_closure(it));
    (misses_a_write && parameters.contains_inclusive(scoping.symbol_span(symbol))).then(|| {
        let name = scoping.symbol_name(symbol);
        OxcDiagnostic::error(format!(
            "the parameter `{name}` cannot change, since both a default and the body use it"
        ))
        .with_help("Work the default out in the body")
        .with_label(scoping.symbol_span(symbol))
    })
}

/// The initializers of an enum's members whose values the compiler cannot work out.
fn computed_values(semantic: &Semantic, declared: &TSEnumDeclaration) -> Vec<Span> {
    let scoping = semantic.scoping();
    let is_computed = |member: &&TSEnumMember| {
        let symbol = scoping.get_binding(declared.body.scope_id(), member.id.static_name().as_str().into());
        symbol.and_then(|symbol| scoping.get_enum_member_value(symbol)).is_none()
    };
    let computed = declared.body.members.iter().filter(is_computed);
    computed.filter_map(|member| Some(member.initializer.as_ref()?.span())).collect()
}

/// A computed value would take that name for the enum itself.
fn member_with_its_enums_name(semantic: &Semantic, declared: &TSEnumDeclaration) -> Option<OxcDiagnostic> {
    let member =
        declared.body.members.iter().find(|it| it.id.static_name().as_str() == declared.id.name.as_str())?;
    computed_values(semantic, declared).first()?;
    let error = OxcDiagnostic::error("a member cannot have its enum's name if any value is computed");
    Some(error.with_help("Rename it, or use an object").with_label(member.span))
}

/// The source with what must be inserted for the compiler to keep its meaning, if anything must.
pub(crate) fn protected(semantic: &Semantic) -> Option<String> {
    // The compiler takes a computed value for a number, and so would add a string to the enum's names.
    const NUMBER_ONLY: &str = "((value) => { if (typeof value === 'number') return value; \
        throw new TypeError('a string in an enum cannot be made from a variable. Write it out, or use an object'); })(";
    let (text, mut edits) = (semantic.source_text(), Vec::new());
    for node in semantic.nodes().iter() {
        match node.kind() {
            AstKind::TSEnumDeclaration(declared) if !declared.declare => {
                for value in computed_values(semantic, declared) {
                    edits.extend([(value.start as usize, NUMBER_ONLY), (value.end as usize, ")")]);
                }
            }
            AstKind::TaggedTemplateExpression(tagged) => {
                for span in tagged.quasi.quasis.iter().map(|part| part.span) {
                    let slashes = text[span].match_indices("</").map(|(at, _)| span.start as usize + at + 1);
                    edits.extend(slashes.map(|at| (at, PLACEHOLDER)));
                }
            }
            _ => {}
        }
    }
    edits.sort_by_key(|(at, _)| *at);
    let (mut protected, mut copied) = (String::new(), 0);
    for (at, inserted) in &edits {
        protected.extend([&text[std::mem::replace(&mut copied, *at)..*at], inserted]);
    }
    (!edits.is_empty()).then(|| protected + &text[copied..])
}
