"""A real Kubernetes API server and its workload controllers, with no kubelet."""

import contextlib
import json
import secrets
import subprocess
from pathlib import Path
from typing import Any

from harness.processes import ChildProcess, run_command
from harness.waiting import wait_until

Resource = dict[str, Any]

API_PORT = 6443
CONTROLLERS = "statefulset,daemonset,deployment,replicaset,serviceaccount,root-ca-cert-publisher"


class ControlPlane(contextlib.ExitStack):
    """It listens at `ip`, which must be in a network namespace of the test."""

    def __init__(self, directory: Path, ip: str) -> None:
        super().__init__()
        self.directory, self.ip = directory, ip
        self.config_path = directory / "kubeconfig"

    def start(self) -> None:
        token, key_path = secrets.token_hex(), self.directory / "accounts.key"
        authority_path = self.directory / "apiserver.crt"
        (self.directory / "tokens.csv").write_text(f"{token},admin,admin,system:masters\n")
        self.config_path.write_text(json.dumps({
            "clusters": [{"name": "test", "cluster": {
                "server": f"https://{self.ip}:{API_PORT}",
                "certificate-authority": str(authority_path),
            }}],
            "users": [{"name": "test", "user": {"token": token}}],
            "contexts": [{"name": "test", "context": {
                "cluster": "test", "user": "test", "namespace": "sigedge",
            }}],
            "current-context": "test",
        }))
        run_command("openssl", "genrsa", "-out", key_path)
        self._start_process("etcd", f"--data-dir={self.directory}/etcd")
        server = self._start_process(
            "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--authorization-mode=RBAC",
            f"--advertise-address={self.ip}", f"--secure-port={API_PORT}",
            f"--cert-dir={self.directory}", f"--token-auth-file={self.directory}/tokens.csv",
            f"--service-account-key-file={key_path}", "--service-cluster-ip-range=10.96.0.0/24",
            f"--service-account-signing-key-file={key_path}",
            "--service-account-issuer=https://kubernetes.test",
            "--disable-admission-plugins=TaintNodesByCondition",
        )
        wait_until(
            lambda: server.check_running() and self._try_kubectl("get", "--raw=/readyz"),
            "the API server is ready", interval_s=0.5,
        )
        self._start_process(
            "kube-controller-manager", f"--kubeconfig={self.config_path}", "--secure-port=0",
            f"--controllers={CONTROLLERS}", "--leader-elect=false",
            f"--root-ca-file={authority_path}",
        )

    def _start_process(self, name: str, *flags: str) -> ChildProcess:
        return self.enter_context(ChildProcess([name, *flags], self.directory / f"{name}.log"))

    def _try_kubectl(self, *arguments: object, input_text: str = "") -> bool:
        self.result = subprocess.run(
            ["kubectl", f"--kubeconfig={self.config_path}", f"--cache-dir={self.directory}/cache",
             *map(str, arguments)],
            input=input_text, capture_output=True, text=True, timeout=120,
        )
        return self.result.returncode == 0

    def run_kubectl(self, *arguments: object, input_text: str = "") -> str:
        """Return the output. A warning is an error."""
        is_successful = self._try_kubectl("--warnings-as-errors", *arguments, input_text=input_text)
        assert is_successful and not self.result.stderr, self.result.stderr
        return self.result.stdout

    def get_resource(self, *names: str) -> Resource:
        resource: Resource = json.loads(self.run_kubectl("get", *names, "--output=json"))
        return resource

    def apply_resources(self, text: str) -> None:
        self.run_kubectl("apply", "--server-side", "--filename=-", input_text=text)
