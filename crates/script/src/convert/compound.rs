//! Structs and enums to JavaScript and back. A struct is converted like a row, by a [`Shape`] of its own.

use super::{Converter, Shape};
use crate::copies;
use crate::js::{Cx, Js, JsResult};
use crate::raw::Owned;
use zonedb_model::schema::{Field, Type};
use zonedb_model::{Cells, Row, Value, VariantId};

/// How to convert a field that is a struct or an enum, or the items of a list of them.
pub(super) enum Layout {
    Struct(Box<Shape>),
    /// A value is a variant's name.
    Names(Vec<(VariantId, String)>),
    /// A value is an object with a variant's name and its fields.
    Tagged(Vec<(VariantId, String, Shape)>),
}

impl Layout {
    /// `None` for any other field. `owner` is the title of the shape that has it.
    pub fn new(cx: &Cx, owner: &str, field: &Field) -> JsResult<Option<Self>> {
        let title = format!("{owner}.{}", field.name);
        Ok(Some(match field.kind.item() {
            Type::Struct(declared) => Self::Struct(Shape::new(cx, &title, None, &declared.fields)?.into()),
            Type::Enum(choices) if choices.is_plain() => {
                Self::Names(choices.variants.iter().map(|it| (it.id, it.name.clone())).collect())
            }
            Type::Enum(choices) => {
                let variants = choices.variants.iter().map(|variant| {
                    let shape = Shape::new(cx, &format!("{title}.{}", variant.name), None, &variant.fields)?;
                    Ok((variant.id, variant.name.clone(), Shape { is_variant: true, ..shape }))
                });
                Self::Tagged(variants.collect::<JsResult<_>>()?)
            }
            _ => return Ok(None),
        }))
    }
}

impl Converter {
    /// Shards keep a later game's values from an earlier one. If old code were given only the part of a value that it
    /// knows, it could write that back and lose the rest. So the run fails instead, should that ever happen.
    pub(super) fn compound_to_js(&self, layout: &Layout, value: &Value) -> JsResult<Owned> {
        let converted = match (layout, value) {
            (_, Value::List(items)) => {
                Some(self.raw.array(items.iter().map(|item| self.compound_to_js(layout, item))))
            }
            (_, Value::Null) => Some(Ok(self.raw.null())),
            (Layout::Struct(shape), Value::Struct(cells)) => self.fields_to_js(None, shape, cells),
            (Layout::Names(variants), Value::Variant(id, cells)) if cells.view().columns().is_empty() => {
                variants.iter().find(|it| it.0 == *id).map(|(_, name)| self.raw.text(name))
            }
            (Layout::Tagged(variants), Value::Variant(id, cells)) => {
                let variant = variants.iter().find(|it| it.0 == *id);
                variant.and_then(|(_, name, shape)| self.fields_to_js(Some(name), shape, cells))
            }
            _ => None,
        };
        converted.unwrap_or_else(|| {
            self.fail("a struct or an enum is from another version of the game: try again")
        })
    }

    fn fields_to_js(&self, variant: Option<&str>, shape: &Shape, cells: &Cells) -> Option<JsResult<Owned>> {
        let convert = || {
            let object = self.raw.object()?;
            if let Some(name) = variant {
                self.raw.set(&object, self.names.tag, self.raw.text(name)?)?;
            }
            self.fill(&object, shape, cells)?;
            Ok(object)
        };
        (cells.view().columns() & !shape.all).is_empty().then(convert)
    }

    /// `None` if the value has another form.
    pub(super) fn compound(&self, layout: &Layout, kind: &Type, value: &Js) -> JsResult<Option<Value>> {
        if let Type::List(item) = kind {
            return self.list(value, |value| self.compound(layout, item, value));
        }
        let cells = |shape| self.complete(shape, self.read(shape, value)?.1);
        // No copy of a name is held while a getter of the game's may run. See `copies`.
        let name = |name: &Js| copies::text(name, Row::LIMIT_BYTES);
        Ok(match (layout, value.as_object()) {
            (Layout::Names(variants), _) => {
                let variant = name(value).and_then(|name| variants.iter().find(|it| it.1 == name));
                variant.map(|(id, _)| Value::Variant(*id, Cells::default()))
            }
            (_, None) => None,
            (Layout::Struct(shape), _) => Some(Value::Struct(cells(shape)?)),
            (Layout::Tagged(variants), Some(object)) => {
                let tag = self.raw.get(object, self.names.tag)?;
                match name(&tag).and_then(|name| variants.iter().find(|it| it.1 == name)) {
                    Some((id, _, shape)) => Some(Value::Variant(*id, cells(shape)?)),
                    None => None,
                }
            }
        })
    }
}
