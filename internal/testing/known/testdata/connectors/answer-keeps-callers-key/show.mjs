import path from "node:path";
import { at, cluster, CONTROL, goBuild, last, must, need, start, until, verdict } from "../lib/lib.mjs";

const program = goBuild(path.join(path.dirname(process.argv[1]), "main.go"));
await cluster(3, 1);
await must("put", "pkg/1", "one");
await must("put", "pkg/2", "two");
const reader = start([program, at("dev/client.json"), CONTROL ? "fresh" : "reuse"]);
need((await until(30, () => /^bad receipts/m.test(reader.log))), `the reader: ${reader.log}`);
verdict(last(reader.log) !== "bad receipts: 0; answers: pkg/1=one pkg/2=two", last(reader.log));
