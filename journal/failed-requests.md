# Failed requests to a bucket

## The problem

Each user of a bucket judged failures in its own way. An empty reply passed for an empty listing, a cut body ended a recovery, and an object that the server could not read passed for an outage for ever.
The library's own retries could not mend these: they end once a body has begun, and it sees no fault in an empty page.

So the library now makes each request once, and `sys/bucket` repeats it. A failure has one of three meanings: the object is absent, it is unreadable, or nothing is known.

## When a request has stalled

| Option | Verdict |
|---|---|
| A deadline that each byte renews | It was the rule. At a byte in 5 s, one reply takes hours |
| A deadline for the whole request, by its size | A put of 5 GiB would hang for over an hour on a dead connection |
| Ask the kernel how much of a put is unsent | It works only on Linux, and a proxy hides the rest |
| **256 KiB in each 10 s** | Chosen. A read on a slower link loses nothing by it, since it goes on at its offset. Only a try that brings under 4 KiB counts as a failure |

A put's last megabytes cannot be watched, so its allowance doubles when it stalls. The first plan doubled it at every stall. An outage would then have raised it to many minutes, and delayed both the report and the recovery.
So it doubles only if the server answers a listing meanwhile, and halves once puts are quick. A put of under 64 KiB never gets more than 10 s.

HTTP/2 is off, since the repeat of a stalled request would share its connection.

## When an object is unreadable

| Option | Verdict |
|---|---|
| By the error's code | MinIO says 503, SeaweedFS cuts the body short, and cold storage says 403. No list would be complete |
| It has failed for a minute, and some other request has worked | A scrub of one run may make no other request. A server may also list, and read nothing |
| **It has failed seven times over 10 s, and another object was read after each** | Chosen. With the first four tries that takes about 15 s. Requests that fail at random pass this at most once in 16,000 times |

`SlowDown` and 429 never count. The count outlives a call, so callers with short deadlines reach the verdict too.

The verdict can be wrong: one of a server's disks may be away for a few minutes. So it may have an object stored again, but must never justify a deletion.

## Who waits

An archive gives up after four tries, since it reports the trouble and comes back. A command waits for ten minutes, but only once the server has answered at all, so a wrong address still fails at once.

## What was not tried

The tests use SeaweedFS 4.18 behind a faulty proxy, and a server in memory. Amazon, Google, Ceph and Backblaze were not tried. Many unreadable objects take 15 s each, divided by the reads that run at once.
