package coordinator

import (
	"regexp"
	"strconv"
	"strings"
	"sync"
)

var knobRe = regexp.MustCompile(`([a-z])([0-9]*)`)
var knobMemo sync.Map

func knob(run string, k string) int {
	v, ok := knobMemo.Load(run)
	if !ok {
		m := map[string]int{}
		for _, part := range strings.Split(run, "-") {
			if rest, ok := strings.CutPrefix(part, "x"); ok {
				for _, f := range knobRe.FindAllStringSubmatch(rest, -1) {
					n, _ := strconv.Atoi(f[2])
					m[f[1]] = max(n, 1)
				}
			}
		}
		v = m
		knobMemo.Store(run, m)
	}
	return v.(map[string]int)[k]
}
