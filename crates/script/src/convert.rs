//! Cells to JavaScript objects and back, checking types on the way. A game sees metres, and never a
//! column's number.

mod compound;

use crate::copies::{self, Scratch};
use crate::engine::{Cx, Js, JsObject, JsResult};
use crate::failure::Failure;
use compound::Layout;
use rquickjs::{Array, Atom, Exception, IntoJs, Object, TypedArray, qjs};
use smallvec::SmallVec;
use std::cell::Cell;
use zonedb_model::schema::{Enum, Field, Type};
use zonedb_model::{Cells, ColumnId, ColumnSet, Key, Point, Row, RowId, Value};

pub(crate) type Name = Atom<'static>;
pub(crate) type Values = SmallVec<[(ColumnId, Value); 4]>;

const INTEGER_LIMIT: f64 = Key::LIMIT as f64;
/// How much of a value an error quotes.
const QUOTED_BYTES: usize = 200;

/// A table's columns or a function's parameters, with their names interned once.
pub(crate) struct Shape {
    /// What errors call it.
    pub title: String,
    pub key: Option<Name>,
    fields: Vec<(Name, Field)>,
    all: ColumnSet,
    /// The fields whose values could not be packed. A publish refuses them, but earlier releases did not.
    unstorable: ColumnSet,
    /// For the fields that are structs, enums or lists of them.
    layouts: Vec<(ColumnId, Layout)>,
    /// These are a variant's fields, so an object of them also has the variant's name.
    is_variant: bool,
    /// What a new row is given in place of these fields' defaults. See `rounding`.
    pub exact_defaults: Values,
    _specimens: Vec<JsObject>,
}

impl Shape {
    pub fn new(cx: &Cx, title: &str, key: Option<&str>, fields: &[Field]) -> JsResult<Self> {
        let name = |name: &str| Atom::from_str(cx.clone(), name);
        Ok(Self {
            title: title.into(),
            key: key.map(name).transpose()?,
            fields: fields
                .iter()
                .map(|field| Ok((name(&field.name)?, field.clone())))
                .collect::<JsResult<_>>()?,
            all: set_of(fields.iter()),
            unstorable: set_of(fields.iter().filter(|field| !field.kind.is_storable())),
            layouts: fields
                .iter()
                .filter_map(|field| Some(Layout::new(cx, title, field).transpose()?.map(|it| (field.id, it))))
                .collect::<JsResult<_>>()?,
            is_variant: false,
            exact_defaults: Values::new(),
            _specimens: specimens(cx, key.into_iter().chain(fields.iter().map(|field| field.name.as_str())))?,
        })
    }

    /// Every field with its value. `cells` may have columns that this version of the game does not know.
    fn values<'a>(&'a self, cells: &'a Cells) -> impl Iterator<Item = (&'a Name, &'a Field, Value)> {
        let mut present = cells.view().iter().filter(|(id, _)| self.all.contains(*id)).peekable();
        self.fields.iter().map(move |(name, field)| {
            let value = present.next_if(|(id, _)| *id == field.id).map(|(_, value)| value);
            (name, field, value.or_else(|| field.default.clone()).unwrap_or_default())
        })
    }

    /// Whether `Converter::arguments` takes these.
    pub fn admits(&self, cells: &Cells) -> bool {
        (cells.view().columns() & !self.all).is_empty()
            && self.values(cells).all(|(_, field, value)| field.admits(&value))
    }

    fn layout(&self, field: &Field) -> Option<&Layout> {
        self.layouts.iter().find(|(id, _)| *id == field.id).map(|(_, layout)| layout)
    }

    fn rule(&self, field: &Field) -> String {
        format!("`{}` of `{}` must be {}", field.name, self.title, expected(&field.kind))
    }
}

fn set_of<'a>(fields: impl Iterator<Item = &'a Field>) -> ColumnSet {
    fields.fold(ColumnSet::NONE, |set, field| set | ColumnSet::of(field.id))
}

