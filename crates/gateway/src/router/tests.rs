//! The router's own bookkeeping. What it does for clients is tested from outside.

use super::*;
use zonedb_model::{Key, TableId};

/// Upkeep retries a late request as well as its pause does. When each of those paused it again, a gateway with many
/// late calls came to do nothing but end pauses.
#[test]
fn a_request_that_cannot_be_sent_has_one_pause_however_long_it_waits() {
    let mut cx = crate::testing::context();
    let (mut router, row) = (Router::new(cx.map().world.grid), RowId::new(TableId(0), Key(1)));
    cx.cluster.reach(cx.now, NodeId(1), &mut cx.effects);
    cx.cluster.on_pong(cx.now, NodeId(1), 1, &mut cx.effects);
    router.start(&mut cx, ClientId { slot: 0, serial: 1 }, row, Ask::Locate(row));
    // No node is heard from again, so its one attempt stays open.
    for _ in 0..100 {
        cx.now = cx.now + Duration::from_millis(50);
        cx.cluster.poll(cx.now, &mut cx.effects);
        router.poll(&mut cx);
        router.upkeep(&mut cx);
    }
    assert_eq!((router.len(), router.pauses.len()), (1, 1));
}
