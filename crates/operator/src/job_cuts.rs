//! Remembering where a job's rows were cut into parts, since a publish can change their sizes and so move the cuts.
//!
//! Each zone holds the lengths of its parts in records of four, unless all four are usual. The records are only a hint:
//! the job goes on with them only if they give the hash of its file and cuts.

use crate::load::usual_rows;
use crate::load_job::record_id;
use crate::{Operator, Result};
use std::collections::BTreeMap;
use zonedb_format::map::Map;
use zonedb_format::request::{AroundLoad, HeldJob, Outcome};
use zonedb_model::{ShardId, Value};

const LENGTHS_A_RECORD: usize = 4;

/// How many rows each of a zone's parts has.
pub(crate) type Cuts = BTreeMap<ShardId, Vec<usize>>;

fn id_of(job: &str, record: usize) -> u64 {
    record_id(job, format!("cuts {record}"))
}

impl Operator {
    pub(crate) async fn hold_cuts(&self, map: &Map, job: &str, cuts: &Cuts) -> Result<()> {
        let mut steps = Vec::new();
        for (zone, lengths) in cuts {
            // A short last part needs no record, since it ends with the rows.
            let (last, earlier) = lengths.split_last().expect("a zone is listed with its first part");
            let lengths = [earlier, &[usual_rows(map).max(*last)]].concat();
            for (index, some) in lengths.chunks(LENGTHS_A_RECORD).enumerate() {
                if some.iter().any(|length| *length != usual_rows(map)) {
                    let digest = some.iter().rev().fold(0, |all, length| all << u16::BITS | *length as u64);
                    steps.push((*zone, AroundLoad::HoldJob(HeldJob { id: id_of(job, index), digest })));
                }
            }
        }
        self.ask_all(steps.into_iter()).await.map(drop)
    }

    /// The cuts with which the job began, if it has as many rows for each zone as `present`.
    pub(crate) async fn held_cuts(&self, map: &Map, job: &str, present: &Cuts) -> Result<Cuts> {
        let mut left =
            BTreeMap::from_iter(present.iter().map(|(zone, it)| (*zone, it.iter().sum::<usize>())));
        let (mut cuts, mut index) = (Cuts::new(), 0);
        while !left.is_empty() {
            let steps =
                Vec::from_iter(left.keys().map(|zone| (*zone, AroundLoad::ReadJob(id_of(job, index)))));
            for (zone, outcome) in self.ask_all(steps.into_iter()).await? {
                let left = left.get_mut(&zone).expect("only these zones were asked");
                for place in 0..LENGTHS_A_RECORD as u32 {
                    let length = match outcome {
                        Outcome::Committed(Value::Int(all)) => {
                            usize::from((all >> (place * u16::BITS)) as u16)
                        }
                        _ => usual_rows(map),
                    };
                    let length = length.min(*left);
                    cuts.entry(zone).or_default().extend((length > 0).then_some(length));
                    *left -= length;
                }
            }
            left.retain(|_, rows| *rows > 0);
            index += 1;
        }
        Ok(cuts)
    }
}
