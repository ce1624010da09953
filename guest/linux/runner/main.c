// Runs one job and powers off. With arguments, it does one small task instead: see main().
//
// The exit status is sent last, so a client that has it has everything. Power goes off only when the client
// says so, because output that is still in a port would be lost.

#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/reboot.h>
#include <unistd.h>

#include "runner.h"

// Puts the inputs in their places as they come.
static struct request receive_request(void) {
    struct request request = {0};
    for (bool complete = false; !complete;) {
        struct record record = receive_record();
        if (record.header.kind == START) {
            request.wants_results = record.header.number & WANTS_RESULTS;
            request.kills_leftovers = record.header.number & KILLS_LEFTOVERS;
            request.merges_output = record.header.number & MERGES_OUTPUT;
            request.grace_s = record.header.mode;
            note_landings(&record);
            complete = true;
        } else if (record.header.kind == ARGUMENT) {
            add_argument(&request, &record);
        } else if (record.header.kind == VARIABLE) {
            set_variable(&record);
        } else if (record.header.kind == UNREADABLE) {
            make_input_unreadable(record.header.mode);
        } else if (record.header.kind == CLOCK) {
            advance_clock(record);
        } else if (record.header.kind == GROW) {
            grow_root(record.header.number);
        } else if (record.header.kind == MOUNT) {
            mount_share(record.header.number, record.name);
        } else if (record.header.kind == WORKDIR) {
            mount_workdir(record.header.number, record.name, record.data, record.header.mode);
        } else if (record.header.kind == MOUNT_DISK) {
            mount_data_disk(record.name);
        } else if (record.header.kind == REACH) {
            add_server(record);
        } else {
            receive_entry(record);
        }
        free_record(record);
    }
    return request;
}

// Runs beside the command until the host has everything. It has a thread of its own, since a command that does not
// read its input must still get its signal.
static void *obey_host(void *unused) {
    for (;;) {
        struct record record = receive_record();
        struct header header = record.header;
        free_record(record);
        if (header.kind == EXIT)
            return unused;
        if (header.kind == END)
            end_input_at(header.number);
        if (header.kind == SIGNAL) {
            close_output(header.number);
            stop_command(header.mode);
            sync();  // A second signal may cut the power at any moment.
        }
    }
}

// SIGUSR2 is what `poweroff` sends to process 1, and so does a visitor that wants the guest stopped.
static void handle_power_button(int signal) {
    (void)signal;
    int saved = errno;
    stop_command(SIGTERM);
    errno = saved;
}

// The disks come first: if the results never arrive, the root disk is where the user finds them. Says whether it has told
// of results that stay there.
static bool hand_over(bool wants_results, int status) {
    bool has_unsent_results = !wants_results && has_results();
    sync_data_disks();
    if (has_unsent_results || status != 0 || was_command_stopped())
        sync();
    enter_stage(ENDED);
    if (wants_results)
        send_results();
    send_workdir();
    if (has_unsent_results)
        send_record((struct header){.kind = UNSENT}, "", "");
    return has_unsent_results;
}

static void power_off(void) {
    sync();
    mount(NULL, "/", NULL, MS_REMOUNT | MS_RDONLY, NULL);
    reboot(RB_POWER_OFF);
}

static void run_job(void) {
    enter_stage(STAGING);
    start_thread(listen_for_visits, NULL);
    open_ports();
    send_record((struct header){.kind = READY, .mode = VERSION}, "", "");
    hand_over_foreign_programs();  // The host's answer takes longer than this.
    offer_emulator();
    check_memory_driver();
    start_thread(follow_real_time_clock, NULL);
    if (chdir("/job") != 0)
        fail("enter", "/job");
    struct request request = receive_request();
    if (has_servers())
        start_thread(take_calls, NULL);
    bool has_data_disks = find_data_disks();
    make_results_folder();
    begin_marking_covered();
    begin_tally();
    sample_memory();

    send_record((struct header){.kind = START}, "", "");
    enter_stage(RUNNING);
    start_command(&request);
    signal(SIGUSR2, handle_power_button);
    pthread_t obeying = start_thread(obey_host, NULL);
    int status = finish_command(&request, request.wants_results || has_data_disks || has_workdir());

    settle_commands_marks();
    adopt_commands_mounts();
    mark_covered();
    bool keeps_disk = hand_over(request.wants_results, status);
    bool has_left_files = status == 0 && has_changed_files();
    // The client lets the guest forget the archive, so nothing that tells how the job has ended may come before it.
    if (has_left_files && !keeps_disk)
        send_small_files();
    uint64_t stdout_bytes = finish_output();
    if (has_left_files)
        send_tally(stdout_bytes);
    uint64_t peak_bytes = peak_memory_bytes();
    send_record((struct header){.kind = EXIT, .mode = status, .number = end_counting_input(), .data_bytes = sizeof peak_bytes}, "", &peak_bytes);
    pthread_join(obeying, NULL);
    power_off();
}

// A request with no command. The init that follows inherits its variables.
static void set_up_for_shell(void) {
    fail_on_console();
    open_ports();
    receive_request();
    if (has_servers() && fork() == 0)
        take_calls(NULL);
    execl("/usr/bin/busybox", "busybox", "init", NULL);
    fail("start", "init");
}

static void serve_beside_shell(void) {
    offer_emulator();
    start_thread(follow_real_time_clock, NULL);
    listen_for_visits(NULL);
}

static bool is_named(char **arguments, const char *name) {
    return arguments[0] && strcmp(basename(arguments[0]), name) == 0;
}

int main(int count, char **arguments) {
    if (is_named(arguments, "in-container"))
        run_in_container(arguments + 1);
    else if (count > 2 && is_named(arguments, "foreign"))
        run_foreign(arguments[1], arguments + 2);
    else if (count == 4 && strcmp(arguments[1], "visit") == 0)
        serve_visit(atoi(arguments[2]), atoll(arguments[3]));
    else if (count == 2 && strcmp(arguments[1], "listen") == 0)
        serve_beside_shell();
    else if (count == 2 && strcmp(arguments[1], "setup") == 0)
        set_up_for_shell();
    else if (count == 2 && strcmp(arguments[1], "formats") == 0)
        hand_over_foreign_programs();
    else if (count == 2 && strcmp(arguments[1], "lock") == 0)
        return lock_standard_input();
    else if (count == 3 && strcmp(arguments[1], "whiteouts") == 0)
        return convert_whiteouts(arguments[2]);
    else if (count == 3 && strcmp(arguments[1], "prologue") == 0)
        return add_prologue(arguments[2]);
    else if (count == 2 && strcmp(arguments[1], "variables") == 0)
        return report_variables();
    else if (getpid() == 1)
        run_job();
    return 1;
}
