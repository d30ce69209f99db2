# One node stopped a witness relay with false consistency proofs
State: fixed
Kind: hang
Found by: an independent tester of the guards

`Client.Consistency` took the first reply, and the relay passed it on unchecked, so the liar was never shunned. The client now checks the proof, and keeps its
arguments: it fetches the root of each log's last epoch, and that header's path gives the log's hash.

Two more faults were beside it. A witness that once named a longer log was never asked again, and a conflict at the same size, which is a fork, was reported as a race.

Tests: `TestConsistencyProofsAreChecked`, `internal/tools/witness/endpoint_test.go`. The tester's script and its control now pass.
Cost: up to two roots for a proof. A relay nearly always has them.
