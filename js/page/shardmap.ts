// The map of shards: one cell each on a canvas, which is cheap for 16 and for many thousands.

import { fromHex, toHex } from "../src/index.js";
import type { Shard, Snapshot } from "./cluster.js";
import { byId, element, show } from "./dom.js";
import { count, plural, shortCount, size, textParts } from "./format.js";

const TARGET_HEIGHT_PX = 300;
const MIN_CELL_PX = 3;
const MAX_CELL_HEIGHT_PX = 76;
/** Cells at least this wide are labelled. */
const LABEL_PX = 56;
const MAX_BOUND_CHARS = 48;
const MAX_DOWN_SHOWN = 20;

type Measure = "writes" | "reads" | "records";

/** Chooses a power of two of columns, so that evenly cut ranges line up and fill their rows. */
function layout(shards: number, widthPx: number) {
  const ideal = Math.max(Math.sqrt((shards * widthPx) / TARGET_HEIGHT_PX), 1);
  const columns = 2 ** Math.min(Math.round(Math.log2(ideal)), Math.floor(Math.log2(widthPx / MIN_CELL_PX)));
  const rows = Math.ceil(shards / columns);
  const width = widthPx / columns;
  const height = Math.max(MIN_CELL_PX, Math.floor(Math.min(MAX_CELL_HEIGHT_PX, TARGET_HEIGHT_PX / rows)));
  const gap = width >= LABEL_PX ? 4 : width >= 16 ? 2 : width >= 6 ? 1 : 0;
  return { columns, rows, width, height, gap };
}

function bound(hex: string, open: string): string {
  if (hex === "") return open;
  const parts = textParts(fromHex(hex));
  const shown = parts?.length === 1 ? JSON.stringify(parts[0]) : `0x${hex}`;
  return shown.length > MAX_BOUND_CHARS ? `${shown.slice(0, MAX_BOUND_CHARS)}…` : shown;
}

function describe(shard: Shard, { nodes }: Snapshot): string {
  const name = (id: number) => {
    const node = nodes.find((n) => n.id === id);
    const remarks = [shard.led && id === shard.primary && "primary", node?.up === false && "down"].filter(Boolean);
    return (node?.name ?? `${id}`) + (remarks.length > 0 ? ` (${remarks.join(", ")})` : "");
  };
  return [
    `Shard ${shard.shard}: ${bound(shard.lo_hex, "the start")} to ${bound(shard.hi_hex, "the end")}`,
    shard.slots_used > 0
      ? `${plural(shard.records, "record")}, ${size(shard.bytes)}, ${plural(shard.slots_used, "page")}`
      : "size not reported",
    `${plural(shard.writes, "write")}, ${plural(shard.reads, "read")}`,
    `${shard.healthy} healthy of ${shard.members.map(name).join(", ")}`,
    ...(shard.mirrors?.length ? [`cached on ${shard.mirrors.map(name).join(", ")}`] : []),
  ].join("  ·  ");
}

export class ShardMap {
  private readonly canvas = byId("map", HTMLCanvasElement);
  private snapshot: Snapshot | undefined;
  private measure: Measure = "writes";
  /** A key of the chosen shard, in hex. A key stays meaningful when shards split. */
  private chosenHex: string | undefined;

