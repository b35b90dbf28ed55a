"""JsSIP in the tabs of a headless Chromium, driven through its DevTools pipe."""

import base64
import hashlib
import itertools
import json
import os
import select
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from harness.cluster import Cluster
from harness.kamailio import DOMAIN
from harness.ports import Address
from harness.processes import REPOSITORY_ROOT, ChildProcess
from harness.waiting import wait_until

JSSIP_PATH = REPOSITORY_ROOT / "build/browser/jssip.js"  # From scripts/install-dependencies.


def hash_public_key(certificate_path: Path) -> str:
    key = x509.load_pem_x509_certificate(certificate_path.read_bytes()).public_key()
    digest = hashlib.sha256(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo))
    return base64.b64encode(digest.digest()).decode()


class Browser(ChildProcess):
    """It trusts the certificates of the listeners of `cluster`."""

    def __init__(self, directory: Path, cluster: Cluster) -> None:
        directory.mkdir()
        self.page_path = directory / "phone.html"
        self.page_path.write_text("".join(
            f'<script src="{path.as_uri()}"></script>'
            for path in (JSSIP_PATH, Path(__file__).parent / "browser/phone.js")
        ))
        for name in ("requests", "replies"):
            os.mkfifo(directory / name)
        key_hashes = map(hash_public_key, cluster.credential_directory.glob("listener-*.crt"))
        super().__init__([
            "sh", "-c", 'exec "$@" 3<requests 4>replies', "sh", "chromium", "--headless",
            "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
            "--disable-component-update", "--disable-sync", "--no-proxy-server",
            *["--no-sandbox"] * (os.geteuid() == 0), f"--user-data-dir={directory / 'profile'}",
            "--remote-debugging-pipe", "--use-fake-device-for-media-stream",
            "--use-fake-ui-for-media-stream", "--allow-loopback-in-peer-connection",
            "--disable-background-timer-throttling",
            f"--ignore-certificate-errors-spki-list={','.join(key_hashes)}",
        ], directory / "chromium.log")
        self._requests = (directory / "requests").open("wb", buffering=0)
        self._replies = (directory / "replies").open("rb", buffering=0)
        self._buffer = b""
        self._request_ids = itertools.count(1)

    def stop(self) -> None:
        self._requests.close()
        super().stop()
        self._replies.close()

    def call_method(self, method: str, session_id: str = "", **parameters: object) -> Any:
        request = {"id": next(self._request_ids), "method": method, "params": parameters}
        if session_id:
            request["sessionId"] = session_id
        self._requests.write(json.dumps(request).encode() + b"\0")
        while True:
            while b"\0" not in self._buffer:
                assert select.select([self._replies], [], [], 60)[0], f"no reply to {method}"
                data = self._replies.read(65536)
                assert data, f"Chromium has exited:\n{self.read_log()[-4000:]}"
                self._buffer += data
            text, _, self._buffer = self._buffer.partition(b"\0")
            if (reply := json.loads(text)).get("id") == request["id"]:
                return reply.get("result", {})


class BrowserPhone:
    """One tab. It has the commands and events of a ConsolePhone."""

    hangup_command = "bye"

    def __init__(
        self, browser: Browser, user: str, password: str, address: Address, has_webrtc_peer: bool
    ) -> None:
        self.uri = f"sip:{user}@{DOMAIN}"
        self._browser = browser
        target = browser.call_method("Target.createTarget", url=browser.page_path.as_uri())
        session = browser.call_method("Target.attachToTarget", flatten=True, **target)
        self._session_id = session["sessionId"]
        wait_until(lambda: bool(self.evaluate("'startPhone' in window")), "the page has loaded")
        arguments = [f"wss://{address}", self.uri, password, has_webrtc_peer]
        self.evaluate(f"startPhone(...{json.dumps(arguments)})")

    def evaluate(self, expression: str) -> Any:
        result = self._browser.call_method(
            "Runtime.evaluate", self._session_id, expression=expression, awaitPromise=True,
            returnByValue=True,
        )
        assert "exceptionDetails" not in result, result
        return result.get("result", {}).get("value")

    def send_command(self, command: str) -> None:
        name, *arguments = command.split()
        self.evaluate(f"{name}(...{json.dumps(arguments)})")

    def wait_for_event(self, event_name: str, timeout_s: float = 30) -> None:
        def find_event() -> bool:
            event = self.evaluate("events.shift()") or ""
            assert not event.startswith("failed"), f"{self.uri}: {event}"
            return event == event_name

        wait_until(find_event, f"{self.uri} has the event {event_name}", timeout_s, 0.01)
