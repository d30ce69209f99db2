# A lost shard comes back from an archive

An archive has every sealed cut, but a shard that had lost its three replicas stayed down until an operator exported an epoch and gave it to a node. The manual did not even say that this works.

## Where the archive joins a repair

| Option | Outcome |
|---|---|
| List archives among a shard's sources | They would be asked for request ids, whole pages and mends too, and by every repair that comes a moment early. An archive also finds a cut by its epoch, which a repair does not name |
| Teach archives the requests of a repair | It is a second way to serve the same pages, which must follow each change to repairs |
| **A stand-in for a peer, on the node** | Chosen. It turns a repair's three rounds into the two requests that archives put to each other. Recovery did not change, since exports already came in that way |

A cut goes to the archives only after no holder has given it for 2 s, and then with a wait that doubles up to 32 s. The wait belongs to the cut and not to the shard, so a shard that is still written never gets that far.
A lost shard costs an archive about two small calls a minute from each member.

The node asks for the newest epoch that the archive has reported, and only last for the epoch that sealed the cut. A quiet shard's cut can be older than the archive, or than the retention.

## Machines that never return

The planner gave no learner to a shard without a live holder. It now counts an archive that has an epoch since the cut as a source. The rest is the path of a last copy: two learners are seated, and then they choose a primary.

## Pins

At first only the newest cut came back, and [the pinned ones stayed lost](bugs/rescued-shard-lacks-its-pins.md). A pinned cut already has a wait that doubles, so it goes to the archives once that has reached a second.
The node asks for the last epoch that an archive has between the cut's seal and the pin, where the shard has the number and the range of then, whatever has split or merged since. It then tries the archive's first epoch after the pin, since a quiet shard's cut outlasts its pin.

| Option | Outcome |
|---|---|
| Have archives keep pinned epochs beyond their retention | Not built. One epoch keeps its whole volume, and a purge could no longer empty an archive |
| Ask the archives for the window's scarce epochs too | Not built. They prove those themselves until long after the window has passed |

## Request ids

| Option | Outcome |
|---|---|
| Have archives pull each cut's ids too | Not built. It adds a request for each shard and epoch to the nodes' work, to turn `unknown` into `sealed` for the retries of two minutes after a triple loss |
| **Go without** | Chosen. A replica already refuses an id that is older than its table, and a proof of a refusal needs every cut since the id's epoch. So such a retry is neither applied nor proven refused |

## Results

With real processes on a busy machine, six shards on three wiped nodes were whole again without an operator. A put and a conditional put from before the loss were retried, and both ended `unknown` and changed nothing.
With a shard's three machines killed for good among twelve, it took writes again on three others. Seven kinds of lie stored nothing.
