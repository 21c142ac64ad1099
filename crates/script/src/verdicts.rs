//! Refuses to publish an `onAdmit` hook that visibly returns a value, since that would refuse its player at run time.
//!
//! It judges a hook that is written in the call or declared by name in the same file, and the functions of that file whose results
//! the hook returns. The result of any other function is left to the run.

use crate::module::{Module, locate};
use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::{CallExpression, ChainElement, Expression, FormalParameters};
use oxc::parser::Parser;
use oxc::semantic::{Semantic, SemanticBuilder};
use oxc::span::{GetSpan, SourceType, Span};

pub(crate) fn check(name: &str, module: &Module) -> Result<(), String> {
    if !module.code.contains("onAdmit") {
        return Ok(());
    }
    let allocator = Allocator::default();
    let program = Parser::new(&allocator, &module.code, SourceType::mjs()).parse().program;
    let semantic = SemanticBuilder::new().with_build_nodes(true).build(&program).semantic;
    let calls = semantic.nodes().iter().filter_map(|node| node.kind().as_call_expression());
    let mut hooks = calls
        .filter(|call| call.callee_name() == Some("onAdmit"))
        .filter_map(|call| Function::of(&semantic, call.arguments.get(1)?.as_expression()?));
    let Some(value) = hooks.find_map(|hook| hook.value()) else { return Ok(()) };
    let line = module.source_line(locate(&module.code, value.start));
    Err(format!(
        "{name}:{line}: `onAdmit` may not return a value: put its body in braces, and refuse a player with ctx.reject(reason)"
    ))
}

struct Function<'s, 'a> {
    semantic: &'s Semantic<'a>,
    params: &'s FormalParameters<'a>,
    body: Span,
    /// The body of an arrow function that has no braces.
    expression: Option<&'s Expression<'a>>,
    /// The hook calls it. What it calls in turn is not looked into.
    is_helper: bool,
}

impl<'s, 'a> Function<'s, 'a> {
    /// A function that is written here, or is declared in this file under this name.
    fn of(semantic: &'s Semantic<'a>, expression: &'s Expression<'a>) -> Option<Self> {
        let written =
            |params, body, expression| Some(Self { semantic, params, body, expression, is_helper: false });
        match expression.without_parentheses() {
            Expression::ArrowFunctionExpression(it) => {
                written(&it.params, it.body.span(), it.get_expression())
            }
            Expression::FunctionExpression(it) => written(&it.params, it.body.as_ref()?.span, None),
            Expression::Identifier(name) => {
                let symbol = semantic.scoping().get_reference(name.reference_id()).symbol_id()?;
                match semantic.symbol_declaration(symbol).kind() {
                    AstKind::Function(it) => written(&it.params, it.body.as_ref()?.span, None),
                    AstKind::VariableDeclarator(it) => {
                        Self::of(semantic, it.init.as_ref().filter(|init| init.is_function())?)
                    }
                    _ => None,
                }
            }
            _ => None,
        }
    }

    fn helper(&self, call: &'s CallExpression<'a>) -> Option<Self> {
        let helper = Self::of(self.semantic, &call.callee).filter(|_| !self.is_helper)?;
        Some(Self { is_helper: true, ..helper })
    }

    /// The first expression whose value it can return, unless that may be `undefined`.
    fn value(&self) -> Option<Span> {
        let nodes = self.semantic.nodes();
        let is_own = |id| {
            let body = nodes.ancestor_kinds(id).find_map(|kind| kind.as_function_body());
            body.is_some_and(|body| body.span == self.body)
        };
        let returned = nodes.iter().filter_map(|node| {
            node.kind().as_return_statement().filter(|_| is_own(node.id()))?.argument.as_ref()
        });
        let mut pending = Vec::from_iter(returned.chain(self.expression));
        while let Some(expression) = pending.pop() {
            match expression.without_parentheses() {
                Expression::ConditionalExpression(it) => pending.extend([&it.consequent, &it.alternate]),
                Expression::LogicalExpression(it) => pending.extend([&it.left, &it.right]),
                Expression::SequenceExpression(it) => pending.extend(it.expressions.last()),
                Expression::CallExpression(call) if !self.has_result(call) => {}
                Expression::ChainExpression(it) if matches!(&it.expression, ChainElement::CallExpression(call) if !self.has_result(call)) =>
                    {}
                nothing if nothing.is_undefined() || nothing.is_void() => {}
                value => return Some(value.span()),
            }
        }
        None
    }

    /// Whether it is a helper that returns a value, or a method of `ctx` that reads.
    fn has_result(&self, call: &'s CallExpression<'a>) -> bool {
        if let Some(helper) = self.helper(call) {
            return helper.value().is_some();
        }
        let ctx = self.params.items.first().and_then(|first| first.pattern.get_identifier_name());
        let callee = call.callee.span().source_text(self.semantic.source_text());
        let method = ctx.and_then(|ctx| callee.strip_prefix(ctx.as_str())?.strip_prefix('.'));
        method.is_some_and(|method| !matches!(method, "reject" | "log") && !method.ends_with(".forEach"))
    }
}
