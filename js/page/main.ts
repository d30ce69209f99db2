// A node's status page. Its markup and style are in internal/app/webui/static.

import { Client, RefusedError } from "../src/index.js";
import { Cluster, getJSON, NODE_URL } from "./cluster.js";
import { byId, pause, show } from "./dom.js";
import { messageOf } from "./format.js";
import { Keeping } from "./keeping.js";
import { enableListing } from "./listing.js";
import { enableLookup } from "./lookup.js";
import { followRoots, stuckRoot } from "./roots.js";
import { ShardMap } from "./shardmap.js";
import { showNoSummary, showSummary, showVerdict } from "./summary.js";

const POLL_MS = 2000;

const map = new ShardMap();

/** Keeps the summary and the map up to date. It returns if the node comes to serve another registry. */
async function followCluster(fingerprint: string, keeping: Keeping): Promise<void> {
  const cluster = new Cluster(fingerprint);
  const main = byId("main", HTMLElement);
  const outdate = (problem: string) => {
    showNoSummary(problem, stuckRoot());
    main.classList.add("outdated");
  };
  // A report takes about 100 bytes a shard, so a millisecond for each holds a page to 100 kB a second.
  for (let pollMs = POLL_MS; ; ) {
    // A frozen node keeps its connections open, so a request may hang for long before it fails.
    const overdue = setInterval(outdate, pollMs, "the node is not answering");
    try {
      const snapshot = await cluster.snapshot();
      showSummary(snapshot);
      map.update(snapshot);
      keeping.update(snapshot);
      main.classList.remove("outdated");
      pollMs = Math.max(POLL_MS, snapshot.shards.length);
    } catch (error) {
      if (error instanceof RefusedError && error.code === "wrong_registry") {
        showVerdict("bad", "This node now serves another registry. Reload the page to see that one");
        main.hidden = true;
        return;
      }
      outdate(messageOf(error));
    } finally {
      clearInterval(overdue);
    }
    await pause(pollMs);
  }
}

async function connect(): Promise<Client> {
  for (;;) {
    try {
      const { registry_key: registryKey } = await getJSON<{ registry_key: string }>("v1/registry-key");
      // A stalled registry is what an operator most needs to see, so old roots are shown with their age.
      // The node has sent this very script, so a guard against its referrals would protect nobody.
      return await Client.create({ registryKey, nodes: [NODE_URL], allowReferral: () => true, maxRootAgeMs: Infinity });
    } catch (error) {
      showVerdict("bad", `The registry key is not loaded: ${messageOf(error)}`);
      await pause(POLL_MS);
    }
  }
}

const client = await connect();
const keeping = new Keeping(client);
void followCluster(client.verifier.fingerprint, keeping);
show("fingerprint", client.verifier.fingerprint.replace(/.{4}(?=.)/g, "$& "));
enableListing(keeping);
enableLookup(client, keeping, (key) => {
  map.pointAt(key);
});
await followRoots(client);
