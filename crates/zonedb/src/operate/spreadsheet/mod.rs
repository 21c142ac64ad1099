//! One table's rows from CSV, as spreadsheets save it. Each cell is read by the type of its column.

mod header;
mod numbers;
#[cfg(test)]
mod tests;

use anyhow::{Context, Result, anyhow, ensure};
use csv::ByteRecord;
use encoding_rs::Encoding;
use encoding_rs_io::DecodeReaderBytesBuilder;
use header::{Heading, Target};
use numbers::{Mark, Numbers};
use serde_json::{Map, Value as Json};
use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::path::Path;
use zonedb_model::NewRow;
use zonedb_model::schema::{Schema, Table, Type};
use zonedb_protocol::json;

/// This much of the file is searched for the headings, and for a number that shows the decimal mark.
const START_BYTES: u64 = 1 << 20;
/// A blank line that is put after the file. The library takes a quote that is never closed, whose cell then ends with this.
const END: &[u8] = b"\n\x0c\n";
/// Spreadsheets write truth in their user's language.
const TRUTHS: [[&str; 2]; 9] = [
    ["false", "true"],
    ["0", "1"],
    ["no", "yes"],
    ["falsch", "wahr"],
    ["faux", "vrai"],
    ["falso", "verdadero"],
    ["falso", "verdadeiro"],
    ["falso", "vero"],
    ["onwaar", "waar"],
];
pub const NOT_UTF_8: &str =
    "it is not UTF-8: save the file as that, or give its --encoding, such as windows-1252";

#[derive(Default, clap::Args)]
#[command(next_help_heading = "Files from spreadsheets")]
pub struct Dialect {
    /// Read the file as CSV, with the rows of this table [default: for a .csv or .tsv file, its name]
    #[arg(long, value_name = "NAME")]
    table: Option<String>,
    /// The decimal mark in CSV. It is needed only if a number such as 1,234 could be read in two ways.
    #[arg(long, value_name = "MARK")]
    decimal: Option<Mark>,
    /// The encoding of a file that has no byte-order mark, such as windows-1252 [default: UTF-8]
    #[arg(long, value_name = "NAME", value_parser = encoding)]
    encoding: Option<&'static Encoding>,
}

fn encoding(label: &str) -> Result<&'static Encoding> {
    Encoding::for_label_no_replacement(label.as_bytes()).context("there is no such encoding")
}

impl Dialect {
    /// Gives the file in UTF-8 without a byte-order mark. Bytes that are not UTF-8 stay, for their line to be refused.
    pub fn decode<R: Read>(&self, input: R) -> impl BufRead + use<R> {
        let encoding = self.encoding.filter(|encoding| *encoding != encoding_rs::UTF_8);
        let mut decoder = DecodeReaderBytesBuilder::new();
        BufReader::new(
            decoder
                .encoding(encoding)
                .bom_override(true)
                .utf8_passthru(encoding.is_none())
                .strip_bom(true)
                .build(input),
        )
    }

    /// The table whose rows the file has, if it is CSV.
    pub fn table_of<'a>(&self, file: &Path, schema: &'a Schema) -> Result<Option<&'a Table>> {
        let is_csv = file
            .extension()
            .is_some_and(|it| it.eq_ignore_ascii_case("csv") || it.eq_ignore_ascii_case("tsv"));
        let stem = file.file_stem().filter(|_| is_csv).map(|stem| stem.to_string_lossy());
        // Google Sheets puts the workbook's name first.
        let Some(name) = self.table.as_deref().or_else(|| stem.as_ref()?.rsplit(" - ").next()) else {
            return Ok(None);
        };
        header::named(&schema.tables, name, |table| &table.name).map(Some).with_context(|| {
            let names = Vec::from_iter(schema.tables.iter().map(|table| table.name.as_str())).join(", ");
            format!("the published game has no table `{name}`, only [{names}]: name one with --table")
        })
    }

    /// The rows of a file that `decode` has read, each with the line on which it begins.
    pub fn rows<'a>(
        &self,
        input: impl BufRead + 'a,
        schema: &'a Schema,
        table: &'a Table,
    ) -> Result<Sheet<'a>> {
        let (mut input, mut start) = (LineFeeds { input, last: b'\n' }, Vec::new());
        input.by_ref().take(START_BYTES).read_to_end(&mut start)?;
        let (delimiter, index) = header::find(&start, table).with_context(|| {
            format!(
                "no row at its top has the headings of `{}`, which are [{}]",
                table.name,
                header::names(table)
            )
        })?;
        let mut sheet = Sheet {
            records: records(Box::new(Cursor::new(start.clone()).chain(input).chain(END)), delimiter),
            numbers: Numbers::new(self.decimal),
            headings: Vec::new(),
            schema,
            table,
        };
        let mut titles = std::iter::from_fn(|| sheet.next_record().transpose())
            .take(index + 1)
            .collect::<Result<Vec<_>, _>>()?;
        let (line, headings) = titles.pop().expect("the headings were found there");
        sheet.headings = header::read(&headings, line, table).map_err(|why| anyhow!(why))?;
        // Sorting a sheet can move its headings down.
        for (above, title) in &titles {
            ensure!(
                sheet.is_title(title),
                "line {above} is a row, but the headings come only on line {line}. If it is a title, begin it with #"
            );
        }
        if start.len() as u64 == START_BYTES {
            // A number that is cut short could show the wrong mark.
            start.truncate(start.iter().rposition(|byte| *byte == b'\n').unwrap_or(0));
        }
        let mut numbers = Numbers::new(self.decimal);
        for record in records(&start[..], delimiter).into_byte_records().skip(index + 1) {
            // A fault is reported when its row is read.
            sheet.number_cells(&record?).for_each(|text| _ = numbers.read(text, false));
        }
        Ok(Sheet { numbers, ..sheet })
    }
}

