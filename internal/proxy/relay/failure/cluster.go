package failure

// OtherCluster ends the sessions of a cluster in whose place another stands.
var OtherCluster = Explained(New(CodeAdminShutdown, "terminating connection because the cluster has been founded again"),
	"The database may have been restored from a backup.", "Connect again.")
