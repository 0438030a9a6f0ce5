package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

const (
	selfPath = "/v1/node"

	// answerWithin is how long a node may take to count as up, on a near network.
	answerWithin = time.Second
)

// revokedKey is the detail of a node that answers with one.
const revokedKey = "a revoked key answers at its address"

// release names what nodes must have in common to work together.
var release = fmt.Sprintf("model %s, protocol %d, journal format %d", jobs.Model, link.Protocol, journal.CommandFormat)

// A selfReport is what a node says about itself.
type selfReport struct {
	service.Node
	// Release holds the versions on which nodes must agree.
	Release string `json:"release"`
	// Term is a replica's Raft term.
	Term uint64 `json:"term,omitempty"`
	// Revoked lists the keys that a replica last knew to be revoked, and Recovering is set until it has caught up.
	Revoked    []string `json:"revoked,omitempty"`
	Recovering bool     `json:"recovering,omitempty"`
	// Empty is set while a replica's journal holds nothing.
	Empty bool `json:"empty,omitempty"`
	// Workers are those that a coordinator knows of.
	Workers []service.Node `json:"workers,omitempty"`
	// Runs are those that a coordinator leads, or is the one to claim.
	Runs []service.Activity `json:"runs,omitempty"`

	// The asker notes who answered, and what is known of the node without its word.
	witness wire.Witness
	learner bool
	down    service.Node
}

// survey asks every replica and coordinator directly and at once, so it needs
// no quorum. If a replica tells of other members or addresses, it asks there, but learns nothing from that one's word.
func survey(ctx context.Context, client *wire.Client, directory *config.Directory) service.Status {
	layout, reports := inquire(ctx, client, directory)
	return service.Status{Nodes: combine(reports, len(layout.Replicas)), Runs: combineRuns(reports)}
}

func inquire(ctx context.Context, client *wire.Client, directory *config.Directory) (config.Layout, []selfReport) {
	layout := directory.Layout()
	reports := askAll(ctx, client, layout)
	var heard []testimony
	for _, report := range reports[:len(layout.Replicas)] {
		heard = append(heard, testimony{Witness: report.witness})
	}
	told := layout.Updated(newestLayout(heard))
	for _, t := range heard {
		told = told.Updated(config.Announced(t.Members))
	}
	if supposed := directory.Supposing(told); supposed.Newer(layout) || !supposed.Equal(layout) {
		return supposed, askAll(ctx, client, supposed)
	}
	return layout, reports
}

// whileAnswering returns a context for a call that needs no quorum.
func whileAnswering(ctx context.Context, layout config.Layout) (context.Context, context.CancelFunc) {
	all := config.Addresses(slices.Concat(layout.Replicas, layout.Coordinators))
	return wire.Within(wire.WithoutSession(ctx), answerWithin, func() time.Duration { return wire.Reach(all...) })
}

// askAll returns the reports of the replicas, and then those of the coordinators.
func askAll(ctx context.Context, client *wire.Client, layout config.Layout) []selfReport {
	ctx, cancel := whileAnswering(ctx, layout)
	defer cancel()
	peers := layout.Peers()
	reports := make([]selfReport, len(peers))
	var asking sync.WaitGroup
	for i, peer := range peers {
		endpoint, _ := layout.Find(peer.Name)
		asking.Go(func() { reports[i] = ask(ctx, client, peer, endpoint.Address) })
	}
	asking.Wait()
	dropRevoked(reports, len(layout.Replicas))
	for i, replica := range layout.Replicas {
		reports[i].Voter, reports[i].learner = !replica.Learner, replica.Learner
	}
	return reports
}

// dropRevoked takes a node for down, whatever it says, if a majority of the replicas lists its key.
func dropRevoked(reports []selfReport, replicas int) {
	revoked := mostList(reports[:replicas], selfReport.revoked)
	for i, report := range reports {
		if report.Up && slices.Contains(revoked, report.witness.Key) {
			reports[i] = selfReport{Node: report.down}
			reports[i].Note(service.RevokedKey, revokedKey)
		}
	}
}

func (r selfReport) revoked() []string { return r.Revoked }
func (r selfReport) removed() []string { return config.Announced(r.witness.Members).Removed }

// mostList returns what is on the lists of a majority of the replicas.
func mostList(replicas []selfReport, list func(selfReport) []string) (agreed []string) {
	listed := map[string]int{}
	for _, report := range replicas {
		for _, item := range slices.Compact(slices.Sorted(slices.Values(list(report)))) {
			listed[item]++
			if listed[item] == len(replicas)/2+1 {
				agreed = append(agreed, item)
			}
		}
	}
	return agreed
}

func ask(ctx context.Context, client *wire.Client, peer pki.Peer, address string) selfReport {
	var report selfReport
	witness, err := client.Question(ctx, address, selfPath, &report)
	down := service.Node{Name: peer.Name, Role: Kind(peer.Role), Address: address}
	report.witness, report.down = witness, down
	switch {
	case errors.Is(err, pki.ErrRevoked):
		down.Note(service.RevokedKey, revokedKey)
	case errors.Is(err, pki.ErrStranger):
		down.Note(service.WrongNode, "another cluster answers at its address")
	case errors.Is(err, wire.ErrUnreachable):
		down.Note(service.NoAnswer, "no answer")
	case err != nil:
		down.Note(service.NoAnswer, err.Error())
	case report.Name != peer.Name:
		down.Note(service.WrongNode, report.Name+" answers at its address")
	case report.Release != release && report.Condition == "":
		report.Note(service.OtherRelease, cmp.Or(report.Detail, "runs another release, with "+report.Release))
		return report
	default:
		return report
	}
	return selfReport{Node: down, witness: wire.Witness{ShutsOut: witness.ShutsOut}}
}

// combine settles what the nodes disagree on. A replica that leads an old term,
// or only a minority, has been deposed though it may not know yet. A worker is
// up if any coordinator hears from it.
func combine(reports []selfReport, replicas int) []service.Node {
	var latest uint64
	answering, voters := 0, 0
	for _, report := range reports[:replicas] {
		latest = max(latest, report.Term)
		if report.learner {
			continue
		}
		voters++
		if report.Up {
			answering++
		}
	}
	var nodes, workers []service.Node
	for i, report := range reports {
		if i < replicas && (report.Term < latest || answering <= voters/2) {
			report.Leader = false
		}
		nodes = append(nodes, report.Node)
		workers = append(workers, report.Workers...)
	}
	return append(nodes, link.WithoutEchoes(workers, func(w service.Node) link.Node {
		return link.Node{Name: w.Name, Instance: w.Instance, Up: w.Up}
	})...)
}
