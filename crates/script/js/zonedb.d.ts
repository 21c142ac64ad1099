/** What a game's logic imports. Distances are in metres, exact to a millimetre, and times in milliseconds. */
declare module "zonedb" {
  /** A row's name within its table, in the whole world. */
  export type Key = number;
  /** An object that has any other property, such as `z`, is refused as a point. */
  export type Point = { x: number; y: number };
  /** The place of a row that travels with another. */
  export type Owned = { owner: Key };
  /** The same in a column that has owners of several tables. `table` is the owner's, as the game exports it. */
  export type OwnedBy = { owner: Key; table: AnyTable };
  /** A point of the room that has the key `in`. */
  export type InRoom = { in: Key; table: AnyRoom; x: number; y: number };
  /** The same as it is written. `table` may be left out if the column has rooms of only one table. */
  export type IntoRoom = { in: Key; table?: AnyRoom; x: number; y: number };
  /** A place that is in no room, so that `at.in === undefined` tells the two apart. */
  type Outside<T> = T extends OwnedBy ? T & { in?: undefined } : T & { in?: undefined; table?: undefined };

  /**
   * The type of a column or a parameter. `Omittable` says whether it may be left out.
   * It is read as a `T` and written as an `In`. The two differ for a struct, whose fields may be left out too.
   */
  export interface Type<T, Omittable extends boolean = false, In = T> {
    readonly __value: T;
    readonly __input: In;
    readonly __omittable: Omittable;
    /** It may be null, and is if left out. */
    optional(): Type<T | null, true, In | null>;
    /** Its value if left out, and in the rows that are older than the column. */
    default(value: T extends Uint8Array ? Uint8Array | number[] : In): Type<T, true, In>;
    /** Lets `ctx.find` and `ctx.between` look rows up by this column. */
    indexed(): Type<T, Omittable, In>;
    /** Renames a column or a key: it takes over the values of the one that had this name. */
    was(name: string): this;
  }

  /** The type of a row's position. */
  export interface PositionType<T> extends Type<T> {
    /**
     * Rounds each position that is written to so many metres. Clients are then sent a move in fewer bytes.
     *
     * The rounded value is the one that is stored, so logic, queries and clients all see it. Rounding goes to the
     * nearest multiple in the world, and halves go up. After a publish that adds or changes a precision, a row
     * keeps its position until it next moves.
     *
     * A move of up to 31 times the precision costs each watcher 4 bytes, up to 255 times 5 bytes, and up to 4,095
     * times 6 bytes. A longer one costs about 20. A move of under half the precision is lost, so logic that adds up
     * such moves should keep the exact position in a hidden column.
     */
    precision(metres: 0.001 | 0.01 | 0.1 | 1): Omit<PositionType<T>, "precision">;
    /**
     * Lets the row be in a room of one of these tables too. It goes after any `.precision()`.
     *
     * Entering and leaving are ordinary moves, and a place without `in` is in the open world. A publish may add
     * rooms here, and never remove any.
     */
    orIn(...rooms: [AnyRoom, ...AnyRoom[]]): Type<Outside<T> | InRoom, false, Outside<T> | IntoRoom>;
  }

