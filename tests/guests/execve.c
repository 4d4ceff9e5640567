// A worker replaces the program: first with itself, then with a script.
// linkages: pie static
// status: 6
#include "children.h"

enum { KEPT = 20, CLOSED = 21 };

static char *program;
static long fresh;

HANDLER(do_nothing) {}

static void failures_return(void) {
    OK(close(create_file("data")));
    CHECK_FAILS(execl("./absent", "absent", NULL), ENOENT);
    CHECK_FAILS(execl("./data", "data", NULL), EACCES);
    OK(chmod("data", 0700));
    CHECK_FAILS(execl("./data", "data", NULL), ENOEXEC);
    OK(unlink("data"));
}

static void become_second_image(void) {
    char process[16];
    int fd = create_file("log");
    write_text(fd, "first ");
    MUST(dup2(fd, KEPT));
    MUST(dup3(fd, CLOSED, O_CLOEXEC));
    handle(SIGUSR1, do_nothing, 0);
    signal(SIGUSR2, SIG_IGN);
    change_mask(SIG_BLOCK, SIGHUP);
    fresh = 1;
    snprintf(process, sizeof process, "%d", getpid());
    MUST(execve(program, (char *[]){program, process, NULL}, (char *[]){"WORD=kept", NULL}));
}

static void keeps_what_it_should(pid_t process) {
    CHECK(getpid() == process && gettid() == process && fresh == 0);
    write_text(KEPT, "second");
    CHECK(file_holds(KEPT, "first second"));
    CHECK_FAILS(close(CLOSED), EBADF);
    CHECK(signal(SIGUSR1, SIG_DFL) == SIG_DFL && signal(SIGUSR2, SIG_DFL) == SIG_IGN);
    CHECK(is_blocked(SIGHUP));
}

static void become_script(void) {
    int fd = MUST(open("script", O_WRONLY | O_CREAT, 0700));
    write_text(fd, "#!/bin/sh\necho $0 $1 $WORD\nexit 6\n");
    OK(close(fd));
    MUST(execl("./script", "script", "argument", NULL));
}

int main(int argc, char **argv) {
    program = argv[0];
    start_bystanders();
    if (argc == 1) {
        RUN(everywhere(failures_return));
        join(start(become_second_image));
    }
    RUN(keeps_what_it_should(atoi(argv[1])));
    join(start(become_script));
}
