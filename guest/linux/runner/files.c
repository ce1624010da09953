// Files on their way in to /job and out of /job/out.

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <fts.h>
#include <libgen.h>
#include <stdio.h>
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

// Pipes, sockets and devices mean nothing on the host, and are left out.
static void send_entry(const FTSENT *entry, size_t top_bytes) {
    bool top = entry->fts_level == FTS_ROOTLEVEL;
    const char *name = top ? "" : entry->fts_path + top_bytes;
    switch (entry->fts_info) {
    case FTS_D:
        if (!top)
            send_record((struct header){.kind = FOLDER, .mode = entry->fts_statp->st_mode}, name, "");
        break;
    case FTS_DP:
        send_record((struct header){.kind = CLOSE, .mode = entry->fts_statp->st_mode}, name, "");
        break;
    case FTS_F:
        send_file(entry->fts_accpath, top ? basename(entry->fts_path) : name, entry->fts_statp->st_mode);
        if (top)
            send_record((struct header){.kind = CLOSE}, "", "");
        break;
    case FTS_SL:
        send_link(entry->fts_accpath, name);
        break;
    case FTS_DNR:
    case FTS_ERR:
    case FTS_NS:
        errno = entry->fts_errno;
        if (top || errno != ENOENT)
            fail("read", entry->fts_path);
    }
}

// Sends a file, or the contents of a folder.
void send_tree(const char *path) {
    FTS *tree = fts_open((char *[]){(char *)path, NULL}, FTS_PHYSICAL | FTS_COMFOLLOW | FTS_NOCHDIR, NULL);
    if (!tree)
        fail("read", path);
    size_t top_bytes = strlen(path) + (path[strlen(path) - 1] != '/');
    for (FTSENT *entry; (entry = fts_read(tree));)
        send_entry(entry, top_bytes);
    if (errno != 0)
        fail("read", path);
    fts_close(tree);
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
    while (readdir(folder))
        entries++;
    closedir(folder);
    return entries > 2;  // "." and ".."
}
