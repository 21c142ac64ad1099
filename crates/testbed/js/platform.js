// The little of a browser that the TypeScript client needs, on the test's virtual clock, and the event loop.

const natives = globalThis.__natives;

/** The timers that are set, by id. `due` is in microseconds. */
const timers = new Map();
const sockets = new Map();
/** The promises that were rejected and have no handler, each with its reason. */
const rejections = new Map();
let lastId = 0;

function addTimer(run, ms, repeats) {
  const period = Math.max(Math.ceil((ms || 0) * 1000), 1);
  timers.set(++lastId, { run, due: natives.micros() + period, period: repeats ? period : undefined });
  return lastId;
}

class WebSocket {
  constructor() {
    this.id = ++lastId;
    sockets.set(this.id, this);
    addTimer(() => this.onopen?.(), 0);
  }
  send(bytes) {
    natives.send(this.id, bytes);
  }
  close() {
    if (sockets.delete(this.id)) natives.close(this.id);
  }
}

let randomState = 1;

/** A xorshift generator, so that a test runs the same way every time. */
function randomWord() {
  randomState ^= randomState << 13;
  randomState ^= randomState >>> 17;
  randomState ^= randomState << 5;
  return randomState >>> 0;
}

/** A value as text, for a person. */
export function show(value) {
  const plain = (_, it) => {
    if (it instanceof Map) return Object.fromEntries(it);
    return it instanceof Set || it instanceof Uint8Array ? [...it] : it;
  };
  const isData = typeof value === "string" || (typeof value === "object" && !(value instanceof Error));
  return isData ? JSON.stringify(value, plain) : String(value);
}

function structuredClone(value) {
  if (value instanceof Uint8Array) return value.slice();
  if (value instanceof Map) return new Map(structuredClone([...value]));
  if (Array.isArray(value)) return value.map(structuredClone);
  return Object(value) === value ? Object.fromEntries(structuredClone(Object.entries(value))) : value;
}

const log = (...words) =>
  natives.print(words.map((it) => (typeof it === "string" ? it : show(it))).join(" "));

Math.random = () => randomWord() / 2 ** 32;
const globals = {
  WebSocket,
  structuredClone,
  TextEncoder: class {
    encode = natives.encode;
  },
  TextDecoder: class {
    decode = natives.decode;
  },
  console: { log, info: log, warn: log, error: log, debug: log },
  crypto: { getRandomValues: (words) => (words.set(words.map(randomWord)), words) },
  performance: { now: () => natives.micros() / 1000 },
  setTimeout: (run, ms) => addTimer(run, ms, false),
  setInterval: (run, ms) => addTimer(run, ms, true),
  clearTimeout: (id) => void timers.delete(id),
  clearInterval: (id) => void timers.delete(id),
  // As a promise, so that what it throws fails the test.
  queueMicrotask: (run) => void Promise.resolve().then(run),
  __trackRejection: (promise, reason, isHandled) =>
    void (isHandled ? rejections.delete(promise) : rejections.set(promise, reason)),
};
for (const [name, value] of Object.entries(globals))
  Object.defineProperty(globalThis, name, { value, writable: true, configurable: true });

/** Throws the reason of a promise that was rejected with nobody to hear of it, if there is one. */
export function throwUnhandled() {
  for (const reason of rejections.values()) throw reason;
}

/** Delivers one message to a client or fires one timer. Time passes until there is one, or until `limit` µs. */
export function turn(limit) {
  const message = natives.receive();
  if (message) return sockets.get(message[0])?.onmessage({ data: message[1].buffer });
  let [firstId, first] = [];
  for (const [id, timer] of timers) if (!(first?.due <= timer.due)) [firstId, first] = [id, timer];
  if (!(first?.due <= natives.micros())) return natives.runUntil(Math.min(first?.due ?? limit, limit));
  if (first.period) first.due += first.period;
  else timers.delete(firstId);
  first.run();
}
