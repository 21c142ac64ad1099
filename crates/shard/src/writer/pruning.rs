//! How far a writer has come in its round over the records that may have expired. See `txn::pruning`.

use zonedb_model::{Timestamp, Walk};

#[derive(Default)]
pub struct Pruning {
    /// When it last looked at any.
    pub last: Timestamp,
    pub pointers: Walk,
    pub calls: Walk,
    pub archives: Walk,
    pub exchanges: Walk,
    pub orders: Walk,
    pub payers: Walk,
}

impl Pruning {
    pub const START: Self = Self {
        last: Timestamp(0),
        pointers: Walk::START,
        calls: Walk::START,
        archives: Walk::START,
        exchanges: Walk::START,
        orders: Walk::START,
        payers: Walk::START,
    };

    #[inline]
    pub fn is_over(&self) -> bool {
        [self.pointers, self.calls, self.archives, self.exchanges, self.orders, self.payers]
            == [Walk::OVER; 6]
    }
}
