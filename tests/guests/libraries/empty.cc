// Shows whether this machine can build a guest in some way at all.
int main(void) {}
