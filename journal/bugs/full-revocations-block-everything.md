# One operator could use up all 262,144 revocations, and so escape its own
State: fixed
Kind: security
Found by: reading the code

**How it showed.** By reading, and in a test of the ledger. It was not run on the real programs.

**Cause.** One limit covered all revocations, whoever made them.

**Fix.** Past that number each operator's name has 1,024 more, and only the authority can make a name. Removals do not count against anyone.

That ends the escape, and moves the limit. [Another fix](revocations-never-end.md) removes it.

**Test.** `TestNoOperatorUsesUpTheOthersRevocations`.

**Cost.** Every node holds the whole list in memory, which may now grow four times as long.