pub(crate) struct Converter {
    pub cx: Cx,
    /// The run's latest error whose message a caller may see: one from `fail`, or one that the game threw.
    pub vetted: Cell<Option<Failure>>,
    /// The values that have been read so far of a list, or of some arguments.
    pub items: Scratch<Value>,
    /// The same, of an object.
    fields: Scratch<(ColumnId, Value)>,
    x: Name,
    y: Name,
    z: Name,
    owner: Name,
    tag: Name,
    /// The class and the prototype of `{}`.
    plain: (qjs::JSClassID, Option<JsObject>),
    _specimens: Vec<JsObject>,
}

impl Converter {
    pub fn new(cx: &Cx) -> JsResult<Self> {
        let name = |name| Atom::from_str(cx.clone(), name);
        let empty = Object::new(cx.clone())?;
        Ok(Self {
            plain: (class_of(&empty), empty.get_prototype()),
            _specimens: specimens(cx, ["x", "y"].into_iter())?,
            cx: cx.clone(),
            vetted: Cell::new(None),
            items: Scratch::default(),
            fields: Scratch::default(),
            x: name("x")?,
            y: name("y")?,
            z: name("z")?,
            owner: name("owner")?,
            tag: name(Enum::TAG)?,
        })
    }

    /// Drops all that the last run has left here.
    pub fn reset(&self) {
        self.vetted.set(None);
        self.items.clear();
        self.fields.clear();
    }

    /// Throws an error whose message quotes none of the run's values.
    pub fn fail<T>(&self, message: &str) -> JsResult<T> {
        self.fail_with(Failure::public(message.into()))
    }

    /// The game's code sees only the public wording, since it may pass an error's message on to `ctx.reject`.
    pub fn fail_with<T>(&self, failure: Failure) -> JsResult<T> {
        let error = Exception::throw_message(&self.cx, &failure.public);
        self.vetted.set(Some(failure));
        Err(error)
    }

    fn refuse<T>(&self, rule: String, found: &Js) -> JsResult<T> {
        self.fail_with(Failure { details: format!("{rule}, not {}", self.show(found)), public: rule })
    }

    pub fn number(&self, number: f64) -> Js {
        Js::new_number(self.cx.clone(), number)
    }

    pub fn to_js(&self, value: Value) -> JsResult {
        let cx = self.cx.clone();
        match value {
            Value::Null => Ok(Js::new_null(cx)),
            Value::Bool(flag) => Ok(Js::new_bool(cx, flag)),
            Value::Int(int) => Ok(self.number(int as f64)),
            Value::Float(float) => Ok(self.number(float)),
            Value::Text(text) => text.into_js(&cx),
            Value::Bytes(bytes) => Ok(TypedArray::<u8>::new_copy(cx, bytes)?.into_value()),
            Value::Point(point) => {
                let (object, (x, y)) = (Object::new(cx)?, point.metres());
                object.set(self.x.clone(), x)?;
                object.set(self.y.clone(), y)?;
                Ok(object.into_value())
            }
            Value::Row(owner) => {
                let object = Object::new(cx)?;
                object.set(self.owner.clone(), self.number(owner.key().0 as f64))?;
                Ok(object.into_value())
            }
            Value::List(items) => self.array(items.into_iter().map(|item| self.to_js(item))),
            Value::Struct(_) | Value::Variant(..) => {
                self.fail("a struct or an enum was given in place of another type")
            }
        }
    }

    fn field_to_js(&self, shape: &Shape, field: &Field, value: Value) -> JsResult {
        match shape.layout(field) {
            Some(layout) => self.compound_to_js(layout, value),
            None => self.to_js(value),
        }
    }

    fn fill(&self, object: &JsObject, shape: &Shape, cells: &Cells) -> JsResult<()> {
        for (name, field, value) in shape.values(cells) {
            object.set(name.clone(), self.field_to_js(shape, field, value)?)?;
        }
        Ok(())
    }

    pub fn array(&self, items: impl Iterator<Item = JsResult>) -> JsResult {
        let array = Array::new(self.cx.clone())?;
        items.enumerate().try_for_each(|(index, item)| array.set(index, item?))?;
        Ok(array.into_value())
    }