  export const t: {
    /** A table's first field, or a reference to any row. */
    key(): Type<Key>;
    bool(): Type<boolean>;
    /** An integer from `min` to `max`, both included. */
    int(min?: number, max?: number): Type<number>;
    u8(): Type<number>;
    u16(): Type<number>;
    u32(): Type<number>;
    i32(): Type<number>;
    /** Any finite number. */
    float(): Type<number>;
    string(): Type<string>;
    bytes(): Type<Uint8Array>;
    /** A point that is only a value, and places nothing. */
    point(): Type<Point>;
    list<T, In>(item: Type<T, false, In>): Type<T[], false, In[]>;
    /** An object with these fields. Export the type to give it its name in generated bindings. */
    struct<F extends Fields>(fields: F): Type<Values<F>, false, Given<F>>;
    /** One of these names. */
    enum<const Names extends string[]>(...names: Names): Type<Names[number]>;
    /** One of these variants: an object with the variant's name as its `kind`, and that variant's fields. */
    enum<V extends Record<string, Fields>>(
      variants: V,
    ): Type<
      { [K in keyof V]: { kind: K } & Values<V[K]> }[keyof V],
      false,
      { [K in keyof V]: { kind: K } & Given<V[K]> }[keyof V]
    >;
    /** The row lives in the zone of this point. Setting it is all that it takes to cross a border. */
    position(): PositionType<Point>;
    /** The row lives with a row of `table`, and goes wherever that goes. */
    owner(table: AnyTable): Type<Owned>;
    /** The row can pass between owners of these tables, and keeps its key. A publish may add more of them. */
    owner(...tables: [AnyTable, AnyTable, ...AnyTable[]]): Type<OwnedBy>;
    positionOrOwner(table: AnyTable): PositionType<Point | Owned>;
    positionOrOwner(...tables: [AnyTable, AnyTable, ...AnyTable[]]): PositionType<Point | OwnedBy>;
  };

  export type Fields = Record<
    string,
    { readonly __value: unknown; readonly __input: unknown; readonly __omittable: boolean }
  >;
  /** The values of a type, as in `Infer<typeof Stats>`. */
  export type Infer<T extends Fields[string]> = T["__value"];
  type Inputs<F extends Fields> = { [K in keyof F]: F[K]["__input"] };
  export type Values<F extends Fields> = { [K in keyof F]: F[K]["__value"] };
  type Needed<F extends Fields> = { [K in keyof F]: F[K]["__omittable"] extends true ? never : K }[keyof F];
  export type Given<F extends Fields> = Partial<Inputs<F>> & Pick<Inputs<F>, Needed<F>>;

  /** A table, or some of its columns. */
  export interface Source {
    readonly __source: true;
  }
  export interface AnyTable extends Source {
    readonly __fields: Fields;
  }
  export interface Table<F extends Fields> extends AnyTable {
    readonly __fields: F;
    /** Lets `ctx.nearby` in a neighbouring zone find the rows that are at most this far from that zone. */
    visibleAcross(metres: number): Table<F>;
    /** Renames the table: it takes over the rows of the one that had this name. */
    was(name: string): Table<F>;
    /** For a query: hides these columns from clients. */
    without(...columns: (keyof F)[]): Source;
    /** For a query: shows clients the key and only these columns. */
    with(...columns: (keyof F)[]): Source;
  }
  /** A table whose rows are rooms. */
  export interface Room<F extends Fields> extends Omit<Table<F>, "visibleAcross" | "was"> {
    readonly __room: true;
    /** Renames the table: it takes over the rows of the one that had this name. */
    was(name: string): Room<F>;
  }
  export interface AnyRoom extends AnyTable {
    readonly __room: true;
  }
  /** Something that happens. Queries show it to those who watch its place, and no table stores it. */
  export interface Event<F extends Fields> extends Source {
    readonly __event: F;
    /** For a query: hides these fields from clients. */
    without(...fields: (keyof F)[]): Source;
    /** For a query: shows clients only these fields. */
    with(...fields: (keyof F)[]): Source;
  }
  /** One of the fields is a position or an owner, and decides who hears it. Export it: that gives it its name. */
  export function event<F extends Fields>(fields: F): Event<F>;
  export type Row<T extends AnyTable> = Values<T["__fields"]>;

  /** A rectangle, from `min` up to, and not including, `max`. */
  export interface Bounds {
    readonly min: Point;
    readonly max: Point;
    readonly centre: Point;
  }

