// The processes that outlive a command, and whether its answer is whole without them.
//
// A process is *at rest* if every thread waits, with no time limit, for something that only a caller could bring. That
// is the only proof that it will add nothing.
//
// A *writer* holds the command's stdout or stderr, or has a result or a file on a data disk open for writing. A filter
// that goes on after its input has ended counts as one too. While there is a writer, its session and the command's are *watched*,
// with their descendants: they are waited for until they are at rest. So is every session, if a job's writer or its child is fed
// through a pipe or a connection. If the job's files are kept, any process may yet open one, so all are waited for.
//
// The wait has a bound. Time in which the host's reader is behind does not count, and a writer's work on an input that
// has ended, as the sort's in `command > >(sort)`, has a larger bound of its own. To reach a bound is an error, unless
// only *daemons* are awake, and the kept files have stopped changing. Nothing that is watched beside a writer is one. A daemon
// - is in a session that is not watched, and so has said what it is, which shortens the wait; or
// - listens on a socket, and sleeps only where a caller could wake it; or
// - has kept waking from short sleeps, to do little.

#include <errno.h>
#include <ftw.h>
#include <limits.h>
#include <mntent.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <sys/stat.h>
#include <time.h>

#include "runner.h"

// How long other sessions get, and how many times the patience and the command's own time a filter gets to finish.
enum { DAEMON_S = 10, FINISHING_FACTOR = 20 };
// Each look that finds work adds to `busy_ms`, and each other takes away, so that a moment's work is not mistaken for more.
enum { BUSY_MS = 500, MOST_BUSY_MS = 5000, RECENT_LOOKS = 8 };
// A look that takes longer was held up by a pause of the whole guest.
enum { LONGEST_LOOK_MS = 400 };

// When a process of a watched session was last seen to run.
struct sighting {
    pid_t id;
    uint64_t switches, ran_ms;
    bool has_slept_long;
};

// What one look at all processes has found.
struct look {
    bool has_writer, is_finishing;
    bool is_any_awake;
    // In the watched sessions: whether any is awake, is working, or sleeps too long for a daemon.
    bool is_awake, is_working, may_open;
    uint64_t switches;  // changes whenever a thread has run
};

static bool is_session_watched(const struct leftovers *left, pid_t session) {
    for (size_t i = 0; i < left->session_count; i++)
        if (left->sessions[i] == session)
            return true;
    return session == left->command || left->watches_all;
}

// A process may be waiting for its child, even if that is in another session.
static bool is_watched(const struct leftovers *left, struct process process) {
    while (!is_session_watched(left, process.session))
        if (process.parent <= 1 || !find_process(process.parent, &process))
            return false;
    return true;
}

static bool descends_from_writer(const struct leftovers *left, struct process process) {
    while (process.parent > 1 && find_process(process.parent, &process))
        if (is_writer(left, process.thread))
            return true;
    return false;
}

// Whatever feeds a writer is likely to be in its session, which is therefore watched from then on. A writer may be waiting
// for its child, so what feeds that counts too.
static void watch_around(struct leftovers *left, const struct process *process, bool writes) {
    bool is_new = writes && !is_session_watched(left, process->session);
    if (is_new)
        left->sessions[left->session_count++] = process->session;
    left->watches_all = left->session_count == MOST_SESSIONS ||
                        (left->ends_guest && (writes || descends_from_writer(left, *process)) && is_fed(left, process->thread));
    left->was_calm &= !is_new && !left->watches_all;
}