    pub fn row(&self, shape: &Shape, key: Key, cells: &Cells) -> JsResult {
        let object = Object::new(self.cx.clone())?;
        if let Some(name) = &shape.key {
            object.set(name.clone(), self.number(key.0 as f64))?;
        }
        self.fill(&object, shape, cells)?;
        Ok(object.into_value())
    }

    /// Arguments come from outside, and may have been meant for another version of the game.
    pub fn arguments(&self, shape: &Shape, cells: &Cells) -> JsResult {
        if cells.view().bytes().len() > Row::LIMIT_BYTES {
            return self.fail(&oversized(shape));
        }
        if !(cells.view().columns() & !shape.all).is_empty() {
            return self.fail(&format!("`{}` was given more arguments than it takes", shape.title));
        }
        let object = Object::new(self.cx.clone())?;
        for (name, field, value) in shape.values(cells) {
            if !field.admits(&value) {
                if field.kind.is_compound() {
                    return self.fail(&shape.rule(field));
                }
                return self.refuse(shape.rule(field), &self.to_js(value)?);
            }
            object.set(name.clone(), self.field_to_js(shape, field, value)?)?;
        }
        Ok(object.into_value())
    }

    /// The fields that an object gives, and its key if it has one.
    pub fn read(&self, shape: &Shape, given: &Js) -> JsResult<(Option<Key>, Values)> {
        let mut key = None;
        let Some(object) = given.as_object() else {
            return self.refuse(format!("`{}` needs an object here", shape.title), given);
        };
        let not_plain =
            || self.fail(&format!("`{}` needs a plain object here, such as {{ name: value }}", shape.title));
        if class_of(object) != self.plain.0 {
            return not_plain();
        }
        let mut read = |name: Name| {
            let value: Js = object.get(name.clone())?;
            match shape.fields.iter().find(|(known, _)| *known == name) {
                _ if value.is_undefined() => {}
                Some((_, field)) => return Ok(Some((field.id, self.field(shape, field, &value)?))),
                None if shape.key.as_ref() == Some(&name) => key = Some(self.key(&value)?),
                None if shape.is_variant && name == self.tag => {}
                None => {
                    let name = copies::excerpt(&name.to_value()?, QUOTED_BYTES).unwrap_or_default();
                    let details = format!("`{}` has no `{name}`", shape.title);
                    return self.fail_with(Failure {
                        public: format!("`{}` has no such field", shape.title),
                        details,
                    });
                }
            }
            Ok(None)
        };
        let values: Values =
            self.fields.collect(object.keys().filter_map(|name| name.and_then(&mut read).transpose()))?;
        if object.get_prototype() != self.plain.1 {
            // A getter of its class, or a field that it inherits, is not among an object's own keys.
            let unread =
                shape.fields.iter().filter(|(_, field)| values.iter().all(|(id, _)| *id != field.id));
            for name in unread.map(|(name, _)| name).chain(shape.key.iter().filter(|_| key.is_none())) {
                let value: Js = object.get(name.clone())?;
                if !value.is_undefined() && !value.is_function() {
                    return not_plain();
                }
            }
        }
        Ok((key, values))
    }

    /// Adds the defaults, and insists on everything else.
    pub fn complete(&self, shape: &Shape, mut values: Values) -> JsResult<Cells> {
        for (_, field) in &shape.fields {
            match &field.default {
                _ if values.iter().any(|(id, _)| *id == field.id) => {}
                Some(default) => {
                    let exact = shape.exact_defaults.iter().find(|(id, _)| *id == field.id);
                    values.push((field.id, exact.map_or(default, |(_, exact)| exact).clone()));
                }
                None if field.optional => {}
                None => return self.fail(&format!("{}, not missing", shape.rule(field))),
            }
        }
        self.pack(shape, values)
    }

    pub fn pack(&self, shape: &Shape, values: Values) -> JsResult<Cells> {
        let cells = Cells::new(values);
        if cells.view().bytes().len() > Row::LIMIT_BYTES { self.fail(&oversized(shape)) } else { Ok(cells) }
    }

