// fill MIB WORD: one thread sets that much fresh memory to a repeated 64-bit WORD, as a program does with a large table.
//
// It prints "filled", then reads every word back, and prints "checked".

#include <err.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

int main(int count, char **arguments) {
    size_t bytes = count == 3 ? strtoull(arguments[1], NULL, 10) << 20 : 0;
    if (bytes == 0)
        errx(2, "usage: fill MIB WORD");
    uint64_t word = strtoull(arguments[2], NULL, 0);
    uint64_t *words = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (words == MAP_FAILED)
        err(1, "no memory for %s MiB", arguments[1]);

    if (word == 0)
        memset(words, 0, bytes);
    else
        for (size_t i = 0; i < bytes / sizeof word; i++)
            words[i] = word;
    puts("filled");
    fflush(stdout);

    for (size_t i = 0; i < bytes / sizeof word; i++)
        if (words[i] != word)
            errx(1, "WRONG word at %zu", i);
    puts("checked");
}
