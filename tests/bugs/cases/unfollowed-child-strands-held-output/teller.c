// Runs "./own", and prints 200,000 lines.
#include <stdio.h>
#include <stdlib.h>
int main(void) {
  if (system("./own")) return 1;
  for (int i = 0; i < 200000; i++) printf("%d\n", i);
}
