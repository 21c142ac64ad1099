//! Which clients go when they hold more of a thread's memory than they may.

use std::cmp::Reverse;
use std::time::Duration;
use zonedb_model::{FastMap, Key};
use zonedb_protocol::guests::Credential;

/// The most that a thread holds for its clients as their edge, and again as their gateway.
pub const CLIENT_BYTES_MAX: usize = 512 << 20;
/// Clients that hold no more than this go last, since it would take thousands of them to make room.
const MODEST_BYTES: usize = 64 << 10;
/// A client that is beyond its share ranks with those who have read nothing for this much longer. A slow link may
/// take a few seconds to make room in its socket.
const HANDICAP: Duration = Duration::from_secs(5);
/// Guests may hold one in this many of a limit's bytes without that handicap, so that a few accounts cannot keep them all out.
const GUESTS_ONE_IN: usize = 4;
/// A player's connections may together hold this much without that handicap. It is twice the largest snapshot.
const PLAYER_BYTES_MAX: usize = 128 << 20;

/// What one client makes a thread hold.
#[derive(Clone, Copy, Debug)]
pub struct Holding {
    /// The memory that dropping it would free.
    pub bytes: usize,
    /// Its player, if that is known.
    pub player: Option<Key>,
    /// Whether it has signed in with a JWT.
    pub is_signed_in: bool,
    /// How long it has taken none of what it has been sent.
    pub idle: Duration,
}

/// The clients to drop so that the rest fit in `limit`: those who do not read before those who do, and otherwise those
/// whose players hold the most.
pub fn choose_to_drop<Id: Ord + Copy>(mut holdings: Vec<(Id, Holding)>, limit: usize) -> Vec<(Id, Holding)> {
    let mut excess = holdings.iter().map(|(_, it)| it.bytes).sum::<usize>().saturating_sub(limit);
    if excess == 0 {
        return Vec::new();
    }
    let mut totals = FastMap::<Key, usize>::default();
    for (player, bytes) in holdings.iter().filter_map(|(_, it)| Some((it.player?, it.bytes))) {
        *totals.entry(player).or_default() += bytes;
    }
    let rank = |&(id, Holding { bytes, player, idle, .. }): &(Id, Holding), is_surplus_guest: bool| {
        let total = player.map_or(bytes, |player| totals[&player]);
        let handicap = if is_surplus_guest || total > PLAYER_BYTES_MAX { HANDICAP } else { Duration::ZERO };
        Reverse((bytes > MODEST_BYTES, (idle + handicap).as_secs(), total, bytes, id))
    };
    holdings.sort_unstable_by_key(|it| rank(it, false));
    let mut guests_bytes = 0;
    let beyond_share = holdings.iter().rev().filter(|(_, it)| !it.is_signed_in).find(|(_, it)| {
        guests_bytes += it.bytes;
        guests_bytes > limit / GUESTS_ONE_IN
    });
    let last_handicapped = beyond_share.map(|it| rank(it, false));
    holdings
        .sort_unstable_by_key(|it| rank(it, !it.1.is_signed_in && Some(rank(it, false)) <= last_handicapped));
    holdings.retain(|(_, holding)| {
        let must_go = excess > 0;
        excess = excess.saturating_sub(holding.bytes);
        must_go
    });
    holdings
}

/// Whether a client with this credential is signed in, once a gateway has accepted it.
pub(crate) fn is_jwt(credential: &str) -> bool {
    matches!(Credential::parse(credential), Credential::Jwt(_))
}

/// The bug stress-8.
#[test]
fn a_player_who_reads_goes_after_idlers_and_after_guests_beyond_their_share() {
    let in_order = [
        (1, false, 9),
        (2, true, 9),
        (4, false, 0),
        (3, false, 0),
        (1, true, 2),
        (60, true, 0),
        (0, false, 99),
    ];
    let holding = |(mib, is_signed_in, seconds): (usize, _, _)| Holding {
        bytes: 1 + (mib << 20),
        player: None,
        is_signed_in,
        idle: Duration::from_secs(seconds),
    };
    let dropped = |limit| {
        let holdings = in_order.map(holding).into_iter().enumerate().rev().collect();
        Vec::from_iter(choose_to_drop(holdings, limit).into_iter().map(|(id, _)| id))
    };
    assert_eq!([72 << 20, 69 << 20, 0].map(dropped), [vec![], vec![1, 0], Vec::from_iter(0..7)]);
}

/// The bug kits-10. Twenty guests read, beside 32 connections of 12 MiB that belong to one account or to eight.
#[test]
fn accounts_that_fill_a_thread_lose_connections_of_their_own_and_not_guests() {
    for (accounts, guest_bytes) in [(1, 100 << 10), (8, 100 << 10), (1, 13 << 20)] {
        let holding = |id: u64| {
            let is_signed_in = id < 32;
            let (bytes, player) = if is_signed_in { (12 << 20, id % accounts) } else { (guest_bytes, id) };
            (id, Holding { bytes, player: Some(Key(player)), is_signed_in, idle: Duration::ZERO })
        };
        let dropped = choose_to_drop((0..52).map(holding).collect(), 384 << 20);
        assert!(!dropped.is_empty() && dropped.iter().all(|(_, it)| it.is_signed_in), "{dropped:?}");
    }
}

/// The bug plugs-13. Three hundred guests hold 2 MiB each, and have read nothing for two seconds.
#[test]
fn a_player_who_reads_large_snapshots_goes_after_guests_who_do_not_read() {
    let holding = |id: u64| {
        let is_signed_in = id < 3;
        let (bytes, player, seconds) = if is_signed_in { (55 << 20, 0, 0) } else { (2 << 20, id, 2) };
        (id, Holding { bytes, player: Some(Key(player)), is_signed_in, idle: Duration::from_secs(seconds) })
    };
    let dropped = choose_to_drop((0..303).map(holding).collect(), CLIENT_BYTES_MAX);
    assert!(!dropped.is_empty() && dropped.iter().all(|(_, it)| !it.is_signed_in));
}
