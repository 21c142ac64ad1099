//! Numbers as spreadsheets of any locale write them. One that could mean two things is refused, and never guessed.

use serde_json::Number;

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
}

impl Numbers {
    pub fn new(given: Option<Mark>) -> Self {
        Self { given, seen: None }
    }

    /// Returns `None` if the text is no number.
    pub fn read(&mut self, text: &str, is_integer: bool) -> Result<Option<Number>, &'static str> {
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
        if is_integer && number.is_some() && text.contains(['e', 'E']) {
            return Err("may have been rounded by the spreadsheet: format the column as text");
        }
        Ok(number)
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
