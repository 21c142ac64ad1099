// React hooks for a zonedb client. Each takes the client first, and gets its types from it.

import { useCallback, useEffect, useMemo, useRef, useState, useSyncExternalStore } from "react";
import type { CallError, Client, Committed, Game, State } from "zonedb-client";
import { copyOfArguments, emptyResult, keyOf, type QueryResult, resultOf, watch } from "./shared-queries.js";

export type { QueryResult } from "./shared-queries.js";

type Queries<G extends Game> = G["queries"];
type Arguments<Args, Rest extends unknown[] = []> = {} extends Args
  ? [args?: Args, ...rest: Rest]
  : [args: Args, ...rest: Rest];

type EventArguments<Events> = { [Name in keyof Events]: [name: Name, event: Events[Name]] }[keyof Events];

export interface QueryOptions<Events> {
  /** While this is false there is no subscription, and the result is loading. */
  enabled?: boolean;
  /** Hears each event that the query matches, once and in order. It may be a new function at every render. */
  onEvent?: (...args: EventArguments<Events>) => void;
  /** Hears that a snapshot has replaced the result, as after a reset or a publish, so events may have been missed. */
  onReplaced?: () => void;
}

/**
 * A live query. The component renders again after each frame that changes the result. Arguments are compared by
 * value, and components that use the same query with the same arguments share one subscription.
 */
export function useQuery<G extends Game, Name extends keyof Queries<G> & string>(
  db: Client<G>,
  name: Name,
  ...[args, options]: Arguments<
    Queries<G>[Name]["args"],
    [options?: QueryOptions<Queries<G>[Name]["events"]>]
  >
): QueryResult<Queries<G>[Name]["tables"]> {
  const [client, enabled] = [db as unknown as Client, options?.enabled ?? true];
  const fixedArgs = copyOfArguments(client, name, args);
  const key = keyOf(name, fixedArgs);
  const loading = useMemo(() => emptyResult(client, name), [client, name]);
  const latest = useRef<QueryOptions<any> | undefined>(undefined);
  useEffect(() => void (latest.current = options as typeof latest.current));
  const onEvent = (name: any, event: any) => latest.current?.onEvent?.(name, event);
  const onReplaced = () => latest.current?.onReplaced?.();
  const subscribe = useCallback(
    (onChange: () => void) =>
      enabled ? watch(client, name, fixedArgs, { onChange, onEvent, onReplaced }) : () => {},
    [client, key, enabled], // The key stands for the name and the arguments.
  );
  const read = () => (enabled && resultOf(client, key)) || loading;
  return useSyncExternalStore(subscribe, read, () => loading);
}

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
export function useCall<G extends Game, Name extends keyof G["calls"] & string>(
  db: Client<G>,
  name: Name,
): [call: (...args: Arguments<G["calls"][Name]>) => Promise<Committed>, state: CallState] {
  const [state, setState] = useState<CallState>({ pending: false, error: undefined });
  const counts = useRef({ made: 0, answered: 0 }).current;
  const call = useCallback(
    (args?: unknown) => {
      const number = ++counts.made;
      const settle = (error?: CallError) => {
        const [pending, isLatest] = [++counts.answered < counts.made, number === counts.made];
        setState((old) => ({ pending, error: isLatest ? error : old.error }));
      };
      setState({ pending: true, error: undefined });
      const answer = (db as unknown as Client).call(name, args);
      answer.then(() => settle(), settle);
      return answer;
    },
    [db, name, counts],
  );
  return [call, state];
}

/** The state of the client's connection. Results stay on screen, and stay true as of their frontier, in every state. */
export function useConnectionState<G extends Game>(db: Client<G>): State {
  const subscribe = useCallback((onChange: () => void) => db.on("state", onChange), [db]);
  const read = () => db.state;
  return useSyncExternalStore(subscribe, read, read);
}
