// A link that a command made in a container leads to that container's file, and not to the guest's of the same name.

#include <errno.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <pthread.h>
#include <sched.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "container.h"

// The roots, other than the current one, in which a link may have been made.
static int *roots, root_count = -1;

// A child enters the container, and keeps its mounts for as long as this process lives. Returns -1 if the job has removed it.
static int open_root(const char *name) {
    char path[sizeof ENTERED + 256], sign;
    sprintf(path, ENTERED "/%s", name);
    char *root = realpath(path, NULL);
    if (!root && errno == ENOENT)
        return -1;
    int ends[2];
    pid_t child = root && socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) == 0 ? fork() : -1;
    if (child < 0)
        fail("enter", path);
    close(ends[child > 0]);
    if (child == 0) {
        enter_root(root, root, "/");
        _exit(write(ends[1], "", 1) != 1 || read(ends[1], &sign, 1) != 0);
    }
    sprintf(path, "/proc/%d/root", child);
    errno = ECANCELED;
    int fd = read(ends[0], &sign, 1) == 1 ? open(path, O_PATH | O_CLOEXEC) : -1;
    if (fd < 0)
        fail("follow links in the container", root);
    free(root);
    return fd;
}

static void open_roots(void) {
    struct dirent **entries;
    if (root_count >= 0)
        return;
    int count = scandir(ENTERED, &entries, is_child, NULL);
    if (count < 0 ? errno != ENOENT : !(roots = calloc(count + 1, sizeof *roots)))
        fail("read", ENTERED);
    root_count = 0;
    for (int i = 0; i < count; i++)
        if ((roots[root_count] = open_root(entries[i]->d_name)) >= 0)
            root_count++;
}

// Whether an absolute path leads in some container to another file than it does here.
bool has_second_meaning(const char *path) {
    struct stat here, there;
    struct open_how how = {.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_IN_ROOT};
    open_roots();
    for (int i = 0; i < root_count; i++) {
        int fd;
        while ((fd = syscall(SYS_openat2, roots[i], path, &how, sizeof how)) < 0 && errno == EAGAIN)
            continue;  // Something was renamed meanwhile.
        if (fd < 0 && (errno == ENOENT || errno == ENOTDIR))
            continue;
        bool is_same = fstat(fd, &there) == 0 && stat(path, &here) == 0 && here.st_dev == there.st_dev && here.st_ino == there.st_ino;
        close(fd);
        if (!is_same)
            return true;
    }
    return false;
}

static void *send_from_root(void *has_sent_work) {
    if (unshare(CLONE_FS) != 0 || fchdir(roots[--root_count]) != 0 || chroot(".") != 0)
        fail("enter", "the container");
    *(bool *)has_sent_work = send_results();
    return NULL;
}

// As send_results(), for a command that ran wholly in a container. A thread of its own leaves the runner's root as it is.
bool send_containers_results(void) {
    bool has_sent_work;
    open_roots();
    if (root_count != 1)
        return send_results();
    pthread_join(start_thread(send_from_root, &has_sent_work), NULL);
    return has_sent_work;
}
