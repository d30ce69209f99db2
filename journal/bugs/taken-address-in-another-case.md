# Two processes could be given one address, spelt in two ways
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** In a test the ledger moved one node to `db.example:1` and another to `DB.example:1`.

**Cause.** `vacant` in `sealer/ledger/join.go` compared addresses as text, unlike `init` and the rules for failure domains.

**Fix.** It compares hosts as those do, whatever their case and final dot. Entries of earlier releases keep their rule.

**Test.** `TestAnAddressIsTakenInEverySpellingOfItsHost`.

**Cost.** None.
