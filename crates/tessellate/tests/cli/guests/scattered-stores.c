/* Adds to scattered pages for two seconds. The clock picks each, so that running ahead finds none. */
#include <stdlib.h>
#include <time.h>
#include <x86intrin.h>

enum { PAGES = 200, APART = 13 * 512 };

static volatile long table[PAGES * APART];

int main(void) {
    long added = 0;
    for (time_t end = time(NULL) + 2; time(NULL) <= end; added++)
        table[(__rdtsc() * 0x9e3779b97f4a7c15 >> 32) % PAGES * APART]++;
    for (int page = 0; page < PAGES; page++) added -= table[page * APART];
    return added != 0;
}
