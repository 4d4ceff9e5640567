// Moving a mapping takes no memory: this one fills over half of the four small nodes.
#include "guest.h"

enum { PAGES = 9 * MIB / PAGE };

int main(void) {
    char *old = map_pages(PAGES, READ_WRITE), *room = map_pages(PAGES, PROT_NONE);
    for (long page = 0; page < PAGES; page++) old[page * PAGE] = page % 100 + 1;
    char *moved = MUST(mremap(old, PAGES * PAGE, PAGES * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, room));
    for (long page = 0; page < PAGES; page++) CHECK_EQ(moved[page * PAGE], page % 100 + 1);
}
