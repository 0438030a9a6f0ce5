package cli

import (
	_ "embed"
	"path/filepath"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/schema"
)

var (
	//go:embed starter/plan.yaml
	starterPlan []byte
	//go:embed starter/population.yaml
	starterPopulation []byte
)

func (a *app) initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "init [DIR]",
		Short:   "Write a commented plan and population to start from",
		Long:    "Write a commented plan and population, and their JSON Schemas for editors.",
		Example: "  rollcall init\n  rollcall init rollover-2030",
		Args:    arguments("[DIR]"),
		RunE: func(_ *cobra.Command, args []string) error {
			dir := "."
			if len(args) > 0 {
				dir = args[0]
			}
			files, err := a.writeStarter(dir)
			if err != nil {
				return err
			}
			return a.print(map[string][]string{"files": files}, func(s *screen) {
				for _, file := range files {
					s.line("Wrote ", file)
				}
				plan, population := display.Argument(files[0]), display.Argument(files[1])
				s.heading("Next")
				s.line("  rollcall check ", plan)
				s.line("  rollcall rehearse ", plan, " --population ", population, " --seed 1 --name first")
			})
		},
	}
	writesFiles(cmd)
	return cmd
}

// writeStarter returns the files that it wrote, the plan and the population first.
// Without --force, it writes nothing if either of those exists, and keeps a schema that does.
func (a *app) writeStarter(dir string) (written []string, err error) {
	files := []struct {
		name string
		data []byte
	}{
		{"plan.yaml", starterPlan}, {"population.yaml", starterPopulation},
		{"plan.schema.json", schema.Plan}, {"population.schema.json", schema.Population},
	}
	for _, file := range files[:2] {
		if err := a.output.CheckFile(filepath.Join(dir, file.name)); err != nil {
			return nil, err
		}
	}
	for i, file := range files {
		path := filepath.Join(dir, file.name)
		if i >= 2 && exists(path) && !a.output.Force {
			continue
		}
		if err := a.writeBytes(path, file.data); err != nil {
			return nil, err
		}
		written = append(written, path)
	}
	return written, nil
}
