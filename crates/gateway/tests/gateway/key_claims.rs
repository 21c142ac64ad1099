//! A caller whose key is a hash, or has just been drawn, is served only once the registry has confirmed the key.

use crate::rig::{Rig, goodbye};
use crate::signing_record::Registries;
use std::time::Duration;
use zonedb_edge::Input;
use zonedb_format::registry::{
    Account, Claimant, Fingerprint, RegistryAction, RegistryRequest, SOLE_ISSUER, Title,
};
use zonedb_format::request::{Answer, Ask, Decline, Outcome};
use zonedb_format::versions::ClusterVersion;
use zonedb_model::schema::Schema;
use zonedb_model::{Key, Position, ShardId, Value};
use zonedb_protocol::{ErrorCode, ServerMessage};

const OURS: Fingerprint = Fingerprint([1; 16]);
const THEIRS: Fingerprint = Fingerprint([2; 16]);
const LONG_ENOUGH: Duration = Duration::from_secs(2);

/// Its clients ask for the key 1, and then for 2.
fn rig(fingerprint: Fingerprint) -> Rig {
    let mut rig = Rig::new(Schema::default(), |_| {});
    rig.claimant = Some(Claimant { fingerprint, second_key: Some(Key(2)) });
    rig
}

fn owners(owners: [Fingerprint; 2]) -> impl FnMut(&Ask) -> Result<Answer, Decline> {
    move |ask| {
        let Ask::Registry(request) = ask else { panic!("{ask:?}") };
        let outcome = Outcome::Committed(Value::Bytes(owners[request.key.0 as usize - 1].0.into()));
        Ok(Answer::Done { shard: ShardId(0), position: Position(1), outcome })
    }
}

fn account(fingerprint: Fingerprint) -> Account {
    Account { fingerprint, former: None, title: Title::Unused }
}

fn stopped(_: &Ask) -> Result<Answer, Decline> {
    Err(Decline::NotWriter(None))
}

fn welcomed(told: &[ServerMessage]) -> Option<Key> {
    told.iter()
        .find_map(|it| if let ServerMessage::Welcome(welcome) = it { Some(welcome.caller) } else { None })
}

#[test]
fn a_subject_gets_the_first_key_that_is_its_own_or_is_refused() {
    for (registry, key) in
        [([OURS, THEIRS], Some(Key(1))), ([THEIRS, OURS], Some(Key(2))), ([THEIRS; 2], None)]
    {
        let mut rig = rig(OURS);
        rig.connect(1, None);
        let told = rig.pass(LONG_ENOUGH, owners(registry));
        assert_eq!(welcomed(&told), key);
        assert_eq!(goodbye(&told), key.is_none().then_some(ErrorCode::Forbidden));
    }
}

#[test]
fn a_new_guest_whose_key_is_taken_is_sent_to_draw_another() {
    let mut rig = rig(OURS);
    (rig.are_guests, rig.claimant) = (true, Some(Claimant { fingerprint: OURS, second_key: None }));
    rig.connect(1, None);
    let told = rig.pass(LONG_ENOUGH, owners([THEIRS; 2]));
    assert_eq!((welcomed(&told), goodbye(&told)), (None, Some(ErrorCode::Unavailable)));
}

/// The bug x-sign-in.
#[test]
fn a_home_that_leaves_a_guest_waiting_is_named_as_silent_for_a_while() {
    let mut rig = rig(OURS);
    (rig.are_guests, rig.claimant) = (true, Some(Claimant { fingerprint: OURS, second_key: None }));
    rig.connect(1, None);
    rig.pass(LONG_ENOUGH, stopped);
    let home = rig.gateway.map().unwrap().world.grid.home(Key(1));
    assert_eq!(Vec::from_iter(rig.gateway.silent_homes()), [home]);
    rig.pass(Duration::from_secs(31), stopped);
    assert_eq!(rig.gateway.silent_homes().count(), 0);
}

#[test]
fn a_move_between_gateways_needs_no_shard_and_proves_only_its_own_subjects_key() {
    let mut first = rig(OURS);
    first.connect(1, None);
    first.pass(LONG_ENOUGH, owners([THEIRS, OURS]));
    let admission = first.admission.expect("its edge has been told");
    for (fingerprint, key) in [(OURS, Some(Key(2))), (THEIRS, None)] {
        let mut next = rig(fingerprint);
        let id = next.connect(1, None);
        next.gateway.on_edge_input(next.now, Input::Admitted(id, admission));
        let told = next.pass(LONG_ENOUGH, stopped);
        assert_eq!(welcomed(&told), key);
        assert_eq!(goodbye(&told), key.is_none().then_some(ErrorCode::Unavailable));
    }
}

#[test]
fn the_last_step_of_a_rotation_corrects_a_record_that_a_straggler_has_put_back() {
    let (old, new) = (1, 2);
    let of_id = |id: u32| Fingerprint(u128::from(id).to_le_bytes());
    let mut rig = rig(OURS);
    for secrets in [&[new, old][..], &[new]] {
        let mut record = of_id(old);
        rig.gateway.set_signing_secrets(secrets);
        rig.pass(LONG_ENOUGH, |ask| {
            if let Ask::Registry(RegistryRequest { action: RegistryAction::Set(id), .. }) = ask {
                record = *id;
            }
            let outcome = Outcome::Committed(Value::Bytes(record.0.into()));
            Ok(Answer::Done { shard: ShardId(0), position: Position(1), outcome })
        });
        assert_eq!(record, of_id(new), "with {secrets:?}");
    }
}

