//! Bindings for the Rust client: a struct for each kind of row and each set of arguments, and a method for each call and query.
//!
//! They need no crate but `zonedb-client`, whose module `typed` has the parts that are the same for every game.

use super::names::{Compounds, Scope, pascal};
use zonedb_model::query::QueryDef;
use zonedb_model::schema::{CallDef, Enum, Field, Schema, Table, Type};

/// What the bindings are called unless `--out` says otherwise.
pub const FILE: &str = "bindings.rs";

/// The bindings use these names, so no type of the game may have one.
const RESERVED_TYPES: &str = "Game Self Client Committed Error Subscription Deserialize Serialize Option Result String Vec \
    Future FnMut Send Some None";

/// The keywords of every edition, which a field or a method cannot be called.
const KEYWORDS: &str = "abstract as async await become box break const continue crate do dyn else enum extern false final fn for \
    gen if impl in let loop macro match mod move mut override priv pub ref return self static struct super trait true try \
    type typeof unsafe unsized use virtual where while yield";

const SERDE: &str = "#[serde(crate = \"typed::serde\")]";

/// The text of one Rust module.
pub fn bindings(schema: &Schema) -> String {
    let mut types = Scope::new(RESERVED_TYPES.split_whitespace());
    let row_name = |table: &Table| pascal(&table.name) + if table.is_event() { "Event" } else { "Row" };
    let rows = schema.tables.iter().map(|table| types.claim(row_name(table))).collect();
    let names = &Compounds::new(schema, &mut types);
    let mut module =
        Module { schema, names, rows, types, members: scope(), methods: String::new(), items: String::new() };
    names.iter().for_each(|(of, name)| module.compound(of, name));
    for (table, name) in schema.tables.iter().zip(module.rows.clone()) {
        module.row(&name, table, |_| true);
    }
    schema.calls.iter().for_each(|call| module.call(call));
    schema.queries.iter().for_each(|query| module.query(query));
    let Module { methods, items, .. } = module;
    format!(
        "//! Written by `zonedb generate --lang rust`. Change the game, not this file.

#![allow(dead_code, unused_imports, non_camel_case_types, clippy::all)]

use std::future::Future;
use zonedb_client::typed::{{self, serde::Deserialize, serde::Serialize}};
use zonedb_client::{{Client, Committed, Error, Subscription}};

/// The game's calls and queries, made through one client.
#[derive(Clone)]
pub struct Game(pub Client);

impl Game {{{methods}}}
{items}"
    )
}

struct Module<'a> {
    schema: &'a Schema,
    names: &'a Compounds<'a>,
    /// The type of each table's whole rows.
    rows: Vec<String>,
    types: Scope,
    /// The names of `methods`.
    members: Scope,
    /// Those of `Game`.
    methods: String,
    items: String,
}

