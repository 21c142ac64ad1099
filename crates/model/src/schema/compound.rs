//! Structs and enums.
//!
//! A struct's value is packed like a row, so its fields can be added in the same way as columns.

use super::{Field, Schema, Type};
use crate::query::QueryDef;
use crate::{Cells, Value, VariantId};
use serde::{Deserialize, Serialize};

/// A type whose value has several named fields.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Struct {
    /// The name under which the game exports the type, or else where it is used, as in `player.stats`. Only generated
    /// bindings and error messages use it.
    pub name: String,
    /// Sorted by id.
    pub fields: Vec<Field>,
}

/// A type whose value is one of several variants, each of which may have fields.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enum {
    /// See [`Struct::name`].
    pub name: String,
    /// In the order declared.
    pub variants: Vec<Variant>,
}

/// One choice of an enum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Variant {
    /// The same for this name in every enum and every version of the game.
    pub id: VariantId,
    pub name: String,
    /// Sorted by id.
    pub fields: Vec<Field>,
}

impl Field {
    /// The paths to the text and the bytes in this field's values, each with whether it leads to bytes. JSON writes both
    /// as strings, so whoever goes by names alone cannot tell when a publish has exchanged them.
    pub fn strings(&self) -> Vec<(String, bool)> {
        let within = |prefix: &str, fields: &[Field]| {
            let inner = fields.iter().flat_map(Self::strings);
            Vec::from_iter(inner.map(|(path, is_bytes)| (format!("{prefix}.{path}"), is_bytes)))
        };
        match self.kind.item() {
            kind @ (Type::Text | Type::Bytes) => vec![(self.name.clone(), *kind == Type::Bytes)],
            Type::Struct(declared) => within(&self.name, &declared.fields),
            Type::Enum(choices) => {
                let inner = choices
                    .variants
                    .iter()
                    .flat_map(|it| within(&format!("{}.{}", self.name, it.name), &it.fields));
                inner.chain([(self.name.clone(), false)]).collect()
            }
            _ => Vec::new(),
        }
    }
}

impl Enum {
    /// The member that holds the variant's name, when a value of an enum that is not plain is written as an object.
    pub const TAG: &str = "kind";

    /// Whether no variant has fields. Games and JSON write a value of such an enum as just the variant's name.
    pub fn is_plain(&self) -> bool {
        self.variants.iter().all(|variant| variant.fields.is_empty())
    }

    pub fn variant(&self, id: VariantId) -> Option<&Variant> {
        self.variants.iter().find(|variant| variant.id == id)
    }

    pub fn variant_named(&self, name: &str) -> Option<&Variant> {
        self.variants.iter().find(|variant| variant.name == name)
    }

    /// Says what a value must be, for an error message.
    pub fn describe(&self) -> String {
        let names: Vec<_> = self.variants.iter().map(|variant| format!("{:?}", variant.name)).collect();
        let subject = if self.is_plain() { "" } else { "an object whose `kind` is " };
        format!("{subject}one of {}", names.join(", "))
    }
}

impl Type {
    /// The type of a list's items. Any other type gives itself.
    pub fn item(&self) -> &Self {
        if let Self::List(item) = self { item } else { self }
    }

    /// The value with floats in place of the integers that were stored before a publish widened their type.
    pub fn widened(&self, value: Value) -> Value {
        let within = |fields: &[Field], cells: Cells| {
            let present = fields.iter().filter_map(|it| Some((it.id, it.kind.widened(cells.get(it.id)?))));
            cells.view().patch(Cells::new(present).view())
        };
        match (self, value) {
            (Self::Float, Value::Int(int)) => Value::Float(int as f64),
            (Self::List(item), Value::List(items)) => {
                Value::List(items.into_iter().map(|it| item.widened(it)).collect())
            }
            (Self::Struct(declared), Value::Struct(cells)) => Value::Struct(within(&declared.fields, cells)),
            (Self::Enum(choices), Value::Variant(id, cells)) => {
                Value::Variant(id, within(choices.variant(id).map_or(&[], |it| &it.fields), cells))
            }
            (_, value) => value,
        }
    }

    /// Whether this is a struct, an enum or a list of them.
    pub fn is_compound(&self) -> bool {
        matches!(self.item(), Self::Struct(_) | Self::Enum(_))
    }

    /// Whether its values can be packed: no list holds lists, and they nest no deeper than `Value::DEPTH_LIMIT`.
    pub fn is_storable(&self) -> bool {
        self.nests_within(Value::DEPTH_LIMIT)
    }

