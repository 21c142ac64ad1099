//! Cells to JavaScript objects and back, checking types on the way. A game sees metres, and never a
//! column's number.

mod compound;
mod owners;
mod rooms;

use crate::copies::{self, Scratch};
use crate::failure::Failure;
use crate::js::{Cx, Js, JsResult};
use crate::raw::{self, Name, Owned, Raw};
use compound::Layout;
use rquickjs::{Exception, qjs};
use std::cell::Cell;
use zonedb_model::logic::Edition;
use zonedb_model::schema::{Enum, Field, Schema, Table, Type};
use zonedb_model::{Cells, ColumnId, ColumnSet, Key, Point, Row, RowId, TableId, Value};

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
    /// What a new row is given for the fields that it leaves out.
    defaults: Cells,
    /// The fields that it may not leave out.
    required: ColumnSet,
    /// For a table: the tables of the rooms that its rows can be in.
    pub rooms: Vec<TableId>,
    /// For a table: the tables whose rows can own its rows.
    pub owners: Vec<TableId>,
    _specimens: Vec<Owned>,
}

impl Shape {
    pub fn new(cx: &Cx, title: &str, key: Option<&str>, fields: &[Field]) -> JsResult<Self> {
        let raw = Raw::of(cx);
        let key = key.map(|name| raw.intern(name)).transpose()?;
        let names: Vec<_> = fields.iter().map(|field| raw.intern(&field.name)).collect::<JsResult<_>>()?;
        Ok(Self {
            title: title.into(),
            key,
            fields: names.iter().copied().zip(fields.iter().cloned()).collect(),
            all: set_of(fields.iter()),
            unstorable: set_of(fields.iter().filter(|field| !field.kind.is_storable())),
            layouts: fields
                .iter()
                .filter_map(|field| Some(Layout::new(cx, title, field).transpose()?.map(|it| (field.id, it))))
                .collect::<JsResult<_>>()?,
            is_variant: false,
            defaults: Cells::new(fields.iter().filter_map(|it| Some((it.id, it.default.clone()?)))),
            required: set_of(fields.iter().filter(|field| !field.optional && field.default.is_none())),
            rooms: Vec::new(),
            owners: Vec::new(),
            _specimens: specimens(&raw, key.into_iter().chain(names))?,
        })
    }

    /// Lets it read and show every place that this table's rows can have.
    pub fn with_places_of(self, schema: &Schema, table: &Table) -> Self {
        Self { rooms: schema.rooms_for(table.id).to_vec(), owners: schema.owners(table).to_vec(), ..self }
    }

    /// Gives new rows this value in place of a field's default. With `None`, they may not leave the field out.
    pub fn set_default(&mut self, id: ColumnId, value: Option<Value>) {
        match value {
            Some(value) => self.defaults = self.defaults.view().patch(Cells::new([(id, value)]).view()),
            None => self.required = self.required | ColumnSet::of(id),
        }
    }

    /// Visits every field with its value. `cells` may have columns that this version of the game does not know.
    #[inline]
    fn for_each_value<E>(
        &self,
        cells: &Cells,
        mut visit: impl FnMut(Name, &Field, &Value) -> Result<(), E>,
    ) -> Result<(), E> {
        let (present, mut packed) = (cells.view().columns(), cells.view().packed());
        for (name, field) in &self.fields {
            let unpacked;
            let value = if present.contains(field.id)
                && let Some((_, mut bytes)) = packed.find(|(id, _)| *id == field.id)
            {
                unpacked = Value::unpack(&mut bytes).expect("cells are checked when they are made");
                &unpacked
            } else {
                field.default.as_ref().unwrap_or(&Value::Null)
            };
            visit(*name, field, value)?;
        }
        Ok(())
    }

    /// Whether `Converter::arguments` takes these.
    pub fn admits(&self, cells: &Cells) -> bool {
        (cells.view().columns() & !self.all).is_empty()
            && self
                .for_each_value(cells, |_, field, value| field.admits(value).then_some(()).ok_or(()))
                .is_ok()
    }

