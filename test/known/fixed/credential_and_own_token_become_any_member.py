"""The proxies' credential logs nobody in as a role whose secret they lack (S9), and a token admits only the role that its claim names (S7).

Steps: the superuser `dba` logs in by token, and has never used a proxy. Somebody has a copy of proxy-credential, and a token of their own, for `intern`.
As a proxy does, they ask the primary's agent for a role, show the token, and get a certificate for the server. But they ask for the name `intern` with
the OID of `dba`. They then connect to the server with that certificate. With CONTROL=1 they ask for `dba` by its own name, with the same token.
The few calls to the agent are a Go program, which uses only the standard library.
Expected: no login as `dba`. docs/security.md excepts only members of holdfast_trust.
Before the fix: they are in as the superuser, through the servers' rules of production. By the code, any LDAP password or client certificate does the same for its group.
Cause: a lookup with a RoleOID finds the role under any name (pgservices/roles.go), and queryRoles (internal/shared/control/server/server.go) seals the caller's
name beside that OID. checkClaim and checkSigned (internal/shared/login) then judge the secret by the name, while Warden.admit issues the certificate by the OID.
"""

import contextlib
import http.server
import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import psycopg

from lib import SPARE_PORT, ask, background, case, finish, need, need_program, send_signal, value, within

try:
    import jwt
    from cryptography.hazmat.primitives.asymmetric import rsa
except ImportError:
    finish(2, "cannot run: install python3-jwt and python3-cryptography")

ISSUER, KEY = f"http://127.0.0.1:{SPARE_PORT}", rsa.generate_private_key(65537, 2048)

# Its arguments are the credential, the agent's address, a name, an OID and a token. It prints a certificate and its key.
CALLER = r"""package main

import (
	"bufio"; "bytes"; "crypto/ecdsa"; "crypto/elliptic"; "crypto/tls"; "crypto/x509"; "crypto/x509/pkix"; "encoding/base64"; "encoding/gob"
	"encoding/json"; "encoding/pem"; "fmt"; "math/big"; "net/http"; "os"; "strings"; "time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	credential, agent, name, oid, token := os.Args[1], os.Args[2], os.Args[3], json.Number(os.Args[4]), os.Args[5]
	seed := must(base64.RawURLEncoding.DecodeString(strings.SplitN(credential, ".", 2)[1]))[:32]
	key := must(ecdsa.ParseRawPrivateKey(elliptic.P256(), seed))
	own := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: "holdfast proxy"}, BasicConstraintsValid: true, NotBefore: time.Unix(0, 0),
		NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	secure := &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{{Certificate: [][]byte{must(x509.CreateCertificate(nil, own, own, key.Public(), key))}, PrivateKey: key}}}

	var roles []struct{ Pass string }
	lookup := must(json.Marshal([]any{map[string]any{"User": name, "Database": "app", "RoleOID": oid}}))
	client := http.Client{Transport: &http.Transport{TLSClientConfig: secure}}
	must(0, json.NewDecoder(must(client.Post("https://"+agent+"/control/2/roles", "application/json", bytes.NewReader(lookup))).Body).Decode(&roles))

	type proof struct { Pass string; Signed []byte }
	var entry struct { Cert, Key []byte; Failure string }
	claim := must(json.Marshal(map[string]any{"Claim": map[string]any{"Method": "oauth", "Secret": []byte(token)}}))
	door := must(tls.Dial("tcp", agent, secure))
	fmt.Fprint(door, "GET /control/2/door HTTP/1.1\r\nHost: holdfast\r\nConnection: Upgrade\r\nUpgrade: holdfast\r\n\r\n")
	must(http.ReadResponse(bufio.NewReader(door), nil))
	must(0, gob.NewEncoder(door).Encode(struct{ Proof proof }{proof{roles[0].Pass, claim}}))
	if must(0, gob.NewDecoder(door).Decode(&entry)); entry.Cert == nil {
		panic(entry.Failure)
	}
	pem.Encode(os.Stdout, &pem.Block{Type: "CERTIFICATE", Bytes: entry.Cert})
	pem.Encode(os.Stdout, &pem.Block{Type: "EC PRIVATE KEY", Bytes: entry.Key})
}
"""


class Issuer(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps({"issuer": ISSUER, "jwks_uri": f"{ISSUER}/keys", "id_token_signing_alg_values_supported": ["RS256"],
                                     "keys": [json.loads(jwt.algorithms.RSAAlgorithm.to_jwk(KEY.public_key()))]}).encode())

    def log_message(self, *_):
        pass


def steps(db):
    background(http.server.ThreadingHTTPServer(("127.0.0.1", SPARE_PORT), Issuer).serve_forever)
    db.setup("CREATE ROLE holdfast_oauth", "CREATE USER intern IN ROLE holdfast_oauth", "CREATE USER dba SUPERUSER IN ROLE holdfast_oauth")
    for node in db.standbys() + [db.primary()]:
        config = db.dir / "conf" / f"{node}.toml"
        production = re.sub(r"(?m)^hba = .*$", "hba = []", config.read_text())
        config.write_text(production + f'\n[agent.logins.oauth]\nissuer = "{ISSUER}"\naudience = "postgres"\n')
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (process / "cmdline").read_bytes().endswith(f"\0agent\0--config\0{config}\0".encode()):
                    send_signal(signal.SIGUSR2, [int(process.name)])
        time.sleep(1)
        need(within(20, db.healthy), "an agent did not come back")
    (db.root / "caller.go").write_text(CALLER)
    built = subprocess.run(["go", "build", "-o", "caller", "caller.go"], cwd=db.root, capture_output=True, text=True)
    need(built.returncode == 0, f"it takes Go 1.25 or later: {built.stderr}")

    credential = re.search(r"holdfast-proxy-1\.[\w-]+", (db.dir / "conf" / f"{db.proxies[0]['name']}.toml").read_text())[0]
    agent = re.search(rf"name = '{db.primary()}'\nsql = .*\nagent = '(.*)'", (db.dir / "conf" / "db1.toml").read_text())[1]
    token = jwt.encode({"iss": ISSUER, "aud": "postgres", "sub": "intern", "exp": int(time.time()) + 300}, KEY, "RS256")

    def log_in(name, role):
        oid, file = value(db.connect(), f"SELECT '{role}'::regrole::oid"), db.root / "role.pem"
        call = subprocess.run([db.root / "caller", credential, agent, name, str(0 if name == role else oid), token], capture_output=True, text=True)
        file.write_text(call.stdout)
        file.chmod(0o600)
        try:
            return ask(db.server(user=role, password="", sslmode="require", sslcert=str(file), sslkey=str(file)), "SELECT session_user::text") if call.stdout else call.stderr
        except psycopg.OperationalError as refusal:
            return str(refusal)

    need((own := log_in("intern", "intern")) == "intern", f"the caller no longer speaks as a proxy does: {own}")
    assert log_in("dba" if os.environ.get("CONTROL") else "intern", "dba") != "dba", "the credential and a token for intern have logged in as the superuser dba"


case(steps, before=lambda: need_program(["go", "version"], "Go"))
