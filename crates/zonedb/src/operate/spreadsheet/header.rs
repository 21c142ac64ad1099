//! Finds a sheet's delimiter and its row of headings, and says what each heading stands for.

use csv::ByteRecord;
use zonedb_model::Faults;
use zonedb_model::schema::{Field, Table, Type};

/// A title and notes may take this many rows above the headings.
const TITLE_ROWS_MAX: usize = 20;

/// Names that headings may still have, each with its column's present one.
type FormerNames = [(String, String)];

/// A column of a table, or a part of one.
#[derive(Clone)]
pub struct Target {
    pub path: Vec<String>,
    pub kind: Type,
    /// It has no default, and may not be null.
    pub is_required: bool,
}

/// What the cells under one heading are.
pub enum Heading {
    Target(Target),
    /// The heading begins with `#`.
    Notes,
    Blank,
}

/// The delimiter, and the index of the record, that name most of the table's columns. The first of equals wins.
pub fn find(start: &[u8], table: &Table, former: &FormerNames) -> Option<(u8, usize)> {
    let candidates = b",;\t".iter().flat_map(|&delimiter| {
        let records = super::records::lenient(start, delimiter).into_byte_records().take(TITLE_ROWS_MAX + 1);
        records.map_while(Result::ok).enumerate().map(move |(index, record)| {
            let named =
                record.iter().filter(|cell| resolve(table, former, &String::from_utf8_lossy(cell)).is_some());
            (named.count(), (delimiter, index))
        })
    });
    let best = candidates.min_by_key(|(named, _)| std::cmp::Reverse(*named));
    best.filter(|(named, _)| *named > 0).map(|(_, found)| found)
}

pub fn read(
    record: &ByteRecord,
    line: u64,
    table: &Table,
    former: &FormerNames,
) -> Result<Vec<Heading>, String> {
    let (mut headings, mut paths, mut faults) = (Vec::new(), Vec::<Vec<String>>::new(), Faults::default());
    let mut fault = |why: String| faults.add(format!("line {line}: {why}"));
    for cell in record {
        let text = String::from_utf8_lossy(cell);
        match (text.trim(), resolve(table, former, &text)) {
            ("", _) => headings.push(Heading::Blank),
            (text, _) if text.starts_with('#') => headings.push(Heading::Notes),
            (text, None) => fault(format!(
                "there is no column `{text:.64}`, only [{}]. A heading that begins with # is skipped",
                names(table)
            ))?,
            (text, Some(target)) => {
                if paths.iter().any(|path| path.starts_with(&target.path) || target.path.starts_with(path)) {
                    fault(format!("`{text}` is given twice"))?;
                }
                paths.push(target.path.clone());
                headings.push(Heading::Target(target));
            }
        }
    }
    for column in columns(table).iter().filter(|column| column.is_required) {
        if !paths.iter().any(|path| path.starts_with(&column.path)) {
            fault(format!("the column `{}` is missing", column.path[0]))?;
        }
    }
    faults.finish().map(|()| headings)
}

pub fn names(table: &Table) -> String {
    Vec::from_iter(columns(table).iter().map(|column| column.path.concat())).join(", ")
}

/// The item of exactly this name, or else the only one whose name differs just in case, spaces and underscores.
pub fn named<'a, T>(items: &'a [T], text: &str, name: impl Fn(&T) -> &str) -> Option<&'a T> {
    let loosely = |name: &str| name.replace([' ', '_'], "").to_lowercase();
    let mut alike = items.iter().filter(|item| loosely(name(item)) == loosely(text.trim()));
    items
        .iter()
        .find(|item| name(item) == text.trim())
        .or_else(|| alike.next().filter(|_| alike.next().is_none()))
}

fn resolve(table: &Table, former: &FormerNames, heading: &str) -> Option<Target> {
    let mut found: Option<Target> = None;
    for text in heading.split('.') {
        let choices = found.as_ref().map_or_else(|| columns(table), |outer| parts(&outer.kind));
        let choose = |text| named(&choices, text, |choice| &choice.path[0]);
        let renamed = || choose(&named(former, text, |it| &it.0).filter(|_| found.is_none())?.1);
        let part = choose(text).or_else(renamed)?.clone();
        found =
            Some(Target { path: [found.map_or(Vec::new(), |outer| outer.path), part.path].concat(), ..part });
    }
    found
}

fn columns(table: &Table) -> Vec<Target> {
    [bare(&table.key_name, Type::Key)].into_iter().chain(table.columns.iter().map(of_field)).collect()
}

fn parts(kind: &Type) -> Vec<Target> {
    let point = || vec![bare("x", Type::Float), bare("y", Type::Float)];
    match kind {
        Type::Point => point(),
        Type::Place { .. } => {
            [point(), vec![bare("table", Type::Text), bare("key", Type::Key), bare("in", Type::Key)]].concat()
        }
        Type::Struct(declared) => declared.fields.iter().map(of_field).collect(),
        _ => Vec::new(),
    }
}

fn of_field(field: &Field) -> Target {
    Target {
        is_required: !field.optional && field.default.is_none(),
        ..bare(&field.name, field.kind.clone())
    }
}

fn bare(name: &str, kind: Type) -> Target {
    Target { path: vec![name.into()], kind, is_required: false }
}
