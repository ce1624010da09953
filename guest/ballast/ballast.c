// ballast GIB [busy]: fills that much memory, with a thread on each CPU, and keeps all of them at work.
//
// Ten times a second each thread rewrites a page of its own and, from the first byte on stdin, checks one of anybody's.
// "pulse heard=N" says that every thread has done so since byte N came. After a `q`, every word is checked.
// A thread sleeps between its steps. With `busy`, from the first byte on, it checks its own pages over and over instead.

#define _GNU_SOURCE
#include <err.h>
#include <poll.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

typedef unsigned long u64;

enum { WORDS = 512, HOT_PAGES = 16, REST_MS = 100 };

struct worker {
    _Alignas(4096) pthread_t thread;
    u64 first_page, steps;
    _Atomic u64 heard; // One more than the bytes that had come when its last step began.
};

static u64 (*pages)[WORDS];
static u64 cpus, pages_each;
static int is_busy;
static _Alignas(4096) _Atomic u64 heard;
static atomic_bool stopping;

static u64 mix(u64 value) {
    for (int round = 0; round < 2; round++)
        value = (value ^ value >> 32) * 0x9e3779b97f4a7c15;
    return value ^ value >> 32;
}

static u64 key_of(u64 page, u64 version) {
    return mix(page << 24 ^ version) | 1;
}

static void write_page(u64 page, u64 version) {
    for (u64 i = 0, key = key_of(page, version); i < WORDS; i++)
        pages[page][i] = key * (2 * i + 1);
}

static void check_page(u64 page, u64 version) {
    for (u64 i = 0, key = key_of(page, version); i < WORDS; i++)
        if (pages[page][i] != key * (2 * i + 1))
            errx(1, "WRONG: word %lu of page %lu is not of version %lu", i, page, version);
}

// A thread's first pages are rewritten in turn, and the rest never change.
static u64 version_of(const struct worker *me, u64 offset) {
    return offset < HOT_PAGES ? (me->steps + HOT_PAGES - 1 - offset) / HOT_PAGES : 0;
}

static void step(struct worker *me, u64 heard_before) {
    u64 offset = me->steps % HOT_PAGES, draw = mix(key_of(me->first_page, me->steps));
    check_page(me->first_page + offset, version_of(me, offset));
    me->steps++;
    write_page(me->first_page + offset, version_of(me, offset));
    if (heard_before > 0)
        check_page(draw % cpus * pages_each + HOT_PAGES + (draw >> 32) % (pages_each - HOT_PAGES), 0);
    me->heard = heard_before + 1;
}

static u64 now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void rest(const struct worker *me) {
    if (!is_busy || me->heard <= 1)
        usleep(REST_MS * 1000);
    else
        for (u64 until = now_ms() + REST_MS; now_ms() < until;)
            for (u64 offset = 0; offset < HOT_PAGES; offset++)
                check_page(me->first_page + offset, version_of(me, offset));
}

static void *work(void *argument) {
    struct worker *me = argument;
    for (u64 offset = 0; offset < pages_each; offset++)
        write_page(me->first_page + offset, 0);
    for (; !stopping; rest(me))
        step(me, heard);
    for (u64 offset = 0; offset < pages_each; offset++)
        check_page(me->first_page + offset, version_of(me, offset));
    return NULL;
}

static void start(struct worker *worker, u64 cpu) {
    cpu_set_t only;
    CPU_ZERO(&only);
    CPU_SET(cpu, &only);
    pthread_attr_t attributes;
    *worker = (struct worker){.first_page = cpu * pages_each};
    if (pthread_attr_init(&attributes) || pthread_attr_setaffinity_np(&attributes, sizeof only, &only) ||
        pthread_create(&worker->thread, &attributes, work, worker))
        errx(2, "cannot start a thread on CPU %lu", cpu);
}

static u64 least_heard(const struct worker *workers) {
    u64 least = -1ul;
    for (u64 cpu = 0; cpu < cpus; cpu++)
        least = workers[cpu].heard < least ? workers[cpu].heard : least;
    return least;
}

// Returns after a `q`. Input is left unread until all memory is filled.
static void pulse(const struct worker *workers) {
    while (least_heard(workers) == 0)
        usleep(REST_MS * 1000);
    printf("filled bytes=%lu\n", cpus * pages_each * sizeof *pages);
    for (bool is_over = false; !is_over; printf("pulse heard=%lu\n", least_heard(workers) - 1)) {
        if (poll(&(struct pollfd){.events = POLLIN}, 1, REST_MS) <= 0)
            continue;
        // All that wait, or a turn that is slower than the typing would add its lag to every later byte's.
        char bytes[4096];
        ssize_t count = read(0, bytes, sizeof bytes);
        if (count <= 0)
            errx(2, "stdin has ended");
        heard += count;
        is_over = memchr(bytes, 'q', count);
    }
}

int main(int argc, char **argv) {
    cpus = sysconf(_SC_NPROCESSORS_ONLN);
    is_busy = argc == 3 && strcmp(argv[2], "busy") == 0;
    pages_each = argc == 2 + is_busy ? ((strtoul(argv[1], NULL, 10) << 18) + cpus - 1) / cpus : 0;
    if (pages_each <= HOT_PAGES)
        errx(2, "usage: ballast GIB [busy]");
    pages = mmap(NULL, cpus * pages_each * sizeof *pages, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    struct worker *workers = aligned_alloc(_Alignof(struct worker), cpus * sizeof *workers);
    if (pages == MAP_FAILED || !workers)
        err(2, "no memory");
    setlinebuf(stdout);
    for (u64 cpu = 0; cpu < cpus; cpu++)
        start(&workers[cpu], cpu);
    pulse(workers);
    stopping = 1;
    for (u64 cpu = 0; cpu < cpus; cpu++)
        pthread_join(workers[cpu].thread, NULL);
    printf("checked bytes=%lu\n", cpus * pages_each * sizeof *pages);
}
