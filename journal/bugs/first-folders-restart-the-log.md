# After every disk was lost, the manual's repair signed a second log under the same key
State: fixed
Kind: wrong answer
Found by: a tester (a model) who followed the manual

**How it showed.** "A lost disk" was followed on all four machines. `ready` passed everywhere, and the registry started again, empty. One receipt proved a record present at epoch 18, and another proved it absent.

**Cause.** First folders beside empty keepers are exactly a first start, and nothing limited how often that could happen.

**Fix.** A first start takes [a right](../first-start.md), which expires, which the repair does not send, and which ends in every folder that learns of a root.

**Tests.** `TestNoStepOfTheManualStartsASecondLog` got roots from the second log without the fix. `TestFounding` has the rule, and `TestTheRightToAFirstStart` the files.

**Cost.** A first start more than a day after `init` takes one more command. So does one whose folders were all emptied by a power cut before it.
