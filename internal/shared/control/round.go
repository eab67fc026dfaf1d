package control

import "encoding/binary"

// A proxy asks the voters' agents in rounds whether its epoch still stands. Questions may be pipelined,
// and each gets one answer, in order. Numbers are big-endian.
const (
	RoundQuestionSize = 2 * 8
	RoundAnswerSize   = 8 + 1
)

// Round numbers a proxy's questions.
type Round uint64

// Vouch says for whom an agent can tell that no later epoch had been promised when the question came.
type Vouch byte

// Only the epoch's primary vouches for a quorum, and it takes a heartbeat to do so.
const (
	ForNobody Vouch = iota
	ForItself
	ForQuorum
)

// AppendRoundQuestion appends what ParseRoundQuestion reads.
func AppendRoundQuestion(dst []byte, round Round, epoch uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, uint64(round)), epoch)
}

// ParseRoundQuestion needs RoundQuestionSize bytes.
func ParseRoundQuestion(p []byte) (round Round, epoch uint64) {
	return Round(binary.BigEndian.Uint64(p)), binary.BigEndian.Uint64(p[8:])
}

// AppendRoundAnswer appends what ParseRoundAnswer reads.
func AppendRoundAnswer(dst []byte, round Round, v Vouch) []byte {
	return append(binary.BigEndian.AppendUint64(dst, uint64(round)), byte(v))
}

// ParseRoundAnswer needs RoundAnswerSize bytes.
func ParseRoundAnswer(p []byte) (Round, Vouch) { return Round(binary.BigEndian.Uint64(p)), Vouch(p[8]) }
