// Runs before the copy of a game that `probe.rs` instruments, and finds the queries that look at their arguments.
//
// A placeholder may be stored, passed and returned. Anything else is noticed in one of three ways: its getters throw,
// the instrumented code passes it to `known`, or a built-in function that would inspect it does so.

{
  const { apply, construct, defineProperty, ownKeys } = Reflect;
  const TypedArray = Object.getPrototypeOf(Uint8Array);
  const LABEL = Symbol("placeholder");

  /** The first misuse. It is kept, because the game could catch it. */
  let misuse;

  function refuse(label) {
    throw (misuse ??= new TypeError(
      `a query is declared once, before its arguments are known, but this depends on the value of ${label}: ` +
        "pass them on, and compute nothing from them. To choose between two results, declare two queries",
    ));
  }

  function known(value) {
    if (typeof value === "object" && value?.[LABEL]) refuse(value[LABEL]);
    return value;
  }

  /** Behaves as `operand` does in `zonedb.js`, and refuses every property that a real argument could have. */
  function placeholder(operand, label) {
    const guarded = Object.create(operand, { [LABEL]: { value: label } });
    const inherited = [String, Number, Array, TypedArray].flatMap(({ prototype }) => ownKeys(prototype));
    const hooks = ["toJSON", Symbol.toPrimitive, Symbol.isConcatSpreadable];
    // These are enumerable, so that spreading it is noticed too.
    const own = ["x", "y", ...Array(64).keys()];
    for (const key of new Set([...inherited, ...hooks, ...own]))
      defineProperty(guarded, key, { get: () => refuse(label), enumerable: own.includes(key) });
    return guarded;
  }

  /** `check` is given the receiver and the arguments before the built-in is, and may replace arguments. */
  function guard(owner, names, check) {
    for (const name of names.split(" ")) {
      const original = owner[name];
      if (!original) continue;
      owner[name] = function (...args) {
        check(this, args);
        return apply(original, this, args);
      };
    }
  }

  const first = (_, args) => known(args[0]);
  const firstTwo = (_, args) => (known(args[0]), known(args[1]));
  const items = (list, args) => {
    known(args[0]);
    if (Array.isArray(list)) list.forEach(known);
  };
  const verdicts = (index) => (_, args) => {
    const test = args[index];
    if (typeof test !== "function") return;
    args[index] = function (...values) {
      return known(apply(test, this, values));
    };
  };

  for (const owner of [Object, Reflect])
    guard(
      owner,
      "keys ownKeys has hasOwn getOwnPropertyNames getOwnPropertyDescriptor getPrototypeOf",
      first,
    );
  guard(Object, "is", firstTwo);
  guard(Array, "isArray", first);
  guard(ArrayBuffer, "isView", first);
  guard(Number, "isFinite isInteger isNaN isSafeInteger", first);
  guard(Map, "groupBy", verdicts(1));
  for (const { prototype } of [Map, Set]) guard(prototype, "add delete get has set", first);
  for (const { prototype } of [Array, TypedArray, Iterator]) {
    guard(prototype, "flat includes indexOf lastIndexOf", items);
    guard(prototype, "every filter find findIndex findLast findLastIndex some", verdicts(0));
  }
  const Flag = Boolean;
  globalThis.Boolean = function Boolean(value) {
    return new.target ? construct(Flag, [known(value)], new.target) : !!known(value);
  };
  Boolean.prototype = Flag.prototype;

  globalThis.__zonedb_known = known;

  /** `selectsFor(q, args)` runs the query's function. */
  globalThis.__zonedb_probe = (selectsFor, builder, params, operands) => {
    const row = (on, key) => {
      const columns = Object.entries(builder.row(on, key));
      const guarded = columns.map(([name, column]) => [name, placeholder(column, `\`${name}\``)]);
      // It stands for a row that may not exist, so a test of it is a misuse too.
      return Object.defineProperty(Object.fromEntries(guarded), LABEL, { value: "q.row()" });
    };
    const q = { ...builder, row, caller: placeholder(builder.caller, "the caller") };
    const args = Object.fromEntries(
      params.map(({ name }) => [name, placeholder(operands[name], `\`${name}\``)]),
    );
    const describe = (args) => {
      try {
        return JSON.stringify(selectsFor(q, args));
      } finally {
        if (misuse) throw misuse;
      }
    };
    const described = describe(args);
    // A default such as `({ limit = 5 }) => ...` tests its value too. It shows when the argument is left out.
    for (const [param, { name, optional }] of params.entries()) {
      const expected = described.replaceAll(JSON.stringify({ param }), '{"constant":null}');
      if (optional && describe({ ...args, [name]: undefined }) !== expected)
        throw new TypeError(
          `the default that this query's function gives \`${name}\` is never used: declare it with .default(...)`,
        );
    }
  };
}
