package pgservices

const UnshownQuery = unshownQuery
