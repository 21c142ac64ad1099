// Arena in a browser. The page only steers and draws: every position on the screen comes from the server.

import { STEP_MS } from "../shared/rules.js";
import { connect } from "./bindings.js";
import { Scene } from "./scene.js";

const element = <T extends HTMLElement>(selector: string) => document.querySelector(selector) as T;
const form = element<HTMLFormElement>("form");
const notify = (text: string) => void (element("#notice").textContent = text);

// Each tab is a player, so that you can play against yourself. Without `storage`, a guest outlasts its tab.
export const db = await connect({ storage: sessionStorage });
export const view = db.subscribe("view");
const leaders = db.subscribe("leaders");
const scene = new Scene(element("canvas"), db.grid);
await Promise.all([view.ready, leaders.ready]);

const own = () => view.rows("blob").get(db.me);

// A player who has no blob watches the place where the camera last was.
const spectate = () => db.subscribe("spectate", { at: scene.centre });
let spectacle = own() ? undefined : spectate();
form.hidden = !spectacle;

db.on("frame", () => {
  if (own() && spectacle) {
    spectacle.unsubscribe();
    spectacle = undefined;
  } else if (!own() && !spectacle) {
    spectacle = spectate();
  }
  form.hidden = !spectacle;
  showLeaders();
});

// A blob also dissolves while its player is away. The frames that catch up do not say which of the two happened.
const CATCHING_UP_MS = 2000;
let changedStateAt = -Infinity;
db.on("state", () => (changedStateAt = performance.now()));
view.on("delete", (table, row) => {
  if (table !== "blob" || row.id !== db.me || own()) return;
  const wasAway = performance.now() - changedStateAt < CATCHING_UP_MS;
  notify(wasAway ? "Your connection was lost, and so was your blob." : "You have been eaten.");
});

form.onsubmit = (event) => {
  event.preventDefault();
  db.call("join", { name: element<HTMLInputElement>("#name").value }).catch((error) => notify(error.message));
};

function showLeaders(): void {
  const item = ({ id, name, mass }: { id: number; name: string; mass: number }) =>
    Object.assign(document.createElement("li"), {
      textContent: `${name} ${mass}`,
      className: id === db.me ? "own" : "",
    });
  element("#leaders").replaceChildren(...leaders.sorted("blob").map(item));
}

// The blob heads for the pointer, and slows down when that is near. The course is sent only when it has changed.

const FULL_SPEED_PIXELS = 100;
let course: { x: number; y: number } | undefined;

onpointermove = ({ clientX, clientY }) => {
  const [x, y] = [clientX - innerWidth / 2, clientY - innerHeight / 2];
  course = { x: x / FULL_SPEED_PIXELS, y: y / FULL_SPEED_PIXELS };
};

setInterval(() => {
  if (!course || !own() || db.state !== "live") return;
  // It fails if the blob has just been eaten, which the next frame shows.
  db.call("steer", { course }).catch(() => {});
  course = undefined;
}, STEP_MS);

function draw(now: number): void {
  const shown = spectacle ?? view;
  scene.draw(now, shown.rows("pellet").values(), shown.rows("blob").values(), db.me);
  element("#state").textContent = db.state;
  requestAnimationFrame(draw);
}

showLeaders();
requestAnimationFrame(draw);
