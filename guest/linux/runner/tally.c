// A count of what the job has written: what has left the guest, and what would end with it.
//
// The runner counts, and sends an archive of what is small. crates/tools/job/src/tally.rs reads the count, and decides whether the root disk is kept.

#include <argz.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <linux/magic.h>
#include <search.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "runner.h"

#define MEMORY "/dev/shm"

enum { MOST_SPOTS = 3 };
// So much work keeps the disk, whatever else the count says.
enum { MUCH_BYTES = 1 << 20 };

// The start of the record's data. The spots follow, each as its bytes and its path, ended by a zero.
struct counts {
    uint64_t seconds, sent_files, result_bytes, log_bytes, disk_bytes, stdout_bytes, work_bytes, scratch_bytes;
};

// A folder that the job has made, or the files that it has written straight into an older one.
struct spot {
    char *path;
    uint64_t bytes;
};

// A file that has been sent. The digest is 0 in a key that matches any file of its size.
struct sent {
    uint64_t bytes, digest;
};

static struct counts counts;
// The largest spots with work, and with scratch files, each from the largest down.
static struct spot largest[2][MOST_SPOTS];
static struct timespec staged_at;
static uint64_t began_ms, disk_bytes_before, memory_bytes, named_bytes;
static void *sent_files;
static char *inputs;
static size_t inputs_bytes;

// Files get their times from a clock that moves in ticks. After this, that clock is past the time of every input.
void begin_tally(void) {
    struct timespec tick;
    began_ms = now_ms();
    disk_bytes_before = count_data_disk_writes();
    clock_gettime(CLOCK_REALTIME, &staged_at);
    while (clock_gettime(CLOCK_REALTIME_COARSE, &tick) == 0 && !is_earlier(staged_at, tick))
        usleep(1000);
}

static bool is_jobs_time(struct statx_timestamp time) {
    return is_earlier(staged_at, (struct timespec){time.tv_sec, time.tv_nsec});
}

static bool matches(const char *text, const char *const *patterns, int flags) {
    while (*patterns && fnmatch(*patterns, text, flags) != 0)
        patterns++;
    return *patterns;
}

static int compare_sent(const void *one, const void *other) {
    const struct sent *a = one, *b = other;
    if (a->bytes != b->bytes)
        return a->bytes < b->bytes ? -1 : 1;
    return !a->digest || a->digest == b->digest ? 0 : a->digest < b->digest ? -1 : 1;
}

// A log shows that the job ran, and not that its results have left.
void tally_sent_file(const char *name, const struct stat *file, uint64_t digest) {
    static const char *const logs[] = {"log", "log[!a-z]*", "logs/*", "*[!a-z]log", "*[!a-z]log[!a-z]*", "*[!a-z]logs/*", "*logfile*",
                                       "err", "*[!a-z]err", "err.*", "errors*", "*stderr*", "nohup.out", NULL};
    struct sent *sent = malloc(sizeof *sent);
    if (!sent)
        fail("hold", name);
    *sent = (struct sent){file->st_size, digest};
    tsearch(sent, &sent_files, compare_sent);
    counts.sent_files++;
    if (is_earlier(staged_at, file->st_ctim))
        *(matches(name, logs, FNM_CASEFOLD) ? &counts.log_bytes : &counts.result_bytes) += file->st_size;
}

// Whether a copy of it is among the results.
static bool has_left(const char *path, uint64_t bytes) {
    struct sent key = {bytes, 0};
    return tfind(&key, &sent_files, compare_sent) && (key.digest = digest_file(path)) && tfind(&key, &sent_files, compare_sent);
}

// The results, and what spanvm unpacks or notes for a job.
static bool is_not_counted(const char *path) {
    return matches(path, (const char *[]){RESULTS, EMULATOR, NOTES, CONTAINERS "/readers", CONTAINERS "/*/image", NULL}, FNM_PATHNAME);
}

// The emulator's files are linked into their places.
static bool is_emulators(const char *path, uint64_t inode) {
    struct stat unpacked;
    char *twin = join(EMULATOR "/whole", path + 1);
    bool is_same = lstat(twin, &unpacked) == 0 && unpacked.st_ino == inode;
    free(twin);
    return is_same;
}

// Where programs put what they can do without, in the guest or in a container.
static bool is_for_scratch(const char *path) {
    static const char *const places[] = {MEMORY, "*/tmp", "*/.cache", "*/__pycache__", "*/var/cache", "*/var/log", "*/root/.*", NULL};
    const char *chosen = getenv("TMPDIR");
    return matches(path, places, 0) || (chosen && strcmp(path, chosen) == 0 && strcmp(path, "/job") != 0);
}

// Programs make their temporary files and folders private. One that is open to all, straight in a common place, was named by the user.
static bool is_users_choice(const char *parent, const struct statx *file) {
    static const char *const common[] = {"/tmp", "/var/tmp", MEMORY, "/container/var/tmp", CONTAINERS "/*/changes/var/tmp", NULL};
    return (file->stx_mode & S_IROTH) && matches(parent, common, FNM_PATHNAME);
}

// A project may lie below /tmp, with its results beside its inputs.
static bool holds_an_input(const char *folder) {
    for (char *input = NULL; (input = argz_next(inputs, inputs_bytes, input));)
        if (path_below(folder, input))
            return true;
    return false;
}

static void add_spot(const char *path, uint64_t bytes, bool is_scratch) {
    *(is_scratch ? &counts.scratch_bytes : &counts.work_bytes) += bytes;
    struct spot next = {strdup(path), bytes};
    for (struct spot *spot = largest[is_scratch]; next.path && spot < largest[is_scratch] + MOST_SPOTS; spot++) {
        struct spot smaller = *spot;
        if (next.bytes > smaller.bytes)
            *spot = next, next = smaller;
    }
    free(next.path);
}

