#include <unistd.h>
char bytes[48000];
int main(void) { return write(1, bytes, sizeof bytes) != sizeof bytes; }
