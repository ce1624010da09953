// Learns the machine from its device tree, which is all that the kernel knows of it.
//
// Everything needed is copied out, so the tree's memory is free afterwards. All vCPUs are taken
// to be alike, and to be numbered from 0 without gaps.

#include "kernel/fdt.h"

extern char kernel_end[];

struct machine machine;
struct cpu_info cpu_table[MAX_CPUS];

static u32 last_cpu; // The vCPU whose children are being visited.

static u32 numa_node(const struct fdt_node *node)
{
    u32 id = fdt_cell(fdt_get(node, "numa-node-id"), 0);
    require(id < MAX_NODES, "more than %u NUMA nodes", MAX_NODES);
    machine.nodes = MAX(machine.nodes, id + 1);
    return id;
}

// Extensions are named in a list, or in an older string such as "rv64imafdc_zicsr_sstc".
static bool has_extension(const struct fdt_node *cpu, const char *name)
{
    size_t length = strlen(name);
    for (const char *at = fdt_get(cpu, "riscv,isa").data; at && *at; at++)
        if (*at == '_' && !memcmp(at + 1, name, length))
            if (at[1 + length] == '_' || !at[1 + length])
                return true;
    return fdt_lists(fdt_get(cpu, "riscv,isa-extensions"), name);
}

static void add_cpu(const struct fdt_node *node)
{
    struct fdt_property reg = fdt_get(node, "reg");
    last_cpu = fdt_cell(reg, reg.bytes / 4 - 1);
    require(last_cpu < MAX_CPUS, "more than %u vCPUs", MAX_CPUS);
    machine.cpus = MAX(machine.cpus, last_cpu + 1);
    cpu_table[last_cpu].node = numa_node(node);
    if (last_cpu != 0)
        return;
    machine.sv48 = !fdt_lists(fdt_get(node, "mmu-type"), "riscv,sv39");
    machine.sstc = has_extension(node, "sstc");
    machine.ztso = has_extension(node, "ztso");
    machine.zawrs = has_extension(node, "zawrs");
    machine.zicboz = has_extension(node, "zicboz") &&
                     fdt_cell(fdt_get(node, "riscv,cboz-block-size"), 0) == LINE_BYTES;
}

static void visit_cpus(const struct fdt_node *node)
{
    if (same(node->name, "cpus"))
        machine.ticks_per_second = fdt_cell(fdt_get(node, "timebase-frequency"), 0);
    else if (same(node->name, "chosen"))
        options_parse(fdt_get(node, "bootargs").data ?: "");
    else if (fdt_lists(fdt_get(node, "device_type"), "cpu"))
        add_cpu(node);
    else if (fdt_lists(fdt_get(node, "compatible"), "riscv,cpu-intc"))
        cpu_table[last_cpu].phandle = fdt_cell(fdt_get(node, "phandle"), 0);
}

// Firmware lives below the kernel, so nothing there is handed out.
static void add_memory(const struct fdt_node *node)
{
    struct fdt_property reg = fdt_get(node, "reg");
    for (u32 i = 0; i < reg.bytes / 16; i++) {
        u64 start = fdt_pair(reg, 2 * i), end = start + fdt_pair(reg, 2 * i + 1);
        pages_add(numa_node(node), MAX(start, (u64)kernel_end), end);
        machine.ram_end = MAX(machine.ram_end, end);
    }
}

// The vCPU whose supervisor external interrupt is a controller's output `index`, if any.
static struct cpu_info *output_cpu(struct fdt_property outputs, u32 index)
{
    if (fdt_cell(outputs, 2 * index + 1) != INTERRUPT_EXTERNAL)
        return NULL;
    u32 phandle = fdt_cell(outputs, 2 * index);
    for (u32 i = 0; i < machine.cpus; i++) {
        struct cpu_info *cpu = &cpu_table[(index + i) % machine.cpus]; // Usually the first try.
        if (cpu->phandle == phandle)
            return cpu;
    }
    return NULL;
}

// Interrupt files, a page each, fill the controller's address ranges in the order of its outputs.
static void add_imsic(const struct fdt_node *node)
{
    struct fdt_property reg = fdt_get(node, "reg"), outputs = fdt_get(node, "interrupts-extended");
    u32 index = 0;
    for (u32 range = 0; range < reg.bytes / 16; range++) {
        for (u64 offset = 0; offset < fdt_pair(reg, 2 * range + 1); offset += PAGE_BYTES) {
            struct cpu_info *cpu = output_cpu(outputs, index++);
            if (!cpu)
                return;
            cpu->imsic = fdt_pair(reg, 2 * range) + offset;
            machine.vectors = MIN(fdt_cell(fdt_get(node, "riscv,num-ids"), 0), 255u);
        }
    }
}

// A board with several PLICs is treated as having none, and its devices are polled.
static void add_plic(const struct fdt_node *node)
{
    struct fdt_property outputs = fdt_get(node, "interrupts-extended");
    u32 served = 0;
    for (u32 context = 0; context < outputs.bytes / 8; context++) {
        struct cpu_info *cpu = output_cpu(outputs, context);
        if (cpu) {
            cpu->plic_context = context;
            served++;
        }
    }
    if (served == machine.cpus)
        machine.plic = fdt_pair(fdt_get(node, "reg"), 0);
}

static void visit_devices(const struct fdt_node *node)
{
    struct fdt_property compatible = fdt_get(node, "compatible");
    if (fdt_lists(fdt_get(node, "device_type"), "memory")) {
        add_memory(node);
    } else if (fdt_lists(compatible, "riscv,imsics")) {
        add_imsic(node);
    } else if (fdt_lists(compatible, "riscv,plic0") || fdt_lists(compatible, "sifive,plic-1.0.0")) {
        add_plic(node);
    } else if (fdt_lists(compatible, "virtio,mmio") && machine.virtio_count < MAX_VIRTIO) {
        machine.virtio[machine.virtio_count].address = fdt_pair(fdt_get(node, "reg"), 0);
        machine.virtio[machine.virtio_count++].irq = fdt_cell(fdt_get(node, "interrupts"), 0);
    }
}

// Comes first, so that whatever else is wrong can be reported.
static void visit_uart(const struct fdt_node *node)
{
    if (!machine.uart && fdt_lists(fdt_get(node, "compatible"), "ns16550a"))
        machine.uart = fdt_pair(fdt_get(node, "reg"), 0);
}

void machine_discover(const void *device_tree)
{
    fdt_walk(device_tree, visit_uart);
    fdt_walk(device_tree, visit_cpus);
    fdt_walk(device_tree, visit_devices);
    require(machine.cpus && machine.ram_end && machine.ticks_per_second,
            "the device tree lacks vCPUs, memory or a timebase");
}
