// Bundles the library into one file. The bundle has its own copy of mcl-wasm,
// whose curve is a global setting that an application might otherwise change.

import { build } from "esbuild";
import { readFile, rm } from "node:fs/promises";

const common = { bundle: true, minify: true, format: "esm", target: "es2022" };

await rm("dist", { recursive: true, force: true });
await build({
  ...common,
  entryPoints: ["src/index.ts"],
  outfile: "dist/shardroot.js",
  banner: { js: `/*!\n${await readFile("NOTICE", "utf8")}*/` },
  legalComments: "none",
});
