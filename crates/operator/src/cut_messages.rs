//! The messages that were under way at a cut of a running world.
//!
//! Each was sent within the cut and taken beyond it. So after the cut, either a shard still holds it, or a later transaction
//! has dealt with it. A message's id says which transaction sent it.

use crate::Operator;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;
use zonedb_format::log::{Cause, RowMessageId, Story};
use zonedb_format::map::Map;
use zonedb_format::request::{AroundLoad, Ask, HeldMessage, Outcome};
use zonedb_format::versions::ClusterVersion;
use zonedb_model::{Position, Seq, ShardId, Value, codec};

/// The rows are of use without the list, so an overloaded writer is not waited for as long as they are.
const LISTED_WITHIN: Duration = Duration::from_secs(5);

/// The messages, requests and replies that were under way at a cut, among the shards that were read.
#[derive(Default)]
pub struct MessagesUnderWay {
    /// Each with the name of its handler. A shard lists only so many.
    pub handlers: BTreeMap<RowMessageId, String>,
    /// Some shard has not listed the messages that wait in it.
    pub is_incomplete: bool,
}

/// The message that a transaction has handled, sent on or put aside, if any.
pub(crate) fn dealt_with(story: &Story) -> Option<HeldMessage> {
    let Cause::Message { row_message, .. } = &story.cause else { return None };
    row_message.awaits_logic().then(|| HeldMessage::of(row_message, None))
}

/// Whether a message that `holder` has had since the cut was under way at it. `end` gives the cut's position in a shard, and
/// `received` the last envelope that one shard had then taken from another.
pub(crate) fn was_under_way(
    (holder, message): &(ShardId, HeldMessage),
    end: impl Fn(ShardId) -> Option<Position>,
    received: impl Fn(ShardId, ShardId) -> Option<Seq>,
) -> bool {
    let was_sent = end(message.id.shard).is_none_or(|end| message.id.position <= end);
    was_sent && message.envelope.is_none_or(|(to, seq)| received(to, *holder) < Some(seq))
}

impl Operator {
    /// Adds the messages that these shards hold to `held`. Returns whether all have answered.
    pub(crate) async fn list_messages(
        &self,
        map: &Map,
        shards: &[ShardId],
        held: &mut Vec<(ShardId, HeldMessage)>,
    ) -> bool {
        let mut answered = 0;
        let take = |shard, outcome| {
            if let Outcome::Committed(Value::Bytes(bytes)) = outcome
                && let Ok(messages) = codec::decode::<Vec<HeldMessage>>(&bytes)
            {
                held.extend(messages.into_iter().map(|message| (shard, message)));
                answered += 1;
            }
            Ok(())
        };
        let (ask, deadline) = (|_| Ask::AroundLoad(AroundLoad::ListMessages), Instant::now() + LISTED_WITHIN);
        map.cluster_version >= ClusterVersion::FOURTH
            && self.ask_writers_until(map, shards, ask, deadline, take).await.is_ok()
            && answered == shards.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_counts_just_if_it_was_sent_within_the_cut_and_not_taken_within_it() {
        let [west, east] = [0, 1].map(ShardId);
        for (sent_at, seq, counts) in
            [(5, None, true), (6, None, false), (5, Some(3), false), (5, Some(4), true), (6, Some(4), false)]
        {
            let id = RowMessageId { shard: west, position: Position(sent_at), index: 0 };
            let message =
                HeldMessage { id, handler: "pay".into(), envelope: seq.map(|seq| (east, Seq(seq))) };
            assert_eq!(was_under_way(&(west, message), |_| Some(Position(5)), |_, _| Some(Seq(3))), counts);
        }
    }
}
