// A command that `spanvm exec` starts in a container joins the job's: it has the job's mounts there, later ones too.
//
// Its own mounts stay its own. The job's commands do not join each other, since each may mount the same disk.

#include <fcntl.h>
#include <glob.h>
#include <sched.h>
#include <stdlib.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include "container.h"

// Linux ignores the limit on locks. Every descendant inherits it, whatever becomes of its session, its parent or its variables.
static const struct rlimit visitors_mark = {INT64_MAX, INT64_MAX};

void mark_visitor(void) {
    setrlimit(RLIMIT_LOCKS, &visitors_mark);
}

static bool is_visitor(pid_t process) {
    struct rlimit locks;
    return prlimit(process, RLIMIT_LOCKS, NULL, &locks) == 0 && locks.rlim_max == visitors_mark.rlim_max;
}

static bool is_mount_of(int folder, const char *root) {
    struct statx its, wanted;
    return look(folder, "", &its) && look(AT_FDCWD, root, &wanted) && is_same_file(&its, &wanted) &&
           its.stx_attributes & STATX_ATTR_MOUNT_ROOT;
}

// The job's earliest process that has this root, or zero.
static pid_t find_jobs_process(const char *root) {
    glob_t processes;
    pid_t first = 0;
    if (!is_visitor(getpid()) || find_command() == 0)
        return 0;
    require(glob("/proc/[0-9]*", GLOB_NOSORT, NULL, &processes) == 0, "/proc");
    for (char **path = processes.gl_pathv; *path && !first; path++) {
        pid_t process = atoi(*path + sizeof "/proc");
        int its_root = open(format("%s/root", *path), O_PATH | O_CLOEXEC);
        if (!is_visitor(process) && is_mount_of(its_root, root))
            first = process;
        close(its_root);
    }
    return first;
}

// Mounts on `root` what the job has there, and says whether it has anything. The caller has locked that folder.
bool join_jobs_mounts(const char *root) {
    pid_t process = find_jobs_process(root);
    int own = open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC), space = open(format("/proc/%d/ns/mnt", process), O_RDONLY | O_CLOEXEC);
    int its_root = open(format("/proc/%d/root", process), O_PATH | O_CLOEXEC), tree = -1;
    // Its process may have ended.
    if (space < 0 || its_root < 0)
        return false;
    require(setns(space, CLONE_NEWNS) == 0 && fchdir(its_root) == 0 && mount(NULL, ".", NULL, MS_REC | MS_SHARED, NULL) == 0 &&
                (tree = open_tree(its_root, "", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH | AT_RECURSIVE)) >= 0 &&
                setns(own, CLONE_NEWNS) == 0 && move_mount(tree, "", AT_FDCWD, root, MOVE_MOUNT_F_EMPTY_PATH) == 0 &&
                mount(NULL, root, NULL, MS_REC | MS_SLAVE, NULL) == 0,
            "the job's mounts");
    return true;
}
