// The world as its zones: coloured by writer, and brighter with load.

import type { Point } from "zonedb-client";
import type { Status } from "./api.js";

/** None is red, which is for a zone with no writer. */
const HUES = [172, 252, 38, 208, 300, 96];
/** Zones smaller than this many pixels have no room for words. */
const LABELLED_SIDE = 110;

export function hueOf(status: Status, node: number): number {
  const index = status.nodes.findIndex(({ id }) => id === node);
  return HUES[index] ?? (index * 137) % 320;
}

export function zoneAt(grid: Status, canvas: HTMLCanvasElement, x: number, y: number): number {
  const index = (pixels: number, count: number) =>
    Math.min(Math.floor((pixels * grid.columns) / canvas.clientWidth), count - 1);
  return index(y, grid.rows) * grid.columns + index(x, grid.columns);
}

/** `dots` has a list of positions for each table. The first table's stand out. */
export function drawMap(canvas: HTMLCanvasElement, status: Status, chosen: number, dots: Point[][]): void {
  const { columns, rows, zone_size: zoneSize } = status;
  const side = canvas.clientWidth / columns;
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = side * rows * devicePixelRatio;
  const pen = canvas.getContext("2d")!;
  pen.scale(devicePixelRatio, devicePixelRatio);

  const [busiest, gap] = [Math.max(40, ...status.zones.map((zone) => zone.load)), Math.min(3, side / 20)];
  status.zones.forEach(({ writer, load }, shard) => {
    const [x, y] = [(shard % columns) * side, Math.floor(shard / columns) * side];
    const hue = writer === null ? 350 : hueOf(status, writer);
    pen.fillStyle = writer === null ? "#7f2d3f" : `hsl(${hue} 42% ${13 + 17 * Math.sqrt(load / busiest)}%)`;
    pen.beginPath();
    pen.roundRect(x + gap, y + gap, side - 2 * gap, side - 2 * gap, 3 * gap);
    pen.fill();
    Object.assign(pen, { strokeStyle: "#fff", lineWidth: 1.5 });
    if (shard === chosen) pen.stroke();
    if (side < LABELLED_SIDE) return;
    Object.assign(pen, {
      fillStyle: `hsl(${hue} 70% 78%)`,
      font: "11px system-ui, sans-serif",
      textAlign: "left",
    });
    pen.fillText(`Zone ${shard}`, x + 12, y + 22);
    pen.fillText(writer === null ? "no writer" : `node ${writer}`, x + 12, y + side - 13);
    pen.textAlign = "right";
    pen.fillText(`${load}/s`, x + side - 12, y + side - 13);
  });

  dots.forEach((points, table) => {
    pen.fillStyle = table ? "#ffffff30" : "#fff";
    for (const { x, y } of points) {
      pen.beginPath();
      pen.arc((x / zoneSize) * side, (y / zoneSize) * side, table ? 1.5 : 3, 0, 2 * Math.PI);
      pen.fill();
    }
  });
}
