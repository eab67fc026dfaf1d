package config

import "os"

// Unmarshal reads what Marshal has written of a File that was in use. It looks at no other file.
func Unmarshal(text []byte) (*File, error) {
	f, _, err := decode("the running configuration", text)
	return f, err
}

// Contents has the files that a configuration names, by path, as they were when it came into force.
type Contents map[string][]byte

// Read goes to the disk only for a file that it does not have yet.
func (c Contents) Read(path string) (text []byte, err error) {
	text, kept := c[path]
	if !kept {
		if text, err = os.ReadFile(path); err == nil {
			c[path] = text
		}
	}
	return text, err
}
