//! The encodings of those parts of a shard's log that have gained fields.

use crate::leg::{CallSite, OpenRequest, Waiting};
use crate::log::Story;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use zonedb_model::{Frontier, ShardId, Timestamp};

/// A story is encoded as its time, cause and messages, as it was before stories had timers. One that has timers is
/// preceded by this value, which is no time that a writer's clock shows, and by the timers.
const TIMERS_FOLLOW: Timestamp = Timestamp(0);
/// In the same way, a story that has reads is preceded by this value, its reads, its searches and its timers.
const READS_FOLLOW: Timestamp = Timestamp(1);

impl Serialize for Story {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { time, cause, sent, timers, reads, searches } = self;
        if !reads.is_empty() || *time == READS_FOLLOW {
            (READS_FOLLOW, (reads, searches, timers), time, cause, sent).serialize(serializer)
        } else if timers.is_empty() && *time != TIMERS_FOLLOW {
            (time, cause, sent).serialize(serializer)
        } else {
            (TIMERS_FOLLOW, timers, time, cause, sent).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Story {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(5, StoryVisitor)
    }
}

struct StoryVisitor;

impl<'de> de::Visitor<'de> for StoryVisitor {
    type Value = Story;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a story")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut fields: A) -> Result<Story, A::Error> {
        let short = || de::Error::custom("a story is cut short");
        let ((reads, searches, timers), time) = match fields.next_element()?.ok_or_else(short)? {
            TIMERS_FOLLOW => {
                let timers = fields.next_element()?.ok_or_else(short)?;
                ((Frontier::default(), Vec::new(), timers), fields.next_element()?.ok_or_else(short)?)
            }
            READS_FOLLOW => {
                (fields.next_element()?.ok_or_else(short)?, fields.next_element()?.ok_or_else(short)?)
            }
            time => (Default::default(), time),
        };
        let cause = fields.next_element()?.ok_or_else(short)?;
        Ok(Story { time, cause, sent: fields.next_element()?.ok_or_else(short)?, timers, reads, searches })
    }
}

#[derive(Serialize, Deserialize)]
struct StoredWaiting(StoredCall, Vec<OpenRequest>);

/// The first two variants are encoded as the `Option` that logs had here before exchanges kept their steps.
#[derive(Serialize, Deserialize)]
enum StoredCall {
    None,
    Some(CallSite),
    WithSteps(CallSite, Frontier, Vec<ShardId>),
}

impl Serialize for Waiting {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        StoredWaiting::from(self.clone()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Waiting {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        StoredWaiting::deserialize(deserializer).map(Self::from)
    }
}

impl From<Waiting> for StoredWaiting {
    fn from(Waiting { call, requests, steps, rows_to }: Waiting) -> Self {
        let call = match call {
            None => StoredCall::None,
            Some(site) if steps.is_empty() && rows_to.is_empty() => StoredCall::Some(site),
            Some(site) => StoredCall::WithSteps(site, steps, rows_to),
        };
        Self(call, requests)
    }
}

impl From<StoredWaiting> for Waiting {
    fn from(StoredWaiting(call, requests): StoredWaiting) -> Self {
        match call {
            StoredCall::None => Self { requests, ..Self::default() },
            StoredCall::Some(site) => Self { call: Some(site), requests, ..Self::default() },
            StoredCall::WithSteps(site, steps, rows_to) => {
                Self { call: Some(site), requests, steps, rows_to }
            }
        }
    }
}
