// The types of rooms. They join `zonedb.d.ts` once a world can have rooms: see `journal/rooms.md`.

declare module "zonedb" {
  /** A table whose rows are rooms. */
  export interface Room<F extends Fields> extends Omit<Table<F>, "visibleAcross" | "was"> {
    readonly __room: true;
    /** Renames the table: it takes over the rows of the one that had this name. */
    was(name: string): Room<F>;
  }
  export interface AnyRoom extends AnyTable {
    readonly __room: true;
  }
  /** A point of the room that has the key `in`. */
  export type InRoom = { in: Key; table: AnyRoom; x: number; y: number };
  /** The same as it is written. `table` may be left out if the column has rooms of only one table. */
  export type IntoRoom = { in: Key; table?: AnyRoom; x: number; y: number };
  /** A place that is in no room, so that `at.in === undefined` tells the two apart. */
  type Outside<T> = T & { in?: undefined; table?: undefined };

  /**
   * A table whose rows other rows can be in. Each has a plane of its own, from (0, 0) up to its size in metres, and
   * lives whole in its key's home. It has no position or owner. A publish may make it larger, and never smaller.
   *
   * Deleting a room deletes its contents, or runs their `onEvict`, in later transactions. Until that is done, its key
   * cannot be used for a new room.
   */
  export function room<F extends Fields>(fields: F): { size(width: number, height: number): Room<F> };

  export interface PositionType<T> {
    /**
     * Lets the row be in a room of one of these tables too. It goes after any `.precision()`.
     *
     * Entering and leaving are ordinary moves, and a place without `in` is in the open world. A publish may add
     * rooms here, and never remove any.
     */
    orIn(...rooms: [AnyRoom, ...AnyRoom[]]): Type<Outside<T> | InRoom, false, Outside<T> | IntoRoom>;
    precision(metres: 0.001 | 0.01 | 0.1 | 1): Omit<PositionType<T>, "precision">;
  }

  export interface Context {
    /** A centre in a room finds only that room's rows, and any other centre finds none of them. */
    within<T extends AnyTable>(table: T, centre: Point | IntoRoom, radius: number, page?: Page): Row<T>[];
    nearby<T extends AnyTable>(
      table: T,
      centre: Point | IntoRoom,
      radius: number,
      page?: { limit?: number },
    ): Row<T>[];
    /** The rows of a table that are in one room of this zone, in the order of their keys. */
    inRoom<T extends AnyTable>(table: T, room: AnyRoom, key: Key, page?: Page): Row<T>[];
  }

  /**
   * Runs on each row of `table` that is in a room which does not exist, because the room has been deleted or was never
   * made. Without this hook such a row is deleted, so a table of players must have one.
   *
   * It must move the row out of that room, or delete it. If it does neither, or throws, or calls `ctx.reject`, it takes
   * no effect and is tried again. `ctx.caller` is null.
   */
  export function onEvict(table: AnyTable, run: (ctx: Context) => void): unknown;
}
