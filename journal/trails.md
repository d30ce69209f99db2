# Trails: a keeper takes only marks that extend its own

## The problem

[Raft among boots](founding.md) rests on boots that cannot forget. A snapshot of a running machine breaks that, and its group can then [commit two logs](bugs/sealer-put-back-with-its-memory.md) under one ballot.
Keepers have no log, so they could not tell a longer mark from a longer fork.

## The options

Only the last was built, so the costs are counted and not timed.

| Option | Cost | Verdict |
|---|---|---|
| Survey the keepers after each commit, and then mark | A second round trip in every seal | No new format, but two copies that run at once can both pass the survey |
| Mark one entry at a time | A round trip for each entry | Amendments would queue before seals |
| Treat a jump of the clock as a restart | A founding after each pause | A machine's clock can be put back with it |
| Name the mark that the keeper must hold | Retries | Every sealer sends marks, so each would spoil the others' |
| **Send the hashes between the last kept entry and the mark** | 32 bytes for each entry in flight | A mark without a trail means what it always did |

## Why it is enough

A keeper takes a mark if its own is in the trail, or lies before it, where the log is kept already. Say that two entries which contradict each other were both kept. Their quorums share a keeper, which went from one log to the other.
It can do that only by way of a kept entry of the second log, which makes an earlier such pair. So there is no first pair.

## What the rule alone did not do

Keepers that lag, and the sealers' own, still take the false mark, and it is the highest. A founding would have gone on from it. Now a founder needs every mark of the base's group in its log.
That alone would stop the true log as well, for ever. So keepers store the trail and show it, and a sealer that knows a contradicting entry to be kept ignores that mark.
Trails are unsigned: a false one only hides its own keeper's mark, as forgetting does.

Choosing between the two logs by counting keepers was rejected. With three machines, one put back and one lagging, the false log has the majority.
