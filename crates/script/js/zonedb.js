// The module that games import. It only records what a game declares: `declare.rs` and `soundness.rs` judge it,
// and `zonedb.d.ts` explains it. A game can change these records, so the checks here only give better errors.

// An object, so that it is frozen with everything else once the game has loaded.
const declared = { count: 0, expected: [], copies: [], selects: [], columns: [], indexedParams: [] };

/** Whether whatever would be ignored is refused. Games that were published before that rule must still load. */
const isStrict = Boolean(globalThis.__zonedb_strict);

/** While a publish looks for what the game fails to export: each declaration, with the error for that. See `unexported.rs`. */
const census = globalThis.__zonedb_census && new Map();

function need(condition, message) {
  if (!condition) throw new TypeError(message);
}

/** The same, for something that would be ignored. */
function needStrictly(condition, message) {
  need(condition || !isStrict, message);
}

/** A function that refuses more than `most` arguments, unless they are those that an array's method gives a callback. */
function taking(most, name, act) {
  if (!isStrict) return act;
  return function (...args) {
    const isCallback =
      most <= 1 && Array.isArray(args[2]) && args[1] in args[2] && args[2][args[1]] === args[0];
    if (args.length > most && !isCallback && args.slice(most).some((arg) => arg !== undefined))
      need(false, `${name}() was given more arguments than the ${most} that it takes`);
    return act.apply(this, args);
  };
}

/** Applies `taking` to each method of `owner` that `counts` names. */
function limitArguments(owner, prefix, counts) {
  for (const [name, most] of Object.entries(counts)) owner[name] = taking(most, prefix + name, owner[name]);
}

function unusedCopy(name) {
  return new TypeError(`${name}() returns a changed copy, and nothing uses that: use its result`);
}

/** Notes in `list` that the method `name` has made `copy` of `original`, for `needCopiesUsed`. */
function copied(list, name, original, copy) {
  if (!isStrict) return copy;
  list.push({ copy, error: unusedCopy(name) });
  return Object.assign(copy, { copiedFrom: original });
}

/** Refuses a copy in `list` that has led to none of `results`, while its original has. It empties the list. */
function needCopiesUsed(list, results) {
  const used = new Set();
  for (const result of results) for (let step = result; step; step = step.copiedFrom) used.add(step);
  for (const { copy, error } of list.splice(0)) if (!used.has(copy) && used.has(copy.copiedFrom)) throw error;
}

function needOnce(earlier, name) {
  needStrictly(earlier === undefined, `${name}() may be used once, since the second would replace the first`);
}

function formerName(name, earlier) {
  need(typeof name === "string" && name !== "", '.was() takes the former name, as in .was("xp")');
  needOnce(earlier, ".was");
  return name;
}

class Type {
  constructor(spec) {
    this.spec = spec;
  }
  optional() {
    return new Type({ ...this.spec, optional: true });
  }
  default(value) {
    needOnce(this.spec.has_default, ".default");
    // JSON has no Infinity or NaN, and writes them as null.
    const plain = this.spec.depth > 0 || value instanceof Uint8Array ? withArrays(value) : value;
    return new Type({ ...this.spec, default: plain, has_default: value != null });
  }
  indexed() {
    return new Type({ ...this.spec, indexed: true });
  }
  was(name) {
    return new Type({ ...this.spec, was: formerName(name, this.spec.was) });
  }
  precision(metres) {
    need(
      this.spec.kind.place?.position,
      "only a t.position() or t.positionOrOwner() can have a .precision()",
    );
    need([0.001, 0.01, 0.1, 1].includes(metres), ".precision() takes 0.001, 0.01, 0.1 or 1, in metres");
    needOnce(this.spec.precision_mm, ".precision");
    return new Type({ ...this.spec, precision_mm: metres * 1000 });
  }
  orIn(...rooms) {
    need(this.spec.kind.place?.position, "only a t.position() or t.positionOrOwner() can have an .orIn()");
    need(
      rooms.length > 0 && rooms.every((room) => room instanceof Room),
      ".orIn() takes one or more tables that room(...) has declared",
    );
    needOnce(this.spec.rooms, ".orIn");
    return new Type({ ...this.spec, rooms: rooms.map(numberOf) });
  }
}

