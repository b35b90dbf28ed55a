"""src/client/portable has its own list of source files, which the main build does not check."""

import subprocess

from harness.processes import REPOSITORY_ROOT


def test_portable_library_links_into_a_program(tmp_path):
    source_directory = REPOSITORY_ROOT / "src/client/portable"
    subprocess.run(["cmake", "-G", "Ninja", "-S", source_directory, "-B", tmp_path], check=True)
    # The compilers must leave the CPUs to concurrent tests that have deadlines.
    command = ["cmake", "--build", tmp_path, "--parallel", "2", "--target", "session_bridge"]
    subprocess.run(["nice", "-n", "19", *command], check=True)
