//! After the run, each bot's record goes from the part that played it to the part that has the logs of its region.
//!
//! A part plays bots from all over the world, as a load balancer would deal them, but no machine could hold the
//! whole world's logs. An observer that has travelled is also sent, as a visitor, to the parts whose zones it stood in.

use super::rpc::{Connection, Fingerprint, Request};
use crate::bots::diary::Diary;
use crate::measure::{Sending, sendings_of};
use crate::part::Recording;
use crate::plan::Division;
use anyhow::{Context, Result, ensure};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use zonedb_checker::{Detail, Transcript};
use zonedb_model::{Key, ShardId, codec};

/// A part may have to wait for the slowest other to finish fetching its logs.
const PATIENCE: Duration = Duration::from_secs(900);

/// A bot's record and, for an observer, the zones in which the receiving part times what it saw.
type Parcel = (Diary, Transcript, Vec<ShardId>);

/// What a part offers to the others. A request waits until its answer exists.
#[derive(Default)]
pub struct Exchange {
    /// For each part, its parcels one after another.
    parcels: OnceLock<Mutex<Vec<Option<Vec<u8>>>>>,
    recording: OnceLock<Arc<Recording>>,
}

impl Exchange {
    pub fn on_records(&self, part: usize) -> Result<Vec<u8>> {
        let mut parcels = self.parcels.wait().lock().expect("no holder panics");
        parcels.get_mut(part).and_then(Option::take).context("those records were fetched before")
    }

    pub fn on_sendings(&self, batch: usize, calls: &[(Key, u64)]) -> Result<Vec<Option<Sending>>> {
        sendings_of(self.recording.wait(), batch, calls)
    }

    /// Replaces the bots that this part played by those that it checks. It blocks until every part has played.
    pub fn swap(&self, mut recording: Recording, peers: &Peers) -> Result<Arc<Recording>> {
        let (division, me) = (&peers.division, recording.part.index);
        let mut parcels = vec![Vec::new(); peers.addresses.len()];
        for (diary, transcript) in recording.diaries.drain(..).zip(recording.record.clients.drain(..)) {
            let home = division.home_of(diary.member.key).expect("every bot has a part");
            let mut timed = BTreeMap::from([(home, Vec::new())]);
            for (_, zone) in diary.zones.iter().filter(|_| transcript.detail > Detail::Calls) {
                timed.entry(division.timer_of(home, *zone)).or_default().push(*zone);
            }
            timed
                .iter()
                .for_each(|(part, zones)| codec::append(&(&diary, &transcript, zones), &mut parcels[*part]));
        }
        self.parcels.get_or_init(|| Mutex::new(parcels.into_iter().map(Some).collect()));

        // Each part starts with itself, so that they do not all ask the same one at once.
        for part in (me..peers.addresses.len()).chain(0..me) {
            let bytes = peers.open(part)?.ask_bytes(&Request::Records { part: me });
            for parcel in codec::each::<Parcel>(&bytes.with_context(|| peers.asking(part))?) {
                let (diary, transcript, zones) = parcel?;
                if transcript.detail > Detail::Calls {
                    recording.timed_in.insert(diary.member.key, zones);
                }
                if division.home_of(diary.member.key) == Some(me) {
                    recording.diaries.push(diary);
                    recording.record.clients.push(transcript);
                } else {
                    recording.visitors.push((diary, transcript));
                }
            }
        }
        Ok(self.recording.get_or_init(|| Arc::new(recording)).clone())
    }
}

/// The parts of a run, and how to reach them.
pub struct Peers {
    pub division: Division,
    pub addresses: Vec<(String, u16)>,
    pub fingerprint: Fingerprint,
}

impl Peers {
    fn open(&self, part: usize) -> Result<Connection> {
        Connection::open(&self.addresses[part], self.fingerprint, PATIENCE).with_context(|| self.asking(part))
    }

    fn asking(&self, part: usize) -> String {
        format!("asking {} about its bots", self.addresses[part].0)
    }

    /// Asks each call's own part when it was scheduled, and which series take it.
    pub fn sendings(&self, batch: usize, calls: &[(Key, u64)]) -> Result<Vec<Option<Sending>>> {
        let mut by_part = vec![Vec::new(); self.addresses.len()];
        for (index, (caller, _)) in calls.iter().enumerate() {
            self.division.home_of(*caller).into_iter().for_each(|part| by_part[part].push(index));
        }
        let mut sendings = vec![None; calls.len()];
        for (part, indexes) in by_part.iter().enumerate().filter(|(_, indexes)| !indexes.is_empty()) {
            let request =
                Request::Sendings { batch, calls: indexes.iter().map(|index| calls[*index]).collect() };
            let found: Vec<_> = self.open(part)?.ask(&request).with_context(|| self.asking(part))?;
            ensure!(found.len() == indexes.len(), "{} gave a short answer", self.addresses[part].0);
            indexes.iter().zip(found).for_each(|(index, sending)| sendings[*index] = sending);
        }
        Ok(sendings)
    }
}
