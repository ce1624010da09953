// Takes the calls of `spanvm exec`, `cp` and `stop`, and starts a process for each visit.
//
// A visit runs as root, so only a visitor's address may call. The nodes give such an address to whoever has the
// cluster's key, and neither a forwarded port nor a process of the guest has one.

#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <sched.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/wait.h>
#include <unistd.h>

#include "runner.h"

// crates/tools/forward/src/station.rs has the same port, and 10.128.0.0/9.
enum { VISIT_PORT = 1, VISITORS = 0x0a800000, VISITOR_BITS = 23, RETRY_US = 100000 };

// Held across a fork, so that the child sees the environment whole.
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static enum stage stage = NO_JOB;  // guarded by lock

// While the inputs arrive, the runner's own program is locked. A visit waits for them by waiting for that lock.
void enter_stage(enum stage next) {
    static int program = -1;
    if (next == STAGING)
        program = open("/proc/self/exe", O_RDONLY | O_CLOEXEC);
    pthread_mutex_lock(&lock);
    stage = next;
    if (flock(program, next == STAGING ? LOCK_EX : LOCK_UN) != 0)
        fail("lock", "the runner");
    pthread_mutex_unlock(&lock);
}

// Takes the record's data.
void set_variable(struct record *record) {
    note_users_variable(record->data);
    pthread_mutex_lock(&lock);
    int outcome = putenv(record->data);
    pthread_mutex_unlock(&lock);
    if (outcome != 0)
        fail("hold", "the environment");
    record->data = NULL;
}

// A visitor that was killed says no goodbye. It is given up after about two minutes.
static void tune(int socket) {
    setsockopt(socket, SOL_SOCKET, SO_KEEPALIVE, &(int){1}, sizeof(int));
    setsockopt(socket, IPPROTO_TCP, TCP_KEEPIDLE, &(int){30}, sizeof(int));
    setsockopt(socket, IPPROTO_TCP, TCP_KEEPINTVL, &(int){10}, sizeof(int));
    setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
}

static void start_visit(int socket, char *boot_memory_bytes) {
    pthread_mutex_lock(&lock);
    // While the command runs, the main thread collects every child.
    while (stage != RUNNING && waitpid(-1, NULL, WNOHANG) > 0)
        continue;
    if (fork() == 0) {
        dup2(socket, STDIN_FILENO);
        execl("/proc/self/exe", "runner", "visit", (char[]){'0' + stage, 0}, boot_memory_bytes, NULL);
        _exit(1);
    }
    pthread_mutex_unlock(&lock);
}

// The guest has the address of a --reach itself, so any of its processes could call from there.
static bool is_visitor(struct sockaddr_in caller) {
    if (ntohl(caller.sin_addr.s_addr) >> VISITOR_BITS != VISITORS >> VISITOR_BITS)
        return false;
    int probe = socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
    caller.sin_port = 0;
    bool is_own = bind(probe, &caller, sizeof caller) == 0;
    close(probe);
    return !is_own;
}

// Returns only if the kernel has no network, which is no reason to end a job.
void *listen_for_visits(void *unused) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(VISIT_PORT)};
    int listener = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (bind(listener, &address, sizeof address) != 0 || listen(listener, SOMAXCONN) != 0)
        return unused;
    // No memory is added before a first visit.
    char boot_memory_bytes[24];
    snprintf(boot_memory_bytes, sizeof boot_memory_bytes, "%lu", total_memory_bytes());
    // A visit inherits this, and so does not wait its turn behind the job's threads at each of its many steps. Its command does.
    sched_setscheduler(0, SCHED_RR, &(struct sched_param){1});
    for (;;) {
        int socket = accept4(listener, &address, &(socklen_t){sizeof address}, SOCK_CLOEXEC);
        if (socket < 0) {
            usleep(RETRY_US);
            continue;
        }
        if (is_visitor(address)) {
            tune(socket);
            start_visit(socket, boot_memory_bytes);
        }
        close(socket);
    }
}
