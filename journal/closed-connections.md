# A closed connection counts until its request ends

A full port [closes the longest unused connection](connections.md) for a new one. That frees the memory of an idle one. A request that waits for a turn keeps all of its own for up to a second more,
so the memory that a port really held was set by how fast clients came back. We knew from the profiles of [a flooded node](bugs/crowd-of-large-reads-passes-budget.md), which had 2,000 goroutines.

Only the last of these was built.

| Option | Judgement |
|---|---|
| Every read reserves its largest reply before it starts | That is megabytes for any key, so a small node would serve a few reads at a time. The profiles showed that replies were not the cause |
| Every read, however small, takes its stack and buffers from the replies' allowance | Readers of a paced hot shard, or one large reply, would have all other reads refused |
| Each line has a longest queue | There are a dozen lines, and waits for sealers are in none |
| A wait for a turn ends with the connection | It frees memory soonest, but bounds nothing when goroutines get no core |
| The port stops accepting while closed connections hold an eighth of it | One rule covers every kind of request and wait of HTTP/1, and it refuses nobody |
