//! Drives a replica with sockets, disks and clocks.
