//! The faults of a file, gathered so that its author can mend several at once.

const LISTED_MAX: usize = 20;

/// Its errors have a line for each fault.
#[derive(Default)]
pub struct Faults(Vec<String>);

impl Faults {
    /// Fails once there are more than are listed, so that nobody reads on.
    pub fn add(&mut self, fault: String) -> Result<(), String> {
        if self.0.len() == LISTED_MAX {
            return Err(self.0.join("\n") + "\nand more");
        }
        self.0.push(fault);
        Ok(())
    }

    /// Fails if there are any.
    pub fn finish(self) -> Result<(), String> {
        if self.0.is_empty() { Ok(()) } else { Err(self.0.join("\n")) }
    }
}
