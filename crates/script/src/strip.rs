pub(crate) fn imports(_text: &str) -> Vec<String> { Vec::new() }
