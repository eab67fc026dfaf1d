# Shortens the output of "go test" to what failed and why: each failed test with
# the start of its last messages, each panic, and each failed package.

BEGIN {
	mostTests = 8 # with their messages; the rest are only named
	mostNames = 30
	mostMessages = 3
	mostLines = 4
}

function show(line) { print substr(line, 1, 200) }

function endTest(i) {
	for (i = messages > mostMessages ? messages - mostMessages + 1 : 1; i <= messages; i++)
		print message[i]
	explained += messages > 0
	messages = inTest = lines = 0
}

/^ *--- FAIL/ {
	endTest()
	if (++names <= mostNames) show($0)
	inTest = explained < mostTests
	next
}

# The members' logs are left out. They come last, and start with "--- db1.log".
inTest && /^ +[a-z_]+\.go:[0-9]+: --- / { lines = mostLines; next }
inTest && /^ +[a-z_]+\.go:[0-9]+: / { message[++messages] = substr($0, 1, 200); lines = 1; next }
inTest && /^ / {
	if (messages && lines++ < mostLines) message[messages] = message[messages] "\n" substr($0, 1, 200)
	next
}

{ endTest() }
/^(panic: |fatal error: |WARNING: DATA RACE|# )/ { following = 8 }
following-- > 0 || /^FAIL\t/ { show($0) }

END { endTest() }