// A new name, mode or link makes no new work.
static uint64_t count_file(const char *path, const struct statx *file) {
    bool is_new = !(file->stx_mask & STATX_BTIME) || is_jobs_time(file->stx_btime) || is_jobs_time(file->stx_mtime);
    if (!is_jobs_time(file->stx_ctime) || !is_new || is_emulators(path, file->stx_ino) || has_left(path, file->stx_size))
        return 0;
    return MIN(file->stx_size, 512 * file->stx_blocks);
}

static bool is_jobs_folder(const char *path, const struct statx *folder) {
    static const char *const own[] = {CONTAINERS, CONTAINERS "/*", CONTAINERS "/*/changes", NULL};
    return folder->stx_mask & STATX_BTIME && is_jobs_time(folder->stx_btime) && !matches(path, own, FNM_PATHNAME);
}

// Adds a spot for what lies in a folder, unless it `is_part` of a spot: then it returns those bytes. What cannot be
// looked at may be any amount of work.
static uint64_t count_folder(const char *folder, dev_t device, bool is_part, bool is_scratch) {
    enum { UNKNOWN_BYTES = 1 << 30 };
    struct dirent **children = NULL;
    int count = scandir(folder, &children, is_child, NULL), files = 0;
    uint64_t total = count < 0 ? UNKNOWN_BYTES : 0;
    char *last_file = NULL;
    for (int i = 0; i < count; free(children[i++])) {
        struct statx file;
        uint64_t bytes = 0;
        char *path = join(folder, children[i]->d_name);
        if (statx(AT_FDCWD, path, AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC, STATX_BASIC_STATS | STATX_BTIME, &file) != 0) {
            total += UNKNOWN_BYTES;
        } else if (makedev(file.stx_dev_major, file.stx_dev_minor) != device || is_not_counted(path)) {
            bytes = 0;
        } else if (S_ISDIR(file.stx_mode)) {
            bool is_jobs = is_jobs_folder(path, &file);
            bool has_scratch = is_for_scratch(path) || (is_scratch && !holds_an_input(path) && !(is_jobs && is_users_choice(folder, &file)));
            bool joins = is_part && has_scratch == is_scratch;
            uint64_t below = count_folder(path, device, joins || is_jobs, has_scratch);
            if (joins)
                total += below;
            else
                add_spot(path, below, has_scratch);
        } else if (S_ISREG(file.stx_mode)) {
            total += bytes = count_file(path, &file);
            bool is_named = is_scratch && is_users_choice(folder, &file);
            named_bytes += is_named ? bytes : 0;
            if (bytes > 0 && counts.work_bytes < MUCH_BYTES)
                offer_to_archive(path, file.stx_size, is_named || !is_scratch);
        }
        if (bytes > 0 && files++ == 0)
            last_file = path;
        else
            free(path);
    }
    free(children);
    if (!is_part)
        add_spot(files == 1 ? last_file : folder, total, is_scratch);
    free(last_file);
    return is_part ? total : 0;
}

// Counts what the job has made or changed on the root disk and in memory, and says whether any of it stays there. Call it once the results have been sent.
bool has_changed_files(void) {
    struct stat root;
    FILE *list = fopen(INPUT_LIST, "re");
    char *path = NULL;
    for (size_t capacity = 0; list && getdelim(&path, &capacity, 0, list) > 0;)
        argz_add(&inputs, &inputs_bytes, path);
    if (list)
        fclose(list);
    if (stat("/", &root) != 0)
        fail("look at", "/");
    counts.seconds = (now_ms() - began_ms) / 1000;
    counts.disk_bytes = MAX(count_data_disk_writes(), disk_bytes_before) - disk_bytes_before;
    count_folder("/", root.st_dev, false, false);
    struct statfs system;
    uint64_t on_disk = counts.work_bytes + counts.scratch_bytes;
    if (statfs(MEMORY, &system) == 0 && system.f_type == TMPFS_MAGIC && stat(MEMORY, &root) == 0)
        count_folder(MEMORY, root.st_dev, false, true);
    memory_bytes = counts.work_bytes + counts.scratch_bytes - on_disk;
    // Only the disk can keep what the archive cannot.
    if (!do_wanted_files_fit()) {
        counts.scratch_bytes -= named_bytes;
        counts.work_bytes = MAX(counts.work_bytes + named_bytes, MUCH_BYTES);
    }
    return counts.work_bytes + counts.scratch_bytes > 0;
}

void send_small_files(void) {
    if (counts.work_bytes < MUCH_BYTES)
        send_archive();
}

// A path that is too long for the record is left out.
void send_tally(uint64_t stdout_bytes) {
    char data[MAX_DATA_BYTES];
    counts.stdout_bytes = stdout_bytes;
    char *end = mempcpy(data, &counts, sizeof counts);
    for (int is_scratch = 0; is_scratch < 2; is_scratch++)
        for (struct spot *spot = largest[is_scratch]; spot < largest[is_scratch] + MOST_SPOTS && spot->path; spot++)
            if (sizeof spot->bytes + strlen(spot->path) < (size_t)(data + sizeof data - end))
                end = stpcpy(mempcpy(end, &spot->bytes, sizeof spot->bytes), spot->path) + 1;
    send_record((struct header){.kind = TALLY, .number = memory_bytes, .data_bytes = end - data}, "", data);
}
