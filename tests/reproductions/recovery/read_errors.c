/* For LD_PRELOAD. While the file FAULT_FLAG exists, reads of open and unread segments fail with EIO. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has_fault(int descriptor) {
    char link[64], path[512] = {0};
    sprintf(link, "/proc/self/fd/%d", descriptor);
    return access(getenv("FAULT_FLAG"), F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0 &&
           (strstr(path, "open.blocks") || strstr(path, ".unread"));
}

ssize_t read(int descriptor, void *buffer, size_t length) {
    return has_fault(descriptor) ? (errno = EIO, -1) : syscall(SYS_read, descriptor, buffer, length);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off_t offset) {
    return has_fault(descriptor) ? (errno = EIO, -1) : syscall(SYS_pread64, descriptor, buffer, length, offset);
}
