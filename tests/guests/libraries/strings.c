// Frees what glibc allocates, and allocates what its caller frees.
#include <stdlib.h>
#include <string.h>

char *swap_for_copy(char *text) {
    char *volatile inner = strdup(text);
    char *copy = strcpy(malloc(strlen(inner) + 1), inner);
    free(inner);
    free(text);
    return copy;
}
