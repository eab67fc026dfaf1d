package pgservices

// The tests are outside the package, because their kit depends on it.
var Freeze = freeze
