// Members of plain objects under names that a game chose, which may be "constructor" or "__proto__".

/** A member, unless it is only what every object inherits. */
export function memberOf<T>(object: Readonly<Record<string, T>> | undefined, name: string): T | undefined {
  return object && name in Object.prototype && !Object.hasOwn(object, name) ? undefined : object?.[name];
}

export function setMember<T>(object: Record<string, T>, name: string, value: T): T {
  if (name !== "__proto__") return (object[name] = value);
  Object.defineProperty(object, name, { value, writable: true, enumerable: true, configurable: true });
  return value;
}
