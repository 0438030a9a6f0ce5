package replica_test

import (
	"fmt"
	"testing"
)

func BenchmarkProposeAtAFollower(b *testing.B) {
	for _, size := range []int{1, 3, 5} {
		b.Run(fmt.Sprint(size, " replicas"), func(b *testing.B) {
			c := startCluster(b, "bench", size)
			c.propose(0, "first")
			follower := (c.leader() + 1) % size
			for b.Loop() {
				c.propose(follower, "command")
			}
		})
	}
}

func BenchmarkBarrierAtAFollower(b *testing.B) {
	c := startCluster(b, "bench", 5)
	follower := (c.leader() + 1) % 5
	for b.Loop() {
		c.read(follower)
	}
}

func BenchmarkUpload50MB(b *testing.B) {
	c := startCluster(b, "bench", 5)
	node, blobs := c.members[(c.leader()+1)%5].node(), randomBlobs(1000, 50_000)
	for b.Loop() {
		for _, blob := range blobs {
			blob[0]++
		}
		check(b, node.PutBlobs(b.Context(), blobs))
	}
}

func BenchmarkStartAlone(b *testing.B) {
	c := startCluster(b, "bench", 1)
	c.propose(0, "first")
	for b.Loop() {
		c.stop(0)
		c.start(0)
	}
}

func BenchmarkWriteAfterLosingTheLeader(b *testing.B) {
	c := startCluster(b, "bench", 5)
	for b.Loop() {
		b.StopTimer()
		leader := c.leader()
		c.stop(leader)
		b.StartTimer()
		c.propose((leader+1)%5, "command")
		b.StopTimer()
		c.start(leader)
		b.StartTimer()
	}
}
