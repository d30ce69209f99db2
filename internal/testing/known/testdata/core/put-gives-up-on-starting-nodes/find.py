"""All machines restart, and a put begins as soon as the nodes answer. The control waits until they are ready."""

import time

from machines import CONTROL, create, finish, get, need, run, say, start, stop, up, url, words

HOSTS = (1, 2, 3)
PATIENCE = 10  # docs/cli.md: "Refusals that may pass are retried for 10 s"

create(3)
for attempt in range(3):
    for n in HOSTS:
        stop(n)
    for n in HOSTS:
        start(n)
    need(30, lambda: all(get(url(n, f"node-{n}") + "/livez") for n in HOSTS), "the nodes' ports")
    if CONTROL:
        need(30, lambda: all(up(n) for n in HOSTS), "the machines")
    began = time.monotonic()
    done = run("put", "key", attempt)
    took = time.monotonic() - began
    need(30, lambda: all(up(n) for n in HOSTS), "the machines")
    say(f"put took {took:.1f} s, {words(done)}")
    if done.returncode == 4 and took < PATIENCE / 2:
        finish(1, f"put gave up after {took:.1f} s, and all machines were ready after {time.monotonic() - began:.1f} s: {words(done)}")
finish(0, "no put gave up early")
