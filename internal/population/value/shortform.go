package value

import (
	"strings"
	"unicode"
)

// Short forms are lists and records written as plain words, for a spreadsheet's cells:
//
//	K1 K2                                a list of keys
//	K1 K2@2027-07-12                     learned keys, the second one pending
//	at 10d for 2h; every 7d for 10m      a list of schedules
//	at_start every 1d                    when anchors are refreshed
//	cache-a cache-b                      several upstreams
//	none                                 an empty list, or no refresh

// IsNone reports whether text is the word for an empty list. Alone in a cell, it is never a name.
func IsNone(text string) bool { return strings.EqualFold(text, "none") }

// expand returns a list that holds only n.
func (e *Encoder) expand(n Node) []Node {
	e.spare = append(e.spare, n)
	return e.spare[len(e.spare)-1:]
}

func (e *Encoder) shortList(n *Node, k *Kind) []Node {
	if IsNone(n.Text) {
		return nil
	}
	separates := func(r rune) bool { return r == ';' || r == '\n' }
	if k.Item == keys || k.Item == LearnedEntry || k.ofWords {
		separates = separatesNames
	}
	first := len(e.spare)
	for item := range strings.FieldsFuncSeq(n.Text, separates) {
		e.add(n, "", item)
	}
	return e.spare[first:]
}

// shortRecord starts a field at each word that names one. Words before that belong to the first field.
func (e *Encoder) shortRecord(n *Node, k *Kind) []Node {
	first := len(e.spare)
	if k == LearnedEntry {
		key, since, _ := strings.Cut(n.Text, "@")
		e.add(n, "key", key)
		e.add(n, "pending_since", since)
		return e.spare[first:]
	}
	if k == anchorRefresh && IsNone(n.Text) {
		return nil
	}
	name := k.Fields[0].Name
	start := 0
	end := 0
	for word := range strings.SplitSeq(n.Text, " ") {
		if next := strings.ToLower(strings.TrimSuffix(word, ":")); k.position(next) >= 0 {
			e.addField(n, name, n.Text[start:end])
			name, start = next, end+len(word)
		}
		end += len(word) + 1
	}
	e.addField(n, name, n.Text[start:])
	return e.spare[first:]
}

// addField lets "at_start" alone mean that it is true.
func (e *Encoder) addField(parent *Node, name, text string) {
	if name == "at_start" && strings.Trim(text, " ,") == "" {
		text = "true"
	}
	e.add(parent, name, text)
}

// CacheWords splits text that may name several upstreams, and returns nil for one word.
// An id may hold spaces or brackets of its own, so only the binder can tell which is meant.
func CacheWords(text string) []string {
	if strings.LastIndexByte(text, '[') == 0 && strings.IndexByte(text, ']') == len(text)-1 {
		text = text[1 : len(text)-1]
	} else if !strings.ContainsFunc(text, separatesNames) {
		return nil
	}
	return strings.FieldsFunc(text, separatesNames)
}

func separatesNames(r rune) bool { return r == ';' || r == ',' || unicode.IsSpace(r) }

func (e *Encoder) add(parent *Node, name, text string) {
	text = strings.Trim(text, " \t\r,")
	if text != "" {
		e.spare = append(e.spare, Node{Shape: Scalar, Name: name, Text: text, Line: parent.Line})
	}
}