  /**
   * Part of a search's rows. A step that must complete gives a limit, so that others' rows cannot swamp it.
   *
   * Only the rows that a search returns cost steps. `all`, `ownedBy` and `find` also take time only for those, but
   * `within`, `nearby` and `between` first sort all that their circle or range holds.
   */
  export interface Page {
    /** The most rows to return. */
    limit?: number;
    /** Only rows with greater keys are returned. Give the last key of one page to get the next. */
    after?: Key | null;
  }

  /** One transaction, in one zone. It reaches that zone's rows, and any other by a message. */
  export interface Context {
    /** The player whose call this is, or led to this. It is null if there is none, as in a timer. */
    readonly caller: Key;
    /** The key of the row that this call, message, timer or hook is addressed to. In `everyZone` and `onZoneStart`, no row has it. */
    readonly key: Key;
    /** For a message, the key of the row whose transaction sent it. */
    readonly sender: Key | null;
    /** Milliseconds since 1970, the same throughout the transaction. `Date.now()` gives it too. */
    readonly now: number;
    /** From 0 up to 1. `Math.random()` gives it too. */
    random(): number;
    /**
     * A key that can be chosen, drawn from 2^52 of them. Its home is any zone, while a key that `insert` generates
     * has its home in the zone that made it. To create the row, `ask` a request of that key.
     */
    randomKey(): Key;
    /** The zone that this transaction runs in, with its column and row in the world's grid. */
    readonly zone: Bounds & { readonly column: number; readonly row: number };
    /** The whole world. No row may have a position outside it. */
    readonly world: Bounds;

    /** A copy of the row, if it is in this zone. */
    get<T extends AnyTable>(table: T, key: Key): Row<T> | undefined;
    /** All this zone's rows of a table, in the order of their keys. */
    all<T extends AnyTable>(table: T, page?: Page): Row<T>[];
    /** The rows of a table that are in one room of this zone, in the order of their keys. */
    inRoom<T extends AnyTable>(table: T, room: AnyRoom, key: Key, page?: Page): Row<T>[];
    /**
     * This zone's rows at most `radius` from `centre`. A centre in a room finds only that room's rows, and any other
     * centre finds none of them. The same holds for `nearby`.
     */
    within<T extends AnyTable>(table: T, centre: Point | IntoRoom, radius: number, page?: Page): Row<T>[];
    /**
     * The rows at most `radius` from `centre`, nearest first, in this zone and over its borders. The table must be
     * `.visibleAcross()` that far. A row of another zone is a slightly older copy, and can be changed only by a
     * message.
     *
     * A row that is crossing the border is seen where it is going. Only rows with a position are found, and none that
     * is further from this zone than the declared distance, even if the centre is outside the zone.
     */
    nearby<T extends AnyTable>(
      table: T,
      centre: Point | IntoRoom,
      radius: number,
      page?: { limit?: number },
    ): Row<T>[];
    /** Give `{ owner, table }` if the table has owners of several tables. */
    ownedBy<T extends AnyTable>(table: T, owner: Key | OwnedBy, page?: Page): Row<T>[];
    /** This zone's rows with that value in an `.indexed()` column. */
    find<T extends AnyTable, C extends keyof Row<T>>(
      table: T,
      column: C,
      value: Row<T>[C],
      page?: Page,
    ): Row<T>[];
    /**
     * This zone's rows whose `.indexed()` column is from `min` to `max`, both included. Strings are ordered as `<`
     * orders them, and an enum's variants as they are declared.
     */
    between<T extends AnyTable, C extends keyof Row<T>>(
      table: T,
      column: C,
      min: Row<T>[C],
      max: Row<T>[C],
      page?: Page,
    ): Row<T>[];

