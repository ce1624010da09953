// Whether the client answers for the shares. A process that reads one waits while it does not.
//
// The question itself waits then, so a thread of its own asks it.

#include <mntent.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <string.h>
#include <sys/statfs.h>

#include "runner.h"

static sem_t wanted;
// When the question that has no answer yet was asked, or zero.
static _Atomic uint64_t asked_ms;

// Linux keeps no answer to statfs(), and the client gives it without touching its own disks.
static void ask_client(void) {
    FILE *mounts = setmntent("/proc/mounts", "re");
    char text[2 * MAX_NAME_BYTES];
    struct mntent mount, *found = NULL;
    while (mounts && (found = getmntent_r(mounts, &mount, text, sizeof text)) && strcmp(mount.mnt_type, "virtiofs") != 0)
        continue;
    if (mounts)
        endmntent(mounts);
    if (found)
        statfs(mount.mnt_dir, &(struct statfs){0});
}

static void *ask_when_wanted(void *unused) {
    for (;;)
        if (sem_wait(&wanted) == 0) {
            ask_client();
            asked_ms = 0;
        }
    return unused;
}

// Whether a question has had no answer for a second. For one thread only.
bool are_shares_held_up(void) {
    static bool has_begun;
    if (!has_begun) {
        has_begun = true;
        sem_init(&wanted, false, 0);
        start_thread(ask_when_wanted, NULL);
    }
    uint64_t since_ms = asked_ms;
    if (since_ms != 0)
        return now_ms() - since_ms >= 1000;
    asked_ms = now_ms();
    sem_post(&wanted);
    return false;
}
