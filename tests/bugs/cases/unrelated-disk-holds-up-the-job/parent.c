#include <stdlib.h>
int main() { return system("true"); }
