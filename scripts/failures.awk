# Shortens the output of "go test" to what failed and why: each failed test with
# the start of its messages, each panic, and each failed package. Errors look like
# mere logs there, so each line of code that has spoken is shown, but not its repeats.

BEGIN {
	mostTests = 8 # with their messages; the rest are only named
	mostNames = 30
	mostRepeats = 2
	mostLines = 4
}

function show(line) { print substr(line, 1, 200) }

function endTest(i) {
	for (i = 1; i <= messages; i++)
		print message[i]
	explained += messages > 0
	messages = inTest = lines = 0
	split("", repeats)
}

/^ *--- FAIL/ {
	endTest()
	if (++names <= mostNames) show($0)
	inTest = explained < mostTests
	next
}

# The members' logs are left out. They come last, and start with "--- db1.log".
inTest && /^ +[a-z0-9_]+\.go:[0-9]+: / && ($2 == "---" || ++repeats[$1] > mostRepeats) { lines = mostLines; next }
inTest && /^ +[a-z0-9_]+\.go:[0-9]+: / { message[++messages] = substr($0, 1, 200); lines = 1; next }
inTest && /^ / {
	if (messages && lines++ < mostLines) message[messages] = message[messages] "\n" substr($0, 1, 200)
	next
}

{ endTest() }
/^(panic: |fatal error: |WARNING: DATA RACE|# )/ { following = 8 }
following-- > 0 || /^FAIL\t/ { show($0) }

END { endTest() }
