//! Refuses an object that has one name twice, such as a table with two columns of one name. JavaScript keeps only the
//! last, so nothing that runs the game could notice.

use crate::module::{Module, locate};
use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::PropertyKind;
use oxc::parser::Parser;
use oxc::semantic::SemanticBuilder;
use oxc::span::SourceType;
use zonedb_model::FastSet;

/// Packages are left alone, since a game's developer cannot correct them.
pub(crate) fn check(name: &str, module: &Module) -> Result<(), String> {
    if name.contains("node_modules/") {
        return Ok(());
    }
    let allocator = Allocator::default();
    let program = Parser::new(&allocator, &module.code, SourceType::mjs()).parse().program;
    let semantic = SemanticBuilder::new().with_build_nodes(true).build(&program).semantic;
    for node in semantic.nodes().iter() {
        let AstKind::ObjectExpression(object) = node.kind() else { continue };
        let mut names = FastSet::default();
        let properties = object.properties.iter().filter_map(|property| property.as_property());
        for property in properties.filter(|property| property.kind != PropertyKind::Set) {
            if let Some(key) = property.key.static_name().filter(|key| !names.insert(key.clone())) {
                let line = module.source_line(locate(&module.code, property.span.start));
                return Err(format!(
                    "{name}:{line}: `{key}` is named twice in one object, and only the last would count"
                ));
            }
        }
    }
    Ok(())
}
