# `watch | import` drops the changes that come while its target is down
State: fixed
Kind: wrong answer
Found by: an independent tester

The target was stopped for two minutes while nine keys were written to the source. `import` named six lines as `refused: unreachable`, and went on. The copy lacked
them for good, while both programs kept running. The exit code 4 comes only when the watch ends, and a watch does not end.

`import` treated a feed as it treats a file, which can be imported again. It now sends a feed's records again for as long as their refusals may pass, and
`unknown` ones under their ids, and stops at any other failure. The full pipe holds the watch back meanwhile.

Test: `TestAFeedOutlastsAnOutageOfItsTarget`.
