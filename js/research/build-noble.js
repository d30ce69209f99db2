// Replaces dist/shardroot.js with a build on noble-curve.ts. To compare, from js/:
//
//	node research/build-noble.js && node --test test/vectors.test.js && node scripts/bench.js

import { resolve } from "node:path";
import { build } from "esbuild";

function setup(bundler) {
  bundler.onResolve({ filter: /^\.\/curve\.js$/ }, ({ resolveDir }) =>
    resolveDir === resolve("src") ? { path: resolve("research/noble-curve.ts") } : null,
  );
}

await build({
  entryPoints: ["src/index.ts"],
  outfile: "dist/shardroot.js",
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
  plugins: [{ name: "noble", setup }],
});