    pub fn field(&self, shape: &Shape, field: &Field, value: &Js) -> JsResult<Value> {
        let read = match shape.layout(field) {
            _ if value.is_null() => Some(Value::Null),
            _ if shape.unstorable.contains(field.id) => {
                return self
                    .fail(&format!("`{}` of `{}` nests too deeply to be stored", field.name, shape.title));
            }
            Some(layout) => self.compound(layout, &field.kind, value)?,
            None => self.typed(&field.kind, value)?,
        };
        match read.filter(|read| field.admits(read)) {
            Some(read) => Ok(read),
            None => self.refuse(shape.rule(field), value),
        }
    }

    pub fn key(&self, value: &Js) -> JsResult<Key> {
        match integer(value).and_then(|key| u64::try_from(key).ok()) {
            Some(key) => Ok(Key(key)),
            None => self.refuse("expected a key".into(), value),
        }
    }

    /// `None` if the value has another form. Ranges are left to `Type::admits`.
    fn typed(&self, kind: &Type, value: &Js) -> JsResult<Option<Value>> {
        Ok(match (kind, value.as_object()) {
            (Type::Bool, _) => value.as_bool().map(Value::Bool),
            (Type::Int { .. } | Type::Key, _) => integer(value).map(Value::Int),
            (Type::Float, _) => value.as_number().map(Value::Float),
            (Type::Text, _) => copies::text(value, Row::LIMIT_BYTES).map(Value::Text),
            (_, None) | (Type::Struct(_) | Type::Enum(_), _) => None,
            (Type::Bytes, Some(object)) => bytes(object),
            (Type::Place { owner: Some(table), .. }, Some(object))
                if object.contains_key(self.owner.clone())? =>
            {
                let owner = RowId::new(*table, self.key(&object.get(self.owner.clone())?)?);
                has_only(object, &[&self.owner])?.then_some(Value::Row(owner))
            }
            (Type::Point | Type::Place { .. }, _) => self.point(value)?.map(Value::Point),
            (Type::List(item), _) => self.list(value, |value| self.typed(item, value))?,
        })
    }

    /// Stops at what could never fit a row, however often an array repeats one large string.
    fn list(&self, value: &Js, read: impl Fn(&Js) -> JsResult<Option<Value>>) -> JsResult<Option<Value>> {
        let Some(array) = value.as_array() else { return Ok(None) };
        let length = array.as_object().get::<_, f64>("length")? as usize;
        let (mut least_bytes, mut is_valid) = (0, true);
        let mut next = |index| {
            if least_bytes > Row::LIMIT_BYTES {
                return Ok(None);
            }
            let item = read(&array.get(index)?)?;
            is_valid = item.is_some();
            least_bytes += match &item {
                Some(Value::Text(text)) => 1 + text.len(),
                Some(Value::Bytes(bytes)) => 1 + bytes.len(),
                Some(Value::Struct(cells) | Value::Variant(_, cells)) => 1 + cells.view().bytes().len(),
                _ => 1,
            };
            Ok(item)
        };
        let items = self.items.collect((0..length).map_while(|index| next(index).transpose()))?;
        Ok(is_valid.then_some(Value::List(items)))
    }

    pub fn point(&self, value: &Js) -> JsResult<Option<Point>> {
        let Some(object) = value.as_object() else { return Ok(None) };
        let (x, y): (Js, Js) = (object.get(self.x.clone())?, object.get(self.y.clone())?);
        let point = x.as_number().zip(y.as_number()).and_then(|(x, y)| Point::from_metres(x, y));
        // A vector class may have `z` as a getter, which is not among an object's own keys.
        let is_flat = || JsResult::Ok(object.get::<_, Js>(self.z.clone())?.is_undefined());
        Ok(if point.is_some() && is_flat()? && has_only(object, &[&self.x, &self.y])? { point } else { None })
    }

    /// What a call returned, which has no declared type.
    pub fn outcome(&self, value: &Js) -> JsResult<Value> {
        if value.is_undefined() {
            return Ok(Value::Null);
        }
        let read = if value.is_array() {
            self.list(value, |item| self.untyped(item))?
        } else {
            self.untyped(value)?
        };
        let small = |read: &Value| Cells::numbered([read.clone()]).view().bytes().len() <= Row::LIMIT_BYTES;
        read.filter(small).map_or_else(
            || self.fail("a call may return a boolean, number, string, Uint8Array or point { x, y } and nothing else, or a list of them, and not a large one"),
            Ok,
        )
    }