// Whether it has been asleep for half of the patience at a time, and has woken since or is yet to.
static bool has_slept_long(struct leftovers *left, pid_t id, uint64_t switches, bool will_wake) {
    struct sighting *last = left->sightings;
    while (last < left->sightings + left->sighting_count && last->id != id)
        last++;
    if (last == left->sightings + left->sighting_count) {
        if (!(left->sightings = reallocarray(left->sightings, ++left->sighting_count, sizeof *last)))
            fail("hold", "the list of processes");
        last = left->sightings + left->sighting_count - 1;
        *last = (struct sighting){.id = id, .switches = switches, .ran_ms = left->waited_ms};
    }
    bool is_long = left->waited_ms - last->ran_ms > left->patience_s * 500ull;
    if (switches != last->switches)
        *last = (struct sighting){id, switches, left->waited_ms, last->has_slept_long || is_long};
    return last->has_slept_long || (is_long && will_wake);
}

static void look_at_process(struct leftovers *left, const struct process *process, bool is_alarm_set, struct look *look) {
    pid_t id = process->thread;
    bool writes = is_writer(left, id);
    if (!left->watches_all)
        watch_around(left, process, writes);
    bool watches = is_watched(left, *process);
    if (!watches && !left->keeps_files)
        return;
    uint64_t switches = 0;
    enum activity activity = judge_threads(left, id, is_alarm_set, &switches);
    look->switches += switches;
    look->is_any_awake |= activity != AT_REST;
    if (!watches)
        return;
    // When its time is up, a `timeout` that nothing waits for only ends its child, which is judged by itself.
    bool is_server = is_listening(left, id) || (process->parent == 1 && strcmp(process->name, "timeout") == 0);
    bool is_awake = activity != AT_REST, is_finishing = is_awake && has_ended_input(left, id);
    bool only_serves = is_server && activity != WAITING, is_slow = has_slept_long(left, process->id, switches, is_awake);
    if (is_awake && (writes || !look->is_awake))
        strcpy(left->name, process->name);
    look->has_writer |= writes || is_finishing;
    look->is_finishing |= writes && is_finishing && activity == WORKING;
    look->is_awake |= is_awake;
    look->is_working |= activity == WORKING;
    look->may_open |= is_slow && !only_serves;
}

static struct look look_at_processes(struct leftovers *left) {
    struct look look = {0};
    bool is_alarm_set = is_any_alarm_set();
    DIR *processes = opendir("/proc");
    for (struct process process; next_process(processes, &process);)
        if (!is_idle_sleep(left, &process))
            look_at_process(left, &process, is_alarm_set, &look);
    return look;
}

static time_t still_since;

static int is_changed(const char *path, const struct stat *file, int kind, struct FTW *place) {
    (void)path, (void)place;
    return kind != FTW_NS && file->st_ctime >= still_since;
}

static int is_changed_disk(const char *path, const struct stat *file, int kind, struct FTW *place) {
    return is_changed(path, file, kind, place) && S_ISBLK(file->st_mode);
}

// It follows a link at `top`. What cannot be walked may have changed.
static bool has_tree_changed(const char *top, int judge(const char *, const struct stat *, int, struct FTW *), int flags) {
    char path[PATH_MAX];
    return realpath(top, path) ? nftw(path, judge, 16, FTW_PHYS | flags) != 0 : errno != ENOENT;
}

// A process that opens a kept file only for a moment, again and again, is seldom seen to be a writer.
static bool have_kept_files_changed(unsigned within_s) {
    struct stat root, top;
    FILE *mounts = setmntent("/proc/self/mounts", "re");
    if (!mounts || stat("/", &root) != 0)
        fail("read", "/proc/self/mounts");
    still_since = time(NULL) - within_s;
    bool has_changed = has_tree_changed(RESULTS, is_changed, 0) || has_tree_changed("/dev", is_changed_disk, FTW_MOUNT);
    for (struct mntent *mount; !has_changed && (mount = getmntent(mounts));)
        if (strncmp(mount->mnt_fsname, "/dev/", 5) == 0 && stat(mount->mnt_dir, &top) == 0 && top.st_dev != root.st_dev)
            has_changed = has_tree_changed(mount->mnt_dir, is_changed, FTW_MOUNT);
    endmntent(mounts);
    return has_changed;
}

