// An allocator that the program is linked with is asked for exactly what the program asked for.
// linkages: pie no-pie
// flags: -Wl,--no-as-needed -l:libtcmalloc_minimal.so.4
#include "allocator.h"

int main(void) { RUN(everywhere(sizes_arrive_unchanged)); }
