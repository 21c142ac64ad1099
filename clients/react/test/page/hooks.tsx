// Shows what the hooks return, for clients/typescript/test/react.test.ts, which drives it through `probe`.

import { StrictMode, useState } from "react";
import { createRoot } from "react-dom/client";
import { useCall, useConnectionState, useQuery } from "zonedb-react";
import { connect } from "./bindings.js";

const db = await connect();
const probe = { db, mistakes: [] as string[], subscriptions: [] as unknown[], counts: [] as number[] };
Object.assign(window, { probe });

const subscribe = db.subscribe.bind(db) as (name: string, args: any) => any;
db.subscribe = (name: string, args?: any) => {
  const subscription = subscribe(name, args);
  if (name === "top" && args.count) {
    probe.subscriptions.push(subscription);
    probe.counts.push(args.count);
  }
  return subscription;
};

const Show = ({ id, value }: { id: string; value: unknown }) => <pre id={id}>{JSON.stringify(value)}</pre>;

function Top({ id, count }: { id: string; count: number }) {
  const { status, rows } = useQuery(db, "top", { count });
  const mine = useQuery(db, "mine");
  if (status === "ready" && mine.status === "ready" && rows.score[0]?.points !== mine.rows.sheet[0]?.best)
    probe.mistakes.push("two queries were rendered at different frontiers");
  if (rows.score.length > count) probe.mistakes.push("a result was shown for other arguments");
  return <Show id={id} value={{ status, points: rows.score.map((score) => score.points) }} />;
}

function Page() {
  const [count, setCount] = useState(2);
  const [heard, setHeard] = useState<number[]>([]);
  const [add, { pending, error }] = useCall(db, "add");
  useQuery(db, "mine", {}, { onEvent: (_name, { points }) => setHeard((heard) => [...heard, points]) });
  useQuery(db, "top", { count: 99 }, { enabled: false });
  Object.assign(probe, { add, setCount });
  return (
    <>
      <Top id="top" count={count} />
      <Top id="twin" count={count} />
      <Show id="refused" value={useQuery(db, "top", { count: 0 }).status} />
      <Show id="call" value={{ pending, error: error?.message }} />
      <Show id="state" value={useConnectionState(db)} />
      <Show id="heard" value={heard} />
    </>
  );
}

/** Never called: it shows that the compiler refuses mistakes. */
export function Mistakes() {
  // @ts-expect-error The query needs its argument.
  useQuery(db, "top");
  // @ts-expect-error The query has no such table.
  useQuery(db, "mine").rows.score;
  // @ts-expect-error The argument is a number.
  useCall(db, "add")[0]({ points: "many" });
}

createRoot(document.querySelector("main")!).render(
  <StrictMode>
    <Page />
  </StrictMode>,
);
