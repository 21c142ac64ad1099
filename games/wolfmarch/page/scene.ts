// Draws the world around the player. Figures glide to where the database has them.

import { FULL_HEALTH, LAIR, type Point, SIGHT, TOWN_RADIUS, WOLF_HEALTH } from "../shared/rules.js";
import { db, element, me, view } from "./session.js";

const BLOWS_LAST_MS = 900;

const canvas = element<HTMLCanvasElement>("world");
const pen = canvas.getContext("2d")!;
const { columns, rows, zoneSize } = db.grid;
const town = { x: (columns * zoneSize) / 2, y: (rows * zoneSize) / 2 };

let camera: Point = town;
let drawn = new Map<string, Point>();
let blows: { at: Point; damage: number; onPlayer: boolean; since: number }[] = [];
view.on("event", (_, blow) => blows.push({ ...blow, since: performance.now() }));

const pixelsAMetre = () => innerHeight / (1.6 * SIGHT);

export function pointAt({ clientX, clientY }: MouseEvent): Point {
  const scale = pixelsAMetre();
  return {
    x: camera.x + (clientX - innerWidth / 2) / scale,
    y: camera.y + (clientY - innerHeight / 2) / scale,
  };
}

function disc({ x, y }: Point, radius: number, colour: string): void {
  pen.fillStyle = colour;
  pen.beginPath();
  pen.arc(x, y, radius, 0, 2 * Math.PI);
  pen.fill();
}

function label({ x, y }: Point, text: string, colour: string): void {
  pen.fillStyle = colour;
  pen.fillText(text, x, y);
}

function healthBar({ x, y }: Point, share: number): void {
  if (share === 0 || share === 1) return;
  pen.fillStyle = "#0008";
  pen.fillRect(x - 1.2, y + 1.3, 2.4, 0.3);
  pen.fillStyle = "#fb7185";
  pen.fillRect(x - 1.2, y + 1.3, 2.4 * share, 0.3);
}

function drawWolf(at: Point, hp: number): void {
  const fur = hp > 0 ? "#b9a89a" : "#b9a89a33";
  disc(at, 0.9, fur);
  pen.beginPath();
  for (const side of [-1, 1]) {
    pen.moveTo(at.x + side * 0.9, at.y - 0.1);
    pen.lineTo(at.x + side * 0.85, at.y - 1.5);
    pen.lineTo(at.x + side * 0.1, at.y - 0.85);
  }
  pen.fill();
  if (hp > 0) for (const side of [-1, 1]) disc({ x: at.x + side * 0.35, y: at.y - 0.1 }, 0.14, "#b91c1c");
  healthBar(at, hp / WOLF_HEALTH);
}

function drawLand(): void {
  pen.fillStyle = "#14251f";
  pen.fillRect(0, 0, columns * zoneSize, rows * zoneSize);
  disc(camera, SIGHT, "#ffffff08");
  disc(town, TOWN_RADIUS, "#fbbf2426");
  pen.fillStyle = "#5eead433";
  for (let column = 1; column < columns; column++) pen.fillRect(column * zoneSize, 0, 0.12, rows * zoneSize);
  for (let row = 1; row < rows; row++) pen.fillRect(0, row * zoneSize, columns * zoneSize, 0.12);
}

function drawLair(): void {
  pen.fillStyle = "#2a1f2b";
  pen.fillRect(0, 0, LAIR.width, LAIR.height);
}

let lastDrawing = performance.now();
function draw(now: number): void {
  const [share, before] = [1 - Math.exp((lastDrawing - now) / 80), drawn];
  [lastDrawing, drawn] = [now, new Map()];
  const glide = (name: string, to: Point) => {
    // Nothing glides through a lair's walls.
    const last = before.get(name);
    const from = last && last.in === to.in ? last : to;
    drawn.set(name, { in: to.in, x: from.x + (to.x - from.x) * share, y: from.y + (to.y - from.y) * share });
    return drawn.get(name)!;
  };
  camera = glide("camera", me()?.at ?? camera);

  [canvas.width, canvas.height] = [innerWidth * devicePixelRatio, innerHeight * devicePixelRatio];
  const scale = pixelsAMetre() * devicePixelRatio;
  pen.setTransform(
    scale,
    0,
    0,
    scale,
    canvas.width / 2 - camera.x * scale,
    canvas.height / 2 - camera.y * scale,
  );
  [pen.font, pen.textAlign] = ["600 1.2px system-ui", "center"];
  if (camera.in === undefined) drawLand();
  else drawLair();
  for (const { id, at, hp } of view.rows("wolf").values()) drawWolf(glide(`wolf ${id}`, at), hp);
  for (const player of view.rows("player").values()) {
    const at = glide(`player ${player.id}`, player.at);
    disc(at, 0.9, player.id === db.me ? "#5eead4" : "#93c5fd");
    label({ x: at.x, y: at.y - 1.4 }, player.name ?? "a stranger", "#e2e8f0");
    healthBar(at, player.hp / FULL_HEALTH);
  }
  blows = blows.filter(({ since }) => now - since < BLOWS_LAST_MS);
  for (const { at, damage, onPlayer, since } of blows)
    label({ x: at.x, y: at.y - 2 - (now - since) / 300 }, `-${damage}`, onPlayer ? "#fb7185" : "#fbbf24");
  requestAnimationFrame(draw);
}
requestAnimationFrame(draw);
