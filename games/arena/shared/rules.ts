// The rules that both the server and the page need.

/** How often the server moves each blob, in milliseconds. */
export const STEP_MS = 50;
/** The largest radius that a blob can have, in metres. */
export const RADIUS_MAX = 12;
export const STARTING_MASS = 10;

/** A blob's radius in metres. It eats whatever has its centre within that. */
export const radiusOf = (mass: number) => Math.min(0.45 * Math.sqrt(mass), RADIUS_MAX);

/** A blob's top speed in metres a second. */
export const speedOf = (mass: number) => 16 * (STARTING_MASS / mass) ** 0.25;

/** Whether a blob of this mass is large enough to eat one of that. */
export const canEat = (mass: number, other: number) => mass >= 1.25 * other;
