// Typed listeners. One that throws is reported, and disturbs neither the others nor the client.

export class Emitter<Events extends Record<string, unknown[]>> {
  private readonly listeners: { [Name in keyof Events]?: ((...args: Events[Name]) => void)[] } = {};

  /** Returns the function that removes the listener. */
  on<Name extends keyof Events>(name: Name, listener: (...args: Events[Name]) => void): () => void;
  // TypeScript lets no listener leave out the last arguments of a union of tuples, as those of several tables are.
  on<Name extends keyof Events>(
    name: Name,
    listener: (first: Events[Name][0], second: Events[Name][1]) => void,
  ): () => void;
  on<Name extends keyof Events>(name: Name, listener: (...args: any[]) => void): () => void {
    this.listeners[name] = [...(this.listeners[name] ?? []), listener];
    return () => void (this.listeners[name] = this.listeners[name]?.filter((other) => other !== listener));
  }

  /** @internal */
  emit<Name extends keyof Events>(name: Name, ...args: Events[Name]): void {
    for (const listener of this.listeners[name] ?? []) {
      try {
        listener(...args);
      } catch (error) {
        queueMicrotask(() => {
          throw error;
        });
      }
    }
  }
}
