// React hooks for a zonedb client. Each takes the client first, and gets its types from it.
import { useCallback, useEffect, useMemo, useRef, useState, useSyncExternalStore } from "react";
import { emptyResult, keyOf, resultOf, watch } from "./shared-queries.js";
/**
 * A live query. The component renders again after each frame that changes the result. Arguments are compared by
 * value, and components that use the same query with the same arguments share one subscription.
 */
export function useQuery(db, name, ...[args, options]) {
    const [client, enabled] = [db, options?.enabled ?? true];
    const key = keyOf(name, args);
    const loading = useMemo(() => emptyResult(client, name), [client, name]);
    const listener = useRef(undefined);
    useEffect(() => void (listener.current = options?.onEvent));
    const onEvent = (name, event) => listener.current?.(name, event);
    const subscribe = useCallback((onChange) => (enabled ? watch(client, name, args, { onChange, onEvent }) : () => { }), [client, key, enabled]);
    const read = () => (enabled && resultOf(client, key)) || loading;
    return useSyncExternalStore(subscribe, read, () => loading);
}
/**
 * A function that makes a call, and the state of the calls that it has made. The function keeps its identity between
 * renders. Its promise rejects as `db.call` does, but may be ignored, since the error is also in the state.
 */
export function useCall(db, name) {
    const [state, setState] = useState({ pending: false, error: undefined });
    const counts = useRef({ made: 0, answered: 0 }).current;
    const call = useCallback((args) => {
        const number = ++counts.made;
        const settle = (error) => {
            const [pending, isLatest] = [++counts.answered < counts.made, number === counts.made];
            setState((old) => ({ pending, error: isLatest ? error : old.error }));
        };
        setState({ pending: true, error: undefined });
        const answer = db.call(name, args);
        answer.then(() => settle(), settle);
        return answer;
    }, [db, name, counts]);
    return [call, state];
}
/** The state of the client's connection. Results stay on screen, and stay true as of their frontier, in every state. */
export function useConnectionState(db) {
    const subscribe = useCallback((onChange) => db.on("state", onChange), [db]);
    const read = () => db.state;
    return useSyncExternalStore(subscribe, read, read);
}
