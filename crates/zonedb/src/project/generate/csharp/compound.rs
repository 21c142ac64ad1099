//! A game's structs and enums in C#. A struct wraps a `Value` as a row type wraps a `Row`, so reading it allocates nothing.

use super::super::names::{Compounds, pascal};
use super::{cell, literal, parameters, property, scope};
use zonedb_model::schema::{Enum, Field, Type};
use zonedb_model::{Cells, Value};

/// The names that these types cannot have. No member may have the name of its type, and a conversion would hide a C#
/// enum from the other conversions.
pub fn clashing_names(names: &Compounds) -> Vec<String> {
    let clashes = |(kind, name): &(&Type, &str)| match kind {
        Type::Enum(choices) if choices.is_plain() => {
            *name == "ToValue" || names.iter().any(|(_, other)| name.strip_prefix("Read") == Some(other))
        }
        Type::Enum(_) => ["Untyped", "Kind"].contains(name),
        _ => ["Untyped", "Create"].contains(name),
    };
    names.iter().filter(clashes).map(|(_, name)| name.into()).collect()
}

/// The types, and a class of the extension methods that convert them. Unlike a static method, an extension method
/// cannot be hidden by a property that has the name of its type.
pub fn declarations(names: &Compounds) -> String {
    let (mut types, mut conversions) = (String::new(), String::new());
    for (kind, name) in names.iter() {
        let (declaration, converters) = match kind {
            Type::Enum(choices) if choices.is_plain() => plain(name, choices),
            Type::Enum(choices) => (tagged(names, name, choices), wrapper_conversions(name)),
            Type::Struct(declared) => {
                (record(names, name, &declared.fields, true), wrapper_conversions(name))
            }
            _ => continue,
        };
        types += &declaration;
        conversions += &converters;
    }
    if types.is_empty() {
        types
    } else {
        format!("{types}\n    public static class Conversions\n    {{{conversions}    }}\n")
    }
}

fn wrapper_conversions(name: &str) -> String {
    format!(
        "
        public static {name} Read{name}(this Value value) => new {name}(value);
        public static Value ToValue(this {name} value) => value.Untyped;
        public static Value ToValue(this {name}? value) => value.GetValueOrDefault().Untyped;
"
    )
}

/// A C# enum, and its conversions. `Unknown` stands for a variant that was published after these bindings were made.
/// If that variant has fields, every value comes as a struct.
fn plain(name: &str, choices: &Enum) -> (String, String) {
    let mut members = scope(&["Unknown"]);
    let (mut list, mut reads, mut writes) = (String::new(), String::new(), String::new());
    for variant in &choices.variants {
        let (member, text) = (members.claim(pascal(&variant.name)), literal(&variant.name));
        list += &format!(", {member}");
        reads += &format!("                case {text}: return {name}.{member};\n");
        writes += &format!("                case {name}.{member}: return {text};\n");
    }
    let tag = literal(Enum::TAG);
    let conversions = format!(
        "
        public static {name} Read{name}(this Value value)
        {{
            switch ((value.Kind == global::ZoneDb.ValueKind.Struct ? value[{tag}] : value).AsText())
            {{
{reads}                default: return {name}.Unknown;
            }}
        }}

        public static Value ToValue(this {name} value)
        {{
            switch (value)
            {{
{writes}                default: return \"\";
            }}
        }}

        public static Value ToValue(this {name}? value) => value.HasValue ? value.Value.ToValue() : default(Value);
"
    );
    (format!("\n    public enum {name} {{ Unknown{list} }}\n"), conversions)
}

