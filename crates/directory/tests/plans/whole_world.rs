//! 400,000 players on 22 gateways of six threads, in the closed-loop `model`.

use crate::model::Model;

#[test]
fn starved_towns_get_the_threads_that_they_need_and_the_map_then_rests() {
    let mut model = Model::new(1);
    model.run(30);
    let calm = model.run(50);
    assert!(calm.late < 0.03 && calm.very_late < 0.002 && calm.busiest < 1.3, "{calm:?}");
    assert!(calm.moves_a_player < 0.4 && calm.mean_demand < 0.82, "{calm:?}");
    assert!(calm.mirrors_a_thread < 40.0 && calm.copies < 5.0, "{calm:?}");
    model.kill(model.process_in(12, 12));
    model.run(15);
    let after = model.run(15);
    assert!(after.very_late < 0.005 && after.busiest < 1.3, "{after:?}");
}
