# `watch --into --until E` succeeded while the copy held changes from after E
State: fixed
Kind: wrong answer
Found by: an independent tester of the clients (a model)
Test: `TestACopyDoesNotEndBeforeChangesThatItMayHave`

**How it showed.** A watch was killed while it wrote a step into the copy. Run again with `--until` just before that step, it exited with 0.

**Cause.** It compared `--until` only with the last printed step. A step goes to the copy before it is printed.

**Fix.** With `--into`, it exits with 2 if a saved step with changes lies past `--until`, and names that epoch. There is no cost.
