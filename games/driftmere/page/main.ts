// Driftmere in a browser: joins, watches what is near, and turns keys and clicks into calls.

import type { Point } from "zonedb-client";
import { connect } from "./bindings.js";
import { drawFrontier, nameOf, Scene } from "./scene.js";

const SIGHT = 70;
const REACH = 8;
const STEP_MS = 50;
const STEP_METRES = 0.6;

const element = <T extends HTMLElement>(id: string) => document.getElementById(id) as T;
const show = (id: string, text: unknown) => void (element(id).textContent = String(text));

// `zonedb dev` puts the admin token in the address that it prints.
element<HTMLAnchorElement>("console").hash = location.hash;

let noticeTimer = 0;
function notice(error: Error): void {
  show("notice", error.message);
  clearTimeout(noticeTimer);
  noticeTimer = window.setTimeout(() => show("notice", ""), 2500);
}

// Each tab is a player, so that you can play against yourself. Without `storage`, a guest outlasts its tab.
export const db = await connect({ storage: sessionStorage }).catch(
  (error) => (show("notice", error.message), Promise.reject(error)),
);
const { columns, rows, zoneSize } = db.grid;
// Near the middle, where four zones meet.
const near = (middle: number) => middle - 6 - Math.random() * 10;
await db.call("join", { at: { x: near((columns * zoneSize) / 2), y: near((rows * zoneSize) / 2) } });

export const view = db.subscribe("view", { radius: SIGHT });
const inventory = db.subscribe("inventory");
await Promise.all([view.ready, inventory.ready]);
export const scene = new Scene(element("world"), db, view, SIGHT);

const me = () => inventory.rows("player").get(db.me)!;
const distance = (a: Point, b: Point) => Math.hypot(a.x - b.x, a.y - b.y);

function send(call: Promise<unknown>): Promise<void> {
  const sent = performance.now();
  return call.then(() => show("latency", `${Math.round(performance.now() - sent)} ms`), notice);
}

// Walking. Steps are sent without waiting for answers, and nothing is predicted: the figure on the
// screen is where the database says that it is.

const DIRECTIONS: Record<string, [number, number]> = {
  KeyW: [0, -1], KeyA: [-1, 0], KeyS: [0, 1], KeyD: [1, 0],
  ArrowUp: [0, -1], ArrowLeft: [-1, 0], ArrowDown: [0, 1], ArrowRight: [1, 0],
}; // prettier-ignore
const held = new Set<string>();
let goal: Point | undefined;
let lastStep = me().at;
let unanswered = 0;

setInterval(() => {
  const from = unanswered ? lastStep : me().at;
  if (goal && distance(goal, from) < STEP_METRES) goal = undefined;
  const pull = (axis: number) => [...held].reduce((sum, key) => sum + DIRECTIONS[key][axis], 0);
  const [dx, dy] = goal ? [goal.x - from.x, goal.y - from.y] : [pull(0), pull(1)];
  if ((!dx && !dy) || unanswered > 40) return;
  const scale = STEP_METRES / Math.hypot(dx, dy);
  lastStep = inWorld({ x: from.x + dx * scale, y: from.y + dy * scale });
  unanswered++;
  // An answer may come just before the frame that shows it.
  send(db.call("move", { to: lastStep })).then(() => setTimeout(() => unanswered--, 4 * STEP_MS));
}, STEP_MS);

function inWorld({ x, y }: Point): Point {
  const clamp = (value: number, zones: number) => Math.min(Math.max(value, 0.5), zones * zoneSize - 0.5);
  return { x: clamp(x, columns), y: clamp(y, rows) };
}

// Everything else acts on the nearest thing of its kind.

function nearest<Kind extends "player" | "npc" | "item">(...kinds: Kind[]) {
  const all = kinds.flatMap((kind) =>
    [...view.rows(kind).values()].map(({ id, at }) => ({ kind, id, far: distance(at as Point, me().at) })),
  );
  const found = all.filter(({ id, far }) => id !== db.me && far <= REACH).sort((a, b) => a.far - b.far)[0];
  if (!found) throw new Error(`no ${kinds.join(" or ")} is within reach`);
  return found;
}

const ACTIONS: Record<string, () => Promise<unknown>> = {
  async Space() {
    const { kind, id } = nearest("player", "npc");
    return db.call("attack", { kind, target: id, range: REACH });
  },
  KeyE: async () => db.call("pick_up", { item: nearest("item").id, range: REACH }),
  KeyQ: async () => db.call("drop", { item: [...inventory.rows("item").keys()][0] ?? 0 }),
  KeyG: async () => db.call("give", { to: nearest("player").id, amount: 10 }),
};

const chat = element<HTMLInputElement>("chat");
chat.form!.onsubmit = (event) => {
  event.preventDefault();
  if (chat.value) send(db.call("say", { payload: new TextEncoder().encode(chat.value), ttl: 6 }));
  chat.value = "";
  chat.blur();
};

onkeydown = (event) => {
  if (event.target === chat || event.ctrlKey || event.metaKey) return;
  if (event.code in DIRECTIONS) (held.add(event.code), (goal = undefined));
  else if (event.code in ACTIONS) send(ACTIONS[event.code]());
  else if (event.code === "Enter") chat.focus();
  else return;
  event.preventDefault();
};
onkeyup = (event) => held.delete(event.code);
onblur = () => held.clear();
element("world").onpointerdown = (event) => (goal = inWorld(scene.pointAt(event.clientX, event.clientY)));

function showStatus(): void {
  show("state", (element("state").dataset.state = db.state));
  if (!me()) return; // Its rows are being fetched afresh.
  show("name", nameOf(db.me));
  show("hp", me().hp);
  show("gold", me().gold);
  show("gems", inventory.rows("item").size);
  show(
    "seen",
    (["player", "npc", "prop", "item", "chat"] as const).reduce((sum, kind) => sum + view.rows(kind).size, 0),
  );
  drawFrontier(element("frontier"), db, me().at, SIGHT);
}

let resumes = 0;
db.on("resumed", () => show("resumes", ++resumes));
db.on("stopped", notice);
setInterval(showStatus, 100);
