// The numbers and rules that the game and its page both use. Distances are metres, and times are milliseconds.

export type Point = { x: number; y: number };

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

export const distance = (a: Point, b: Point) => Math.hypot(a.x - b.x, a.y - b.y);

/** The point that is `metres` along the way, or the end of the way if that is nearer. */
export function towards(from: Point, to: Point, metres: number): Point {
  const share = metres / distance(from, to);
  return share < 1 ? { x: from.x + (to.x - from.x) * share, y: from.y + (to.y - from.y) * share } : to;
}
