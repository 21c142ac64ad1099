//! `vaults.toml`: rooms, and the bots that enter and leave them.

use crate::support::Run;
use std::collections::BTreeSet;
use zonedb_format::log::Change;
use zonedb_model::Place;

#[test]
fn bots_enter_every_room_and_walk_and_talk_there() {
    let run = Run::of("vaults");
    assert_eq!(run.loaded("vault").len(), 12);
    let (mut rooms, mut steps, mut lines, mut exits) = (BTreeSet::new(), 0, 0, 0);
    for change in run.transactions().flat_map(|(txn, _)| txn.changes) {
        let (old, new) = match change {
            Change::Update { old, new, .. } => (old.place(), new.place()),
            Change::Depart { transit, old: Some(old) } => (old.place(), transit.row.cells.place()),
            Change::Insert(row) => {
                lines += usize::from(matches!(row.cells.place(), Place::In(..)));
                continue;
            }
            _ => continue,
        };
        match (old, new) {
            (Place::In(from, _), Place::In(to, _)) if from == to => steps += 1,
            (_, Place::In(room, _)) => _ = rooms.insert(room),
            (Place::In(..), Place::At(_)) => exits += 1,
            _ => {}
        }
    }
    assert!(rooms.len() == 12 && steps > 100 && lines > 5 && exits > 10, "{rooms:?} {steps} {lines} {exits}");
}