// One look can fall between two children of a shell, so what it has found counts for some more.
static bool is_recent(int *looks_left, bool is_found) {
    *looks_left = is_found ? RECENT_LOOKS : MAX(*looks_left - 1, 0);
    return *looks_left > 0;
}

// The verdict if there is no proof of rest.
static enum verdict judge_time(struct leftovers *left, const struct look *look, bool is_sending) {
    bool is_over = left->waited_ms > left->patience_s * 1000ull;
    bool is_awake = is_recent(&left->awake_looks, is_sending || look->is_awake);
    bool is_at_work = is_recent(&left->working_looks, is_sending || left->busy_ms > BUSY_MS ||
                                                          (look->has_writer ? look->is_awake : look->may_open));
    if (!is_over && (is_awake || left->waited_ms <= DAEMON_S * 1000))
        return UNSETTLED;
    // This covers the longest sleep of a daemon that is watched.
    unsigned still_s = is_awake ? left->patience_s / 2 : MIN(left->patience_s / 2, DAEMON_S);
    if (!is_at_work && !(left->keeps_files && have_kept_files_changed(still_s)))
        return SETTLED;
    if (!is_awake || (is_sending && !look->is_awake))
        strcpy(left->name, is_sending ? "a server" : "a daemon");
    return is_over ? OVERDUE : UNSETTLED;
}

// `standard` are the command's ends of its pipes.
void note_streams(struct leftovers *left, const int standard[3]) {
    for (int fd = 0; fd < 3; fd++) {
        struct stat stream;
        if (fstat(standard[fd], &stream) != 0)
            fail("look at", "a pipe");
        left->streams[fd] = stream.st_ino;
    }
}

// Call it every LOOK_MS. One look is no proof of rest, since a process may wake one that has been passed. Two are, if
// no thread has run between them.
enum verdict judge_leftovers(struct leftovers *left, bool is_held_up) {
    uint64_t began_ms = now_ms();
    struct look look = look_at_processes(left);
    bool is_sending = left->ends_guest && count_unsent().open_bytes > 0;
    bool can_add = look.has_writer || left->keeps_files;
    bool is_calm = !is_sending && !(can_add && look.is_any_awake);
    left->can_add = can_add;
    uint64_t switches = can_add ? look.switches : 0;
    if (is_calm && left->was_calm && switches == left->switches)
        return SETTLED;
    left->was_calm = is_calm;
    left->switches = switches;
    if (is_held_up)
        return UNSETTLED;
    int step_ms = LOOK_MS + MIN(now_ms() - began_ms, LONGEST_LOOK_MS);
    if (look.is_finishing && left->finishing_ms < (left->patience_s + left->command_s) * 1000ull * FINISHING_FACTOR) {
        left->finishing_ms += step_ms;
        return UNSETTLED;
    }
    left->waited_ms += step_ms;
    left->busy_ms = look.is_working ? MIN(left->busy_ms + step_ms, MOST_BUSY_MS) : MAX(left->busy_ms - step_ms, 0);
    return judge_time(left, &look, is_sending);
}

// A process may be at rest only because an idle `sleep` holds a pipe open. This kills those, and says whether there were any.
bool end_idle_sleeps(struct leftovers *left) {
    bool has_any = false;
    DIR *processes = opendir("/proc");
    for (struct process process; next_process(processes, &process);)
        if (is_idle_sleep(left, &process)) {
            end_process(process.id);
            has_any = true;
        }
    left->was_calm = false;
    return has_any;
}

// A filter may be at rest only because a daemon holds its input open. So this kills all but the filters, and says
// whether there are any, in which case they must be judged anew.
bool end_daemons(struct leftovers *left) {
    bool has_filter = false;
    DIR *processes = opendir("/proc");
    for (struct process process; next_process(processes, &process);)
        if (is_filter(left, process.thread))
            has_filter = true;
        else
            end_process(process.id);
    left->was_calm = false;
    left->waited_ms = left->busy_ms = left->working_looks = left->sighting_count = 0;
    return has_filter;
}
