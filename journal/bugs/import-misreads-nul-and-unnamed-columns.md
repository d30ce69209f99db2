# `import` stored UTF-16 that was joined to a table as keys with NULs, and cut a value at a comma under a padded header
State: fixed
Kind: wrong answer
Found by: an independent tester of the clients, as two leads

**How it showed.** UTF-16 without a byte-order mark, appended to a CSV file in UTF-8, was stored with a NUL beside each letter. Under the header `key,value,` the row `k,one, two`
stored `one`. Both exited with 0.

**Cause.** Only a file's first line was searched for NULs. And a row was too long only if it had more cells than the header, whose empty last cell counted.

**Fix.** A NUL outside quotes makes a bad line, as a carriage return does, which also catches the zeros that a crash leaves in a file. So does text in an unnamed column.
The first fix looked only past the last name, and a tester got through it with `key,value,,note`.
An unnamed first column, as pandas writes, is still ignored.

**Test.** Six cases of `TestALineIsReadAsItStandsOrNamed`, of which four failed before.

**Cost.** A table with notes in an unnamed column needs a name for it, and TSV cannot carry a NUL except in hex.

**The guard was too wide.** It refused 5 of 620 public tables, all surveys, whose further answers have no heading. It now applies only right after the key or the value, and passes a row there too if that has all its cells,
a later column has a name, and the text does not start with a space. Dropping the guard would bring the cut value back under `key,value,`.
