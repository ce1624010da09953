// races litmus|upsets|calls|table ROUNDS: threads that race on shared pages in user mode, and check what they see.
//
// It prints a line that begins with WRONG, and exits with 1, if the machine has broken a rule. No verdict depends on timing.

#include "races.h"

#include <string.h>

enum { USUAL_TABLE_MIB = 32 };

void *new_pages(size_t count) {
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE;
    void *pages = mmap(NULL, count * PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, flags, -1, 0);
    MUST(pages != MAP_FAILED);
    return pages;
}

// Each thread keeps to a vCPU, so that they do run at once.
void run_threads(size_t count, void *(*function)(void *)) {
    pthread_t threads[count];
    size_t cpus = sysconf(_SC_NPROCESSORS_ONLN), first = now();
    for (size_t number = 0; number < count; number++) {
        pthread_attr_t attributes;
        cpu_set_t cpu = {};
        CPU_SET((first + number) % cpus, &cpu);
        MUST(!pthread_attr_init(&attributes) && !pthread_attr_setaffinity_np(&attributes, sizeof cpu, &cpu));
        MUST(!pthread_create(&threads[number], &attributes, function, (void *)number));
        pthread_attr_destroy(&attributes);
    }
    for (size_t number = 0; number < count; number++)
        pthread_join(threads[number], NULL);
}

int main(int count, char **arguments) {
    if (count == 3 && !strcmp(arguments[1], "litmus"))
        run_litmus(atol(arguments[2]));
    else if (count == 3 && !strcmp(arguments[1], "upsets"))
        run_upsets(atol(arguments[2]));
    else if (count == 3 && !strcmp(arguments[1], "calls"))
        run_calls(atol(arguments[2]));
    else if ((count == 3 || count == 4) && !strcmp(arguments[1], "table"))
        run_table(atol(arguments[2]), count == 4 ? atol(arguments[3]) : USUAL_TABLE_MIB);
    else
        errx(2, "usage: races litmus|upsets|calls ROUNDS, or races table ROUNDS [MIB]");
}
