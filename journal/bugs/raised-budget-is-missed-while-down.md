# An archive that was down when the disk budget was raised stayed over budget
State: fixed
Kind: broken promise
Found by: a model that tested the archives

**How it showed.** With 2 MB stored and a budget of 4 TB, `archives` still said that the budget cut the retention short. A sole archive that stayed up called the epochs that it had given up a gap.

**Cause.** A start took the old floor from its last report, and the budget from the sealers, so it saw no change. A change that it did see set the floor to zero.

**Fix.** The file `limits` keeps the budget for which the floor was set. Under a larger one, the floor goes down as far as another archive has epochs. The retention had [the same fault](expired-epochs-come-back.md). The hold is read afresh at each use.

**Test.** `TestABudgetThatWasRaisedWhileAnArchiveWasDownCounts`.

**Cost.** The file is of format 5.
