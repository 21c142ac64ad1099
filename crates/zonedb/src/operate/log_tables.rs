//! Follows a column through publishes, and describes a game's tables for the readers of `zonedb log --from`.
//!
//! A column's id does not identify it. A migration that retypes a column gives it another id, and a table that has used up its
//! ids gives those of dropped columns to new ones.

use serde_json::{Value as Json, json};
use zonedb_model::schema::{Field, Revision, Schema, Table, Type};
use zonedb_model::{Cells, ColumnId};
use zonedb_protocol::json::field_value_to_json;

/// A table's revisions, oldest first.
pub fn revisions<'a>(schema: &'a Schema, table: &Table) -> &'a [Revision] {
    schema.evolution(table.id).map_or(&[], |evolution| &evolution.revisions)
}

/// What one column has been through.
pub struct Past<'a> {
    /// The column as it was before each migration that retyped it, the latest first.
    pub forms: Vec<&'a Field>,
    /// How many of the revisions are from before the column had its first id to itself.
    earlier_revisions: usize,
}

impl<'a> Past<'a> {
    /// The past of a column that a table has after these revisions.
    pub fn of(column: &Field, revisions: &'a [Revision]) -> Self {
        let (mut id, mut forms) = (column.id, Vec::new());
        for (index, revision) in revisions.iter().enumerate().rev() {
            let former =
                revision.migration.as_ref().filter(|it| it.retyped.contains(id)).and_then(|migration| {
                    let name = &migration.after.iter().find(|it| it.id == id)?.name;
                    migration.before.iter().find(|it| it.name == *name)
                });
            if let Some(former) = former {
                id = former.id;
                forms.push(former);
            } else if revision.resets.view().columns().contains(id) {
                return Self { forms, earlier_revisions: index + 1 };
            }
        }
        Self { forms, earlier_revisions: 0 }
    }
}

/// A number that the column has in every game, and that no other column of its table ever has.
fn lasting_id(column: &Field, revisions: &[Revision]) -> usize {
    let past = Past::of(column, revisions);
    let ColumnId(first) = past.forms.last().map_or(column.id, |it| it.id);
    past.earlier_revisions * 100 + usize::from(first)
}

/// A table or an event, as `zonedb log --help` describes it.
pub fn describe(schema: &Schema, table: &Table) -> Json {
    let column = |column: &Field| {
        let mut described = describe_field(schema, column);
        described["id"] = json!(lasting_id(column, revisions(schema, table)));
        described
    };
    json!({ "id": table.id, "name": table.name, "columns": Json::from_iter(table.columns.iter().map(column)) })
}

fn describe_field(schema: &Schema, field: &Field) -> Json {
    let default = field_value_to_json(schema, field, &field.read(&Cells::default()));
    let mut described = json!({ "name": field.name, "default": default });
    let all = |fields: &[Field]| Json::from_iter(fields.iter().map(|it| describe_field(schema, it)));
    match field.kind.item() {
        Type::Struct(declared) => described["fields"] = all(&declared.fields),
        Type::Enum(choices) if !choices.is_plain() => {
            described["variants"] =
                choices.variants.iter().map(|it| (it.name.clone(), all(&it.fields))).collect();
        }
        Type::Place { .. } => described["place"] = json!(true),
        _ => {}
    }
    described
}
