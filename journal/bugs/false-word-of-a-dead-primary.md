# Any peer could have a primary replaced each time that it was a little late, by saying that it was dead
State: fixed
Kind: security
Found by: reading the code

**How it showed.** In the simulation a node named a primary as dead in every pulse, and the honest backup complained of stalls that it would have waited out. It was not run on the real programs.

**Cause.** One peer's word ended the patience that a node has with a primary that has been late before.

**Fix.** Only a fellow member of the accused is believed, and not for ten minutes after the accused has been heard again in time. The first rule alone would leave the liar that matters most,
which is the shard's other backup. A liar that speaks only during a real stall still gets one early failover in ten minutes, and cannot be told from an honest node in that.

**Test.** `TestFalseWordThatAPrimaryIsDeadCostsItNoPatience`.

**Cost.** After an honest mistake, a failover behind a bad link can take up to 3 s.
