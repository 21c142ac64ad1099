//! Text in a cell of CSV, on which neither a spreadsheet nor a terminal acts, and the way back to that text.
//!
//! A spreadsheet that uses another separator sees no quotes, and may begin a cell inside the text. So a *guard*, which is an
//! apostrophe, goes to each place where a cell could begin with a formula. Control characters become *escapes*, such as `\u{d}`.
//!
//! Designers write cells too, and mean their apostrophes and backslashes. So a cell is decoded only if it is exactly what
//! [`to_cell`] gives for some text. A cell with a guard has no other apostrophe, so a quotation such as `'+5'` is never one.

use super::{as_declared, numbers};
use std::borrow::Cow;
use std::collections::BTreeSet;
use zonedb_model::Value;
use zonedb_model::schema::{Schema, Table, Type};
use zonedb_server::printing::is_acted_on;

const GUARD: char = '\'';
const SIGNS: [char; 4] = ['=', '+', '-', '@'];
/// A tab and a carriage return separate too, but are escaped.
const SEPARATORS: [char; 4] = [',', ';', '|', '\n'];
/// Whole cells, for the columns in which an empty cell stands for something else.
pub const NULL: &str = r"\{null}";
const EMPTY: &str = r"\{empty}";

/// The names of the columns in which an empty cell would not be read as null, or as an empty string.
#[derive(Default)]
pub struct Blanks {
    not_null: BTreeSet<String>,
    not_empty: BTreeSet<String>,
}

impl Blanks {
    pub fn add(&mut self, schema: &Schema, table: &Table) {
        for column in as_declared(schema, table).columns {
            let default = column.default.filter(|it| *it != Value::Null);
            if column.optional && default.is_some() {
                self.not_null.insert(column.name.clone());
            }
            let is_empty = match (&column.kind, default) {
                (Type::Text, None) => !column.optional,
                (Type::Text, Some(default)) => default == Value::Text(String::new()),
                (Type::Bytes, default) => default == Some(Value::Bytes(Vec::new())),
                _ => continue,
            };
            self.not_empty.extend((!is_empty).then_some(column.name));
        }
    }

    /// The cell for null under this heading.
    pub fn null_in(&self, heading: &str) -> &'static str {
        if self.not_null.contains(heading) { NULL } else { "" }
    }

    /// The cell for an empty string under this heading.
    pub fn empty_in(&self, heading: &str) -> &'static str {
        if self.not_empty.contains(heading) { EMPTY } else { "" }
    }
}

pub fn to_cell(text: &str) -> String {
    let mut escaped = escape(text);
    if escaped.contains(GUARD) && !places_to_guard(&escaped).is_empty() {
        escaped = escaped.replace(GUARD, &GUARD.escape_unicode().to_string());
    }
    let (mut cell, mut copied) = (String::with_capacity(escaped.len()), 0);
    for place in places_to_guard(&escaped) {
        cell.push_str(&escaped[std::mem::replace(&mut copied, place)..place]);
        cell.push(GUARD);
    }
    cell + &escaped[copied..]
}

pub fn from_cell(cell: &str) -> Cow<'_, str> {
    if cell == EMPTY {
        return "".into();
    } else if !cell.contains([GUARD, '\\']) {
        return cell.into();
    }
    let (mut escaped, mut copied) = (String::with_capacity(cell.len()), 0);
    for place in places_to_guard(cell).into_iter().filter(|place| cell[*place..].starts_with(GUARD)) {
        escaped.push_str(&cell[std::mem::replace(&mut copied, place + 1)..place]);
    }
    let text = unescape(&(escaped + &cell[copied..]));
    if to_cell(&text) == cell { text.into() } else { cell.into() }
}

/// The offsets at which a cell could begin with a formula, in order. Adding guards there moves these, and changes no other.
fn places_to_guard(text: &str) -> Vec<usize> {
    // `ahead` is the rest of the text, without the spaces and quotes at its start.
    let (mut places, mut ahead) = (Vec::new(), "");
    for (offset, character) in text.char_indices().rev() {
        let could_run = match character {
            ',' if begins_with_list_item(ahead) => false,
            _ if SEPARATORS.contains(&character) => ahead.starts_with(SIGNS),
            // Any other mark can be chosen as the separator. Only what no sentence or comparison has is guarded then.
            GUARD | '=' | '<' | '>' | '!' => false,
            ' ' if ahead.starts_with("= ") && text[..text.len() - ahead.len()].ends_with(' ') => false,
            // Base64 may end with one such sign or two.
            _ => !character.is_alphanumeric() && ahead.starts_with('=') && ahead != "=" && ahead != "==",
        };
        places.extend(could_run.then_some(offset + character.len_utf8()));
        if !character.is_whitespace() && character != GUARD && character != '"' {
            ahead = &text[offset..];
        }
    }
    places.extend(ahead.starts_with(SIGNS).then_some(0));
    places.reverse();
    places
}

