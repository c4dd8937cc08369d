package evidence

// KeyHeader is the name of the header that says what a bulletin is about, such as an instrument. Nodes index its value.
const KeyHeader = "key"

// GetKey returns the value of KeyHeader, or an empty string.
func (c *Content) GetKey() string {
	for name, value := range c.packedHeaders.iterateHeaders() {
		if string(name) == KeyHeader {
			return string(value)
		}
	}
	return c.Headers[KeyHeader]
}
