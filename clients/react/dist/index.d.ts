import type { CallError, Client, Committed, Game, State } from "zonedb-client";
import { type QueryResult } from "./shared-queries.js";
export type { QueryResult } from "./shared-queries.js";
type Queries<G extends Game> = G["queries"];
type Arguments<Args, Rest extends unknown[] = []> = {} extends Args ? [args?: Args, ...rest: Rest] : [args: Args, ...rest: Rest];
type EventArguments<Events> = {
    [Name in keyof Events]: [name: Name, event: Events[Name]];
}[keyof Events];
export interface QueryOptions<Events> {
    /** While this is false there is no subscription, and the result is loading. */
    enabled?: boolean;
    /** Hears each event that the query matches, once and in order. It may be a new function at every render. */
    onEvent?: (...args: EventArguments<Events>) => void;
}
/**
 * A live query. The component renders again after each frame that changes the result. Arguments are compared by
 * value, and components that use the same query with the same arguments share one subscription.
 */
export declare function useQuery<G extends Game, Name extends keyof Queries<G> & string>(db: Client<G>, name: Name, ...[args, options]: Arguments<Queries<G>[Name]["args"], [
    options?: QueryOptions<Queries<G>[Name]["events"]>
]>): QueryResult<Queries<G>[Name]["tables"]>;
export interface CallState {
    /** Whether any call that this hook made has no answer yet. */
    pending: boolean;
    /** Why the latest call did not commit. The next call clears it. */
    error: CallError | undefined;
}
/**
 * A function that makes a call, and the state of the calls that it has made. The function keeps its identity between
 * renders. Its promise rejects as `db.call` does, but may be ignored, since the error is also in the state.
 */
export declare function useCall<G extends Game, Name extends keyof G["calls"] & string>(db: Client<G>, name: Name): [call: (...args: Arguments<G["calls"][Name]>) => Promise<Committed>, state: CallState];
/** The state of the client's connection. Results stay on screen, and stay true as of their frontier, in every state. */
export declare function useConnectionState<G extends Game>(db: Client<G>): State;