    fn nests_within(&self, depth: u32) -> bool {
        let all_fit = |fields: &[Field]| fields.iter().all(|field| field.kind.nests_within(depth - 1));
        match self {
            Self::List(item) => depth > 0 && !matches!(**item, Self::List(_)) && item.nests_within(depth - 1),
            Self::Struct(declared) => depth > 0 && all_fit(&declared.fields),
            Self::Enum(choices) => {
                depth > 0 && choices.variants.iter().all(|variant| all_fit(&variant.fields))
            }
            _ => true,
        }
    }

    /// Whether its values have fields. Two such values can mean the same and still be packed differently, because a field
    /// that has its default may be absent. They can therefore be neither indexed nor compared.
    pub fn has_fields(&self) -> bool {
        match self.item() {
            Self::Struct(_) => true,
            Self::Enum(choices) => !choices.is_plain(),
            _ => false,
        }
    }
}

impl Schema {
    /// The types of the columns that a query shows and that are structs, enums or lists of them.
    pub fn compound_types_shown<'a>(&'a self, query: &'a QueryDef) -> impl Iterator<Item = &'a Type> {
        let sources = query.selects.iter().flat_map(|select| &select.sources);
        let shown = sources.flat_map(|source| {
            let columns = self.table(source.table).into_iter().flat_map(|table| &table.columns);
            columns.filter(|column| source.columns.contains(column.id))
        });
        shown.map(|column| &column.kind).filter(|kind| kind.is_compound())
    }
}

/// Whether `cells` has only these fields, each with a valid value, and lacks none that is required.
pub(super) fn admits(fields: &[Field], cells: &Cells) -> bool {
    let mut present = cells.view().iter().peekable();
    let is_valid = |field: &Field| match present.next_if(|(id, _)| *id == field.id) {
        Some((_, value)) => field.admits(&value),
        None => field.optional || field.default.is_some(),
    };
    fields.iter().all(is_valid) && present.next().is_none()
}

/// Whether a field has the same value in both, once every absent cell is read as its default.
pub(super) fn reads_same(field: &Field, one: &Cells, other: &Cells) -> bool {
    is_same(&field.kind, &field.read(one), &field.read(other))
}

/// The same values in the fewest bytes: without any that equals its default, at any depth, and with whole floats as integers.
pub fn smallest(fields: &[Field], cells: &Cells) -> Cells {
    let stored = fields.iter().filter(|field| !reads_same(field, cells, &Cells::default()));
    Cells::new(Vec::from_iter(stored.map(|field| (field.id, smallest_value(&field.kind, field.read(cells))))))
}

fn smallest_value(kind: &Type, value: Value) -> Value {
    match (kind, value) {
        (Type::List(item), Value::List(items)) => {
            Value::List(items.into_iter().map(|value| smallest_value(item, value)).collect())
        }
        (Type::Struct(declared), Value::Struct(cells)) => Value::Struct(smallest(&declared.fields, &cells)),
        (Type::Enum(choices), Value::Variant(id, cells)) if let Some(variant) = choices.variant(id) => {
            Value::Variant(id, smallest(&variant.fields, &cells))
        }
        (Type::Float, value @ Value::Float(float)) => {
            let whole = Value::Int(float as i64);
            if kind.admits(&whole) && is_same(kind, &whole, &value) { whole } else { value }
        }
        (_, value) => value,
    }
}

fn is_same(kind: &Type, one: &Value, other: &Value) -> bool {
    let all = |fields: &[Field], one, other| fields.iter().all(|field| reads_same(field, one, other));
    match (kind, one, other) {
        (Type::List(item), Value::List(one), Value::List(other)) => {
            one.len() == other.len() && one.iter().zip(other).all(|(one, other)| is_same(item, one, other))
        }
        (Type::Struct(declared), Value::Struct(one), Value::Struct(other)) => {
            all(&declared.fields, one, other)
        }
        (Type::Enum(choices), Value::Variant(id, one), Value::Variant(other_id, other)) => {
            id == other_id && choices.variant(*id).is_some_and(|variant| all(&variant.fields, one, other))
        }
        (_, Value::Float(one), Value::Float(other)) => one.to_bits() == other.to_bits(),
        (Type::Float, Value::Int(int), Value::Float(float))
        | (Type::Float, Value::Float(float), Value::Int(int)) => (*int as f64).to_bits() == float.to_bits(),
        _ => one == other,
    }
}
