// A node's status page. Its markup and style are in internal/app/webui/static.

import { Client } from "../src/index.js";
import { Cluster, getJSON, NODE_URL } from "./cluster.js";
import { byId, pause, show } from "./dom.js";
import { messageOf } from "./format.js";
import { enableLookup } from "./lookup.js";
import { followRoots } from "./roots.js";
import { ShardMap } from "./shardmap.js";
import { showSummary, showVerdict } from "./summary.js";

const POLL_MS = 2000;

const map = new ShardMap();

async function followCluster(): Promise<never> {
  const cluster = new Cluster();
  const main = byId("main", HTMLElement);
  for (let shards = 0; ; ) {
    try {
      const snapshot = await cluster.snapshot();
      showSummary(snapshot);
      map.update(snapshot);
      main.classList.remove("outdated");
      shards = snapshot.shards.length;
    } catch (error) {
      showVerdict("bad", `No report of the cluster's health: ${messageOf(error)}`);
      main.classList.add("outdated");
    }
    // A report takes about 100 bytes a shard, so a millisecond for each holds a page to 100 kB a second.
    await pause(Math.max(POLL_MS, shards));
  }
}

async function connect(): Promise<Client> {
  for (;;) {
    try {
      const { registry_key: registryKey } = await getJSON<{ registry_key: string }>("v1/registry-key");
      // A stalled registry is what an operator most needs to see, so old roots are shown with their age.
      return await Client.create({ registryKey, nodes: [NODE_URL], maxRootAgeMs: Infinity });
    } catch (error) {
      show("fingerprint", `Not loaded: ${messageOf(error)}`);
      await pause(POLL_MS);
    }
  }
}

void followCluster();
const client = await connect();
show("fingerprint", client.verifier.fingerprint.replace(/.{4}(?=.)/g, "$& "));
enableLookup(client, (key) => {
  map.pointAt(key);
});
await followRoots(client);
