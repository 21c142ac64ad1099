//! A timer on a row, and its encoding.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use zonedb_model::{Cells, Key, Timestamp};

#[derive(Clone, Debug, PartialEq)]
pub struct Timer {
    pub handler: String,
    pub due: Timestamp,
    pub args: Cells,
    /// For a timer that repeats: its interval in microseconds.
    pub repeat_micros: Option<u64>,
    /// For a timer that repeats, and has gaps or has been postponed: all the times for which it may yet fire, in ascending order. Otherwise empty.
    pub unfired: Vec<Span>,
    /// For a timer that does not repeat: the caller who set it, if any did.
    pub payer: Option<Key>,
}

/// A timer is encoded as its handler, time and arguments, as it was before timers could repeat. In one that repeats, the
/// time is preceded by this value, at which no timer is ever due, and by the interval.
const INTERVAL_FOLLOWS: Timestamp = Timestamp(0);

/// In the same way, in one that has gaps it is preceded by this value, the interval and the spans.
const GAPS_FOLLOW: Timestamp = Timestamp(1);

/// And in one that has a payer, by this value and the payer.
const PAYER_FOLLOWS: Timestamp = Timestamp(2);

struct TimerVisitor;

/// From one of a timer's times, up to but not including another.
pub type Span = (Timestamp, Timestamp);

impl Serialize for Timer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { handler, due, args, repeat_micros, unfired, payer } = self;
        match repeat_micros {
            None => match payer {
                Some(payer) => (handler, PAYER_FOLLOWS, payer, due, args).serialize(serializer),
                None => (handler, due, args).serialize(serializer),
            },
            Some(micros) if unfired.is_empty() => {
                (handler, INTERVAL_FOLLOWS, micros, due, args).serialize(serializer)
            }
            Some(micros) => (handler, GAPS_FOLLOW, (micros, unfired), due, args).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Timer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(5, TimerVisitor)
    }
}

impl<'de> de::Visitor<'de> for TimerVisitor {
    type Value = Timer;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a timer")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut fields: A) -> Result<Timer, A::Error> {
        let short = || de::Error::custom("a timer is cut short");
        let handler = fields.next_element()?.ok_or_else(short)?;
        let mut payer = None;
        let (repeat_micros, unfired, due) = match fields.next_element()?.ok_or_else(short)? {
            INTERVAL_FOLLOWS => {
                (fields.next_element()?, Vec::new(), fields.next_element()?.ok_or_else(short)?)
            }
            GAPS_FOLLOW => {
                let (micros, unfired) = fields.next_element()?.ok_or_else(short)?;
                (Some(micros), unfired, fields.next_element()?.ok_or_else(short)?)
            }
            PAYER_FOLLOWS => {
                payer = fields.next_element()?;
                (None, Vec::new(), fields.next_element()?.ok_or_else(short)?)
            }
            due => (None, Vec::new(), due),
        };
        Ok(Timer {
            handler,
            due,
            args: fields.next_element()?.ok_or_else(short)?,
            repeat_micros,
            unfired,
            payer,
        })
    }
}

/// Adds a timer to a row's, which are in the order that they are due.
pub fn insert_timer(timers: &mut Vec<Timer>, timer: Timer) {
    timers.insert(timers.partition_point(|other| other.due <= timer.due), timer);
}
