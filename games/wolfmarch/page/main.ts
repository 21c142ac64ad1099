// Wolfmarch in a browser. Nothing is predicted: all that it shows is what the database says.

import { BLOW_EVERY, distance, REACH } from "../shared/rules.js";
import "./panels.js";
import { pointAt } from "./scene.js";
import { db, element, me, notice, view } from "./session.js";

element("world").onpointerdown = (event) => db.call("walk", { to: pointAt(event) }).catch(notice);

// A blow fails if the wolf has moved or died first, which needs no notice.
async function strike(): Promise<void> {
  const at = me()?.at;
  const wolf = [...view.rows("wolf").values()].find(
    (one) => at && one.hp > 0 && distance(one.at, at) <= REACH,
  );
  if (wolf) await db.call("attack", { wolf: wolf.id }).catch(() => {});
  setTimeout(strike, wolf ? BLOW_EVERY : 50);
}
strike();
