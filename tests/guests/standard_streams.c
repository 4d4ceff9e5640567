// Input can be read from any thread, and output keeps the order that the threads agreed on.
// linkages: pie musl-static
// input: alpha beta gamma delta epsilon zeta eta
#include "guest.h"

static void echo_a_word(void) {
    char byte;
    while (MUST(read(0, &byte, 1)) == 1 && byte != ' ') CHECK_EQ(write(1, &byte, 1), 1);
    write_text(1, "\n");
}

static atomic_int turn;

static void print_in_turn(long index) {
    REPEAT(10) {
        WAIT_UNTIL(turn % THREADS == index);
        printf("line %d\n", turn);
        OK(fflush(stdout));
        turn++;
    }
}

static void print_elsewhere(void) { write_text(1, "."); }

static void output_can_be_redirected(void) {
    int saved = MUST(dup(1)), file = create_file("captured");
    MUST(dup2(file, 1));
    everywhere(print_elsewhere);
    MUST(dup2(saved, 1));
    CHECK(file_holds(file, "......"));
}

int main(void) {
    char rest[16];
    RUN(everywhere(echo_a_word));
    CHECK_EQ(scanf("%15s", rest), 1);
    puts(rest);
    CHECK_EQ(getchar(), EOF);
    RUN(in_parallel(print_in_turn));
    RUN(output_can_be_redirected());
}