/** A copy that JSON can hold: each Uint8Array in it becomes an array. */
function withArrays(value) {
  if (value instanceof Uint8Array || Array.isArray(value)) return Array.from(value, withArrays);
  if (value?.constructor !== Object) return value;
  return Object.fromEntries(Object.entries(value).map(([name, member]) => [name, withArrays(member)]));
}

/** `Value::DEPTH_LIMIT` in Rust. */
const DEPTH_LIMIT = 8;

/** A list, struct or enum that holds values of the types `inner`. */
function nesting(kind, inner) {
  const depth = 1 + Math.max(0, ...inner.map((spec) => spec.depth ?? 0));
  need(depth <= DEPTH_LIMIT, `lists, structs and enums may nest ${DEPTH_LIMIT} deep: use another table`);
  return new Type({ kind, depth });
}

function struct(types) {
  const fields = fieldsOf(types);
  need(fields.length > 0, "a struct needs a field, as in t.struct({ hp: t.u16() })");
  return nesting({ struct: { fields } }, fields);
}

/** Every object inherits such a member, so the game's logic could not tell whether it had been given. */
function refuseConstructor(types) {
  need(
    !Object.hasOwn(Object(types), "constructor"),
    "`constructor` cannot be the name of a column, parameter, field or variant with fields",
  );
}

function enumeration(...given) {
  refuseConstructor(given[0]);
  const isPlain = !(given.length === 1 && given[0]?.constructor === Object);
  const variants = isPlain
    ? given.map((name) => [name, []])
    : Object.entries(given[0]).map(([name, types]) => [name, fieldsOf(types)]);
  const [names, fields] = [variants.map(([name]) => name), variants.flatMap(([, fields]) => fields)];
  need(
    names.length > 0 && names.every((name) => typeof name === "string" && name !== ""),
    'an enum takes names, as in t.enum("sword", "bow"), or variants, as in t.enum({ idle: {}, chase: { who: t.key() } })',
  );
  need(new Set(names).size === names.length, "an enum has each name once");
  need(
    isPlain || fields.length > 0,
    'no variant has a field, so list the names, as in t.enum("sword", "bow")',
  );
  need(
    fields.every(({ name }) => name !== "kind"),
    "`kind` holds the variant's name, so give that field another name",
  );
  return nesting({ enum: { variants } }, fields);
}

const plain = (kind) => () => new Type({ kind });

function int(min = Number.MIN_SAFE_INTEGER, max = Number.MAX_SAFE_INTEGER) {
  need(
    Number.isSafeInteger(min) && Number.isSafeInteger(max) && min <= max,
    "t.int takes a least and a greatest integer",
  );
  return new Type({ kind: { int: [min, max] } });
}

const place = (position, owners) =>
  new Type({ kind: { place: { position, owner: owners[0] ?? null } }, owners });

/** An array's method gives a callback more than the table, and games of early releases could give anything more. */
function ownersOf([first, ...more]) {
  const isAlone = !isStrict || (typeof more[0] === "number" && Array.isArray(more[1]));
  return [first, ...(isAlone ? [] : more.filter((table) => table !== undefined))].map(numberOf);
}

