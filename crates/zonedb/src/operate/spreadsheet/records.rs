//! Splits a sheet into records. The library reads any quoting as something, so each record's own text is checked too.

use csv::ByteRecord;
use std::collections::VecDeque;
use std::io::{self, BufRead, Read};

/// A reader that checks nothing.
pub fn lenient<R: Read>(input: R, delimiter: u8) -> csv::Reader<R> {
    csv::ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(input)
}

pub struct Record {
    pub cells: ByteRecord,
    /// If it has several lines: the cells that each would have, if a quote were a letter like any other, and if only
    /// its stray quotes were.
    pub lines: Vec<[ByteRecord; 2]>,
}

/// Gives each record with the line on which it begins. Its input's lines must end with a line feed alone.
pub struct Records<R> {
    reader: csv::Reader<Recording<R>>,
    delimiter: u8,
}

impl<R: Read> Records<R> {
    pub fn new(input: R, delimiter: u8) -> Self {
        Self { reader: lenient(Recording { input, bytes: VecDeque::new() }, delimiter), delimiter }
    }
}

impl<R: Read> Iterator for Records<R> {
    type Item = (u64, Result<Record, String>);

    fn next(&mut self) -> Option<Self::Item> {
        let (start, mut cells) = (self.reader.position().clone(), ByteRecord::new());
        match self.reader.read_byte_record(&mut cells) {
            Ok(true) => {}
            Ok(false) => return None,
            Err(error) => return Some((start.line(), Err(error.to_string()))),
        }
        let length = (self.reader.position().byte() - start.byte()) as usize;
        let text = Vec::from_iter(self.reader.get_mut().bytes.drain(..length));
        let first_line = start.line() + text.iter().take_while(|byte| **byte == b'\n').count() as u64;
        let mut lines = Vec::new();
        if cells.as_slice().contains(&b'\n') {
            let unquoted = |line: &[u8]| ByteRecord::from_iter(line.split(|byte| *byte == self.delimiter));
            for line in text.split(|byte| *byte == b'\n').filter(|line| !line.is_empty()) {
                lines.push([unquoted(line), with_stray_quotes(line, self.delimiter)]);
            }
        }
        Some((
            first_line,
            check_quotes(&text, self.delimiter, start.line()).map(|()| Record { cells, lines }),
        ))
    }
}

/// Splits one line. A quote is a letter like any other, unless it begins a well-formed cell that does not begin with the delimiter.
fn with_stray_quotes(line: &[u8], delimiter: u8) -> ByteRecord {
    let (mut cells, mut start) = (ByteRecord::new(), 0);
    while let Some(rest) = line.get(start..) {
        let mut ends = (0..=rest.len()).filter(|at| rest.get(*at).is_none_or(|byte| *byte == delimiter));
        let plain = ends.next().expect("the line has an end");
        let is_open = plain > 1 && rest[0] == b'"' && rest[plain - 1] != b'"';
        let closed = is_open.then(|| ends.find(|end| rest[end - 1] == b'"')).flatten();
        let end = closed.filter(|end| check_quotes(&rest[..*end], delimiter, 0).is_ok()).unwrap_or(plain);
        cells.push_field(&rest[..end]);
        start += end + 1;
    }
    cells
}

/// A cell that begins with a quote must end with one, and have any others in pairs. The text begins on `line`.
fn check_quotes(text: &[u8], delimiter: u8, mut line: u64) -> Result<(), String> {
    enum Cell {
        Start,
        Plain,
        Open,
        Closed,
    }
    let mut cell = Cell::Start;
    for &byte in text {
        line += u64::from(byte == b'\n');
        cell = match (cell, byte) {
            (Cell::Open, b'"') => Cell::Closed,
            (Cell::Start | Cell::Closed, b'"') | (Cell::Open, _) => Cell::Open,
            _ if byte == delimiter || byte == b'\n' => Cell::Start,
            (Cell::Closed, _) => {
                return Err(format!(
                    "a cell begins with a quote, and goes on after the quote that closes it on line {line}. Put the whole \
                     cell in quotes, and double each quote inside it"
                ));
            }
            _ => Cell::Plain,
        };
    }
    if let Cell::Open = cell { Err("a quote is never closed".into()) } else { Ok(()) }
}

/// Keeps all that is read through it, until that is taken out of `bytes`.
struct Recording<R> {
    input: R,
    bytes: VecDeque<u8>,
}

impl<R: Read> Read for Recording<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.input.read(buffer).inspect(|count| self.bytes.extend(&buffer[..*count]))
    }
}

/// Ends every line with a line feed alone, so that cells and the numbers of lines are the same from any system.
pub struct LineFeeds<R> {
    input: R,
    last: u8,
}

impl<R> LineFeeds<R> {
    pub fn new(input: R) -> Self {
        Self { input, last: b'\n' }
    }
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
