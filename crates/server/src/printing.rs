//! Keeps what a player wrote from acting on an operator's terminal, or passing for a line of our own.

use std::fmt::Display;

/// Escapes line breaks and other control characters.
pub fn one_line(text: &str) -> String {
    escape(text, |character| character.escape_default().to_string())
}

/// The same for compact JSON, whose value stays as it is. JSON itself escapes only the controls below U+0020.
pub fn json_line(json: impl Display) -> String {
    escape(&json.to_string(), |character| format!("\\u{:04x}", u32::from(character)))
}

/// Whether a terminal may act on the character, instead of showing it.
pub fn is_acted_on(character: char) -> bool {
    // These are the separators of lines and paragraphs, and the marks that reorder the rest of a line.
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn escape(text: &str, spell: fn(char) -> String) -> String {
    let mut line = String::with_capacity(text.len());
    for character in text.chars() {
        if is_acted_on(character) {
            line.push_str(&spell(character));
        } else {
            line.push(character);
        }
    }
    line
}
