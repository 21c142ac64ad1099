// Wolves smell and chase players over borders. Each bite snatches a coin, which the wolf's killer gets.
//
// What a wolf smells in another zone is a slightly older copy. So every bite and blow is a request, and the row that
// is hit checks the distance again.

import { call, everyRow, onZoneStart, query, request, t } from "zonedb";
import type { Context, Values } from "zonedb";
import { addGold, me } from "./common.js";
import { collapseIfCleared } from "./lairs.js";
import { BLOW_EVERY, distance, FULL_HEALTH, REACH, SCENT, SIGHT } from "./shared/rules.js";
import { type Point, TOWN_RADIUS, towards, WOLF_HEALTH } from "./shared/rules.js";
import { blow, item, itemKind, player, wolf } from "./tables.js";

const WOLVES_A_ZONE = 2;
const METRES_A_SECOND = 5;
/** A wolf gives up on a player who is this far from its den. */
const TERRITORY = 40;
const BITE_DAMAGE = 6;
const FIST_DAMAGE = 3;
const DEAD_FOR = 10_000;

/** Where a bite or a blow comes from. An argument cannot be a place, so the lair goes beside the point. */
const origin = { from: t.point(), lair: t.key().optional() };
const originOf = ({ x, y, in: lair }: Point) => ({ from: { x, y }, lair });
const isInReach = ({ from, lair }: Values<typeof origin>, at: Point) =>
  distance({ ...from, in: lair ?? undefined }, at) <= REACH;

const isInTown = (ctx: Context, at: Point) => distance(at, ctx.world.centre) <= TOWN_RADIUS;

export const populate = onZoneStart((ctx) => {
  const { min, max } = ctx.zone;
  const between = (low: number, high: number) => low + (0.1 + 0.8 * ctx.random()) * (high - low);
  for (let count = 0; count < WOLVES_A_ZONE; count++) {
    const den = { x: between(min.x, max.x), y: between(min.y, max.y) };
    ctx.insert(wolf, { at: den, den });
  }
});

// A wolf that is at home with nobody near changes nothing, so an empty zone writes nothing.
export const hunt = everyRow(wolf, 100, (ctx, { id, at, den, hp, readyAt }, elapsed) => {
  const isReady = ctx.now >= readyAt;
  if (hp === 0)
    return isReady && at.in === undefined ? ctx.update(wolf, id, { at: den, hp: WOLF_HEALTH }) : undefined;
  const prey = ctx
    .nearby(player, at, SCENT)
    .find((one) => one.online && !isInTown(ctx, one.at) && distance(one.at, { ...at, ...den }) <= TERRITORY);
  if (!prey || distance(at, prey.at) > REACH / 2) {
    ctx.update(wolf, id, {
      at: towards(at, prey?.at ?? den, (METRES_A_SECOND * Math.min(elapsed, 1000)) / 1000),
    });
  } else if (isReady) {
    ctx.update(wolf, id, { readyAt: ctx.now + BLOW_EVERY });
    ctx.ask(player, prey.id, bite, originOf(at));
  }
});

/** Replies with the gold that the player has lost. */
export const bite = request(origin, (ctx, from) => {
  const { at, hp, gold } = me(ctx);
  if (!isInReach(from, at) || isInTown(ctx, at)) return 0;
  ctx.emit(blow, { at, damage: BITE_DAMAGE, onPlayer: true });
  // A lair's wolves take no gold, since it would be deleted with them.
  const lost = at.in === undefined ? Math.min(gold, 1) : 0;
  const wakesInTown = { at: ctx.world.centre, goal: null, hp: FULL_HEALTH };
  ctx.update(player, ctx.key, {
    gold: gold - lost,
    ...(hp > BITE_DAMAGE ? { hp: hp - BITE_DAMAGE } : wakesInTown),
  });
  return lost;
}).replied((ctx, _, gold) => {
  if (gold) ctx.update(wolf, ctx.key, { gold: ctx.get(wolf, ctx.key)!.gold + gold });
});

/** Strikes with the best weapon in the bag. The result says whether the wolf died. */
export const attack = call(player, { wolf: t.key() }, (ctx, { wolf: target }) => {
  const { at, struckAt } = me(ctx);
  if (ctx.now < struckAt + BLOW_EVERY) ctx.reject("not so fast");
  ctx.update(player, ctx.key, { struckAt: ctx.now });
  const weapons = ctx.ownedBy(item, ctx.key).map(({ kind }) => ctx.get(itemKind, kind)?.damage ?? 0);
  ctx.ask(wolf, target, wound, { ...originOf(at), damage: Math.max(FIST_DAMAGE, ...weapons) });
});

/** Replies with the wolf's gold if it has died, and otherwise with null. */
export const wound = request({ ...origin, damage: t.u8() }, (ctx, { damage, ...from }) => {
  const target = ctx.get(wolf, ctx.key);
  if (!target?.hp) return ctx.reject("it is dead");
  if (!isInReach(from, target.at)) ctx.reject("it is out of reach");
  ctx.emit(blow, { at: target.at, damage, onPlayer: false });
  if (target.hp > damage) {
    ctx.update(wolf, ctx.key, { hp: target.hp - damage });
    return null;
  }
  ctx.update(wolf, ctx.key, { hp: 0, gold: 0, readyAt: ctx.now + DEAD_FOR });
  if (target.at.in !== undefined) collapseIfCleared(ctx, target.at.in);
  return target.gold;
}).replied((ctx, _, gold) => {
  if (gold === null) return false;
  addGold(ctx, gold);
  ctx.update(player, ctx.key, { kills: me(ctx).kills + 1 });
  const loot = ctx.all(itemKind).filter(({ source }) => source === "wolves");
  const kind = loot[Math.floor(ctx.random() * loot.length)];
  if (kind) ctx.insert(item, { at: { owner: ctx.key }, kind: kind.id });
  return true;
});

export const view = query({}, (q) => [
  q
    .from(player.with("at", "name", "hp", "online"))
    .where("online", "==", true)
    .within(SIGHT)
    .of(player, q.caller),
  q.from(wolf.with("at", "hp"), blow).within(SIGHT).of(player, q.caller),
]);