    /**
     * Leave the key out to have a new one made. Give one only in a call or hook addressed to that key.
     *
     * A run that is addressed to a key may also delete its row and insert it again, as for a respawn, wherever the
     * row is. Any run may do that to a row of its zone whose key the zone made. Clients see one update, and the row's
     * timers and owned rows are deleted.
     *
     * A run on a row that does not exist may create rows of other tables under the same key, so `onConnect` can make
     * a player together with its profile. Once the row has moved, such an insert is rejected. Use a call on the other
     * table then, or an owned row with a new key.
     *
     * Rows, changes and arguments must be plain objects. A `Map`, an array or an inherited field rejects the run.
     */
    insert<T extends AnyTable>(
      table: T,
      row: Partial<Inputs<T["__fields"]>> & Omit<Given<T["__fields"]>, "id">,
    ): Key;
    /** Changes the columns given, and leaves the others. */
    update<T extends AnyTable>(table: T, key: Key, changes: Partial<Inputs<T["__fields"]>>): void;
    /** The rows that it owns, and its timers, go too. */
    delete(table: AnyTable, key: Key): void;
    /** Sends an event to those who watch its place, in whichever zone that is. */
    emit<F extends Fields>(event: Event<F>, fields: Given<F>): void;

    /** Runs `handler` on that row, once, wherever it is, in a later transaction. */
    send<F extends Fields>(table: AnyTable, key: Key, handler: Handler<F>, args?: Given<F>): void;
    /**
     * Runs `request` on that row, once, wherever it is, and then its `.replied()` or `.returned()` on this run's row.
     * Whoever waits for this run's result gets the result of that instead. A run may ask once.
     */
    ask<F extends Fields, R>(table: AnyTable, key: Key, request: Request<F, R>, args?: Given<F>): void;
    /**
     * Runs `handler` on a row of this zone later, wherever it is by then. Setting it again replaces it. A delay below
     * zero counts as none. If the handler throws, it is tried again until it returns or calls `ctx.reject`.
     */
    setTimer<F extends Fields>(
      table: AnyTable,
      key: Key,
      handler: Handler<F>,
      delayMs: number,
      args?: Given<F>,
    ): void;
    /**
     * The same, for a timer that fires after every interval until it is cancelled, even if its handler throws.
     *
     * The timer skips the times that pass while it is late. If the clock is set back, so that for a whole interval
     * the timer is due over an interval and a second ahead, it returns to the times that it has skipped. It fires for
     * no time twice, and for none before its first.
     *
     * A run that waits at a limit is also tried at each of the timer's times.
     */
    setInterval<F extends Fields>(
      table: AnyTable,
      key: Key,
      handler: Handler<F>,
      intervalMs: number,
      args?: Given<F>,
    ): void;
    /** The row must be in this zone, or the transaction fails. To reach any other, send it a message. */
    cancelTimer<F extends Fields, R>(table: AnyTable, key: Key, handler: Handler<F> | Request<F, R>): void;

    /** The roles in the caller's JWT. A guest has none. Only calls, `onAdmit` and `onConnect` know them. */
    readonly roles: string[];
    hasRole(role: string): boolean;
    /**
     * A claim of the caller's JWT that the game declares with `claims`, or undefined if the JWT lacks it.
     *
     * The standard ones, such as `sub`, `aud` and `exp`, are claims too.
     */
    claim<T = unknown>(name: string): T | undefined;
    /**
     * Once this transaction has committed, ends every connection of the player whose row it is addressed to, and
     * tells the clients why. The game needs an `onAdmit` hook on that table, which can keep the player out.
     *
     * The kicked sessions cannot resume for ten seconds. If the player had over 16 sessions, its new sessions wait
     * for that long too. Calls that were already on their way may still run. `onDisconnect` follows as usual: a
     * connection that `onAdmit` refuses does not count as a return, though one that gets no verdict does.
     */
    kick(reason: string): void;

    /** Ends the transaction, undoes it, and tells the caller why. It cannot be caught. */
    reject(reason: string): never;
    /**
     * Writes to the node's log, as `console.log` does.
     *
     * Line breaks and other control characters are escaped there.
     */
    log(...words: unknown[]): void;
  }

  type Plain = boolean | number | string | Uint8Array | Point | null;

