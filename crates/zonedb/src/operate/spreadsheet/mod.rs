//! One table's rows from CSV, as spreadsheets save it. Each cell is read by the type of its column.

mod header;
mod numbers;
mod records;
#[cfg(test)]
mod tests;
pub mod text;

use anyhow::{Context, Result, anyhow, ensure};
use csv::ByteRecord;
use encoding_rs::Encoding;
use encoding_rs_io::DecodeReaderBytesBuilder;
use header::{Heading, Target};
use numbers::{Mark, Numbers};
use records::{LineFeeds, Record, Records};
use serde_json::{Map, Value as Json};
use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Cursor, Read};
use std::path::Path;
use zonedb_model::NewRow;
use zonedb_model::schema::{Schema, Table, Type};
use zonedb_protocol::json;

/// This much of the file is searched for the headings, and for a number that shows the decimal mark.
const START_BYTES: u64 = 1 << 20;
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
const SEVERAL_ROWS: &str = "two quotes join it to lines that look like rows. If they are, put the cells with those quotes in \
    quotes, and double each quote inside them. If not, give this table as JSON";
pub const JSON_NOT_UTF_8: &str = "it is not UTF-8, as JSON must be: save the file as that";
const NOT_UTF_8: &str =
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
    /// The encoding of CSV that has no byte-order mark, such as windows-1252 [default: UTF-8]
    #[arg(long, value_name = "NAME", value_parser = encoding)]
    encoding: Option<&'static Encoding>,
    /// Take integers of 16 digits in CSV as they are, even if they all end in 0, as after a spreadsheet has rounded them.
    #[arg(long)]
    exact_digits: bool,
    /// A heading may have a name that its column has given up.
    #[arg(skip)]
    pub takes_former_names: bool,
}

fn encoding(label: &str) -> Result<&'static Encoding> {
    Encoding::for_label_no_replacement(label.as_bytes()).context("there is no such encoding")
}

impl Dialect {
    /// The flags that can give a cell another value. Worlds store a hash of this text, so its form must stay.
    pub fn fingerprint(&self) -> String {
        let mark = match self.decimal {
            None => "",
            Some(Mark::Point) => " point",
            Some(Mark::Comma) => " comma",
        };
        format!("{}{mark}", self.encoding.unwrap_or(encoding_rs::UTF_8).name())
    }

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
        let renamed = || schema.table_formerly_named(name).filter(|_| self.takes_former_names);
        header::named(&schema.tables, name, |table| &table.name).or_else(renamed).map(Some).with_context(
            || {
                let names = Vec::from_iter(schema.tables.iter().map(|table| table.name.as_str())).join(", ");
                format!("the published game has no table `{name}`, only [{names}]: name one with --table")
            },
        )
    }

    /// The rows of a file that `decode` has read, each with the line on which it begins.
    pub fn rows<'a>(
        &self,
        input: impl BufRead + 'a,
        schema: &'a Schema,
        table: &'a Table,
    ) -> Result<Sheet<'a>> {
        let (mut input, mut start) = (LineFeeds::new(input), Vec::new());
        input.by_ref().take(START_BYTES).read_to_end(&mut start)?;
        let former = if self.takes_former_names { schema.former_members(table) } else { Vec::new() };
        let (delimiter, index) = header::find(&start, table, &former).with_context(|| {
            format!(
                "no row at its top has the headings of `{}`, which are [{}]",
                table.name,
                header::names(table)
            )
        })?;
        let mut sheet = Sheet {
            records: Records::new(Box::new(Cursor::new(start.clone()).chain(input)), delimiter),
            numbers: Numbers::new(self.decimal, self.exact_digits, delimiter),
            headings: Vec::new(),
            is_spaced: false,
            first_row: None,
            with_empty_texts: BTreeSet::new(),
            encoding: self.encoding.filter(|encoding| *encoding != encoding_rs::UTF_8),
            schema,
            table,
        };
        let checked = |(line, record): (u64, Result<Record, String>)| {
            record.map(|it| (line, it)).map_err(|why| anyhow!("line {line}: {why}"))
        };
        let mut titles = sheet.records.by_ref().take(index + 1).map(checked).collect::<Result<Vec<_>>>()?;
        let (line, headings) = titles.pop().expect("the headings were found there");
        sheet.headings = header::read(&headings.cells, line, &as_declared(schema, table), &former)
            .map_err(|why| anyhow!(why))?;
        sheet.is_spaced = headings.cells.iter().skip(1).all(|heading| heading.starts_with(b" "));
        for (line, record) in titles.iter().map(|(line, title)| (*line, title)).chain([(line, &headings)]) {
            ensure!(!sheet.may_be_several_rows(record), "line {line}: {SEVERAL_ROWS}");
        }
        // Sorting a sheet can move its headings down.
        for (above, title) in &titles {
            ensure!(
                sheet.is_title(&title.cells),
                "line {above} is a row, but the headings come only on line {line}. If it is a title, begin it with #"
            );
        }
        if start.len() as u64 == START_BYTES {
            // A number that is cut short could show the wrong mark.
            start.truncate(start.iter().rposition(|byte| *byte == b'\n').unwrap_or(0));
        }
        if let Some(encoding) = sheet.encoding.filter(|encoding| encoding.is_single_byte()) {
            let saved = encoding.encode(&String::from_utf8_lossy(&start)).0.into_owned();
            ensure!(
                saved.is_ascii() || str::from_utf8(&saved).is_err(),
                "it reads as UTF-8 too, with other letters: leave out --encoding, or save it with a byte-order mark"
            );
        }
        let mut numbers = Numbers::new(self.decimal, self.exact_digits, delimiter);
        for record in records::lenient(&start[..], delimiter).into_byte_records().skip(index + 1) {
            // A fault is reported when its row is read.
            sheet.number_cells(&record?).for_each(|(column, text)| _ = numbers.read_integer(text, column));
        }
        Ok(Sheet { numbers, ..sheet })
    }
}

