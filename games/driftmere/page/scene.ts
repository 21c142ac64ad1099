// Draws a view's rows. The only liberty taken is to glide a figure to its latest position.

import type { Client, Key, Point, Subscription } from "zonedb-client";
import type { Game } from "./bindings.js";

type View = Subscription<Game["queries"]["view"]["tables"]>;
type Pen = CanvasRenderingContext2D;

const PIXELS_A_METRE = 12;
const GROUNDS = ["#17332f", "#1a3a2e", "#163039", "#1f382b"];
const FONT = "system-ui, sans-serif";

/** A number below `limit` that is the same for a key in every tab. */
const pick = (key: Key, limit: number) =>
  (Math.imul((key % 2 ** 31) ^ (key / 2 ** 31), 0x9e3779b1) >>> 9) % limit;

export function nameOf(key: Key): string {
  const starts = [
    "Al",
    "Bry",
    "Cor",
    "Del",
    "El",
    "Fen",
    "Gar",
    "Hal",
    "Is",
    "Jor",
    "Kes",
    "Lin",
    "Mar",
    "Nor",
    "Or",
    "Per",
    "Ros",
  ];
  const ends = ["a", "den", "ric", "wen", "is", "ton", "ley", "mund", "ia", "ot", "win"];
  // With a number, or two namesakes would look like one player in two places.
  return `${starts[pick(key, starts.length)]}${ends[pick(key, ends.length)]} ${key % 100}`;
}

function disc(pen: Pen, x: number, y: number, radius: number, colour: string): void {
  pen.fillStyle = colour;
  pen.beginPath();
  pen.arc(x, y, radius, 0, 2 * Math.PI);
  pen.fill();
}

function polygon(pen: Pen, colour: string, ...corners: [number, number][]): void {
  pen.fillStyle = colour;
  pen.beginPath();
  for (const [x, y] of corners) pen.lineTo(x, y);
  pen.fill();
}

function label(
  pen: Pen,
  text: string,
  x: number,
  y: number,
  colour: string,
  font = `600 12px ${FONT}`,
): void {
  Object.assign(pen, { fillStyle: colour, font, textAlign: "center" });
  pen.fillText(text, x, y);
}

function health(pen: Pen, hp: number, y: number): void {
  if (hp >= 100) return;
  pen.fillStyle = "#0009";
  pen.fillRect(-14, y, 28, 4);
  pen.fillStyle = hp > 30 ? "#5eead4" : "#fb7185";
  pen.fillRect(-14, y, 0.28 * hp, 4);
}

function tree(pen: Pen, key: Key): void {
  const size = 13 + pick(key, 9);
  disc(pen, 3, 4, size * 0.7, "#0003");
  polygon(pen, "#245c47", [-size, 4], [size, 4], [0, -1.5 * size]);
  polygon(pen, "#2f7457", [-0.75 * size, -0.6 * size], [0.75 * size, -0.6 * size], [0, -2.1 * size]);
}

function gem(pen: Pen): void {
  disc(pen, 0, 0, 13, "#fbbf2418");
  polygon(pen, "#fbbf24", [0, -8], [6, 0], [0, 8], [-6, 0]);
  polygon(pen, "#fde68a", [0, -8], [0, 8], [-6, 0]);
}

function wisp(pen: Pen, hp: number): void {
  disc(pen, 0, 0, 17, "#a78bfa22");
  disc(pen, 0, -2, 9, "#ddd6fe");
  polygon(pen, "#ddd6fe", [-9, -2], [9, -2], [9, 11], [4.5, 7], [0, 11], [-4.5, 7], [-9, 11]);
  for (const x of [-3, 3]) disc(pen, x, -2, 1.6, "#1e1b4b");
  health(pen, hp, 16);
}

function figure(pen: Pen, key: Key, hp: number, mine: boolean): void {
  const hue = pick(key, 360);
  if (mine) disc(pen, 0, 0, 22, "#ffffff22");
  disc(pen, 0, 0, 13, mine ? "#fff" : "#0b101b");
  disc(pen, 0, 0, 11, `hsl(${hue} 75% 62%)`);
  for (const x of [-4, 4]) disc(pen, x, -2, 1.8, "#0b101b");
  label(pen, nameOf(key), 0, mine ? -28 : -20, mine ? "#fff" : "#cbd5e1");
  health(pen, hp, 18);
}

/** It stands above those of its speaker's `later` lines. */
function bubble(pen: Pen, text: string, later: number): void {
  const top = -72 - 30 * later;
  pen.font = `13px ${FONT}`;
  const width = pen.measureText(text).width + 20;
  pen.fillStyle = "#f1f5f9";
  pen.beginPath();
  pen.roundRect(-width / 2, top, width, 26, 9);
  pen.fill();
  if (!later) polygon(pen, "#f1f5f9", [-5, -47], [5, -47], [0, -41]);
  label(pen, text, 0, top + 18, "#0b101b", pen.font);
}

export class Scene {
  /** Where each player was last drawn. */
  drawn = new Map<Key, Point>();
  private camera: Point = { x: 0, y: 0 };
  private readonly pen: Pen;
  private lastTime = 0;

