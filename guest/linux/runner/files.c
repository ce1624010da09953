// Files on their way in to /job and out of /job/out.

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <libgen.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "runner.h"

static void receive_file(const char *name, mode_t mode, uint64_t bytes) {
    char buffer[COPY_BYTES];
    int fd = open(name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
    if (fd < 0)
        fail("create", name);
    while (bytes > 0) {
        size_t count = read_port(PORT_JOB, buffer, bytes < sizeof buffer ? bytes : sizeof buffer);
        if (!write_all(fd, buffer, count))
            fail("write", name);
        bytes -= count;
    }
    if (fchmod(fd, mode) != 0 || close(fd) != 0)
        fail("write", name);
}

// Whatever goes wrong here shows when `path` itself is made.
void make_parents(const char *path) {
    char *copy = strdupa(path);
    for (char *slash = copy; (slash = strchr(slash + 1, '/')); *slash = '/') {
        *slash = 0;
        mkdir(copy, 0755);
    }
}

void receive_entry(struct record record) {
    mode_t mode = record.header.mode;
    if (access(dirname(strdupa(record.name)), F_OK) != 0)
        make_parents(record.name);
    switch (record.header.kind) {
    case REGULAR_FILE:
        receive_file(record.name, mode, record.header.number);
        break;
    case FOLDER:
        if (mkdir(record.name, mode) != 0 || chmod(record.name, mode) != 0)
            fail("create", record.name);
        break;
    case LINK:
        if (symlink(record.data, record.name) != 0)
            fail("create", record.name);
        break;
    default:
        errno = EPROTO;
        fail("understand", "the request");
    }
}

static uint64_t mix(uint64_t digest, uint64_t word) {
    digest = (digest ^ word) * 0x9e3779b97f4a7c15;
    return digest << 29 | digest >> 35;
}

// Only the last piece is short, as `record::digest` on the host expects.
static void send_file(const char *path, const char *name, mode_t mode) {
    uint64_t words[MAX_DATA_BYTES / 8], digest = 1;
    FILE *file = fopen(path, "re");
    if (!file && errno == ENOENT)
        return;  // A job that still runs has removed it.
    if (!file)
        fail("read", path);
    send_record((struct header){.kind = REGULAR_FILE}, name, "");
    for (size_t offset = 0, count = sizeof words; count == sizeof words; offset += count) {
        count = fread(words, 1, sizeof words, file);
        if (ferror(file))
            fail("read", path);
        memset((char *)words + count, 0, -count % 8);
        for (size_t index = 0; 8 * index < count; index++)
            digest = mix(digest, words[index]);
        digest = mix(digest, count);
        if (count > 0)
            send_record((struct header){.kind = DATA, .number = offset, .data_bytes = count}, name, words);
    }
    fclose(file);
    send_record((struct header){.kind = CLOSE, .mode = mode, .number = digest | 1}, name, "");
}

static void send_link(const char *path, const char *name) {
    char target[MAX_NAME_BYTES];
    ssize_t count = readlink(path, target, sizeof target);
    if (count < 0)
        fail("read", path);
    send_record((struct header){.kind = LINK, .data_bytes = count}, name, target);
}

static int is_child(const struct dirent *entry) {
    return strcmp(entry->d_name, ".") != 0 && strcmp(entry->d_name, "..") != 0;
}

static void send_entry(const char *path, size_t top_bytes);

// It does not use fts or nftw, which take an error in a listing for its end.
static void send_children(const char *path, size_t top_bytes) {
    struct dirent **children = NULL;
    int count = scandir(path, &children, is_child, NULL);
    if (count < 0 && errno != ENOENT)
        fail("read", path);
    for (int i = 0; i < count; i++) {
        char *child;
        if (asprintf(&child, "%s/%s", path, children[i]->d_name) < 0)
            fail("read", path);
        send_entry(child, top_bytes);
        free(child);
        free(children[i]);
    }
    free(children);
}

// Its name is what follows the first `top_bytes` of its path. Pipes, sockets and devices mean nothing on the host, and are left out.
static void send_entry(const char *path, size_t top_bytes) {
    struct stat file;
    const char *name = path + top_bytes;
    if (lstat(path, &file) != 0) {
        if (errno != ENOENT)
            fail("read", path);
    } else if (S_ISDIR(file.st_mode)) {
        send_record((struct header){.kind = FOLDER, .mode = file.st_mode}, name, "");
        send_children(path, top_bytes);
        send_record((struct header){.kind = CLOSE, .mode = file.st_mode}, name, "");
    } else if (S_ISREG(file.st_mode)) {
        send_file(path, name, file.st_mode);
    } else if (S_ISLNK(file.st_mode)) {
        send_link(path, name);
    }
}

// Sends a file, or the contents of a folder.
void send_tree(const char *path) {
    struct stat top;
    if (stat(path, &top) != 0)
        fail("read", path);
    if (S_ISDIR(top.st_mode)) {
        send_children(path, strlen(path) + 1);
        send_record((struct header){.kind = CLOSE, .mode = top.st_mode}, "", "");
    } else if (S_ISREG(top.st_mode)) {
        send_file(path, basename(strdupa(path)), top.st_mode);
        send_record((struct header){.kind = CLOSE}, "", "");
    }
}

// One of the inputs may have that name already.
void make_results_folder(void) {
    if (mkdir(RESULTS, 0755) != 0 && errno != EEXIST)
        fail("create", RESULTS);
}

// A command may have removed /job/out, or put a link or a single file in its place.
void send_results(void) {
    if (access(RESULTS, F_OK) == 0 || errno != ENOENT)
        send_tree(RESULTS);
}

// True for anything at /job/out but an empty folder.
bool has_results(void) {
    DIR *folder = opendir(RESULTS);
    if (!folder)
        return errno != ENOENT;
    size_t entries = 0;
    for (errno = 0; readdir(folder);)
        entries++;
    bool is_empty = errno == 0 && entries <= 2;  // "." and ".."
    closedir(folder);
    return !is_empty;
}
