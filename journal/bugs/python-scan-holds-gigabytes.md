# Python's `scan` took 35 times the size of a range whose values grow
State: fixed
Kind: crash
Found by: a tester (a model)

**How it showed.** 6,000 small records and then 200 of 250 kB, 47 MiB in all, took 1.6 GiB.

**Cause.** Each step was sized by the last one's bytes, and the library had no bound in bytes.

**Fix.** A fetched range takes `max_bytes`, and `scan` sets it to 4 MiB. It no longer guesses, or asks for a receipt that nobody sees.

**Test.** `test_a_scans_steps_stay_small_when_values_grow` in python/tests.

**Cost.** A scan that is left after a few records has fetched a whole step. That was not timed.
