// system, popen and posix_spawn work from any thread while others run.
// linkages: pie static musl-static
// children: yes
#include "children.h"
#include <spawn.h>

static void system_shares_our_output(void) {
    write_text(1, "before ");
    CHECK_EQ(WEXITSTATUS(system("echo child; exit 3")), 3);
    CHECK_EQ(WTERMSIG(system("kill -TERM $$")), SIGTERM);
}

// musl's pclose closes the descriptor before it unlists the stream. Another thread's popen can get
// that number, and then tells its child to close it. That fails on plain Linux too.
#ifndef __GLIBC__
static pthread_mutex_t streams = PTHREAD_MUTEX_INITIALIZER;
#define ONE_AT_A_TIME(call)                                                                        \
    ({                                                                                             \
        pthread_mutex_lock(&streams);                                                              \
        __auto_type result = call;                                                                 \
        pthread_mutex_unlock(&streams);                                                            \
        result;                                                                                    \
    })
#define popen(command, mode) ONE_AT_A_TIME(popen(command, mode))
#define pclose(stream) ONE_AT_A_TIME(pclose(stream))
#endif

static void popen_goes_both_ways(long index) {
    char command[64];
    snprintf(command, sizeof command, "gzip > %ld.gz", index);
    FILE *stream = popen(command, "we");
    for (int i = 0; i < 20000; i++) fprintf(stream, "%d\n", i);
    OK(pclose(stream));

    int lines = 0, number;
    snprintf(command, sizeof command, "gzip -dc %ld.gz", index);
    stream = popen(command, "re");
    while (fscanf(stream, "%d", &number) == 1) CHECK_EQ(number, lines++);
    OK(pclose(stream));
    CHECK_EQ(lines, 20000);
}

static void posix_spawn_arranges_the_child(void) {
    posix_spawn_file_actions_t actions;
    pid_t child;
    int out = create_file("out");
    OK(posix_spawn_file_actions_init(&actions));
    OK(posix_spawn_file_actions_adddup2(&actions, out, 1));
    OK(posix_spawn_file_actions_addopen(&actions, 0, "/dev/null", O_RDONLY, 0));
    OK(posix_spawnp(&child, "sh", &actions, NULL, SHELL("read _ || echo $WORD"),
                    (char *[]){"WORD=hi", NULL}));
    OK(status_of(child));
    CHECK(file_holds(out, "hi\n"));
    CHECK_EQ(lseek(out, 0, SEEK_CUR), 3);
    OK(close(out));
    CHECK_EQ(posix_spawn(&child, "./absent", NULL, NULL, SHELL(""), environ), ENOENT);
}

static pid_t sleeper;
static atomic_int reported_child;

HANDLER(note_child) { reported_child = info->si_pid; }

static void start_sleeper(void) {
    OK(posix_spawn(&sleeper, "/bin/sh", NULL, NULL, SHELL("exec sleep 100"), environ));
}

static void another_thread_kills_and_reaps(void) {
    handle(SIGCHLD, note_child, SA_RESTART);
    join(start(start_sleeper));
    OK(waitpid(-1, NULL, WNOHANG));
    OK(kill(sleeper, SIGTERM));
    CHECK_EQ(status_of(sleeper), 128 + SIGTERM);
    WAIT_UNTIL(reported_child == sleeper);
    CHECK_FAILS(wait(NULL), ECHILD);
}

int main(void) {
    start_bystanders();
    RUN(everywhere(system_shares_our_output));
    RUN(in_parallel(popen_goes_both_ways));
    RUN(everywhere(posix_spawn_arranges_the_child));
    RUN(another_thread_kills_and_reaps());
    RUN(bystanders_still_run());
}
