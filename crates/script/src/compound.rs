//! From a game's `t.struct` and `t.enum` to their types, and from JSON to their constants.

use crate::declare::{self, FieldSpec, Kind, Purpose, Reading};
use crate::signatures::{Role, Signatures};
use serde::Deserialize;
use serde_json::{Map, Value as Json};
use zonedb_model::schema::{Enum, Field, Struct, Variant};
use zonedb_model::{Cells, Value};

#[derive(Deserialize)]
pub(crate) struct StructSpec {
    /// The name under which the game exports it, if it does.
    name: Option<String>,
    fields: Vec<FieldSpec>,
}

#[derive(Deserialize)]
pub(crate) struct EnumSpec {
    name: Option<String>,
    variants: Vec<(String, Vec<FieldSpec>)>,
}

impl StructSpec {
    /// `path` says where the type is used, as in `player.stats`. Its fields keep their numbers under that path.
    pub fn read(&self, path: &str, signatures: &mut Signatures, reading: &Reading) -> Result<Struct, String> {
        let name = self.name.clone().unwrap_or_else(|| path.into());
        Ok(Struct { name, fields: fields(path, &self.fields, signatures, reading)? })
    }
}

impl EnumSpec {
    /// See [`StructSpec::read`].
    pub fn read(&self, path: &str, signatures: &mut Signatures, reading: &Reading) -> Result<Enum, String> {
        let variant = |(name, specs): &(String, Vec<FieldSpec>)| {
            let fields = fields(&format!("{path}.{name}"), specs, signatures, reading)?;
            Ok(Variant { id: signatures.variant(name)?, name: name.clone(), fields })
        };
        let variants = self.variants.iter().map(variant).collect::<Result<_, String>>()?;
        Ok(Enum { name: self.name.clone().unwrap_or_else(|| path.into()), variants })
    }
}

fn fields(
    path: &str,
    specs: &[FieldSpec],
    signatures: &mut Signatures,
    reading: &Reading,
) -> Result<Vec<Field>, String> {
    if specs.is_empty() {
        return Ok(Vec::new());
    }
    if let Some(spec) = specs.iter().find(|spec| spec.indexed || matches!(spec.kind, Kind::Place { .. })) {
        return Err(format!(
            "`{path}.{}` cannot be a place or be indexed: make it a column of the table",
            spec.name
        ));
    }
    declare::refuse_former_names(specs)?;
    let numbers = signatures.number(Role::Fields, path, specs.iter().map(|spec| spec.name.as_str()));
    let numbers = numbers.map_err(|_| {
        format!("`{path}` has more than 64 fields, counting those that earlier versions had: nest some in a struct")
    })?;
    let field = |(id, spec)| declare::field(path, id, spec, signatures, reading);
    numbers.into_iter().zip(specs).map(field).collect::<Result<_, _>>().map(declare::by_id)
}

/// Fields that the constant leaves out stay absent, so it is still the same constant after the type has gained a field.
pub(crate) fn struct_constant(
    fields: &[Field],
    given: &Map<String, Json>,
    purpose: Purpose,
) -> Option<Cells> {
    let cell = |(name, json): (&String, &Json)| {
        let field = fields.iter().find(|field| field.name == *name)?;
        Some((
            field.id,
            if json.is_null() { Value::Null } else { declare::constant(json, &field.kind, purpose)? },
        ))
    };
    given.iter().map(cell).collect::<Option<Vec<_>>>().map(Cells::new)
}

pub(crate) fn enum_constant(choices: &Enum, json: &Json, purpose: Purpose) -> Option<Value> {
    if choices.is_plain() {
        return Some(Value::Variant(choices.variant_named(json.as_str()?)?.id, Cells::default()));
    }
    let mut given = json.as_object()?.clone();
    let variant = choices.variant_named(given.remove(Enum::TAG)?.as_str()?)?;
    Some(Value::Variant(variant.id, struct_constant(&variant.fields, &given, purpose)?))
}
