"""An identity provider on a loopback port. Its keys are made and used by openssl."""

import base64
import http.server
import json
import signal
import subprocess
import threading
import time

from kit import Site

ISSUER = "https://id.north.example"


def encoded(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def openssl(*words: str, given: bytes = b"") -> bytes:
    return subprocess.run(["openssl", *words], input=given, capture_output=True, check=True).stdout


class Key:
    def __init__(self, site: Site, name: str) -> None:
        self.name, self.file = name, str(site.dir / f"{name}.pem")
        openssl("genrsa", "-out", self.file, "2048")
        modulus = openssl("rsa", "-in", self.file, "-noout", "-modulus").decode().split("=")[1]
        self.public = {"kty": "RSA", "kid": name, "e": "AQAB", "n": encoded(bytes.fromhex(modulus))}

    def token(self, bidder: str, dated: bool = True) -> str:
        now = int(time.time())
        claims = {"iss": ISSUER, "aud": "gavel", "sub": bidder, "iat": now, "exp": now + 3600}
        if not dated:
            del claims["iat"]
        parts = [{"alg": "RS256", "kid": self.name}, claims]
        text = ".".join(encoded(json.dumps(part).encode()) for part in parts)
        signature = openssl("dgst", "-sha256", "-sign", self.file, given=text.encode())
        return f"{text}.{encoded(signature)}"


class Provider:
    """Publishes `keys` while it is `up`. Making one restarts the gateway, which then trusts it."""

    def __init__(self, site: Site) -> None:
        self.keys, self.up = [Key(site, "first")], True
        provider = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response(200 if provider.up else 503)
                self.end_headers()
                self.wfile.write(json.dumps({"keys": [k.public for k in provider.keys]}).encode())

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        keys = f"http://127.0.0.1:{server.server_port}/keys"
        site.kill("g1", by=signal.SIGTERM)
        site.start("g1", more=("--identity-provider", f"north,{ISSUER},gavel,{keys}"))
        site.do("GET", "/v1/me", token=self.keys[0].token("someone"))
