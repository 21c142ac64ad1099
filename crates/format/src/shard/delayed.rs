//! The messages that have been set aside, in one queue for each payer.

use crate::log::RowMessage;
use crate::shard::parked::weight;
use crate::shard::payers::Payer;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;
use zonedb_model::CowMap;

type RowMessages = VecDeque<Arc<RowMessage>>;

/// The messages that have been set aside.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Delayed {
    /// Each payer's, oldest first, with their bytes. No queue is empty.
    #[serde(serialize_with = "CowMap::serialize_sorted")]
    pub queues: CowMap<Payer, (RowMessages, usize)>,
    pub bytes: usize,
}

impl fmt::Debug for Delayed {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter
            .debug_struct("Delayed")
            .field("queues", &self.queues.sorted())
            .field("bytes", &self.bytes)
            .finish()
    }
}

impl Delayed {
    pub fn bytes_of(&self, payer: Payer) -> usize {
        self.queues.get(&payer).map_or(0, |(_, bytes)| *bytes)
    }

    pub fn row_messages(&self) -> impl Iterator<Item = &Arc<RowMessage>> {
        self.queues.values().flat_map(|(row_messages, _)| row_messages)
    }

    /// Adds a message at one end of its payer's queue.
    pub fn put(&mut self, row_message: Arc<RowMessage>, push: fn(&mut RowMessages, Arc<RowMessage>)) {
        let (row_messages, bytes) = self.queues.entry(Payer::of_row_message(&row_message)).or_default();
        *bytes += weight(&row_message);
        self.bytes += weight(&row_message);
        push(row_messages, row_message);
    }

    /// Takes the message from one end of a payer's queue.
    pub fn take(
        &mut self,
        payer: Payer,
        pop: fn(&mut RowMessages) -> Option<Arc<RowMessage>>,
    ) -> Option<Arc<RowMessage>> {
        let (row_messages, bytes) = self.queues.get_mut(&payer)?;
        let row_message = pop(row_messages)?;
        *bytes -= weight(&row_message);
        self.bytes -= weight(&row_message);
        if row_messages.is_empty() {
            self.queues.remove(&payer);
        }
        Some(row_message)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&RowMessage) -> bool) {
        let all = std::mem::take(self);
        let kept = all.row_messages().filter(|row_message| keep(row_message));
        kept.for_each(|row_message| self.put(row_message.clone(), VecDeque::push_back));
    }
}
