/* Loaded into a driver that uses libfuse 2, this has it accept RENAME_NOREPLACE, as the kernel's own exFAT
 * driver does. The kernel enforces that flag itself, so the driver need only be handed a plain rename.
 * With IGNORES_FLAGS set it is handed one for RENAME_EXCHANGE too, as by a careless driver. */
#define _GNU_SOURCE
#include <errno.h>
#include <linux/fuse.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { FIRST_MINOR_WITH_FLAGS = 23 };
static int channel = -1;
static uint64_t greeting;

ssize_t read(int file, void *buffer, size_t room) {
    ssize_t size = syscall(SYS_read, file, buffer, room);
    struct fuse_in_header *header = buffer;
    if (size < (ssize_t)sizeof *header || header->len != size) return size;
    if (channel < 0 && header->opcode == FUSE_INIT) channel = file, greeting = header->unique;
    if (file != channel || header->opcode != FUSE_RENAME2) return size;

    struct fuse_rename2_in *rename = (void *)(header + 1);
    if (rename->flags != RENAME_NOREPLACE && !getenv("IGNORES_FLAGS")) {
        struct fuse_out_header refusal = {sizeof refusal, -EINVAL, header->unique};
        return write(file, &refusal, sizeof refusal) < 0 ? -1 : read(file, buffer, room);
    }
    memmove((struct fuse_rename_in *)rename + 1, rename + 1, size - sizeof *header - sizeof *rename);
    header->opcode = FUSE_RENAME;
    return header->len -= sizeof *rename - sizeof(struct fuse_rename_in);
}

ssize_t writev(int file, const struct iovec *parts, int count) {
    if (file == channel && count == 2 && ((struct fuse_out_header *)parts[0].iov_base)->unique == greeting)
        ((struct fuse_init_out *)parts[1].iov_base)->minor = FIRST_MINOR_WITH_FLAGS;
    return syscall(SYS_writev, file, parts, count);
}