/// The bug apps-3.
#[test]
fn a_key_is_its_first_accounts_whether_or_not_the_subject_is_hashed() {
    let hashed = Claimant { fingerprint: Fingerprint([3; 16]), second_key: None };
    for claimant in [None, Some(hashed)] {
        let mut world = Registries::default();
        for (stopped, refusal) in [(vec![], ErrorCode::Forbidden), (vec![3], ErrorCode::Unavailable)] {
            world.stopped = stopped;
            let mut rig = world.gateway(&[]);
            for (fingerprint, verdict) in [(OURS, Ok(())), (THEIRS, Err(refusal)), (OURS, Ok(()))] {
                (rig.claimant, rig.account) = (claimant, Some(account(fingerprint)));
                assert_eq!(world.sign_in(&mut rig), verdict);
            }
        }
    }
}

/// The bug keys-2. Zones without copies prove nothing, since a loaded or restored world has none.
#[test]
fn an_account_without_a_copy_of_its_claim_waits_for_its_home() {
    let mut world = Registries::default();
    let mut rig = world.gateway(&[]);
    rig.account = Some(account(OURS));
    for stopped in [vec![0, 1, 2, 3], vec![3]] {
        world.stopped = stopped;
        assert_eq!(world.sign_in(&mut rig), Err(ErrorCode::Unavailable));
    }
    world.stopped.clear();
    assert_eq!(world.sign_in(&mut rig), Ok(()));
}

/// Bug x-sign-in is open.
#[test]
#[should_panic(expected = "the sign-in needs that zone")]
fn a_first_sign_in_succeeds_while_its_keys_home_is_stopped() {
    let mut world = Registries::default();
    let mut rig = world.gateway(&[]);
    (world.stopped, rig.claimant) = (vec![3], Some(Claimant { fingerprint: OURS, second_key: None }));
    assert_eq!(world.sign_in(&mut rig), Ok(()), "the sign-in needs that zone");
}

#[test]
fn a_number_without_an_issuer_needs_no_zone_for_its_first_sign_in() {
    let mut world = Registries::default();
    world.stopped = vec![0, 1, 2, 3];
    let mut rig = world.gateway(&[]);
    assert_eq!(world.sign_in(&mut rig), Ok(()));
}

/// The bug apps-3.
#[test]
fn the_user_of_an_issuer_that_has_replaced_another_is_kept_out_while_a_claim_and_both_its_copies_are_stopped()
{
    let mut world = Registries::default();
    let mut rig = world.gateway(&[]);
    rig.account = Some(account(OURS));
    world.sign_in(&mut rig).unwrap();
    (world.stopped, rig.account) = (vec![3, 0, 1], Some(account(THEIRS)));
    assert!(world.sign_in(&mut rig).is_err(), "the other issuer's user was let in");
}

/// The bug sockets-8.
#[test]
fn an_account_has_the_key_that_it_claimed_before_its_issuer_had_a_name() {
    let mut world = Registries::default();
    let mut rig = world.gateway(&[]);
    let heir = Account { fingerprint: OURS, former: Some(THEIRS), title: Title::Any };
    for (account, verdict) in
        [(account(THEIRS), Ok(())), (account(OURS), Err(ErrorCode::Forbidden)), (heir, Ok(()))]
    {
        rig.account = Some(account);
        assert_eq!(world.sign_in(&mut rig), verdict);
    }
}

/// The bugs tally-3 and wren-1. The home refuses every unclaimed key, as release 0.5 does for one that a tree has. A ware
/// has the key too.
#[test]
fn a_refusal_that_may_be_of_release_0_5_is_checked_by_the_present_rule() {
    let game = r#"import { call, shared, t, table } from "zonedb";
        export const player = table({ id: t.key(), at: t.position() });
        export const ware = shared({ id: t.key() });
        export const reprice = call(ware, { id: t.key() }, () => 1).requires("designer");
        export const join = call(player, {}, () => 1);"#;
    let schema = zonedb_script::compile(&zonedb_script::Sources::single(game), None).unwrap().schema;
    let [old, new] = [ClusterVersion::THIRD, ClusterVersion::FOURTH];
    for (version, has_row, has_sole_issuer, is_welcome) in [
        (old, false, false, true),
        (old, true, true, true),
        (old, true, false, false),
        (new, false, true, false),
    ] {
        let mut rig = Rig::new(schema.clone(), |_| {});
        (rig.cluster_version, rig.account) = (version, Some(account(OURS)));
        rig.publish(schema.clone());
        rig.connect(7, None);
        let told = rig.pass(LONG_ENOUGH, |ask| {
            let value = match *ask {
                Ask::Locate(row) => Value::Bool(has_row || schema.is_shared(row.table())),
                Ask::Registry(RegistryRequest { key: SOLE_ISSUER, .. }) if has_sole_issuer => {
                    Value::Bytes([0; 16].into())
                }
                Ask::Registry(RegistryRequest { action: RegistryAction::Claim(owner), .. }) => {
                    Value::Bytes(owner.0.into())
                }
                _ => Value::Null,
            };
            Ok(Answer::Done { shard: ShardId(0), position: Position(1), outcome: Outcome::Committed(value) })
        });
        assert_eq!(welcomed(&told), is_welcome.then_some(Key(7)), "{version:?} {has_row} {has_sole_issuer}");
        assert_eq!(goodbye(&told), (!is_welcome).then_some(ErrorCode::Forbidden));
    }
}