/// For each variant `chase`: the factory `Chase(...)`, the test `IsChase`, and `AsChase` if it has fields to read.
fn tagged(names: &Compounds, name: &str, choices: &Enum) -> String {
    // A nested type must not hide one of the game's.
    let outer = names.iter().map(|(_, name)| name).filter(|name| name.ends_with("Fields"));
    let mut members = scope(&outer.chain([name, "Untyped", "Kind", "ToValue"]).collect::<Vec<_>>());
    let mut body = String::new();
    for variant in &choices.variants {
        let (factory, text) = (members.claim(pascal(&variant.name)), literal(&variant.name));
        let (test, (parameters, arguments)) =
            (members.claim(format!("Is{factory}")), parameters(names, &variant.fields));
        body += &format!(
            "
        public static {name} {factory}({parameters}) => new {name}(global::ZoneDb.Value.Variant({text}, {arguments}));
        public bool {test} => Kind == {text};
"
        );
        if !variant.fields.is_empty() {
            let (view, fields) =
                (members.claim(format!("As{factory}")), members.claim(format!("{factory}Fields")));
            body += &format!(
                "        public {fields}? {view} => {test} ? new {fields}(Untyped) : ({fields}?)null;\n"
            );
            let nested = record(names, &fields, &variant.fields, false);
            body.extend(
                nested
                    .lines()
                    .map(|line| if line.is_empty() { "\n".into() } else { format!("    {line}\n") }),
            );
        }
    }
    wrapper(name, &format!("        public string Kind => Untyped[{}].AsText();\n{body}", literal(Enum::TAG)))
}

fn record(names: &Compounds, name: &str, fields: &[Field], has_factory: bool) -> String {
    let mut members = scope(&[name, "Untyped", "Create", "ToValue"]);
    let mut body: String =
        fields.iter().map(|field| property(names, &mut members, field, &cell_or_default(field))).collect();
    if has_factory {
        let (parameters, arguments) = parameters(names, fields);
        body += &format!(
            "\n        public static {name} Create({parameters}) => new {name}(global::ZoneDb.Value.Struct({arguments}));\n"
        );
    }
    wrapper(name, &body)
}

/// A value that the program has made lacks the fields that it left out.
fn cell_or_default(field: &Field) -> String {
    let cell = cell(field, field.optional || field.default.is_some());
    let Some(default) = &field.default else { return cell };
    format!("({cell}.Kind == global::ZoneDb.ValueKind.Missing ? {} : {cell})", constant(&field.kind, default))
}

/// The expression that makes this value of this type.
fn constant(of: &Type, value: &Value) -> String {
    let members = |fields: &[Field], cells: &Cells| {
        let entry =
            |it: &Field| format!("{{ {}, {} }}", literal(&it.name), constant(&it.kind, &it.read(cells)));
        format!("new Arguments {{ {} }}", fields.iter().map(entry).collect::<Vec<_>>().join(", "))
    };
    let made = match (of, value) {
        (_, Value::Bool(it)) => format!("Of({it})"),
        (_, Value::Int(it)) => format!("Of({it}L)"),
        (_, Value::Float(it)) => format!("Of({it:?}d)"),
        (_, Value::Text(it)) => format!("Of({})", literal(it)),
        (_, Value::Bytes(it)) => {
            format!("Of(new byte[] {{ {} }})", it.iter().map(u8::to_string).collect::<Vec<_>>().join(", "))
        }
        (_, Value::Point(it)) => format!("Of(new Point({} / 1000d, {} / 1000d))", it.x, it.y),
        (Type::List(item), Value::List(items)) => {
            let items: Vec<_> = items.iter().map(|it| constant(item, it)).collect();
            format!("List(new Value[] {{ {} }}, _ => _)", items.join(", "))
        }
        (Type::Struct(declared), Value::Struct(cells)) => {
            format!("Struct({})", members(&declared.fields, cells))
        }
        (Type::Enum(choices), Value::Variant(id, cells)) => {
            let variant = choices.variant(*id).expect("a default fits its type");
            match choices.is_plain() {
                true => format!("Of({})", literal(&variant.name)),
                false => format!("Variant({}, {})", literal(&variant.name), members(&variant.fields, cells)),
            }
        }
        _ => "Null".into(),
    };
    format!("global::ZoneDb.Value.{made}")
}

fn wrapper(name: &str, body: &str) -> String {
    format!(
        "
    public readonly struct {name}
    {{
        public readonly Value Untyped;
        public {name}(Value value) {{ Untyped = value; }}

{body}    }}
"
    )
}
