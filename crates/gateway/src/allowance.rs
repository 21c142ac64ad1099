//! A rate limit that allows bursts.

use zonedb_model::Moment;

pub struct Allowance {
    each_micros: u64,
    burst_micros: u64,
    /// When everything taken so far will have been earned.
    earned: Moment,
    /// How many may be taken before they have been earned.
    credit: usize,
}

impl Allowance {
    pub fn new(a_second: u32, burst: usize) -> Self {
        let each_micros = 1_000_000 / u64::from(a_second.max(1));
        Self { each_micros, burst_micros: each_micros * burst as u64, earned: Moment(0), credit: 0 }
    }

    pub fn take(&mut self, now: Moment) -> bool {
        self.take_many(now, 1)
    }

    /// Whether it is as if nothing had ever been taken.
    pub fn is_full(&self, now: Moment) -> bool {
        self.earned <= now
    }

    /// Undoes the taking of so many.
    pub fn give_back(&mut self, count: usize) {
        self.earned = Moment(self.earned.0.saturating_sub(self.each_micros * count as u64));
    }

    /// Like `take_many`. What `will_be_repeated` may be taken once more on credit, up to a debt of one burst.
    pub fn take_or_borrow(&mut self, now: Moment, count: usize, will_be_repeated: bool) -> bool {
        if self.take_many(now, count) {
            self.credit += if will_be_repeated { count } else { 0 };
            return true;
        }
        let earned = self.earned.max(now).0 + self.each_micros * count as u64;
        let may_borrow = !will_be_repeated && count <= self.credit && earned - now.0 <= 2 * self.burst_micros;
        if may_borrow {
            (self.earned, self.credit) = (Moment(earned), self.credit - count);
        }
        may_borrow
    }

    /// When all that was taken on credit will have been earned.
    pub fn repaid_at(&self) -> Moment {
        Moment(self.earned.0.saturating_sub(self.burst_micros))
    }

    /// All or none.
    pub fn take_many(&mut self, now: Moment, count: usize) -> bool {
        let earned = self.earned.max(now).0 + self.each_micros * count as u64;
        let is_allowed = earned - now.0 <= self.burst_micros;
        if is_allowed {
            self.earned = Moment(earned);
        }
        is_allowed
    }
}
