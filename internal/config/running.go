package config

// Unmarshal reads what Marshal has written of a File that was in use. It looks at no other file.
func Unmarshal(text []byte) (*File, error) {
	f, _, err := decode("the running configuration", text)
	return f, err
}
