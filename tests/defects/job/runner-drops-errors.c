// Makes one call into the guest's runner, built for the host, and exits 125 if that has reported an error or has taken the safe side.

#include "visit.c"

enum { REPORTED = 125 };

_Noreturn void __wrap_fail(const char *, const char *) {
    _exit(REPORTED);
}

int main(int, char **arguments) {
    int standard[3] = {0, 1, 2};
    const char *call = arguments[1];
    if (strstr(call, "results") && chroot("root") != 0)
        return 2;
    if (strcmp(call, "has_results") == 0)
        return has_results() ? REPORTED : 0;
    else if (strcmp(call, "results_have_changed") == 0)
        return has_changed_files() ? REPORTED : 0;
    else if (strcmp(call, "make_results_folder") == 0)
        make_results_folder();
    else if (strcmp(call, "list_leftovers") == 0)
        list_leftovers((char[NAMES_BYTES]){0});
    else if (strcmp(call, "count_unsent") == 0)
        count_unsent();
    else if (strcmp(call, "find_data_disks") == 0)
        find_data_disks();
    else if (strcmp(call, "become_command") == 0)
        become_command((char *[]){"true", NULL}, standard);
    else if (strcmp(call, "open_terminal") == 0)
        open_terminal((struct winsize){0}, standard);
    else if (strcmp(call, "pass_on") == 0)
        pass_on(&(struct pollfd){.fd = STDIN_FILENO}, PORT_STDIO);
    else
        return 2;
    return 0;
}
