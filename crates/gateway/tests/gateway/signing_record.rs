//! A gateway signs and refuses guests' credentials only as the world's record of the signing secret allows.

use crate::rig::{Rig, goodbye};
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::registry::{Claimant, Fingerprint, RegistryAction};
use zonedb_format::request::{Answer, Ask, Decline, Outcome};
use zonedb_gateway::ConnectionId;
use zonedb_model::schema::Schema;
use zonedb_model::{Key, Position, ShardId, Value};
use zonedb_protocol::ErrorCode::{self, Unauthorized, Unavailable};
use zonedb_protocol::ServerMessage;

const OLD: u32 = 1;
const NEW: u32 = 2;

/// The registries of a world of four zones.
#[derive(Default)]
pub struct Registries {
    entries: BTreeMap<(ShardId, Key), Fingerprint>,
    pub stopped: Vec<u16>,
}

impl Registries {
    pub fn gateway(&mut self, secrets: &[u32]) -> Rig {
        let mut rig = Rig::among(vec![None; 4], Schema::default(), |_| {});
        rig.gateway.set_signing_secrets(secrets);
        self.pass(&mut rig);
        rig
    }

    fn pass(&mut self, rig: &mut Rig) -> Vec<ServerMessage> {
        rig.pass(Duration::from_secs(3), |ask| {
            let Ask::Registry(request) = ask else { panic!("{ask:?}") };
            let place = (request.shard, request.key);
            match request.action {
                _ if self.stopped.contains(&request.shard.0) => return Err(Decline::NotWriter(None)),
                RegistryAction::Read => {}
                RegistryAction::Claim(new) | RegistryAction::ClaimUnused(new) => {
                    _ = self.entries.entry(place).or_insert(new)
                }
                RegistryAction::Set(new) => _ = self.entries.insert(place, new),
                other => panic!("only an operator asks for {other:?}"),
            }
            let found = self.entries.get(&place).map_or(Value::Null, |it| Value::Bytes(it.0.into()));
            Ok(Answer::Done {
                shard: request.shard,
                position: Position(1),
                outcome: Outcome::Committed(found),
            })
        })
    }

    /// A client asks for a key whose home is zone 3.
    pub fn sign_in(&mut self, rig: &mut Rig) -> Result<(), ErrorCode> {
        let grid = rig.gateway.map().unwrap().world.grid;
        let id = rig.connect((1..).find(|key| grid.home(Key(*key)) == ShardId(3)).unwrap(), None);
        let told = self.pass(rig);
        rig.gateway.on_disconnect(rig.now, id);
        if matches!(told[0], ServerMessage::Welcome(_)) { Ok(()) } else { Err(goodbye(&told).unwrap()) }
    }

    fn new_guest(&mut self, rig: &mut Rig) -> Result<(), ErrorCode> {
        rig.claimant = Some(Claimant { fingerprint: Fingerprint([1; 16]), second_key: None });
        rig.are_guests = true;
        self.sign_in(rig)
    }

    fn unverified_guest(&mut self, rig: &mut Rig) -> ErrorCode {
        rig.gateway.on_unverified_guest(rig.now, ConnectionId(99));
        goodbye(&self.pass(rig)).unwrap()
    }
}

/// The bug door-1.
#[test]
fn of_two_gateways_that_start_before_the_first_guest_only_one_secret_ever_signs() {
    let mut world = Registries::default();
    let (mut first, mut second) = (world.gateway(&[OLD]), world.gateway(&[NEW]));
    assert_eq!(world.new_guest(&mut first), Ok(()));
    assert_eq!(world.new_guest(&mut second), Err(Unavailable));
    assert_eq!(world.unverified_guest(&mut second), Unavailable);
    second.gateway.set_signing_secrets(&[NEW, 3]);
    world.pass(&mut second);
    assert_eq!(world.gateway(&[4]).gateway.recorded_signing_secret(), Some(OLD));
}

/// The bug apps-1.
#[test]
fn a_gateway_that_a_rotation_has_left_behind_calls_no_credential_another_worlds() {
    for stopped in [vec![], vec![0], vec![0, 1, 2]] {
        let mut world = Registries::default();
        let mut behind = world.gateway(&[OLD]);
        assert_eq!(world.new_guest(&mut behind), Ok(()));
        assert_eq!(world.unverified_guest(&mut behind), Unauthorized);
        world.gateway(&[NEW, OLD]);
        world.stopped = stopped;
        assert_eq!(world.unverified_guest(&mut behind), Unavailable);
    }
}

/// The bug sockets-1.
#[test]
fn a_secret_that_comes_after_a_credential_has_failed_does_not_make_that_another_worlds() {
    let mut world = Registries::default();
    let mut behind = world.gateway(&[OLD]);
    assert_eq!(world.new_guest(&mut behind), Ok(()));
    world.gateway(&[NEW, OLD]);
    behind.gateway.on_unverified_guest(behind.now, ConnectionId(99));
    behind.gateway.set_signing_secrets(&[NEW, OLD]);
    assert_eq!(goodbye(&world.pass(&mut behind)), Some(Unavailable));
}

/// The bug apps-2.
#[test]
fn while_shard_0_is_stopped_only_gateways_with_the_recorded_secret_make_guests() {
    let mut world = Registries::default();
    let mut first = world.gateway(&[OLD]);
    assert_eq!(world.new_guest(&mut first), Ok(()));
    world.stopped = vec![0];
    let (mut right, mut wrong) = (world.gateway(&[OLD]), world.gateway(&[NEW]));
    assert_eq!([&mut right, &mut wrong].map(|it| world.new_guest(it)), [Ok(()), Err(Unavailable)]);
    assert_eq!([&mut right, &mut wrong].map(|it| world.unverified_guest(it)), [Unauthorized, Unavailable]);
    world.stopped = vec![0, 1, 2];
    let mut late = world.gateway(&[OLD]);
    assert_eq!([&mut first, &mut late].map(|it| world.new_guest(it)), [Ok(()), Err(Unavailable)]);
    world.stopped.clear();
    assert_eq!(world.new_guest(&mut late), Ok(()));
}

/// The bug door-1, at a gateway that never took the step which is undone.
#[test]
fn a_gateway_that_drops_a_secret_with_which_another_has_begun_to_sign_leaves_it_on_record() {
    let mut world = Registries::default();
    let mut behind = world.gateway(&[OLD, NEW]);
    assert_eq!(world.new_guest(&mut behind), Ok(()));
    world.gateway(&[NEW, OLD]);
    behind.gateway.set_signing_secrets(&[OLD]);
    world.pass(&mut behind);
    assert_eq!(world.unverified_guest(&mut behind), Unavailable);
}
