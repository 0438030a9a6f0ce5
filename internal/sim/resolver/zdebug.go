//go:build dev

package resolver

func (c *Class) Name() string {
	s := c.profile.Name
	if c.lossy {
		s += " lossy"
	}
	return s
}
