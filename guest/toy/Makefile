# Builds the toy guest. OUT is the folder that receives toy.elf.

OUT ?= ../../build/guest
CROSS ?= riscv64-linux-gnu-
OBJ := $(OUT)/toy.objects

SOURCES := $(wildcard kernel/*.S kernel/*.c drivers/*.c programs/*.c programs/*/*.c user/*.c)
OBJECTS := $(SOURCES:%=$(OBJ)/%.o)

# The kernel's C never touches floating point, so a trap need not save those registers.
ISA := rv64imac_zicsr_zifencei
$(OBJ)/user/%.o $(OBJ)/%.S.o: ISA := rv64gc

FLAGS = -march=$(ISA) -mabi=lp64 -mcmodel=medany -mno-relax -std=gnu11 -O2 -g -I. -MMD \
	-Wall -Wextra -Werror -ffreestanding -fno-pie -fno-stack-protector -fno-strict-aliasing \
	-fno-asynchronous-unwind-tables -fno-tree-loop-distribute-patterns

$(OUT)/toy.elf: $(OBJECTS) kernel/kernel.ld
	@echo "ld $@"
	@$(CROSS)ld -T kernel/kernel.ld -o $@ $(OBJECTS)

$(OBJ)/%.o: % Makefile
	@mkdir -p $(@D)
	@echo "cc $<"
	@$(CROSS)gcc $(FLAGS) -c -o $@ $<

clean:
	rm -rf $(OBJ) $(OUT)/toy.elf

.PHONY: clean
.DELETE_ON_ERROR:
-include $(OBJECTS:.o=.d)