/// Gives a file of JSON in UTF-8. It takes no `--encoding`, which is meant for the spreadsheets beside it.
pub fn decode_json<R: Read>(input: R) -> impl BufRead + use<R> {
    Dialect::default().decode(input)
}

/// The table with the defaults that a new row gets. A schema's own say what an older row without the cell has.
fn as_declared(schema: &Schema, table: &Table) -> Table {
    let mut table = table.clone();
    for (id, default) in schema.evolution(table.id).iter().flat_map(|it| &it.defaults) {
        table.columns.iter_mut().filter(|it| it.id == *id).for_each(|it| it.default.clone_from(default));
    }
    table
}

fn filled(record: &ByteRecord) -> usize {
    record.iter().filter(|cell| !cell.trim_ascii().is_empty()).count()
}

pub struct Sheet<'a> {
    records: Records<Box<dyn Read + 'a>>,
    numbers: Numbers,
    headings: Vec<Heading>,
    /// The headings have a space after each delimiter, so such a space is no part of a string either.
    is_spaced: bool,
    /// The line of the first row, and how many cells it has.
    first_row: Option<(u64, usize)>,
    /// The columns in which an empty cell has been read as an empty string. Another game may read it as null or a default.
    with_empty_texts: BTreeSet<usize>,
    /// The one that the user has named, unless that is UTF-8.
    encoding: Option<&'static Encoding>,
    schema: &'a Schema,
    table: &'a Table,
}

impl Iterator for Sheet<'_> {
    type Item = (u64, Result<NewRow, String>);

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            match self.records.next()? {
                (_, Ok(record)) if self.is_empty(&record) => {}
                (line, Ok(record)) => {
                    let row = self.check_shape(line, &record).and_then(|()| self.row(&record.cells));
                    return Some((line, row.and_then(|row| self.check_end(&record).map(|()| row))));
                }
                (line, Err(why)) => return Some((line, Err(why))),
            }
        }
    }
}

