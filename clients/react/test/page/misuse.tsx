// Takes the hooks to a guest's limits, for clients/typescript/test/react.test.ts, which drives it through `probe`.

import { StrictMode, useState } from "react";
import { flushSync } from "react-dom";
import { createRoot } from "react-dom/client";
import { useQuery } from "zonedb-react";
import { connect } from "./bindings.js";

// Each check opens this page in a tab of its own, and needs a new player.
const db = await connect({ storage: sessionStorage });
const probe = { db, failures: 0, heard: [] as number[] };
Object.assign(window, { probe });

function Top({ count }: { count: number }) {
  const { status } = useQuery(db, "top", { count });
  if (status === "failed") probe.failures++;
  return <li>{`${count} is ${status}`}</li>;
}

function Page() {
  const [counts, setCounts] = useState([1]);
  Object.assign(probe, { show: (counts: number[]) => flushSync(() => setCounts(counts)) });
  const fail = () => {
    throw new Error("a listener's own mistake");
  };
  useQuery(db, "mine", {}, { onEvent: fail });
  useQuery(db, "mine", {}, { onEvent: (_name, { points }) => probe.heard.push(points) });
  return counts.map((count, index) => <Top key={index} count={count} />);
}

createRoot(document.querySelector("main")!).render(
  <StrictMode>
    <Page />
  </StrictMode>,
);
