// Waits for a writer of `pipe`.
#include <fcntl.h>

int main(void) { return open("pipe", O_RDONLY) < 0; }