impl Sheet<'_> {
    /// What the game has decided about the cells read so far: the column of each heading, and which empty cells are strings.
    /// Worlds store a hash of these bytes, so their form must stay.
    pub fn reading(&self) -> Vec<u8> {
        let targets = self.headings.iter().filter_map(|heading| match heading {
            Heading::Target(target) => target.path.split_first(),
            _ => None,
        });
        let first_id = |name| Some(self.schema.first_id(self.table.id, self.table.column_named(name)?.id));
        let columns = Vec::from_iter(targets.map(|(name, parts)| (first_id(name), parts)));
        zonedb_model::codec::encode(&(columns, &self.with_empty_texts))
    }

    /// How many cells it takes to reach the last heading.
    fn width(&self) -> usize {
        self.headings.iter().rposition(|it| !matches!(it, Heading::Blank)).map_or(0, |last| last + 1)
    }

    fn without_notes(&self, cells: &ByteRecord) -> ByteRecord {
        let is_note = |index| matches!(self.headings.get(index), Some(Heading::Notes));
        cells.iter().enumerate().map(|(index, cell)| if is_note(index) { &[][..] } else { cell }).collect()
    }

    /// Whether it has nothing but notes. In a record that lacks a delimiter, a value may have joined a note.
    fn is_empty(&self, record: &Record) -> bool {
        let has_notes = self.headings.iter().any(|it| matches!(it, Heading::Notes));
        match has_notes && record.cells.len() >= self.width() && !self.may_be_several_rows(record) {
            true => filled(&self.without_notes(&record.cells)) == 0,
            false => filled(&record.cells) == 0,
        }
    }

    /// Whether its first line has a row's cells, and a later one has a row's numbers too, as where two stray quotes match.
    fn may_be_several_rows(&self, record: &Record) -> bool {
        let Some((first, later)) = record.lines.split_first() else { return false };
        let is_row = |line: &ByteRecord| {
            let mut numbers = self.number_cells(line).peekable();
            line.len() >= self.width()
                && numbers.peek().is_some()
                && numbers.all(|(_, text)| numbers::is_number(text))
        };
        first[0].len() >= self.width() && later.iter().flatten().any(is_row)
    }

    /// With a delimiter too few or too many, values would be read under the wrong headings.
    fn check_shape(&mut self, line: u64, record: &Record) -> Result<(), String> {
        let (count, width) = (record.cells.len(), self.width());
        if self.may_be_several_rows(record) {
            return Err(SEVERAL_ROWS.into());
        }
        if count < width {
            return Err(format!(
                "it has {count} cells, but there are {width} headings. An empty cell needs its delimiter too"
            ));
        }
        match *self.first_row.get_or_insert((line, count)) {
            (first, usual) if usual != count => {
                Err(format!("it has {count} cells, but line {first} has {usual}"))
            }
            _ => Ok(()),
        }
    }

    /// A delimiter too many in every row pushes only an empty cell past the headings, if the last column is empty.
    fn check_end(&self, record: &Record) -> Result<(), String> {
        match (record.cells.len(), self.headings.len()) {
            (count, most) if count > most => Err(format!(
                "it has {count} cells, but the headings have {most}. Put a cell that has the delimiter in quotes. If each \
                 row ends with a delimiter, end the headings with one too"
            )),
            _ => Ok(()),
        }
    }

    /// The record's cells that are under a heading for numbers, and are not empty. Each comes after its index.
    fn number_cells<'r>(&self, record: &'r ByteRecord) -> impl Iterator<Item = (usize, &'r str)> {
        self.headings.iter().zip(record).enumerate().filter_map(|(index, (heading, cell))| match heading {
            Heading::Target(Target { kind: Type::Int { .. } | Type::Key | Type::Float, .. }) => {
                Some((index, str::from_utf8(cell).ok()?.trim())).filter(|(_, text)| !text.is_empty())
            }
            _ => None,
        })
    }

    /// Whether a record above the headings may be skipped. A row with a fault still has most of its numbers.
    fn is_title(&mut self, record: &ByteRecord) -> bool {
        let cells = self.without_notes(record);
        let (fit, unfit): (Vec<_>, Vec<_>) =
            self.number_cells(&cells).partition(|(_, it)| numbers::is_number(it));
        record.as_slice().starts_with(b"#")
            || match filled(&cells) {
                0 | 1 => fit.is_empty() || cells.len() < self.width() || self.row(&cells).is_err(),
                _ => fit.len() <= unfit.len() && self.row(&cells).is_err(),
            }
    }

    fn row(&mut self, record: &ByteRecord) -> Result<NewRow, String> {
        let (mut row, mut empty_texts) = (Json::Object(Map::new()), Vec::new());
        for (index, cell) in record.iter().enumerate() {
            let cell = match cell.strip_prefix(b" ").filter(|_| self.is_spaced && index > 0) {
                Some([b'"', ..]) => {
                    return Err(format!("cell {} has a space before its quote: delete that", index + 1));
                }
                rest => rest.unwrap_or(cell),
            };
            match (
                self.headings.get(index).unwrap_or(&Heading::Blank),
                str::from_utf8(cell).map_err(|_| NOT_UTF_8)?,
            ) {
                (Heading::Target(_), text)
                    if let Some(encoding) = self.encoding
                        && text.contains(char::REPLACEMENT_CHARACTER) =>
                {
                    return Err(format!("it is not valid {}: give another --encoding", encoding.name()));
                }
                (Heading::Target(target), "") if target.is_required && target.kind == Type::Text => {
                    self.with_empty_texts.insert(index);
                    empty_texts.push(&target.path)
                }
                (Heading::Target(target), text) => {
                    if let Some(value) = read_cell(target, index, text, &mut self.numbers)? {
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
fn read_cell(
    target: &Target,
    column: usize,
    text: &str,
    numbers: &mut Numbers,
) -> Result<Option<Json>, String> {
    let text = match if target.kind == Type::Text { text } else { text.trim() } {
        "" => return Ok(None),
        text::NULL => return Ok(Some(Json::Null)),
        cell => &*text::from_cell(cell),
    };
    let value = match &target.kind {
        Type::Text | Type::Bytes => None,
        Type::Bool => {
            let index =
                TRUTHS.iter().find_map(|words| words.iter().position(|word| word.eq_ignore_ascii_case(text)));
            index.map(|index| Json::Bool(index == 1))
        }
        kind @ (Type::Int { .. } | Type::Key | Type::Float) => {
            let number =
                if *kind == Type::Float { numbers.read(text) } else { numbers.read_integer(text, column) };
            number
                .map_err(|why| format!("`{}` is not valid: {text:.80} {why}", target.path.join(".")))?
                .map(Json::Number)
        }
        _ if text.starts_with(['[', '{']) => {
            let invalid = |why| format!("`{}` is not valid: {why} in {text:.80}", target.path.join("."));
            Some(json::read_unambiguous(text).map_err(invalid)?)
        }
        Type::Enum(choices) => {
            header::named(&choices.variants, text, |it| &it.name).map(|it| it.name.as_str().into())
        }
        _ => None,
    };
    Ok(Some(value.unwrap_or_else(|| text.into())))
}
