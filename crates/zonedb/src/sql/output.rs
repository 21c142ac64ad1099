//! Prints a query's result. What players wrote stays text for a terminal and for a spreadsheet.

use super::database::distinct;
use crate::operate::spreadsheet::text::{self, Blanks};
use anyhow::{Result, anyhow};
use comfy_table::{Table, presets};
use indicatif::ProgressBar;
use rusqlite::Statement;
use rusqlite::types::ValueRef;
use serde_json::{Value as Json, json};
use std::io::Write;
use zonedb_model::Value;
use zonedb_model::schema::Schema;
use zonedb_protocol::json::value_to_json;
use zonedb_server::printing::{json_line, one_line};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    /// Aligned columns, with control characters escaped.
    Table,
    /// With a header. Text that a spreadsheet would run gets a ' in front, and control characters are escaped.
    /// `share` and `load` undo both.
    Csv,
    /// An object on a line for each row, with the exact text. Bytes are in base64.
    Json,
}

/// A value of the result. The digits of a number are as JSON has them.
enum Cell {
    Null,
    Number(String),
    Text(String),
}

/// `progress` is cleared before anything is printed.
pub fn print(
    query: &mut Statement,
    format: Format,
    blanks: &Blanks,
    progress: &ProgressBar,
    mut out: impl Write,
) -> Result<()> {
    let names = Vec::from_iter(query.column_names().into_iter().map(String::from));
    let cells = |row: &rusqlite::Row| (0..names.len()).map(|at| row.get_ref(at).map(Cell::of)).collect();
    let rows = query.query_map([], cells)?;
    let mut rows = rows.map(|row: rusqlite::Result<Vec<Cell>>| row.map_err(|it| anyhow!("{it}"))).peekable();
    // A statement that fails before its first row prints no header.
    rows.next_if(Result::is_err).transpose()?;
    if !matches!(format, Format::Table) {
        progress.finish_and_clear();
    }
    match format {
        Format::Table => {
            let mut table = Table::new();
            table.load_preset(presets::NOTHING).set_header(names.iter().map(|name| one_line(name)));
            for row in rows {
                table.add_row(row?.into_iter().map(|cell| cell.spell("NULL", one_line)));
            }
            let text = table.trim_fmt();
            progress.finish_and_clear();
            writeln!(out, "{text}")?;
        }
        Format::Csv => {
            // The library for CSV would leave a text such as 0040 without quotes.
            let quoted = |cell: &str| format!("\"{}\"", cell.replace('"', "\"\""));
            writeln!(
                out,
                "{}",
                Vec::from_iter(names.iter().map(|name| quoted(&text::to_cell(name)))).join(",")
            )?;
            for row in rows {
                let cells = names.iter().zip(row?).map(|(name, cell)| match cell {
                    Cell::Null => quoted(blanks.null_in(name)),
                    Cell::Number(digits) => digits,
                    Cell::Text(text) if text.is_empty() => quoted(blanks.empty_in(name)),
                    Cell::Text(text) => quoted(&text::to_cell(&text)),
                });
                writeln!(out, "{}", Vec::from_iter(cells).join(","))?;
            }
        }
        Format::Json => {
            let string = |text: &str| json_line(json!(text));
            let names = Vec::from_iter(distinct(names.clone()).iter().map(|name| string(name)));
            for row in rows {
                let members =
                    names.iter().zip(row?).map(|(name, it)| format!("{name}:{}", it.spell("null", string)));
                writeln!(out, "{{{}}}", Vec::from_iter(members).join(","))?;
            }
        }
    }
    Ok(out.flush()?)
}

impl Cell {
    fn of(value: ValueRef) -> Self {
        match value {
            ValueRef::Null => Self::Null,
            ValueRef::Integer(int) => Self::Number(int.to_string()),
            // JSON has no infinity, so SQLite writes it like this too.
            ValueRef::Real(real) if real.is_infinite() => {
                Self::Number(format!("{}e999", 9.0 * real.signum()))
            }
            ValueRef::Real(real) => Self::Number(json!(real).to_string()),
            ValueRef::Text(text) => Self::Text(String::from_utf8_lossy(text).into()),
            ValueRef::Blob(bytes) => match value_to_json(&Schema::default(), &Value::Bytes(bytes.into())) {
                Json::String(base64) => Self::Text(base64),
                _ => unreachable!("bytes are a string in JSON"),
            },
        }
    }

    fn spell(self, null: &str, escape: impl Fn(&str) -> String) -> String {
        match self {
            Self::Null => null.into(),
            Self::Number(digits) => digits,
            Self::Text(text) => escape(&text),
        }
    }
}
