package cli

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/lab/labtest"
)

// TestLabScripts runs the scripts that need real resolvers.
func TestLabScripts(t *testing.T) {
	testsize.Long(t)
	labtest.Rig(t)
	params := scriptParams(t, "testdata/lab")
	setUp := params.Setup
	params.Setup = func(env *testscript.Env) error {
		env.Setenv("ROLLCALL_LAB_PROGRAMS", labtest.Programs())
		env.Setenv("XDG_CACHE_HOME", env.WorkDir)
		return setUp(env)
	}
	testscript.Run(t, params)
}
