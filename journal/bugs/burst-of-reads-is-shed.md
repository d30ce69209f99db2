# Beside full nodes, the Go client failed most of a burst of reads
State: fixed
Kind: broken promise
Found by: a tester (a model), who tried the refusal of reads before its release
Test: `TestAJobThatOutrunsFullNodesGetsAllItsReads`

**How it showed.** Three nodes shared a core, and another program kept them full. A loop of 40,000 `StartGet` then got `overloaded` for 80 and 89% of them, in two runs of three. The client of 17d23150 got all its answers from the same nodes in 11 s.
A program that kept at most 10,000 reads under way lost 69% of 200,000.

**Cause.** The client failed reads unsent once its backlog had grown for 0.6 s while nodes refused any. A burst that takes that long to start looks the same, and so does a window while it fills.
Reads then failed so fast that the window never filled, and that kept the client failing them until the job was over.

**Fix.** The client no longer fails a read for its backlog. A longer threshold would only move the bug to larger jobs, since nothing shows that a job will end.
This reopens most of [the lesser bug](overloaded-reads-wait-in-the-client.md) that the rule was for. `research/shedding-client/shed.patch` has the rule.

**What is left.** The other program now competes harder too, since its excess waits. Beside it, 5 to 14% of such a job's reads were still refused by the nodes, in four runs. With the nodes of d1e90294 it was 4%, in two.
