//! The time that a node goes by. That is its own wall clock's, unless other machines' clocks show that one to be wrong.
//!
//! Every packet between nodes carries a reading of the sender's wall clock, never the time that the sender goes by. So a
//! time cannot outlive the clocks that show it. A node changes from one time to another in three cases:
//!
//! - Its clock has jumped, and the other clocks favour the new time at least as much as the old.
//! - No other clocks have confirmed its time yet, as when it has just started, and they show another.
//! - Most clocks have shown another time for [`OUTVOTED_FOR`].
//!
//! When its clock *leaps* ahead, by a jump or a long suspension, a node cannot tell whether that time has really passed. Nor
//! can earlier readings tell it, since its steady clock may have stood still. So it is *unsure*, and must write nothing,
//! until it has heard other clocks again.

use crate::jumps::{Reading, TOLERANCE, agree, carry_forward, distance};
use crate::{Moment, Timestamp};
use std::time::Duration;

const OUTVOTED_FOR: Duration = Duration::from_secs(3);
/// How long a node that is unsure waits for more clocks, before it goes by a time that is neither its own nor that of most.
const MORE_AWAITED_FOR: Duration = Duration::from_secs(3);
/// An older reading has no vote against a confirmed time, so clocks outvote one only while they are being heard.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// How long after its start a node waits for other clocks to confirm or overrule its own.
const UNDECIDED_MAX: Duration = Duration::from_secs(1);
/// A smaller gain of the wall clock on the steady clock, from one reading to the next, is no leap.
const LEAP_MIN: Duration = Duration::from_secs(1);

/// The last that a node has heard of another machine's wall clock. The reading must not have been held up on its way.
#[derive(Clone, Copy, Debug)]
pub struct PeerClock {
    pub reading: Reading,
    /// That node goes by it, and other clocks have confirmed it.
    pub is_confirmed: bool,
    /// That node's [`JumpWatch`](crate::JumpWatch) doubts it.
    pub has_jumped: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct AgreedTime {
    started: Moment,
    /// The last reading of the node's own clock.
    own: Reading,
    /// The node goes by its own clock while that agrees with this. Otherwise it carries this forward by its steady clock.
    kept: Reading,
    is_confirmed: bool,
    /// `kept` is only that of most of the clocks heard so far.
    is_guessed: bool,
    outvoted_since: Option<Moment>,
    /// When its clock last leapt, for as long as the node is unsure.
    leapt_at: Option<Moment>,
    /// It has been unsure ever since a long suspension, so it has no earlier time to fall back on.
    has_slept: bool,
    /// Since when it has been unsure only because it waits for more clocks.
    settled_since: Option<Moment>,
    /// It has been unsure or overruled ever since its clock leapt.
    needs_witnesses: bool,
}

/// The time on which most clocks agree, counting `own` and those that have no vote. One clock alone is no majority.
fn majority(own: Reading, others: impl Iterator<Item = Option<Reading>>) -> Option<Reading> {
    let mut count = 1;
    let mut votes: Vec<_> = others.inspect(|_| count += 1).flatten().collect();
    if votes.is_empty() {
        return None;
    }
    votes.push(own);
    votes.sort_unstable_by_key(|vote| carry_forward(*vote, own.0));
    let middle = (own.0, carry_forward(votes[votes.len() / 2], own.0));
    (2 * votes.iter().filter(|vote| agree(**vote, middle)).count() > count).then_some(middle)
}

/// In each method, `peers` has an item for each other machine that the node is in touch with: `None` until it is heard.
impl AgreedTime {
    pub fn new(now: Moment, wall: Timestamp) -> Self {
        let own = (now, wall);
        let (is_confirmed, is_guessed, outvoted_since, leapt_at, settled_since, needs_witnesses) =
            Default::default();
        Self {
            started: now,
            own,
            kept: own,
            is_confirmed,
            is_guessed,
            outvoted_since,
            leapt_at,
            has_slept: false,
            settled_since,
            needs_witnesses,
        }
    }

