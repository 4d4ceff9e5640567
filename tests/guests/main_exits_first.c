// The process outlives its first thread, and ends with its last.
// linkages: pie musl-static
#include "guest.h"

static pthread_t main_thread;

static void say_goodbye(void) { puts("exit handlers ran"); }

static void use_the_process(void) {
    int fd = create_file("after");
    write_text(fd, "main");
    CHECK(file_holds(fd, "main"));
    OK(close(fd));
    CHECK(gettid() != getpid());
}

static void outlive_main(void) {
    CHECK_EQ(join(main_thread), 5);
    RUN(everywhere(use_the_process));
}

int main(void) {
    main_thread = pthread_self();
    OK(atexit(say_goodbye));
    start(outlive_main);
    pthread_exit((void *)5);
}
