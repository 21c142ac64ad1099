// Every run does a few things at random, with the most awkward values that the runtime lets through.

import { call, event, everyRow, everyZone, handler, onZoneStart, request, t, table } from "zonedb";

const columns = { n: t.float().optional().indexed(), text: t.string().default("").indexed() };
export const hero = table({ id: t.key(), at: t.position(), ...columns }).visibleAcross(1);
export const guild = table({ id: t.key(), ...columns });
export const item = table({ id: t.key(), at: t.positionOrOwner(hero), ...columns }).visibleAcross(0.001);
export const rank = table({ id: t.key(), at: t.owner(guild), ...columns });
export const noise = event({ at: t.positionOrOwner(hero) });

function act(ctx) {
  const pick = (...all) => all[Math.floor(ctx.random() * all.length)];
  const some = (of) => pick(...ctx.all(of).slice(0, 40).map((row) => row.id)) ?? 1;
  const key = (of) => pick(some(of), some(of), some(of), ctx.key, ctx.sender ?? 0, pick(0, 1, 2, 3, 2 ** 52, 2 ** 53 - 1, 2 ** 53 - 2 ** 16));
  const point = () => ({ x: pick(0, 0.999, 1, 1.5, 2, 3.999, 4, -1e6, 1e6), y: pick(0, 0.5, 0.999, 0.999, 1) });
  const place = (of) => (of === rank ? { owner: key(guild) } : of === hero ? point() : pick(point(), { owner: key(hero) }));
  const cells = (of) => ({ ...(of === guild ? {} : { at: place(of) }), n: pick(null, -0, 1e308, undefined), text: pick("", "é".repeat(300), undefined) });
  for (let step = 0; step < 4; step++) {
    const [of, to] = [pick(hero, guild, item, rank), pick(plain, ordered)];
    try {
      pick(
        () => ctx.insert(of, cells(of)),
        () => ctx.insert(of, { id: key(of), ...cells(of) }),
        () => ctx.update(of, key(of), cells(of)),
        () => ctx.update(of, key(of), cells(of)),
        () => ctx.delete(of, key(of)),
        (id = key(of)) => [ctx.delete(of, id), ctx.insert(of, { id, ...cells(of) })],
        () => ctx.emit(noise, { at: place(item) }),
        () => ctx.random() < 0.5 && ctx.send(of, key(of), to),
        () => ctx.random() < 0.5 && ctx.ask(of, key(of), question),
        () => ctx.setTimer(of, key(of), to, pick(0, 1, 900, 100 * 365 * 86400000)),
        () => ctx.setInterval(of, key(of), to, pick(700, 100 * 365 * 86400000)),
        () => ctx.cancelTimer(of, key(of), to),
        () => [ctx.within(of, point(), pick(0, 1, 1e6)), ctx.nearby(of, point(), pick(0, 0.001, 1))],
        () => [ctx.between(of, "n", pick(null, 1, -1e308), pick(null, 0, 1e308)), ctx.between(of, "text", "z", "a")],
        () => ctx.ownedBy(of, key(hero)),
      )();
    } catch {}
  }
  if (ctx.random() < 0.1) ctx.reject("no");
}

export const plain = handler({}, act).returned(act);
export const ordered = handler({}, act).returned(act).ordered();
export const question = request({}, act).replied(act).returned(act);
export const go = call(hero, {}, act);
export const start = onZoneStart(act);
export const beat = everyZone(1000, act);
export const each = everyRow(rank, 3000, act);
