# A pinned epoch could no longer be proven after the nodes' disks were replaced one at a time
State: fixed
Kind: lost data
Found by: an independent tester of the store

Four nodes were wiped in turn, each once `status` called the registry whole. Every read of the pinned epoch was then refused with `not_held`.

A repair brought only the newest cut, no report told of the lack, and neither reads nor the scrub reported damage in an older cut. Members now
copy, check and scrub their pins, and `status` and `ready` go by that. [Copies of the past](../pins.md) has the design and the cost.

`TestPinsSurviveDisksReplacedInTurn` and the other scenarios of `internal/testing/sim/pins_test.go` show it. In the rerun, all 8 reads were answered.
