"""Publishers that wrote once fill a write port with idle connections. Then others write over a link with a round trip
of 300 ms, each from an address of its own. The control has no idle connections."""

import asyncio
import collections
import os
import time

from cluster import CONTROL, PORT, create, finish, publisher_tls

IDLE, FAR = 0 if CONTROL else 700, 300
PER_SECOND, ROUND_TRIP = int(os.environ.get("PER_SECOND", "50")), float(os.environ.get("ROUND_TRIP", "0.3"))
LINK = PORT + 100
port, prefix = create()
tls, kept = publisher_tls(), []


async def carry(source, sink):
    """One direction of the link, which loses nothing and keeps the order."""
    line = asyncio.Queue()

    async def deliver():
        while True:
            due, data = await line.get()
            await asyncio.sleep(due - time.monotonic())
            if not data:
                return sink.close()
            sink.write(data)

    delivering, data = asyncio.create_task(deliver()), True
    while data:
        try:
            data = await source.read(65536)
        except OSError:
            data = b""
        line.put_nowait((time.monotonic() + ROUND_TRIP / 2, data))
    await delivering


async def link(near_in, near_out):
    # The node sees the connection and the hello together, as it would on a real link.
    hello = await near_in.read(65536)
    await asyncio.sleep(ROUND_TRIP / 2)
    far_in, far_out = await asyncio.open_connection("127.0.0.1", port, local_addr=(near_out.get_extra_info("peername")[0], 0))
    far_out.write(hello)
    await asyncio.gather(carry(near_in, far_out), carry(far_in, near_out))


async def publish(after, address, to, key):
    """Writes one key, keeps the connection, and returns the status."""
    await asyncio.sleep(after)
    try:
        replies, requests = await asyncio.open_connection("127.0.0.1", to, ssl=tls, local_addr=(address, 0))
        kept.append(requests)
        requests.write(f"PUT /v1/key?key={prefix}{key} HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\nContent-Length: 1\r\n\r\nv".encode())
        status = await asyncio.wait_for(replies.readline(), 20)
        return status.split()[1].decode() if status else "closed"
    except asyncio.TimeoutError:
        return "no answer"
    except OSError:
        return "closed"


async def crowd(name, count, per_second, net, to):
    got = collections.Counter(await asyncio.gather(
        *(publish(i / per_second, f"127.{net}.{i // 250}.{1 + i % 250}", to, f"{name}{i}") for i in range(count))))
    print(name, dict(got), flush=True)
    return got


async def main():
    await asyncio.start_server(link, "127.0.0.1", LINK, backlog=1000)
    if (await crowd("near", IDLE, 100, 1, port))["200"] < IDLE * 0.9:
        finish(2, "set-up failed: the near publishers' writes were not sealed")
    await asyncio.sleep(0 if CONTROL else 35)  # A publisher's connection counts as used for 30 s.
    got = await crowd("far", FAR, PER_SECOND, 2, LINK)
    if got["closed"]:
        finish(1, f"BUG: the node closed the connections of {got['closed']} of {FAR} publishers, while hundreds had been idle for 35 s")
    finish(0 if got["200"] == FAR else 2, f"no connection was closed, and {got['200']} of {FAR} writes were sealed")


asyncio.run(main())
