package service

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
)

func (l *Local) OnPlay(note func(*engine.Job)) { l.probe.plays = note }

func (l *Local) OnOmission(note func(population.Omission)) { l.probe.omits = note }
