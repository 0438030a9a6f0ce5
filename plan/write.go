package plan

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
)

// formatVersion is the version of the stored form of a plan.
const formatVersion = 1

// MarshalJSON writes the canonical form, which is itself a plan file and names no other file.
func (p *Plan) MarshalJSON() ([]byte, error) { return p.canonical(), nil }

// UnmarshalJSON reads and validates a plan with Parse.
func (p *Plan) UnmarshalJSON(data []byte) error {
	parsed, err := Parse("plan", data)
	if err == nil {
		*p = *parsed
	}
	return err
}

// Hash is the SHA-256 of the canonical form, in hexadecimal. It does not depend on how the file spelled the plan,
// but it does on whether a field is given or follows from another.
func (p *Plan) Hash() string {
	sum := sha256.Sum256(p.canonical())
	return hex.EncodeToString(sum[:])
}

func (p *Plan) canonical() []byte { return p.file().encode() }

func (f planFile) encode() []byte {
	return must.Have(json.Marshal(f)) // a planFile holds only strings and integers
}

// planFile and its parts are a plan as it is written.
type planFile struct {
	Format  int                `json:"format"`
	Name    string             `json:"name,omitempty"`
	Start   string             `json:"start"`
	End     string             `json:"end"`
	Zone    zoneFile           `json:"zone"`
	Keys    map[string]keyFile `json:"keys"`
	Initial initialFile        `json:"initial"`
	Sites   []siteFile         `json:"sites,omitempty"`
	Steps   []stepFile         `json:"steps,omitempty"`
	Limits  *limitsFile        `json:"limits,omitempty"`
}

type zoneFile struct {
	DNSKEYTTL         string       `json:"dnskey_ttl"`
	SignatureValidity string       `json:"signature_validity"`
	ResignEvery       string       `json:"resign_every"`
	InceptionOffset   string       `json:"inception_offset"`
	MaxTTL            string       `json:"max_ttl,omitempty"`
	ZSK               []seriesFile `json:"zsk"`
	Faults            []periodFile `json:"faults,omitempty"`
}

type seriesFile struct {
	keyFile
	From      string     `json:"from,omitempty"`
	Until     string     `json:"until,omitempty"`
	FirstRoll string     `json:"first_roll,omitempty"`
	RollEvery string     `json:"roll_every,omitempty"`
	Overlap   string     `json:"overlap"`
	Rolls     []rollFile `json:"rolls,omitempty"`

	PublishedFrom  string `json:"published_from,omitempty"`
	PublishedUntil string `json:"published_until,omitempty"`
	SignsKeySet    bool   `json:"signs_key_set,omitempty"`
}

type rollFile struct {
	From  string `json:"from,omitempty"`
	At    string `json:"at"`
	Until string `json:"until,omitempty"`
}

type keyFile struct {
	Algorithm string `json:"algorithm"`
	Bits      int    `json:"bits,omitempty"`
	DNSKEY    string `json:"dnskey,omitempty"`
	DS        string `json:"ds,omitempty"`

	KeyBytes       int `json:"key_bytes,omitempty"`
	SignatureBytes int `json:"signature_bytes,omitempty"`
}

type initialFile struct {
	Publish        []string          `json:"publish"`
	Sign           []string          `json:"sign"`
	PublishedSince map[string]string `json:"published_since,omitempty"`
}

type siteFile struct {
	Name           string       `json:"name"`
	From           string       `json:"from,omitempty"`
	Share          string       `json:"share,omitempty"`
	UDPPerSecond   *int64       `json:"udp_per_second,omitempty"`
	TCPPerSecond   *int64       `json:"tcp_per_second,omitempty"`
	TCPConnections *int64       `json:"tcp_connections,omitempty"`
	TCPIdle        string       `json:"tcp_idle,omitempty"`
	Propagation    string       `json:"propagation,omitempty"`
	MaxReply       int          `json:"max_reply,omitempty"`
	Cookies        *bool        `json:"cookies,omitempty"`
	Outages        []periodFile `json:"outages,omitempty"`
	Frozen         []periodFile `json:"frozen,omitempty"`
	Changes        []changeFile `json:"changes,omitempty"`
}

