// Bundles the library into one file. The bundle has its own copy of mcl-wasm,
// whose curve is a global setting that an application might otherwise change.
// It also bundles the status page's script, into build/.

import { readFile, rm } from "node:fs/promises";
import { build } from "esbuild";

// mcl-wasm decodes its 436 KB of WebAssembly with a callback for each byte,
// which was the largest part of a first check. A plain loop does the same.
const SLOW_DECODER = "const wasmBytes = Uint8Array.from(atob(wasmBase64), function (c) { return c.charCodeAt(0); });";
const FAST_DECODER = `const wasmText = atob(wasmBase64), wasmBytes = new Uint8Array(wasmText.length);
  for (let i = 0; i < wasmText.length; i++) wasmBytes[i] = wasmText.charCodeAt(i);`;

const fastDecoder = {
  name: "fast-decoder",
  setup(bundler) {
    bundler.onLoad({ filter: /mcl_c\.js$/ }, async ({ path }) => {
      const source = await readFile(path, "utf8");
      if (!source.includes(SLOW_DECODER)) throw new Error("mcl-wasm's loader has changed; see whether it still needs this plugin");
      return { contents: source.replace(SLOW_DECODER, FAST_DECODER) };
    });
  },
};

// The page loads the library as a file of its own, so a change to the page does not commit the WebAssembly again.
const externalLibrary = {
  name: "external-library",
  setup(bundler) {
    bundler.onResolve({ filter: /src\/index\.js$/ }, () => ({ path: "./shardroot.js", external: true }));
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
  plugins: [fastDecoder],
});
await build({
  ...common,
  entryPoints: ["page/main.ts"],
  outfile: "build/app.js",
  banner: { js: "// Code generated from js/page by `npm run page`. DO NOT EDIT." },
  plugins: [externalLibrary],
});
