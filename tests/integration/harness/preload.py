"""The LD_PRELOAD libraries of this directory."""

from pathlib import Path

from harness.processes import run_command


def _build_command_prefix(source_name: str, output_directory: Path, definition: str) -> list[str]:
    source_path = Path(__file__).parent / source_name
    library_path = output_directory / source_path.with_suffix(".so").name
    run_command("cc", "-shared", "-fPIC", f"-D{definition}", "-o", library_path, source_path)
    return ["env", f"LD_PRELOAD={library_path}"]


def build_clock_prefix(output_directory: Path, offset_s: int) -> list[str]:
    """Return a command prefix that adds `offset_s` to the wall clock."""
    return _build_command_prefix("wall_clock_offset.c", output_directory, f"OFFSET_S={offset_s}")


def build_fault_prefix(fault_directory: Path) -> list[str]:
    """Return a command prefix with which files in `fault_directory` act as io_faults.c lists."""
    definition = f'FAULT_DIRECTORY="{fault_directory}"'
    return _build_command_prefix("io_faults.c", fault_directory, definition)
