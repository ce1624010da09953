// The first program of a guest that has an image. It mounts the root disk as the kernel would, copies the client's
// programs onto it, and becomes the image's init.
//
// So the runner is always the one that was built with the client, whatever the image holds.

#include <err.h>
#include <fcntl.h>
#include <glob.h>
#include <stdio.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/sysinfo.h>
#include <termios.h>
#include <unistd.h>

#define ROOT "/root"

static char *device = "/dev/vda", *mount_options, *init = "/sbin/init";

// Linux panics when process 1 exits, and the client then shows the console's last lines.
static long check(long outcome, const char *action) {
    if (outcome < 0)
        err(1, "cannot %s", action);
    return outcome;
}

static void take_option(char *word, const char *prefix, char **value) {
    if (strncmp(word, prefix, strlen(prefix)) == 0)
        *value = word + strlen(prefix);
}

static void read_command_line(void) {
    check(mount("proc", "/proc", "proc", 0, NULL), "mount /proc");
    FILE *line = fopen("/proc/cmdline", "re");
    if (!line)
        err(1, "cannot read /proc/cmdline");
    for (char *word; fscanf(line, "%ms", &word) == 1;) {
        take_option(word, "root=", &device);
        take_option(word, "rootflags=", &mount_options);
        take_option(word, "init=", &init);
    }
    fclose(line);
}

// A kernel that is built or told to use fewer vCPUs drops the rest, and a quiet one does not even say so.
static void check_vcpus(void) {
    glob_t given;
    if (mount("sysfs", "/sys", "sysfs", 0, NULL) != 0 || glob("/sys/firmware/devicetree/base/cpus/cpu@*", GLOB_NOSORT, NULL, &given) != 0)
        return;
    int usable = get_nprocs_conf();
    if ((size_t)usable < given.gl_pathc) {
        warnx("the guest's kernel cannot use all of its vCPUs: give --cpus %d or fewer", usable);
        tcdrain(STDERR_FILENO);
        _exit(1);
    }
}

static void install(const char *source, const char *target) {
    int from = check(open(source, O_RDONLY | O_CLOEXEC), "read the initramfs");
    unlink(target);
    int to = check(open(target, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0755), "write to the root disk");
    while (check(sendfile(to, from, NULL, 1 << 20), "write to the root disk") > 0)
        continue;
    check(close(to), "write to the root disk");
    unlink(source);  // This frees its memory.
}

// The runner does what the name that it was started by says.
static void name_runner(const char *name) {
    unlink(name);
    check(symlink("/usr/sbin/runner", name), "write to the root disk");
}

int main(int count, char **arguments) {
    (void)count;
    read_command_line();
    check_vcpus();
    check(mount("devtmpfs", "/dev", "devtmpfs", 0, NULL), "mount /dev");
    check(mount(device, ROOT, "ext4", 0, mount_options), "mount the root disk");
    check(mount("/dev", ROOT "/dev", NULL, MS_MOVE, NULL), "mount /dev on the root disk");
    install("/runner", ROOT "/usr/sbin/runner");
    mkdir(ROOT "/usr/lib/spanvm", 0755);
    install("/emulate-x86-64", ROOT "/usr/lib/spanvm/emulate-x86-64");
    install("/describe-x86-64", ROOT "/usr/lib/spanvm/describe-x86-64");
    name_runner(ROOT "/usr/lib/spanvm/foreign");
    name_runner(ROOT "/usr/bin/in-container");
    unlink("/init");  // This frees its memory.
    if (chdir(ROOT) != 0 || mount(".", "/", NULL, MS_MOVE, NULL) != 0 || chroot(".") != 0)
        err(1, "cannot enter the root disk");
    arguments[0] = init;
    execv(init, arguments);
    err(1, "cannot start %s", init);
}
