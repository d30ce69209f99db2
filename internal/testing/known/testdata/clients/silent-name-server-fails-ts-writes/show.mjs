// The machines have names. The first of the two name servers in resolv.conf goes silent, and the second answers at once.
// A Node.js publisher with a minute's patience then makes one write. In the control both servers answer.
import { readFileSync } from "node:fs";
import { behaves, bug, CONTROL, publisherLibrary, timed } from "../lib/lib.mjs";
import { namedRegistry, nameServers } from "../lib/names.mjs";

const { configFile } = await namedRegistry();
const { Publisher } = await publisherLibrary();
const publisher = await Publisher.create(JSON.parse(readFileSync(configFile, "utf8")), { patienceMs: 60_000 });
nameServers[0].silent = !CONTROL;
const read = await timed(() => publisher.client.get("pkg/a"));
if (read.error) throw read.error;
const { outcome, reason, detail, error, seconds } = await timed(() => publisher.put("pkg/b", "2"));
nameServers[0].silent = false;
if (outcome !== "sealed") bug(`a read took ${read.seconds} s, but the write was ${outcome ?? "not sent"} after ${seconds} s: ${detail ?? reason ?? error?.message}`);
behaves(`the write was sealed in ${seconds} s`);
