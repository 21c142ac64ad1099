// The numbers and rules that the game and its page both use. Distances are metres, and times are milliseconds.

/** A point of the open world, or of the lair that has the key `in`. */
export type Point = { x: number; y: number; in?: number };

export const STARTING_GOLD = 100;
export const FULL_HEALTH = 100;
export const WOLF_HEALTH = 30;

/** How far a player sees, and how far a wolf smells a player. */
export const SIGHT = 45;
export const SCENT = 16;
/** How far a blow or a bite reaches, and the least time between two. */
export const REACH = 3;
export const BLOW_EVERY = 500;
/** Wolves do not hunt within this distance of the middle of the world. */
export const TOWN_RADIUS = 10;
export const LAIR = { width: 60, height: 30 };

/** Nothing reaches through a lair's walls. */
export const distance = (a: Point, b: Point) => (a.in === b.in ? Math.hypot(a.x - b.x, a.y - b.y) : Infinity);

/** The place that is `metres` along the way, or the end of the way if that is nearer. It is in the same lair as `from`. */
export function towards<T extends Point>(from: T, to: Point, metres: number): T {
  const share = metres / Math.hypot(to.x - from.x, to.y - from.y);
  const [x, y] =
    share < 1 ? [from.x + (to.x - from.x) * share, from.y + (to.y - from.y) * share] : [to.x, to.y];
  return { ...from, x, y };
}
