// The verdict and the figures at the top of the page.

import type { Health, Process, Shard, Snapshot } from "./cluster.js";
import { byId, show } from "./dom.js";
import { count, plural, size } from "./format.js";
import { LATE_ROOT_MS, type Opinion } from "./others.js";

const MAX_NAMES_SHOWN = 5;

/** Sets the badge in the page's header. */
export function showVerdict(health: Health, text: string): void {
  byId("verdict", HTMLElement).className = `badge ${health}`;
  show("verdict", text);
}

/** Says that there is no snapshot. Only a leading sealer gives one, so the cause may be that sealing has stopped. */
export function showNoSummary(problem: string, stuck: { ageMs: number; others: Opinion } | undefined): void {
  if (!stuck || stuck.ageMs <= LATE_ROOT_MS) {
    showVerdict("bad", `No report of the cluster's health: ${problem}`);
    return;
  }
  const late = `This node has had no new root for ${Math.round(stuck.ageMs / 1000)} s`;
  const verdicts = {
    later: `${late}, and others have: it is cut off`,
    same: `${late}, nor have the others: sealing has stopped, or the nodes are cut off from the sealers`,
    partial: `${late}, and some nodes do not answer: sealing has stopped, or this site is cut off`,
    silent: `${late}, and no other node answers`,
  };
  showVerdict("bad", verdicts[stuck.others]);
}

function verdictOf({ shards, nodes, sealers, root_age_ms }: Snapshot): [Health, string] {
  const inState = (health: Health) => shards.filter((shard) => shard.health === health).length;
  const down = [...nodes, ...sealers].filter((p) => !p.up).length;
  if (root_age_ms > LATE_ROOT_MS) return ["bad", `Sealing has stopped: no new root for ${Math.round(root_age_ms / 1000)} s`];
  if (inState("bad")) return ["bad", `${plural(inState("bad"), "shard")} cannot take writes`];
  if (inState("warn")) return ["warn", `${plural(inState("warn"), "shard")} short of a replica or primary`];
  const troubled = nodes.find((p) => p.trouble);
  if (troubled?.trouble) return ["warn", `${troubled.name}: ${troubled.trouble.replace("_", " ")}`];
  return down ? ["warn", `All shards healthy, ${count(down)} down`] : ["good", "All shards healthy"];
}

const upOf = (all: Process[]) => `${count(all.filter((p) => p.up).length)} / ${count(all.length)}`;

function namesDown(all: Process[]): string {
  const names = all.filter((p) => !p.up).map((p) => p.name);
  const more = names.length > MAX_NAMES_SHOWN ? ` and ${count(names.length - MAX_NAMES_SHOWN)} more` : "";
  return names.length > 0 ? `down: ${names.slice(0, MAX_NAMES_SHOWN).join(", ")}${more}` : "none down";
}

export function showSummary(snapshot: Snapshot): void {
  const { shards, nodes, sealers } = snapshot;
  const total = (pick: (shard: Shard) => number) => shards.reduce((sum, shard) => sum + pick(shard), 0);
  showVerdict(...verdictOf(snapshot));
  const uncounted = snapshot.shards_uncounted;
  show("records", uncounted ? "≥ " : "", count(snapshot.records));
  show(
    "bytes",
    uncounted ? `${plural(uncounted, "shard")} not counted` : `${size(total((s) => s.bytes))} in ${plural(shards.length, "shard")}`,
  );
  show("writes", count(total((s) => s.writes)));
  show("reads", `and ${plural(total((s) => s.reads), "read")}`);
  show("nodes", upOf(nodes));
  show("nodes-down", namesDown(nodes));
  show("sealers", upOf(sealers));
  show("leader", `${snapshot.leader} leads; ${namesDown(sealers)}`);
}
