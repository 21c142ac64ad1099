//! Refuses an `onAdmit` hook that returns its verdict, which would admit the player whatever it said.
//!
//! A run cannot tell that from `ctx.claim("email") ?? ctx.reject("no email")`, which returns a string just when it admits.
//! So the code is judged: a hook may not return a written-out string, nor any value if nothing in it can refuse a player.

use crate::module::{Module, locate};
use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::{CallExpression, Expression, FormalParameters};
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
    let Some(verdict) = hooks.find_map(|hook| hook.verdict()) else { return Ok(()) };
    let line = module.source_line(locate(&module.code, verdict.start));
    Err(format!(
        "{name}:{line}: what `onAdmit` returns would be ignored: return nothing, and refuse a player with ctx.reject(reason)"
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

    fn verdict(&self) -> Option<Span> {
        let may_refuse = self.may_refuse();
        self.results().into_iter().find(|result| !may_refuse || result.is_string_literal()).map(GetSpan::span)
    }

    /// The expressions whose values it can return, other than those that stand for nothing.
    fn results(&self) -> Vec<&'s Expression<'a>> {
        let nodes = self.semantic.nodes();
        let is_own = |id| {
            let body = nodes.ancestor_kinds(id).find_map(|kind| kind.as_function_body());
            body.is_some_and(|body| body.span == self.body)
        };
        let returned = nodes.iter().filter_map(|node| {
            node.kind().as_return_statement().filter(|_| is_own(node.id()))?.argument.as_ref()
        });
        let (mut pending, mut results) = (Vec::from_iter(returned.chain(self.expression)), Vec::new());
        while let Some(expression) = pending.pop() {
            match expression.without_parentheses() {
                Expression::ConditionalExpression(it) => pending.extend([&it.consequent, &it.alternate]),
                Expression::LogicalExpression(it) if it.operator.is_and() => pending.push(&it.right),
                Expression::LogicalExpression(it) => pending.extend([&it.left, &it.right]),
                Expression::CallExpression(call) if call.callee_name() == Some("log") => {}
                Expression::CallExpression(call)
                    if self.helper(call).is_some_and(|it| it.results().is_empty()) => {}
                nothing if nothing.is_null_or_undefined() || nothing.is_void() => {}
                result => results.push(result),
            }
        }
        results
    }

    /// Whether it rejects or throws, or calls a function that could.
    fn may_refuse(&self) -> bool {
        let ctx = self.params.items.first().and_then(|first| first.pattern.get_identifier_name());
        let only_reads = |call: &CallExpression| {
            let callee = call.callee.span().source_text(self.semantic.source_text());
            let method = ctx.and_then(|ctx| callee.strip_prefix(ctx.as_str()));
            matches!(method, Some(".get" | ".claim" | ".log" | ".roles.includes"))
        };
        let mut inside = self.semantic.nodes().iter().filter(|it| self.body.contains_inclusive(it.span()));
        inside.any(|node| match node.kind() {
            AstKind::CallExpression(call) if let Some(helper) = self.helper(call) => helper.may_refuse(),
            AstKind::CallExpression(call) => !only_reads(call),
            AstKind::NewExpression(_) => true,
            kind => kind.as_throw_statement().is_some(),
        })
    }
}