export const t = {
  bool: plain("bool"),
  float: plain("float"),
  string: plain("string"),
  bytes: plain("bytes"),
  key: plain("key"),
  point: plain("point"),
  int,
  u8: () => int(0, 0xff),
  u16: () => int(0, 0xffff),
  u32: () => int(0, 0xffffffff),
  i32: () => int(-0x80000000, 0x7fffffff),
  position: () => place(true, []),
  owner: (...tables) => place(false, ownersOf(tables)),
  positionOrOwner: (...tables) => place(true, ownersOf(tables)),
  struct,
  enum: enumeration,
  list(item) {
    need(
      item instanceof Type && !item.spec.kind.list && !item.spec.kind.place,
      "a list holds plain values, structs or enums, as in t.list(t.key())",
    );
    need(!item.spec.was, "the items of a list have no name: say .was() of the list");
    const list = nesting({ list: item.spec.kind }, [item.spec]);
    const has_item_options = ["optional", "default", "indexed"].some((option) => option in item.spec);
    return new Type({ ...list.spec, has_item_options });
  },
};

limitArguments(Type.prototype, ".", { optional: 0, default: 1, indexed: 0, precision: 1, was: 1 });
limitArguments(t, "t.", { bool: 0, float: 0, string: 0, bytes: 0, key: 0, point: 0, position: 0 });
limitArguments(t, "t.", { u8: 0, u16: 0, u32: 0, i32: 0, int: 2 });
limitArguments(t, "t.", { struct: 1, list: 1 });

function fieldsOf(types) {
  refuseConstructor(types);
  need(types?.constructor === Object, "expected an object of types, such as { name: t.string() }");
  return Object.entries(types).map(([name, type]) => {
    need(type instanceof Type, `\`${name}\` needs a type, such as t.string()`);
    needStrictly(
      type.spec.has_default !== false || type.spec.optional,
      `the default of \`${name}\` is ${type.spec.default}: give it a value, or make it .optional()`,
    );
    return { name, ...type.spec };
  });
}

function columnsOf(types) {
  const fields = fieldsOf(types);
  const [key] = fields;
  needStrictly(
    key?.kind !== "key" || !(key.optional || key.has_default || key.indexed),
    "a table's first field is its key, which cannot be .optional() or .indexed(), or have a .default()",
  );
  if (isStrict) declared.columns.push(...Object.values(types).filter((type) => type.spec.indexed));
  return fields;
}

/** A parameter may share its type with an indexed column. Any other index would be ignored. */
function paramsOf(types) {
  const fields = fieldsOf(types);
  for (const { name } of fields.filter((field) => isStrict && field.indexed)) {
    const error = new TypeError(`the parameter \`${name}\` cannot be .indexed(): only a table's columns are`);
    declared.indexedParams.push({ type: types[name], error });
  }
  return fields;
}

/** Something that counts once it is exported, and takes the export's name. */
class Declaration {
  constructor(spec, run) {
    this.number = declared.count++;
    this.spec = spec;
    this.run = run;
    census?.set(this, new TypeError(lacksExport(spec)));
  }
}

function lacksExport(spec) {
  const [kind] = Object.keys(spec);
  const what = spec.table?.[0]?.name === "" ? "event" : kind === "claims" ? "list of claims" : kind;
  return (
    `this ${what} would be ignored, because the game's entry file does not export it: export it, or delete it. ` +
    "If another file exports the same name, rename one, since `export *` leaves such a name out"
  );
}

/**
 * Where the game's own code called the package that made a declaration. That is empty if the package's file made it by
 * itself, and undefined if no package had a part in it.
 */
function packageCallOf(error) {
  const { packages } = globalThis.__zonedb_census;
  const frames = error.stack.split("\n").filter((frame) => /:\d+:\d+\)?$/.test(frame));
  const isPackage = (frame) =>
    packages.some((name) => frame.includes(`(${name}:`) || frame.includes(`at ${name}:`));
  const outermost = frames.findLastIndex(isPackage);
  return outermost < 0 ? undefined : frames.slice(outermost + 1).join();
}

/**
 * Refuses a declaration that has led to none of `results`. A game may use just a part of what a package's files declare,
 * and just a part of what one call of a package's function declares.
 */
function needAllExported(results) {
  const exported = [];
  for (const result of results) {
    for (let step = result; step; step = step.copiedFrom) {
      if (census.has(step)) exported.push(census.get(step));
      census.delete(step);
    }
  }
  if (census.size === 0) return;
  const excused = new Set(["", ...exported.map(packageCallOf).filter(Boolean)]);
  for (const error of census.values()) if (!excused.has(packageCallOf(error))) throw error;
}

