//! The same record checked later, in parts, and with less detail.

use super::*;
use zonedb_checker::{History, Setting};
use zonedb_format::log::Change;
use zonedb_model::ShardId;

#[test]
fn a_saved_record_gets_the_same_verdict() {
    let file = tempfile::NamedTempFile::new().unwrap();
    RECORD.save(file.path()).unwrap();
    let verdict = check(&Record::load(file.path()).unwrap());
    assert!(verdict.held(), "{verdict}");
    assert_eq!(verdict.counts, check(&RECORD).counts);
}

/// One part has the logs of A and B, and the clients. Each other part has one other log.
fn check_in_parts(record: &Record) -> Verdict {
    let part = |shards: &[ShardId], clients: &[Transcript]| {
        let logs: Vec<_> = record.logs.iter().filter(|log| shards.contains(&log.shard)).cloned().collect();
        let setting = Setting { audited: Some(shards.to_vec()), ..record.setting.clone() };
        let sent = codec::encode(&History::new(&setting, &logs).check(clients));
        codec::decode::<Verdict>(&sent).unwrap()
    };
    let others = GRID.shards().skip(2).map(|shard| part(&[shard], &[]));
    others.fold(part(&[A, B], &record.clients), Verdict::merge).conclude()
}

#[test]
fn the_verdicts_of_parts_add_up_to_that_of_the_whole() {
    let (parts, whole) = (check_in_parts(&RECORD), check(&RECORD));
    assert!(parts.held(), "{parts}");
    assert_eq!((parts.counts, parts.gold, parts.items), (whole.counts, whole.gold, whole.items));
    assert_eq!((whole.gold.held, whole.items.held), (3000, 6));
}

#[test]
fn an_item_lost_between_two_parts_is_missed() {
    let mut forgery = Forgery::new();
    let from_afar = |(txn, _): &&mut (Txn, Story)| {
        txn.received.is_some_and(|receipt| receipt.from > B)
            && matches!(txn.changes.first(), Some(Change::Arrive(_)))
    };
    let (arrival, _) = forgery.logs[..2].iter_mut().flatten().find(from_afar).unwrap();
    arrival.changes.retain(|change| matches!(change, Change::Arrive(row) if row.id.table() == PLAYER));
    assert!(check_in_parts(&forgery.pack(Detail::Calls)).broken.contains_key(&Promise::C7));
}

#[test]
fn a_call_that_is_missing_from_a_log_in_another_part_is_missed() {
    let mut forgery = Forgery::new();
    let is_call = |story: &Story| matches!(story.cause, zonedb_format::log::Cause::Call { .. });
    let last_call = forgery.log(A).iter().rposition(|(_, story)| is_call(story)).unwrap();
    forgery.log(A).truncate(last_call);
    let check = |record: &Record| {
        let part = |audited: Vec<ShardId>, logs, clients| {
            let setting = Setting { audited: Some(audited), ..record.setting.clone() };
            History::new(&setting, logs).check(clients)
        };
        let logs_alone = part(GRID.shards().collect(), &record.logs, &[]);
        logs_alone.merge(part(Vec::new(), &[], &record.clients)).conclude()
    };
    let is_unbalanced = |verdict: Verdict| verdict.to_string().contains("did not run as acknowledged");
    assert!(!is_unbalanced(check(&Forgery::new().pack(Detail::Calls))));
    assert!(is_unbalanced(check(&forgery.pack(Detail::Calls))));
}

#[test]
fn deliveries_name_each_call_whose_change_a_client_was_owed() {
    let mut forgery = Forgery::new();
    let last = Event::Received(Cow::Owned(ServerMessage::Frame(forgery.frame_with(95).clone())));
    let events = &mut forgery.clients[WATCHER];
    events.truncate(events.iter().position(|(_, event)| *event == last).unwrap());
    let record = forgery.pack(Detail::Frontiers);

    let history = History::new(&record.setting, &record.logs);
    let (mut came, mut crossings, mut never_came) = (0, 0, 0);
    let deeds = history.deeds(|_| true);
    history.deliveries(&deeds, &record.clients[WATCHER], |delivery| {
        *(if delivery.applied.is_some() { &mut came } else { &mut never_came }) += delivery.owed.len();
        crossings += delivery.owed.iter().filter(|owed| deeds.all()[owed.deed as usize].crossing).count();
    });
    // Seven steps and a blow. Gold is private, so the gifts show nothing.
    assert_eq!((came, crossings, never_came), (8, 2, 1));
}
