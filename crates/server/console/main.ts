// The console: asks its gateway for the cluster's state, over and over, and shows it.

import type { Point } from "zonedb-client";
import { api, setToken, type Status, Unauthorized } from "./api.js";
import { fill, fillSelect, fillTable, find, make, pill } from "./dom.js";
import { note } from "./events.js";
import { askFunctions, clearFunctions } from "./functions.js";
import { startGuest } from "./guest.js";
import { drawMap, hueOf, zoneAt } from "./map.js";
import { askRows, clearRows, turnTo } from "./rows.js";
import { offerSearches } from "./search.js";

const ASK_EVERY_MS = 400;
const PAUSE_MAX_MS = 1500;
/** How many players, and how many zones, the table of the heaviest has. */
const HEAVIEST_SHOWN = 3;

const canvas = find<HTMLCanvasElement>("#map");
/** The URL of each gateway that this page has heard of. */
const gatewayUrls = new Set<string>();
let status: Status | undefined;
let heardAt: Date | undefined;
let chosen = 0;
let dots: Point[][] = [];
/** When the button that kills was last answered. */
let killedAt = Infinity;

function showHealth(text: string, state: string): void {
  fill("#health", text);
  find("#health").dataset.state = state;
}

/** Marks all that the page shows as old, until the next answer. */
function showDoubt(why: string): void {
  showHealth(why, "down");
  if (status) note("the world", `unknown: ${why}`);
  find("main").classList.add("old");
  for (const state of document.querySelectorAll("main .pill")) state.replaceWith(pill("unknown"));
  fill("#summary", heardAt ? `Last heard at ${heardAt.toLocaleTimeString()}` : "");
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
  fill("#zone dl", ...Object.entries(facts).map(fact));
  Object.assign(find("#kill"), { hidden: !status.may_kill, disabled: writer === null });
  drawMap(canvas, status, chosen, dots);
}

function showGateways({ gateways, missing_gateways, knows_gateways }: Status): void {
  for (const url of [...gateways.map(({ url }) => url), ...missing_gateways]) gatewayUrls.add(url);
  const gatewayRow = (url: string) => {
    // A gateway that was restarted is on the map twice, until its old lease ends.
    const listed = gateways.filter((gateway) => gateway.url === url);
    const heard = listed.find((gateway) => gateway.clients !== null);
    const state = heard ? "up" : !listed.length ? "gone" : knows_gateways ? "silent" : "unknown";
    note(`gateway ${url}`, state, "up");
    return [url, pill(state), heard?.clients, heard?.mirrors];
  };
  const rows = [...gatewayUrls].sort().map(gatewayRow);
  fillTable("#gateways", ["Gateway", "State", "Clients", "Zones mirrored"], rows);
}

function showStatus(status: Status): void {
  const { zones, nodes, warnings, game_version } = status;
  const load = zones.reduce((sum, zone) => sum + zone.load, 0).toLocaleString("en");
  const trouble = status.trouble ?? status.game_trouble;
  const health = trouble ?? (warnings.length ? "running, with warnings" : "healthy");
  showHealth(health, trouble ? "" : "up");
  // A trouble's words may count its seconds, and each count is not an event.
  note("the world", health.replace(/, for \d+ s so far/, ""), "healthy");
  find("#warnings").hidden = !warnings.length;
  fill("#warnings", ...warnings.map((warning) => make("p", warning)));
  const game = game_version ? `game version ${game_version}` : "no game yet";
  note("the world's game", game);
  fill("#summary", `${zones.length} zones · ${load} transactions a second · ${game}`);
  for (const { id, state } of nodes) note(`node ${id}`, state.toLowerCase(), "up");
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
  showGateways(status);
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
  fillSelect(find("#table"), status.tables);
  offerSearches(status);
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
    turnTo(0);
  }
  showStatus(status);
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
  turnTo(0);
  showZone(status!);
};

// A connection is a player to the game, whose hooks may make lasting rows for it. So only a click opens one.
find("#join button").onclick = async () => {
  const button = find<HTMLButtonElement>("#join button");
  button.disabled = true;
  try {
    await startGuest((latest) => drawMap(canvas, status!, chosen, (dots = latest)));
    for (const card of ["#join", "#watch", "#call"]) find(card).hidden = card === "#join";
  } catch (error) {
    fill("#join .hint", `This page cannot be a guest: ${(error as Error).message}`);
    button.disabled = false;
  }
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
keep(
  () => askRows(chosen),
  (error) => clearRows(error.message),
);
keep(askFunctions, (error) => clearFunctions(error.message));
keep(askStatus, (error) => {
  showDoubt(error.message);
  if (!(error instanceof Unauthorized)) return;
  find("#sign-in").hidden = false;
  find("main").hidden = true;
});