/** Refuses a declaration that `export *` has left out because another file has its name, whoever has made it. */
function needNoClash(exports) {
  for (const [name, value] of globalThis.__zonedb_census.starred.flatMap(Object.entries)) {
    if (name !== "default" && !(name in exports) && census.has(value)) throw census.get(value);
  }
}

/**
 * Refuses the game unless it exports this declaration. It is for those that no other code names, so that nothing else
 * would notice them missing. With `insteadOf`, the game is refused only if it exports that one.
 */
function expectExport(declaration, message, insteadOf) {
  declared.expected.push({ declaration, insteadOf, error: new TypeError(message) });
  return declaration;
}

function runnable(run) {
  need(typeof run === "function", "expected a function, such as (ctx, args) => { ... }");
  needStrictly(
    run[Symbol.toStringTag] !== "GeneratorFunction",
    "a generator would never run: remove the `*`",
  );
  return run;
}

/** In the probe: the error for each choice of columns that no query has used, and the tables that one reads. */
const choices = globalThis.__zonedb_probe && { unused: new Map(), read: new Set() };

class Source {
  constructor(table, shown, names) {
    choices?.unused.set(this, unusedCopy(shown ? ".with" : ".without"));
    Object.assign(this, { table: table.number, fields: table.spec.table, shown, names });
  }
}

class Table extends Declaration {
  visibleAcross(metres) {
    need(
      typeof metres === "number" && metres >= 0.001 && metres <= 1e6,
      ".visibleAcross() takes a distance in metres, above 0",
    );
    need(
      this.spec.table?.some((field) => field.kind.place?.position),
      "only a table with a t.position() can be visible across borders",
    );
    needOnce(this.reach, ".visibleAcross");
    return amended(this, ".visibleAcross", { reach: Math.round(metres * 1000) });
  }
  was(name) {
    return amended(this, ".was", { former_name: formerName(name, this.former_name) });
  }
  without(...names) {
    return new Source(this, false, names);
  }
  with(...names) {
    return new Source(this, true, names);
  }
  /** A place may have the table of its room or its owner, which the log then shows by its name. */
  toJSON() {
    return this.exportedAs;
  }
}

class Room extends Table {
  size(width, height) {
    need(
      [width, height].every((metres) => typeof metres === "number" && metres >= 0.001 && metres <= 1e6),
      ".size() takes a width and a height in metres, above 0",
    );
    needOnce(this.size_mm, ".size");
    return amended(this, ".size", { size_mm: { x: Math.round(width * 1000), y: Math.round(height * 1000) } });
  }
}

/** Queries read it as they read a table. Nothing else that takes a table takes an event. */
class Event extends Declaration {
  without(...names) {
    return new Source(this, false, names);
  }
  with(...names) {
    return new Source(this, true, names);
  }
}

/** An event is declared as a table whose key has no name. */
export const event = taking(
  1,
  "event",
  (fields) => new Event({ table: [{ name: "", kind: "key" }, ...fieldsOf(fields)] }),
);

function numberOf(table) {
  need(table instanceof Table, "expected a table here");
  return table.number;
}

function namesOf(names, example) {
  const areNames = names.length > 0 && names.every((name) => typeof name === "string" && name !== "");
  need(areNames, `expected one or more names, as in ${example}`);
  return names;
}

function rolesFor(spec, roles) {
  need(
    !spec.roles,
    '.requires() may be used once: give it every role that is enough, as in .requires("gm", "admin")',
  );
  return namesOf(roles, '.requires("gm")');
}

const UNGUARDED =
  ".requires() returns a guarded copy, and only the unguarded one is exported: write `export const name = call(...).requires(...)`";

