// An allocator that is preloaded is asked for exactly what the program asked for.
// needs: libtcmalloc_minimal.so.4
#include "allocator.h"

int main(int argc, char **argv) {
    if (argc == 1) {
        OK(setenv("LD_PRELOAD", "libtcmalloc_minimal.so.4", true));
        MUST(execl(argv[0], argv[0], "again", NULL));
    }
    RUN(everywhere(sizes_arrive_unchanged));
}
