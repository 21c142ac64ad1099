//! What a running node knows of its checkpoint files.

use super::damage::damage;
use std::collections::BTreeMap;
use std::io;
use zonedb_format::label::Label;
use zonedb_format::replica::GroupId;

/// The checkpoints that should be on the disk. A running node compares its files with this.
#[derive(Default)]
pub struct Inventory(BTreeMap<GroupId, Expected>);

#[derive(Default)]
pub struct Expected {
    /// `None` while the file is being replaced.
    pub label: Option<Label>,
    bytes: u64,
    pub is_damaged: bool,
}

impl Inventory {
    /// The label of each checkpoint that is thought to be intact.
    pub fn labels(&self) -> Vec<(GroupId, Label)> {
        let intact = self.0.iter().filter(|(_, expected)| !expected.is_damaged);
        intact.filter_map(|(group, expected)| Some((*group, expected.label?))).collect()
    }

    /// Records that the file with this label is damaged. Returns false if it has been replaced or removed since.
    pub fn mark_damaged(&mut self, group: GroupId, label: Label) -> bool {
        let expected = self.0.get_mut(&group).filter(|expected| expected.label == Some(label));
        expected.map(|expected| expected.is_damaged = true).is_some()
    }

    /// The groups whose checkpoints must be written again.
    pub fn damaged(&self) -> Vec<GroupId> {
        self.0.iter().filter(|(_, expected)| expected.is_damaged).map(|(group, _)| *group).collect()
    }

    /// The size of the largest checkpoint.
    pub fn largest_bytes(&self) -> u64 {
        self.0.values().map(|expected| expected.bytes).max().unwrap_or_default()
    }

    pub fn replace_by(&mut self, found: Self, in_memory: &[GroupId]) -> io::Result<()> {
        let mut lost = Vec::new();
        for group in in_memory.iter().filter(|group| !found.0.contains_key(group)) {
            if let Some(expected) = self.0.get_mut(group) {
                tracing::error!("the checkpoint of {group} is damaged: it will be written again from memory");
                expected.is_damaged = true;
                lost.push(group);
            }
        }
        if !lost.is_empty() {
            return Err(damage(format!("{} checkpoints are damaged", lost.len())));
        }
        *self = found;
        Ok(())
    }

    /// What the group's file should be, if it should have one.
    pub fn get(&self, group: GroupId) -> Option<&Expected> {
        self.0.get(&group)
    }

    /// The group's file is about to be replaced, so it may have either label.
    pub fn forget_label(&mut self, group: GroupId) {
        self.0.entry(group).and_modify(|expected| expected.label = None);
    }

    pub fn remove(&mut self, group: GroupId) {
        self.0.remove(&group);
    }

    pub fn expect(&mut self, group: GroupId, label: Option<Label>, bytes: usize) {
        self.0.insert(group, Expected { label, bytes: bytes as u64, is_damaged: false });
    }
}
