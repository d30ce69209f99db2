# `get --keys-from` drops U+FEFF from the start of any key, and proves another key absent
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** With a record under U+FEFF and `b`, a list with that key on its second line printed `absent b`.

**Cause.** Lists were read with `userfile.Text`, which drops a byte-order mark from each line so that joined PEM files work. In a list the mark may be data.

**Fix.** `readLines`, which also serves `--sample` and `bench --keys`, drops only the file's first mark. It refuses a line that starts with another, as `import` does, since joined files and such a key look the same.
With `--hex` a mark cannot be data, so joined files work there, and so does the key. A mark at the very start of a file is still taken for the file's.

**Test.** `TestAMarkWithinAListIsNotGuessedAt`.

**Cost.** Joined lists of text keys must have their marks deleted.
