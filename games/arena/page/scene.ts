// Draws the arena. Blobs move twenty times a second, so each is eased towards its latest position.

import type { Key, Point } from "zonedb-client";
import { radiusOf, STEP_MS } from "../shared/rules.js";

type Pellet = { id: Key; at: Point; mass: number };
type Blob = Pellet & { name: string };
type Grid = { columns: number; rows: number; zoneSize: number };

/** How many metres the diagonal of the screen shows. The queries reach a little further. */
const DIAGONAL_METRES = 130;

const colourOf = (key: Key, lightness: number) => `hsl(${((key % 9973) * 137) % 360} 75% ${lightness}%)`;

export class Scene {
  /** The point in the middle of the screen. */
  centre: Point;
  private readonly pen: CanvasRenderingContext2D;
  private readonly grid: Grid;
  private eased = new Map<Key, Point>();
  private drawnAt = 0;

  constructor(canvas: HTMLCanvasElement, grid: Grid) {
    this.pen = canvas.getContext("2d")!;
    this.grid = grid;
    this.centre = { x: (grid.columns * grid.zoneSize) / 2, y: (grid.rows * grid.zoneSize) / 2 };
  }

  /** The camera follows the blob whose key is `own`, if there is one. */
  draw(now: number, pellets: Iterable<Pellet>, blobs: Iterable<Blob>, own: Key): void {
    const smallestFirst = [...blobs].sort((a, b) => a.mass - b.mass);
    this.ease(now, smallestFirst);
    this.centre = this.eased.get(own) ?? this.centre;
    this.aimCamera();
    this.drawZones();
    for (const { id, at, mass } of pellets) this.drawDisc(at, 0.2 + 0.1 * mass, colourOf(id, 65));
    for (const { id, name, mass } of smallestFirst) {
      const [at, radius] = [this.eased.get(id)!, radiusOf(mass)];
      this.drawDisc(at, radius, colourOf(id, 50));
      Object.assign(this.pen, { fillStyle: "white", textAlign: "center", font: "1.3px system-ui" });
      this.pen.fillText(name, at.x, at.y - radius - 0.5);
    }
  }

  private ease(now: number, blobs: Blob[]): void {
    const share = 1 - Math.exp((this.drawnAt - now) / STEP_MS);
    const towards = ({ id, at }: Blob): [Key, Point] => {
      const from = this.eased.get(id) ?? at;
      return [id, { x: from.x + (at.x - from.x) * share, y: from.y + (at.y - from.y) * share }];
    };
    this.eased = new Map(blobs.map(towards));
    this.drawnAt = now;
  }

  private aimCamera(): void {
    const { canvas } = this.pen;
    // Setting the size also clears the canvas.
    const width = (canvas.width = canvas.clientWidth * devicePixelRatio);
    const height = (canvas.height = canvas.clientHeight * devicePixelRatio);
    const scale = Math.hypot(width, height) / DIAGONAL_METRES;
    this.pen.setTransform(scale, 0, 0, scale, width / 2, height / 2);
    this.pen.translate(-this.centre.x, -this.centre.y);
  }

  private drawZones(): void {
    const { columns, rows, zoneSize } = this.grid;
    Object.assign(this.pen, { fillStyle: "#111a2c", strokeStyle: "#26314d", lineWidth: 0.15 });
    this.pen.fillRect(0, 0, columns * zoneSize, rows * zoneSize);
    for (let column = 0; column < columns; column++)
      for (let row = 0; row < rows; row++)
        this.pen.strokeRect(column * zoneSize, row * zoneSize, zoneSize, zoneSize);
  }

  private drawDisc({ x, y }: Point, radius: number, colour: string): void {
    this.pen.fillStyle = colour;
    this.pen.beginPath();
    this.pen.arc(x, y, radius, 0, 2 * Math.PI);
    this.pen.fill();
  }
}
