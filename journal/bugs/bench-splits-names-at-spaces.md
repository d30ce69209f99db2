# `bench --keys` splits names at spaces
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** In a test, a list with the line `New York` gave keys that began with `New` or `York`. The flag's help says one name a line.

**Cause.** `chooseKeys` joined the lines, and split them again at white space.

**Fix.** It keeps each line that is not blank. No other list is split that way.

**Test.** `TestBenchTakesEachLineForOneName`.

**Cost.** None.
