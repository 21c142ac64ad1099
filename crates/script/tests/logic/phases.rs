//! A world's phase is stored with its game, and changes nothing else.

use crate::{World, assert_says, compile};
use zonedb_model::{Phase, Value};
use zonedb_script::{code_checksum, phase_of, with_phase};

const PHASES: [Phase; 4] = [Phase::Playing, Phase::Paused, Phase::Exported, Phase::Moving];

#[test]
fn any_phase_can_follow_any_other_whatever_the_game_exports_by_default() {
    for default in [
        "",
        "export default call(hero, {}, () => 1);",
        "export default everyZone(1000, () => {});",
        "export default onZoneStart(() => {});",
        "const it = handler({}, () => {}); export { it as default };",
    ] {
        let text = format!(
            "import {{ everyZone, onZoneStart }} from 'zonedb'; export const go = call(hero, {{}}, () => 7); {default}"
        );
        let game = compile(&text, None).unwrap();
        for (first, phase) in PHASES.into_iter().flat_map(|first| PHASES.map(|phase| (first, phase))) {
            let next = with_phase(&with_phase(&game, first).unwrap(), phase).unwrap();
            assert_eq!((phase_of(&next), code_checksum(&next)), (phase, code_checksum(&game)));
            assert_eq!(next.program, with_phase(&game, phase).unwrap().program);
            let mut world = World::of(&next);
            assert_eq!(world.logic.is_paused(), phase != Phase::Playing);
            match phase {
                Phase::Exported => assert_says(world.call("go", []), &["exported for a move"]),
                _ => assert_eq!(world.call("go", []), Ok(Value::Int(7))),
            }
        }
    }
}
