import { StrictMode } from "react";
import { createRoot } from "react-dom/client";
import { connect } from "./bindings.js";
import { Meadow } from "./Meadow.js";

const root = createRoot(document.querySelector("main")!);

connect().then(
  (db) =>
    root.render(
      <StrictMode>
        <Meadow db={db} />
      </StrictMode>,
    ),
  (error) => root.render(<p>Is `zonedb dev` running? {error.message}</p>),
);
