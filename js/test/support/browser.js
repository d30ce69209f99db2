import { existsSync, readFileSync } from "node:fs";
import { delimiter, join } from "node:path";
import { gzipSync } from "node:zlib";
import { chromium } from "playwright-core";
import { PACKAGE } from "./files.js";
import { serve } from "./server.js";

const onPath = (name) => process.env.PATH.split(delimiter).map((folder) => join(folder, name));
const executablePath = process.env.CHROMIUM ?? ["chromium", "chromium-browser", "google-chrome"].flatMap(onPath).find(existsSync);

/** The reason to skip tests that need a browser. In CI they fail instead. */
export const noBrowser = !executablePath && !process.env.CI && "install Chromium, or set CHROMIUM to its path";

export function launchBrowser() {
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}

/** Serves an empty page and, at /shardroot.js, the built library, from an origin that is not a node's. */
export function serveLibrary() {
  const library = gzipSync(readFileSync(join(PACKAGE, "dist", "shardroot.js")), { level: 9 });
  return serve((url) =>
    url.pathname === "/shardroot.js"
      ? { type: "text/javascript", headers: { "Content-Encoding": "gzip" }, body: library }
      : { type: "text/html", body: "<!doctype html><title>An application</title>" },
  );
}
