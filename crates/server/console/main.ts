// The console: asks its gateway for the cluster's state, over and over, and shows it.

import type { Point } from "zonedb-client";
import { api, type Rows, setToken, type Status, Unauthorized } from "./api.js";
import { fillSelect, fillTable, find, make, pill } from "./dom.js";
import { startGuest } from "./guest.js";
import { drawMap, hueOf, zoneAt } from "./map.js";

const ASK_EVERY_MS = 400;
const PAUSE_MAX_MS = 1500;
/** How many players, and how many zones, the table of the heaviest has. */
const HEAVIEST_SHOWN = 3;

const canvas = find<HTMLCanvasElement>("#map");
const table = find<HTMLSelectElement>("#table");
let status: Status | undefined;
let heardAt: Date | undefined;
let chosen = 0;
let dots: Point[][] = [];
/** When the button that kills was last answered. */
let killedAt = Infinity;

function showHealth(text: string, state: string): void {
  find("#health").textContent = text;
  find("#health").dataset.state = state;
}

/** Marks all that the page shows as old, until the next answer. */
function showDoubt(why: string): void {
  showHealth(why, "down");
  find("main").classList.add("old");
  for (const state of document.querySelectorAll("main .pill")) state.replaceWith(pill("unknown"));
  find("#summary").textContent = heardAt ? `Last heard at ${heardAt.toLocaleTimeString()}` : "";
}

function showZone(status: Status): void {
  const { writer, followers, position } = status.zones[chosen];
  const facts = {
    Zone: chosen,
    Writer: writer === null ? "none" : `node ${writer}`,
    Followers: followers.join(", "),
    Position: position,
  };
  const fact = ([name, value]: [string, unknown]) =>
    make("div", make("dt", name), make("dd", String(value ?? "–")));
  find("#zone dl").replaceChildren(...Object.entries(facts).map(fact));
  Object.assign(find("#kill"), { hidden: !status.may_kill, disabled: writer === null });
  drawMap(canvas, status, chosen, dots);
}

function showStatus(status: Status): void {
  const { zones, nodes, gateways, trouble } = status;
  const load = zones.reduce((sum, zone) => sum + zone.load, 0).toLocaleString("en");
  showHealth(trouble ?? "healthy", trouble ? "" : "up");
  find("#summary").textContent =
    `${zones.length} zones · ${load} transactions a second · ${status.game_version ? `game version ${status.game_version}` : "no game yet"}`;
  const nodeRow = ({ id, state, address, writers, replicas, load }: Status["nodes"][0]) => {
    const swatch = make("i");
    swatch.style.background = `hsl(${hueOf(status, id)} 60% 58%)`;
    return [
      make("span", swatch, `node ${id}`),
      pill(state.toLowerCase()),
      address,
      writers,
      replicas,
      `${load}/s`,
    ];
  };
  fillTable("#nodes", ["Node", "State", "Address", "Writer of", "Replicas", "Load"], nodes.map(nodeRow));
  // A gateway that was restarted is on the map twice, until its old lease ends.
  const gatewayRow = (url: string) => {
    const heard = gateways.find((gateway) => gateway.url === url && gateway.clients !== null);
    const state = heard ? "up" : status.knows_gateways ? "silent" : "unknown";
    return [url, pill(state), heard?.clients, heard?.mirrors];
  };
  const urls = [...new Set(gateways.map(({ url }) => url))].sort();
  fillTable("#gateways", ["Gateway", "State", "Clients", "Zones mirrored"], urls.map(gatewayRow));
  const heavyRow = ({ kind, id, server, cores, bytes_a_second }: Status["heaviest"][0]) => [
    `${kind} ${id}`,
    server,
    `${(cores * 100).toFixed(1)}%`,
    `${Math.round(bytes_a_second / 1000)} kB/s`,
  ];
  const top = (kind: string) => status.heaviest.filter((it) => it.kind === kind).slice(0, HEAVIEST_SHOWN);
  fillTable(
    "#heaviest",
    ["Heaviest", "Server", "CPU", "Bytes"],
    ["player", "zone"].flatMap(top).map(heavyRow),
  );
  fillSelect(table, status.tables);
  showZone(status);
}

async function askStatus(): Promise<void> {
  const [isFirst, askedAt] = [!status, performance.now()];
  status = await api<Status>("status");
  heardAt = new Date();
  find("main").classList.remove("old");
  if (askedAt > killedAt && !status.trouble) find("#killed").textContent = "";
  find("#sign-in").hidden = true;
  find("main").hidden = false;
  if (isFirst) {
    chosen = status.zones.reduce((best, zone, shard, all) => (zone.load > all[best].load ? shard : best), 0);
    startGuest((latest) => drawMap(canvas, status!, chosen, (dots = latest))).catch((error) => {
      find("#watch .hint").textContent = find("#call .hint").textContent =
        `This page cannot be a guest: ${error.message}`;
    });
  }
  showStatus(status);
}

async function askRows(): Promise<void> {
  const [zone, name] = [chosen, table.value];
  if (!name) return;
  const { position, count, columns, rows } = await api<Rows>(
    `zones/${zone}/tables/${encodeURIComponent(name)}`,
  );
  find("#rows-title").textContent =
    `Zone ${zone}: ${count} ${count === 1 ? "row" : "rows"} of ${name} at position ${position}`;
  fillTable(
    "#rows",
    columns,
    rows.map((row) => columns.map((column) => JSON.stringify(row[column]))),
  );
}

function clearRows(why: string): void {
  find("#rows-title").textContent = why;
  find("#rows").replaceChildren();
}

/** The slower the answers, the rarer the questions, so that a console never burdens a busy gateway. */
async function keep(ask: () => Promise<void>, onError: (error: Error) => void): Promise<never> {
  for (;;) {
    const started = performance.now();
    if (document.hidden) onError(new Error("nothing was asked while this tab was hidden"));
    else await ask().catch(onError);
    const pause = Math.min(ASK_EVERY_MS + performance.now() - started, PAUSE_MAX_MS);
    await new Promise((resolve) => setTimeout(resolve, pause));
  }
}

canvas.onclick = ({ offsetX, offsetY }) => {
  chosen = zoneAt(status!, canvas, offsetX, offsetY);
  showZone(status!);
};

find("#kill").onclick = async ({ detail }) => {
  if (detail > 1) return; // The second half of a double click.
  const killed = api<{ killed: number }>(`zones/${chosen}/kill-writer`, "POST");
  find("#killed").textContent = await killed.then(
    ({ killed }) =>
      `Node ${killed} was killed. Its zones elect new writers, nobody is disconnected, and it starts again shortly.`,
    (error) => error.message,
  );
  killedAt = performance.now();
};

find("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  setToken(find<HTMLInputElement>("#sign-in input").value.trim());
};

function takeTokenFromLink(): void {
  if (location.hash) setToken(location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
}

takeTokenFromLink();
onhashchange = takeTokenFromLink;
keep(askRows, (error) => clearRows(error.message));
keep(askStatus, (error) => {
  showDoubt(error.message);
  if (!(error instanceof Unauthorized)) return;
  find("#sign-in").hidden = false;
  find("main").hidden = true;
});
