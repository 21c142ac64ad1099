import { StrictMode } from "react";
import { createRoot } from "react-dom/client";
import { connect } from "./bindings.js";
import { Meadow } from "./Meadow.js";

const root = createRoot(document.querySelector("main")!);

// Each tab is a player, so that you can play against yourself. Without `storage`, a guest outlasts its tab.
connect({ storage: sessionStorage }).then(
  (db) =>
    root.render(
      <StrictMode>
        <Meadow db={db} />
      </StrictMode>,
    ),
  (error) => root.render(<p>Is `zonedb dev` running? {error.message}</p>),
);
