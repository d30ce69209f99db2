# With four of five sealers paused, nodes refused half of the requests that one sealer can answer
State: fixed
Kind: broken promise
Found by: an independent tester of the nodes' answers for the past

**How it showed.** Four of five sealers were paused, and each of three nodes was asked for `/v1/commitments` once a second for 70 s. They refused 61 of 110 requests, to the end. [The manual](../../docs/faults.md) says that an audit needs one sealer.

**Cause.** A node asked its home first, and then the others in turn, and finds a silent one dead only after seconds. With no notices the home moves on every 4 s, so most requests began with a silent sealer, and outlasted their reader.

**Fix.** Until the next notice, `Link.Ask` begins with the sealer that last answered after another gave no reply. The nodes then refused 10 of 176 requests, all in the first 20 s.

**Cost.** The first search still goes through the silent sealers in turn, and its readers are refused meanwhile. Asking several at once would end that, but would multiply the load of sealers that are only slow.

**Test.** `TestRequestsStayWithTheOneSealerThatAnswersUntilANotice`.
