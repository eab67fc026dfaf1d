"""A login that cannot be checked for want of the issuer gets 57P03, and not the refusal of a wrong token (docs/directories.md).

Steps: the issuer gives its description, but answers 503 for its keys. A client logs in with a good token. With CONTROL=1 the keys are served.
Expected: 57P03, or a session.
Before the fix: 28000, which pools take for wrong credentials. The agent logs it as a refusal, and the proxy paces it as a guess.
Cause: checkToken (internal/agent/directory/token.go) takes every error of Verify but its own timeout for a verdict. Verify is also what fetches the keys.
"""

import base64
import http.server
import json
import os
import socket
import struct
import subprocess
import tempfile
import time
from pathlib import Path

from lib import SPARE_PORT, background, case, message, need, shell

URL = f"http://127.0.0.1:{SPARE_PORT}"
FOLDER = tempfile.TemporaryDirectory(prefix="holdfast-issuer-")


def encoded(data):
    return base64.urlsafe_b64encode(data if isinstance(data, bytes) else json.dumps(data).encode()).decode().rstrip("=")


def make_key(name, algorithm="RS256"):
    """Returns the public half, as a key set has it."""
    modulus = shell(f"cd {FOLDER.name} && openssl genrsa -out {name} 2048 && openssl rsa -in {name} -noout -modulus").strip().partition("=")[2]
    return {"kty": "RSA", "use": "sig", "kid": name, "alg": algorithm, "n": encoded(bytes.fromhex(modulus)), "e": "AQAB"}


def token(key, **claims):
    claims = {"iss": URL, "aud": "postgres", "sub": "ann", "iat": int(time.time()), "exp": int(time.time()) + 600, **claims}
    text = encoded({"alg": key["alg"], "typ": "at+jwt", "kid": key["kid"]}) + "." + encoded(claims)
    padding = ["-sigopt", "rsa_padding_mode:pss", "-sigopt", "rsa_pss_saltlen:32"] if key["alg"] == "PS256" else []
    return text + "." + encoded(subprocess.check_output(["openssl", "dgst", "-sha256", "-sign", f"{FOLDER.name}/{key['kid']}", *padding], input=text.encode()))


class Issuer(http.server.BaseHTTPRequestHandler):
    keys = []

    def do_GET(self):
        about = {"issuer": URL, "jwks_uri": f"{URL}/keys", "id_token_signing_alg_values_supported": ["RS256"]}
        self.send_response(503 if self.path == "/keys" and not os.environ.get("CONTROL") else 200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Cache-Control", "max-age=5")
        self.end_headers()
        self.wfile.write(json.dumps({"keys": Issuer.keys} if self.path == "/keys" else about).encode())

    def log_message(self, *_):
        pass


def begin(db):
    db.cleanup.callback(FOLDER.cleanup)
    background(http.server.ThreadingHTTPServer(("127.0.0.1", SPARE_PORT), Issuer).serve_forever)
    db.setup("CREATE ROLE holdfast_oauth", "CREATE USER ann IN ROLE holdfast_oauth")


def log_in(db, secret):
    """Returns the SQLSTATE of a refusal, or None."""
    proxy = db.login()
    with socket.create_connection((proxy["host"], int(proxy["port"])), timeout=20) as line, line.makefile("rb") as replies:
        start = struct.pack("!i", 3 << 16) + b"user\0ann\0database\0app\0\0"
        line.sendall(struct.pack("!i", len(start) + 4) + start)
        while True:
            kind, size = struct.unpack("!ci", replies.read(5))
            body = replies.read(size - 4)
            if kind in b"EZ":
                return next((field[1:].decode() for field in body.split(b"\0") if kind == b"E" and field[:1] == b"C"), None)
            if kind == b"R" and body[:4] != bytes(4):
                line.sendall(message(b"p", secret.encode() + b"\0"))


def steps(db):
    begin(db)
    Issuer.keys = [make_key("key")]
    refusal = log_in(db, token(Issuer.keys[0]))
    assert refusal in (None, "57P03"), f"while the issuer's keys could not be had, a good token got {refusal}"


RULES = Path(FOLDER.name, "hba.conf")
RULES.write_text("host all ann all token\nhost all all all scram-sha-256\n")
case(steps, replicas=0, settings={"[agent.logins.oauth]\nissuer": URL, "audience": "postgres", "[proxy]\nhba_file": str(RULES)})
