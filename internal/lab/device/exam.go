package device

import (
	"cmp"
	"context"
	"time"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/plan"
)

// The exam's steps. The device is visited a day after each, and every stride while a key is on offer.
const (
	examTTL = 2 * day
	// A stride outlasts the TTL, so every visit must bring a fetch.
	stride   = 3 * day
	offerFor = 13 * stride

	leapAt       = 24 * day // The first signatures have expired.
	offerAt      = leapAt + stride
	switchAt     = offerAt + offerFor
	offerAgainAt = switchAt + 2*stride
	backAt       = offerAgainAt + offerFor + stride
	leaveAt      = backAt + leapAt + stride
	// The operator's plan is walked between these two.
	forgeAt = leaveAt + stride
	examEnd = forgeAt + stride
)

// The exam offers examKey for a hold-down. forgedKey signs without ever having been published.
const examKey, forgedKey = "~exam", "~forged"

// examFor returns a rollover from the plan's anchors that every validator can follow without TCP or another algorithm.
func examFor(p *plan.Plan) *plan.Plan {
	anchors := p.Initial.Established()
	offered, forged := []string{examKey}, []string{forgedKey}
	like := p.Keys[anchors[0]]
	small := dnskey.Key{Algorithm: like.Algorithm, Bits: min(like.Bits, 2048), Sizes: like.Sizes}
	keys := map[string]dnskey.Key{examKey: small, forgedKey: small}
	for _, name := range anchors {
		keys[name] = p.Keys[name]
	}
	return &plan.Plan{
		Start: p.Start, End: examEnd, Keys: keys, Initial: plan.Initial{Publish: anchors, Sign: anchors},
		Zone: plan.Zone{
			DNSKEYTTL: examTTL, MaxTTL: examTTL, SignatureValidity: 14 * day,
			ResignEvery: stride, InceptionOffset: hour,
			ZSK: []plan.Series{{Algorithm: like.Algorithm, Bits: min(like.Bits, 1024), Sizes: like.Sizes}},
		},
		Sites: []plan.Site{{Name: "lab", Share: whole, MaxReply: plan.DefaultMaxReply}},
		Steps: []plan.Step{
			{ID: "offer", At: offerAt, Publish: offered},
			{ID: "switch", At: switchAt, Sign: offered},
			{ID: "offer-again", At: offerAgainAt, Sign: anchors[:1]},
			{ID: "switch-again", At: offerAgainAt + offerFor, Sign: offered},
			{ID: "back", At: backAt, Sign: anchors, Remove: offered},
			{ID: "forge", At: forgeAt, Publish: forged, Sign: forged},
		},
	}
}

func (t *trial) examine(ctx context.Context, exam *stage) error {
	for _, part := range []func(context.Context, *stage) error{
		t.meet, t.tryClock, t.tryLearning, t.tryRestart, t.tryLearningAtStarts, t.comeBack,
	} {
		if err := part(ctx, exam); err != nil {
			return cmp.Or(ctx.Err(), err)
		}
	}
	return nil
}

// meet waits for the device to validate at the real time.
func (t *trial) meet(ctx context.Context, _ *stage) error {
	t.Notef("Waiting for %s to validate with the root at %s.", t.Device, t.Listen)
	// It has been without a root until now, and may have given up on that for a while.
	if t.Restart != nil && t.probe(ctx) != rig.Secure {
		if err := t.Restart(ctx); err != nil {
			return err
		}
	}
	status, ok := t.await(ctx, func(s rig.Status) bool { return s == rig.Secure })
	switch {
	case ok && t.root.traffic().queries > 0:
		return nil
	case status == rig.Silent && t.root.traffic().queries == 0:
		return fault.Unavailablef("the device at %s does not answer", t.Device).
			WithFix("check --device, and that it admits this machine as a client; or give a longer --wait")
	case t.root.traffic().queries == 0:
		return fault.BadInputf("the device does not ask the root at %s", t.Listen).
			WithFix("make that its only root server or forwarder")
	}
	return fault.BadInputf("the device does not validate the lab's root (%s)", status).
		WithFix("reset it, turn validation on, and give it the real time and the anchor that --anchor prints")
}

// sit visits the exam on the day after some moment. The copy that the device had must have expired by then.
func (t *trial) sit(ctx context.Context, exam *stage, at int64) (rig.Status, error) {
	l, err := t.visit(ctx, exam, at+day)
	if err == nil && !l.fetched {
		if l.status == rig.Silent {
			return l.status, inconclusivef("It stopped answering on day %d of the exam.", at/day+1)
		}
		err = inconclusivef("It did not fetch the key set again when its clock had passed the TTL. " +
			"So it ignores the clock, or its timers do.")
	}
	return l.status, err
}

// pass is sit for a moment at which the device's own anchor signs.
func (t *trial) pass(ctx context.Context, exam *stage, at int64) error {
	status, err := t.sit(ctx, exam, at)
	if err == nil && status != rig.Secure {
		return inconclusivef("It failed (%s) on day %d of the exam, although its own anchor signed the key set. "+
			"It may ignore the clock.", status, at/day+1)
	}
	return err
}

func (t *trial) tryClock(ctx context.Context, exam *stage) error {
	t.Notef("Moving its clock, and offering it a new key.")
	return t.pass(ctx, exam, leapAt)
}

// offer publishes the key for longer than a hold-down, and returns the status once it signs alone.
func (t *trial) offer(ctx context.Context, exam *stage, from int64, afterVisit func() error) (rig.Status, error) {
	for at := from; at < from+offerFor; at += stride {
		if err := t.pass(ctx, exam, at); err != nil {
			return "", err
		}
		if err := afterVisit(); err != nil {
			return "", err
		}
	}
	return t.sit(ctx, exam, from+offerFor)
}

