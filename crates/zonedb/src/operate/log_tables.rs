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
    /// How many of the revisions a row has been through once the column has its present type, or 0 if it has had no other.
    retyped_at: usize,
    /// How many of the revisions are from before the column had its first id to itself.
    earlier_revisions: usize,
}

impl<'a> Past<'a> {
    /// The past of a column that a table has after these revisions.
    pub fn of(column: &Field, revisions: &'a [Revision]) -> Self {
        let (mut id, mut forms, mut retyped_at) = (column.id, Vec::new(), 0);
        for (index, revision) in revisions.iter().enumerate().rev() {
            let former =
                revision.migration.as_ref().filter(|it| it.retyped.contains(id)).and_then(|migration| {
                    let name = &migration.after.iter().find(|it| it.id == id)?.name;
                    migration.before.iter().find(|it| it.name == *name)
                });
            if let Some(former) = former {
                id = former.id;
                forms.push(former);
                retyped_at = retyped_at.max(index + 1);
            } else if revision.resets.view().columns().contains(id) {
                return Self { forms, retyped_at, earlier_revisions: index + 1 };
            }
        }
        Self { forms, retyped_at, earlier_revisions: 0 }
    }
}

/// A number that the column has in every game, and that no other column of its table ever has.
fn lasting_id(column: &Field, past: &Past) -> usize {
    let ColumnId(first) = past.forms.last().map_or(column.id, |it| it.id);
    past.earlier_revisions * 100 + usize::from(first)
}

/// A table or an event, as `zonedb log --help` describes it.
pub fn describe(schema: &Schema, table: &Table) -> Json {
    let revisions = revisions(schema, table);
    let column = |column: &Field| {
        let (mut described, past) = (describe_field(schema, column), Past::of(column, revisions));
        (described["id"], described["retyped_at"]) =
            (json!(lasting_id(column, &past)), json!(past.retyped_at));
        described
    };
    let columns = Json::from_iter(table.columns.iter().map(column));
    json!({ "id": table.id, "name": table.name, "revision": revisions.len(), "columns": columns })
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
