package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/fault"
)

// version is set by release builds: -ldflags "-X halvard.example/rollcall/internal/cli.version=1.0.0".
var version string

func init() { cobra.EnableCommandSorting = false }

// addCommands lists every command, in the order of the help page.
func (a *app) addCommands(root *cobra.Command) {
	addGroup(root, "Prepare", a.initCommand(), a.importCommand(), a.checkCommand())

	addGroup(root, "Rehearse",
		a.rehearseCommand(), a.stepCommand(), a.approveCommand(),
		a.amendCommand(), a.branchCommand(), a.sweepCommand(), a.runsCommand(),
		a.cancelCommand(), a.deleteCommand())
	addGroup(root, "Understand", a.reportCommand(), a.verdictsCommand(), a.ownersCommand(), a.explainCommand(),
		a.remedyCommand(), a.sizeCommand(), a.sensitivityCommand(), a.diffCommand(), a.backoutCommand(),
		a.observeCommand(), lasting(a.watchCommand()), lasting(a.consoleCommand()))
	addGroup(root, "Audit", a.journalCommand(), a.backupCommand())

	addGroup(root, "Compare with real resolvers", a.labCommand())

	addGroup(root, "Run a cluster", lasting(a.upCommand()), a.statusCommand(), a.clusterCommand(),
		a.serveCommand(), a.restoreCommand())
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}

func (a *app) rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "rollcall",
		Short: "Rehearse a DNSSEC root key rollover against millions of simulated resolvers",
		Long: `Rollcall rehearses a DNSSEC root key rollover against millions of simulated resolvers,
and tells you who would stop validating, at which step, and why.

Exit codes: 0 done; 1 internal error; 2 bad input; 3 refused by a gate, or a rule or
limit is broken; 4 no quorum, or time ran out.`,
		Example: `  rollcall init
  rollcall check plan.yaml
  rollcall rehearse plan.yaml --population population.yaml --seed 1 --name first
  rollcall owners first`,
		Version:       buildVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetOut(a.stdout)
	root.SetErr(a.stderr)
	flags := root.PersistentFlags()
	flags.StringVar(&a.data, "data", ".rollcall", "keep runs in `DIR`, without a cluster")
	flags.StringVar(&a.cluster, "cluster", "", "use the cluster of this client `FILE` (default $ROLLCALL_CLUSTER)")
	flags.BoolVar(&a.json, "json", false, "print one JSON document")
	flags.DurationVar(&a.timeout, "timeout", 0, "give up after this long, such as 30s")
	a.addCommands(root)
	for _, cmd := range root.Commands() {
		a.frame(cmd)
	}
	return root
}

// frame gives cmd and its subcommands the behaviour that all commands share.
func (a *app) frame(cmd *cobra.Command) {
	for _, sub := range cmd.Commands() {
		a.frame(sub)
	}
	run := cmd.RunE
	if run == nil {
		// Cobra would answer a mistyped subcommand with the help page and exit code 0.
		cmd.Args = cobra.NoArgs
		run = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		a.started = true
		if err := cmp.Or(checkRepeats(cmd, a.args), checkNotEmpty(cmd), checkWords(cmd)); err != nil {
			return err
		}
		a.readEnvironment(cmd)
		if err := a.checkOutputs(cmd); err != nil {
			return err
		}
		if _, lasts := cmd.Annotations[lastingAnnotation]; lasts {
			return run(cmd, args)
		}
		return a.limited(cmd.Context(), func(ctx context.Context) error {
			cmd.SetContext(ctx)
			return run(cmd, args)
		})
	}
}

// checkNotEmpty refuses an empty value, as an unset variable gives, where it would silently lift a check
// or choose another journal.
func checkNotEmpty(cmd *cobra.Command) error {
	for _, name := range []string{"ca", "head", "cluster", "data"} {
		if flag := cmd.Flags().Lookup(name); flag != nil && flag.Changed && flag.Value.String() == "" {
			return fault.BadInputf("--%s is empty", name).WithFix("give it a value, or leave it out")
		}
	}
	return nil
}

// checkWords refuses words that the journal would keep for good with some of their letters replaced.
func checkWords(cmd *cobra.Command) error {
	for _, name := range []string{"note", "reason"} {
		if flag := cmd.Flags().Lookup(name); flag != nil && !utf8.ValidString(flag.Value.String()) {
			return fault.BadInputf("--%s is not UTF-8", name).WithFix("convert it to UTF-8")
		}
	}
	return nil
}

// readEnvironment settles where the runs are kept. A flag wins over the environment.
func (a *app) readEnvironment(cmd *cobra.Command) {
	switch {
	case a.cluster != "":
		a.placeFlags = []string{"--cluster", a.cluster}
	case cmd.Flags().Changed("data"):
		a.placeFlags = []string{"--data", a.data}
	default:
		a.cluster = os.Getenv("ROLLCALL_CLUSTER")
	}
}

// arguments accepts the named positional arguments. A name in brackets is optional.
func arguments(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		if len(args) > len(names) {
			return fmt.Errorf("unexpected argument %q", args[len(names)])
		}
		if len(args) < len(names) && !strings.HasPrefix(names[len(args)], "[") {
			return fmt.Errorf("%s is missing", names[len(args)])
		}
		return nil
	}
}

func buildVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}
