// The replies of whatever stands before a node: a CDN, a gateway or a captive portal. The Go client has the same rules.

import { ProxyError } from "./errors.js";

/** The longest wait that a proxy can ask for. */
const MAX_RETRY_AFTER_MS = 60_000;
/** The content codings that fetch undoes. */
const CODINGS = /^(identity|(x-)?gzip|deflate|br|zstd|)$/i;

/** The status and headers of a reply. */
export interface Head {
  status: number;
  headers: Pick<Headers, "get">;
}

export const isDecoded = ({ headers }: Head) => CODINGS.test(headers.get("content-encoding") ?? "");

/** Returns the wait that a reply's Retry-After asks for, or 0. */
function retryAfterMs(headers: Head["headers"]): number {
  const after = headers.get("retry-after") ?? "";
  return Math.min(Math.max((/^\d+$/.test(after) ? 1000 * Number(after) : Date.parse(after) - Date.now()) || 0, 0), MAX_RETRY_AFTER_MS);
}

/** Returns the wait that a node's refusal asks for, or 0. */
export function waitOfNode({ headers }: Head): number {
  const exact = headers.get("retry-after-ms") ?? "";
  return /^\d{1,9}$/.test(exact) ? Number(exact) : retryAfterMs(headers);
}

/** Returns the error for a reply that is not the API's. */
export function proxyError({ status, headers }: Head): ProxyError {
  const quoted = (name: string) => JSON.stringify((headers.get(name) ?? "").slice(0, 200));
  const waitMs = retryAfterMs(headers);
  let detail = waitMs > 0 ? `it asks for a wait of ${Math.ceil(waitMs / 1000)} s` : "";
  if (status === 200) detail = `the body has the type ${quoted("content-type")}, and may be a maintenance page or a captive portal`;
  if (status === 0 || headers.get("location")) detail = `it redirects${status ? ` to ${quoted("location")}` : ""}, and the client must be given the right URL`;
  return new ProxyError(status, waitMs, detail);
}

/** Reports whether a proxy wants fewer requests. Some refuse with 503 for that. */
export function pushesBack(error: unknown): error is ProxyError {
  return error instanceof ProxyError && (error.status === 429 || error.status === 503 || (error.status === 403 && error.retryAfterMs > 0));
}

/** Reports whether the same request would soon get the same reply from a proxy. */
export function isLasting(error: unknown): boolean {
  const status = error instanceof ProxyError ? error.status : 200;
  return (status === 0 || (status >= 300 && status < 500 && status !== 408)) && !pushesBack(error);
}