func (t *trial) tryLearning(ctx context.Context, exam *stage) error {
	status, err := t.offer(ctx, exam, offerAt, func() error { return nil })
	if err != nil {
		return err
	}
	t.Learns = factOf(status == rig.Secure)
	if t.Learns == No {
		t.Enforces = factOf(status != rig.Insecure)
	}
	return nil
}

// restart returns the device's status once it answers again. A command may return before the device is down, or do
// nothing, so the restart is seen only by a fetch. Whatever follows RFC 5011 makes one as it starts.
func (t *trial) restart(ctx context.Context, mustFetch bool) (status rig.Status, seen bool, err error) {
	before := t.root.traffic().fetches
	if err := t.Restart(ctx); err != nil {
		return "", false, err
	}
	t.settle(ctx)
	certain := t.root.traffic().fetches > before // No probe has set that off.
	unanswered := 0
	status, seen = t.await(ctx, func(s rig.Status) bool {
		if s == rig.Silent {
			unanswered++
		}
		certain = certain || s != rig.Secure && s != rig.Silent
		return s != rig.Silent && (!mustFetch || t.root.traffic().fetches > before)
	})
	if mustFetch && seen && !certain {
		status, seen = t.awaitLateRestart(ctx)
		seen = seen || unanswered > 1 // A single probe may have been lost.
	}
	if status == rig.Silent {
		return status, false, inconclusivef("It did not answer within %s of a restart.", t.Wait)
	}
	l, err := t.lookAt(ctx, t.clock) // It may have lost the time.
	return l.status, seen, err
}

// awaitLateRestart is for a device that has only fetched when it was asked, as it may with a short-lived cache.
// That was its start only if it neither goes down nor fetches again.
func (t *trial) awaitLateRestart(ctx context.Context) (status rig.Status, seen bool) {
	before := t.root.traffic().fetches
	status, seen = t.await(ctx, func(s rig.Status) bool { return s != rig.Secure })
	if !seen {
		return status, t.root.traffic().fetches == before
	}
	return t.await(ctx, func(s rig.Status) bool { return s != rig.Silent })
}

// tryRestart comes while the learned key signs alone.
func (t *trial) tryRestart(ctx context.Context, _ *stage) error {
	if t.Learns != Yes || t.Restart == nil {
		return nil
	}
	t.Notef("It has learned the key. Restarting it.")
	status, seen, err := t.restart(ctx, true)
	switch {
	case err != nil:
	case seen:
		t.KeepsState = factOf(status == rig.Secure)
	default:
		t.Notef("No fetch followed the restart, so it may not have happened.")
	}
	return err
}

// tryLearningAtStarts tells fixed anchors from probes that go by the time since the start, which no clock moves.
func (t *trial) tryLearningAtStarts(ctx context.Context, exam *stage) error {
	if t.Learns != No || t.Restart == nil {
		return nil
	}
	t.Notef("It has not learned the key. Offering it again, with restarts.")
	status, err := t.offer(ctx, exam, offerAgainAt, func() error {
		_, _, err := t.restart(ctx, false)
		return err
	})
	if err != nil || status != rig.Secure {
		return err
	}
	t.Learns = Open
	return inconclusivef("It learned the key only when it was restarted. " +
		"Either its probes ignore the clock, or it makes none but at a start.")
}

// comeBack returns to the plan's anchors. A device that has ended a hold-down has shown that it reads the clock.
// Any other must now reject signatures that have expired by it.
func (t *trial) comeBack(ctx context.Context, exam *stage) error {
	if t.Learns == No {
		t.root.serve(exam, backAt)
		l, err := t.lookAt(ctx, exam.date(backAt+leapAt))
		if err != nil {
			return err
		}
		if l.status == rig.Secure {
			t.Learns = Open
			return inconclusivef("It accepts signatures that have expired, so it may ignore the clock.")
		}
	}
	if t.KeepsState == No { // A BIND that could not make its state at the last start would follow no further rollover.
		if _, err := t.visit(ctx, exam, backAt); err != nil {
			return err
		}
		if _, _, err := t.restart(ctx, true); err != nil {
			return err
		}
	}
	return t.pass(ctx, exam, leaveAt)
}

// tryForgery has a key sign that a learner has never seen. Nothing that needs a probe may follow it: a BIND whose
// probe fails while it is writing its state makes no further one. See journal/bugs/forgery-stopped-binds-probes.md.
func (t *trial) tryForgery(ctx context.Context, walked *stage, p *plan.Plan) error {
	if t.Learns != Yes || t.Phases[len(t.Phases)-1].FailingAtEnd {
		return nil
	}
	exam, err := newStage(examFor(p), t.Listen.Addr(), t.Keyring)
	if err != nil {
		return err
	}
	cachedFor := walked.Sets[walked.SetAt(walked.End-1)].TTL
	exam.Start = t.clock.Add(time.Duration(max(emptying, cachedFor)-forgeAt) * time.Second)
	status, err := t.sit(ctx, exam, forgeAt)
	switch {
	case err != nil:
		return err
	case status == rig.Secure:
		t.Learns = Open
		return inconclusivef("It took a key set as valid that none of its anchors signed.")
	}
	t.Enforces = factOf(status != rig.Insecure)
	return nil
}

// tryTCP comes last, since a program may give up for good on a server whose TCP it cannot reach.
func (t *trial) tryTCP(ctx context.Context) error {
	if !t.root.traffic().overTCP {
		t.ask(ctx, tooLarge, true)
	}
	return ctx.Err()
}
