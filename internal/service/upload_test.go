package service

import (
	"encoding/hex"
	"testing"
	"time"
)

func TestAnUploadThroughAnyReplicaIsSparedForItsLife(t *testing.T) {
	var u uploads
	var chunk [32]byte
	hash, now := hex.EncodeToString(chunk[:]), time.Now()
	if !u.expects(hash, now.Add(-time.Minute)) || u.expects(hash, now.Add(-uploadLife)) {
		t.Error("a recent upload elsewhere is not spared, or an old one is")
	}
	u.settle([][32]byte{chunk})
	if u.expects(hash, now.Add(-time.Minute)) || !u.expects(hash, time.Now().Add(time.Second)) {
		t.Error("an upload whose write has come is spared, or a later one is not")
	}
}
