//! Scenes in which a subscription goes on getting its events while it has no result.

use super::*;

const CRIES: &str = r#"
import { event, query, t, table } from "zonedb";
export const hero = table({ id: t.key(), at: t.position() });
export const cry = event({ at: t.position() });
export const near = query({}, (q) => q.from(hero, cry).within(9).of(hero, q.caller));
"#;

fn cry(position: u64) -> Section {
    let id = RowId::new(TableId(1), Key(0));
    section(1, false, &[Op::Event { at: at(0, position), id, cells: standing(2).view() }])
}

fn dropping(position: u64, sections: impl Into<Vec<Section>>) -> Frame {
    Frame { ended: vec![SubscriptionId(1)], ..frame(&[(0, position)], sections) }
}

fn listening(name: &str) -> Scene {
    let mut scene = Scene::of_game(name, CRIES);
    scene.subscribe("near", json!({})).frame(frame(&[(0, 5)], [snapshot(1, 1)]));
    scene.frame(dropping(6, [section(1, false, &[])]));
    scene
}

fn shows(scene: &Scene, word: &str) -> bool {
    scene.last_step().to_string().contains(&format!("{word:?}"))
}

pub fn scenes() -> [Scene; 3] {
    let mut heard = listening("a dropped result's events go on, also across connections");
    assert!(shows(heard.frame(frame(&[(0, 7)], [cry(7)])), "cry"));
    heard.step("closed").wait(0).step("open").welcome_to(7, CRIES);
    assert!(shows(heard.frame(frame(&[(0, 8)], [cry(8)])), "cry"));
    assert!(shows(heard.frame(frame(&[(0, 9)], [cry(9), snapshot(1, 2)])), "cry") && shows(&heard, "ready"));
    assert!(
        shows(heard.frame(frame(&[(0, 10)], [cry(10), snapshot(1, 3)])), "cry") && shows(&heard, "ready")
    );

    let mut ended = listening("a second drop ends a dropped result's events");
    assert!(shows(ended.frame(dropping(7, [])).frame(frame(&[(0, 8)], [cry(8)])), "violation"));

    let mut filled = listening("no row may come with a dropped result's events");
    assert!(shows(filled.frame(frame(&[(0, 7)], [Section { fresh: false, ..snapshot(1, 2) }])), "violation"));
    [heard, ended, filled]
}
