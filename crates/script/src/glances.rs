//! Makes a game's loops and functions call `Budget::glance` at every hundredth turn or entry.
//!
//! QuickJS lets us in only every 10,000 steps, and a step may be as dear as comparing two huge strings. The count is
//! a variable of each module, so the other ninety-nine cost a subtraction and a branch.

use crate::stateless::{Edit, Refusal};
use oxc::ast::AstKind;
use oxc::ast::ast::Statement;
use oxc::semantic::Semantic;
use oxc::span::{GetSpan, Span};

pub(crate) const TURNS_PER_GLANCE: i32 = 100;

const COUNT: &str = "__zonedb_turns";

pub(crate) fn insert(semantic: &Semantic, edits: &mut Vec<Edit>) -> Result<(), Refusal> {
    // The count begins undefined, which is not above 0 either.
    let turn = format!("--{COUNT}>0||({COUNT}=__zonedb_glance())");
    let first_in = |block: Span| vec![(block.start + 1, format!("{turn};"))];
    let before =
        |body: &Statement| vec![(body.span().start, format!("{{{turn};")), (body.span().end, "}".into())];
    let reserved = |span| Err((span, format!("`{COUNT}` is zonedb's own: choose another name")));
    for node in semantic.nodes().iter() {
        edits.extend(match node.kind() {
            AstKind::Program(program) => vec![(program.span.end, format!(";var {COUNT};"))],
            AstKind::Function(function) => {
                function.body.iter().flat_map(|body| first_in(body.span)).collect()
            }
            AstKind::ArrowFunctionExpression(arrow) => match arrow.get_expression() {
                Some(body) => vec![(body.span().start, format!("({turn},")), (body.span().end, ")".into())],
                None => first_in(arrow.body.span()),
            },
            AstKind::WhileStatement(repeat) => before(&repeat.body),
            AstKind::DoWhileStatement(repeat) => before(&repeat.body),
            AstKind::ForStatement(repeat) => before(&repeat.body),
            AstKind::ForInStatement(repeat) => before(&repeat.body),
            AstKind::ForOfStatement(repeat) => before(&repeat.body),
            // It outlives a call.
            AstKind::IdentifierReference(variable) if variable.name == COUNT => {
                return reserved(variable.span);
            }
            AstKind::BindingIdentifier(variable) if variable.name == COUNT => return reserved(variable.span),
            _ => continue,
        });
    }
    Ok(())
}