    fn layout(&self, field: &Field) -> Option<&Layout> {
        self.layouts.iter().find(|(id, _)| *id == field.id).map(|(_, layout)| layout)
    }

    fn rule(&self, field: &Field) -> String {
        let has_rooms = !self.rooms.is_empty() && field.id == ColumnId::PLACE;
        let in_room = if has_rooms { "{ in: key, table, x, y } or " } else { "" };
        let mut forms = expected(&field.kind);
        if self.owners.len() > 1 && field.id == ColumnId::PLACE {
            forms = forms.replace("{ owner: key }", "{ owner: key, table }");
        }
        format!("`{}` of `{}` must be {in_room}{forms}", field.name, self.title)
    }
}

fn set_of<'a>(fields: impl Iterator<Item = &'a Field>) -> ColumnSet {
    fields.fold(ColumnSet::NONE, |set, field| set | ColumnSet::of(field.id))
}

pub(crate) struct Converter {
    pub cx: Cx,
    /// The run's latest error whose message a caller may see: one from `fail`, or one that the game threw.
    pub vetted: Cell<Option<Failure>>,
    /// Elsewhere a field that is `undefined` is left out. In a migration's result it comes of a misspelt column, which
    /// may be about to be dropped.
    pub is_reading_migration: Cell<bool>,
    /// Whether the run has been refused a value for a limit, and not for its type.
    pub is_over_limit: Cell<bool>,
    /// The values that have been read so far of a list, or of some arguments.
    pub items: Scratch<Value>,
    /// The same, of an object.
    fields: Scratch<(ColumnId, Value)>,
    pub raw: Raw,
    pub names: Names,
    /// What the game exports for each table, by its id.
    exports: Vec<Js>,
    /// The tables of rooms.
    rooms: Vec<TableId>,
    /// The class of `{}`, and the identity of its prototype.
    plain: (qjs::JSClassID, Option<usize>),
    edition: Edition,
    _specimens: Vec<Owned>,
}

/// The properties that mean the same in every game.
pub(crate) struct Names {
    x: Name,
    y: Name,
    z: Name,
    owner: Name,
    room: Name,
    table: Name,
    tag: Name,
    pub min: Name,
    pub max: Name,
    pub centre: Name,
    pub column: Name,
    pub row: Name,
}

impl Converter {
    pub fn new(cx: &Cx, edition: Edition, exports: Vec<Js>, rooms: Vec<TableId>) -> JsResult<Self> {
        let raw = Raw::of(cx);
        let names = Names {
            x: raw.intern("x")?,
            y: raw.intern("y")?,
            z: raw.intern("z")?,
            owner: raw.intern("owner")?,
            room: raw.intern("in")?,
            table: raw.intern("table")?,
            tag: raw.intern(Enum::TAG)?,
            min: raw.intern("min")?,
            max: raw.intern("max")?,
            centre: raw.intern("centre")?,
            column: raw.intern("column")?,
            row: raw.intern("row")?,
        };
        let (empty, mut kept) =
            (raw.object()?, specimens(&raw, [names.x, names.y, names.room, names.table])?);
        kept.extend(specimens(&raw, [names.owner, names.table])?);
        kept.extend(specimens(&raw, [names.min, names.max, names.centre, names.column, names.row])?);
        kept.push(raw.bytes(&[])?);
        Ok(Self {
            plain: (raw::class_of(&empty), raw::identity(&*raw.prototype(&empty)?)),
            edition,
            _specimens: kept,
            cx: cx.clone(),
            vetted: Cell::new(None),
            is_reading_migration: Cell::new(false),
            is_over_limit: Cell::new(false),
            items: Scratch::default(),
            fields: Scratch::default(),
            raw,
            names,
            exports,
            rooms,
        })
    }

    /// Drops all that the last run has left here.
    pub fn reset(&self) {
        self.vetted.set(None);
        self.is_reading_migration.set(false);
        self.is_over_limit.set(false);
        self.items.clear();
        self.fields.clear();
    }

