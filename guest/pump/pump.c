// Data for the benchmark of input and output, and a guest that is busy while it flows.
//
//   pump write SEED BYTES       writes the stream of that seed to stdout
//   pump check SEED BYTES       fails unless stdin is that stream
//   pump busy MIB THREADS CMD   runs the shell command CMD while threads rewrite that much memory, and check it
//
// The stream does not compress. crates/checks/bench/src/io/stream.rs makes the same one.

#include <err.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { CHUNK_WORDS = 1 << 14, MAX_THREADS = 1024 };

static size_t words_each;
static pthread_barrier_t written_once;
static atomic_bool stopping;

static uint64_t mix(uint64_t value) {
    for (int round = 0; round < 2; round++)
        value = (value ^ value >> 32) * 0x9e3779b97f4a7c15;
    return value ^ value >> 32;
}

static void pump(int is_check, uint64_t seed, uint64_t words) {
    static uint64_t made[CHUNK_WORDS], found[CHUNK_WORDS];
    for (uint64_t at = 0, first = mix(seed); at < words; at += CHUNK_WORDS) {
        size_t count = words - at < CHUNK_WORDS ? words - at : CHUNK_WORDS;
        for (size_t i = 0; i < count; i++)
            made[i] = mix(first + at + i);
        if (!is_check && fwrite(made, 8, count, stdout) != count)
            err(1, "stdout");
        if (is_check && (fread(found, 8, count, stdin) != count || memcmp(made, found, 8 * count) != 0))
            errx(1, "WRONG: the input differs in the chunk at byte %lu", 8 * at);
    }
    if (is_check && getchar() != EOF)
        errx(1, "WRONG: the input is too long");
    if (fflush(stdout) != 0)
        err(1, "stdout");
}

// In its Nth pass a word goes from N times its key to N + 1 times.
static void *rewrite(void *index) {
    uint64_t *words = calloc(words_each, 8), first = (uintptr_t)index * words_each;
    if (!words)
        err(2, "no memory");
    for (uint64_t pass = 0; !stopping; pass++) {
        for (size_t i = 0; i < words_each; i++) {
            uint64_t key = mix(first + i);
            if (words[i] != pass * key)
                errx(1, "WRONG: word %lu is not that of pass %lu", first + i, pass);
            words[i] += key;
        }
        if (pass == 0)
            pthread_barrier_wait(&written_once);
    }
    free(words);
    return NULL;
}

static int run_busy(uint64_t mib, uintptr_t count, const char *command) {
    static pthread_t threads[MAX_THREADS];
    if (count < 1 || count > MAX_THREADS)
        errx(2, "choose 1 to %d threads", MAX_THREADS);
    words_each = (mib << 17) / count;
    pthread_barrier_init(&written_once, NULL, count + 1);
    for (uintptr_t i = 0; i < count; i++)
        if (pthread_create(&threads[i], NULL, rewrite, (void *)i) != 0)
            errx(2, "cannot start thread %lu", i);
    pthread_barrier_wait(&written_once);
    int status = system(command);
    stopping = 1;
    for (uintptr_t i = 0; i < count; i++)
        pthread_join(threads[i], NULL);
    return status != 0;
}

int main(int argc, char **argv) {
    if (argc == 5 && strcmp(argv[1], "busy") == 0)
        return run_busy(strtoul(argv[2], NULL, 10), strtoul(argv[3], NULL, 10), argv[4]);
    if (argc != 4 || (strcmp(argv[1], "write") != 0 && strcmp(argv[1], "check") != 0))
        errx(2, "usage: pump write|check SEED BYTES, or pump busy MIB THREADS COMMAND");
    pump(strcmp(argv[1], "check") == 0, strtoul(argv[2], NULL, 10), strtoul(argv[3], NULL, 10) / 8);
}
