package dnskey

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// DecodeXML reads a document, already in UTF-8 whatever it declares, into v. It refuses whatever follows.
func DecodeXML(file string, data []byte, v any) error {
	decoder := xml.NewDecoder(bytes.NewReader(data))
	decoder.CharsetReader = func(_ string, r io.Reader) (io.Reader, error) { return r, nil }
	err := decoder.Decode(v)
	if err == nil {
		return checkEnd(file, decoder)
	}
	line, _ := decoder.InputPos()
	cause := err.Error()
	if syntax, ok := errors.AsType[*xml.SyntaxError](err); ok {
		cause = syntax.Msg
	}
	return fault.BadInputf("cannot read this XML: %s", input.Quote(cause)).At(file, line).
		WithFix("check that the file is whole and unedited")
}

// checkEnd lets only comments, instructions and white space follow the outermost element.
func checkEnd(file string, decoder *xml.Decoder) error {
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return nil
		}
		switch token := token.(type) {
		case xml.Comment, xml.ProcInst:
			continue
		case xml.CharData:
			if len(bytes.TrimSpace(token)) == 0 {
				continue
			}
		}
		line, _ := decoder.InputPos()
		return fault.BadInputf("the file holds a second document, or other text after the first").At(file, line).
			WithFix("keep one in each file")
	}
}

// Element is an XML element with the line on which it starts.
type Element[T any] struct {
	Value T
	Line  int
}

// UnmarshalXML implements xml.Unmarshaler.
func (e *Element[T]) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	e.Line, _ = decoder.InputPos()
	return decoder.DecodeElement(&e.Value, &start)
}

// Packed is the text of an XML element, such as base64, without any white space.
type Packed string

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Packed) UnmarshalText(text []byte) error {
	*p = Packed(strings.Join(strings.Fields(string(text)), ""))
	return nil
}

// trustAnchor is the document of RFC 9718 section 2.
type trustAnchor struct {
	XMLName    xml.Name `xml:"TrustAnchor"`
	Zone       Element[Packed]
	KeyDigests []Element[keyDigest] `xml:"KeyDigest"`
}

type keyDigest struct {
	ValidFrom  string `xml:"validFrom,attr"`
	ValidUntil string `xml:"validUntil,attr"`
	KeyTag     uint16
	Algorithm  uint8
	DigestType uint8
	Digest     Packed
	PublicKey  Packed
	Flags      uint16
}

func scanTrustAnchor(file string, data []byte) (contents Contents, err error) {
	var document trustAnchor
	if err := DecodeXML(file, data, &document); err != nil {
		return Contents{}, err
	}
	if document.Zone.Value != "." {
		return Contents{}, fault.From(NotRoot(string(document.Zone.Value))).At(file, document.Zone.Line)
	}
	if len(document.KeyDigests) > maxEntries {
		return Contents{}, fault.BadInputf("the file is over the limit of %d keys", maxEntries).At(file, 0)
	}
	for _, element := range document.KeyDigests {
		switch entry, err := element.Value.entry(); {
		case errors.Is(err, errUnsupported):
			contents.Unsupported = append(contents.Unsupported, fault.From(err).At(file, element.Line))
		case err != nil:
			return Contents{}, fault.From(err).At(file, element.Line)
		default:
			contents.Entries = append(contents.Entries, entry)
		}
	}
	return contents, nil
}

func (d keyDigest) entry() (entry Entry, err error) {
	from, fromErr := optionalDate(d.ValidFrom)
	until, untilErr := optionalDate(d.ValidUntil)
	if err := cmp.Or(fromErr, untilErr); err != nil {
		return entry, err
	}
	entry.addPeriod(period{from, until})
	entry.Key, err = FromDS(&dns.DS{
		KeyTag: d.KeyTag, Algorithm: d.Algorithm, DigestType: d.DigestType, Digest: string(d.Digest),
	})
	if err != nil || d.PublicKey == "" {
		return entry, err
	}
	entry.Key, err = FromDNSKEY(&dns.DNSKEY{Algorithm: d.Algorithm, PublicKey: string(d.PublicKey)})
	if err != nil {
		return entry, err
	}
	// The tag and digest cover the flags, so they change when the key is revoked (RFC 9718 section 4.1.2).
	entry.Revoked = d.Flags == Revoked
	ds := entry.Record(d.Flags).ToDS(d.DigestType)
	if d.Flags != KSK && !entry.Revoked || ds == nil || ds.KeyTag != d.KeyTag ||
		!strings.EqualFold(ds.Digest, string(d.Digest)) {
		return entry, fault.BadInputf("the digest of key %d does not match its public key and flags", d.KeyTag).
			WithFix("do not trust this file; fetch it again from its publisher")
	}
	return entry, nil
}

func optionalDate(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	return input.ParseDate(text)
}