/// Whether the text begins with a negative number in a list of JSON, which computes nothing.
fn begins_with_list_item(text: &str) -> bool {
    let digits = text.strip_prefix('-').filter(|it| it.starts_with(|it: char| it.is_ascii_digit()));
    digits.is_some_and(|it| {
        it.trim_start_matches(|it: char| it.is_ascii_digit() || it == '.').starts_with([',', ']'])
    })
}

fn escape(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for (offset, character) in text.char_indices() {
        let is_escaped = match character {
            // A reader refuses a cell whose lines look like rows.
            '\n' => text[offset + 1..].split('\n').next().is_some_and(looks_like_row),
            '\\' => read_escape(&text[offset..]).is_some() || text == NULL || text == EMPTY,
            _ => is_acted_on(character),
        };
        if is_escaped { escaped.extend(character.escape_unicode()) } else { escaped.push(character) }
    }
    escaped
}

fn looks_like_row(line: &str) -> bool {
    line.contains(',') && line.split(',').any(|cell| numbers::is_number(cell.trim()))
}

/// The character whose escape the text begins with, and what follows that.
fn read_escape(text: &str) -> Option<(char, &str)> {
    let inside = text.strip_prefix(r"\u{")?;
    let length = inside.bytes().take(5).position(|byte| byte == b'}')?;
    let character = char::from_u32(u32::from_str_radix(&inside[..length], 16).ok()?)?;
    (is_acted_on(character) || ['\\', GUARD].contains(&character)).then(|| (character, &inside[length + 1..]))
}

fn unescape(mut escaped: &str) -> String {
    let mut text = String::with_capacity(escaped.len());
    while let Some(first) = escaped.chars().next() {
        let (character, rest) = read_escape(escaped).unwrap_or((first, &escaped[first.len_utf8()..]));
        text.push(character);
        escaped = rest;
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every text of up to four of these parts.
    fn hard_texts() -> Vec<String> {
        let parts = [
            "=", "-", "@", "'", "\"", " ", ";", ",", ":", "\n", "\r", "\t", "é", "1", "]", "\\", "u{d}", NULL,
        ];
        let longer = |texts: &Vec<String>| {
            Some(Vec::from_iter(texts.iter().flat_map(|text| parts.map(|part| format!("{text}{part}")))))
        };
        std::iter::successors(Some(vec![String::new()]), longer).take(5).flatten().collect()
    }

    #[test]
    fn any_text_comes_back_and_begins_no_formula_with_any_separator() {
        for text in hard_texts() {
            let cell = to_cell(&text);
            assert_eq!(from_cell(&cell), text, "{cell:?}");
            assert!(cell != NULL && !cell.contains(['\r', '\t']), "{cell:?}");
            for part in cell.split([',', ';', '\n']).map(|part| part.trim_start_matches([' ', '"'])) {
                assert!(!part.starts_with(SIGNS) || part == "-1" || part == "-1]", "{cell:?}");
            }
            assert!(cell.split([' ', ':']).all(|part| !part.starts_with("=1")), "{cell:?}");
        }
    }

    #[test]
    fn a_designers_apostrophes_and_backslashes_stay() {
        for cell in
            ["'Tis", "'", "''twas''", "'+' to zoom", "press '=' now", r"C:\new\table\u{41}", "+5", "a;=b;'=c"]
        {
            assert_eq!(from_cell(cell), cell);
        }
    }

    /// Bug vault-6.
    #[test]
    fn a_designers_quotation_that_begins_with_a_sign_keeps_both_its_marks() {
        for cell in [
            "'+5' is the bonus",
            "'@all' calls the guild",
            "'-and then he left' she said",
            "He sighed.\n'- Go now.'",
            "Type '=help' in chat",
        ] {
            assert_eq!(from_cell(cell), cell);
        }
    }

    /// Bug vault-7.
    #[test]
    fn white_space_after_an_equals_sign_does_not_turn_the_guard_off() {
        for (text, cell) in [
            ("Ada =\u{a0}6*7 x", "Ada '=\u{a0}6*7 x"),
            ("Bo:= 8*9:", "Bo:'= 8*9:"),
            ("Bo: = 8*9:", "Bo:' = 8*9:"),
            ("Cy =\n8*9", "Cy '=\n8*9"),
        ] {
            assert_eq!(to_cell(text), cell);
            assert_eq!(from_cell(cell), text);
        }
    }

    #[test]
    fn plain_text_and_json_are_written_as_they_are() {
        for text in [
            "'Tis",
            "a = b, c <= d",
            "hi @ada, gives 5 - 1",
            "AA==",
            r#"{"x":-1.5,"y":[1,-2,-3.5]}"#,
            "a\nb, c",
        ] {
            assert_eq!(to_cell(text), text);
        }
    }
}
