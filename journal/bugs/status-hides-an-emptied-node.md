# Asking an emptied node for the status lets sealers on old disks sign an epoch twice
State: fixed
Kind: lost data
Found by: an independent tester of the sealers' fixes
Test: `TestNoLostOrEmptyNodeAnswersForOneThatWasAway`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** As in [the earlier bug](empty-node-excuses-absent-ones.md), node 4 was away, returned, and acknowledged a write with node 3. Then all stopped, node 3 lost its disk, and the sealers
started from earlier copies, with nodes 1 to 3. They waited for node 4, as they should. One anonymous `GET /v1/status` to node 3 ended the wait. The epoch got a second root, under which the key was proven absent.

**Cause.** `nodesVouch` (`sealer/rollcall.go`) knows an emptied node only by its having no root. But `Server.status` (`node/api/cluster.go`) asks a sealer for the root of its newest epoch, also on a node that has had
no notice, and `askForReader` (`node/kept.go`) keeps that. The node's next `Hello` shows the sealers their own old root, and `hearKept` takes the higher of its answers. The root is on the node's disk, so
by the code it would also mislead every later roll call.

Naming node 3 with `--lost`, in place of starting it empty, also gave two roots. That word is wrong, since the sealers are old. But the manual says that they still wait for all who are not named, and node 4 was not.

**Fix.** A node comes by a root in three ways: from its disk, in a notice, and for a reader. The last now refuses until the node has kept one. So an emptied node's first root is
in a notice, which only a registered boot gets, and no boot is registered before the roll call has ended. And a node on the roll that is named as lost counts as an emptied one.

**Test.** `TestNoReaderGivesAnEmptiedNodeItsFirstRoot` and `TestALostNodeDoesNotAnswerForAnAbsentOne`. The tester's script and its control pass.

**Cost.** An empty node refuses `status` and reads of roots until its first notice. After a full stop, `--lost` for a node on the roll needs the nodes that had long been down to be started or named too.
