#include <stdlib.h>
int main(int argc, char **argv) { return system(argv[1]), atoi(argv[2]); }
