package failure

import "holdfast/internal/shared/wire"

// Notice is what a server's NoticeResponse means to the proxy.
type Notice uint8

const (
	Ordinary    Notice = iota
	WaitCut            // someone has cut the wait for standbys short, so the commit is not safe yet
	LastWords          // the connection is about to end, and that is no part of the reply
	AboutEnding        // a COMMIT or ROLLBACK of the proxy's has met no block, or the portal of the client's, in whose place it has run
)

// NoticeOf reads one.
func NoticeOf(msg []byte) Notice {
	switch code, routine := string(wire.Field(msg, 'C')), string(wire.Field(msg, 'R')); {
	case routine == "SyncRepWaitForLSN":
		return WaitCut
	case code == CodeAdminShutdown, code == CodeCrashShutdown:
		return LastWords
	case routine == "AtCleanup_Portals", code == CodeNoBlock:
		return AboutEnding
	}
	return Ordinary
}
