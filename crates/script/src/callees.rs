//! Names what was "not a function", which QuickJS does not.
//!
//! All that it gives is the last place that it noted, which is at the callee or somewhere in the arguments. So in
//! `f(g(x))` either call may be at fault, and both are named. Nothing is done until a call has failed.

use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::Expression;
use oxc::parser::Parser;
use oxc::semantic::SemanticBuilder;
use oxc::span::{GetSpan, SourceType, Span};

const NAME_LIMIT_BYTES: usize = 40;

/// The callees of the calls that are under way at a byte of the JavaScript, innermost first.
pub(crate) fn around(code: &str, offset: u32) -> Vec<String> {
    let allocator = Allocator::default();
    let program = Parser::new(&allocator, code, SourceType::mjs()).parse().program;
    let semantic = SemanticBuilder::new().with_build_nodes(true).build(&program).semantic;
    let is_here = |span: Span| (span.start..span.end).contains(&offset);
    let mut names = Vec::new();
    // Outer nodes come before inner ones.
    for node in semantic.nodes().iter().filter(|node| is_here(node.span())) {
        match node.kind() {
            AstKind::Function(_) | AstKind::ArrowFunctionExpression(_) if node.span().start < offset => {
                names.clear()
            }
            AstKind::CallExpression(call) => names.extend(name(&call.callee, code, offset)),
            AstKind::NewExpression(call) => names.extend(name(&call.callee, code, offset)),
            _ => {}
        }
    }
    names.reverse();
    names
}

/// `None` for a call that has not been reached, or is one of ours.
fn name(callee: &Expression, code: &str, offset: u32) -> Option<String> {
    let text = callee.span().source_text(code);
    let is_plain = text.len() <= NAME_LIMIT_BYTES && !text.contains(['\n', ' ']);
    match callee {
        Expression::StaticMemberExpression(member)
            if offset < member.property.span.start && text.contains('(') =>
        {
            None
        }
        Expression::StaticMemberExpression(member) if !is_plain => {
            Some(format!("`.{}`", member.property.name))
        }
        _ => (is_plain && !text.starts_with("__zonedb_")).then(|| format!("`{text}`")),
    }
}