  constructor() {
    const draw = () => {
      this.draw();
    };
    addEventListener("resize", draw);
    matchMedia("(prefers-color-scheme: dark)").addEventListener("change", draw);
    byId("measure", HTMLElement).addEventListener("change", (event) => {
      this.measure = (event.target as HTMLInputElement).value as Measure;
      draw();
    });
    for (const type of ["pointermove", "pointerdown"] as const) {
      this.canvas.addEventListener(type, ({ offsetX, offsetY }) => {
        const { columns, width, height } = this.grid;
        this.choose(Math.floor(offsetY / height) * columns + Math.floor(offsetX / width));
      });
    }
    this.canvas.addEventListener("keydown", (event) => {
      const { columns } = this.grid;
      const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columns, ArrowDown: columns }[event.key];
      if (step === undefined) return;
      event.preventDefault();
      this.choose(this.chosen < 0 ? 0 : this.chosen + step);
    });
  }

  update(snapshot: Snapshot): void {
    this.snapshot = snapshot;
    for (const health of ["good", "warn", "bad"]) {
      show(`count-${health}`, count(snapshot.shards.filter((shard) => shard.health === health).length));
    }
    const down = snapshot.shards.filter((shard) => shard.health === "bad" || !shard.led);
    const lines = down.slice(0, MAX_DOWN_SHOWN).map((shard) => describe(shard, snapshot));
    if (down.length > MAX_DOWN_SHOWN) lines.push(`and ${count(down.length - MAX_DOWN_SHOWN)} more`);
    show("down-list", ...lines.map((line) => element("li", "", line)));
    byId("down", HTMLElement).hidden = down.length === 0;
    this.draw();
  }

  /** Marks the shard that holds key. */
  pointAt(key: Uint8Array): void {
    this.chosenHex = toHex(key);
    this.mark();
  }

  private get shards(): Shard[] {
    return this.snapshot?.shards ?? [];
  }

  private get grid() {
    return layout(Math.max(1, this.shards.length), this.canvas.clientWidth);
  }

  /** The index of the chosen shard, or -1. Lower-case hex sorts as its bytes do. */
  private get chosen(): number {
    const hex = this.chosenHex;
    return hex === undefined ? -1 : this.shards.findIndex((s) => s.lo_hex <= hex && (s.hi_hex === "" || hex < s.hi_hex));
  }

  private choose(index: number): void {
    const shard = this.shards[index];
    if (!shard || index === this.chosen) return;
    this.chosenHex = shard.lo_hex;
    this.mark();
  }

  private draw(): void {
    const { canvas, snapshot, shards, measure } = this;
    const pen = canvas.getContext("2d");
    if (!snapshot || !pen) return;
    const { columns, rows, width, height, gap } = this.grid;
    canvas.style.height = `${rows * height}px`;
    canvas.width = Math.round(canvas.clientWidth * devicePixelRatio);
    canvas.height = Math.round(rows * height * devicePixelRatio);
    pen.scale(devicePixelRatio, devicePixelRatio);

    const style = getComputedStyle(canvas);
    const [idle, busy, warn, bad, text, card] = ["idle", "busy", "warn", "bad", "text", "card"].map((name) =>
      style.getPropertyValue(`--${name}`),
    ) as [string, string, string, string, string, string];
    const snap = (px: number) => Math.round(px * devicePixelRatio) / devicePixelRatio;
    const trace = (index: number) => {
      const [x, y] = [snap((index % columns) * width), Math.floor(index / columns) * height];
      pen.beginPath();
      pen.roundRect(x, y, snap(((index % columns) + 1) * width) - x - gap, height - gap, gap > 1 ? gap * 1.5 : 0);
      return [x, y] as const;
    };
    const fill = (colour: string, alpha: number) => {
      [pen.fillStyle, pen.globalAlpha] = [colour, alpha];
      pen.fill();
      pen.globalAlpha = 1;
    };

    const most = shards.reduce((max, shard) => Math.max(max, shard[measure]), 0);
    for (const [index, shard] of shards.entries()) {
      const [x, y] = trace(index);
      // The square root keeps ordinary shards apart when one is far hotter than the rest.
      const heat = Math.sqrt(shard[measure] / (most || 1));
      fill({ good: idle, warn, bad }[shard.health], 1);
      if (shard.health === "good") fill(busy, heat);
      if (width < LABEL_PX || height < LABEL_PX) continue;
      pen.fillStyle = { good: heat > 0.6 ? card : text, warn: "black", bad: card }[shard.health];
      pen.font = `12px ${style.fontFamily}`;
      const remark = shard.health === "good" ? "" : ` · ${shard.healthy}/${shard.members.length}`;
      pen.fillText(`${shard.shard}${remark}`, x + 9, y + 19);
      pen.font = `600 17px ${style.fontFamily}`;
      pen.fillText(shard.slots_used > 0 ? shortCount(shard[measure]) : "?", x + 9, y + height - gap - 10);
    }
    show("most", `${count(most)} ${measure}`);
    this.mark();
  }

  /** Outlines and describes the chosen shard. The outline is an element, so moving it repaints no cell. */
  private mark(): void {
    const { snapshot, chosen } = this;
    const shard = this.shards[chosen];
    if (!snapshot || !shard) return;
    const { columns, width, height, gap } = this.grid;
    Object.assign(byId("mark", HTMLElement).style, {
      display: "block",
      left: `${(chosen % columns) * width}px`,
      top: `${Math.floor(chosen / columns) * height}px`,
      width: `${width - gap}px`,
      height: `${height - gap}px`,
      borderRadius: `${gap * 1.5}px`,
    });
    show("shard", describe(shard, snapshot));
  }
}
