//! Identifiers for a game's names, which may be any strings.

use std::collections::BTreeSet;
use zonedb_model::schema::{Field, Schema, Type};

/// Every struct and enum that clients meet, each once and with its identifier. Inner types come first.
pub struct Compounds<'a>(Vec<(&'a Type, String)>);

impl<'a> Compounds<'a> {
    pub fn new(schema: &'a Schema, types: &mut Scope) -> Self {
        let mut all = Self(Vec::new());
        schema.tables.iter().for_each(|table| all.add(&table.columns, types));
        schema.calls.iter().for_each(|call| all.add(&call.params, types));
        schema.queries.iter().for_each(|query| all.add(&query.params, types));
        all
    }

    fn add(&mut self, fields: &'a [Field], types: &mut Scope) {
        for kind in fields.iter().map(|field| field.kind.item()) {
            let Some(name) = declared_name(kind).filter(|_| self.find(kind).is_none()) else { continue };
            inner_fields(kind).for_each(|fields| self.add(fields, types));
            self.0.push((kind, types.claim(pascal(name))));
        }
    }

    fn find(&self, kind: &Type) -> Option<&(&'a Type, String)> {
        self.0.iter().find(|(other, _)| declared_name(other) == declared_name(kind))
    }

    fn entry(&self, kind: &Type) -> &(&'a Type, String) {
        self.find(kind).expect("every struct and enum of the schema has been named")
    }

    /// A struct or enum as it was first met. Only there do its inner types have identifiers, because one that is not
    /// exported is named by the path to each use.
    pub fn first_use(&self, kind: &Type) -> &'a Type {
        self.entry(kind).0
    }

    /// The identifier of one of the schema's structs or enums.
    pub fn name(&self, kind: &Type) -> &str {
        &self.entry(kind).1
    }

    pub fn iter(&self) -> impl Iterator<Item = (&'a Type, &str)> {
        self.0.iter().map(|(kind, name)| (*kind, name.as_str()))
    }
}

fn declared_name(kind: &Type) -> Option<&str> {
    match kind {
        Type::Struct(declared) => Some(&declared.name),
        Type::Enum(choices) => Some(&choices.name),
        _ => None,
    }
}

/// The fields of a struct, or those of each variant of an enum.
pub fn inner_fields(kind: &Type) -> impl Iterator<Item = &[Field]> {
    let (own, variants) = match kind {
        Type::Struct(declared) => (Some(&declared.fields[..]), &[][..]),
        Type::Enum(choices) => (None, &choices.variants[..]),
        _ => (None, &[][..]),
    };
    own.into_iter().chain(variants.iter().map(|variant| &variant.fields[..]))
}

/// The identifiers that are taken in one namespace, type or parameter list.
pub struct Scope(BTreeSet<String>);

impl Scope {
    pub fn new(taken: impl IntoIterator<Item = impl ToString>) -> Self {
        Self(taken.into_iter().map(|name| name.to_string()).collect())
    }

    /// Adds underscores until the name is free, since `hit_points` and `hitPoints` both become `HitPoints`.
    pub fn claim(&mut self, mut name: String) -> String {
        while !self.0.insert(name.clone()) {
            name.push('_');
        }
        name
    }
}

pub fn pascal(name: &str) -> String {
    let mut joined = String::new();
    for word in name.split(|c: char| !c.is_alphabetic() && !c.is_ascii_digit()) {
        let mut letters = word.chars();
        joined.extend(letters.next().into_iter().flat_map(char::to_uppercase).chain(letters));
    }
    if joined.starts_with(char::is_alphabetic) { joined } else { format!("N{joined}") }
}

pub fn camel(name: &str) -> String {
    let pascal = pascal(name);
    let mut letters = pascal.chars();
    letters.next().into_iter().flat_map(char::to_lowercase).chain(letters).collect()
}
