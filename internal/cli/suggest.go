package cli

import (
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
)

// A suggestion is a command to try next.
type suggestion struct {
	purpose string
	words   []string
}

func try(purpose string, words ...string) suggestion { return suggestion{purpose, words} }

// suggest ends a view with commands that can be pasted into a shell as they are.
func (a *app) suggest(s *screen, suggestions ...suggestion) {
	if len(suggestions) == 0 {
		return
	}
	s.heading("Next")
	commands, width := make([]string, len(suggestions)), 0
	for i, suggestion := range suggestions {
		commands[i] = display.Command(a.unambiguous(slices.Concat(suggestion.words, a.placeFlags)))
		width = max(width, len(commands[i]))
	}
	for i, suggestion := range suggestions {
		command, comment := commands[i], "  # "+suggestion.purpose
		if room := screenWidth - len("  "+comment); len(command) <= room {
			s.line(fmt.Sprintf("  %-*s", min(width, room), command), faint(comment))
		} else {
			s.line("  ", command)
		}
	}
}

// unambiguous moves a command's required arguments behind "--" if one of them could be taken for a flag.
func (a *app) unambiguous(words []string) []string {
	cmd, _, err := a.root.Find(words[:1])
	if err != nil {
		return words
	}
	end := 1
	for usage := strings.Fields(cmd.Use); end < min(len(usage), len(words)); end++ {
		if strings.ContainsAny(usage[end], "[-") {
			break
		}
	}
	required := words[1:end]
	if !slices.ContainsFunc(required, func(word string) bool { return strings.HasPrefix(word, "-") }) {
		return words
	}
	return slices.Concat(words[:1], words[end:], []string{"--"}, required)
}
