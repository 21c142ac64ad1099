// Runs before a game is loaded, and returns the function that seals it afterwards.
//
// Once sealed, nothing that outlives a call can change, time and chance come from the host, and
// built-ins that loop without yielding pay for their work in advance.

(function sandbox({ now, random, log, charge, glance, thrown }) {
  const { apply, construct, ownKeys, getPrototypeOf, getOwnPropertyDescriptor, defineProperty } = Reflect;
  const { freeze, isFrozen } = Object;
  const TypedArray = getPrototypeOf(Uint8Array);
  const isObject = (value) => Object(value) === value;

  function wrap(owner, name, before) {
    const original = owner[name];
    if (!original) return;
    owner[name] = function (...args) {
      before(this, args);
      return apply(original, this, args);
    };
  }

  function removeWhatOutlivesACall() {
    const globals = [
      "eval",
      "Promise",
      "queueMicrotask",
      "Atomics",
      "SharedArrayBuffer",
      "BigInt",
      "BigInt64Array",
      "BigUint64Array",
      "AsyncDisposableStack",
    ];
    for (const name of globals) delete globalThis[name];
    for (const name of ["stackTraceLimit", "prepareStackTrace"]) delete Error[name];
    delete Array.fromAsync;
    for (const { prototype } of [Map, Set]) {
      for (const name of ["set", "add", "delete", "clear", "getOrInsert", "getOrInsertComputed"]) {
        wrap(prototype, name, (collection) => {
          if (isFrozen(collection)) throw new TypeError("this collection is read-only");
        });
      }
    }
  }

  function askTheHost() {
    const Clock = Date;
    globalThis.Date = Clock.prototype.constructor = function Date(...args) {
      return new.target
        ? construct(Clock, args.length ? args : [now()], new.target)
        : new Clock(now()).toUTCString();
    };
    Object.assign(Date, { prototype: Clock.prototype, now, parse: Clock.parse, UTC: Clock.UTC });
    for (const name of Object.getOwnPropertyNames(Date.prototype)) {
      if (/^.etUTC/.test(name)) Date.prototype[name.replace("UTC", "")] = Date.prototype[name];
    }
    Date.prototype.getTimezoneOffset = () => 0;
    Math.random = random;
    globalThis.console = { log, info: log, warn: log, error: log, debug: log };
  }

  function meterBuiltIns() {
    const size = (value) => Number(value?.length ?? value?.size) || 0;
    const meter = (owner, names, cost) => {
      for (const name of names.split(" "))
        wrap(owner, name, (self, args) => charge(cost(size(self), size(args[0]), args)));
    };
    const walks =
      "concat copyWithin fill flat includes indexOf join lastIndexOf reverse slice splice toReversed toSpliced with";
    for (const { prototype } of [Array, TypedArray]) {
      meter(prototype, walks + " set toLocaleString", (n, m) => (n + m) / 4);
      meter(prototype, "shift unshift", (n) => n / 64);
      meter(prototype, "sort toSorted", (n) => n * Math.log2(n + 1));
    }
    // A search may compare the whole needle at every place.
    meter(
      String.prototype,
      "includes indexOf lastIndexOf replace replaceAll split",
      (n, m) => (n * (1 + Math.min(m, n))) / 32,
    );
    meter(String.prototype, "endsWith startsWith", (n, m) => m / 32);
    meter(String.prototype, "isWellFormed localeCompare normalize trim trimEnd trimStart", (n) => n / 32);
    meter(
      Set.prototype,
      "difference intersection isDisjointFrom isSubsetOf isSupersetOf symmetricDifference union",
      (n, m) => n + m,
    );
    meter(JSON, "parse", (_, m) => m / 4);
    meter(Array, "from", (_, m) => m);
  }

  // Freezing a prototype would otherwise forbid `this.name = ...` in everything that inherits from it.
  function allowOverriding(prototype, names) {
    for (const name of names) {
      const value = prototype[name];
      const set = function (value) {
        Object.defineProperty(this, name, { value, writable: true, enumerable: true, configurable: true });
      };
      defineProperty(prototype, name, { get: () => value, set });
      kept.push(["a built-in", () => value]);
    }
  }

  const frozen = new Set();
  const kept = [];

  function freezeAll(roots, inspect) {
    const pending = [...roots];
    while (pending.length) {
      const value = pending.pop();
      if (!isObject(value) || frozen.has(value)) continue;
      pending.push(getPrototypeOf(value), ...inspect(value));
      frozen.add(freeze(value));
      for (const key of ownKeys(value)) {
        const property = getOwnPropertyDescriptor(value, key);
        pending.push(property.value, property.get, property.set);
      }
    }
  }

  function freezeConstant(name, read) {
    const contents = (value) => {
      if (value instanceof Map || value instanceof Set) return value.entries();
      const kind = Object.prototype.toString.call(value).slice(8, -1);
      if (/^(Object|Array|Arguments|Error|RegExp|(Generator)?Function)$/.test(kind)) return [];
      if (kind === "Generator" && !ownKeys(value).length && isGeneratorPrototype(value)) return [];
      throw new TypeError(`${name} holds a ${kind}, which could change between calls: keep state in a table`);
    };
    let value;
    try {
      value = read();
    } catch {
      return; // Its declaration never ran.
    }
    freezeAll([value], contents);
  }

  const generators = getPrototypeOf(function* () {}).prototype;
  const isGeneratorPrototype = (value) => getPrototypeOf(value) === generators;

  removeWhatOutlivesACall();
  askTheHost();
  meterBuiltIns();
  allowOverriding(Object.prototype, ["constructor", "toString", "valueOf"]);
  allowOverriding(Error.prototype, ["name", "message", "toString"]);

  // `stateless.rs` makes every scope that has closures report here.
  let loading = true;
  globalThis.__zonedb_here = () => {};
  globalThis.__zonedb_glance = glance;
  globalThis.__zonedb_thrown = thrown;
  globalThis.__zonedb_keep = (variables, assigned) => {
    if (assigned)
      throw new TypeError(`\`${assigned}\` would keep its value between calls: keep state in a table`);
    kept.push(...Object.entries(variables));
  };
  wrap(
    Function.prototype,
    "bind",
    (target, args) => loading && kept.push(["a bound function", () => [target, args]]),
  );

  return function seal(library, exports) {
    loading = false;
    globalThis.__zonedb_keep = undefined;
    const iterators = [
      [].values(),
      ""[Symbol.iterator](),
      new Map().keys(),
      new Set().keys(),
      "".matchAll(/./g),
      [].values().take(1),
      Iterator.from({ next() {} }),
    ];
    freezeAll(
      [globalThis, function* () {}, ...iterators.map(getPrototypeOf), ...Object.values(library)],
      () => [],
    );
    for (const [name, read] of kept.splice(0)) freezeConstant(name, read);
    for (const name of Object.keys(exports)) freezeConstant(`\`${name}\``, () => exports[name]);
  };
});
