"""Which start of its machine a process belongs to."""

from pathlib import Path

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")  # that Linux draws anew after each boot