    fn untyped(&self, value: &Js) -> JsResult<Option<Value>> {
        for kind in [
            Type::Bool,
            Type::Int { min: i64::MIN, max: i64::MAX },
            Type::Float,
            Type::Text,
            Type::Bytes,
            Type::Point,
        ] {
            if let Some(read) = self.typed(&kind, value)?.filter(|read| kind.admits(read)) {
                return Ok(Some(read));
            }
        }
        Ok(value.is_null().then_some(Value::Null))
    }

    pub fn show(&self, value: &Js) -> String {
        let text = match value.as_number() {
            Some(number) => Some(number.to_string()),
            None => self
                .cx
                .json_stringify(value)
                .ok()
                .flatten()
                .and_then(|json| copies::excerpt(&json, QUOTED_BYTES)),
        };
        text.unwrap_or_else(|| value.type_name().into())
    }
}

/// Makes an object with the first of these properties, one with the first two, and so on.
///
/// QuickJS shares a hidden class between objects whose properties were added in the same order, but frees it with the last
/// of them. While these exist, each run finds the classes of its rows and does not build them again.
fn specimens<'a>(cx: &Cx, names: impl Iterator<Item = &'a str>) -> JsResult<Vec<JsObject>> {
    const PROPERTIES_MAX: usize = 12;
    let names: Vec<_> = names.take(PROPERTIES_MAX).collect();
    let with_first = |count| {
        let object = Object::new(cx.clone())?;
        names[..count].iter().try_for_each(|name| object.set(*name, 0))?;
        Ok(object)
    };
    (0..=names.len()).map(with_first).collect()
}

fn class_of(object: &JsObject) -> qjs::JSClassID {
    // SAFETY: the object is live.
    unsafe { qjs::JS_GetClassID(object.as_raw()) }
}

/// Whether every other property is undefined, so that reading only `names` drops nothing.
fn has_only(object: &JsObject, names: &[&Name]) -> JsResult<bool> {
    for name in object.keys::<Name>() {
        let name = name?;
        if !names.contains(&&name) && !object.get::<_, Js>(name)?.is_undefined() {
            return Ok(false);
        }
    }
    Ok(true)
}

fn integer(value: &Js) -> Option<i64> {
    let number = value.as_number()?;
    (number.abs() < INTEGER_LIMIT && number as i64 as f64 == number).then_some(number as i64)
}

/// Of more than could ever fit a row, it copies only enough to show that.
fn bytes(object: &JsObject) -> Option<Value> {
    // SAFETY: no JavaScript runs before the bytes have been copied.
    let bytes = unsafe { object.as_typed_array::<u8>()?.as_bytes() }?;
    Some(Value::Bytes(bytes[..bytes.len().min(Row::LIMIT_BYTES + 1)].to_vec()))
}

fn oversized(shape: &Shape) -> String {
    format!("the values of `{}` may take at most {} bytes", shape.title, Row::LIMIT_BYTES)
}

pub(crate) fn expected(kind: &Type) -> String {
    match kind {
        Type::Bool => "true or false".into(),
        Type::Int { min, max } => format!("an integer from {min} to {max}"),
        Type::Float => "a finite number".into(),
        Type::Text => "a string".into(),
        Type::Bytes => "a Uint8Array".into(),
        Type::Key => "a key".into(),
        Type::Point | Type::Place { owner: None, .. } => {
            "a point { x, y } of finite metres, and nothing else".into()
        }
        Type::Place { position: false, .. } => "{ owner: key }, and nothing else".into(),
        Type::Place { .. } => "a point { x, y } or { owner: key }, and nothing else".into(),
        Type::List(item) => format!("a list, each {}", expected(item)),
        Type::Struct(declared) => {
            let names: Vec<_> = declared.fields.iter().map(|field| field.name.as_str()).collect();
            format!("an object {{ {} }}", names.join(", "))
        }
        Type::Enum(choices) => choices.describe(),
    }
}