  export interface Call<F extends Fields> {
    /** Runs the call where the row with this argument's key is, rather than the caller's. */
    addressedTo(param: keyof F): Call<F>;
    /** Refuses every caller whose JWT has none of these roles. */
    requires(...roles: [string, ...string[]]): Call<F>;
  }
  export interface Query {
    /** Refuses every subscriber whose JWT has none of these roles, also when it resumes. */
    requires(...roles: [string, ...string[]]): Query;
  }
  export interface Handler<F extends Fields> {
    /** Runs on the sender's row if the message is rejected, or its row does not exist. */
    returned(undo: (ctx: Context, args: Values<F>, reason: string) => void): Handler<F>;
    /**
     * One row takes the messages of all ordered handlers from another row in the order that they were sent.
     *
     * A message that is returned counts as taken. Messages do not wait for each other's acknowledgements, but each
     * costs up to two more small transactions. Plain messages can overtake each other while either row crosses a
     * border, or while one payer's messages are set aside.
     */
    ordered(): Handler<F>;
  }
  export interface Request<F extends Fields, R> {
    /** Runs on the row that asked, with the request's result. Its own result takes the place of that one. */
    replied(run: (ctx: Context, args: Values<F>, reply: R) => Plain | Plain[] | void): Request<F, R>;
    /** Runs on the row that asked, if the request failed. Unless it asks again, the failure is passed on. */
    returned(undo: (ctx: Context, args: Values<F>, reason: string) => void): Request<F, R>;
  }

