//! Which clients go when they hold more of a thread's memory than they may.

use std::cmp::Reverse;
use std::time::Duration;

/// The most that a thread holds for its clients as their edge, and again as their gateway.
pub const CLIENT_BYTES_MAX: usize = 512 << 20;
/// Every guest's credential begins with this.
pub const GUEST_PREFIX: &str = "guest.";
/// Clients that hold no more than this go last, since it would take thousands of them to make room.
const MODEST_BYTES: usize = 64 << 10;
/// Anyone can be a guest, so a guest ranks with the players who have read nothing for this much longer. A slow link may
/// take a few seconds to make room in its socket.
const GUEST_HANDICAP: Duration = Duration::from_secs(5);

/// What one client makes a thread hold.
#[derive(Clone, Copy, Debug)]
pub struct Holding {
    /// The memory that dropping it would free.
    pub bytes: usize,
    /// Whether it has signed in with a JWT.
    pub is_signed_in: bool,
    /// How long it has taken none of what it has been sent.
    pub idle: Duration,
}

/// The clients to drop so that the rest fit in `limit`: those who do not read before those who do, and otherwise the largest.
pub fn choose_to_drop<Id: Ord + Copy>(mut holdings: Vec<(Id, Holding)>, limit: usize) -> Vec<(Id, Holding)> {
    let mut excess = holdings.iter().map(|(_, it)| it.bytes).sum::<usize>().saturating_sub(limit);
    if excess == 0 {
        return Vec::new();
    }
    holdings.sort_unstable_by_key(|&(id, Holding { bytes, is_signed_in, idle })| {
        let idle = if is_signed_in { idle } else { idle + GUEST_HANDICAP };
        Reverse((bytes > MODEST_BYTES, idle.as_secs(), bytes, id))
    });
    holdings.retain(|(_, holding)| {
        let must_go = excess > 0;
        excess = excess.saturating_sub(holding.bytes);
        must_go
    });
    holdings
}

/// Whether a client with this credential is signed in, once a gateway has accepted it.
pub(crate) fn is_jwt(credential: &str) -> bool {
    !credential.is_empty() && !credential.starts_with(GUEST_PREFIX)
}

/// The bug stress-8.
#[test]
fn a_player_who_reads_goes_after_guests_and_idlers_however_much_it_holds() {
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
        is_signed_in,
        idle: Duration::from_secs(seconds),
    };
    let dropped = |limit| {
        let holdings = in_order.map(holding).into_iter().enumerate().rev().collect();
        Vec::from_iter(choose_to_drop(holdings, limit).into_iter().map(|(id, _)| id))
    };
    assert_eq!([72 << 20, 69 << 20, 0].map(dropped), [vec![], vec![0, 1], Vec::from_iter(0..7)]);
}
