//! Refuses a game whose query depends on the value of an argument or of the caller.
//!
//! A query's function runs once, with placeholders for its arguments. JavaScript gives an object no way to notice
//! that it is being tested or compared, so `if (args.admin)` would take its first branch for every client.
//! A publish therefore loads a second copy of the game, in which every such operand first goes through a check in
//! `js/probe.js`. That copy is then thrown away, so the checks cost a running game nothing.

use crate::budget::LOAD_STEPS;
use crate::engine::{Engine, Inspection};
use crate::module::Module;
use crate::program::Program;
use crate::sources::Sources;
use crate::strip;
use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::{AssignmentTarget, Expression, UnaryOperator};
use oxc::parser::Parser;
use oxc::semantic::{Scoping, SemanticBuilder};
use oxc::span::{GetSpan, SourceType, Span};
use zonedb_model::logic::Edition;

const CHECK: &str = "__zonedb_known";
/// The game has already loaded within `LOAD_STEPS`. The checks add steps, which must not be held against it.
const STEPS: i64 = 100 * LOAD_STEPS;

/// The error has the file and line at which a query looked at a placeholder.
pub(crate) fn check_queries(sources: &Sources) -> Result<(), String> {
    let instrument =
        |(name, text): (&String, &String)| Ok((name.clone(), instrument(strip::strip(name, text)?)));
    let modules = sources.files.iter().map(instrument).collect::<Result<_, String>>()?;
    let program = Program {
        entry: sources.entry.clone(),
        modules,
        links: sources.links.clone(),
        edition: Edition::LATEST,
    };
    let inspection = Inspection { prelude: include_str!("../js/probe.js"), ..Inspection::default() };
    Engine::start_with(program, Some(inspection), STEPS).map(drop)
}

fn instrument(mut module: Module) -> Module {
    let allocator = Allocator::default();
    let program = Parser::new(&allocator, &module.code, SourceType::mjs()).parse().program;
    let semantic = SemanticBuilder::new().with_build_nodes(true).build(&program).semantic;
    // Outer nodes come before inner ones, and the sort is stable, so insertions at one offset nest properly.
    let mut edits = Vec::new();
    for kind in semantic.nodes().iter().map(|node| node.kind()) {
        for Span { start, end, .. } in
            inspected(kind, semantic.scoping()).into_iter().flatten().map(GetSpan::span)
        {
            edits.extend([(start, format!("({CHECK}((")), (end, ")))".into())]);
        }
        // `a ||= b` tests `a`, which cannot be put inside a call. It is read once more beforehand.
        if let AstKind::AssignmentExpression(assignment) = kind
            && assignment.operator.is_logical()
            && is_plain(&assignment.left)
        {
            let target = assignment.left.span().source_text(&module.code);
            edits.push((assignment.span.start, format!("({CHECK}({target}),")));
            edits.push((assignment.span.end, ")".into()));
        }
    }
    edits.sort_by_key(|(offset, _)| *offset);
    edits.iter().rev().for_each(|(offset, text)| module.insert(*offset, text));
    module
}

/// The operands whose values a node looks at without calling any of their methods or getters.
fn inspected<'a>(kind: AstKind<'a>, scoping: &Scoping) -> [Option<&'a Expression<'a>>; 2] {
    let only = match kind {
        AstKind::BinaryExpression(it) if it.operator.is_equality() || it.operator.is_relational() => {
            return [Some(&it.left), Some(&it.right)];
        }
        AstKind::IfStatement(it) => Some(&it.test),
        AstKind::ConditionalExpression(it) => Some(&it.test),
        AstKind::WhileStatement(it) => Some(&it.test),
        AstKind::DoWhileStatement(it) => Some(&it.test),
        AstKind::ForStatement(it) => it.test.as_ref(),
        AstKind::ForInStatement(it) => Some(&it.right),
        AstKind::SwitchStatement(it) => Some(&it.discriminant),
        AstKind::SwitchCase(it) => it.test.as_ref(),
        AstKind::LogicalExpression(it) => Some(&it.left),
        AstKind::UnaryExpression(it) => match (it.operator, &it.argument) {
            // Only `typeof` may name a variable that does not exist, and that is never a placeholder.
            (UnaryOperator::Typeof, Expression::Identifier(name))
                if !scoping.has_binding(name.reference_id()) =>
            {
                None
            }
            (UnaryOperator::LogicalNot | UnaryOperator::Typeof, operand) => Some(operand),
            _ => None,
        },
        AstKind::ComputedMemberExpression(it) => Some(&it.object).filter(|object| can_stand_alone(object)),
        _ => None,
    };
    [only, None]
}

/// False for `super`, and for the `a?.b` of `a?.b[0]`, which must be able to skip what follows it.
fn can_stand_alone(object: &Expression) -> bool {
    match (object, object.as_member_expression()) {
        (Expression::Super(_), _) => false,
        (Expression::CallExpression(call), _) => !call.optional && can_stand_alone(&call.callee),
        (_, Some(member)) => !member.optional() && can_stand_alone(member.object()),
        _ => true,
    }
}

/// Whether evaluating an assignment's target twice has no effects.
fn is_plain(target: &AssignmentTarget) -> bool {
    fn is_path(expression: &Expression) -> bool {
        match expression {
            Expression::StaticMemberExpression(member) => is_path(&member.object),
            Expression::ComputedMemberExpression(member) => {
                is_path(&member.object) && is_path(&member.expression)
            }
            Expression::Identifier(_) | Expression::ThisExpression(_) => true,
            other => other.is_literal(),
        }
    }
    match target {
        AssignmentTarget::StaticMemberExpression(member) => is_path(&member.object),
        AssignmentTarget::ComputedMemberExpression(member) => {
            is_path(&member.object) && is_path(&member.expression)
        }
        _ => true,
    }
}