  /** The first field is the key. At most one is a position or an owner. Export it: that gives it its name. */
  export function table<F extends Fields>(fields: F): Table<F>;
  /**
   * A table whose rows other rows can be in. Each has a plane of its own, from (0, 0) up to its size in metres, and
   * lives whole in its key's home. It has no position or owner. A publish may make it larger, and never smaller.
   *
   * Deleting a room deletes its contents, or runs their `onEvict`, in later transactions. Until that is done, its key
   * cannot be used for a new room.
   */
  export function room<F extends Fields>(fields: F): { size(width: number, height: number): Room<F> };
  /**
   * A table that every zone can read, and none can change. It has no position or owner. Its rows come from a file, by
   * `zonedb share`, or from a `call` on it that `.requires()` a role.
   */
  export function shared<F extends Fields>(fields: F): Table<F>;
  /** What clients may do. It runs as one transaction, in the zone that holds the caller's row of `table`. */
  export function call<F extends Fields>(
    table: AnyTable,
    params: F,
    run: (ctx: Context, args: Values<F>) => Plain | Plain[] | void,
  ): Call<F>;
  /**
   * What messages and timers run. No client can.
   *
   * A handler that is exported under two names still has one timer for each row. A publish may turn a handler into a
   * request: its timers go on firing, and `cancelTimer` still takes it.
   */
  export function handler<F extends Fields>(
    params: F,
    run: (ctx: Context, args: Values<F>) => void,
  ): Handler<F>;
  /** What `ctx.ask` runs. Like a call, it runs where its row is or would be created, and may return a value. */
  export function request<F extends Fields, R extends Plain | Plain[] | void>(
    params: F,
    run: (ctx: Context, args: Values<F>) => R,
  ): Request<F, R>;
  /** A key that depends only on the text. A row with that key stands for the text in the whole world. */
  export function keyOf(text: string): Key;
  /**
   * Runs on the caller's row of `table` when a player comes online, and not when it merely reconnects.
   *
   * A second tab, or a reload within ten seconds, does not run it, even if the game has deleted the row.
   *
   * A publish that brings a game's first `onConnect` or `onDisconnect`, or moves them to another table, runs
   * `onConnect` for all who are connected, unless they are still online in that table. Calls that are made before
   * their gateway hears of that publish do not wait for the hook. Other changes to the hooks run nothing, and hooks
   * that are gone mark nobody offline. So a publish that takes `onDisconnect` from its table must name it, and one that
   * takes only `onConnect` is refused. One that adds `onConnect` to an `onDisconnect` must name the new hook.
   *
   * If the hook exceeds a limit of a run, none of the connection's calls to the player's row runs. A client that had
   * been welcomed stops after its second try, and reports the error. In a game with `onAdmit` the client is not
   * welcomed, and goes on trying.
   */
  export function onConnect(table: AnyTable, run: (ctx: Context) => void): unknown;
  /**
   * Runs on the player's row ten seconds after the last moment at which any server can have served the player.
   *
   * It first waits to hear from every gateway that the player is not back, which normally takes under a second. A
   * gateway that cannot be heard is waited for until it counts as dead. That takes 15 s of silence, or 22 s while a
   * node is silent too, and a running directory unless the gateway was shut down.
   *
   * If the hook throws and the player's row exists, the player stays online, and the hook is tried again later and
   * at each publish. `ctx.reject` ends it.
   */
  export function onDisconnect(table: AnyTable, run: (ctx: Context) => void): unknown;
  /**
   * Runs on each row of `table` that is in a room which does not exist, because the room has been deleted or was never
   * made. Without this hook such a row is deleted, so a table of players must have one.
   *
   * It must move the row out of that room, or delete it. If it does neither, or throws, or calls `ctx.reject`, it takes
   * no effect and is tried again. `ctx.caller` is null.
   */
  export function onEvict(table: AnyTable, run: (ctx: Context) => void): unknown;
  /**
   * Runs on the caller's row of `table` for every connection and every resume, before anything else. It may only
   * read. `ctx.reject` refuses the connection, and so does an exception. It may not return a value.
   *
   * It also runs for every move between gateways, and may run more than once for one connection. If the player's zone
   * does not answer a new connection within 1.5 s, the client is sent to another gateway, and in the end reconnects.
   * It runs again for all who are connected, at every publish and every few seconds.
   */
  export function onAdmit(table: AnyTable, run: (ctx: Context) => void): unknown;
  /** The claims of players' JWTs that `ctx.claim` may read. Export it under any name. */
  export function claims(...names: [string, ...string[]]): unknown;
  /**
   * Runs once in the life of each zone, before its other logic. If it fails, it is tried again.
   *
   * Hooks run in the order declared. One that fails is tried every 5 s and at each publish. The later hooks wait for
   * it, and the zone's other logic does not. A zone knows a hook by its exported name.
   */
  export function onZoneStart(run: (ctx: Context) => void): unknown;
  /**
   * Runs in every zone once in each interval, as one transaction. `elapsedMs` is the time since the last turn,
   * which is the interval unless runs have failed or were skipped, as in an outage.
   *
   * After a publish or a failover, a tick runs at once for the current period, unless that period's run has taken
   * effect. A zone knows a tick by its exported name, so a new name ends the wait of a tick that has run by a clock
   * that was ahead.
   *
   * A message that this or a start hook sends returns to its zone, where `.returned` runs with the same `ctx.key`.
   *
   * A run is late if it begins a whole interval, or a second, after it was due. A function that fails or is late is
   * logged at once, and then every 5 s with its counts. Each of its first eight different errors is logged at once
   * too. `zonedb status` lists it until it has had no trouble for 30 s and one interval.
   */
  export function everyZone(intervalMs: number, run: (ctx: Context, elapsedMs: number) => void): unknown;
  /**
   * Runs for every row of a table once in each interval. Each run is a transaction, and calls are served between
   * them.
   *
   * A pass takes the rows that are in the zone as it begins. If it goes on into a later period, its remaining runs
   * count for that period, and the next pass leaves those rows out. Each row's `elapsedMs` counts from its own
   * previous turn, in whichever zone that was.
   */
  export function everyRow<T extends AnyTable>(
    table: T,
    intervalMs: number,
    run: (ctx: Context, row: Row<T>, elapsedMs: number) => void,
  ): unknown;