// periodFile is an outage, a freeze or a fault.
type periodFile struct {
	From      string `json:"from"`
	For       string `json:"for"`
	Transport string `json:"transport,omitempty"`
	Kind      string `json:"kind,omitempty"`
}

type changeFile struct {
	At           string `json:"at"`
	UDPPerSecond *int64 `json:"udp_per_second,omitempty"`
	TCPPerSecond *int64 `json:"tcp_per_second,omitempty"`

	Share          string `json:"share,omitempty"`
	TCPConnections *int64 `json:"tcp_connections,omitempty"`
	TCPIdle        string `json:"tcp_idle,omitempty"`
	Propagation    string `json:"propagation,omitempty"`
	MaxReply       int    `json:"max_reply,omitempty"`
	Cookies        *bool  `json:"cookies,omitempty"`
}

type stepFile struct {
	ID         string   `json:"id"`
	At         string   `json:"at"`
	Publish    []string `json:"publish,omitempty"`
	Sign       []string `json:"sign,omitempty"`
	Revoke     []string `json:"revoke,omitempty"`
	Remove     []string `json:"remove,omitempty"`
	Destroy    []string `json:"destroy,omitempty"`
	Compromise []string `json:"compromise,omitempty"`
	DNSKEYTTL  string   `json:"dnskey_ttl,omitempty"`
}

func (p *Plan) file() planFile {
	file := planFile{
		Format: formatVersion, Name: p.Name, Start: p.Date(0), End: p.Date(p.End),
		Zone: zoneFile{
			DNSKEYTTL:         input.FormatDuration(p.Zone.DNSKEYTTL),
			SignatureValidity: input.FormatDuration(p.Zone.SignatureValidity),
			ResignEvery:       input.FormatDuration(p.Zone.ResignEvery),
			InceptionOffset:   input.FormatDuration(p.Zone.InceptionOffset),
			MaxTTL:            unlessZero(p.GivenMaxTTL()),
		},
		Keys: p.unsaid.keyFiles(p.Keys),
		Initial: initialFile{
			Publish: union(p.Initial.Publish), Sign: union(p.Initial.Sign), PublishedSince: map[string]string{},
		},
	}
	for i, series := range p.Zone.ZSK {
		file.Zone.ZSK = append(file.Zone.ZSK, p.seriesFile(i, series))
	}
	for _, f := range p.Zone.Faults {
		file.Zone.Faults = append(file.Zone.Faults, periodFile{
			From: p.Date(f.From), For: input.FormatDuration(f.For), Kind: f.Kind,
		})
	}
	for name, at := range p.Initial.PublishedSince {
		file.Initial.PublishedSince[name] = p.Date(at)
	}
	for i, share := range p.shares() {
		file.Sites = append(file.Sites, p.siteFile(p.Sites[i], share))
	}
	for _, s := range p.Steps {
		file.Steps = append(file.Steps, stepFile{
			ID: s.ID, At: p.Date(s.At), Publish: union(s.Publish), Sign: union(s.Sign),
			Revoke: union(s.Revoke), Remove: union(s.Remove), Destroy: union(s.Destroy),
			Compromise: union(s.Compromise), DNSKEYTTL: unlessZero(s.DNSKEYTTL),
		})
	}
	file.Limits = p.Limits.file()
	return file
}

func (u unsaid) keyFiles(keys map[string]dnskey.Key) map[string]keyFile {
	files := map[string]keyFile{}
	for name, key := range keys {
		files[name] = u.keyFile(key, place{field: "bits", key: name})
	}
	return files
}