impl Module<'_> {
    fn compound(&mut self, of: &Type, name: &str) {
        let Type::Enum(choices) = of else {
            let fields = super::names::inner_fields(of).flatten();
            return self.record(
                name,
                "Serialize, Deserialize",
                self.fields(&mut scope(), fields, "pub ", false),
            );
        };
        let (mut taken, mut variants, mut arms) =
            (Scope::new(["Self", "Unknown"]), String::new(), String::new());
        for variant in &choices.variants {
            let fields = self.fields(&mut scope(), &variant.fields, "", false);
            let fields: String = fields.lines().map(|line| format!("    {line}\n")).collect();
            let body = if fields.is_empty() { fields } else { format!(" {{\n{fields}    }}") };
            let member = taken.claim(pascal(&variant.name));
            variants += &format!("    #[serde(rename = {:?})]\n    {member}{body},\n", variant.name);
            arms += &format!("            {:?} => Self::{member},\n", variant.name);
        }
        let (traits, tag, other) = match choices.is_plain() {
            true => ("Copy, Eq, Hash, Serialize", String::new(), ""),
            false => ("Serialize, Deserialize", format!("#[serde(tag = {:?})]\n", Enum::TAG), "other, "),
        };
        self.items += &format!(
            "
#[derive(Clone, Debug, PartialEq, {traits})]
{SERDE}
{tag}pub enum {name} {{
{variants}    /// A variant that was published after these bindings were made. It cannot be sent.
    #[serde({other}skip_serializing)]
    Unknown,
}}
"
        );
        self.items.extend(choices.is_plain().then(|| plain_reader(name, &arms)));
    }

    fn row(&mut self, name: &str, table: &Table, is_shown: impl Fn(&Field) -> bool) {
        let (id, name_of_key) = (Default::default(), table.key_name.clone());
        let key = Field { id, name: name_of_key, kind: Type::Key, optional: false, default: None };
        let shown = (!table.is_event())
            .then_some(&key)
            .into_iter()
            .chain(table.columns.iter().filter(|it| is_shown(it)));
        let outside = |field: &Field| match field.kind {
            Type::Place { position, .. } if self.schema.has_several_owners(table) => {
                if position { "typed::Place<typed::OwnedBy>" } else { "typed::OwnedBy" }.into()
            }
            _ => self.kind(&field.kind),
        };
        let kind = |field: &Field| match field.kind {
            Type::Place { .. } if !self.schema.rooms_for(table.id).is_empty() => {
                format!("typed::OrIn<{}>", outside(field))
            }
            _ => outside(field),
        };
        self.record(name, "Deserialize", Self::fields_with(&mut scope(), shown, "pub ", false, kind));
    }

    fn call(&mut self, call: &CallDef) {
        let (method, (parameter, arguments)) =
            (self.members.claim(snake(&call.name)), self.arguments(&call.name, &call.params));
        self.methods += &format!(
            "
    pub fn {method}(&self{parameter}) -> impl Future<Output = Result<Committed, Error>> + use<> {{
        let answer = {arguments}.map(|args| self.0.call({:?}, args));
        async move {{ answer?.await }}
    }}
",
            call.name
        );
    }

    /// The methods `view` and `view_with`, the result `ViewQuery`, and `ViewChange` for the callback.
    fn query(&mut self, query: &QueryDef) {
        let [result, change] =
            ["Query", "Change"].map(|suffix| self.types.claim(pascal(&query.name) + suffix));
        let (mut getters, mut variants, mut arms) = (String::new(), String::new(), String::new());
        let (mut members, mut taken) = (scope(), Scope::new(["Self"]));
        let mut tables = Vec::new();
        for source in query.selects.iter().flat_map(|select| &select.sources) {
            let Some(table) = self.schema.table(source.table) else { continue };
            let is_shown = |column: &Field| source.columns.contains(column.id);
            let mut row = self.rows[usize::from(table.id.0)].clone();
            if !table.columns.iter().all(is_shown) {
                row = self.types.claim(pascal(&query.name) + row.as_str());
                self.row(&row, table, is_shown);
            }
            let (name, variant) = (&table.name, taken.claim(pascal(&table.name)));
            let owner = match self.schema.owners(table) {
                [only] => self.schema.table(*only).map(|it| it.name.as_str()),
                _ => None,
            };
            let (content, parse) = match (table.is_event(), owner) {
                (true, None) => (row.clone(), "typed::parse(change.row())".into()),
                (true, _) => (row.clone(), format!("typed::parse_owned(change.row(), {owner:?})")),
                (false, None) => (format!("typed::RowChange<{row}>"), "typed::RowChange::of(change)".into()),
                (false, _) => (
                    format!("typed::RowChange<{row}>"),
                    format!("typed::RowChange::of_owned(change, {owner:?})"),
                ),
            };
            let strings =
                Vec::from_iter(table.columns.iter().filter(|it| is_shown(it)).flat_map(Field::strings));
            let (parse, mut checked) = match strings.is_empty() {
                true => (parse, String::new()),
                false => (
                    format!("typed::check_strings(change.row(), &{strings:?}).and_then(|()| {parse})"),
                    format!(".with_strings(&{strings:?})"),
                ),
            };
            checked.extend(owner.map(|owner| format!(".with_owner({owner:?})")));
            tables.push(name);
            variants += &format!("    {variant}({content}),\n");
            arms += &format!("            {name:?} => on_change({parse}.map({change}::{variant})),\n");
            if !table.is_event() {
                let getter = members.claim(snake(name));
                getters += &format!(
                    "\n    pub fn {getter}(&self) -> typed::Table<'_, {row}> {{\n        typed::Table::new(&self.0, {name:?}){checked}\n    }}\n"
                );
            }
        }
        let (parameter, arguments) = self.arguments(&query.name, &query.params);
        let (name, method) = (&query.name, self.members.claim(snake(&query.name)));
        let listening = self.members.claim(format!("{}_with", snake(name)));
        self.methods += &format!(
            "
    /// Returns once the result is whole.
    pub async fn {method}(&self{parameter}) -> Result<{result}, Error> {{
        self.0.subscribe({name:?}, {arguments}?).await.map({result})
    }}

    /// The same, and `on_change` is told of each row of the snapshot, and of every change and event after it.
    pub async fn {listening}(
        &self{parameter},
        mut on_change: impl FnMut(Result<{change}, typed::Outdated>) + Send + 'static,
    ) -> Result<{result}, Error> {{
        let listen = move |change: &zonedb_client::Change| match change.row().table() {{
{arms}            _ => typed::check_tables(change.row(), &{tables:?}).unwrap_or_else(|why| on_change(Err(why))),
        }};
        self.0.subscribe_with({name:?}, {arguments}?, listen).await.map({result})
    }}
"
        );
        self.items += &format!(
            "
/// A live result. Dropping it unsubscribes.
pub struct {result}(pub Subscription);

impl {result} {{{getters}}}

#[derive(Clone, Debug, PartialEq)]
pub enum {change} {{
{variants}}}
"
        );
    }

    /// Declares a struct for some parameters. Returns a method's parameter of that type, and the expression that passes it on.
    fn arguments(&mut self, owner: &str, params: &[Field]) -> (String, &'static str) {
        if params.is_empty() {
            return (String::new(), "typed::arguments(())");
        }
        let name = self.types.claim(pascal(owner) + "Args");
        let has_default = params.iter().all(|param| param.optional || param.default.is_some());
        let traits = if has_default { "Default, Serialize" } else { "Serialize" };
        self.record(&name, traits, self.fields(&mut scope(), params, "pub ", true));
        (format!(", args: {name}"), "typed::arguments(args)")
    }

    fn record(&mut self, name: &str, traits: &str, fields: String) {
        self.items += &format!(
            "\n#[derive(Clone, Debug, PartialEq, {traits})]\n{SERDE}\npub struct {name} {{\n{fields}}}\n"
        );
    }

    fn fields<'f>(
        &self,
        taken: &mut Scope,
        fields: impl IntoIterator<Item = &'f Field>,
        visibility: &str,
        are_params: bool,
    ) -> String {
        Self::fields_with(taken, fields, visibility, are_params, |field| self.kind(&field.kind))
    }

    /// A parameter that has a default gets an `Option` of its own, whose `None` leaves the argument out.
    fn fields_with<'f>(
        taken: &mut Scope,
        fields: impl IntoIterator<Item = &'f Field>,
        visibility: &str,
        are_params: bool,
        kind_of: impl Fn(&Field) -> String,
    ) -> String {
        let declare = |field: &Field| {
            let (name, mut kind, mut options) = (taken.claim(snake(&field.name)), kind_of(field), Vec::new());
            let is_omissible = are_params && field.default.is_some();
            if name != field.name {
                options.push(format!("rename = {:?}", field.name));
            }
            if field.optional {
                kind = format!("Option<{kind}>");
            }
            // Serde would read a field that is missing, as after a rename, as `None`.
            if field.optional && !are_params {
                options.push("deserialize_with = \"Option::deserialize\"".into());
            }
            if field.optional && field.kind == Type::Float {
                options.push(format!(
                    "serialize_with = \"typed::finite{}\"",
                    if is_omissible { "_if_given" } else { "" }
                ));
            }
            if is_omissible {
                kind = format!("Option<{kind}>");
                options.push("skip_serializing_if = \"Option::is_none\"".into());
            }
            let options = if options.is_empty() {
                String::new()
            } else {
                format!("    #[serde({})]\n", options.join(", "))
            };
            format!("{options}    {visibility}{name}: {kind},\n")
        };
        fields.into_iter().map(declare).collect()
    }

    /// Every integer is an `i64`, so that a publish can widen it.
    fn kind(&self, of: &Type) -> String {
        match of {
            Type::Bool => "bool".into(),
            Type::Int { .. } => "i64".into(),
            Type::Float => "f64".into(),
            Type::Text => "String".into(),
            Type::Bytes => "typed::Bytes".into(),
            Type::Key => "typed::Key".into(),
            Type::Point | Type::Place { owner: None, .. } => "typed::Point".into(),
            Type::Place { position: false, .. } => "typed::Owned".into(),
            Type::Place { .. } => "typed::Place".into(),
            Type::List(item) => format!("Vec<{}>", self.kind(item)),
            Type::Struct(_) | Type::Enum(_) => self.names.name(of).into(),
        }
    }
}

/// Reads an enum without fields, even after a publish has given it a variant that has some.
fn plain_reader(name: &str, arms: &str) -> String {
    format!(
        "
impl<'de> Deserialize<'de> for {name} {{
    fn deserialize<D: typed::serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {{
        typed::variant_name(from).map(|name| match name.as_str() {{
{arms}            _ => Self::Unknown,
        }})
    }}
}}
"
    )
}

/// For fields or methods. A keyword gets an underscore, since `r#self` and `r#crate` are not allowed.
fn scope() -> Scope {
    Scope::new(KEYWORDS.split_whitespace())
}

fn snake(name: &str) -> String {
    let (mut words, mut follows_capital) = (String::new(), true);
    for letter in pascal(name).chars() {
        words.extend(
            (letter.is_uppercase() && !follows_capital)
                .then_some('_')
                .into_iter()
                .chain(letter.to_lowercase()),
        );
        follows_capital = letter.is_uppercase();
    }
    words
}