class Call extends Declaration {
  addressedTo(key) {
    needStrictly(
      typeof key === "string",
      '.addressedTo() takes the name of a parameter, as in .addressedTo("who")',
    );
    needOnce(this.spec.call.key, ".addressedTo");
    const copy = new Call({ call: { ...this.spec.call, key } }, this.run);
    return copied(declared.copies, ".addressedTo", this, Object.assign(copy, { original: this }));
  }
  requires(...roles) {
    const call = { ...this.spec.call, roles: rolesFor(this.spec.call, roles) };
    const copy = copied(declared.copies, ".requires", this, new Call({ call }, this.run));
    return expectExport(copy, UNGUARDED, this);
  }
}

class Query extends Declaration {
  requires(...roles) {
    const query = { ...this.spec.query, roles: rolesFor(this.spec.query, roles) };
    const copy = Object.assign(new Query({ query }), { copiedFrom: this });
    return expectExport(copy, UNGUARDED.replace("call(", "query("), this);
  }
}

/** A copy of a table, handler or request, to which its method `name` has added a part. */
function amended(original, name, parts) {
  const copy = new original.constructor(original.spec, original.run);
  return copied(
    declared.copies,
    name,
    original,
    Object.assign(copy, { ...original, number: copy.number }, parts),
  );
}

class Handler extends Declaration {
  returned(undo) {
    needOnce(this.undo, ".returned");
    return amended(this, ".returned", { undo: runnable(undo) });
  }
  ordered() {
    return amended(this, ".ordered", { isOrdered: true });
  }
}

class Request extends Declaration {
  returned(undo) {
    needOnce(this.undo, ".returned");
    return amended(this, ".returned", { undo: runnable(undo) });
  }
  replied(onReply) {
    needOnce(this.onReply, ".replied");
    return amended(this, ".replied", { onReply: runnable(onReply) });
  }
}

limitArguments(Table.prototype, ".", { visibleAcross: 1, was: 1 });
limitArguments(Room.prototype, ".", { size: 2 });
limitArguments(Call.prototype, ".", { addressedTo: 1 });
limitArguments(Handler.prototype, ".", { returned: 1, ordered: 0 });
limitArguments(Request.prototype, ".", { returned: 1, replied: 1 });

/** Rows are stored under these keys, so the result for a text must never change. */
export const keyOf = taking(1, "keyOf", (text) => {
  need(typeof text === "string", "keyOf takes a string");
  let [high, low] = [0x811c9dc5, 0x9e3779b9];
  // A closure that assigned to these would count as state, and a game could not call this while it loads.
  for (let index = 0; index < text.length + 4; index++) {
    const unit = index < text.length ? text.charCodeAt(index) : text.length;
    high = Math.imul(high ^ unit, 0x01000193) + (low >>> 13);
    low = Math.imul(low ^ high, 0x2c1b3c6d) ^ (high >>> 15);
  }
  return (high >>> 12) * 2 ** 32 + (low >>> 0);
});

export const table = taking(1, "table", (columns) => new Table({ table: columnsOf(columns) }));
export const room = taking(1, "room", (columns) => new Room({ table: columnsOf(columns) }));
export const shared = taking(1, "shared", (columns) => {
  const fields = columnsOf(columns);
  need(
    fields.every((field) => !field.kind.place),
    "a shared table is in no zone, so it has no t.position() or t.owner(): use t.point() or t.key()",
  );
  return Object.assign(new Table({ table: fields }), { is_shared: true });
});
export const call = taking(
  3,
  "call",
  (on, params, run) => new Call({ call: { table: numberOf(on), params: paramsOf(params) } }, runnable(run)),
);
export const handler = taking(
  2,
  "handler",
  (params, run) => new Handler({ handler: paramsOf(params) }, runnable(run)),
);
export const request = taking(2, "request", (params, run) =>
  Object.assign(new Request({ request: paramsOf(params) }, runnable(run)), { isRequest: true }),
);
const unexported = (what) =>
  `this ${what} would never run, because the game's entry file does not export it: write \`export const name = ...\``;
