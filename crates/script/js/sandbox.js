// Runs before a game is loaded, and returns the function that seals it afterwards.
//
// Once sealed, nothing that outlives a call can change, time and chance come from the host, and
// built-ins that loop without yielding pay for their work in advance. `dates.js` has run before this.

// This is set while a game or a file loads. It is no property of `globalThis`, which gets frozen.
let __zonedb_keep;

(function sandbox(natives) {
  const { random, log, charge, glance, thrown, classOf, allowShadowing, mayMakeFunctions } = natives;
  const { apply, construct, ownKeys, getPrototypeOf, getOwnPropertyDescriptor, defineProperty } = Reflect;
  const { freeze, isFrozen } = Object;
  const TypedArray = getPrototypeOf(Uint8Array);
  const isObject = (value) => Object(value) === value;

  // Refuses what Node would do. Code that caught the error could take a fallback, and so compute something else than in Node.
  function refuse(why) {
    if (natives.areRefusalsFinal) natives.throwForGood(new TypeError(why));
    throw new TypeError(why);
  }

  function wrap(owner, name, before) {
    const original = owner[name];
    if (!original) return;
    owner[name] = function (...args) {
      before(this, args);
      return apply(original, this, args);
    };
    for (const key of ["name", "length"]) defineProperty(owner[name], key, { value: original[key] });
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
          if (frozen.has(collection)) refuse("this collection is read-only");
        });
      }
    }
  }

  function removeWhatEscapesTheChecks() {
    for (const name of ["getBigInt64", "getBigUint64"]) delete DataView.prototype[name];
    // Code that is made from text would escape the checks of `stateless.rs`.
    for (const { prototype, name } of [Function, function* () {}.constructor]) {
      const standIn = function () {
        refuse("a function cannot be made from text: write it in the game's source");
      };
      Object.defineProperties(standIn, { prototype: { value: prototype }, name: { value: name } });
      defineProperty(prototype, "constructor", { value: standIn });
    }
    globalThis.Function = Function.prototype.constructor;
    wrap(RegExp.prototype, "compile", (expression) => {
      if (frozen.has(expression)) refuse("this regular expression is read-only");
    });
  }

  function askTheHost() {
    Math.random = random;
    globalThis.console = { log, info: log, warn: log, error: log, debug: log };
  }

  function meterBuiltIns() {
    // An argument counts only where the built-in walks it. A row may have a column named `length` or `size`.
    const { isArray } = Array;
    const length = (value) => Number(value?.length) || 0;
    const size = (value) => Number(value?.size) || 0;
    const characters = (value) => (typeof value === "string" || value instanceof String ? value.length : 0);
    const spread = (values) => values.reduce((sum, value) => sum + (isArray(value) ? value.length : 1), 0);
    const items = (value) => (value instanceof Set || value instanceof Map ? size(value) : length(value));
    const meter = (owner, names, cost) => {
      for (const name of names.split(" ")) wrap(owner, name, (self, args) => charge(cost(self, args)));
    };
    const walks =
      "copyWithin fill flat includes indexOf join lastIndexOf reverse slice splice toReversed toSpliced with";
    const sorting = (n) => n * Math.log2(n + 1);
    for (const { prototype } of [Array, TypedArray]) {
      meter(prototype, walks + " toLocaleString", (self) => length(self) / 4);
      meter(prototype, "concat", (self, args) => (length(self) + spread(args)) / 4);
      meter(prototype, "set", (_, args) => length(args[0]) / 4);
      meter(prototype, "shift unshift", (self) => length(self) / 64);
      meter(prototype, "sort toSorted", (self) => sorting(length(self)));
    }
    // A search may compare the whole needle at every place.
    const searching = (n, m) => (n * (1 + Math.min(m, n))) / 32;
    meter(String.prototype, "includes indexOf lastIndexOf replace replaceAll split", (self, args) =>
      searching(length(self), characters(args[0])),
    );
    meter(String.prototype, "endsWith startsWith", (_, args) => characters(args[0]) / 32);
    meter(
      String.prototype,
      "isWellFormed localeCompare normalize trim trimEnd trimStart",
      (self) => length(self) / 32,
    );
    meter(
      Set.prototype,
      "difference intersection isDisjointFrom isSubsetOf isSupersetOf symmetricDifference union",
      (self, args) => size(self) + size(args[0]),
    );
    meter(JSON, "parse", (_, args) => characters(args[0]) / 4);
    meter(Array, "from", (_, args) => items(args[0]));
  }

  const frozen = new Set();
  const kept = [];
  let moduleClass;

  // Each constant regular expression that records where it last matched, with where that was after loading.
  const cursors = [];

  // The bytes of each buffer that a package has made while loading, with a copy. They cannot be frozen.
  const buffers = [];
  const BUFFER_BYTES_MAX = 64 * 1024;
  const copyBytes = TypedArray.prototype.set;
  const { toHex } = Uint8Array.prototype;
  const bufferOf = getOwnPropertyDescriptor(TypedArray.prototype, "buffer").get;
  const typedArrayTag = getOwnPropertyDescriptor(TypedArray.prototype, Symbol.toStringTag).get;
  const isResizable = getOwnPropertyDescriptor(ArrayBuffer.prototype, "resizable").get;
  const [Bytes, bufferClass] = [Uint8Array, classOf(new ArrayBuffer(0))];

  function keepBuffer(name, buffer) {
    const bytes = new Bytes(buffer);
    if (buffers.reduce((sum, [other]) => sum + other.length, bytes.length) > BUFFER_BYTES_MAX)
      throw new TypeError(`${name} takes the packages' typed arrays beyond ${BUFFER_BYTES_MAX} bytes in all`);
    buffers.push([bytes, new Bytes(bytes)]);
    freeze(buffer);
  }

  // Objects are told apart by their class in QuickJS, since a game can change their prototypes and tags.
  const argumentsObject = (function () {
    return arguments;
  })();
  const plain = [{}, [], argumentsObject, new Error(), Object(0), Object(""), Object(false)].map(classOf);
  const [mapClass, setClass, regExpClass] = [new Map(), new Set(), /./].map(classOf);
  const [mapEntries, setValues] = [Map.prototype.entries, Set.prototype.values];
  const hasFlag = ["global", "sticky"].map((flag) => getOwnPropertyDescriptor(RegExp.prototype, flag).get);

  // Makes one object unchangeable, and returns what it holds besides its properties.
  function freezeOne(name, value) {
    const kind = classOf(value);
    // Only a module can change its exports, and `stateless.rs` has seen that none does.
    if (kind === moduleClass) return [];
    // Freezing a prototype would otherwise forbid `this.name = ...` in everything that inherits from it.
    if (!isFrozen(value)) allowShadowing(value);
    if (kind === regExpClass && hasFlag.some((get) => apply(get, value, [])) && !isFrozen(value)) {
      Object.seal(value);
      for (const key of ownKeys(value)) {
        const isData = "value" in getOwnPropertyDescriptor(value, key);
        if (isData && key !== "lastIndex") defineProperty(value, key, { writable: false });
      }
      cursors.push([value, value.lastIndex]);
      return [];
    }
    // Packages use typed arrays as tables of constants and as scratch space. A game's own would be its state.
    if (name.includes("node_modules/")) {
      if (kind === bufferClass && !apply(isResizable, value, [])) return (keepBuffer(name, value), []);
      if (apply(typedArrayTag, value, [])) {
        freezeAll(name, apply(bufferOf, value, []));
        Object.preventExtensions(value);
        const isElement = (key) => typeof key === "string" && String(Number(key)) === key;
        // Any other property is listed after the elements.
        if (isElement(ownKeys(value).pop() ?? "0")) return [];
      }
    }
    const entries = kind === mapClass ? mapEntries : kind === setClass ? setValues : undefined;
    const isConstant = entries || kind === regExpClass || plain.includes(kind) || typeof value === "function";
    if (!isConstant) {
      const tag = Object.prototype.toString.call(value).slice(8, -1);
      throw new TypeError(`${name} holds a ${tag}, which could change between calls: keep state in a table`);
    }
    freeze(value);
    return entries ? apply(entries, value, []) : [];
  }

  function freezeAll(name, root) {
    const pending = [root];
    while (pending.length) {
      const value = pending.pop();
      if (!isObject(value) || frozen.has(value)) continue;
      frozen.add(value);
      pending.push(getPrototypeOf(value));
      for (const item of freezeOne(name, value)) pending.push(item);
      for (const key of ownKeys(value)) {
        const property = getOwnPropertyDescriptor(value, key);
        pending.push(property.value, property.get, property.set);
      }
    }
  }

  function freezeKept() {
    for (const [name, read] of kept.splice(0)) {
      let value;
      try {
        value = read();
      } catch {
        continue; // Its declaration never ran.
      }
      freezeAll(name, value, moduleClass);
    }
  }

  removeWhatOutlivesACall();
  if (!mayMakeFunctions) removeWhatEscapesTheChecks();
  askTheHost();
  meterBuiltIns();

  // `stateless.rs` makes every scope that has closures report here.
  globalThis.__zonedb_here = () => {};
  globalThis.__zonedb_home = (object) => {
    if (__zonedb_keep) kept.push(["an object that uses `super`", () => object]);
    return object;
  };
  globalThis.__zonedb_glance = glance;
  globalThis.__zonedb_thrown = thrown;
  const keep = (variables, assigned) => {
    if (assigned) refuse(`\`${assigned}\` would keep its value between calls: keep state in a table`);
    kept.push(...Object.entries(variables));
  };
  __zonedb_keep = keep;
  wrap(
    Function.prototype,
    "bind",
    (target, args) => __zonedb_keep && kept.push(["a bound function", () => [target, args]]),
  );

  // A run cannot load a file for good, so those that a run may require are loaded once all else is frozen. They then
  // cannot change anything, so it does not matter whether or when they are required. See `sources/commonjs.rs`.
  const [deferred, lateStates] = [[], new Map()];
  // The late files that are loading. Each lists those that it has required, and whether they were still loading then.
  const loading = [];
  globalThis.__zonedb_late = {
    refuseUnsought: natives.refuseUnsought,
    throwForGood: natives.throwForGood,
    expect: (name, load) =>
      void (__zonedb_keep && deferred.push({ name, load, from: loading.at(-1), required: [] })),
    require(file, once) {
      if (!__zonedb_keep) return once(lateStates.get(file)?.state ?? {});
      const late = lateStates.getOrInsert(file, { state: {}, required: [] });
      loading.at(-1).required.push([late, loading.includes(late)]);
      loading.push(late);
      try {
        return once(late.state);
      } finally {
        loading.pop();
      }
    },
  };

  // Whether each late file would find the others as complete as it did, if this one were the first to be required.
  function loadsAlike(file, isLoading) {
    isLoading.set(file, true);
    for (const [other, wasLoading] of file.required) {
      if (wasLoading !== (isLoading.get(other) ?? false)) return false;
      if (!isLoading.has(other) && !loadsAlike(other, isLoading)) return false;
    }
    isLoading.set(file, false);
    return true;
  }

  // A late file's functions can be called only once it has loaded, with all that it required meanwhile.
  function loadedWith(file) {
    const isLoading = new Map(file && [[file, false]]);
    for (const [{ required }] of isLoading) for (const [other] of required) isLoading.set(other, false);
    return isLoading;
  }

  function loadDeferredFiles() {
    for (const entry of deferred) {
      const [{ name, load }, loaded] = [entry, lateStates.size];
      loading[0] = entry;
      __zonedb_keep = keep;
      load();
      __zonedb_keep = undefined;
      if (lateStates.size === loaded) continue;
      // A buffer cannot be frozen, so a write to one has not thrown.
      if (buffers.some(([bytes, copy]) => apply(toHex, bytes, []) !== apply(toHex, copy, [])))
        throw new TypeError(
          `${name} is required in a function, so it may not change another file's typed array`,
        );
      freezeKept();
      for (const { state } of lateStates.values()) freezeAll(name, state);
    }
    const hasCycle = lateStates
      .values()
      .some(({ required }) => required.some(([, wasLoading]) => wasLoading));
    const unlike = hasCycle && deferred.find((entry) => !loadsAlike(entry, loadedWith(entry.from)));
    if (unlike)
      throw new TypeError(
        `${unlike.name} is required in a function, and enters a cycle of files at another place than a second such ` +
          "file does: import one of them first",
      );
  }

  // Returns the function to call after each run, if one is needed. That throws if it cannot undo what the run did.
  return function seal(library, exports) {
    __zonedb_keep = undefined;
    const iterators = [
      [].values(),
      ""[Symbol.iterator](),
      new Map().keys(),
      new Set().keys(),
      "".matchAll(/./g),
      [].values().take(1),
      Iterator.from({ next() {} }),
      Iterator.concat(),
    ];
    moduleClass = classOf(library);
    const builtIns = [globalThis, function* () {}, iterators.map(getPrototypeOf), library];
    freezeKept();
    for (const name of Object.keys(exports)) freezeAll(`\`${name}\``, exports[name]);
    freezeAll("a global variable or a built-in", builtIns);
    loadDeferredFiles();

    if (!cursors.length && !buffers.length) return undefined;
    function restore(indexes, contents) {
      for (let at = 0; at < indexes.length; at++) indexes[at][0].lastIndex = indexes[at][1];
      for (let at = 0; at < contents.length; at++) apply(copyBytes, contents[at][0], [contents[at][1]]);
    }
    const rewind = () => restore(cursors, buffers);
    rewind();
    // Rewinds in the midst of a run, and returns the function that gives that run its own state back.
    rewind.suspend = () => {
      const indexes = cursors.map(([pattern]) => [pattern, pattern.lastIndex]);
      const contents = buffers.map(([bytes]) => [bytes, new Bytes(bytes)]);
      restore(cursors, buffers);
      return () => restore(indexes, contents);
    };
    return rewind;
  };
});
