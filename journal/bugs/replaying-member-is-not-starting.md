# A member that was storing its replayed batches did not count as starting
State: fixed
Kind: broken promise
Found by: a model that ran a test of the simulation with other seeds

**How it showed.** `TestALearnerGivesWayToAMemberThatIsStarting` failed at 14 of 16 seeds: the learner copied the shard at full speed, beside a member that was about to serve.

**Cause.** A copy counted as starting only while it was being loaded, checked or repaired, and not in the replay between its load and its check.

**Fix.** That time counts too (`Copy.starting`). All 16 seeds pass.

**Test.** The same, which now runs four seeds.

**Cost.** A starting node slows other nodes' copies for that much longer. Speed was not measured.
