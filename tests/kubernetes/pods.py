"""Runs a pod as a kubelet would: in the image's files, with its volumes, user and environment."""

import base64
import contextlib
import json
import os
import re
import signal
import urllib.request
from collections.abc import Sequence
from pathlib import Path

from control_plane import API_PORT, ControlPlane, Resource
from harness.network_namespace import NetworkNamespace
from harness.processes import ChildProcess, run_command

IMAGE_ROOT = Path(os.environ["SIGEDGE_IMAGE_ROOT"])
IMAGE_CONFIG = json.loads(os.environ["SIGEDGE_IMAGE_CONFIG"])["config"]


class Pod(contextlib.ExitStack):
    """`directory` has the file `hosts`, which stands for the cluster's DNS."""

    def __init__(
        self, api: ControlPlane, directory: Path, resource: Resource, node: Resource,
        namespace: NetworkNamespace, ip: str,
    ) -> None:
        super().__init__()
        self.api, self.directory, self.namespace, self.ip = api, directory, namespace, ip
        self.metadata, self.spec = resource["metadata"], resource["spec"]
        self.name, self.role = self.metadata["name"], self.metadata["labels"]["sigedge/role"]
        self.container = self.spec["containers"][0]
        self._fields = {
            "metadata.name": self.name,
            "metadata.namespace": self.metadata["namespace"],
            "spec.nodeName": node["metadata"]["name"],
            "status.hostIP": node["status"]["addresses"][0]["address"],
            "status.podIP": ip,
            **{f"metadata.labels['{key}']": text for key, text in self.metadata["labels"].items()},
        }

    def update_volumes(self) -> None:
        self._volumes = {volume["name"]: self._write_volume(volume)
                         for volume in self.spec["volumes"]}

    def start(self) -> None:
        self.update_volumes()
        for container in self.spec.get("initContainers", []):
            run_command(*self._make_command(container))
        command = self._make_command(self.container)
        self.process = ChildProcess(command, self.directory / f"{self.name}.log")
        self.callback(self.stop, signal.SIGKILL)

    def run_command(self, *command: object, expected_status: int | None = 0) -> str:
        """As `kubectl exec` does."""
        arguments = self._make_command(self.container, [str(argument) for argument in command])
        return run_command(*arguments, expected_status=expected_status).stdout

    def send_signal(self, signal_number: int) -> None:
        """Send it to the container's process 1."""
        children_path = Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children")
        os.kill(int(children_path.read_text()), signal_number)

    def stop(self, signal_number: int = signal.SIGTERM) -> int:
        """Return the exit status."""
        if self.process.poll() is None:
            self.send_signal(signal_number)
        return self.process.wait(self.spec["terminationGracePeriodSeconds"] + 5)

    def passes_probes(self) -> bool:
        self.process.check_running()
        try:
            for name in {"readinessProbe", "livenessProbe"} & self.container.keys():
                request = self.container[name]["httpGet"]
                url = f"http://{self.ip}:{request['port']}{request['path']}"
                urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=5)
        except OSError:
            return False
        return True

    def _read_files(self, source: Resource) -> dict[str, bytes]:
        if "secret" in source:
            data = self.api.get_resource("secret", source["secret"]["secretName"])["data"]
            return {name: base64.b64decode(text) for name, text in data.items()}
        if "configMap" in source:
            data = self.api.get_resource("configmap", source["configMap"]["name"])["data"]
            return {name: text.encode() for name, text in data.items()}
        if "serviceAccountToken" in source:
            token = self.api.run_kubectl("create", "token", self.spec["serviceAccountName"])
            return {source["serviceAccountToken"]["path"]: token.encode()}
        sources = source["projected"]["sources"]
        return {name: data for part in sources for name, data in self._read_files(part).items()}

    def _write_volume(self, volume: Resource) -> tuple[Path, bool]:
        """Return its directory, and whether it is writable."""
        claim = volume.get("persistentVolumeClaim")
        name = claim["claimName"] if claim else f"{self.metadata['uid']}-{volume['name']}"
        directory, group_id = self.directory / name, self.spec["securityContext"]["fsGroup"]
        directory.mkdir(exist_ok=True)
        os.chown(directory, 0, group_id)
        directory.chmod(0o2775)
        if claim or "emptyDir" in volume:
            return directory, True
        mode = next(value for value in volume.values() if isinstance(value, dict))["defaultMode"]
        for file_name, content in self._read_files(volume).items():
            (directory / file_name).write_bytes(content)
            (directory / file_name).chmod(mode)
        return directory, False

    def _make_environment(self, container: Resource) -> dict[str, str]:
        environment = dict(entry.split("=", 1) for entry in IMAGE_CONFIG["Env"])
        environment.update(
            KUBERNETES_SERVICE_HOST=self.api.ip, KUBERNETES_SERVICE_PORT=str(API_PORT)
        )
        for source in container.get("envFrom", []):
            name = source["configMapRef"]["name"]
            environment |= self.api.get_resource("configmap", name)["data"]
        for entry in container.get("env", []):
            environment[entry["name"]] = (
                expand_references(entry["value"], environment) if "value" in entry
                else self._fields[entry["valueFrom"]["fieldRef"]["fieldPath"]]
            )
        return environment

    def _make_command(self, container: Resource, command: Sequence[str] = ()) -> list[object]:
        environment = self._make_environment(container)
        command = command or [
            expand_references(argument, environment) for argument in
            container.get("command", IMAGE_CONFIG["Entrypoint"]) + container.get("args", [])
        ]
        mounts = [(self.directory / "hosts", "/etc/hosts", False)]
        for mount in container["volumeMounts"]:
            directory, is_writable = self._volumes[mount["name"]]
            mounts.append((directory / mount.get("subPath", ""), mount["mountPath"], is_writable))
        arguments: list[object] = ["--ro-bind", IMAGE_ROOT, "/", "--dev", "/dev", "--proc", "/proc"]
        for source, target, is_writable in mounts:
            mount_point = IMAGE_ROOT / target.lstrip("/")
            mount_point = Path(str(mount_point).replace("/var/run/", "/run/"))  # A symbolic link.
            (mount_point if source.is_dir() else mount_point.parent).mkdir(0o755, True, True)
            mount_point.touch()
            arguments += ["--bind" if is_writable else "--ro-bind", source,
                          "/" / mount_point.relative_to(IMAGE_ROOT)]
        context = self.spec["securityContext"]
        return [
            *self.namespace.command_prefix, "bwrap", *arguments, "--unshare-pid", "--as-pid-1",
            "--chdir", container.get("workingDir", "/"),
            "env", "-i", *(f"{name}={value}" for name, value in environment.items()),
            "setpriv", f"--reuid={context['runAsUser']}", f"--regid={context['runAsGroup']}",
            f"--groups={context['fsGroup']}", "--no-new-privs", "--inh-caps=-all", *command,
        ]


def expand_references(text: str, environment: dict[str, str]) -> str:
    """Kubernetes replaces $$ and each $(NAME) that is defined."""
    return re.sub(
        r"\$\$|\$\(([^)]*)\)",
        lambda match: "$" if match[1] is None else environment.get(match[1], match[0]), text,
    )
