// The guest's size: taking up more memory and CPUs, and how much of its memory it has needed.

#include <errno.h>
#include <fcntl.h>
#include <glob.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include "runner.h"

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static uint64_t first_used_bytes, most_used_bytes;  // guarded by lock

uint64_t total_memory_bytes(void) {
    struct sysinfo system;
    sysinfo(&system);
    return (uint64_t)system.totalram * system.mem_unit;
}

// Better to learn now than on the day when the job needs more.
void check_memory_driver(void) {
    glob_t devices;
    if (glob("/sys/bus/virtio/devices/*/device", 0, NULL, &devices) != 0)
        return;
    for (char **path = devices.gl_pathv; *path; path++) {
        enum { VIRTIO_MEM = 24 };
        unsigned id = 0;
        FILE *file = fopen(*path, "re");
        bool is_memory = file && fscanf(file, "%x", &id) == 1 && id == VIRTIO_MEM;
        if (file)
            fclose(file);
        strcpy(strrchr(*path, '/'), "/driver");
        if (is_memory && access(*path, F_OK) != 0) {
            errno = ENOTSUP;
            fail("have a --max-memory with", "a kernel that lacks virtio-mem (build the image again)");
        }
    }
    globfree(&devices);
}

// Linux takes up by itself what it is offered, and tells nobody.
void await_memory(uint64_t total_bytes) {
    for (uint64_t have = 0, stalled_ms = 0; have < total_bytes; stalled_ms += LOOK_MS) {
        if (total_memory_bytes() > have) {
            have = total_memory_bytes(), stalled_ms = 0;
        } else if (stalled_ms > STALL_S * 1000) {
            errno = ETIMEDOUT;
            fail("wait for Linux to take up", "the new memory");
        } else {
            usleep(LOOK_MS * 1000);
        }
    }
}

// Returns how many are online then.
int start_cpus(unsigned count) {
    for (int cpu = 1; get_nprocs() < (int)count; cpu++) {
        char path[64];
        snprintf(path, sizeof path, "/sys/devices/system/cpu/cpu%d/online", cpu);
        int file = open(path, O_WRONLY | O_CLOEXEC);
        if (file < 0 || write(file, "1", 1) != 1)
            fail("write", path);
        close(file);
    }
    return get_nprocs();
}

// Linux keeps no peak of this, so it is looked at every few seconds.
void sample_memory(void) {
    unsigned long total_kib, available_kib;
    FILE *file = fopen("/proc/meminfo", "re");
    if (file && fscanf(file, "MemTotal: %lu kB MemFree: %*u kB MemAvailable: %lu", &total_kib, &available_kib) == 2) {
        uint64_t used_bytes = (total_kib - MIN(available_kib, total_kib)) << 10;
        pthread_mutex_lock(&lock);
        first_used_bytes = first_used_bytes ?: used_bytes;
        most_used_bytes = MAX(most_used_bytes, used_bytes);
        pthread_mutex_unlock(&lock);
    }
    if (file)
        fclose(file);
}

// It does keep each process's own peak, however short that was. Call it once they have all ended.
uint64_t peak_memory_bytes(void) {
    struct rusage children = {0};
    sample_memory();
    getrusage(RUSAGE_CHILDREN, &children);
    pthread_mutex_lock(&lock);
    uint64_t peak = MAX(most_used_bytes, first_used_bytes + ((uint64_t)children.ru_maxrss << 10));
    pthread_mutex_unlock(&lock);
    return MIN(peak, total_memory_bytes());
}