  /**
   * Changes each existing row of a table, once. `change` is pure. It is given the row as the game before this one declared it,
   * and returns the columns to set. A world knows a migration by the name under which it is exported.
   */
  export function migrate<T extends AnyTable, Old = Record<string, any>>(
    table: T,
    change: (row: Old) => Partial<Inputs<T["__fields"]>>,
    /** `keeps` lists columns that it never changes. Searches by their indexes then need not wait for it. */
    options?: { keeps?: (keyof Row<T>)[] },
  ): unknown;

  /** Stands for a value that is known only when a client subscribes. Pass it on, without testing or reading it. */
  export interface Argument<T> {
    readonly __argument: T;
  }
  type Operand<T> = T | Argument<T>;
  /** Stands for what a column of one row holds at each moment. Pass it on, without testing or reading it. */
  export interface Column<T> {
    readonly __column: T;
  }

  /**
   * A column, a test and a value. The constant `null` tests for null, with `==` or `!=`. A column of `q.row()` that is
   * null, or whose row is missing, fails every test.
   */
  export type Filter =
    | [column: string, test: "==" | "!=" | "<" | "<=" | ">" | ">=", value: Operand<Plain> | Column<Plain>]
    | [column: string, test: "in", values: Plain[] | Argument<Plain[] | null> | Column<Plain[] | null>];

  export interface Select {
    /** Narrows the tables to those named, unless the argument is null. */
    only(tables: Operand<string[] | null>): this;
    /**
     * Holds for every row if the argument is null, and otherwise for none that lacks the column.
     *
     * Only numbers, keys and strings have an order. The column must be of the same kind in all the tables that have
     * it.
     */
    where(...filter: Filter): this;
    /** Holds if any of these does. One whose argument is null is left out, and if all are, it holds for every row. */
    whereAny(...alternatives: [Filter, ...Filter[]]): this;
  }
  export interface Unscoped extends Select {
    within(radius: Operand<number>): {
      of(table: AnyTable, key: Operand<Key> | Column<Key | null>): Around;
      of(point: Operand<Point>): Around;
    };
    /** From `min` up to, and not including, `max`. */
    inside(min: Operand<Point>, max: Operand<Point>): Scoped;
    keys(keys: Operand<Key> | Operand<Key[]> | Column<Key | Key[] | null>): Scoped;
    ownedBy(table: AnyTable, key: Operand<Key> | Column<Key | null>): Scoped;
    /** Every row of shared tables. */
    all(): Scoped;
  }
  export interface Scoped extends Select {
    readonly __scoped: true;
    /** By the key, or a number or string that the query shows. Nulls come last, and equal values go by key. */
    orderBy(column: string, direction?: "asc" | "desc"): Ordered;
  }
  export interface Ordered extends Scoped {
    /** Only the rows that come after the one with this value and this key, unless the key is null. */
    after(value: Operand<number | string | null>, key: Operand<Key | null>): Ordered;
    /** The same where the order is by key. */
    after(key: Operand<Key | null>): Ordered;
    /** Only the first rows of those that pass the filters, unless the argument is null. */
    limit(count: Operand<number | null>): Scoped;
  }
  export interface Around extends Scoped {
    /** Only that many, of those that pass the filters. */
    nearest(count: Operand<number | null>): Scoped;
  }
  export interface QueryBuilder {
    readonly caller: Argument<Key>;
    from(...tables: Source[]): Unscoped;
    /** A row whose columns aim a scope, or give filters their values. The query turns when the column changes. */
    row<T extends AnyTable>(
      table: T,
      key: Operand<Key> | Column<Key | null>,
    ): { readonly [C in Exclude<keyof Row<T>, "id">]: Column<Row<T>[C]> };
  }

  /** What clients may watch. `build` runs once, when the game is published. A list of selects is their union. */
  export function query<F extends Fields>(
    params: F,
    build: (q: QueryBuilder, args: { [K in keyof F]: Argument<F[K]["__value"]> }) => Scoped | Scoped[],
  ): Query;
}