const hook = (name, kind, needsExport) =>
  taking(2, name, (on, run) => {
    const declaration = new Declaration({ [kind]: numberOf(on) }, runnable(run));
    return needsExport ? expectExport(declaration, unexported(`${name} hook`)) : declaration;
  });
export const onConnect = hook("onConnect", "connect", isStrict);
export const onDisconnect = hook("onDisconnect", "disconnect", isStrict);
export const onAdmit = hook("onAdmit", "admit", true);
export const onEvict = hook("onEvict", "evict", true);
export const claims = (...names) => new Declaration({ claims: namesOf(names, 'claims("name")') });

function interval(ms) {
  need(
    Number.isInteger(ms) && ms >= 1 && ms <= 365 * 86400000,
    "a tick's interval is a whole number of milliseconds, from 1 to a year",
  );
  return ms;
}

/** A tick, start hook or migration. A publish knows it by its text too, under whatever name it is exported. */
const unasked = (spec, run, what) =>
  expectExport(Object.assign(new Declaration(spec, runnable(run)), { text: String(run) }), unexported(what));

const tick = (schedule, run) =>
  unasked({ tick: schedule }, run, schedule === "start" ? "start hook" : "tick");
export const onZoneStart = taking(1, "onZoneStart", (run) => tick("start", run));
export const everyZone = taking(2, "everyZone", (ms, run) => tick({ zone: interval(ms) }, run));
export const everyRow = taking(3, "everyRow", (on, ms, run) =>
  tick({ row: [numberOf(on), interval(ms)] }, run),
);

export const migrate = taking(3, "migrate", (on, run, { keeps = [], ...others } = {}) => {
  need(
    Array.isArray(keeps) && keeps.every((name) => typeof name === "string") && !Object.keys(others).length,
    'the one option of migrate() lists columns, as in { keeps: ["guild"] }',
  );
  return unasked({ migration: { table: numberOf(on), keeps } }, run, "migration");
});

class Operand {
  constructor(spec) {
    this.spec = spec;
  }
  [Symbol.toPrimitive]() {
    need(
      false,
      "a query is declared once, before its arguments are known: pass them on, and compute nothing from them",
    );
  }
}

function operand(value) {
  need(
    !(value instanceof Operand && value.spec.column),
    "only .ownedBy(), .keys(), .of(table, key), filters and q.row() take a column of q.row(): " +
      "give the others an argument or a constant",
  );
  return value instanceof Operand ? value.spec : { constant: value ?? null };
}

/** An operand that may also be a column of `q.row()`: one that holds a key or, if `takesList`, a list of them. */
function keyOperand(value, takesList = false) {
  if (!(value instanceof Operand && value.spec.column)) return operand(value);
  need(
    value.holds === "key" || (takesList && value.holds.list === "key"),
    `\`${value.spec.column[2]}\` cannot aim this query: declare it as t.key(), or for .keys() as t.list(t.key())`,
  );
  return value.spec;
}

/** One test of a column. Its value may also be null, or any column of `q.row()`. */
function filterOf(column, test, value) {
  need(
    ["==", "!=", "<", "<=", ">", ">=", "in"].includes(test),
    "a filter's test is one of == != < <= > >= in",
  );
  return {
    column,
    test,
    value: value === null ? "null" : value instanceof Operand ? value.spec : operand(value),
  };
}

/** Checks that clients can sort one of a select's tables by a column. */
function needOrder({ fields, shown, names }, column) {
  const index = fields.findIndex(({ name }) => name === column);
  need(index >= 0, `.orderBy() needs a column that each of its tables has, and one has no \`${column}\``);
  const { kind } = fields[index];
  need(
    kind.int || ["float", "key", "string"].includes(kind),
    `\`${column}\` has no order: order by a number, a key or a string`,
  );
  need(
    index === 0 || names.includes(column) === shown,
    `clients sort by \`${column}\`, so this query must show it`,
  );
}

