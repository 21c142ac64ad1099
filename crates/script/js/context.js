// Makes the one `ctx` that every run shares. It is frozen, so a run can leave nothing on it.

(ctx, getters) => {
  for (const method of Object.values(ctx)) Object.freeze(method);
  for (const [name, get] of Object.entries(getters))
    Object.defineProperty(ctx, name, { get: Object.freeze(get) });
  return Object.freeze(ctx);
};
