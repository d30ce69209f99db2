import { once } from "node:events";
import { createServer } from "node:http";

/**
 * Serves on a free loopback port. `answer` takes the request's URL and returns
 * `{status, type, body}`, where a body that is not text or bytes is sent as JSON.
 */
export async function serve(answer) {
  const server = createServer(async (request, response) => {
    const { status = 200, type = "application/json", headers, body } = await answer(new URL(request.url, "http://localhost"));
    response.writeHead(status, { "Content-Type": type, "Access-Control-Allow-Origin": "*", ...headers });
    response.end(typeof body === "string" || body instanceof Uint8Array ? body : JSON.stringify(body));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return {
    url: `http://127.0.0.1:${server.address().port}`,
    close: () => {
      server.close();
      server.closeAllConnections();
    },
  };
}

/** Stands in for a node that holds every shard: it passes requests to a real node, and may change both directions. */
export function serveLiar(node, { ask = () => {}, reply = () => {} }) {
  return serve(async (url) => {
    url.searchParams.delete("local");
    ask(url);
    const response = await fetch(node + url.pathname + url.search);
    const body = await response.json();
    if (response.ok) reply(body, url);
    return { status: response.status, body };
  });
}
