// A child may have children before it calls execve, as a shell's does for `$(a | b)`.
// linkages: pie musl-static
// children: yes
#include "children.h"

// On pages of their own, so that each generation is the first to store to one.
static volatile int marks[3][PAGE / sizeof(int)];

static void check_marks(int first, int second, int third) {
    CHECK(marks[0][0] == first && marks[1][0] == second && marks[2][0] == third);
}

static int in_child(void (*body)(void)) {
    pid_t parent = getpid(), child = MUST(fork());
    if (child == 0) {
        CHECK_EQ(getppid(), parent);
        body();
        _exit(0);
    }
    return status_of(child);
}

static void store_as_grandchild(void) {
    check_marks(1, 0, 0);
    marks[0][0] = marks[1][0] = marks[2][0] = 2;
}

static void store_as_child(void) {
    marks[0][0] = 1;
    OK(in_child(store_as_grandchild));
    check_marks(1, 0, 0);
    marks[1][0] = 1;
}

static void each_generation_has_its_own_memory(void) {
    OK(in_child(store_as_child));
    check_marks(0, 0, 0);
}

static void hear_of_own_child_only(void) {
    CHECK_FAILS(wait(NULL), ECHILD);
    change_mask(SIG_BLOCK, SIGCHLD);
    CHECK_EQ(WEXITSTATUS(system("exit 3")), 3);
    sigset_t set = set_of(SIGCHLD);
    CHECK_EQ(sigwaitinfo(&set, NULL), SIGCHLD);
}

static void abandon_a_child(void) {
    if (MUST(fork()) == 0) _exit(0);
}

static void only_a_parent_can_wait(void) {
    pid_t sibling = MUST(fork());
    if (sibling == 0) _exit(5);
    OK(in_child(hear_of_own_child_only));
    OK(in_child(abandon_a_child));
    CHECK_EQ(status_of(sibling), 5);
    CHECK_FAILS(wait(NULL), ECHILD);
}

int main(void) {
    start_bystanders();
    RUN(everywhere(each_generation_has_its_own_memory));
    RUN(everywhere(only_a_parent_can_wait));
    RUN(bystanders_still_run());
}
