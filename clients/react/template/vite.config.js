import { readFileSync } from "node:fs";
import react from "@vitejs/plugin-react";
import { defineConfig } from "vite";

/** `connect()` asks the page's server where to connect. An edge or a gateway answers by itself, and this makes Vite name `zonedb dev`. */
const zonedbDev = {
  name: "zonedb-dev",
  configureServer(server) {
    server.middlewares.use("/zonedb/gateways.json", (_request, response) => {
      const config = readFileSync(new URL("zonedb-data/config.toml", import.meta.url), "utf8");
      response.end(JSON.stringify([config.match(/ws:[^"]+/)[0]]));
    });
  },
};

export default defineConfig({
  root: "page",
  plugins: [react(), zonedbDev],
  build: { outDir: "../dist", emptyOutDir: true },
});
