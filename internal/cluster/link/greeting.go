package link

// A greeting opens each direction of a stream, and says whose it is. Its form must never change: gob fails on a whole
// Message if any of its fields has another type, whereas every release can read this as a Message, and a Message as
// this.
type greeting struct {
	Status *struct{ Node sender }
	Hello  *sender
}

type sender struct {
	Name, Data, Model, Instance string
	PID, Protocol, Threads      int
}

func senderOf(n Node) sender {
	return sender{n.Name, n.Data, n.Model, n.Instance, n.PID, n.Protocol, n.Threads}
}

func (s sender) node() Node {
	return Node{
		Name: s.Name, Data: s.Data, Model: s.Model, Instance: s.Instance,
		PID: s.PID, Protocol: s.Protocol, Threads: s.Threads,
	}
}

func greetingFor(first Message) (g greeting) {
	if first.Status != nil {
		g.Status = &struct{ Node sender }{senderOf(first.Status.Node)}
	}
	if first.Hello != nil {
		s := senderOf(*first.Hello)
		g.Hello = &s
	}
	return g
}

// foreign reports whether the sender is of another release, and gives the greeting as its first message.
func (g greeting) foreign() (Message, bool) {
	switch {
	case g.Status != nil:
		n := g.Status.Node.node()
		return Message{Status: &Status{Node: n}}, n.Mismatch() != ""
	case g.Hello != nil:
		n := g.Hello.node()
		return Message{Hello: &n}, n.Mismatch() != ""
	}
	return Message{}, false
}
