"""Nodes may open 1,024 files, so a write port has 256 places. 250 publishers keep writing, each on one connection.
Then another address opens 60 connections and sends nothing. The control leaves those out."""

import asyncio
import collections

from cluster import CONTROL, create, finish, publisher_tls

PUBLISHERS, SILENT, WRITES = 250, 0 if CONTROL else 60, 8
port, prefix = create(under=("prlimit", "--nofile=1024"))
tls, got = publisher_tls(), collections.Counter()


async def publish(i):
    await asyncio.sleep(i / 100)
    replies, requests = await asyncio.open_connection("127.0.0.1", port, ssl=tls, local_addr=(f"127.1.0.{1 + i}", 0))
    got["connected"] += 1
    try:
        for _ in range(WRITES):
            requests.write(f"PUT /v1/key?key={prefix}{i} HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\nContent-Length: 1\r\n\r\nv".encode())
            head = (await replies.readuntil(b"\r\n\r\n")).lower()
            await replies.readexactly(int(head.split(b"content-length:")[1].split()[0]))
            got[head.split()[1].decode()] += 1
    except (OSError, asyncio.IncompleteReadError):
        got["cut"] += 1


async def main():
    publishing = asyncio.gather(*map(publish, range(PUBLISHERS)))
    await asyncio.sleep(7)
    if got["connected"] < PUBLISHERS or got["cut"]:
        finish(2, f"set-up failed: {dict(got)}")
    silent = [await asyncio.open_connection("127.0.0.1", port, local_addr=("127.2.0.1", 0)) for _ in range(SILENT)]
    await asyncio.wait_for(publishing, 60)
    print(dict(got))
    if got["cut"]:
        finish(1, f"BUG: {len(silent)} silent connections made the node cut {got['cut']} of {PUBLISHERS} publishers, each with a write under way")
    finish(0, f"no publisher was cut, and {got['200']} writes were sealed")


asyncio.run(main())
