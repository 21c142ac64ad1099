//! One file's JavaScript, with the way back to its TypeScript's lines.

use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Module {
    pub code: String,
    /// In order.
    pub marks: Vec<Mark>,
}

impl Module {
    pub fn source_line(&self, at: (u32, u32)) -> u32 {
        // A place in a line's indentation belongs to the statement that follows it.
        let next = self.marks.partition_point(|mark| mark.at <= at);
        let indented = |mark: &&Mark| {
            let line = self.code.lines().nth((at.0 as usize).saturating_sub(1)).unwrap_or_default();
            mark.at.0 == at.0 && line.chars().take(mark.at.1 as usize - 1).all(char::is_whitespace)
        };
        let mark = self.marks.get(next).filter(indented).or(self.marks.get(next.saturating_sub(1)));
        mark.map_or(1, |mark| mark.source_line)
    }

    /// Inserts text that has no line breaks.
    pub fn insert(&mut self, offset: u32, text: &str) {
        let at = locate(&self.code, offset);
        let first = self.marks.partition_point(|mark| mark.at <= at);
        for mark in self.marks[first..].iter_mut().take_while(|mark| mark.at.0 == at.0) {
            mark.at.1 += text.len() as u32;
        }
        self.code.insert_str(offset as usize, text);
    }
}

/// From this line and column of the JavaScript on, the code came from `source_line`. All count from 1.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub at: (u32, u32),
    pub source_line: u32,
}

/// The line and column of a byte, both from 1.
pub(crate) fn locate(text: &str, offset: u32) -> (u32, u32) {
    let before = &text[..text.floor_char_boundary(offset as usize)];
    let line = before.rsplit('\n').next().unwrap_or_default();
    (before.matches('\n').count() as u32 + 1, line.chars().count() as u32 + 1)
}
