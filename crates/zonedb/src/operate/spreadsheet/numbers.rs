//! Numbers as spreadsheets of any locale write them. One that could mean two things is refused, and never guessed.

use serde_json::Number;
use std::collections::BTreeSet;

/// A spreadsheet keeps this many digits of a number, and writes zeros for the rest. A generated key has one more.
const DIGITS_KEPT: u32 = 15;

/// What separates a number's fraction. The other mark may group its thousands.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Mark {
    Point,
    Comma,
}

/// Reads the numbers of one file, which all have the same mark.
pub struct Numbers {
    /// The mark that the user has named.
    given: Option<Mark>,
    /// The mark of the first number that can be read in only one way.
    seen: Option<Mark>,
    /// Commas separate the file's cells, which a locale with a decimal comma avoids.
    has_commas: bool,
    /// The user has said that no integer has been rounded.
    is_exact: bool,
    /// The columns in which an integer has more digits than a spreadsheet would have kept.
    exact_columns: BTreeSet<usize>,
}

impl Numbers {
    pub fn new(given: Option<Mark>, is_exact: bool, delimiter: u8) -> Self {
        Self { given, seen: None, has_commas: delimiter == b',', is_exact, exact_columns: BTreeSet::new() }
    }

    /// Returns `None` if the text is no number.
    pub fn read(&mut self, text: &str) -> Result<Option<Number>, &'static str> {
        let number = match (self.given, parse(text, Mark::Point), parse(text, Mark::Comma)) {
            (Some(Mark::Point), number, _) | (Some(Mark::Comma), _, number) => number,
            (None, point, comma) if point == comma => point,
            (None, point, comma) => {
                let is_point = comma.is_none() || point.is_some() && text.contains('.');
                let mark = if is_point { Mark::Point } else { Mark::Comma };
                if point.is_some() && comma.is_some() && self.seen != Some(mark) {
                    return Err("may have a fraction or thousands: say which with --decimal");
                }
                if *self.seen.get_or_insert(mark) != mark {
                    return Err("has another decimal mark than an earlier number");
                }
                if is_point { point } else { comma }
            }
        };
        Ok(number)
    }

    /// The same for a cell in a column of integers or keys, which has this index.
    pub fn read_integer(&mut self, text: &str, column: usize) -> Result<Option<Number>, &'static str> {
        let number = self.thousands(text).map_or_else(|| self.read(text), |number| Ok(Some(number)))?;
        if number.is_some() && text.contains(['e', 'E']) {
            return Err("may have been rounded by the spreadsheet: format the column as text");
        }
        let size = number
            .as_ref()
            .and_then(|it| it.as_i64().or(Some(it.as_f64()? as i64)))
            .map_or(0, i64::unsigned_abs);
        let further_digits = size.checked_ilog10().map_or(0, |power| (power + 1).saturating_sub(DIGITS_KEPT));
        if !size.is_multiple_of(10u64.pow(further_digits)) {
            self.exact_columns.insert(column);
        } else if further_digits > 0 && !self.is_exact && !self.exact_columns.contains(&column) {
            return Err(
                "may have been rounded by a spreadsheet, which keeps 15 digits: format the column as text and fill \
                        it again, or give --exact-digits if it is right",
            );
        }
        Ok(number)
    }

    /// An integer such as `2,500`, if the file shows that its mark is not the decimal one.
    fn thousands(&self, text: &str) -> Option<Number> {
        let (point, comma) = (parse(text, Mark::Point)?, parse(text, Mark::Comma)?);
        let is_whole = |number: &Number| number.as_f64().is_some_and(|it| it.fract() == 0.0);
        match (self.given, self.seen) {
            (None, Some(Mark::Point)) if text.contains(',') => Some(point),
            (None, Some(Mark::Comma)) if text.contains('.') => Some(comma),
            (None, None) if self.has_commas && text.contains(',') && !is_whole(&comma) => Some(point),
            _ => None,
        }
    }
}

/// Whether the text is a number with either mark.
pub fn is_number(text: &str) -> bool {
    parse(text, Mark::Point).or_else(|| parse(text, Mark::Comma)).is_some()
}

fn parse(text: &str, mark: Mark) -> Option<Number> {
    let (decimal, grouping) = if mark == Mark::Point { ('.', ',') } else { (',', '.') };
    let sign = if text.starts_with(['-', '−']) { "-" } else { "" };
    let text = text.strip_prefix(['-', '−', '+']).unwrap_or(text);
    let (whole, rest) = text.split_at(text.find([decimal, 'e', 'E']).unwrap_or(text.len()));
    let groups = Vec::from_iter(whole.split([grouping, ' ', '\u{a0}', '\u{202f}', '\'', '’']));
    let is_grouped = (1..=3).contains(&groups[0].len())
        && !whole.starts_with('0')
        && groups[1..].iter().all(|group| group.len() == 3);
    let digits = groups.concat();
    if groups.len() > 1 && !is_grouped
        || rest.contains(grouping)
        || !digits.bytes().all(|it| it.is_ascii_digit())
    {
        return None;
    }
    let plain = format!("{sign}{digits}{}", rest.replace(decimal, "."));
    plain.parse().ok().or_else(|| Number::from_f64(plain.parse().ok()?))
}
