//! Claims of keys.

use crate::world::{SHARDS, World, key_at, reloaded};
use zonedb_format::registry::RegistryAction::{self, Claim, ClaimUnused, Read, Release, Reserve};
use zonedb_format::registry::{Fingerprint, RegistryRequest};
use zonedb_format::request::{Answer, Ask, Outcome, Request};
use zonedb_model::Key;

const FIRST: Fingerprint = Fingerprint([1; 16]);
const SECOND: Fingerprint = Fingerprint([2; 16]);

fn ask(key: u64, action: RegistryAction) -> Ask {
    Ask::Registry(RegistryRequest { shard: SHARDS[0], key: Key(key), action })
}

fn owner(world: &mut World, key: u64, action: RegistryAction) -> Option<Fingerprint> {
    match world.ask(SHARDS[0], ask(key, action)) {
        Ok(Answer::Done { outcome: Outcome::Committed(value), .. }) => Fingerprint::of_outcome(&value),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_claim_counts_only_once_it_has_committed_and_then_for_good() {
    let (mut world, key) = (World::default(), key_at(SHARDS[0], 0));
    let request =
        |claimant| Request { ticket: 0, shard: SHARDS[0], awaiting: None, ask: ask(key, Claim(claimant)) };
    let claimed = world.request(&request(SECOND)).until;
    assert_eq!([SECOND, FIRST].map(|claimant| world.request(&request(claimant)).until), [claimed; 2]);
    world.fail_over(SHARDS[0]);
    assert_eq!(owner(&mut world, key, Claim(FIRST)), Some(FIRST));
    world.commit(SHARDS[0]);
    let writer = &world.zone(SHARDS[0]).writer;
    assert_eq!(reloaded(writer).image(), writer.image());
    world.fail_over(SHARDS[0]);
    assert_eq!(owner(&mut world, key, Claim(SECOND)), Some(FIRST));
}

#[test]
fn a_key_with_a_row_from_before_the_registry_is_its_subjects_and_no_new_guests() {
    let mut world = World::default();
    for zone in [SHARDS[0], SHARDS[1]] {
        let key = world.join(SHARDS[0], zone);
        assert_eq!(owner(&mut world, key, ClaimUnused(SECOND)), None);
        assert_eq!(owner(&mut world, key, Read), None);
        assert_eq!(owner(&mut world, key, Claim(FIRST)), Some(FIRST));
    }
    assert_eq!(owner(&mut world, key_at(SHARDS[0], 99), ClaimUnused(SECOND)), Some(SECOND));
}

/// The bug keys-5. A gateway relies for good on a claim that it has made, so only one that none has made can go.
#[test]
fn a_reserved_key_can_be_released_until_its_owner_has_claimed_it() {
    let (mut world, key) = (World::default(), key_at(SHARDS[0], 0));
    let steps = [
        (Reserve(FIRST), Some(FIRST)),
        (Claim(SECOND), Some(FIRST)),
        (Release(SECOND), Some(FIRST)),
        (Release(FIRST), None),
        (Reserve(SECOND), Some(SECOND)),
        (Claim(SECOND), Some(SECOND)),
        (Reserve(SECOND), Some(SECOND)),
        (Release(SECOND), Some(SECOND)),
    ];
    for (action, expected) in steps {
        assert_eq!(owner(&mut world, key, action), expected, "after {action:?}");
    }
}

/// The bugs sockets-8 and leads-8.
#[test]
fn a_key_with_rows_goes_to_no_new_account_until_the_operator_has_declared_a_sole_issuer() {
    use zonedb_format::registry::{ClaimKind, SOLE_ISSUER};
    let mut world = World::default();
    let key = world.join(SHARDS[0], SHARDS[1]);
    let entry = ClaimKind::Account.entry(Key(key)).0;
    assert_eq!(owner(&mut world, entry, ClaimUnused(FIRST)), None);
    owner(&mut world, SOLE_ISSUER.0, RegistryAction::Set(SECOND));
    assert_eq!(owner(&mut world, key, ClaimUnused(FIRST)), None, "a guest still gets no such key");
    assert_eq!(owner(&mut world, entry, ClaimUnused(FIRST)), Some(FIRST));
}

/// What is left of the bug sockets-8. The player has no row under its own key, and only a column names it.
#[test]
#[should_panic(expected = "another issuer's user has got the deed")]
fn a_key_that_only_a_column_names_goes_to_no_new_account() {
    use zonedb_format::registry::ClaimKind;
    let (deed, holder) = (key_at(SHARDS[0], 0), key_at(SHARDS[0], 1));
    let mut world = World::running(&format!(
        "import {{ call, t, table }} from 'zonedb';
        export const deed = table({{ id: t.key(), holder: t.key() }});
        export const grant = call(deed, {{}}, (ctx) => void ctx.insert(deed, {{ id: ctx.key, holder: {holder} }}));"
    ));
    world.call(deed, "grant", &[]).unwrap();
    let claimed = owner(&mut world, ClaimKind::Account.entry(Key(holder)).0, ClaimUnused(FIRST));
    assert_eq!(claimed, None, "another issuer's user has got the deed");
}
