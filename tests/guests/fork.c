// Between fork and exec a child has its own descriptors, signals and, unless it is a vfork child,
// its own memory.
// linkages: pie musl-static
// children: yes
#include "children.h"

static volatile int written_elsewhere[THREADS][PAGE / sizeof(int)];

static void write_own_page(long index) { written_elsewhere[index][0] = index + 1; }

static void vfork_shares_memory(void) {
    volatile int told = 0;
    pid_t child = vfork();
    if (child == 0) {
        told = 1;
        execv("/bin/sh", SHELL("exit 4"));
        _exit(1);
    }
    CHECK_EQ(told, 1);
    CHECK_EQ(status_of(child), 4);
}

static void become_echo(int out, pid_t parent) {
    CHECK(getpid() != parent && getppid() == parent);
    MUST(dup2(out, 1));
    OK(chdir("/"));
    signal(SIGUSR1, SIG_IGN);
    execve("/bin/sh", SHELL("kill -USR1 $$; echo $WORD $PWD"), (char *[]){"WORD=in", NULL});
    _exit(1);
}

static void fork_then_exec(void) {
    int ends[2];
    char said[16] = {0};
    OK(pipe2(ends, O_CLOEXEC));
    pid_t parent = getpid(), child = MUST(fork());
    if (child == 0) become_echo(ends[1], parent);
    OK(close(ends[1]));
    MUST(read(ends[0], said, sizeof said));
    OK(strcmp(said, "in /\n"));
    OK(read(ends[0], said, 1));
    OK(close(ends[0]));
    OK(status_of(child));
    // Nothing that the child arranged has touched us.
    CHECK_EQ(signal(SIGUSR1, SIG_DFL), SIG_DFL);
    OK(access("marker", F_OK));
}

static void a_failed_exec_returns(void) {
    pid_t child = MUST(fork());
    if (child == 0) _exit(execl("./absent", "absent", NULL) == -1 ? errno : 0);
    CHECK_EQ(status_of(child), ENOENT);
}

// The first attempt fails, and the second is given a descriptor that was made in between.
static void a_child_has_one_id(void) {
    int ends[2];
    char said[32] = {0}, own[16], expected[32];
    OK(pipe2(ends, O_CLOEXEC));
    pid_t child = MUST(fork());
    if (child == 0) {
        sprintf(own, "%d", getpid());
        MUST(setsid());
        execl("./marker", "marker", NULL);
        MUST(dup2(ends[1], 1));
        MUST(execl("/bin/sh", "sh", "-c", "echo $0 $$", own, NULL));
    }
    OK(status_of(child));
    MUST(read(ends[0], said, sizeof said - 1));
    sprintf(expected, "%d %d\n", child, child);
    OK(strcmp(said, expected));
    OK(close(ends[0]) | close(ends[1]));
}

static void fork_copies_memory(void) {
    volatile int on_stack = 1;
    in_parallel(write_own_page);
    pid_t child = MUST(fork());
    if (child == 0) {
        for (int i = 0; i < THREADS; i++) CHECK_EQ(written_elsewhere[i][0]--, i + 1);
        on_stack = 2;
        _exit(9);
    }
    CHECK_EQ(status_of(child), 9);
    CHECK_EQ(on_stack, 1);
    for (int i = 0; i < THREADS; i++) CHECK_EQ(written_elsewhere[i][0], i + 1);
}

int main(void) {
    OK(close(create_file("marker")));
    start_bystanders();
    RUN(everywhere(vfork_shares_memory));
    RUN(everywhere(fork_then_exec));
    RUN(everywhere(a_failed_exec_returns));
    RUN(everywhere(a_child_has_one_id));
    RUN(everywhere(fork_copies_memory));
    RUN(bystanders_still_run());
}