class Select {
  constructor(spec) {
    this.spec = spec;
  }
  only(tables) {
    needOnce(this.spec.only, ".only");
    return refined(this, ".only", { only: operand(tables) });
  }
  where(column, test, value) {
    return refined(this, ".where", { filters: [...this.spec.filters, [filterOf(column, test, value)]] });
  }
  whereAny(...alternatives) {
    need(
      alternatives.length > 0 && alternatives.every((it) => Array.isArray(it) && it.length === 3),
      '.whereAny() takes one or more filters, each as a list such as ["hidden", "==", false]',
    );
    const clause = alternatives.map((it) => filterOf(...it));
    return refined(this, ".whereAny", { filters: [...this.spec.filters, clause] });
  }
  within(radius) {
    const around = (centre) => scoped(this, ".of", { within: { centre, radius: operand(radius) } });
    const of = (on, key) => {
      needStrictly(
        on instanceof Table || key === undefined,
        ".of() needs a point alone, or a table and a key",
      );
      return around(on instanceof Table ? { row: [on.number, keyOperand(key)] } : { point: operand(on) });
    };
    return { of: taking(2, ".of", of) };
  }
  nearest(count) {
    need(this.spec.scope?.within, ".nearest() follows .within(radius).of(...)");
    need(!this.spec.order?.limit, "a select takes .nearest() or .limit(), not both");
    needOnce(this.spec.scope.within.nearest, ".nearest");
    return refined(this, ".nearest", {
      scope: { within: { ...this.spec.scope.within, nearest: operand(count) } },
    });
  }
  orderBy(column, direction = "asc") {
    need(!this.spec.order, "a select has one .orderBy(), and rows with equal values are ordered by key");
    need(["asc", "desc"].includes(direction), 'the direction of .orderBy() is "asc" or "desc"');
    this.spec.sources.forEach((source) => needOrder(source, column));
    return refined(this, ".orderBy", { order: { column, descending: direction === "desc" } });
  }
  after(...cursor) {
    need(this.spec.order, ".after() follows .orderBy(column), which says which rows come later");
    need(this.spec.sources.length === 1, "a cursor names no table, so .after() needs a select of one table");
    const isByKey = this.spec.sources[0].fields[0].name === this.spec.order.column;
    need(
      cursor.length === (isByKey ? 1 : 2),
      isByKey
        ? ".after() takes just a key where the order is by key"
        : ".after() takes the last row's value and its key, so that it can page through equal values",
    );
    needOnce(this.spec.order.after, ".after");
    const after = [cursor[0], cursor.at(-1)].map((it) => (it === null ? "null" : operand(it)));
    return refined(this, ".after", { order: { ...this.spec.order, after } });
  }
  limit(count) {
    need(this.spec.order, ".limit() follows .orderBy(column), which says which rows come first");
    need(!this.spec.scope?.within?.nearest, "a select takes .nearest() or .limit(), not both");
    need(
      count == null || count instanceof Operand || (Number.isSafeInteger(count) && count >= 1),
      ".limit() takes a whole number, at least 1",
    );
    needOnce(this.spec.order.limit, ".limit");
    return refined(this, ".limit", { order: { ...this.spec.order, limit: operand(count) } });
  }
  inside(min, max) {
    return scoped(this, ".inside", { inside: [operand(min), operand(max)] });
  }
  keys(keys) {
    return scoped(this, ".keys", { keys: keyOperand(keys, true) });
  }
  all() {
    return scoped(this, ".all", "all");
  }
  ownedBy(owner, key) {
    return scoped(this, ".ownedBy", { owned: [numberOf(owner), keyOperand(key)] });
  }
}

limitArguments(Select.prototype, ".", { only: 1, where: 3, orderBy: 2, after: 2, limit: 1, nearest: 1 });
limitArguments(Select.prototype, ".", { within: 1, inside: 2, keys: 1, all: 0, ownedBy: 2 });

