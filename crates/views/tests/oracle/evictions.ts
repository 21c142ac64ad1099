// A run with rooms ends with this.

const evict = (of) => onEvict(of, (ctx) => ctx.update(of, ctx.key, { at: point(ctx) }));

export const evictPlayer = evict(player);
export const evictGuild = evict(guild);
export const evictThing = evict(thing);
