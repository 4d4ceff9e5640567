// What a program asks about itself has one answer, whichever thread asks.
#include "guest.h"
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/utsname.h>

static struct identity {
    pid_t process, parent, group;
    uid_t user, effective_user;
    gid_t user_group, effective_group;
    struct utsname system;
} first_answer;
static char own_path[PATH_MAX];

static void identify(struct identity *into) {
    *into = (struct identity){.process = getpid(),
                              .parent = getppid(),
                              .group = getpgrp(),
                              .user = getuid(),
                              .effective_user = geteuid(),
                              .user_group = getgid(),
                              .effective_group = getegid()};
    OK(uname(&into->system));
}

static void identity_is_the_same(void) {
    static struct identity answer;
    identify(&answer);
    OK(memcmp(&answer, &first_answer, sizeof answer));
    CHECK(!strcmp(answer.system.sysname, "Linux") && !strcmp(answer.system.machine, "x86_64"));
}

static const char *contents(const char *path) {
    static char text[4 * PAGE];
    FILE *file = fopen(path, "r");
    if (!file) FAIL("cannot open %s", path);
    text[fread(text, 1, sizeof text - 1, file)] = 0;
    OK(fclose(file));
    return text;
}

static long status_field(const char *name) {
    const char *line = strstr(contents("/proc/self/status"), name);
    if (!line) FAIL("no %s", name);
    return atol(line + strlen(name));
}

static void proc_describes_this_program(void) {
    char path[PATH_MAX] = {0};
    MUST(readlink("/proc/self/exe", path, sizeof path));
    OK(strcmp(path, own_path));
    OK(strcmp(contents("/proc/self/cmdline"), program_invocation_name));
    CHECK_EQ(status_field("\nPid:"), getpid());
    CHECK(status_field("\nVmRSS:") > 0 && status_field("\nVmSize:") > 0);
    snprintf(path, sizeof path, "/proc/%d/stat", getpid());
    CHECK_EQ(atol(contents(path)), getpid());
    CHECK(strstr(contents(path), " (process_info) "));
    CHECK(atoi(contents("/proc/sys/vm/overcommit_memory")) <= 2);
}

static void proc_names_our_descriptors(void) {
    char path[32];
    int fd = create_file("data");
    write_text(fd, "through /proc");
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    OK(strcmp(contents(path), "through /proc"));
}

static void lower_a_limit(void) {
    static rlim_t expected;
    struct rlimit limit;
    OK(getrlimit(RLIMIT_NOFILE, &limit));
    if (expected) CHECK_EQ(limit.rlim_cur, expected);
    expected = --limit.rlim_cur;
    OK(setrlimit(RLIMIT_NOFILE, &limit));
}

static void random_bytes_never_repeat(void) {
    static char earlier[THREADS][16];
    static int count;
    CHECK_EQ(getrandom(earlier[count], 16, 0), 16);
    for (int i = 0; i < count; i++) CHECK(memcmp(earlier[i], earlier[count], 16));
    count++;
}

int main(int argc, char **argv) {
    CHECK(argc == 1 && realpath(argv[0], own_path));
    identify(&first_answer);
    RUN(everywhere(identity_is_the_same));
    RUN(everywhere(lower_a_limit));
    RUN(everywhere(random_bytes_never_repeat));
    RUN(everywhere(proc_describes_this_program));
    RUN(everywhere(proc_names_our_descriptors));
}
