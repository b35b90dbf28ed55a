"""The Debian packages, and the product outside the checkout."""

import os
import re
from pathlib import Path

import pytest

from harness.call_setup import run_core, run_subscriber
from harness.processes import BINARY_DIRECTORY, REPOSITORY_ROOT, run_command, run_sigedge
from harness.takeover import count_handshakes, find_serving_proxy


def check_call_survives_proxy_crash(cluster, ports):
    with (
        run_core(cluster),
        run_subscriber(cluster, ports, "alice") as alice,
        run_subscriber(cluster, ports, "bob") as bob,
    ):
        alice.start_call(bob)
        find_serving_proxy(cluster, bob.agent).kill()
        bob.answer_call(alice)
        alice.end_call(bob)
        assert count_handshakes(cluster) == 2
    assert not any(str(REPOSITORY_ROOT) in node.command[0] for node in cluster.nodes.values())


def test_unpacked_packages_carry_a_call_through_a_proxy_crash(tmp_path, start_cluster, ports):
    root = tmp_path / "root"
    run_command("cpack", "--config", BINARY_DIRECTORY.parent / "CPackConfig.cmake", "-B", tmp_path)
    dependencies = {}
    for path in tmp_path.glob("*.deb"):
        run_command("dpkg-deb", "--extract", path, root)
        dependencies[path.name.split("_")[0]] = run_command("dpkg", "-f", path, "Depends").stdout
    assert sorted(dependencies) == ["libsigedge-dev", "libsigedge0", "python3-sigedge", "sigedge"]
    assert "rocksdb" in dependencies["sigedge"] and "rocksdb" not in dependencies["libsigedge0"]
    for name in ("sigedge.h", "sigedge.pc", "libsigedge.so", "libsigedge.so.0", "runbook.md"):
        assert any(path.exists() for path in root.rglob(name)), f"no package has {name}"
    for name in ("CHANGELOG.md", "README.md"):
        assert (root / "usr/share/doc/sigedge" / name).exists(), f"the package lacks {name}"
    run_command(
        "env", "--unset=SIGEDGE_LIBRARY", f"PYTHONPATH={root}/usr/lib/python3/dist-packages",
        f"LD_LIBRARY_PATH={next(root.rglob('libsigedge.so.0')).parent}",
        "/usr/bin/python3", "-c", "import sigedge.library; sigedge.library.load_library()",
    )

    units = list(root.glob("**/systemd/system/sigedge-*@.service"))
    assert len(units) == 5
    assert len({re.search(r"(?m)^User=.*", unit.read_text())[0] for unit in units}) == 5
    assert os.access(root / "usr/libexec/sigedge/assign-credentials", os.X_OK)
    for unit in units:
        run_command("systemd-analyze", "security", "--offline=true", "--threshold=20", unit)

    cluster = start_cluster(executable=root / "usr/bin/sigedge")
    runtime_directory = tmp_path / "sigedge-control-0"
    runtime_directory.mkdir()
    run_command(
        "env", f"RUNTIME_DIRECTORY={runtime_directory}",
        root / "usr/libexec/sigedge/copy-etcd-credential",
        cluster.credential_directory / "control-0",
    )
    for role in ("control", "store", "gateway", "proxy"):
        unit_text = units[0].with_name(f"sigedge-{role}@.service").read_text().replace("%i", "0")
        unit_text = unit_text.replace("%t", str(tmp_path))
        node = cluster.nodes[f"{role}:0"]
        node.command = [
            word.replace("/usr", f"{root}/usr").replace("/etc/sigedge", str(cluster.directory))
            for word in re.search(r"(?m)^ExecStart=(.*)", unit_text)[1].split()
        ]
        node.restart()
    check_call_survives_proxy_crash(cluster, ports)


@pytest.mark.skipif(
    Path("/proc/self/uid_map").read_text().split()[2] == "1",
    reason="the user namespace of an unprivileged run has no second user",
)
def test_each_system_user_reads_only_the_keys_of_its_role(tmp_path):
    run_sigedge(
        "cluster", "plan", "--dir", tmp_path, "--hosts", "a=127.0.0.1", "--core", "127.0.0.1:5060",
        "--listeners", 1, "--core-transport", "tls",
    )
    run_sigedge("cluster", "export", "--dir", tmp_path, "--host", "a", "--out", tmp_path / "a")
    systemd_directory = REPOSITORY_ROOT / "deploy/systemd"
    (tmp_path / "etc").mkdir()
    run_command("systemd-sysusers", "--root", tmp_path, systemd_directory / "sysusers.conf")
    # The users exist only in this private mount namespace.
    script = """
        mount --bind "$0/etc/passwd" /etc/passwd && mount --bind "$0/etc/group" /etc/group
        cd "$0/a/credentials"
        for role in control store gateway proxy listener; do "$1/assign-credentials" . $role 0; done
        for role in control store gateway proxy listener; do
            echo $(setpriv --reuid sigedge-$role --regid sigedge-$role --clear-groups \\
                grep -sl -e 'PRIVATE KEY' -e secret -- *)
        done
    """
    for role in ("gateway", "listener"):
        run_sigedge(role, "--config", tmp_path / f"a/config/{role}-0.toml", "--check")
    result = run_command("unshare", "--mount", "sh", "-ec", script, tmp_path, systemd_directory)
    assert result.stdout.splitlines() == [
        "control-0.key",
        "store-0.key",
        "cluster-keys.gateway.toml gateway-0.key",
        "cluster-keys.proxy.toml proxy-0.key",
        "cluster-keys.listener.toml listener-0.key",
    ]


@pytest.mark.slow
def test_installed_build_of_a_git_url_carries_a_call(tmp_path, start_cluster, ports):
    clone, prefix = tmp_path / "clone", tmp_path / "prefix"
    run_command("git", "clone", REPOSITORY_ROOT.as_uri(), clone)
    run_command(clone / "scripts/package", timeout_s=3600)
    assert len(list(clone.glob("build/package/*.deb"))) == 4
    run_command("cmake", "--install", clone / "build/release", "--prefix", prefix)
    clone.rename(tmp_path / "moved")
    check_call_survives_proxy_crash(start_cluster(executable=prefix / "bin/sigedge"), ports)
