
// Appended to Driftmere, which never deletes a player, hands an item over or moves a row that has a timer.

export const quit = call(player, {}, (ctx) => ctx.delete(player, ctx.caller));

export const burn = call(player, { item: t.key() }, (ctx, { item: key }) => ctx.delete(item, key));

export const hand = call(player, { item: t.key(), to: t.key() }, (ctx, { item: key, to }) => {
  ctx.update(item, key, { at: { owner: to } });
  ctx.emit(noise, { at: { owner: to }, cause: { kind: "gift", item: key } });
});

export const forge = call(player, { at: t.point() }, (ctx, { at }) => {
  const { payload } = me(ctx);
  ctx.insert(item, { at, payload });
  ctx.insert(item, { at: { owner: ctx.caller }, payload });
  for (const place of [at, me(ctx).at, { owner: ctx.caller }]) ctx.emit(noise, { at: place, cause: { kind: "hammer" } });
});

export const leap = call(player, { to: t.point(), ms: t.u32() }, (ctx, { to, ms }) => {
  ctx.setTimer(player, ctx.caller, land, ms, { to });
});

export const stay = call(player, {}, (ctx) => ctx.cancelTimer(player, ctx.caller, land));

// An item's timer travels with its owner, and may find the item dropped, handed on or deleted.
export const curse = call(player, { item: t.key(), ms: t.u32() }, (ctx, { item: key, ms }) => {
  ctx.setTimer(item, key, rust, ms, { times: 2 });
});

export const rust = handler({ times: t.u8() }, (ctx, { times }) => {
  if (times > 1) ctx.setTimer(item, ctx.key, rust, 150, { times: times - 1 });
});

export const land = handler({ to: t.point() }, (ctx, { to }) => {
  ctx.update(player, ctx.key, { at: to });
  for (const at of [to, { owner: ctx.key }]) ctx.emit(noise, { at, cause: { kind: "hammer" } });
});

export const respawn = call(player, { at: t.point() }, (ctx, { at }) => {
  if (ctx.get(player, ctx.caller)) ctx.delete(player, ctx.caller);
  ctx.insert(player, { id: ctx.caller, at });
});

// Vaults own ingots. Those that `build` makes have minted keys, and may be given ingots before they exist or after
// they have been deleted. Those that `fill` makes have chosen keys, and hold the large rows.

export const vault = table({ id: t.key(), at: t.position() });
export const ingot = table({ id: t.key(), at: t.positionOrOwner(vault), payload: t.bytes().default([]) });

export const build = call(player, { at: t.point() }, (ctx, { at }) => ctx.insert(vault, { at }));

export const stow = call(player, { vault: t.key() }, (ctx, { vault: owner }) => {
  ctx.insert(ingot, { at: { owner } });
});

export const haul = call(vault, { vault: t.key(), to: t.point() }, (ctx, { to }) => {
  ctx.update(vault, ctx.key, { at: to });
}).addressedTo("vault");

export const melt = call(vault, { vault: t.key() }, (ctx) => ctx.delete(vault, ctx.key)).addressedTo("vault");

export const meltLater = call(vault, { vault: t.key() }, (ctx) => {
  ctx.setTimer(vault, ctx.key, collapse, 100);
}).addressedTo("vault");

export const collapse = handler({}, (ctx) => ctx.delete(vault, ctx.key));

export const fill = call(vault, { vault: t.key(), rows: t.u32(), bytes: t.u32() }, (ctx, { rows, bytes }) => {
  if (!ctx.get(vault, ctx.key)) ctx.insert(vault, { id: ctx.key, at: { x: 1, y: 1 } });
  const payload = new Uint8Array(bytes);
  for (let row = 0; row < rows; row++) ctx.insert(ingot, { at: { owner: ctx.key }, payload });
}).addressedTo("vault");

// A long rejection is kept in the vault's record of calls, which travels with it.
export const knock = call(vault, { vault: t.key() }, (ctx) => ctx.reject("no ".repeat(680))).addressedTo("vault");

export const treasury = query({ vault: t.key() }, (q, args) => [
  q.from(vault).keys(args.vault),
  q.from(ingot).ownedBy(vault, args.vault),
]);

export const track = query({ keys: t.list(t.key()) }, (q, { keys }) => q.from(chat, vault).keys(keys));

// A noise is made near or far, or for a player who may be moving, absent or in the same zone.

export const noise = event({ at: t.positionOrOwner(player), cause: t.enum({ hammer: {}, gift: { item: t.key() } }) });
export const earshot = query({}, (q) => q.from(player, noise).within(60).of(player, q.caller));
export const inbox = query({}, (q) => q.from(item, noise).ownedBy(player, q.caller));
