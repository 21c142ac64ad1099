//! Makes a game's loops and functions call `Budget::glance` at every hundredth turn or entry.
//!
//! QuickJS lets us in only every 10,000 jumps, and a turn may be as dear as comparing two huge strings. The count is
//! a variable of each module, so the other ninety-nine cost a subtraction and a branch.

use crate::stateless::{Edit, Refusal, on_entry};
use oxc::ast::AstKind;
use oxc::semantic::Semantic;

pub(crate) const TURNS_PER_GLANCE: i32 = 100;

const COUNT: &str = "__zonedb_turns";

pub(crate) fn insert(semantic: &Semantic, edits: &mut Vec<Edit>) -> Result<(), Refusal> {
    // The count begins undefined, which is not above 0 either.
    let turn = format!("--{COUNT}>0||({COUNT}=__zonedb_glance())");
    for node in semantic.nodes().iter() {
        match node.kind() {
            AstKind::Program(program) => edits.push((program.span.end, format!(";var {COUNT};"))),
            AstKind::Function(_)
            | AstKind::ArrowFunctionExpression(_)
            | AstKind::WhileStatement(_)
            | AstKind::DoWhileStatement(_)
            | AstKind::ForStatement(_)
            | AstKind::ForInStatement(_)
            | AstKind::ForOfStatement(_) => on_entry(node.kind(), &turn, edits)?,
            _ => {}
        }
    }
    Ok(())
}
