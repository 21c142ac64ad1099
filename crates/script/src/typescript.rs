//! Finds the TypeScript that the compiler would turn into something else than the language defines, with no warning.

use oxc::ast::AstKind;
use oxc::ast::ast::{BinaryOperator, Expression, TSEnumDeclaration};
use oxc::diagnostics::OxcDiagnostic;
use oxc::semantic::{Semantic, SymbolFlags, SymbolId};
use zonedb_model::FastSet;

pub(crate) fn unsupported(semantic: &Semantic) -> Option<OxcDiagnostic> {
    let mut enums = semantic.nodes().iter().filter_map(|node| node.kind().as_ts_enum_declaration());
    let namespace = semantic.scoping().symbol_ids().find_map(|symbol| second_block(semantic, symbol));
    namespace.or_else(|| enums.find_map(|declared| computed_string(semantic, declared)))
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

/// A string that is made from a variable would be taken for a number, and be added to the enum's names.
fn computed_string<'a>(
    semantic: &Semantic<'a>,
    declared: &'a TSEnumDeclaration<'a>,
) -> Option<OxcDiagnostic> {
    let scoping = semantic.scoping();
    let member = declared.body.members.iter().find(|member| {
        let symbol = scoping.get_binding(declared.body.scope_id(), member.id.static_name().as_str().into());
        symbol.and_then(|symbol| scoping.get_enum_member_value(symbol)).is_none()
            && member.initializer.as_ref().is_some_and(|value| is_string(semantic, value))
    })?;
    let error = OxcDiagnostic::error("a string in an enum cannot be made from a variable");
    Some(error.with_help("Write it out, or use an object").with_label(member.span))
}

/// Whether this file shows that an expression gives a string.
fn is_string<'a>(semantic: &Semantic<'a>, expression: &'a Expression<'a>) -> bool {
    let (mut pending, mut followed) = (vec![expression], FastSet::default());
    while let Some(expression) = pending.pop() {
        match expression.get_inner_expression() {
            Expression::StringLiteral(_) | Expression::TemplateLiteral(_) => return true,
            Expression::BinaryExpression(sum) if sum.operator == BinaryOperator::Addition => {
                pending.extend([&sum.left, &sum.right]);
            }
            Expression::Identifier(variable) => {
                if let Some(symbol) = semantic.scoping().get_reference(variable.reference_id()).symbol_id()
                    && followed.insert(symbol)
                    && let AstKind::VariableDeclarator(constant) = semantic.symbol_declaration(symbol).kind()
                {
                    pending.extend(&constant.init);
                }
            }
            _ => {}
        }
    }
    false
}
