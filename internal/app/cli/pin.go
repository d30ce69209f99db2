package cli

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func init() {
	register(groupOperate, pinCommand)
	register(groupOperate, unpinCommand)
}

func parseEpoch(text string) (uint64, error) {
	epoch, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, usageErrorf("%q is not an epoch's number", text)
	}
	return epoch, nil
}

func pinCommand(a *app) *cobra.Command {
	return withOperator(&cobra.Command{
		Use:   "pin [EPOCH]",
		Short: "Keep an epoch provable past the proof window, or list the pins",
		Long: "Keep an epoch that is still provable so, until 'shardroot unpin'. Nodes keep the records that\n" +
			"it needs, and one that is drained meanwhile waits until others have copied them. 'shardroot status'\n" +
			"says if a pin lacks a copy. Without EPOCH, list the pins.\n\n" +
			"It is refused if some shard is on no node that is up. If a second copy is not made within 30 s,\n" +
			"the epoch stays pinned but the command fails: start what is down, and run it again.",
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return a.listPins(cmd)
			}
			epoch, err := parseEpoch(args[0])
			if err != nil {
				return err
			}
			if _, err := a.amend(cmd, wire.Amendment{Pin: []uint64{epoch}}); err != nil {
				return err
			}
			return a.print(map[string]any{"epoch": epoch, "pinned": true}, "epoch %d is pinned", epoch)
		},
	})
}

func unpinCommand(a *app) *cobra.Command {
	return withOperator(&cobra.Command{
		Use:   "unpin EPOCH",
		Short: "End an operator's pin of an epoch",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			epoch, err := parseEpoch(args[0])
			if err != nil {
				return err
			}
			if _, err := a.amend(cmd, wire.Amendment{Unpin: []uint64{epoch}}); err != nil {
				return err
			}
			return a.print(map[string]any{"epoch": epoch, "pinned": false}, "no operator pins epoch %d now", epoch)
		},
	})
}

func (a *app) listPins(cmd *cobra.Command) error {
	roster, err := a.roster(cmd)
	if err != nil {
		return err
	}
	if len(roster.Pins) == 0 && !a.json {
		return a.print(nil, "no epoch is pinned")
	}
	for _, pin := range roster.Pins {
		object, by := map[string]any{"epoch": pin.Epoch, "pinned": true}, "an operator"
		if pin.Holder != 0 {
			object["until_epoch"], by = pin.Until, fmt.Sprintf("an export or audit, until epoch %d unless it is still running", pin.Until)
		}
		if err := a.print(object, "epoch %d is pinned by %s", pin.Epoch, by); err != nil {
			return err
		}
	}
	return nil
}