  constructor(
    private readonly canvas: HTMLCanvasElement,
    private readonly db: Client<Game>,
    private readonly view: View,
    private readonly sight: number,
  ) {
    this.pen = canvas.getContext("2d")!;
    requestAnimationFrame((time) => this.draw(time));
  }

  pointAt(x: number, y: number): Point {
    return {
      x: this.camera.x + (x - innerWidth / 2) / PIXELS_A_METRE,
      y: this.camera.y + (y - innerHeight / 2) / PIXELS_A_METRE,
    };
  }

  private at(point: Point, draw: () => void): void {
    this.pen.save();
    this.pen.translate(
      (point.x - this.camera.x) * PIXELS_A_METRE,
      (point.y - this.camera.y) * PIXELS_A_METRE,
    );
    draw();
    this.pen.restore();
  }

  private draw(time: number): void {
    requestAnimationFrame((time) => this.draw(time));
    const { pen, view, canvas, db } = this;
    this.glide(1 - Math.exp((this.lastTime - time) / 80));
    this.lastTime = time;
    this.camera = this.drawn.get(db.me) ?? this.camera;

    const [width, height] = [
      Math.round(innerWidth * devicePixelRatio),
      Math.round(innerHeight * devicePixelRatio),
    ];
    if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
    pen.reset();
    pen.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, width / 2, height / 2);

    this.drawZones();
    for (const { id, at } of view.rows("prop").values()) this.at(at, () => tree(pen, id));
    for (const { at } of view.rows("item").values()) this.at(at as Point, () => gem(pen));
    for (const { at, hp } of view.rows("npc").values()) this.at(at, () => wisp(pen, hp));
    for (const { id, hp } of view.rows("player").values())
      this.at(this.drawn.get(id)!, () => figure(pen, id, hp, id === db.me));
    const linesOf = new Map<Key, number>();
    for (const { at, from, payload } of [...view.rows("chat").values()].reverse()) {
      const later = linesOf.get(from) ?? 0;
      linesOf.set(from, later + 1);
      this.at(this.drawn.get(from) ?? at, () =>
        bubble(pen, new TextDecoder().decode(payload.subarray(0, 240)), later),
      );
    }
    this.drawMist();
  }

  private glide(share: number): void {
    const players = [...this.view.rows("player").values()];
    const next = ({ id, at }: (typeof players)[0]): [Key, Point] => {
      const was = this.drawn.get(id) ?? at;
      return [id, { x: was.x + (at.x - was.x) * share, y: was.y + (at.y - was.y) * share }];
    };
    this.drawn = new Map(players.map(next));
  }

  private drawZones(): void {
    const { pen } = this;
    const { columns, rows, zoneSize } = this.db.grid;
    const side = zoneSize * PIXELS_A_METRE;
    const eachZone = (draw: (shard: number, x: number, y: number) => void) => {
      for (let y = 0; y < rows; y++) {
        for (let x = 0; x < columns; x++)
          this.at({ x: x * zoneSize, y: y * zoneSize }, () => draw(y * columns + x, x, y));
      }
    };
    eachZone((shard, x, y) => {
      pen.fillStyle = this.db.stalledOn.includes(shard) ? "#3b2229" : GROUNDS[(x % 2) + 2 * (y % 2)];
      pen.fillRect(0, 0, side, side);
    });
    eachZone((shard) => {
      Object.assign(pen, { strokeStyle: "#5eead440", lineWidth: 1.5 });
      pen.strokeRect(0, 0, side, side);
      for (const x of [44, side - 44]) {
        for (const y of [24, side - 15]) label(pen, `ZONE ${shard}`, x, y, "#5eead499");
      }
    });
  }

  /** Hides the edge of the view, where rows come and go. */
  private drawMist(): void {
    const edge = this.sight * PIXELS_A_METRE;
    const mist = this.pen.createRadialGradient(0, 0, edge * 0.55, 0, 0, edge);
    mist.addColorStop(0, "#0b101b00");
    mist.addColorStop(1, "#0b101b");
    this.pen.fillStyle = mist;
    this.pen.fillRect(-innerWidth / 2, -innerHeight / 2, innerWidth, innerHeight);
  }
}

/** The world's zones, with this client's position in the log of each that it is reading. */
export function drawFrontier(canvas: HTMLCanvasElement, db: Client<Game>, me: Point, sight: number): void {
  const pen = canvas.getContext("2d")!;
  const { columns, rows, zoneSize } = db.grid;
  const side = canvas.width / Math.max(columns, rows);
  pen.reset();
  for (let shard = 0; shard < columns * rows; shard++) {
    const [x, y, position] = [
      (shard % columns) * side,
      Math.floor(shard / columns) * side,
      db.frontier.get(shard),
    ];
    pen.fillStyle = db.stalledOn.includes(shard) ? "#7f2d3f" : position === undefined ? "#182133" : "#17494a";
    pen.beginPath();
    pen.roundRect(x + 3, y + 3, side - 6, side - 6, 10);
    pen.fill();
    if (position !== undefined)
      label(pen, String(position), x + side / 2, y + side / 2 + 8, "#b6f5ea", "22px ui-monospace, monospace");
  }
  const scale = side / zoneSize;
  disc(pen, me.x * scale, me.y * scale, sight * scale, "#ffffff10");
  disc(pen, me.x * scale, me.y * scale, 7, "#fff");
}
