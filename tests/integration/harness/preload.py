"""Command prefixes that load an LD_PRELOAD library."""

from pathlib import Path

from harness.processes import REPOSITORY_ROOT, run_command


def _build_command_prefix(source_path: Path, output_directory: Path, *options: str) -> list[str]:
    library_path = output_directory / source_path.with_suffix(".so").name
    run_command("cc", "-shared", "-fPIC", *options, "-o", library_path, source_path)
    return ["env", f"LD_PRELOAD={library_path}"]


def build_clock_prefix(output_directory: Path, offset_s: int) -> list[str]:
    """Return a command prefix that adds `offset_s` to the wall clock."""
    source_path = REPOSITORY_ROOT / "tools/load/preload/clock_offset.c"
    prefix = _build_command_prefix(source_path, output_directory)
    return [*prefix, f"SIGEDGE_CLOCK_OFFSET_S={offset_s}"]


def build_fault_prefix(fault_directory: Path) -> list[str]:
    """Return a command prefix with which files in `fault_directory` act as io_faults.c lists."""
    definition = f'-DFAULT_DIRECTORY="{fault_directory}"'
    return _build_command_prefix(Path(__file__).parent / "io_faults.c", fault_directory, definition)


def build_sync_prefix(output_directory: Path) -> list[str]:
    """Return a command prefix with which sync_sizes.c writes `output_directory`/synced."""
    definition = f'-DOUTPUT_PATH="{output_directory}/synced"'
    source_path = Path(__file__).parent / "sync_sizes.c"
    return _build_command_prefix(source_path, output_directory, definition)