    /// Call it before `read`. If it returns true, the clock has leapt, and no reading may be taken up that is older.
    #[inline]
    pub fn notice_jump(&mut self, own: Reading) -> bool {
        own.1 - carry_forward(self.own, own.0) > LEAP_MIN && !agree(self.kept, own) && self.leap(own.0)
    }

    /// Takes a reading of the node's own clock, and returns the time to go by.
    #[inline]
    pub fn read(&mut self, own: Reading, peers: impl FnOnce() -> Vec<Option<PeerClock>>) -> Timestamp {
        self.own = own;
        if self.is_own_confirmed() {
            (self.leapt_at, self.has_slept, self.needs_witnesses) = (None, false, false);
            return own.1;
        }
        let peers = peers();
        let peers = peers.iter().copied();
        if self.is_overruled() && self.is_own_favoured(peers.clone()) {
            (self.kept, self.is_confirmed, self.is_guessed) = (own, false, false);
        }
        if !self.is_confirmed {
            self.seek_confirmation(peers.clone());
        }
        // One clock against another shows only that one of them is wrong.
        let is_in_dispute = self.has_slept && !self.is_confirmed && peers.clone().next().is_some();
        let is_settled = |at| self.is_own_confirmed() || !is_in_dispute && self.is_settled_since(at, peers);
        if self.leapt_at.is_some_and(is_settled) {
            let since = *self.settled_since.get_or_insert(own.0);
            if self.is_confirmed || !self.is_overruled() || own.0 - since >= MORE_AWAITED_FOR {
                (self.leapt_at, self.has_slept) = (None, false);
            }
        } else {
            self.settled_since = None;
        }
        self.needs_witnesses &= self.is_unsure() || self.is_overruled();
        self.time().1
    }

    /// Call it several times a second. A clock that has jumped has no vote here against one that has not, until its own
    /// node goes by it and has had it confirmed. So a node follows no jump that those who made it leave out.
    pub fn review(&mut self, has_jumped: bool, peers: &[Option<PeerClock>]) {
        let (now, trusts_own) = (self.own.0, !has_jumped && !self.is_overruled());
        let has_vote = |peer: &PeerClock| {
            now - peer.reading.0 <= FRESH_FOR && (peer.is_confirmed || !peer.has_jumped || !trusts_own)
        };
        match majority(self.own, peers.iter().map(|peer| Some(peer.filter(has_vote)?.reading))) {
            Some(time) if !agree(time, self.time()) => {
                if now - *self.outvoted_since.get_or_insert(now) >= OUTVOTED_FOR {
                    (self.kept, self.outvoted_since) = (time, None);
                }
            }
            _ => self.outvoted_since = None,
        }
    }

    /// The steady clock has stood still for `span`. A reading that is carried forward by it must make up for that.
    ///
    /// A machine may measure the span by a wrong clock. So after a long one the node decides on the time as at a start, and
    /// is unsure until that is confirmed. It then returns true, and all readings of other clocks must be dropped.
    pub fn on_suspended(&mut self, span: Duration) -> bool {
        (self.own.1, self.kept.1) = (self.own.1 + span, self.kept.1 + span);
        let has_leapt = span > TOLERANCE && self.leap(self.own.0);
        self.is_confirmed &= !has_leapt;
        self.has_slept |= has_leapt;
        has_leapt
    }

    /// Whether its clock has leapt, and other clocks have yet to show what the time is.
    #[inline]
    pub fn is_unsure(&self) -> bool {
        self.leapt_at.is_some()
    }

    /// Whether its clock has leapt, and it has been unable to go by that clock since. It should then be in touch with more
    /// machines, since one alone can only tie with it, and a few wrong clocks can be most of a few.
    pub fn needs_witnesses(&self) -> bool {
        self.needs_witnesses
    }

    /// Whether the node goes by another time than its own clock's.
    pub fn is_overruled(&self) -> bool {
        !agree(self.kept, self.own)
    }

    /// Whether the node goes by its own clock, and other clocks have confirmed that.
    pub fn is_own_confirmed(&self) -> bool {
        self.is_confirmed && !self.is_overruled()
    }

