// The globals that React Native lacks. Each is the platform's own wherever it has one.

const decoder = globalThis.TextDecoder && new TextDecoder("utf-8", { ignoreBOM: true });
const encoder = globalThis.TextEncoder && new TextEncoder();

/** Servers send only well-formed UTF-8. The language's own decoder of that is the one for URIs. */
export function decodeText(bytes: Uint8Array): string {
  if (decoder) return decoder.decode(bytes);
  return decodeURIComponent(
    Array.from(bytes, (byte) => (byte < 16 ? "%0" : "%") + byte.toString(16)).join(""),
  );
}

export function encodeText(text: string): Uint8Array {
  if (encoder) return encoder.encode(text);
  const bytes = encodeURIComponent(text).match(/%..|./g) ?? [];
  return Uint8Array.from(bytes, (byte) =>
    byte.length > 1 ? parseInt(byte.slice(1), 16) : byte.charCodeAt(0),
  );
}

/** A session's id has 53 bits and is not 0. It must differ from its player's other sessions', and should be hard to guess. */
export function newSession(): number {
  const weakly = (salt: number) => ((Math.random() * 2 ** 32) ^ salt) >>> 0;
  const [high, low] = globalThis.crypto?.getRandomValues?.(new Uint32Array(2)) ?? [
    weakly(0),
    weakly(Date.now()),
  ];
  return (high >>> 11) * 2 ** 32 + low || 1;
}

/** A deep copy of plain objects, arrays, maps and bytes. */
export function clone<T>(value: T): T {
  if (typeof structuredClone === "function") return structuredClone(value);
  if (typeof value !== "object" || value === null) return value;
  if (value instanceof Uint8Array) return value.slice() as T;
  if (Array.isArray(value)) return value.map(clone) as T;
  if (value instanceof Map) return new Map(clone([...value])) as T;
  return Object.fromEntries(clone(Object.entries(value))) as T;
}
