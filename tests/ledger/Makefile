# Builds the ledger into $(OUT), beside the other workloads.
OUT ?= ../../target/workloads

$(OUT)/ledger: $(wildcard *.c *.h)
	mkdir -p $(OUT)
	$(CC) -O2 -g -Wall -Wextra -pthread -o $@ $(filter %.c,$^)
