//! When `onDisconnect` runs, and when it must not.

use crate::harness::relay::Hold;
use crate::harness::stage::*;
use crate::harness::{Player, eventually};
use zonedb_format::log::Cause;

const HOOKS: &str = r#"
import { onConnect, onDisconnect } from "zonedb";
export const come = onConnect(player, () => {});
export const go = onDisconnect(player, () => {});
export const pace = handler({}, (ctx) => {
  ctx.update(player, ctx.key, { at: { x: 200 - ctx.get(player, ctx.key)!.at.x, y: 50 } });
  ctx.setTimer(player, ctx.key, pace, 2000);
});
export const start_pacing = call(player, {}, (ctx) => ctx.setTimer(player, ctx.caller, pace, 1));
"#;

async fn disconnects(stage: &Stage, player: &Player) -> usize {
    let logs = [stage.log(A).await, stage.log(B).await].concat();
    logs.iter().filter(|(_, story)| story.cause == Cause::Disconnect(player.id())).count()
}

async fn until_disconnected(stage: &Stage, player: &Player) {
    eventually("onDisconnect to run", async || (disconnects(stage, player).await > 0).then_some(())).await;
}

#[tokio::test]
async fn a_player_that_timers_keep_moving_over_a_border_goes_offline_when_its_gateway_dies() {
    let mut stage = Stage::with_calls(HOOKS).await;
    for x in [50, 150] {
        // Others stay online in both zones, so that each zone keeps looking at its leases.
        let bystander = stage.player(at(x, 50)).await;
        bystander.go_offline();
        bystander.go_online(stage.gateway(1));
        bystander.commit(walk(at(x, 51))).await;
    }
    let player = stage.player(at(95, 50)).await;
    player.commit(request("start_pacing", [])).await;
    stage.gateways[0].kill();
    player.go_offline();
    until_disconnected(&stage, &player).await;
}

#[tokio::test]
async fn a_player_who_is_back_stays_online_although_its_zone_does_not_hear_of_it() {
    let mut stage = Stage::with_calls(HOOKS).await;
    let (returner, leaver) = (stage.player(at(50, 50)).await, stage.player(at(50, 50)).await);
    for player in [&returner, &leaver] {
        player.commit(walk(at(51, 50))).await;
    }
    stage.hold(Hold::ConnectNotices);
    returner.go_offline();
    returner.go_online(stage.gateway(1));
    returner.subscribe(city(A, A)).await;

    // This one leaves later, so its `onDisconnect` shows that the time for the other's has passed.
    leaver.go_offline();
    until_disconnected(&stage, &leaver).await;
    assert_eq!(disconnects(&stage, &returner).await, 0);

    returner.go_offline();
    until_disconnected(&stage, &returner).await;
}