    /// Whether the node has just started, and other clocks have neither confirmed nor overruled its own.
    pub fn is_undecided(&self) -> bool {
        !self.is_confirmed && !self.is_overruled() && self.own.0 - self.started < UNDECIDED_MAX
    }

    fn time(&self) -> Reading {
        if self.is_overruled() { (self.own.0, carry_forward(self.kept, self.own.0)) } else { self.own }
    }

    /// A node that has had only its own clock so far is no less sure than it was.
    fn leap(&mut self, now: Moment) -> bool {
        if self.is_confirmed || self.is_overruled() || self.is_unsure() {
            (self.leapt_at, self.settled_since, self.needs_witnesses) = (Some(now), None, true);
        }
        self.is_unsure()
    }

    /// Whether the clocks that have been heard since `leapt_at` bear its time out. Half of the others must show that time,
    /// unless all have been heard and most agree on none.
    fn is_settled_since(
        &self,
        leapt_at: Moment,
        peers: impl Iterator<Item = Option<PeerClock>> + Clone,
    ) -> bool {
        let votes = peers.map(|peer| Some(peer?.reading).filter(|(then, _)| *then > leapt_at));
        let is_borne_out = |reading: &Reading| agree(*reading, self.time());
        2 * votes.clone().flatten().filter(is_borne_out).count() >= votes.clone().count()
            || votes.clone().all(|vote| vote.is_some())
                && majority(self.own, votes).as_ref().is_none_or(is_borne_out)
    }

    /// Each clock votes for the nearer of the two times, if it agrees with it. A node that hears none has only its own,
    /// unless it is waiting to hear one.
    fn is_own_favoured(&self, peers: impl Iterator<Item = Option<PeerClock>> + Clone) -> bool {
        let (kept, mut heard, mut for_own, mut for_kept) = (self.time(), 0, 0, 0);
        let is_waiting = self.is_unsure() && peers.clone().next().is_some();
        for PeerClock { reading, .. } in peers.flatten() {
            heard += 1;
            match distance(reading, self.own) < distance(reading, kept) {
                true => for_own += usize::from(agree(reading, self.own)),
                false => for_kept += usize::from(agree(reading, kept)),
            }
        }
        heard == 0 && !is_waiting || for_own >= for_kept.max(1)
    }