/** A copy of a select, to which its method `name` has added `parts`. */
function refined(select, name, parts) {
  return copied(declared.selects, name, select, new Select({ ...select.spec, ...parts }));
}

function scoped(select, name, scope) {
  need(!select.spec.scope, "a select takes only one of .within(), .inside(), .keys() and .ownedBy()");
  return refined(select, name, { scope });
}

const builder = {
  caller: new Operand("caller"),
  from(...tables) {
    const sources = tables.map((on) =>
      on instanceof Source
        ? on
        : {
            table: on instanceof Event ? on.number : numberOf(on),
            fields: on.spec.table,
            shown: false,
            names: [],
          },
    );
    for (const on of sources) {
      choices?.unused.delete(on);
      choices?.read.add(on.table);
    }
    return new Select({ sources, filters: [] });
  },
  row(on, key) {
    const row = [numberOf(on), keyOperand(key)];
    const column = ({ name, kind }) => [
      name,
      Object.assign(new Operand({ column: [...row, name] }), { holds: kind }),
    ];
    return Object.fromEntries(on.spec.table.slice(1).map(column));
  },
};

limitArguments(builder, "q.", { row: 2 });

export const query = taking(2, "query", (types, build) => {
  const params = paramsOf(types);
  const args = Object.fromEntries(params.map(({ name }, param) => [name, new Operand({ param })]));
  const selectsFor = (q, args) => {
    const selects = [runnable(build)(q, args)].flat();
    const specs = selects.map((select) => {
      need(
        select?.spec?.scope,
        "a query returns q.from(...) with .within(...).of(...), .inside(), .keys(), .ownedBy() or .all()",
      );
      return select.spec;
    });
    // Only the probe judges these, since its own errors say more.
    needCopiesUsed(declared.selects, globalThis.__zonedb_probe ? selects : []);
    return specs;
  };
  globalThis.__zonedb_probe?.(selectsFor, builder, params, args); // See `probe.js`.
  return new Query({ query: { params, selects: selectsFor(builder, args) } });
});

/** For the runtime: what a game exports, in the order declared. */
export function __describe(exports) {
  const found = Object.entries(exports).filter(([, value]) => value instanceof Declaration);
  found.sort(([, a], [, b]) => a.number - b.number);
  const exported = new Set(found.flatMap(([, value]) => [value, value.original]));
  for (const { declaration, insteadOf, error } of declared.expected.splice(0)) {
    if (!exported.has(declaration) && (!insteadOf || exported.has(insteadOf))) throw error;
  }
  needCopiesUsed(
    declared.copies,
    found.map(([, value]) => value),
  );
  if (census) {
    needAllExported(found.map(([, value]) => value));
    needNoClash(exports);
  }
  for (const [source, error] of choices?.unused ?? []) if (choices.read.has(source.table)) throw error;
  const columns = new Set(declared.columns.splice(0));
  for (const { type, error } of declared.indexedParams.splice(0)) if (!columns.has(type)) throw error;
  // A struct or an enum that is exported takes the export's name, wherever it is used.
  const typeNames = new Map();
  for (const [name, value] of Object.entries(exports)) {
    const compound = value instanceof Type && (value.spec.kind.struct ?? value.spec.kind.enum);
    if (compound) typeNames.set(compound, name);
    if (value instanceof Table) Reflect.set(value, "exportedAs", name);
  }
  const describe = ([name, value]) => {
    const { number, spec, reach, is_shared, former_name, onReply, undo } = value;
    const text = value.text ?? (spec.handler || spec.request ? String(value.run) : undefined);
    const room_size = value instanceof Room ? (value.size_mm ?? { x: 0, y: 0 }) : undefined;
    const parts = [onReply && "replied", undo && "returned"].filter(Boolean);
    return { name, number, spec, reach, is_shared, former_name, parts, room_size, text };
  };
  return JSON.stringify(found.map(describe), (_, value) =>
    typeNames.has(value) ? { ...value, name: typeNames.get(value) } : value,
  );
}