    /// Throws an error whose message quotes none of the run's values.
    pub fn fail<T>(&self, message: &str) -> JsResult<T> {
        self.fail_with(Failure::public(message.into()))
    }

    /// The same, for a value that is beyond a limit.
    pub fn fail_at_limit<T>(&self, message: &str) -> JsResult<T> {
        self.is_over_limit.set(true);
        self.fail(message)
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

    #[inline]
    pub fn to_js(&self, value: &Value) -> JsResult<Owned> {
        let raw = &self.raw;
        match *value {
            Value::Null => Ok(raw.null()),
            Value::Bool(flag) => Ok(raw.bool(flag)),
            Value::Int(int) => Ok(raw.number(int as f64)),
            Value::Float(float) => Ok(raw.number(float)),
            Value::Text(ref text) => raw.text(text),
            Value::Bytes(ref bytes) => raw.bytes(bytes),
            Value::Point(point) => {
                let (x, y) = point.metres();
                self.object_of_numbers(&[(self.names.x, x), (self.names.y, y)])
            }
            Value::Row(owner) => self.object_of_numbers(&[(self.names.owner, owner.key().0 as f64)]),
            Value::InRoom(room, point) => self.in_room_to_js(room, point),
            Value::List(ref items) => raw.array(items.iter().map(|item| self.to_js(item))),
            Value::Struct(_) | Value::Variant(..) => {
                self.fail("a struct or an enum was given in place of another type")
            }
        }
    }

    fn object_of_numbers(&self, properties: &[(Name, f64)]) -> JsResult<Owned> {
        let object = self.raw.object()?;
        properties
            .iter()
            .try_for_each(|&(name, number)| self.raw.set(&object, name, self.raw.number(number)))?;
        Ok(object)
    }

    #[inline]
    fn field_to_js(&self, shape: &Shape, field: &Field, value: &Value) -> JsResult<Owned> {
        match (shape.layout(field), value) {
            (Some(layout), _) => self.compound_to_js(layout, value),
            (None, Value::Row(owner)) if shape.owners.len() > 1 => self.owner_to_js(*owner),
            (None, _) => self.to_js(value),
        }
    }

    /// Gives a place the table of its room or its owner. That is the export itself, as `ctx.get` takes it.
    fn set_table(&self, place: &Js, table: TableId) -> JsResult<()> {
        let export = self.exports.get(usize::from(table.0));
        export.map_or(Ok(()), |export| self.raw.set(place, self.names.table, export.clone().into()))
    }

    /// The one of these tables that a value is.
    pub fn table_among(&self, tables: &[TableId], value: &Js) -> Option<TableId> {
        tables.iter().copied().find(|table| self.exports[usize::from(table.0)] == *value)
    }

    fn fill(&self, object: &Js, shape: &Shape, cells: &Cells) -> JsResult<()> {
        shape.for_each_value(cells, |name, field, value| {
            self.raw.set(object, name, self.field_to_js(shape, field, value)?)
        })
    }

    pub fn row(&self, shape: &Shape, key: Key, cells: &Cells) -> JsResult<Owned> {
        let object = self.raw.object()?;
        if let Some(name) = shape.key {
            self.raw.set(&object, name, self.raw.number(key.0 as f64))?;
        }
        self.fill(&object, shape, cells)?;
        Ok(object)
    }

    /// Arguments come from outside, and may have been meant for another version of the game.
    pub fn arguments(&self, shape: &Shape, cells: &Cells) -> JsResult<Owned> {
        self.check_size(shape, cells)?;
        if !(cells.view().columns() & !shape.all).is_empty() {
            return self.fail(&format!("`{}` was given more arguments than it takes", shape.title));
        }
        let object = self.raw.object()?;
        shape.for_each_value(cells, |name, field, value| {
            if field.admits(value) {
                self.raw.set(&object, name, self.field_to_js(shape, field, value)?)
            } else if field.kind.is_compound() {
                self.fail(&shape.rule(field))
            } else {
                self.refuse(shape.rule(field), &*self.to_js(value)?)
            }
        })?;
        Ok(object)
    }

    /// The fields that an object gives, and its key if it has one. They may be too large for a row.
    pub fn read(&self, shape: &Shape, object: &Js) -> JsResult<(Option<Key>, Cells)> {
        if !object.is_object() {
            return self.refuse(format!("`{}` needs an object here", shape.title), object);
        }
        let not_plain =
            || self.fail(&format!("`{}` needs a plain object here, such as {{ name: value }}", shape.title));
        if raw::class_of(object) != self.plain.0 {
            return not_plain();
        }
        let (mut key, mut given, values) = (None, ColumnSet::NONE, self.fields.frame());
        let flag = &self.is_reading_migration;
        let refuses_undefined = if self.edition < Edition::Release04 { flag.take() } else { flag.get() };
        self.raw.for_each_key(object, |name| {
            let value = self.raw.get(object, name)?;
            match shape.fields.iter().find(|(known, _)| *known == name) {
                _ if value.is_undefined() && refuses_undefined => {
                    let name = copies::excerpt(&*self.raw.text_of(name)?, QUOTED_BYTES).unwrap_or_default();
                    return self.fail(&format!(
                        "a migration returns undefined for `{name}` of `{}`: its row has the earlier game's names",
                        shape.title
                    ));
                }
                _ if value.is_undefined() => {}
                Some((_, field)) => {
                    values.push((field.id, self.field(shape, field, &value)?));
                    given = given | ColumnSet::of(field.id);
                }
                None if shape.key == Some(name) => key = Some(self.key(&value)?),
                None if shape.is_variant && name == self.names.tag => {}
                None => {
                    let name = copies::excerpt(&*self.raw.text_of(name)?, QUOTED_BYTES).unwrap_or_default();
                    let details = format!("`{}` has no `{name}`", shape.title);
                    return self.fail_with(Failure {
                        public: format!("`{}` has no such field", shape.title),
                        details,
                    });
                }
            }
            Ok(())
        })?;
        if raw::identity(&*self.raw.prototype(object)?) != self.plain.1 && self.edition > Edition::First {
            // A getter of its class, or a field that it inherits, is not among an object's own keys.
            let unread = shape.fields.iter().filter(|(_, field)| !given.contains(field.id));
            for name in unread.map(|(name, _)| *name).chain(shape.key.filter(|_| key.is_none())) {
                let value = self.raw.get(object, name)?;
                if !value.is_undefined() && !value.is_function() {
                    return not_plain();
                }
            }
        }
        Ok((key, Cells::from_slice(&mut values.items())))
    }

    /// Adds the defaults, and insists on everything else.
    pub fn complete(&self, shape: &Shape, mut cells: Cells) -> JsResult<Cells> {
        let absent = !cells.view().columns();
        if let Some((_, field)) =
            shape.fields.iter().find(|(_, it)| (shape.required & absent).contains(it.id))
        {
            return self.fail(&format!("{}, not missing", shape.rule(field)));
        }
        if !(shape.defaults.view().columns() & absent).is_empty() {
            cells = shape.defaults.view().patch(cells.view());
        }
        self.check_size(shape, &cells).map(|()| cells)
    }

    #[inline]
    pub fn check_size(&self, shape: &Shape, cells: &Cells) -> JsResult<()> {
        if Row::is_oversized(cells) { self.fail_at_limit(&oversized(shape)) } else { Ok(()) }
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
            Some(read) if !matches!(read, Value::Row(_)) || shape.owners.len() < 2 => Ok(read),
            _ if matches!(field.kind, Type::Place { owner: Some(_), .. })
                && let Some(owner) = self.owner(shape, value)? =>
            {
                Ok(Value::Row(owner))
            }
            _ if matches!(field.kind, Type::Place { position: true, .. })
                && let Some(place) = self.in_room(shape, value)? =>
            {
                Ok(place)
            }
            _ => self.refuse(shape.rule(field), value),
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
        Ok(match kind {
            Type::Bool => value.as_bool().map(Value::Bool),
            Type::Int { .. } | Type::Key => integer(value).map(Value::Int),
            Type::Float => value.as_number().map(Value::Float),
            Type::Text => match copies::text(value, Row::LIMIT_BYTES) {
                None if value.is_string() => {
                    return self.fail(
                        "a string has half of a surrogate pair, as when an emoji is cut in two: cut `[...text]` \
                         instead, or use `toWellFormed()`",
                    );
                }
                text => text.map(Value::Text),
            },
            _ if !value.is_object() => None,
            Type::Struct(_) | Type::Enum(_) => None,
            Type::Bytes => bytes(value),
            Type::Place { owner: Some(table), .. } if self.raw.has(value, self.names.owner)? => {
                let owner = RowId::new(*table, self.key(&*self.raw.get(value, self.names.owner)?)?);
                self.has_only(value, &[self.names.owner])?.then_some(Value::Row(owner))
            }
            Type::Point | Type::Place { .. } => self.point(value)?.map(Value::Point),
            Type::List(item) => self.list(value, |value| self.typed(item, value))?,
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

    fn point(&self, value: &Js) -> JsResult<Option<Point>> {
        self.point_with(value, &[self.names.x, self.names.y])
    }

    /// The same, for an object that may have all these properties.
    #[inline]
    fn point_with(&self, value: &Js, names: &[Name]) -> JsResult<Option<Point>> {
        if !value.is_object() {
            return Ok(None);
        }
        let Names { x, y, z, .. } = self.names;
        let number = |name| self.raw.get(value, name).map(|it| it.as_number());
        let point = number(x)?.zip(number(y)?).and_then(|(x, y)| Point::from_metres(x, y));
        // A vector class may have `z` as a getter, which is not among an object's own keys.
        let is_flat = || JsResult::Ok(self.raw.get(value, z)?.is_undefined());
        Ok(if point.is_some() && is_flat()? && self.has_only(value, names)? { point } else { None })
    }

    /// Whether every other property is undefined, so that reading only `names` drops nothing.
    fn has_only(&self, object: &Js, names: &[Name]) -> JsResult<bool> {
        let mut has_only = true;
        self.raw.for_each_key(object, |name| {
            has_only = has_only && (names.contains(&name) || self.raw.get(object, name)?.is_undefined());
            Ok(())
        })?;
        Ok(has_only)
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
        let rule = "a call may return a boolean, number, string, Uint8Array or point { x, y } and nothing else, or a list of them, and not a large one";
        match read {
            Some(read) if small(&read) => Ok(read),
            Some(_) => self.fail_at_limit(rule),
            None => self.fail(rule),
        }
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

/// Makes an object with each of these properties alone, as most updates are, and one with the first two, the first three,
/// and so on.
///
/// QuickJS shares a hidden class between objects whose properties were added in the same order, but frees it with the last
/// of them. While these exist, each run finds the classes of its rows and does not build them again.
fn specimens(raw: &Raw, names: impl IntoIterator<Item = Name>) -> JsResult<Vec<Owned>> {
    const PROPERTIES_MAX: usize = 12;
    let names: Vec<_> = names.into_iter().take(PROPERTIES_MAX).collect();
    let with = |names: &[Name]| {
        let object = raw.object()?;
        names.iter().try_for_each(|name| raw.set(&object, *name, raw.null()))?;
        Ok(object)
    };
    (0..=names.len()).map(|count| &names[..count]).chain(names.chunks(1).skip(1)).map(with).collect()
}

fn integer(value: &Js) -> Option<i64> {
    let number = value.as_number()?;
    (number.abs() < INTEGER_LIMIT && number as i64 as f64 == number).then_some(number as i64)
}

/// Of more than could ever fit a row, it copies only enough to show that.
fn bytes(value: &Js) -> Option<Value> {
    // SAFETY: no JavaScript runs before the bytes have been copied.
    let bytes = unsafe { value.as_object()?.as_typed_array::<u8>()?.as_bytes() }?;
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