fn records<R: Read>(input: R, delimiter: u8) -> csv::Reader<R> {
    csv::ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(input)
}

fn filled(record: &ByteRecord) -> usize {
    record.iter().filter(|cell| !cell.trim_ascii().is_empty()).count()
}

/// Ends every line with a line feed alone, so that cells and the numbers of lines are the same from any system.
struct LineFeeds<R> {
    input: R,
    last: u8,
}

impl<R: BufRead> Read for LineFeeds<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (mut count, mut bytes) = (0, self.input.by_ref().bytes());
        while count < buffer.len()
            && let Some(byte) = bytes.next().transpose()?
        {
            if (std::mem::replace(&mut self.last, byte), byte) != (b'\r', b'\n') {
                buffer[count] = if byte == b'\r' { b'\n' } else { byte };
                count += 1;
            }
        }
        Ok(count)
    }
}

pub struct Sheet<'a> {
    records: csv::Reader<Box<dyn Read + 'a>>,
    numbers: Numbers,
    headings: Vec<Heading>,
    schema: &'a Schema,
    table: &'a Table,
}

impl Iterator for Sheet<'_> {
    type Item = (u64, Result<NewRow, String>);

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let line = self.records.position().line();
            match self.next_record().transpose()? {
                Ok((_, record)) if filled(&record) == 0 => {}
                Ok((line, record)) => return Some((line, self.row(&record))),
                Err(error) => return Some((line, Err(error.to_string()))),
            }
        }
    }
}

impl Sheet<'_> {
    /// The line is counted back from the record's end, because the library's own count leaves out empty lines before it.
    fn next_record(&mut self) -> Result<Option<(u64, ByteRecord)>> {
        let mut record = ByteRecord::new();
        if !self.records.read_byte_record(&mut record)? {
            return Ok(None);
        }
        ensure!(!record.as_slice().ends_with(END), "a quote is never closed");
        let lines = 1 + record.as_slice().iter().filter(|byte| **byte == b'\n').count() as u64;
        Ok(Some((self.records.position().line() - lines, record)))
    }

    /// The record's cells that are under a heading for numbers, and are not empty.
    fn number_cells<'r>(&self, record: &'r ByteRecord) -> impl Iterator<Item = &'r str> {
        self.headings.iter().zip(record).filter_map(|(heading, cell)| match heading {
            Heading::Target(Target { kind: Type::Int { .. } | Type::Key | Type::Float, .. }) => {
                Some(str::from_utf8(cell).ok()?.trim()).filter(|text| !text.is_empty())
            }
            _ => None,
        })
    }

    /// Whether a record above the headings may be skipped. A row with a fault still has most of its numbers.
    fn is_title(&mut self, record: &ByteRecord) -> bool {
        let (fit, unfit): (Vec<_>, Vec<_>) = self.number_cells(record).partition(|it| numbers::is_number(it));
        filled(record) < 2
            || record.as_slice().starts_with(b"#")
            || fit.len() <= unfit.len() && self.row(record).is_err()
    }

    fn row(&mut self, record: &ByteRecord) -> Result<NewRow, String> {
        let (mut row, mut empty_texts) = (Json::Object(Map::new()), Vec::new());
        for (index, cell) in record.iter().enumerate() {
            match (
                self.headings.get(index).unwrap_or(&Heading::Blank),
                str::from_utf8(cell).map_err(|_| NOT_UTF_8)?,
            ) {
                (Heading::Target(target), "") if target.is_required && target.kind == Type::Text => {
                    empty_texts.push(&target.path)
                }
                (Heading::Target(target), text) => {
                    if let Some(value) = read_cell(target, text, &mut self.numbers)? {
                        *target.path.iter().fold(&mut row, |outer, name| &mut outer[name]) = value;
                    }
                }
                (Heading::Blank, text) if !text.trim().is_empty() => {
                    return Err(format!("cell {} has `{text:.80}`, but no heading", index + 1));
                }
                _ => {}
            }
        }
        // A struct whose cells are all empty is left out, even if it has a text.
        for (name, outer) in empty_texts.iter().filter_map(|path| path.split_last()) {
            if let Some(outer) = outer.iter().try_fold(&mut row, |outer, name| outer.get_mut(name)) {
                outer[name] = "".into();
            }
        }
        json::new_row(
            self.schema,
            &self.table.name,
            std::mem::take(row.as_object_mut().expect("it began as one")),
        )
    }
}

/// Returns `None` for an empty cell. A cell that does not fit its type stays a string, which `new_row` reports.
fn read_cell(target: &Target, text: &str, numbers: &mut Numbers) -> Result<Option<Json>, String> {
    let text = if target.kind == Type::Text { text } else { text.trim() };
    let value = match &target.kind {
        _ if text.is_empty() => return Ok(None),
        Type::Text | Type::Bytes => None,
        Type::Bool => {
            let index =
                TRUTHS.iter().find_map(|words| words.iter().position(|word| word.eq_ignore_ascii_case(text)));
            index.map(|index| Json::Bool(index == 1))
        }
        kind @ (Type::Int { .. } | Type::Key | Type::Float) => {
            let number = numbers.read(text, *kind != Type::Float);
            number
                .map_err(|why| format!("`{}` is not valid: {text:.80} {why}", target.path.join(".")))?
                .map(Json::Number)
        }
        _ => serde_json::from_str(text).ok().filter(|_| text.starts_with(['[', '{'])),
    };
    Ok(Some(value.unwrap_or_else(|| text.into())))
}
