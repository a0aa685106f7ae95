"""A data directory on its own ext4 image, which can lose its unsynced writes."""

import subprocess
import sys
from pathlib import Path

IMAGE_SIZE = "4G"  # The image is sparse.
# EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH.
SHUTDOWN_SCRIPT = """
import fcntl, os, struct, sys
fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587D, struct.pack("I", 2))
"""
# Neither a periodic commit nor ext4's flush on rename may stand in for a missing sync.
MOUNT_OPTIONS = "loop,discard,noinit_itable,noauto_da_alloc,commit=600"


class Disk:
    def __init__(self, directory: Path) -> None:
        """Mount a copy of directory over it."""
        self.directory, self.image = directory, directory.with_suffix(".image")
        self.image.touch()
        options = "-q", "-J", "size=16", "-N", "16384", "-d", str(directory)
        subprocess.run(["mkfs.ext4", *options, self.image, IMAGE_SIZE], check=True)
        self.mount_image()
        (directory / "lost+found").rmdir()
        self.sync_writes()

    def mount_image(self) -> None:
        subprocess.run(["mount", "-o", MOUNT_OPTIONS, self.image, self.directory], check=True)

    def sync_writes(self) -> None:
        subprocess.run(["sync", "--file-system", self.directory], check=True)

    def cut_power(self) -> None:
        """Use a child process, because a fork would inherit a descriptor and block umount."""
        subprocess.run([sys.executable, "-I", "-c", SHUTDOWN_SCRIPT, self.directory], check=True)
        subprocess.run(["umount", self.directory], check=True)
        self.mount_image()