func newKeyFile(key dnskey.Key) keyFile {
	file := keyFile{
		Algorithm: dnskey.AlgorithmName(key.Algorithm), Bits: key.Bits,
		KeyBytes: key.Sizes.Key, SignatureBytes: key.Sizes.Signature,
	}
	if key.PublicKey != "" {
		file.DNSKEY = key.RData()
	} else if key.Real() {
		file.DS = key.RData()
	}
	return file
}

func (p *Plan) seriesFile(i int, series Series) seriesFile {
	file := seriesFile{
		keyFile: p.unsaid.keyFile(series.Shape(), place{field: "bits", series: i}),
		Overlap: input.FormatDuration(series.Overlap), SignsKeySet: series.SignsKeySet,
		From: p.optionalDate(series.From), Until: p.optionalDate(series.Until),
		PublishedFrom: p.optionalDate(series.PublishedFrom), PublishedUntil: p.optionalDate(series.PublishedUntil),
	}
	if series.RollEvery != 0 {
		file.FirstRoll, file.RollEvery = p.Date(series.FirstRoll), input.FormatDuration(series.RollEvery)
	}
	if p.unsaid[place{field: "first_roll", series: i}] && series.FirstRoll == series.usualFirstRoll() {
		file.FirstRoll = ""
	}
	for j, roll := range series.Rolls {
		bound := func(field string, at, usual int64) string {
			if p.unsaid[place{field: field, series: i, roll: j}] && at == usual {
				return ""
			}
			return p.Date(at)
		}
		usual := series.RollAt(roll.At)
		file.Rolls = append(file.Rolls, rollFile{
			bound("from", roll.From, usual.From), p.Date(roll.At), bound("until", roll.Until, usual.Until),
		})
	}
	only := len(file.Rolls) == 1 && series.RollEvery == 0 && file.Rolls[0].From+file.Rolls[0].Until == ""
	if only && p.unsaid[place{field: "rolls", series: i}] {
		file.FirstRoll, file.Rolls = file.Rolls[0].At, nil
	}
	return file
}

func (p *Plan) siteFile(site Site, share *int64) siteFile {
	file := siteFile{
		Name: site.Name, From: p.optionalDate(site.From),
		UDPPerSecond: site.UDPPerSecond, TCPPerSecond: site.TCPPerSecond, Propagation: unlessZero(site.Propagation),
		TCPConnections: site.TCPConnections, TCPIdle: unlessZero(site.TCPIdle),
	}
	if share != nil {
		file.Share = input.FormatShare(*share)
	}
	// The defaults are left out, so that a plan which was stored without these fields keeps its hash.
	if site.MaxReply != DefaultMaxReply {
		file.MaxReply = site.MaxReply
	}
	if site.NoCookies {
		file.Cookies = new(false)
	}
	for _, o := range site.Outages {
		file.Outages = append(file.Outages, periodFile{
			From: p.Date(o.From), For: input.FormatDuration(o.For), Transport: o.Transport,
		})
	}
	for _, f := range site.Frozen {
		file.Frozen = append(file.Frozen, periodFile{From: p.Date(f.From), For: input.FormatDuration(f.For)})
	}
	for _, c := range site.Changes {
		file.Changes = append(file.Changes, p.changeFile(c))
	}
	return file
}

func (p *Plan) changeFile(c Change) changeFile {
	file := changeFile{
		At: p.Date(c.At), UDPPerSecond: c.UDPPerSecond, TCPPerSecond: c.TCPPerSecond, MaxReply: c.MaxReply,
		TCPConnections: c.TCPConnections, TCPIdle: unlessZero(c.TCPIdle), Cookies: c.Cookies,
	}
	if c.Share != nil {
		file.Share = input.FormatShare(*c.Share)
	}
	if c.Propagation != nil {
		file.Propagation = input.FormatDuration(*c.Propagation)
	}
	return file
}

func (p *Plan) optionalDate(at *int64) string {
	if at == nil {
		return ""
	}
	return p.Date(*at)
}

func unlessZero(seconds int64) string {
	if seconds == 0 {
		return ""
	}
	return input.FormatDuration(seconds)
}
