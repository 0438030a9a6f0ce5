package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// commands times each command that the other cases leave out, on a small run, a large one, and one of 64 steps.
func (b *bench) commands(ctx context.Context) error {
	return b.withCluster(ctx, usualSize, func(c *cluster) error {
		for _, folder := range []string{"examples/textbook", "examples/halvard", casesFolder + "/many-steps"} {
			for range b.runs {
				if err := c.showCommands(ctx, folder); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (c *cluster) showCommands(ctx context.Context, folder string) error {
	run, other := c.newRehearsal(inFolder(folder)), c.newRehearsal(inFolder(folder))
	if _, err := c.timed(ctx, other.args()...); err != nil {
		return err
	}
	backup, export := filepath.Join(c.scratch, "backup"), filepath.Join(c.scratch, "at-risk.csv")
	var figures []string
	for _, args := range [][]string{
		{"check", run.plan}, run.args(), {"runs"}, {"status"}, {"journal", run.name}, {"backup", backup, "--force"},
		{"owners", run.name}, {"diff", run.name, other.name}, {"verdicts", run.name, "--at-risk", "--output", export, "--force"}, {"backout", run.name},
	} {
		took, err := c.timed(ctx, args...)
		if err != nil {
			c.show(filepath.Base(folder), nil, strings.Join(figures, ", "))
			return err
		}
		figures = append(figures, fmt.Sprintf("%s %.2f", args[0], took.Seconds()))
	}
	c.show(filepath.Base(folder), nil, strings.Join(figures, ", ")+" s")
	return errors.Join(os.Remove(backup), os.Remove(export))
}
