// The disks that must be synced before the exit: all but the root, which ends with the guest.
//
// A disk is known by its number. Its names in /dev and the places where it is mounted are the job's to change.

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "runner.h"

// The runner's own names for a disk and its file system.
#define DEVICE "/dev/syncing-disk"
#define PLACE "/dev/syncing"

enum { MOST_DISKS = 25 };

static dev_t disks[MOST_DISKS];
static size_t disk_count;

// Call it before the command starts. Says whether there are any.
bool find_data_disks(void) {
    for (char path[] = "/dev/vdb", *letter = strchr(path, 'b'); *letter <= 'z'; ++*letter) {
        struct stat disk;
        if (stat(path, &disk) == 0)
            disks[disk_count++] = disk.st_rdev;
        else if (errno != ENOENT)
            fail("look at", path);
    }
    return disk_count > 0;
}

static void sync_path(const char *path, int (*sync_descriptor)(int)) {
    int fd = open(path, O_RDONLY | O_CLOEXEC);
    if (fd < 0 || sync_descriptor(fd) != 0)
        fail("sync", "the data disk");
    close(fd);
}

// Finds the type of a file system that is mounted straight from the disk, and says whether it takes writes.
static bool find_file_system(dev_t disk, char type[static 32], bool *is_writable) {
    FILE *mounts = fopen("/proc/self/mountinfo", "re");
    if (!mounts)
        fail("read", "/proc/self/mountinfo");
    bool is_found = false;
    char *line = NULL, *rest, access[3] = "";
    for (size_t capacity = 0; !is_found && getline(&line, &capacity, mounts) > 0;) {
        unsigned high, low;
        is_found = sscanf(line, "%*d %*d %u:%u", &high, &low) == 2 && makedev(high, low) == disk &&
                   (rest = strstr(line, " - ")) && sscanf(rest, " - %31s %*s %2s", type, access) == 2;
    }
    free(line);
    fclose(mounts);
    *is_writable = strcmp(access, "ro") != 0;
    return is_found;
}

// A second mount of a device leads to the same file system, even if the first lies hidden under another.
static void sync_file_system(dev_t disk) {
    char type[32];
    bool is_writable;
    mkdir(PLACE, 0700);
    if (!find_file_system(disk, type, &is_writable) || mount(DEVICE, PLACE, type, is_writable ? 0 : MS_RDONLY, NULL) != 0)
        return;
    sync_path(PLACE, syncfs);
    mount(NULL, PLACE, NULL, MS_REMOUNT | MS_RDONLY, NULL);  // Leaves no journal to replay.
    umount(PLACE);
}

// A file system may lie on a disk by way of a partition, a loop device or a file, so all of them are synced.
void sync_data_disks(void) {
    if (disk_count > 0)
        sync();
    for (dev_t *disk = disks; disk < disks + disk_count; disk++) {
        unlink(DEVICE);
        if (mknod(DEVICE, S_IFBLK | 0600, *disk) != 0)
            fail("create", DEVICE);
        sync_file_system(*disk);
        sync_path(DEVICE, fsync);
    }
}

// The bytes that have been written to `--disk` since the boot.
uint64_t count_data_disk_writes(void) {
    uintmax_t sectors = 0;
    FILE *counts = fopen("/sys/block/vdb/stat", "re");
    if (counts && fscanf(counts, "%*u %*u %*u %*u %*u %*u %ju", &sectors) != 1)
        sectors = 0;
    if (counts)
        fclose(counts);
    return 512 * sectors;
}

// Whether the disks have had requests under way for a second, and have finished none. They do so while a lost node is repaired.
bool are_disks_held_up(struct disk_watch *watch) {
    uint64_t finished = 0, under_way = 0;
    for (const char *const *path = (const char *[]){"/sys/block/vda/stat", "/sys/block/vdb/stat", NULL}; *path; path++) {
        uintmax_t writes, requests, discards;
        FILE *counts = fopen(*path, "re");
        if (counts && fscanf(counts, "%*u %*u %*u %*u %ju %*u %*u %*u %ju %*u %*u %ju", &writes, &requests, &discards) == 3)
            finished += writes + discards, under_way += requests;
        if (counts)
            fclose(counts);
    }
    if (under_way == 0 || finished != watch->finished || watch->moved_ms == 0)
        *watch = (struct disk_watch){finished, now_ms()};
    return now_ms() - watch->moved_ms >= 1000;
}
