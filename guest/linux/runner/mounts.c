// File systems that are set up as the run starts: the root, which grows to fill its disk, and the client's folders.

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "runner.h"

#define EXT4_IOC_RESIZE_FS _IOW('f', 16, uint64_t)
// The top of the virtio-fs device, which has an entry for each share. It is mounted only for a moment.
#define SHARES "/dev/shares"
// Each request crosses the network, so a reader needs several under way.
#define READ_AHEAD_KB "4096"

// The new inode tables are zeros already, so Linux is told not to clear them in the background. It must be told
// afterwards: otherwise it clears them during the resize, and waits for a commit for each.
//
// The new groups' descriptors are synced now, since no fsync of a file writes them, and a kept disk is read by them.
void grow_root(uint64_t bytes) {
    struct statvfs root;
    int fd = open("/", O_RDONLY | O_CLOEXEC);
    if (fd < 0 || fstatvfs(fd, &root) != 0 || ioctl(fd, EXT4_IOC_RESIZE_FS, &(uint64_t){bytes / root.f_frsize}) != 0 ||
        mount(NULL, "/", NULL, MS_REMOUNT, "noinit_itable") != 0 || syncfs(fd) != 0)
        fail("grow", "the root file system");
    close(fd);
}

static void read_further_ahead(dev_t device) {
    char path[64];
    snprintf(path, sizeof path, "/sys/class/bdi/%u:%u/read_ahead_kb", major(device), minor(device));
    int fd = open(path, O_WRONLY | O_CLOEXEC);
    if (fd < 0 || !write_all(fd, READ_AHEAD_KB, sizeof READ_AHEAD_KB - 1))
        fail("write", path);
    close(fd);
}

// A mount is read-only so that programs learn at once, and so that sync() never waits for a client. The client
// refuses writes whatever the guest does.
void bind_share(uint64_t number, const char *path) {
    char entry[64];
    struct stat shared;
    snprintf(entry, sizeof entry, SHARES "/%ju", (uintmax_t)number);
    mkdir(SHARES, 0700);
    if (mount("spanvm", SHARES, "virtiofs", MS_RDONLY | MS_NOSUID | MS_NODEV, NULL) != 0 || stat(entry, &shared) != 0)
        fail("reach the share for", path);
    read_further_ahead(shared.st_dev);
    int made = S_ISDIR(shared.st_mode) ? mkdir(path, 0755) : mknod(path, S_IFREG | 0444, 0);
    if ((made != 0 && errno != EEXIST) || chmod(path, MOUNT_POINT_MODE) != 0 || mount(entry, path, NULL, MS_BIND, NULL) != 0)
        fail("mount a share at", path);
    umount(SHARES);
    rmdir(SHARES);
}

void mount_share(uint64_t number, const char *path) {
    begin_input(path);
    bind_share(number, path);
}

// With `discard`, a deleted file frees its room on the nodes. The inode tables that Linux would clear would take room there.
void mount_data_disk(const char *path) {
    make_parents(path);
    if ((mkdir(path, 0755) != 0 && errno != EEXIST) || mount("/dev/vdb", path, "ext4", 0, "discard,noinit_itable") != 0)
        fail(errno == EINVAL ? "find ext2, ext3 or ext4 on --disk, which is not blank, to mount at" : "mount --disk at", path);
}