    /// While too few clocks agree for a majority, it goes by the nearest one that has been confirmed before, or else by most
    /// of those that it has heard, for as long as they are most.
    fn seek_confirmation(&mut self, peers: impl Iterator<Item = Option<PeerClock>> + Clone) {
        let agreed = majority(self.own, peers.clone().map(|peer| Some(peer?.reading)));
        let heard = peers.flatten();
        let confirmed = heard.clone().filter(|peer| peer.is_confirmed).map(|peer| peer.reading);
        let nearest = confirmed.min_by_key(|reading| distance(*reading, self.own));
        let likeliest = || majority(self.own, heard.map(|peer| Some(peer.reading)));
        let known = agreed.or(nearest);
        if let Some(time) = known.or_else(likeliest) {
            if !agree(time, self.time()) {
                (self.kept, self.is_guessed) = (time, true);
            }
            self.is_guessed &= known.is_none();
            self.is_confirmed = agreed.is_some() || nearest.is_some() && !self.is_overruled();
        } else if std::mem::take(&mut self.is_guessed) {
            self.kept = self.own;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node's time, under clocks that are given by how many seconds they are ahead.
    struct Node(AgreedTime, Moment);

    #[derive(Clone, Copy)]
    enum Peer {
        Unheard,
        New(i64),
        Confirmed(i64),
        Jumped(i64),
        /// It was last heard two seconds ago.
        Silent(i64),
    }
    use Peer::*;

    fn reading(now: Moment, ahead: i64) -> Reading {
        (now, Timestamp((1_000_000_000_000 + now.0).strict_add_signed(ahead * 1_000_000)))
    }

    impl Node {
        fn new(ahead: i64) -> Self {
            Self(AgreedTime::new(Moment(0), reading(Moment(0), ahead).1), Moment(0))
        }

        /// Returns how far ahead its time is after a second with these clocks.
        fn poll(&mut self, own: i64, peers: &[Peer]) -> i64 {
            self.1 = self.1 + Duration::from_secs(1);
            let now = self.1;
            let peers = peers.iter().map(|peer| {
                let (New(ahead) | Confirmed(ahead) | Jumped(ahead) | Silent(ahead)) = *peer else {
                    return None;
                };
                let then = if matches!(peer, Silent(_)) { Moment(now.0 - 2_000_000) } else { now };
                let (is_confirmed, has_jumped) = (matches!(peer, Confirmed(_)), matches!(peer, Jumped(_)));
                Some(PeerClock { reading: reading(then, ahead), is_confirmed, has_jumped })
            });
            let peers: Vec<_> = peers.collect();
            self.0.notice_jump(reading(now, own));
            let time = self.0.read(reading(now, own), || peers.clone());
            self.0.review(false, &peers);
            (time.0 as i64 - reading(now, 0).1.0 as i64) / 1_000_000
        }

        fn times<const N: usize>(&mut self, own: i64, peers: &[Peer]) -> [i64; N] {
            [(); N].map(|()| self.poll(own, peers))
        }
    }

    #[test]
    fn a_node_that_starts_goes_by_the_majority_or_else_by_a_confirmed_clock() {
        for (peers, expected) in [
            (&[New(0), Jumped(5)][..], 5),
            (&[New(0), New(95)], 100),
            (&[Confirmed(0), Unheard], 0),
            (&[Confirmed(0), New(100)], 100),
            (&[Confirmed(0), New(100), Unheard, Unheard], 0),
            (&[New(0), New(0), Unheard, Unheard], 0),
            (&[New(0), Unheard], 100),
            (&[New(0), New(50)], 100),
            (&[], 100),
        ] {
            assert_eq!(Node::new(100).times(100, peers), [expected; 9]);
        }
    }

    #[test]
    fn two_wrong_clocks_of_five_that_hear_each_other_first_do_not_confirm_each_other() {
        let mut node = Node::new(100);
        assert_eq!(node.times(100, &[New(100), Unheard, Unheard, Unheard]), [100]);
        assert_eq!(node.times(100, &[New(100), New(0), New(0), New(0)]), [0]);
    }

    /// Bug hooks-1360.
    #[test]
    fn the_time_of_the_first_clocks_heard_is_given_up_at_a_tie() {
        let mut node = Node::new(0);
        assert_eq!(node.times(0, &[New(100), New(100), Unheard, Unheard]), [100]);
        assert_eq!(node.times(0, &[New(100), New(100), New(0), Unheard]), [0; 9]);
    }

    /// Bug hooks-1361.
    #[test]
    fn clocks_that_have_fallen_silent_do_not_outvote_a_confirmed_time() {
        let mut node = Node::new(0);
        assert_eq!(node.times(0, &[New(0); 2]), [0]);
        assert_eq!(node.times(0, &[New(-30); 2]), [0]);
        assert_eq!(node.times(0, &[Silent(-30); 2]), [0; 9]);
    }

    /// Bug hooks-1680. Each case has the time that the node then goes by, unless it is unsure.
    #[test]
    fn after_a_long_suspension_a_node_decides_as_at_a_start_once_it_has_heard_enough_clocks() {
        for (peers, expected) in [
            (&[Confirmed(3600), Unheard][..], Some(3600)),
            (&[New(3600), Unheard], Some(3600)),
            (&[New(60), New(60)], Some(60)),
            (&[New(60), New(900)], None),
            (&[New(60)], None),
            (&[Confirmed(60)], None),
            (&[New(60), Unheard], None),
            (&[Unheard, Unheard], None),
            (&[], Some(3600)),
        ] {
            let mut node = Node::new(0);
            assert_eq!(node.times(0, &[New(0); 2]), [0]);
            assert!(node.0.on_suspended(Duration::from_secs(3600)));
            let time = node.poll(3600, peers);
            assert_eq!(Some(time).filter(|_| !node.0.is_unsure()), expected);
        }
    }

    /// Bug hooks-2020.
    #[test]
    fn after_a_long_suspension_one_confirmed_clock_does_not_overrule_a_node() {
        for (third, expected) in [(New(60), 60), (New(3600), 3600)] {
            let mut node = Node::new(0);
            assert_eq!(node.times(0, &[New(0); 2]), [0]);
            assert!(node.0.on_suspended(Duration::from_secs(3600)));
            node.times::<9>(3600, &[Unheard; 2]);
            node.times::<9>(3600, &[Confirmed(60), Unheard]);
            assert!(node.0.is_unsure());
            assert_eq!(node.poll(3600, &[Confirmed(60), third]), expected);
            assert_eq!((node.0.is_unsure(), node.0.needs_witnesses()), (false, expected == 60));
        }
    }

    #[test]
    fn after_a_jump_a_node_waits_3_s_for_more_clocks_if_no_majority_has_confirmed_its_time() {
        let mut node = Node::new(100);
        assert_eq!(node.times(100, &[Confirmed(0), Unheard]), [0]);
        node.poll(3600, &[Silent(0), Unheard]);
        node.times::<3>(3600, &[Confirmed(0), Unheard]);
        assert!(node.0.is_unsure());
        assert_eq!((node.poll(3600, &[Confirmed(0), Unheard]), node.0.is_unsure()), (0, false));
    }

    /// Bug hooks-1580.
    #[test]
    fn after_a_jump_ahead_a_node_is_unsure_until_enough_clocks_have_been_heard_again() {
        for (own, peers, expected) in [
            (40, &[Silent(0), Silent(0)][..], None),
            (40, &[Confirmed(0), Silent(0)], Some(0)),
            (40, &[Confirmed(40), Silent(0)], Some(40)),
            (40, &[Jumped(40), Silent(0), Silent(0), Silent(0)], None),
            (40, &[Jumped(40), Confirmed(40), Silent(0), Silent(0)], Some(40)),
            (40, &[Jumped(100), Jumped(200)], Some(0)),
            (-40, &[Silent(0), Silent(0)], Some(0)),
            (9, &[Silent(0), Silent(0)], Some(9)),
        ] {
            let mut node = Node::new(0);
            assert_eq!(node.times(0, &[New(0); 2]), [0; 2]);
            node.poll(own, &[Silent(0); 2]);
            let time = node.poll(own, peers);
            assert_eq!(Some(time).filter(|_| !node.0.is_unsure()), expected);
            node.poll(0, &[Silent(0); 2]);
            assert!(expected.is_some() || !node.0.is_unsure(), "a jump that is undone still counts");
        }
    }

    #[test]
    fn a_jump_is_followed_once_the_other_clocks_favour_it() {
        let mut node = Node::new(-60);
        assert_eq!(node.times(-60, &[New(-60); 2]), [-60]);
        assert_eq!(node.times(0, &[Confirmed(-60); 2]), [-60]);
        assert_eq!(node.times(0, &[Jumped(0), Confirmed(-60)]), [0]);
        assert_eq!(node.times(3600, &[Jumped(0); 2]), [0; 9]);
        assert_eq!(node.times(3600, &[Jumped(0), Jumped(-900)]), [0; 9]);
        assert_eq!(node.times(12, &[Jumped(5); 2]), [0]);
        assert_eq!(node.times(12, &[Jumped(9); 2]), [12]);
        assert_eq!(node.times(3600, &[]), [3600]);
    }

    #[test]
    fn a_confirmed_time_yields_only_to_a_lasting_majority_of_clocks_that_have_not_jumped() {
        let mut node = Node::new(0);
        assert_eq!(node.times(0, &[New(0); 2]), [0]);
        assert_eq!(node.times(0, &[Jumped(3600); 2]), [0; 9]);
        assert_eq!(node.times(0, &[Confirmed(-30); 2]), [0, 0, 0, 0, -30]);
        assert_eq!(node.times(0, &[Confirmed(-30), Confirmed(0)]), [0]);
    }
}
