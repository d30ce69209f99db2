// Bundles the library into one file. It also bundles the status page's script, into build/.

import { readFile, rm } from "node:fs/promises";
import { build } from "esbuild";
import { trimMcl } from "./trim-mcl.js";

// The page and the publisher load the library as a file of its own, so that there is one copy of the WebAssembly.
const externalLibrary = {
  name: "external-library",
  setup(bundler) {
    bundler.onResolve({ filter: /^(\.\.\/src|\.)\/index\.js$/ }, () => ({ path: "./shardroot.js", external: true }));
  },
};

const common = { bundle: true, format: "esm", target: "es2022" };

await rm("dist", { recursive: true, force: true });
await build({
  ...common,
  entryPoints: ["src/index.ts"],
  outfile: "dist/shardroot.js",
  minify: true,
  banner: { js: `/*!\n${await readFile("NOTICE", "utf8")}*/` },
  legalComments: "none",
  plugins: [trimMcl],
});
await build({
  ...common,
  entryPoints: ["src/publisher.ts"],
  outfile: "dist/publisher.js",
  platform: "node",
  banner: { js: `/*!\n${await readFile("NOTICE", "utf8")}*/` },
  legalComments: "none",
  plugins: [externalLibrary],
});
await build({
  ...common,
  entryPoints: ["page/main.ts"],
  outfile: "build/app.js",
  banner: { js: "// Code generated from js/page by `npm run page`. DO NOT EDIT." },
  plugins: [externalLibrary],
});
