package cli

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/internal/app/registry"
)

func init() { register(groupOperate, initCommand) }

// A registry on real machines cannot be given more slots or shard numbers
// later, so it starts with room for some tens of millions of records.
const (
	initShards  = 128
	initSlots   = 1024
	initSealers = 5
)

const onePartyWarning = `The opening key was made on this machine, so it trusts one party: anyone who
copied its secrets from memory just now could forge proofs. They were never
stored. For a key that needs only one honest party among many, pass --key.`

type initFlags struct {
	specFlags
	dir, machinesPath string
	each              registry.Machine
	sealers           int
	restore           restoreFlags
}

func initCommand(a *app) *cobra.Command {
	var f initFlags
	cmd := &cobra.Command{
		Use:   "init --dir FOLDER (HOST... | --machines FILE)",
		Short: "Create a registry for real machines",
		Long: "Create a registry: its keys, certificates, ranges and placement, and a folder for each machine.\n" +
			"Copy each folder to its machine and run 'shardroot serve FOLDER' there.\n\n" +
			"A host is in one failure domain, except localhost, 127.0.0.1 and ::1, which are for trials. In\n" +
			"--machines, an empty domain is that of the host's other lines, or else the host itself. An empty\n" +
			"site is that of the domain's other lines, or else the only site. With several sites, each domain\n" +
			"must name its own.\n\n" +
			"With --from, it restores the registry that --config names, under the same key, after the loss of its cluster.\n" +
			"That declares every epoch after the backup's last one lost, so it first shows its plan, and at a terminal asks.\n" +
			"A script goes on only if the plan has no warning, or with --epoch. It needs room for twice the records in FOLDER,\n" +
			"and goes on from there if it is run again. " + bucketHelp,
		Example: "  shardroot init --dir reg 10.0.0.1 10.0.0.2 10.0.0.3 10.0.0.4 10.0.0.5\n" +
			"  shardroot --config old/reader.json init --dir new --from s3://backups/registry --recovery-key k1 a.example b.example c.example",
		RunE: func(cmd *cobra.Command, hosts []string) error { return a.runInit(cmd, &f, hosts) },
	}
	defaults := registry.DefaultSpec()
	defaults.Shards, defaults.Slots = initShards, initSlots
	flags := cmd.Flags()
	f.add(flags, defaults)
	flags.StringVar(&f.dir, "dir", "", "the `folder` to create; it must be empty or missing")
	flags.StringVar(&f.machinesPath, "machines", "", "a CSV `file` with the column host, and any of nodes, sealers, site, domain and port")
	flags.IntVar(&f.each.Nodes, "nodes-per-machine", 1, "node processes on each machine")
	flags.IntVar(&f.each.Port, "port", registry.DefaultPort, "each machine's first port")
	flags.IntVar(&f.sealers, "sealers", initSealers, "sealers, one to a machine; 3 if there are under 5 machines")
	f.restore.add(a, cmd)
	return cmd
}

func (a *app) runInit(cmd *cobra.Command, f *initFlags, hosts []string) error {
	if f.dir == "" || (len(hosts) == 0) == (f.machinesPath == "") {
		return usageErrorf("init needs --dir, and either hosts or --machines")
	}
	if err := f.restore.check(cmd); err != nil {
		return err
	} else if err := f.readMachines(hosts); err != nil {
		return err
	}
	if err := f.placeSealers(cmd.Flags().Changed("sealers")); err != nil {
		return withCode(exitUsage, err)
	}
	if err := f.read(a, cmd.Flags()); err != nil {
		return err
	}
	if err := f.Validate(); err != nil {
		return withCode(exitUsage, err)
	}
	if f.restore.from != "" {
		return a.initFrom(cmd, f)
	}
	domains, sites, err := f.Places()
	if err != nil {
		return err
	}
	bar := a.progress("Writing the opening key")
	key, err := registry.Create(cmd.Context(), f.dir, f.Spec, bar.set)
	bar.clear()
	if err != nil {
		return err
	}

	folders := f.folders()
	keyHolder := folders[slices.IndexFunc(f.Machines, hasSealer)]
	id, config := key.ID(), filepath.Join(f.dir, registry.ClientFile)
	parties, trust := 1, onePartyWarning
	if f.Key != nil {
		parties = len(f.Key.Transcript)
		trust = fmt.Sprintf("Parties to the opening key: %d. It is sound if one of them kept no secrets.", parties)
	}
	return a.print(map[string]any{
		"registry": hex.EncodeToString(id[:]), "config": config, "machines": folders, "key_holder": keyHolder,
		"shards": f.Shards, "shard_numbers": key.Params().Shards(), "slots": key.Params().Slots(), "key_parties": parties,
		"domains": domains, "sites": sites,
	}, "Created a registry of %d shards (room for %d) with %d slots each, for %d machines.\nFailure domains: %d. Sites: %d.\n\n"+
		"1. Copy each folder in %s to its machine. All are small but\n   the sealers', which hold the opening key.\n"+
		"2. On each machine, within a day: shardroot serve FOLDER\n"+
		"3. Here: shardroot --config %s status\n\n"+
		"Keep %s secret: it issues every certificate.\n\n%s",
		f.Shards, key.Params().Shards(), key.Params().Slots(), len(folders), domains, sites, filepath.Dir(keyHolder),
		config, filepath.Join(f.dir, registry.AuthorityFile), trust)
}

func (f *initFlags) folders() (all []string) {
	for i := range f.Machines {
		all = append(all, f.MachineDir(f.dir, i))
	}
	return all
}

func hasSealer(m registry.Machine) bool { return m.Sealers != 0 }

func (f *initFlags) readMachines(hosts []string) error {
	for _, host := range hosts {
		f.each.Host = host
		f.Machines = append(f.Machines, f.each)
	}
	if f.machinesPath == "" {
		return nil
	}
	file, err := os.Open(f.machinesPath)
	if err != nil {
		return err
	}
	defer file.Close()
	if f.Machines, err = registry.ParseMachines(file, f.each); err != nil {
		return fmt.Errorf("%s: %w", f.machinesPath, err)
	}
	return nil
}

// placeSealers chooses the sealers' machines, unless the list of machines has.
func (f *initFlags) placeSealers(countGiven bool) error {
	switch listed := slices.ContainsFunc(f.Machines, hasSealer); {
	case listed && countGiven:
		return fmt.Errorf("%s already says where the sealers are, so leave out --sealers", f.machinesPath)
	case listed:
		return nil
	case !countGiven && len(f.Machines) < initSealers:
		f.sealers = 3
	}
	return registry.SpreadSealers(f.Machines, f.sealers)
}
