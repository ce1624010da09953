// What the guest still owes the callers of forwarded ports.
//
// Linux goes on delivering what a process has sent after that process has gone. So the guest must outlive its job
// until the gateway has acknowledged all of it.

#include <errno.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "runner.h"

// crates/tools/forward/src/lib.rs has the same address, 10.0.2.2. An IPv6 address that maps it ends in the same way.
#define GATEWAY "0202000A"

static void count_table(const char *path, struct unsent *unsent) {
    char line[256], peer[33];
    FILE *table = fopen(path, "re");
    if (!table && errno == ENOENT)
        return;  // The kernel lacks this protocol.
    while (table && fgets(line, sizeof line, table)) {
        unsigned state, queued;
        unsigned long inode;
        if (sscanf(line, "%*s %*s %32[0-9A-F]:%*x %x %x:%*x %*s %*s %*s %*s %lu", peer, &state, &queued, &inode) != 4 ||
            strlen(peer) < strlen(GATEWAY) || strcmp(peer + strlen(peer) - strlen(GATEWAY), GATEWAY) != 0 || queued == 0)
            continue;
        // The end of a stream takes the place of one byte.
        bool has_end = state == TCP_FIN_WAIT1 || state == TCP_CLOSING || state == TCP_LAST_ACK;
        unsent->ends += has_end;
        unsent->bytes += queued - has_end;
        unsent->open_bytes += inode ? queued - has_end : 0;
    }
    if (!table || ferror(table))
        fail("read", path);
    fclose(table);
}

struct unsent count_unsent(void) {
    struct unsent unsent = {0};
    count_table("/proc/net/tcp", &unsent);
    count_table("/proc/net/tcp6", &unsent);
    return unsent;
}

// Call it when no process is left, so that the queues only shrink. Returns false if bytes remain that nobody has taken for STALL_S.
bool drain_connections(void) {
    uint64_t least = UINT64_MAX;
    for (unsigned stalled_ms = 0;; stalled_ms += LOOK_MS) {
        struct unsent unsent = count_unsent();
        if (unsent.bytes + unsent.ends < least) {
            least = unsent.bytes + unsent.ends;
            stalled_ms = 0;
        }
        if (unsent.bytes + unsent.ends == 0 || stalled_ms > STALL_S * 1000)
            return unsent.bytes == 0;
        usleep(LOOK_MS * 1000);
    }
}
