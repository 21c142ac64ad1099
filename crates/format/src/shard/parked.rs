//! The messages that cannot go on yet, in one queue for each addressee.

use crate::log::RowMessage;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;
use zonedb_model::{CowMap, RowId};

/// The parked messages of a shard.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Parked {
    /// By the row that they are for, oldest first. No queue is empty.
    #[serde(serialize_with = "CowMap::serialize_sorted")]
    pub row_messages: CowMap<RowId, VecDeque<Arc<RowMessage>>>,
    pub bytes: usize,
}

impl fmt::Debug for Parked {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter
            .debug_struct("Parked")
            .field("row_messages", &self.row_messages.sorted())
            .field("bytes", &self.bytes)
            .finish()
    }
}

impl Parked {
    pub fn is_empty(&self) -> bool {
        self.row_messages.is_empty()
    }

    /// Whether this row's messages take fewer bytes than these. It stops counting there.
    pub fn has_less_for(&self, row: RowId, bytes: usize) -> bool {
        let mut row_messages = self.row_messages.get(&row).into_iter().flatten();
        row_messages
            .try_fold(bytes, |left, row_message| left.checked_sub(weight(row_message)))
            .is_some_and(|left| left > 0)
    }

    /// Adds a message to its row's queue.
    pub fn put(
        &mut self,
        row_message: Arc<RowMessage>,
        push: impl FnOnce(&mut VecDeque<Arc<RowMessage>>, Arc<RowMessage>),
    ) {
        self.bytes += weight(&row_message);
        push(self.row_messages.entry(row_message.addressee()).or_default(), row_message);
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&RowMessage) -> bool) {
        let all = std::mem::take(self).row_messages;
        let kept = all.values().flatten().filter(|row_message| keep(row_message));
        kept.for_each(|row_message| self.put(row_message.clone(), VecDeque::push_back));
    }

    /// Takes a message from a row's queue.
    pub fn take(
        &mut self,
        row: RowId,
        pop: impl FnOnce(&mut VecDeque<Arc<RowMessage>>) -> Option<Arc<RowMessage>>,
    ) -> Option<Arc<RowMessage>> {
        let queue = self.row_messages.get_mut(&row)?;
        let row_message = pop(queue)?;
        if queue.is_empty() {
            self.row_messages.remove(&row);
        }
        // The count comes from a checkpoint, and nothing holds it against the messages there.
        self.bytes = self.bytes.saturating_sub(weight(&row_message));
        Some(row_message)
    }
}

/// Part of the checkpoint, so it must not depend on the sizes of types.
pub fn weight(row_message: &RowMessage) -> usize {
    const OVERHEAD_BYTES: usize = 128;
    OVERHEAD_BYTES + row_message.variable_bytes()
}
