"""An ext4 file system on a private loop device, with injected power losses and write errors."""

import contextlib
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Self

from .polling import HarnessError

IMAGE_BYTES = 128 << 20
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def run_program(*arguments: str | Path) -> None:
    subprocess.run(arguments, check=True)


class LoopDisk:
    """Mounted at `mount_point` inside a `with` block. Its image is on a tmpfs under `directory`."""

    def __init__(self, directory: Path) -> None:
        self.backing_directory = directory / "backing"
        self.image_path = self.backing_directory / "image"
        self.mount_point = directory / "mount"

    def __enter__(self) -> Self:
        self.backing_directory.mkdir()
        self.mount_point.mkdir()
        run_program(
            "mount",
            "-t",
            "tmpfs",
            "-o",
            f"size={2 * IMAGE_BYTES},huge=never",
            "tmpfs",
            self.backing_directory,
        )
        run_program("truncate", "--size", str(IMAGE_BYTES), self.image_path)
        run_program("mkfs.ext4", "-q", "-b", "4096", self.image_path)
        run_program("fallocate", "--length", str(IMAGE_BYTES), self.image_path)
        self.mount_image()
        run_program("fstrim", self.mount_point)  # Only the metadata remains allocated in the image.
        return self

    def __exit__(self, *_: object) -> None:
        run_program("umount", "--lazy", self.mount_point, self.backing_directory)

    def mount_image(self) -> None:
        # Neither a periodic commit nor ext4's flush on rename may stand in for a missing sync.
        run_program(
            "mount",
            "-o",
            "loop,noinit_itable,noauto_da_alloc,commit=600",
            self.image_path,
            self.mount_point,
        )

    def remount_image(self) -> None:
        """Discards the page cache, as a clean reboot does."""
        run_program("umount", self.mount_point)
        self.mount_image()

    def simulate_power_loss(self) -> None:
        """Discards every unsynced change, and mounts the image again."""
        if not self.mount_point.is_mount():
            raise HarnessError(f"mount_point={self.mount_point} is not mounted")
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        self.remount_image()

    @contextlib.contextmanager
    def inject_write_errors(self) -> Iterator[None]:
        """Fails the first write to each data block, as an exhausted thin volume does."""
        filler_path = self.backing_directory / "filler"
        with contextlib.suppress(OSError), filler_path.open("wb", buffering=0) as filler:
            while True:
                filler.write(bytes(1 << 20))
        try:
            yield
        finally:
            filler_path.unlink()
