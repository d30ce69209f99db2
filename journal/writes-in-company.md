# Writes travel in company

## The problem

At the full size a write cost the nodes 387 us, against a floor of 38. A node has 12 peers, and gets 25 writes a second for each shard.
So most of that was paid for each message, wake-up, signature, job and fsync, with cold caches every time.
