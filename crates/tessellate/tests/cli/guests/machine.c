// Writes the size of the machine that it sees into the file that is named.
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    FILE *out = argc == 2 ? fopen(argv[1], "w") : NULL;
    long cores = sysconf(_SC_NPROCESSORS_ONLN), pages = sysconf(_SC_PHYS_PAGES);
    return !out || fprintf(out, "%ld cores, %ld MiB\n", cores, pages / 256) < 0;
}
