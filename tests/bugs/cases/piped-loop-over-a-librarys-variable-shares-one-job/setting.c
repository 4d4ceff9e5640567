#include <stdlib.h>
char *setting(void) { return getenv("KMER"); }
