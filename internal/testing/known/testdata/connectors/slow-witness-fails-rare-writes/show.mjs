import path from "node:path";
import { cluster, CONTROL, goBuild, last, need, PORT, relay, start, until, verdict, witness } from "../lib/lib.mjs";

const program = goBuild(path.join(path.dirname(process.argv[1]), "main.go"));
const c = await cluster(3, 1);
// A cosignature takes 5 s of the 10 s that a witness is allowed.
const w = witness("witness.example");
const r = await relay(PORT + 101, w.key, await w.listen(PORT + 100, () => (CONTROL ? 100 : 5000)));
need(await until(30, () => r.log.includes("is cosigning")), `the relay: ${r.log}`);

const writer = start([program, c.configWith("witnessed.json", { witnesses: { keys: [w.key], relays: [r.url] } })]);
need(await until(220, () => /^second: .*\n/m.test(writer.log) || writer.exitCode), "the writer hangs");
need(/^first: sealed/m.test(writer.log), writer.log);
verdict(!/^second: sealed/m.test(writer.log), `the first put was sealed, and after two idle minutes the ${last(writer.log)}`);
