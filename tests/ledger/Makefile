# Builds the ledger into $(OUT), beside the other workloads, with the programs that report as it does.
OUT ?= ../../target/workloads
BUILD = mkdir -p $(OUT); $(CC) -O2 -g -Wall -Wextra -pthread -o $@ $(filter %.c,$^)

all: $(OUT)/ledger $(OUT)/inventory $(OUT)/database.py

$(OUT)/ledger: $(wildcard *.c *.h)
	$(BUILD)

$(OUT)/inventory: $(wildcard ../inventory/*.[ch]) ledger.h output.c support.c
	$(BUILD)

$(OUT)/database.py: database.py
	install -D $< $@
