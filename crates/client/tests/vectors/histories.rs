//! Scenes in which another world takes over the address.

use crate::recorder::Scene;
use crate::{frame, section};
use serde_json::{Value as Json, json};
use zonedb_protocol::{Frame, Reset};

const FIRST: &str = r#"
import { call, query, t, table } from "zonedb";
const Coin = t.enum({ gold: { count: t.u8() }, gem: { cut: t.string(), carats: t.float() } });
const Purse = t.struct({ holder: t.key(), coins: t.list(Coin), note: t.string().default("old") });
export const hero = table({ id: t.key(), gold: t.u32() });
export const pay = call(hero, { price: t.u32(), purse: Purse.optional(), tip: t.u32().optional() }, () => {});
export const between = query({ min: t.u32(), max: t.u32(), tip: t.u32().optional() }, (q) => q.from(hero).keys(q.caller));
"#;

/// Every id differs, and `refund` stands for `tip`.
const SECOND: &str = r#"
import { call, query, t, table } from "zonedb";
const Coin = t.enum({ gem: { carats: t.float(), cut: t.string() }, gold: { count: t.u8() } });
const Purse = t.struct({ note: t.string().default("new"), holder: t.key(), coins: t.list(Coin) });
export const hero = table({ id: t.key(), gold: t.u32() });
export const pay = call(hero, { purse: Purse.optional(), price: t.u32(), refund: t.u32().optional() }, () => {});
export const between = query({ max: t.u32(), min: t.u32(), refund: t.u32().optional() }, (q) => q.from(hero).keys(q.caller));
"#;

fn purchase() -> Json {
    let coins = json!([{ "kind": "gold", "count": 200 }, { "kind": "gem", "cut": "rose", "carats": 0.5 }]);
    json!({ "price": 300, "purse": { "holder": 9, "coins": coins } })
}

fn replaced_world() -> Scene {
    let mut scene = Scene::of_game("arguments keep their names in another history, or fail", FIRST);
    let (range, tipped) = (json!({ "min": 10, "max": 200 }), json!({ "price": 5, "tip": 40 }));
    scene.subscribe("between", range.clone()).subscribe("between", json!({ "min": 1, "max": 2, "tip": 3 }));
    scene.frame(frame(&[(0, 5)], [section(1, true, &[]), section(2, true, &[])]));
    scene.call("pay", purchase()).call("pay", tipped.clone()).step("closed").credential("renewed");
    scene.call("pay", tipped).call("pay", json!({ "price": 6, "purse": null }));
    scene.subscribe("between", range.clone()).wait(0).step("open").welcome_to(8, SECOND);

    let ended = json!([
        ["unknown", 2],
        ["refused", 3],
        ["failed", 2, "bad_arguments"],
        ["game"],
        ["disconnected", "redirected"]
    ]);
    assert_eq!(scene.last_step()["events"], ended);
    let sent = scene.step("open").last_step()["effects"].to_string();
    let packed = [
        scene.packed_call("pay", &purchase()),
        scene.packed_call("pay", &json!({ "price": 6, "purse": null })),
        scene.packed_query("between", &range),
    ];
    assert_eq!(packed.map(|args| sent.matches(&args).count()), [1, 1, 2]);
    let fresh = [section(1, true, &[]), section(3, true, &[])];
    scene.welcome(8).frame(Frame { reset: Some(Reset::BadToken), ..frame(&[(0, 1)], fresh) });
    scene.call("pay", json!({ "price": 7 }));
    scene
}

fn alternating_worlds() -> Scene {
    let mut scene = Scene::of_game("a client backs off when two worlds take turns at one address", FIRST);
    let dials_at_once = |scene: &mut Scene, history| {
        scene.step("open").welcome_to(history, FIRST).last_step()["effects"].to_string().contains("connect")
    };
    assert!(dials_at_once(scene.step("closed").wait(0), 8));
    assert!(!dials_at_once(&mut scene, 7));
    assert!(!dials_at_once(scene.wait(0), 8));
    scene.wait(0).step("open").welcome(8);
    assert!(dials_at_once(scene.step("closed").wait(0), 7));
    scene
}

/// The server refuses this connection's arguments whatever it sends, so the client must leave it.
fn paused_before_the_welcome() -> Scene {
    let mut scene =
        Scene::of_game("a client that has pinged before another history's welcome connects again", FIRST);
    scene.step("closed").wait(0).step("open").delayed(11_000).wait(0);
    assert_eq!(scene.last_step()["effects"].as_array().unwrap().len(), 1);
    assert!(scene.welcome_to(8, SECOND).last_step()["effects"].to_string().contains("connect"));
    scene
}

pub fn scenes() -> [Scene; 3] {
    [replaced_world(), alternating_worlds(), paused_before_the_welcome()]
}
